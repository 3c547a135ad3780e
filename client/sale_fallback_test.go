package client

import (
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

type recordBuilder = func(input receipt.State, transit receipt.Digest) *message.ReceiptView

func newLiveRecordBuilder(status message.Status) recordBuilder {
	return func(input receipt.State, _ receipt.Digest) *message.ReceiptView {
		view := &message.ReceiptView{Status: status, State: input, Label: label.New(sourceLedger)}
		view.Label.AddEdge(sourceLedger, input.Controller)
		return view
	}
}

func buildRestoredRecord(input receipt.State, transit receipt.Digest) *message.ReceiptView {
	return newLiveRecordBuilder(message.StatusActive)(receipt.RestoreState(&input, receipt.ReturnedDigest(transit)), transit)
}

func newTombstoneBuilder(status message.Status, movedTo label.LedgerID, version uint64) recordBuilder {
	return func(input receipt.State, _ receipt.Digest) *message.ReceiptView {
		return &message.ReceiptView{Status: status, MovedTo: movedTo, State: receipt.State{ID: input.ID, Version: version}}
	}
}

func TestAcknowledgementDoesNotReplaceASlowIssuer(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]saleScenario{
		"no search slot":           {hasNoSearchSlot: true},
		"failing archive search":   {failingQuery: api.QuerySettlement},
		"failing registry lookup":  {failingQuery: api.QueryRegistrations},
		"no record of the order":   {isUnknown: true},
		"issuer that is not ready": {failingQuery: api.QueryRegistrations, isIssuerUnready: true, expected: Saved},
	} {
		t.Run(name, scenario.runTest)
	}
}

func TestSourceContradictsAnAcknowledgedSale(t *testing.T) {
	t.Parallel()
	issuer, pruned := []label.LedgerID{sourceLedger}, api.SettlementResult{IsPruned: true}
	buildActive, buildOutgoing := newLiveRecordBuilder(message.StatusActive), newLiveRecordBuilder(message.StatusOutgoing)
	buildSplitTombstone := newTombstoneBuilder(message.StatusConsumed, thirdLedger, 1)
	buildForgery := func(input receipt.State, transit receipt.Digest) *message.ReceiptView {
		input.Kind = "zinc/A"
		return buildActive(input, transit)
	}
	for name, scenario := range map[string]saleScenario{
		"returned, issuer down":                   {buildSourceRecord: buildRestoredRecord, silentLedgers: issuer},
		"returned, pruned":                        {buildSourceRecord: buildRestoredRecord, settlement: pruned},
		"returned, old network":                   {buildSourceRecord: buildRestoredRecord, isIssuerOld: true, oldDestinationCount: 4},
		"returned and exported again":             {buildSourceRecord: newTombstoneBuilder(message.StatusMoved, sourceLedger, 1), settlement: pruned},
		"undecided, old issuer":                   {buildSourceRecord: buildOutgoing, isIssuerOld: true},
		"undecided, old destination, issuer down": {buildSourceRecord: buildOutgoing, oldDestinationCount: 4, failingQuery: api.QueryRegistrations, isIssuerUnready: true},
		"never exported, pruned":                  {buildSourceRecord: buildActive, settlement: pruned},
		"forgery under the input's ID":            {buildSourceRecord: buildForgery, settlement: pruned, expected: Saved},
		"split back":                              {buildSourceRecord: buildSplitTombstone, settlement: pruned, isOutputConfirmed: true, expected: Saved},
		"fast, split back":                        {buildSourceRecord: buildSplitTombstone, isUnacknowledged: true, expected: Saved},
	} {
		t.Run(name, scenario.runTest)
	}
}

func TestSaleWithAStoredProofStaysSavedWhileItsIssuerIsDown(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	network.client.profile.Directory = t.TempDir()
	request := (&saleScenario{isUnacknowledged: true, silentLedgers: []label.LedgerID{sourceLedger}}).scriptSale(t, network)
	sources, decider := request.getRoute()
	outcome, err := waitForResult(func(done func(Outcome, error)) {
		op := newOperation(t.Context(), request, done)
		op.isSale = false // This replaces a call that the issuer has answered.
		network.client.startOperation(op, sources, decider)
	})
	requireNoError(t, err)
	_, err = network.client.SaveTradeProof(t.Context(), request, &outcome)
	requireNoError(t, err)
	outcome, err = network.client.Watch(newContext(t, hangTimeout), request)
	requireOutcome(t, outcome, err, Saved, nil)
}

