package mempool

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/execution"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/testkit/looptest"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// fixedLeader is the index of the leader. The tested replica has index 0.
type fixedLeader uint8

func (l fixedLeader) IsLeader() bool      { return l == 0 }
func (l fixedLeader) Leader() uint8       { return uint8(l) }
func (fixedLeader) CongestionWindow() int { return forwardWindowBytes }

type fixture struct {
	*Pool
	host       *looptest.Host
	client     *looptest.Client
	watchCount int
}

func newFixture(t *testing.T, leader fixedLeader, maxPendingBytes int) *fixture {
	f := &fixture{host: looptest.NewHost(), client: looptest.NewClient(session.Client{}, maxPendingBytes)}
	engine := execution.New(f.host.Loop, execution.Config{
		Ledger: ledger.Config{Genesis: prooftest.NewManifest(1), Keyring: prooftest.NewKeyring(1)}, Verifier: symbolic.Verifier{},
	})
	t.Cleanup(engine.Close)
	f.Pool = New(f.host.Loop, Config{
		Consensus: leader, Engine: engine, Ledger: engine.Ledger(), Sessions: f.client.Sessions, Watches: f,
		FindCongestedPeers: func() label.Set { return label.Set{} },
		FindFullPeers:      func() label.Set { return label.Set{} },
		CheckMemory:        func([]byte) error { return nil },
		CheckStorage:       func() (api.ErrorCode, error) { return 0, nil },
		CheckAdmission:     func(session.Client, message.RequestKind) (api.ErrorCode, error) { return 0, nil },
	})
	return f
}

func (*fixture) PrefetchWatch(*receipt.OrderID) {}

func (f *fixture) AddWatch(to session.Reply, _ receipt.OrderID, _ bool) {
	f.watchCount++
	to.Session.ChargeMemory(-session.EntryOverheadBytes)
}

func (f *fixture) admitAll() {
	f.AdmitArrivals()
	f.host.FinishTasks()
}

// encodeRead returns a request that expires in a minute and differs by number.
func (f *fixture) encodeRead(number int) []byte {
	read := message.Request{Kind: message.RequestRead, Deadline: f.loop.WallTime().Add(time.Minute) + receipt.Timestamp(number), ReceiptIDs: make([]receipt.ID, 1)}
	return read.AppendTo(nil)
}

func TestPoolKeepsOneCopyOfEachValidRequestUntilItEnds(t *testing.T) {
	for name, endRequest := range map[string]func(*fixture){
		"commit": func(f *fixture) {
			requests, _ := f.SelectRequests(blockdata.MaxRequestWeight)
			f.MarkCommitted(requests)
			f.RemoveCommitted(false)
		},
		"expiry": func(f *fixture) {
			f.host.AdvanceTime(2 * time.Minute)
			f.Sweep()
		},
	} {
		f := newFixture(t, 0, 1<<20)
		for _, encoded := range [][]byte{f.encodeRead(0), f.encodeRead(0), {0xff}} {
			f.HandleSubmit(f.client.Reply, encoded)
		}
		f.admitAll()
		f.client.ExpectError(t, api.ErrorCode_INVALID)
		if f.Len() != 1 || f.watchCount != 2 {
			t.Errorf("the pool has %d requests with %d watches, expected 1 with 2", f.Len(), f.watchCount)
		}
		endRequest(f)
		if f.Len() != 0 || f.client.Sessions.PendingBytes() != 0 {
			t.Errorf("%d requests and %d bytes remain after the %s, expected none", f.Len(), f.client.Sessions.PendingBytes(), name)
		}
	}
}

func TestFollowerRepeatsForwardsByTheMonotonicClock(t *testing.T) {
	f := newFixture(t, 2, 1<<20)
	f.HandleSubmit(f.client.Reply, f.encodeRead(0))
	f.admitAll()
	f.host.StepWallClock(-time.Hour)
	f.Sweep()
	f.host.AdvanceTime(repeatInterval)
	f.Sweep()
	if len(f.host.Frames) != 2 || f.host.Frames[1].To.Index != 2 {
		t.Errorf("frames are %v, expected a forward and one repetition to replica 2", f.host.Frames)
	}
}

func TestLeaderWithoutFreeMemoryAcceptsOnlyTheForwardReserve(t *testing.T) {
	leader, request := newFixture(t, 0, 0), make([]byte, 1024-session.EntryOverheadBytes)
	leader.HandleForwardedRequests(1, blockdata.AppendList(nil, slices.Repeat([][]byte{request}, blockdata.MaxRequests)))
	expected := forwardReserveBytes / measureRequest(request)
	if leader.ArrivalCount() != expected {
		t.Errorf("the leader accepted %d forwarded requests, expected %d", leader.ArrivalCount(), expected)
	}
}

