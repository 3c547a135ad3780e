package following

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

var (
	errUnavailable = errors.New("unavailable")
	firstLedger    = label.NewSet(0)
)

type fakeReplica struct {
	nextSequence uint64
	// reported is the height up to which each followed owner's activity has been reported.
	reported map[receipt.PublicKey]uint64
}

// fakeNetwork has ledgers of equal height. Only ledger 0 has events.
type fakeNetwork struct {
	*Watcher
	t *testing.T

	mutex        sync.Mutex
	height       uint64
	activeHeight map[receipt.PublicKey]uint64
	replicas     map[proof.ReplicaID]*fakeReplica
	queryCount   int
	// alter changes or fails the result of a replica after it has handled the query.
	alter     func(index uint8, result *api.ActivityResult) error
	heightErr error
}

func runWithNetwork(t *testing.T, test func(*fakeNetwork)) {
	synctest.Test(t, func(t *testing.T) {
		n := &fakeNetwork{t: t, height: 10, activeHeight: map[receipt.PublicKey]uint64{}, replicas: map[proof.ReplicaID]*fakeReplica{}}
		n.Watcher = NewWatcher(t.Context(), n)
		test(n)
		time.Sleep(time.Minute) // The rounds must end by themselves.
	})
}

func (n *fakeNetwork) QueryActivity(_ context.Context, id proof.ReplicaID, query *api.ActivityQuery) (result api.ActivityResult, isLost bool, err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.queryCount++
	if query.Sequence == 0 {
		n.replicas[id] = &fakeReplica{reported: map[receipt.PublicKey]uint64{}}
	}
	replica := n.replicas[id]
	if replica == nil || replica.nextSequence != query.Sequence {
		return result, true, errors.New("no subscription")
	}
	replica.nextSequence++
	for _, owner := range query.Removed {
		delete(replica.reported, owner)
	}
	for _, added := range query.Added {
		replica.reported[added.Owner] = min(added.AfterHeight, n.height)
	}
	result.Height = n.height
	for owner, height := range n.activeHeight {
		reported, isFollowed := replica.reported[owner]
		if isFollowed && id.Ledger == 0 && height > reported {
			result.Owners, replica.reported[owner] = append(result.Owners, api.OwnerActivity{Owner: owner, Height: height}), height
		}
	}
	if n.alter != nil {
		err = n.alter(id.Index, &result)
	}
	return result, false, err
}

func (n *fakeNetwork) GetHeight(context.Context, label.LedgerID) (uint64, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.height, n.heightErr
}

func (*fakeNetwork) IsUnavailable(err error) bool { return errors.Is(err, errUnavailable) }

func (n *fakeNetwork) commitBlock(owners ...receipt.PublicKey) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.height++
	for _, owner := range owners {
		n.activeHeight[owner] = n.height
	}
}

func makeOwner(number int) (owner receipt.PublicKey) {
	binary.BigEndian.PutUint32(owner[:], uint32(number))
	return owner
}

// expectVerdict checks what a reader of owner 0 at seenHeight learns about ledger 0.
func (n *fakeNetwork) expectVerdict(seenHeight uint64, expected verdict) {
	n.t.Helper()
	cursor := Cursor{0: seenHeight}
	follower, _ := n.FollowOwner(Owner{PublicKey: makeOwner(0)}, firstLedger, cursor)
	changed, unavailable := n.AdvanceCursor(n.t.Context(), follower, firstLedger, cursor)
	expectedHeight := seenHeight
	if expected == verdictQuiet {
		expectedHeight = n.height
	}
	if changed.Contains(0) != (expected == verdictChanged) || unavailable.Contains(0) != (expected == verdictUnavailable) || cursor[0] != expectedHeight {
		n.t.Errorf("changed is %v, unavailable is %v and the cursor is %d, expected verdict %d at height %d", changed, unavailable, cursor[0], expected, expectedHeight)
	}
}

func TestIdleOwnersShareTheirQueries(t *testing.T) {
	runWithNetwork(t, func(n *fakeNetwork) {
		const ownerCount, ledgerCount, duration = 3 * api.MaxActivityOwners, 4, 10 * time.Second
		ledgers := label.NewRangeSet(ledgerCount)
		ctx, cancel := context.WithTimeout(n.t.Context(), duration)
		defer cancel()
		var readers sync.WaitGroup
		for number := range ownerCount {
			readers.Go(func() {
				cursor := Cursor{}
				follower, _ := n.FollowOwner(Owner{PublicKey: makeOwner(number)}, ledgers, cursor)
				var changed label.Set
				for changed.IsEmpty() && ctx.Err() == nil {
					if number%2 == 0 {
						changed = n.WaitForChange(ctx, follower, ledgers, cursor)
						continue
					}
					time.Sleep(time.Duration(number) * time.Second / ownerCount)
					changed, _ = n.AdvanceCursor(ctx, follower, ledgers, cursor)
				}
				if (changed == firstLedger) != (number < 2) || changed.Len() > 1 {
					t.Errorf("owner %d has the changed ledgers %v, expected ledger 0 for owners 0 and 1 only", number, changed)
				}
			})
		}
		time.Sleep(duration / 2)
		n.commitBlock(makeOwner(0), makeOwner(1))
		readers.Wait()
		time.Sleep(time.Hour)
		synctest.Wait()
		const limit = ledgerCount * proof.ReplicaCount * (burstRounds + roundsPerSecond*int(1+duration/time.Second)) / 2
		if n.queryCount > limit {
			t.Errorf("%d readers caused %d queries, expected at most %d", ownerCount, n.queryCount, limit)
		}
	})
}

