package query

import (
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/execution"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/testkit/looptest"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
)

// tableFixture has submitted one job that reads the tables.
type tableFixture struct {
	*Service
	t       *testing.T
	host    *looptest.Host
	client  *looptest.Client
	replica *fakeReplica
}

// runTableTest runs test for a read and for a query.
func runTableTest(t *testing.T, test func(f *tableFixture, submitJob func())) {
	for name, submitJob := range map[string]func(*tableFixture){
		"read": func(f *tableFixture) {
			f.HandleRead(f.client.Reply, &api.Read{ReceiptIds: make([]byte, receiptIDBytes)})
		},
		"query": func(f *tableFixture) { f.HandleQuery(f.client.Reply, api.QueryPolicy, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			f := &tableFixture{t: t, client: looptest.NewClient(session.Client{}, 1<<20), replica: new(fakeReplica)}
			f.Service, f.host = newTestService(f.replica)
			engine := execution.New(f.host.Loop, execution.Config{
				Ledger: ledger.Config{Genesis: prooftest.NewManifest(1), Keyring: prooftest.NewKeyring(1)}, Verifier: symbolic.Verifier{},
			})
			defer engine.Close()
			f.config.Ledger = engine.Ledger()
			test(f, func() { submitJob(f) })
			if f.DeferredCount() != 0 || f.heldBytes != 0 || f.client.Sessions.PendingBytes() != 0 {
				t.Errorf("%d jobs, %d held and %d pending bytes remain, expected none", f.DeferredCount(), f.heldBytes, f.client.Sessions.PendingBytes())
			}
		})
	}
}

func (f *tableFixture) expectAnswers(expected int) {
	f.t.Helper()
	f.ServeDeferred()
	response := f.client.TakeResponse()
	if len(response.Reads)+len(response.Queries) != expected || len(response.Errors) > 0 {
		f.t.Fatalf("response is {%v}, expected %d answers", response, expected)
	}
}

func TestAnswerFromAnUncommittedBlockNeedsItsCommit(t *testing.T) {
	runTableTest(t, func(f *tableFixture, submitJob func()) {
		reverted, committed := eventloop.NewPendingReadPoint(1, 0), eventloop.NewPendingReadPoint(1, 0)
		f.replica.uncommitted = reverted
		submitJob()
		f.expectAnswers(0)
		f.replica.uncommitted = committed
		reverted.Resolve(false)
		f.expectAnswers(0)
		committed.Resolve(true)
		f.expectAnswers(1)
	})
}

func TestAnswerReflectsTheLastVote(t *testing.T) {
	runTableTest(t, func(f *tableFixture, submitJob func()) {
		f.replica.votedHeight = 1
		submitJob()
		f.expectAnswers(0)
		f.expectAnswers(0)
		f.replica.committedHeight = 1
		f.expectAnswers(1)
	})
}

func TestTablesAreReadOnlyBetweenExecutions(t *testing.T) {
	runTableTest(t, func(f *tableFixture, submitJob func()) {
		finishExecution := f.host.StartExecution()
		submitJob()
		f.expectAnswers(0)
		finishExecution()
		f.host.StartExecution()
		f.expectAnswers(1)
	})
}

func TestHeldAnswerTimesOutOnce(t *testing.T) {
	runTableTest(t, func(f *tableFixture, submitJob func()) {
		f.replica.uncommitted = eventloop.NewPendingReadPoint(1, 0)
		submitJob()
		f.expectAnswers(0)
		f.host.AdvanceTime(readTimeout)
		f.Sweep()
		f.client.ExpectError(f.t, api.ErrorCode_UNAVAILABLE)
		f.replica.uncommitted.Resolve(true)
		f.expectAnswers(0)
	})
}
