package consensus

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/proof"
)

// minNonceInterval limits the unpaced blocks that a liar can cause with nonces.
// A nonce that arrives earlier is dropped, and resent by an honest replica.
const minNonceInterval = 200 * time.Millisecond

// startState is what a replica fixes or draws when its process starts.
type startState struct {
	seed [32]byte
	// challenge is sent until isFinished; responders have returned it.
	challenge  uint64
	responders proof.SignerSet
	isFinished bool
	// certifiedHeight is as of the end of the start. Reads wait for its commit.
	certifiedHeight uint64
	join            joinState
	adoption        adoptionState
	// diskErr is why the disk may lack signatures, until the replica has recovered.
	diskErr error
	// In view, the replica may have lost prepares at heights up to prepareLimit. A prepare of
	// a higher block would cover those heights too, so it signs none until they are committed.
	view, prepareLimit uint64
	// nonce is the one that ends recovery.
	nonce Nonce
}

type pendingNonce struct {
	isSet bool
	nonce Nonce
	since time.Duration
	// nextAcceptAt is the earliest time for another nonce.
	nextAcceptAt time.Duration
}

// IsRecovering reports whether the replica may have forgotten its signatures.
func (c *Core) IsRecovering() bool { return c.start.diskErr != nil }

// RecoveryCause returns why the replica is recovering, or nil.
func (c *Core) RecoveryCause() error { return c.start.diskErr }

// CanServeReads reports whether the replica has started and is not recovering.
func (c *Core) CanServeReads() bool { return c.start.isFinished && !c.IsRecovering() && c.err == nil }

func (c *Core) canSign() bool { return c.CanServeReads() && c.hasCurrentKey() }

func (c *Core) hasCurrentKey() bool { return c.keys[c.index] == c.signer.PublicKey() }

func (c *Core) isPrepareLimited() bool {
	return c.state.View == c.start.view && c.getNextHeight() <= c.start.prepareLimit
}

func (c *Core) maybeFinishStart() {
	if !c.start.isFinished && c.start.responders.Len() >= proof.QuorumSize-1 && !c.isBehind() && !c.IsAdoptionPending() {
		c.start.isFinished, c.start.certifiedHeight = true, c.CertifiedHeight()
	}
}

// drawNonce never reveals the seed, so one nonce does not predict the next.
func (c *Core) drawNonce() Nonce {
	c.start.seed = sha256.Sum256(append([]byte("tessera/nonce-seed\x00"), c.start.seed[:]...))
	output := sha256.Sum256(append([]byte("tessera/nonce\x00"), c.start.seed[:]...))
	return Nonce(output[:])
}

// hasForgottenVote reports whether certified has a vote of this replica that
// is later than its last synced one, which shows that its disk was rolled back.
func (c *Core) hasForgottenVote(certified *proof.CertifiedHeader) bool {
	height, view := certified.Header.Height, certified.Certificate.View
	if c.state.Recovering || height <= c.CommittedHeight() || view < c.state.RebuildView ||
		!certified.Certificate.Signers.Contains(c.index) {
		return false
	}
	return c.lock == nil || height > c.lock.Height || view > c.lock.View()
}

func (c *Core) beginRecovery() {
	c.counters.RollbacksDetected++
	c.state.Recovering, c.start.adoption = true, adoptionState{}
	if !errors.Is(c.start.diskErr, ErrOldDisk) {
		c.start.diskErr = fmt.Errorf("%w, as another replica has shown", ErrOldDisk)
	}
	c.markJoined()
	c.syncState()
	c.start.nonce = c.drawNonce()
	c.startRound()
	c.timers.resendAt = c.timers.elapsed
}

// finishRecovery syncs the blocks, the certificate, its view and the cleared state at once.
func (c *Core) finishRecovery() {
	c.counters.RecoveriesCompleted++
	c.state.Recovering, c.start.diskErr, c.start.adoption = false, nil, adoptionState{}
	c.start.prepareLimit = 0 // No forgotten prepare is for a descendant of the block with the nonce.
	c.markJoined()
	// A replica signs only after it has joined, so the certificate restores the join records that
	// the disk lost. Its signers are the three peers, unless a second process has used this
	// replica's key.
	c.state.Unjoined &^= c.committed.Certificate.Signers
	c.enterView(max(c.state.View, c.committed.Certificate.View))
	c.broadcastStatus()
}

// LacksProvenQuorum reports whether so many replicas are recovering, this one
// included, that the others cannot commit their nonces.
func (c *Core) LacksProvenQuorum() bool {
	if !c.IsRecovering() {
		return false
	}
	for index := range c.peers {
		if c.peers[index].isRecovering {
			return true
		}
	}
	return false
}

func (c *Core) describeRecovery() string {
	text := fmt.Sprintf("recovering at height %d of %d, which needs the other three replicas: %v", c.CommittedHeight(), c.CertifiedHeight(), c.start.diskErr)
	if c.LacksProvenQuorum() {
		text += "; the ledger has no quorum of proven data directories: keep them all, and put the latest ones back or use 'replica rebuild' or 'replica adopt'"
	}
	return text
}

func (c *Core) handleNonceRequest(from uint8, request *NonceRequest) {
	pending := &c.peers[from].nonces[request.Origin]
	if pending.isSet && pending.nonce == request.Nonce || from != request.Origin && !c.IsLeader() || c.timers.elapsed < pending.nextAcceptAt {
		return
	}
	*pending = pendingNonce{isSet: true, nonce: request.Nonce, since: c.timers.elapsed, nextAcceptAt: c.timers.elapsed + minNonceInterval}
	if from != c.Leader() {
		c.sendMessage(c.Leader(), request)
	}
}

// resendNonces sends the replica's own nonce to all, and forwards the others
// to the leader, which a lying origin may have left out.
func (c *Core) resendNonces() {
	if c.needsNonce() && !c.NeedsSnapshot() {
		c.broadcastMessage(&NonceRequest{Origin: c.index, Nonce: c.start.nonce})
	} else if c.hasAbandonedLock() {
		c.sendMessage(c.Leader(), &NonceRequest{Origin: c.index, Nonce: c.drawNonce()})
	}
	for origin := range uint8(proof.ReplicaCount) {
		if pending := c.peers[origin].nonces[origin]; pending.isSet {
			c.sendMessage(c.Leader(), &NonceRequest{Origin: origin, Nonce: pending.nonce})
		}
	}
}

// hasAbandonedLock reports whether a later view may have dropped the rest of the locked chain.
// Reads then wait until another block takes its next height, which a nonce causes on an idle ledger too.
func (c *Core) hasAbandonedLock() bool {
	return c.lock != nil && c.lock.View() < c.state.View && c.hasCertificateOfView()
}

func (c *Core) listPendingNonces() (nonces []Nonce) {
	for from := range c.peers {
		for _, pending := range &c.peers[from].nonces {
			if pending.isSet && !slices.Contains(nonces, pending.nonce) {
				nonces = append(nonces, pending.nonce)
			}
		}
	}
	return nonces
}

func (c *Core) commitNonces(nonces []Nonce) {
	for _, nonce := range nonces {
		for from := range c.peers {
			for origin, pending := range c.peers[from].nonces {
				if pending.nonce == nonce {
					c.peers[from].nonces[origin].isSet = false
				}
			}
		}
		if c.needsNonce() && nonce == c.start.nonce {
			c.finishRecovery()
		}
	}
}