func TestOneLiarNeitherHidesEventsNorCausesReads(t *testing.T) {
	for name, lie := range map[string]func(*api.ActivityResult){
		"hides events": func(result *api.ActivityResult) { *result = api.ActivityResult{Height: 1 << 40} },
		"invents activity": func(result *api.ActivityResult) {
			result.Owners = []api.OwnerActivity{{Owner: makeOwner(0), Height: 1 << 40}}
		},
		"stays behind": func(result *api.ActivityResult) { *result = api.ActivityResult{} },
	} {
		t.Run(name, func(t *testing.T) {
			runWithNetwork(t, func(n *fakeNetwork) {
				n.alter = func(index uint8, result *api.ActivityResult) error {
					if index == 1 {
						lie(result)
					}
					return nil
				}
				n.expectVerdict(0, verdictQuiet)
				n.commitBlock(makeOwner(0))
				n.commitBlock()
				n.expectVerdict(10, verdictChanged)
				n.expectVerdict(11, verdictQuiet)
			})
		})
	}
}

func TestLiarAndLaggingReplicaHideNoEvent(t *testing.T) {
	runWithNetwork(t, func(n *fakeNetwork) {
		n.alter = func(index uint8, result *api.ActivityResult) error {
			if index < 2 {
				*result = api.ActivityResult{Height: 10}
			}
			return nil
		}
		n.commitBlock(makeOwner(0))
		n.expectVerdict(10, verdictChanged)
	})
}

func TestLostResultOrSubscriptionHidesNoEvent(t *testing.T) {
	runWithNetwork(t, func(n *fakeNetwork) {
		n.expectVerdict(0, verdictQuiet)
		n.commitBlock(makeOwner(0))
		n.alter, n.heightErr = func(uint8, *api.ActivityResult) error { return errUnavailable }, errUnavailable
		n.expectVerdict(10, verdictUnavailable)
		n.alter = nil
		n.expectVerdict(10, verdictChanged)
		n.expectVerdict(11, verdictQuiet)
		clear(n.replicas) // All restart.
		n.commitBlock(makeOwner(0))
		n.expectVerdict(11, verdictChanged)
		n.expectVerdict(12, verdictQuiet)
	})
}

func TestCursorOutsideTheSubscriptionIsRead(t *testing.T) {
	runWithNetwork(t, func(n *fakeNetwork) {
		n.commitBlock(makeOwner(0))
		n.expectVerdict(1000, verdictChanged)
		n.expectVerdict(11, verdictQuiet)
		n.expectVerdict(5, verdictChanged)
	})
}

func TestLedgerWithoutSubscriptionsWakesItsReadersAtEachBlock(t *testing.T) {
	runWithNetwork(t, func(n *fakeNetwork) {
		n.alter = func(uint8, *api.ActivityResult) error { return errors.New("query kind is unknown") }
		n.expectVerdict(10, verdictChanged)
		time.AfterFunc(5*time.Second, func() { n.commitBlock() })
		start := time.Now()
		changed := n.WaitForChange(n.t.Context(), n.followers[makeOwner(0)], firstLedger, Cursor{0: 10})
		if elapsed := time.Since(start); changed != firstLedger || elapsed < 5*time.Second || elapsed > 5*time.Second+pollInterval {
			t.Errorf("the reader got %v after %s, expected ledger 0 within %s of the block at 5s", changed, elapsed, pollInterval)
		}
	})
}

func TestUnusedOwnerExpiresAndUsedOneIsSignedAgain(t *testing.T) {
	runWithNetwork(t, func(n *fakeNetwork) {
		n.expectVerdict(0, verdictQuiet)
		signatureCount := 0
		sign := func(*api.FollowedOwner) (receipt.Signature, error) {
			signatureCount++
			return receipt.Signature{}, nil
		}
		for range signatureLifetime / maxWait {
			follower, _ := n.FollowOwner(Owner{PublicKey: makeOwner(1), Sign: sign}, firstLedger, nil)
			n.WaitForChange(n.t.Context(), follower, firstLedger, nil)
		}
		time.Sleep(time.Second)
		synctest.Wait()
		if followed := n.replicas[proof.ReplicaID{}].reported; len(followed) != 1 || len(n.followers) != 1 || signatureCount != 2 {
			t.Errorf("the replica follows %d owners and the client %d, with %d signatures; expected 1, 1 and 2", len(followed), len(n.followers), signatureCount)
		}
	})
}
