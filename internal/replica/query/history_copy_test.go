package query

import (
	"encoding/json"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/testkit/archivetest"
	"github.com/tevora-clearing/tessera/internal/testkit/looptest"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// emptyEvidence finds no statement.
type emptyEvidence struct{ Evidence }

func (emptyEvidence) FindDecisions(proof.Subject, []uint64) []proof.StatementProof { return nil }

func (emptyEvidence) FindMoves(challenge.MoveScan) (page challenge.MovePage, err error) {
	return page, nil
}

type partialStore struct{ *archivetest.Store }

func (partialStore) NeedsDecode(uint64) bool { return false }

// queryPartialArchive asks a replica that has only the last of three blocks.
func queryPartialArchive(t *testing.T, kind string, parameters any, isCopying bool, indexErr error) *looptest.Client {
	store := &archivetest.Store{PrunedCount: 2, IndexError: indexErr}
	for range 3 {
		store.AppendBlock(blockdata.Payload{})
	}
	service, host := newTestService(&fakeReplica{committedHeight: 3, votedHeight: 3})
	service.config.Store, service.config.Evidence, service.config.IsCopyingHistory = partialStore{store}, emptyEvidence{}, func() bool { return isCopying }
	body, isRaw := parameters.([]byte)
	if !isRaw {
		var err error
		body, err = json.Marshal(parameters)
		if err != nil {
			t.Fatal(err)
		}
	}
	client := looptest.NewClient(session.Client{Role: session.RoleAuditor}, 1<<20)
	service.HandleQuery(client.Reply, kind, body)
	host.FinishTasks()
	return client
}

func TestMissingBlocksAreUnavailableDuringAHistoryCopy(t *testing.T) {
	for kind, parameters := range map[string]any{
		api.QueryHistory:          api.HistoryQuery{ReceiptIDs: []receipt.ID{{}}},
		api.QueryFeed:             api.FeedQuery{FromHeight: 1, ToHeight: 3},
		api.QueryRequest:          make([]byte, len(receipt.OrderID{})),
		api.QueryReferences:       []api.OrderLocation{{Height: 3}},
		api.QueryRetiredSteps:     api.RetiredStepsQuery{ReceiptIDs: []receipt.ID{{}}, Height: 3},
		auditquery.QueryEvents:    auditquery.HeightRange{Through: 1},
		auditquery.QueryDecisions: proof.Subject{},
		auditquery.QueryMovePage:  challenge.MoveScan{},
	} {
		t.Run(kind, func(t *testing.T) {
			queryPartialArchive(t, kind, parameters, true, nil).ExpectError(t, api.ErrorCode_UNAVAILABLE)
			response := queryPartialArchive(t, kind, parameters, false, nil).TakeResponse()
			if len(response.Queries) == 0 && response.Errors[0].Code != api.ErrorCode_PRUNED && response.Errors[0].Code != api.ErrorCode_NOT_FOUND {
				t.Errorf("response of a pruned archive is {%v}, expected a final one", response)
			}
		})
	}
}

func TestCopiedBlocksAreServedDuringAHistoryCopy(t *testing.T) {
	response := queryPartialArchive(t, api.QueryHistory, api.HistoryQuery{ReceiptIDs: []receipt.ID{{}}, FromHeight: 3}, true, nil).TakeResponse()
	if len(response.Queries) != 1 {
		t.Errorf("response is {%v}, expected a result", response)
	}
}

func TestIncompleteIndexGivesNoEmptyListOfDecisions(t *testing.T) {
	queryPartialArchive(t, auditquery.QueryDecisions, proof.Subject{}, false, storagetypes.ErrIndexIncomplete).ExpectError(t, api.ErrorCode_UNAVAILABLE)
}