func TestLightClientOvertakesBacklog(t *testing.T) {
	f := newFixture(t, 0, 64<<20)
	for number := range 2 * blockdata.MaxRequests {
		f.HandleSubmit(f.client.Reply, f.encodeRead(number))
	}
	lightRequest := f.encodeRead(-1)
	f.HandleSubmit(session.Reply{Session: f.client.Sessions.OpenSession(session.Client{ID: 1, Key: receipt.PublicKey{1}})}, lightRequest)
	f.admitAll()
	selected, _ := f.SelectRequests(blockdata.MaxRequestWeight)
	index := slices.IndexFunc(selected, func(request ledger.PreparedRequest) bool { return bytes.Equal(request.Encoded, lightRequest) })
	if index < 0 || len(selected) != blockdata.MaxRequests {
		t.Errorf("the light client's request has index %d of %d, expected it in a full block", index, len(selected))
	}
}

func TestBatchesAreVerifiedDuringAnExecutionAndAdmittedAfterIt(t *testing.T) {
	const requestCount = 2 * backgroundBatchSize
	f := newFixture(t, 0, 64<<20)
	finishExecution := f.host.StartExecution()
	for number := range requestCount {
		f.HandleSubmit(f.client.Reply, f.encodeRead(number))
		f.startVerification()
		f.host.FinishTasks()
	}
	if f.QueuedCount() != 0 || f.Len() != requestCount {
		t.Fatalf("%d of %d requests are queued during the execution, expected 0 of %d", f.QueuedCount(), f.Len(), requestCount)
	}
	finishExecution()
	selected, _ := f.SelectRequests(blockdata.MaxRequestWeight)
	if len(selected) != requestCount || f.ArrivalCount() != 0 || !bytes.Equal(selected[0].Encoded, f.encodeRead(0)) {
		t.Errorf("%d requests are selected and %d are arrivals, expected %d in order and 0", len(selected), f.ArrivalCount(), requestCount)
	}
}

func TestLargeBatchIsVerifiedInTheBackgroundAndKeepsItsOrder(t *testing.T) {
	f := newFixture(t, 0, 64<<20)
	for number := range backgroundBatchSize {
		f.HandleSubmit(f.client.Reply, f.encodeRead(number))
	}
	f.AdmitArrivals()
	f.HandleSubmit(f.client.Reply, f.encodeRead(backgroundBatchSize))
	f.AdmitArrivals()
	if f.QueuedCount() != 0 || f.NextAdmissionTime() != clock.Never {
		t.Fatalf("%d requests are queued and admission is due at %d, expected neither before the task ends", f.QueuedCount(), f.NextAdmissionTime())
	}
	f.host.FinishTasks()
	f.AdmitArrivals()
	selected, _ := f.SelectRequests(blockdata.MaxRequestWeight)
	if len(selected) != backgroundBatchSize+1 {
		t.Fatalf("%d requests are selected, expected %d", len(selected), backgroundBatchSize+1)
	}
	for number := range selected {
		if !bytes.Equal(selected[number].Encoded, f.encodeRead(number)) {
			t.Fatalf("the request at index %d is not the one that arrived at that index", number)
		}
	}
}

// heightEngine has committed height.
type heightEngine struct {
	Engine
	height uint64
}

func (e *heightEngine) CommittedHeight() uint64 { return e.height }

func TestProposedRequestsAreSelectedAgainOnlyIfTheirBlockOmitsThemOrIsDiscarded(t *testing.T) {
	f := newFixture(t, 0, 1<<20)
	engine := &heightEngine{Engine: f.config.Engine}
	f.config.Engine = engine
	expectSelection := func(numbers ...int) []ledger.PreparedRequest {
		t.Helper()
		queuedCount := f.QueuedCount()
		selected, _ := f.SelectRequests(blockdata.MaxRequestWeight)
		isExpected := slices.EqualFunc(selected, numbers, func(request ledger.PreparedRequest, number int) bool {
			return bytes.Equal(request.Encoded, f.encodeRead(number))
		})
		if !isExpected || queuedCount != len(numbers) || f.QueuedCount() != 0 {
			t.Fatalf("%d of %d queued requests are selected and %d remain, expected exactly the requests %v", len(selected), queuedCount, f.QueuedCount(), numbers)
		}
		return selected
	}
	submitReads := func(numbers ...int) {
		for _, number := range numbers {
			f.HandleSubmit(f.client.Reply, f.encodeRead(number))
		}
		f.admitAll()
	}
	submitReads(0, 1)
	firstBlock := expectSelection(0, 1)
	submitReads(1, 2)
	expectSelection(2)
	engine.height++
	f.MarkCommitted(firstBlock[:1])
	f.RemoveCommitted(false)
	expectSelection(1)
	f.ClearProposed()
	expectSelection(1, 2)
}
