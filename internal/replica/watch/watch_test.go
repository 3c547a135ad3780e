package watch

import (
	"cmp"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/execution"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/testkit/looptest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// fakeState has committed height 5, and has decided every request at decisionHeight unless that is 0.
type fakeState struct {
	archive.Store
	blockTime      receipt.Timestamp
	decisionHeight uint64
	readErr        error
	isCopying      bool

	registrationHeight, linkedHeight uint64
	isOpen, isUndone, isAbandoned    bool
	// uncommitted is the block that the tables reflect, or nil.
	uncommitted *eventloop.ReadPoint
	retired     label.Set
}

func (*fakeState) PrefetchRegistration(*receipt.OrderID) {}
func (s *fakeState) CommittedSummary() *execution.Summary {
	return &execution.Summary{Retired: s.retired}
}
func (s *fakeState) GetLinkedHeight(label.LedgerID) uint64 { return s.linkedHeight }

func (s *fakeState) FindRegistration(receipt.OrderID) (uint64, bool) {
	return s.registrationHeight, s.isOpen
}

func (s *fakeState) NewUndoneOrderFinder() func(receipt.OrderID) bool {
	return func(receipt.OrderID) bool { return s.isUndone }
}

func (s *fakeState) IsOrderAbandoned(_ receipt.OrderID, destination label.LedgerID, _ label.Set) bool {
	return s.isAbandoned && s.retired.Contains(destination)
}

func (*fakeState) CommittedHeight() uint64                    { return 5 }
func (s *fakeState) CommittedTime() receipt.Timestamp         { return s.blockTime }
func (*fakeState) PrefetchDecision(*receipt.OrderID)          {}
func (s *fakeState) ReadCommit(uint64) (_, _ []byte, _ error) { return nil, nil, s.readErr }

func (s *fakeState) GetReadPoint() *eventloop.ReadPoint {
	return cmp.Or(s.uncommitted, &eventloop.ReadPoint{Height: 5, Time: s.blockTime})
}

func (s *fakeState) FindDecision(receipt.OrderID) (uint64, state.DecisionState) {
	if s.decisionHeight == 0 {
		return 0, state.DecisionNone
	}
	return s.decisionHeight, state.DecisionSettled
}

// startWatch watches the zero ID, whose deadline is 0.
func startWatch(state *fakeState) (*Set, *looptest.Host, *looptest.Client) {
	host, client := looptest.NewHost(), looptest.NewClient(session.Client{}, 1<<20)
	set := NewSet(host.Loop, state, state, state, state, func() bool { return state.isCopying }, 1<<20)
	set.HandleWatches(client.Reply.Session, []*api.Watch{{OrderId: make([]byte, len(receipt.OrderID{}))}})
	set.readNewWatches()
	return set, host, client
}

func TestWatchExpiresOnlyByBlockTime(t *testing.T) {
	var state fakeState
	set, _, client := startWatch(&state)
	needsBlock := set.Sweep()
	response := client.TakeResponse()
	if !needsBlock || len(response.NotFound) != 0 {
		t.Fatalf("needsBlock is %t with response {%v}, expected true with none", needsBlock, response)
	}
	state.blockTime++
	set.Sweep()
	response = client.TakeResponse()
	if len(response.NotFound) != 1 || !response.NotFound[0].Covered || client.Sessions.PendingBytes() != 0 {
		t.Errorf("response is {%v} with %d pending bytes, expected a covered NotFound with 0", response, client.Sessions.PendingBytes())
	}
}

func TestUnreadableDecisionIsNotReportedAsExpired(t *testing.T) {
	lookUpDecision := func(readErr error) *looptest.Client {
		set, host, client := startWatch(&fakeState{decisionHeight: 3, readErr: readErr})
		set.StartLookups()
		host.FinishTasks()
		return client
	}
	lookUpDecision(storagetypes.ErrCorrupt).ExpectError(t, api.ErrorCode_UNAVAILABLE)
	response := lookUpDecision(storagetypes.ErrPruned).TakeResponse()
	if len(response.NotFound) != 1 || response.NotFound[0].Covered {
		t.Errorf("response is {%v}, expected a NotFound that is not covered", response)
	}
}

func TestDecisionThatIsBeingCopiedIsNotReportedAsPruned(t *testing.T) {
	set, host, client := startWatch(&fakeState{decisionHeight: 3, readErr: storagetypes.ErrPruned, isCopying: true})
	set.StartLookups()
	host.FinishTasks()
	client.ExpectError(t, api.ErrorCode_UNAVAILABLE)
}
