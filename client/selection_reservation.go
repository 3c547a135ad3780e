package client

import (
	"context"
	"fmt"
	"sync"

	"github.com/tevora-clearing/tessera/receipt"
)

// reservationTable keeps the concurrent selections of one Client apart. The zero value is ready for use.
type reservationTable struct {
	mutex sync.Mutex
	// reserved has the states that an order has selected. A spent one stays until that order's deadline, because a listing can still show it.
	reserved    map[stateKey]*reservation
	sourceLocks map[sourceKey]*sourceLock
	changes     map[sourceKey]changeLocation
}

type stateKey struct {
	id      receipt.ID
	version uint64
}

type sourceKey struct {
	owner receipt.PublicKey
	kind  string
}

// sourceLock lets one selection at a time list a source, so that those which wait for one receipt's change do not all poll.
type sourceLock struct {
	semaphore chan struct{}
	userCount int
}

// reservation has the states of one order.
type reservation struct {
	table *reservationTable
	// namedCount is the number of the order's first inputs, which the caller has named.
	namedCount int
	// keys and isReleased are guarded by table.mutex.
	keys       []stateKey
	isReleased bool
	// detachContext stops the release at the end of the selection's context.
	detachContext func() bool
}

func (t *reservationTable) newReservation(ctx context.Context, namedCount int) *reservation {
	r := &reservation{table: t, namedCount: namedCount}
	r.detachContext = context.AfterFunc(ctx, r.deleteKeys)
	return r
}

func (t *reservationTable) isReserved(state *receipt.State) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.reserved[stateKey{state.ID, state.Version}] != nil
}

func (t *reservationTable) lockSource(ctx context.Context, source *Source) (unlock func(), _ error) {
	key := sourceKey{source.Owner.PublicKey, source.Kind}
	t.mutex.Lock()
	if t.sourceLocks == nil {
		t.sourceLocks, t.reserved = map[sourceKey]*sourceLock{}, map[stateKey]*reservation{}
	}
	lock := t.sourceLocks[key]
	if lock == nil {
		lock = &sourceLock{semaphore: make(chan struct{}, 1)}
		t.sourceLocks[key] = lock
	}
	lock.userCount++
	t.mutex.Unlock()
	removeUser := func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		lock.userCount--
		if lock.userCount == 0 {
			delete(t.sourceLocks, key)
		}
	}
	select {
	case lock.semaphore <- struct{}{}:
		return func() {
			<-lock.semaphore
			removeUser()
		}, nil
	case <-ctx.Done():
		removeUser()
		return nil, fmt.Errorf("%w: earlier selections from the %s of %v are still running: %w", ErrUnavailable, key.kind, key.owner.Address(), context.Cause(ctx))
	}
}

func (r *reservation) addStates(states []receipt.State) {
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	for index := 0; index < len(states) && !r.isReleased; index++ {
		key := stateKey{states[index].ID, states[index].Version}
		r.table.reserved[key], r.keys = r, append(r.keys, key)
	}
}

func (r *reservation) release() {
	r.detachContext()
	r.deleteKeys()
}

func (r *reservation) deleteKeys() {
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	for _, key := range r.keys {
		delete(r.table.reserved, key)
	}
	r.keys, r.isReleased = nil, true
}

// wrapCallback keeps r while its order is submitted, and releases it if that is refused or not sent.
func (r *reservation) wrapCallback(done func(Outcome, error)) func(Outcome, error) {
	r.detachContext()
	return func(outcome Outcome, err error) {
		if err != nil || outcome.Status == Refused {
			r.release()
		}
		done(outcome, err)
	}
}

// ReleaseInputs lets other selections take the receipts that were selected for r. Call it if r will not be submitted.
func (r *Request) ReleaseInputs() {
	if r.reservation != nil {
		r.reservation.release()
	}
}