func TestWatchedSaleRejectsTheOutputOfAnotherOrder(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	request := network.scriptReplies(t, destinationLedger, func(r reply) {
		r.settled.Receipts = []message.ReceiptView{*network.newView(receipt.ID{2}, 1, destinationLedger)}
		r.certifyEvent(r.Ledger, r.settled)
	})
	request.InputStates = nil
	outcome, err := network.client.Watch(newContext(t, hangTimeout), request)
	requireOutcome(t, outcome, err, Pending, ErrDishonestLedger)
}

func TestStateOfAPruningIssuerDecidesASale(t *testing.T) {
	t.Parallel()
	pruned := api.SettlementResult{IsPruned: true}
	for name, scenario := range map[string]saleScenario{
		"input is registered":     {settlement: pruned, oldDestinationCount: 4, isInputRegistered: true},
		"channel is behind":       {settlement: api.SettlementResult{IsPruned: true, IsBehind: true}, oldDestinationCount: 4},
		"input is consumed":       {settlement: pruned, oldDestinationCount: 4, expected: Saved},
		"source lacks the Settle": {settlement: pruned, buildSourceRecord: newLiveRecordBuilder(message.StatusOutgoing), expected: Saved},
	} {
		t.Run(name, scenario.runTest)
	}
}

func TestSaleRouteHasTheEarlierLedgersOfAReceiptThatReturns(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ issuers, path, expected []label.LedgerID }{
		"to one of two issuers":         {[]label.LedgerID{0, 1}, []label.LedgerID{3, 1, 2, 1}, []label.LedgerID{1, 3}},
		"twice over the same edge":      {[]label.LedgerID{0, 1}, []label.LedgerID{2, 1, 2, 1}, []label.LedgerID{1}},
		"to a ledger that is no issuer": {[]label.LedgerID{0}, []label.LedgerID{0, 3, 1, 2, 1}, []label.LedgerID{1, 3}},
		"no return":                     {[]label.LedgerID{0, 1}, []label.LedgerID{2, 3}, nil},
	} {
		sourceIndex := len(test.path) - 2
		output := message.ReceiptView{State: receipt.State{Controller: test.path[sourceIndex+1]}}
		for _, issuer := range test.issuers {
			output.State.Backing = append(output.State.Backing, receipt.Share{Issuer: issuer, Quantity: receipt.Tonne})
		}
		output.Label.Endorse(label.NewSet(test.issuers...), test.path[0])
		for index, next := range test.path[1:] {
			output.Label.AddEdge(test.path[index], next)
		}
		route := newSaleRoute(&message.Event{Inputs: []message.SettledInput{{Source: test.path[sourceIndex]}}, Receipts: []message.ReceiptView{output}})
		if route.earlierLedgers != label.NewSet(test.expected...) {
			t.Errorf("%s: earlierLedgers is %v, expected %v", name, route.earlierLedgers, test.expected)
		}
	}
}

func TestSaleOfAnInputThatItsIssuerStillHoldsNeedsAProvenExport(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		author                                     label.LedgerID
		isMissing, isUncertified, isOfAnotherOrder bool
		expected                                   Status
	}{
		"proven":              {author: sourceLedger, expected: Saved},
		"no proof":            {isMissing: true},
		"invalid certificate": {author: sourceLedger, isUncertified: true},
		"another order":       {author: sourceLedger, isOfAnotherOrder: true},
		"another author":      {author: destinationLedger},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startFakeNetwork(t)
			request := (&saleScenario{isUnknown: true, isIssuerSource: true, buildSourceRecord: newLiveRecordBuilder(message.StatusActive)}).scriptSale(t, network)
			export := message.Message{
				Kind: message.KindExport, Order: receipt.PartialOrder{Order: request.Order},
				States: request.InputStates, Labels: make([]label.Label, 1), Signatures: request.Signatures,
			}
			if test.isOfAnotherOrder {
				export.Order.Header.Deadline++
			}
			proven := (&prooftest.Chain{Ledger: test.author}).ProveMessage(destinationLedger, export.AppendTo(nil))
			proven.Certified = network.certifyHeader(proven.Certified.Header)
			if test.isUncertified {
				proven.Certified.Header.Height++
			}
			script := *network.script.Load()
			script.query = func(_ proof.ReplicaID, query *api.Query) []byte {
				if query.Kind != api.QueryExportProof || test.isMissing {
					return nil
				}
				return proven.AppendTo(nil)
			}
			network.setScript(script)
			timeout := pendingTimeout
			if test.expected == Saved {
				timeout = hangTimeout
			}
			outcome, err := network.client.Submit(newContext(t, timeout), request)
			requireOutcome(t, outcome, err, test.expected, nil)
		})
	}
}
