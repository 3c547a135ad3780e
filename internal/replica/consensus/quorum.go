package consensus

import (
	"cmp"

	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/signing"
)

// collector holds the signatures of one round: the replica's own and, at the
// leader, those of the followers.
type collector struct {
	digest     proof.Hash // zero until the replica has accepted the block
	signatures [proof.ReplicaCount][64]byte
	// checked and valid are subsets of received.
	received, checked, valid proof.SignerSet
}

// add keeps the first signature of each replica, so a liar costs one verification.
func (s *collector) add(index uint8, signed [64]byte) {
	if !s.received.Contains(index) {
		s.received |= 1 << index
		s.signatures[index] = signed
	}
}

func (s *collector) countInvalid() int { return (s.checked &^ s.valid).Len() }

func (c *Core) hasSigned(collected *collector) bool { return collected.received.Contains(c.index) }

// setDigest forgets the verdicts on the signatures of another digest.
func (s *collector) setDigest(digest proof.Hash) {
	if s.digest != digest {
		s.digest, s.checked, s.valid = digest, 0, 0
	}
}

func (c *Core) addOwnSignature(collected *collector, digest proof.Hash) {
	collected.setDigest(digest)
	collected.checked = collected.valid // collectQuorum counts the invalid ones.
	collected.add(c.index, c.signer.Sign(digest))
	collected.checked |= 1 << c.index
	collected.valid |= 1 << c.index
}

func (c *Core) getOwnSignature(s *slot, collected *collector) RoundSignature {
	return RoundSignature{View: c.state.View, Height: s.block.Height, Signature: collected.signatures[c.index]}
}

// findCollectingSlot returns the leader's slot that signed is for, or nil.
func (c *Core) findCollectingSlot(signed *RoundSignature) *slot {
	if c.IsLeader() && signed.View == c.state.View {
		return c.getSlot(signed.Height)
	}
	return nil
}

// verifyCollected reports whether count signatures are valid. It verifies nothing
// until that is possible, and then only as many as it needs.
func (c *Core) verifyCollected(collected *collector, count int) bool {
	for collected.valid.Len() < count {
		unchecked, missingCount := collected.received&^collected.checked, count-collected.valid.Len()
		if unchecked.Len() < missingCount {
			return false
		}
		items, signers := make([]signing.Item, 0, missingCount), make([]uint8, 0, proof.QuorumSize)
		for index := uint8(0); len(items) < missingCount; index++ {
			if unchecked.Contains(index) {
				items = append(items, signing.Item{PublicKey: c.keys[index], Digest: collected.digest, Signature: collected.signatures[index]})
				signers = append(signers, index)
			}
		}
		valid := make([]bool, len(items))
		c.keyring.Verifier().VerifyBatch(items, valid)
		for position, index := range signers {
			collected.checked |= 1 << index
			if valid[position] {
				collected.valid |= 1 << index
			}
		}
	}
	return true
}

// collectQuorum returns a quorum that includes the replica's own signature, if it has one.
func (c *Core) collectQuorum(collected *collector) (quorum proof.Certificate, found bool) {
	if collected.digest == (proof.Hash{}) {
		return quorum, false
	}
	invalidCount := collected.countInvalid()
	found = c.verifyCollected(collected, proof.QuorumSize)
	c.counters.InvalidSignatures += uint64(collected.countInvalid() - invalidCount)
	if !found {
		return quorum, false
	}
	quorum.View = c.state.View
	for index := range uint8(proof.ReplicaCount) {
		if collected.valid.Contains(index) {
			quorum.AddSignature(index, collected.signatures[index])
		}
	}
	return quorum, true
}

// verifyQuorum checks quorum's signatures on digest. If the replica has signed
// digest in own, its signature replaces one of the three, which saves a verification.
func (c *Core) verifyQuorum(quorum *proof.Certificate, digest proof.Hash, keys *proof.ReplicaKeys, own *collector) bool {
	verified := proof.Certificate{View: quorum.View}
	if c.hasSigned(own) && own.digest == digest {
		verified.AddSignature(c.index, own.signatures[c.index])
	}
	items := make([]signing.Item, 0, proof.QuorumSize)
	for index, signed := range quorum.All {
		if !verified.Signers.IsQuorum() && !verified.Signers.Contains(index) {
			verified.AddSignature(index, signed)
			items = append(items, signing.Item{PublicKey: keys[index], Digest: digest, Signature: signed})
		}
	}
	if !verified.Signers.IsQuorum() || !c.verifySignatures(items) {
		return false
	}
	*quorum = verified
	return true
}

func (c *Core) verifySignatures(items []signing.Item) bool {
	isValid := signature.VerifyAll(c.keyring.Verifier(), items)
	if !isValid {
		c.counters.InvalidSignatures++
	}
	return isValid
}

// verifyLock checks that lock is a valid lock in the window, which has the keys of the next height.
func (c *Core) verifyLock(lock *Lock) bool {
	if lock.IsPartial && lock.Prepares.Signers.Contains(proof.LeaderIndex(lock.View())) {
		return false // Nobody vouches for the part of the missing follower.
	}
	digest := c.domain.getPrepareDigest(lock.View(), lock.Height, lock.BlockHash, lock.IsPartial)
	own := cmp.Or(c.getSlot(lock.Height), &emptySlot).getPrepares(lock.IsPartial)
	return c.getOffset(lock.Height) < MaxWindowBlocks && c.verifyQuorum(&lock.Prepares, digest, &c.keys, own)
}

// emptySlot has no signatures, and is never changed.
var emptySlot slot

func (c *Core) verifyCertificate(certified *proof.CertifiedHeader) bool {
	header := &certified.Header
	keys, epoch, found := c.keyring.KeysAt(c.domain.Ledger, header.Height)
	own := cmp.Or(c.getSlot(header.Height), &emptySlot)
	return found && header.Epoch == epoch && header.Network == c.domain.Network && header.Ledger == c.domain.Ledger &&
		c.verifyQuorum(&certified.Certificate, proof.VoteDigest(certified.Certificate.View, header.Hash()), &keys, &own.votes)
}
