package wallet

import (
	"runtime"
	"sync"

	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/signing"
)

// maxSigningGroupSize fills the vector lanes, and leaves the rest of a burst to other threads.
const maxSigningGroupSize = 16

// signingQueue makes concurrent signatures in one batch, in which each costs a fraction of a single one.
type signingQueue struct {
	mutex sync.Mutex
	// open is the group that takes further digests, or nil.
	open *signingGroup
}

type signingGroup struct {
	signers []signing.Signer
	items   []signing.Item
	done    sync.WaitGroup
}

// queuedSigner signs through a signingQueue.
type queuedSigner struct {
	signing.Signer
	queue *signingQueue
}

// Sign waits for no timer: the first caller of a group only lets the other runnable goroutines join it.
func (s queuedSigner) Sign(digest [32]byte) [64]byte {
	group, index := s.queue.joinGroup(s.Signer, digest)
	if index == 0 {
		runtime.Gosched()
		s.queue.closeGroup(group)
		signature.SignBatch(group.signers, group.items)
		group.done.Done()
	}
	group.done.Wait()
	return group.items[index].Signature
}

func (q *signingQueue) joinGroup(signer signing.Signer, digest [32]byte) (_ *signingGroup, index int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.open == nil || len(q.open.items) == maxSigningGroupSize {
		q.open = &signingGroup{signers: make([]signing.Signer, 0, maxSigningGroupSize), items: make([]signing.Item, 0, maxSigningGroupSize)}
		q.open.done.Add(1)
	}
	group := q.open
	group.signers, group.items = append(group.signers, signer), append(group.items, signing.Item{Digest: digest})
	return group, len(group.items) - 1
}

func (q *signingQueue) closeGroup(group *signingGroup) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.open == group {
		q.open = nil
	}
}
