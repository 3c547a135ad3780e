package client

import (
	"errors"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func newMovedView(id receipt.ID) *message.ReceiptView {
	return &message.ReceiptView{Status: message.StatusMoved, MovedTo: destinationLedger, State: receipt.State{ID: id}}
}

// saleScenario is a sale of sourceLedger's metal from thirdLedger. The destination claims that all have acknowledged it.
type saleScenario struct {
	oldDestinationCount uint8
	isIssuerOld         bool
	isRegistered        bool
	settlement          api.SettlementResult
	isFast              bool
	hasTombstone        bool
	hasEarlierLedger    bool
	hidesSeller         bool
	expected            Status
}

// answerIssuerQuery lets replica 0 lie in favor of the sale.
func (s *saleScenario) answerIssuerQuery(replica proof.ReplicaID, query *api.Query) []byte {
	switch isLiar := replica.Index == 0; {
	case query.Kind == api.QueryRegistration:
		return encodeQuery(s.isRegistered || isLiar)
	case s.isIssuerOld || isLiar && query.Kind == api.QuerySettlement:
		return nil
	case query.Kind == api.QueryRegistrations:
		return codec.AppendBool(nil, s.isRegistered || isLiar)
	}
	return encodeQuery(s.settlement)
}

func (s *saleScenario) scriptSale(t *testing.T, network *fakeNetwork) *Request {
	const height = 1 << 20
	request := network.scriptReplies(t, destinationLedger, func(r reply) {
		output := r.settled.Receipts[0]
		output.Label = output.Label.Clone()
		output.Label.AddEdge(thirdLedger, destinationLedger)
		if s.hasEarlierLedger {
			output.Label.AddEdge(destinationLedger, thirdLedger)
		}
		input := message.SettledInput{ReceiptVersion: message.ReceiptVersion{ID: output.State.ID}, Source: thirdLedger, OutputCount: 1}
		if s.hidesSeller {
			input.OwnerPrefix = [12]byte(output.State.Owner[:])
		}
		r.settled.Inputs, r.settled.Receipts = []message.SettledInput{input}, []message.ReceiptView{output}
		r.certifyEvent(r.Ledger, r.settled)
	})
	script := *network.script.Load()
	script.queryIssuer = s.answerIssuerQuery
	script.getChannels = func(proof.ReplicaID) api.ChannelsResult {
		return api.ChannelsResult{Height: height, AcknowledgedHeights: []uint64{height, height, height}, RequireConfirmed: !s.isFast}
	}
	script.exchange = func(replica proof.ReplicaID, batch *api.RequestBatch, response *api.ResponseBatch) error {
		for _, query := range batch.Queries {
			if query.Kind == api.QueryChannels && replica.Ledger == destinationLedger && replica.Index < s.oldDestinationCount {
				addError(response, query.Tag, api.ErrorCode_INVALID)
				query.Kind = api.QueryCancel
			}
		}
		return nil
	}
	script.read = func(replica proof.ReplicaID, id receipt.ID) *message.ReceiptView {
		if replica.Ledger == thirdLedger && s.hasTombstone {
			return newMovedView(id)
		}
		return &message.ReceiptView{State: receipt.State{ID: id}}
	}
	network.setScript(script)
	return request
}

func TestSaleIsSavedOnlyOnAnswersOfItsIssuerOrSource(t *testing.T) {
	outputIDs := []receipt.ID{{1}}
	for name, scenario := range map[string]saleScenario{
		"registered":                          {isRegistered: true, expected: Saved},
		"spent":                               {settlement: api.SettlementResult{OutputIDs: outputIDs}, expected: Saved},
		"spent and pruned":                    {settlement: api.SettlementResult{IsPruned: true}, expected: Saved},
		"unknown to the issuer":               {},
		"disguised as an order of one owner":  {hidesSeller: true},
		"returned":                            {settlement: api.SettlementResult{OutputIDs: outputIDs, IsReturned: true}},
		"undecided":                           {settlement: api.SettlementResult{OutputIDs: outputIDs, IsOpen: true}},
		"parked":                              {settlement: api.SettlementResult{OutputIDs: outputIDs, IsParked: true}, expected: Saved},
		"parked behind an earlier ledger":     {settlement: api.SettlementResult{OutputIDs: outputIDs, IsParked: true}, hasEarlierLedger: true},
		"old destination":                     {oldDestinationCount: 4},
		"one old replica and one liar":        {oldDestinationCount: 2},
		"old destination, registered":         {oldDestinationCount: 4, isRegistered: true, expected: Saved},
		"old network":                         {oldDestinationCount: 4, isIssuerOld: true},
		"old network, registered":             {oldDestinationCount: 4, isIssuerOld: true, isRegistered: true, expected: Saved},
		"old network, at the source":          {oldDestinationCount: 4, isIssuerOld: true, hasTombstone: true, expected: Saved},
		"fast":                                {isFast: true},
		"fast, at the source":                 {isFast: true, hasTombstone: true, expected: Saved},
		"confirming, at the source":           {hasTombstone: true},
		"fast, at the source, earlier ledger": {isFast: true, hasTombstone: true, hasEarlierLedger: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			timeout := hangTimeout
			if scenario.expected == Pending {
				timeout = maxHoldDuration + 500*time.Millisecond
			}
			scenario.requireStatus(t, timeout)
		})
	}
}

func TestReturnedSaleIsNeverSaved(t *testing.T) {
	for name, scenario := range map[string]saleScenario{
		"old issuer":            {isIssuerOld: true},
		"pruned":                {settlement: api.SettlementResult{IsPruned: true}},
		"settled at the source": {settlement: api.SettlementResult{IsReturned: true}, isFast: true, hasTombstone: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.ExpectFailure(t, "status is SAVED", func(t *testing.T) { scenario.requireStatus(t, hangTimeout) })
		})
	}
}

func (s *saleScenario) requireStatus(t *testing.T, timeout time.Duration) {
	network := startFakeNetwork(t)
	request := s.scriptSale(t, network)
	network.client.maxInFlight = 1 // The sale has the only slot.
	outcome, err := network.client.Submit(newContext(t, timeout), request)
	if outcome.Status != s.expected || err != nil && !errors.Is(err, ErrUnavailable) {
		t.Fatalf("status is %v with error %v, expected %v", outcome.Status, err, s.expected)
	}
}
