package query

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/testkit/looptest"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/receipt"
)

// fakeReplica is the consensus, engine and archive of a Service.
type fakeReplica struct {
	archive.Store
	committedHeight, votedHeight uint64
	readErr                      error
	// uncommitted is the block that the tables reflect, or nil.
	uncommitted *eventloop.ReadPoint
}

func (*fakeReplica) CanServeReads() bool                        { return true }
func (*fakeReplica) NeedsDecode(uint64) bool                    { return false }
func (*fakeReplica) CheckReady() error                          { return nil }
func (r *fakeReplica) LastVotedHeight() uint64                  { return r.votedHeight }
func (r *fakeReplica) CommittedHeight() uint64                  { return r.committedHeight }
func (r *fakeReplica) ReadCommit(uint64) (_, _ []byte, _ error) { return nil, nil, r.readErr }

func (r *fakeReplica) GetReadPoint() *eventloop.ReadPoint {
	return cmp.Or(r.uncommitted, &eventloop.ReadPoint{Height: r.committedHeight})
}

func newTestService(replica *fakeReplica) (*Service, *looptest.Host) {
	host := looptest.NewHost()
	return New(host.Loop, Config{Consensus: replica, Engine: replica, Store: replica, Keyring: prooftest.NewKeyring(2)}), host
}

func queryFirstEvents(t *testing.T, service *Service, key byte) *looptest.Client {
	body, err := json.Marshal(auditquery.HeightRange{Through: 1})
	if err != nil {
		t.Fatal(err)
	}
	client := looptest.NewClient(session.Client{Role: session.RoleAuditor, Key: receipt.PublicKey{key}}, 1<<20)
	service.HandleQuery(client.Reply, auditquery.QueryEvents, body)
	return client
}

func TestListingQueriesNeedARoleAtThisLedger(t *testing.T) {
	service, _ := newTestService(new(fakeReplica))
	for _, kind := range []string{
		api.QueryHoldings, api.QueryFeed, api.QueryBacklog, api.QueryIssuance, api.QueryWarrantMigration,
		auditquery.QueryTotals, auditquery.QueryReceipts, auditquery.QueryDecisions, auditquery.QuerySettlements,
		auditquery.QueryMovePage, auditquery.QueryAnswer, auditquery.QueryObservations, auditquery.QueryRecentObservations, auditquery.QueryEvents,
		reclaim.QueryProgress, reclaim.QueryStranded, reclaim.QueryUnresolved, reclaim.QueryUnlocated,
	} {
		t.Run(kind, func(t *testing.T) {
			for _, identity := range []session.Client{{Role: session.RoleParticipant}, {Role: session.RoleOperator, Ledger: 1}} {
				client := looptest.NewClient(identity, 1<<20)
				service.HandleQuery(client.Reply, kind, []byte("{}"))
				client.ExpectError(t, api.ErrorCode_PERMISSION_DENIED)
			}
		})
	}
}

func TestUnknownKindAndMalformedBodyAreInvalid(t *testing.T) {
	service, _ := newTestService(new(fakeReplica))
	client := looptest.NewClient(session.Client{}, 1<<20)
	for _, kind := range []string{"unknown", api.QueryKeys, api.QueryHoldings, api.QueryRequest, api.QueryRegistration, api.QueryInputs} {
		service.HandleQuery(client.Reply, kind, []byte("{"))
		client.ExpectError(t, api.ErrorCode_INVALID)
	}
}

func TestStateQueryWaitsForTheLastVoteDespiteAClockStep(t *testing.T) {
	replica, client := &fakeReplica{votedHeight: 1}, looptest.NewClient(session.Client{}, 1<<20)
	service, host := newTestService(replica)
	service.HandleQuery(client.Reply, api.QueryHeight, nil)
	host.StepWallClock(time.Hour)
	service.Sweep()
	service.ServeDeferred()
	replica.committedHeight, replica.votedHeight = 1, 2
	service.ServeDeferred()
	batch := client.TakeResponse()
	if len(batch.Queries) != 1 || string(batch.Queries[0].Body) != "1" {
		t.Errorf("response is {%v}, expected height 1", batch)
	}

	service.HandleQuery(client.Reply, api.QueryHeight, nil)
	host.AdvanceTime(readTimeout)
	service.Sweep()
	client.ExpectError(t, api.ErrorCode_UNAVAILABLE)
}

func TestOnlyPrunedBlocksAreReportedAsPruned(t *testing.T) {
	for cause, expected := range map[error]api.ErrorCode{
		storagetypes.ErrPruned:  api.ErrorCode_PRUNED,
		storagetypes.ErrCorrupt: api.ErrorCode_UNAVAILABLE,
		io.ErrUnexpectedEOF:     api.ErrorCode_UNAVAILABLE,
	} {
		service, host := newTestService(&fakeReplica{committedHeight: 1, readErr: fmt.Errorf("height 1: %w", cause)})
		client := queryFirstEvents(t, service, 1)
		host.FinishTasks()
		client.ExpectError(t, expected)
	}
}
