package legacy

import (
	"math"

	"github.com/tevora-clearing/tessera/receipt"
)

// makeVersion1PendingKey returns the key in stepWaiters that marked digest as pending before
// rulesVersion2. A step that was parked then keeps that mark until it leaves.
func makeVersion1PendingKey(digest receipt.Digest) []byte {
	return makeMultimapKey(digest, math.MaxUint32)
}

func (l *Ledger) markPending(digest receipt.Digest) {
	if l.rulesVersion < rulesVersion2 {
		l.stepWaiters.records.Put(makeVersion1PendingKey(digest), make([]byte, multimapIndexSize+l.stepWaiters.valueSize))
		return
	}
	l.pendingDigests.Put(digest[:], nil)
}

// isPending reports whether a parked step that is not disputed produces digest.
func (l *Ledger) isPending(digest receipt.Digest) bool {
	return hasKey(l.pendingDigests, digest[:]) || hasKey(l.stepWaiters.records, makeVersion1PendingKey(digest))
}

// clearPendingDigests reports whether the digests that step produces were pending.
func (l *Ledger) clearPendingDigests(step *registryStep) (werePending bool) {
	for _, digest := range step.produced {
		werePending = l.pendingDigests.Delete(digest[:]) || werePending
		werePending = l.stepWaiters.records.Delete(makeVersion1PendingKey(digest)) || werePending
	}
	return werePending
}
