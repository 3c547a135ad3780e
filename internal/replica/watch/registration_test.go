package watch

import (
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/testkit/archivetest"
	"github.com/tevora-clearing/tessera/internal/testkit/looptest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const destinationLedger = 1

// watchedID has the deadline 0.
var watchedID = receipt.OrderID{31: 1}

type registrationFixture struct {
	*Set
	host   *looptest.Host
	client *looptest.Client
}

func startRegistrationWatch(state *fakeState, settledHeight uint64) registrationFixture {
	f := registrationFixture{host: looptest.NewHost(), client: looptest.NewClient(session.Client{}, 1<<20)}
	f.Set = NewSet(f.host.Loop, state, state, state, state.Store, func() bool { return false }, 1<<20)
	f.HandleWatches(f.client.Reply.Session, []*api.Watch{
		{OrderId: watchedID[:], IsRegistration: true, Destination: destinationLedger, SettledHeight: settledHeight},
	})
	f.readNewWatches()
	return f
}

// requireResponse lets the lookups and checks finish. expected is "", "event", "accepted", "abandoned" or "pruned".
func (f registrationFixture) requireResponse(t *testing.T, expected string) {
	t.Helper()
	f.StartLookups()
	f.host.FinishTasks()
	f.Sweep()
	f.StartLookups()
	actual, response := "", f.client.TakeResponse()
	switch {
	case len(response.Errors) > 0:
		actual = response.Errors[0].Text
	case len(response.Outcomes) > 0 && message.EventKind(response.Outcomes[0].Event[0]) == message.EventRegistered:
		actual = "event"
	case len(response.AcceptedTags) > 0:
		actual = "accepted"
	case len(response.NotFound) > 0:
		actual = map[bool]string{true: "abandoned", false: "pruned"}[response.NotFound[0].Covered]
	}
	if pendingBytes := f.client.Sessions.PendingBytes(); actual != expected || (pendingBytes == 0) != (expected != "") {
		t.Fatalf("response is %q with %d pending bytes, expected %q", actual, pendingBytes, expected)
	}
}

// newRegisteredArchive also has a decision on the order, which must not answer the watch.
func newRegisteredArchive() *archivetest.Store {
	store := new(archivetest.Store)
	store.AppendBlock(blockdata.Payload{}, message.Event{Kind: message.EventExported, ID: watchedID, Ledger: destinationLedger})
	store.AppendBlock(blockdata.Payload{}, message.Event{Kind: message.EventRegistered, ID: watchedID, Ledger: destinationLedger})
	return store
}

func TestRegistrationIsPushedAfterTheDeadline(t *testing.T) {
	state := &fakeState{}
	f := startRegistrationWatch(state, 0)
	state.blockTime++
	for height, expected := range []string{"", "event"} {
		events, err := archive.ReadEvents(newRegisteredArchive(), uint64(height+1))
		if err != nil {
			t.Fatal(err)
		}
		f.HandleCommit(events)
		f.requireResponse(t, expected)
	}
}

func TestEarlierRegistrationComesFromTheArchive(t *testing.T) {
	startRegistrationWatch(&fakeState{Store: newRegisteredArchive(), registrationHeight: 2}, 0).requireResponse(t, "event")
	startRegistrationWatch(&fakeState{Store: newRegisteredArchive(), blockTime: 1}, 0).requireResponse(t, "event")
	abandoned := &fakeState{Store: newRegisteredArchive(), blockTime: 1, isAbandoned: true, retired: label.NewSet(destinationLedger)}
	startRegistrationWatch(abandoned, 0).requireResponse(t, "event")
}

func TestAbandonmentNeedsTheCommittedState(t *testing.T) {
	state := &fakeState{Store: new(emptyArchive), blockTime: 1}
	f := startRegistrationWatch(state, 0)
	f.requireResponse(t, "")
	state.isAbandoned, state.retired = true, label.NewSet(destinationLedger)
	for _, isCommitted := range []bool{false, true} {
		state.uncommitted = eventloop.NewPendingReadPoint(6, 1)
		f.requireResponse(t, "")
		state.uncommitted.Resolve(isCommitted)
	}
	f.requireResponse(t, "abandoned")
}

// prunedArchive has lost the blocks of the order.
type prunedArchive struct{ emptyArchive }

func (*prunedArchive) FirstHeight() (uint64, int64)                      { return 4, 1 }
func (*prunedArchive) LacksKeyBelow(uint64, uint64, int64) (bool, error) { return false, nil }

func TestPrunedRegistrationIsNotReportedAsAbandoned(t *testing.T) {
	state := &fakeState{Store: new(prunedArchive), blockTime: 1, isOpen: true, retired: label.NewSet(destinationLedger)}
	f := startRegistrationWatch(state, 0)
	f.requireResponse(t, "")
	state.isOpen, state.isAbandoned = false, true
	f.requireResponse(t, "pruned")
}

func TestUndoneFastOrderIsAbandonedAtARemainingDestination(t *testing.T) {
	f := startRegistrationWatch(&fakeState{isOpen: true, isUndone: true, retired: label.NewSet(destinationLedger + 1)}, 0)
	for range undoneCheckPeriod - 1 {
		f.requireResponse(t, "")
	}
	f.requireResponse(t, "abandoned")
	startRegistrationWatch(&fakeState{Store: new(prunedArchive), blockTime: 1, isOpen: true, isUndone: true}, 0).requireResponse(t, "abandoned")
}

func TestOrderOfAnEarlierReleaseNeedsTheSettlingBlock(t *testing.T) {
	const settledHeight = 7
	state := &fakeState{linkedHeight: settledHeight - 1}
	f := startRegistrationWatch(state, settledHeight)
	f.requireResponse(t, "")
	state.linkedHeight, state.isOpen = settledHeight, true
	f.requireResponse(t, "")
	state.isOpen = false
	f.requireResponse(t, "accepted")
}

func TestCanceledRegistrationWatchHoldsNoMemory(t *testing.T) {
	f := startRegistrationWatch(&fakeState{blockTime: 1}, 0)
	f.CancelWatch(f.client.Reply, watchedID)
	f.Sweep()
	if pendingBytes := f.client.Sessions.PendingBytes(); pendingBytes != 0 || f.Len() != 0 || f.registrations.Len() != 0 {
		t.Errorf("%d watches hold %d bytes, expected 0", f.Len(), pendingBytes)
	}
}

func TestMalformedRegistrationWatchIsInvalid(t *testing.T) {
	for _, entry := range []*api.Watch{{Destination: label.MaxLedgers}, {Issuers: []byte{200}}} {
		f := startRegistrationWatch(&fakeState{}, 0)
		entry.Tag, entry.OrderId, entry.IsRegistration = 1, watchedID[:], true
		f.HandleWatches(f.client.Reply.Session, []*api.Watch{entry})
		f.client.ExpectError(t, api.ErrorCode_INVALID)
	}
}

func TestWatchIsAnsweredByACommitDuringAnExecution(t *testing.T) {
	f := startRegistrationWatch(&fakeState{}, 0)
	f.CancelWatch(f.client.Reply, watchedID)
	f.host.StartExecution()
	f.HandleWatches(f.client.Reply.Session, []*api.Watch{{OrderId: watchedID[:], IsRegistration: true}})
	f.StartLookups()
	events, err := archive.ReadEvents(newRegisteredArchive(), 2)
	if err != nil {
		t.Fatal(err)
	}
	f.HandleCommit(events)
	f.requireResponse(t, "event")
}
