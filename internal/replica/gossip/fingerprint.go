package gossip

import (
	"encoding/binary"
	"math/bits"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// fingerprintModulus is the largest prime below 2^64.
const fingerprintModulus = 1<<64 - 59

// head names the highest header of one ledger that a replica holds. Every pair of ledgers exchanges
// one for every third ledger, so it has a fingerprint and not the hash, which is four times as long.
type head struct {
	ledger            label.LedgerID
	height            uint64
	fingerprint, salt uint64
}

// computeFingerprint evaluates the polynomial whose coefficients are the words of hash at salt. Two hashes that
// precede a random salt collide with probability 3/2^64, and a later one takes 2^64 attempts.
func computeFingerprint(hash proof.Hash, salt uint64) (fingerprint uint64) {
	for offset := 0; offset < len(hash); offset += 8 {
		high, low := bits.Mul64(fingerprint, salt)
		low, carry := bits.Add64(low, binary.BigEndian.Uint64(hash[offset:]), 0)
		fingerprint = bits.Rem64(high+carry, low, fingerprintModulus)
	}
	return fingerprint
}

func (h *head) matchesHash(hash proof.Hash) bool {
	return computeFingerprint(hash, h.salt) == h.fingerprint
}

// ownHeads caches the heads of a Node's chains for all its summaries.
type ownHeads struct {
	// version is Node.version as of the choice of salt.
	version, salt uint64
	heads         []versionedHead
}

// versionedHead has the version of its chain.
type versionedHead struct {
	head
	version uint64
}

// maybeRenewHeads draws a salt if a chain has changed, so that no header is chosen with knowledge of its salt.
func (n *Node) maybeRenewHeads() {
	if n.own.version == n.version {
		return
	}
	n.own = ownHeads{version: n.version, salt: n.random.Uint64(), heads: n.own.heads[:0]}
	for index := range n.chains {
		if chain := &n.chains[index]; chain.version > 0 {
			fingerprint := computeFingerprint(chain.getHash(chain.getHeight()), n.own.salt)
			n.own.heads = append(n.own.heads, versionedHead{head{label.LedgerID(index), chain.getHeight(), fingerprint, n.own.salt}, chain.version})
		}
	}
}

// appendHeads appends the heads of a summary for peer. See summary.heads.
func (n *Node) appendHeads(heads []head, peer *peer) []head {
	ledger := peer.id.Ledger
	if ledger == n.id.Ledger {
		return heads
	}
	n.maybeRenewHeads()
	if height := n.host.GetReceivedHeight(ledger); height > n.host.GetHead(ledger).Header.Height {
		heads = append(heads, head{ledger: ledger, height: height})
	}
	for index := range n.own.heads {
		if own := &n.own.heads[index]; own.version > peer.acknowledged && own.ledger != ledger {
			heads = append(heads, own.head)
		}
	}
	return heads
}
