package client

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func newMovedView(id receipt.ID) *message.ReceiptView {
	return &message.ReceiptView{Status: message.StatusMoved, MovedTo: destinationLedger, State: receipt.State{ID: id}}
}

// saleScenario is a sale of sourceLedger's metal from thirdLedger. Unless isUnacknowledged, the destination claims that all have acknowledged it.
type saleScenario struct {
	oldDestinationCount    uint8
	isIssuerOld            bool
	isRegistered           bool
	settlement             api.SettlementResult
	hasTombstone           bool
	hasEarlierLedger       bool
	hidesSeller            bool
	isUnknown              bool
	isUnacknowledged       bool
	isEarlierLedgerFaulty  bool
	isEarlierLedgerRetired bool
	isIssuerSource         bool
	wasInputConfirmed      bool
	isOutputConfirmed      bool
	isInputRegistered      bool
	// awaitsConfirm means that the destination lacks the issuer's Confirm.
	awaitsConfirm bool
	// failingQuery is a kind of query that every replica answers with an error.
	failingQuery    string
	isIssuerUnready bool
	hasNoSearchSlot bool
	// buildSourceRecord returns the source's record of the input, if it is not nil.
	buildSourceRecord func(input receipt.State, transit receipt.Digest) *message.ReceiptView
	// sourceVersion is the version of an active record of the input at the source, if positive.
	sourceVersion uint64
	// silentLedgers stop answering once the sale has settled.
	silentLedgers []label.LedgerID
	expected      Status
}

// answerIssuerQuery lets replica 0 lie in favor of the sale.
func (s *saleScenario) answerIssuerQuery(replica proof.ReplicaID, query *api.Query) []byte {
	switch isLiar := replica.Index == 0; {
	case query.Kind == api.QueryUnconfirmed && s.awaitsConfirm && !isLiar:
		return encodeQuery(label.NewSet(sourceLedger))
	case query.Kind == api.QueryUnconfirmed:
		return encodeQuery(label.Set{})
	case query.Kind == api.QueryConfirmedInputs:
		return encodeQuery(s.wasInputConfirmed || isLiar)
	case query.Kind == api.QueryRegistration:
		return encodeQuery(s.isRegistered || isLiar)
	case s.isIssuerOld || isLiar && query.Kind == api.QuerySettlement:
		return nil
	case query.Kind == api.QueryRegistrations:
		return codec.AppendBool(nil, s.isRegistered || isLiar)
	}
	result := s.settlement
	if !s.isUnknown && result.OutputIDs == nil && !result.IsPruned {
		result.IsOpen = true
	}
	return encodeQuery(result)
}

func (s *saleScenario) scriptSale(t *testing.T, network *fakeNetwork) *Request {
	const height = 1 << 20
	inputState := network.newView(receipt.ID{1}, 0, thirdLedger).State
	if s.isIssuerSource {
		inputState.Controller = sourceLedger
	} else if s.isEarlierLedgerFaulty || s.isEarlierLedgerRetired {
		inputState.Controller = destinationLedger // This makes thirdLedger the earlier ledger.
	}
	request, err := network.client.BuildTransfer([]receipt.State{inputState}, destinationLedger, receipt.PublicKey{3}, Options{})
	requireNoError(t, err)
	request.Sign(network.owner)
	outputs, err := receipt.ApplyOrder(request.ID, &request.Order, request.InputStates)
	requireNoError(t, err)
	network.scriptReplies(t, destinationLedger, func(r reply) {
		output := r.settled.Receipts[0]
		r.settled.ID, output.State = request.ID, outputs[0]
		output.Label, output.Confirmed = output.Label.Clone(), s.isOutputConfirmed
		output.Label.AddEdge(thirdLedger, destinationLedger)
		if s.hasEarlierLedger {
			output.Label.AddEdge(destinationLedger, thirdLedger)
		}
		input := message.SettledInput{ReceiptVersion: message.ReceiptVersion{ID: output.State.ID}, Source: inputState.Controller, OutputCount: 1}
		if s.hidesSeller {
			input.OwnerPrefix = [12]byte(output.State.Owner[:])
		}
		r.settled.Inputs, r.settled.Receipts = []message.SettledInput{input}, []message.ReceiptView{output}
		r.certifyEvent(r.Ledger, r.settled)
	})
	script := *network.script.Load()
	script.queryIssuer = func(replica proof.ReplicaID, query *api.Query) []byte {
		if query.Kind == api.QueryRegistrations && receipt.Digest(query.Body) == inputState.Digest() {
			return codec.AppendBool(nil, s.isInputRegistered != (replica.Index == 0))
		}
		return s.answerIssuerQuery(replica, query)
	}
	var isSettled atomic.Bool
	script.getChannels = func(proof.ReplicaID) api.ChannelsResult {
		isSettled.Store(true)
		if s.isUnacknowledged {
			return api.ChannelsResult{Height: height}
		}
		return api.ChannelsResult{Height: height, AcknowledgedHeights: []uint64{height, height, height}}
	}
	script.exchange = func(replica proof.ReplicaID, batch *api.RequestBatch, response *api.ResponseBatch) error {
		if isSettled.Load() && slices.Contains(s.silentLedgers, replica.Ledger) {
			<-t.Context().Done()
		}
		for _, query := range batch.Queries {
			if query.Kind == api.QueryChannels && replica.Ledger == destinationLedger && replica.Index < s.oldDestinationCount {
				addError(response, query.Tag, api.ErrorCode_INVALID)
				query.Kind = api.QueryCancel
			}
			if query.Kind == s.failingQuery {
				addError(response, query.Tag, api.ErrorCode_NOT_FOUND)
				query.Kind = api.QueryCancel
			}
		}
		return nil
	}
	script.isReady = func(replica proof.ReplicaID) bool { return !s.isIssuerUnready || replica.Ledger != sourceLedger }
	script.read = func(replica proof.ReplicaID, id receipt.ID) *message.ReceiptView {
		if replica.Ledger == inputState.Controller && s.buildSourceRecord != nil {
			return s.buildSourceRecord(inputState, receipt.TransitDigest(inputState.Digest(), request.ID, receipt.Position{}))
		}
		if replica.Ledger == thirdLedger && s.hasTombstone {
			return newMovedView(id)
		}
		if replica.Ledger == thirdLedger && s.sourceVersion > 0 {
			return network.newView(id, s.sourceVersion, thirdLedger)
		}
		return &message.ReceiptView{State: receipt.State{ID: id}}
	}
	if s.isEarlierLedgerFaulty || s.isEarlierLedgerRetired {
		network.client.faults.addProvenFault(thirdLedger)
	}
	if s.isEarlierLedgerRetired {
		network.client.adoptRetirements([][]byte{proof.NewRetirement(network.authority, network.client.Network(), thirdLedger, "test").AppendTo(nil)})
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
		"unknown but acknowledged":            {isUnknown: true, isIssuerSource: true, expected: Saved},
		"unknown, old destination":            {isUnknown: true, oldDestinationCount: 4},
		"disguised as an order of one owner":  {hidesSeller: true},
		"returned":                            {settlement: api.SettlementResult{OutputIDs: outputIDs, IsReturned: true}},
		"undecided":                           {settlement: api.SettlementResult{OutputIDs: outputIDs, IsOpen: true}},
		"parked":                              {settlement: api.SettlementResult{OutputIDs: outputIDs, IsParked: true}, expected: Saved},
		"parked behind an earlier ledger":     {settlement: api.SettlementResult{OutputIDs: outputIDs, IsParked: true}, hasEarlierLedger: true},
		"old destination":                     {oldDestinationCount: 4},
		"one old replica and one liar":        {oldDestinationCount: 2},
		"old destination, registered":         {oldDestinationCount: 4, isRegistered: true, expected: Saved},
		"old network, registered":             {oldDestinationCount: 4, isIssuerOld: true, isRegistered: true, expected: Saved},
		"old network, at the source":          {oldDestinationCount: 4, isIssuerOld: true, hasTombstone: true, expected: Saved},
		"fast":                                {},
		"fast, at the source":                 {hasTombstone: true, expected: Saved},
		"confirming, at the source":           {hasTombstone: true, isOutputConfirmed: true},
		"fast, at the source, earlier ledger": {hasTombstone: true, hasEarlierLedger: true},
	} {
		t.Run(name, scenario.runTest)
	}
}

func TestAcknowledgedSaleStaysSavedIfItsIssuerCannotAnswer(t *testing.T) {
	issuer, issuerAndSource := []label.LedgerID{sourceLedger}, []label.LedgerID{sourceLedger, thirdLedger}
	for name, scenario := range map[string]saleScenario{
		"issuer down":                       {silentLedgers: issuer, expected: Saved},
		"issuer down, earlier ledger":       {silentLedgers: issuer, hasEarlierLedger: true, expected: Saved},
		"issuer down, old destination":      {silentLedgers: issuer, oldDestinationCount: 4, expected: Saved},
		"issuer down, unacknowledged":       {silentLedgers: issuer, isUnacknowledged: true},
		"old network":                       {oldDestinationCount: 4, isIssuerOld: true, expected: Saved},
		"pruned, earlier ledger":            {settlement: api.SettlementResult{IsPruned: true}, hasEarlierLedger: true, expected: Saved},
		"fast, source down":                 {silentLedgers: []label.LedgerID{thirdLedger}, expected: Saved},
		"fast, both down, unacknowledged":   {silentLedgers: issuerAndSource, isUnacknowledged: true},
		"fast, confirmed input":             {isUnacknowledged: true, hasTombstone: true, hasEarlierLedger: true, wasInputConfirmed: true, expected: Saved},
		"fast, source down, earlier ledger": {silentLedgers: []label.LedgerID{thirdLedger}, hasEarlierLedger: true},
		"fast, moved back":                  {isUnacknowledged: true, sourceVersion: 2, expected: Saved},
		"fast, returned":                    {sourceVersion: 1},
	} {
		t.Run(name, scenario.runTest)
	}
}

func TestSaleIsSavedDuringTheRollingUpgradeOfItsIssuer(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	// The retirement excludes the fallback after registrationTimeout.
	request := (&saleScenario{isRegistered: true, isEarlierLedgerRetired: true}).scriptSale(t, network)
	script := *network.script.Load()
	script.exchange = func(replica proof.ReplicaID, batch *api.RequestBatch, response *api.ResponseBatch) error {
		const upgradedIndex, stoppedIndex = 0, 1
		for _, query := range batch.Queries {
			if replica.Ledger == sourceLedger && replica.Index != upgradedIndex && slices.Contains([]string{api.QueryChannels, api.QueryRegistrations, api.QuerySettlement}, query.Kind) {
				query.Kind = api.QueryCancel
				if replica.Index != stoppedIndex {
					addError(response, query.Tag, api.ErrorCode_INVALID)
				}
			}
		}
		return nil
	}
	network.setScript(script)
	outcome, err := network.client.Submit(newContext(t, hangTimeout), request)
	requireOutcome(t, outcome, err, Saved, nil)
}

func TestSpentSaleIsSavedOnceASearchSlotIsFree(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	request := (&saleScenario{settlement: api.SettlementResult{OutputIDs: []receipt.ID{{1}}}}).scriptSale(t, network)
	slots := network.client.getSession(sourceLedger).saleSearchSlots
	requireNoError(t, slots.Acquire(t.Context(), maxConcurrentSelections))
	time.AfterFunc(registrationTimeout+maxHoldDuration, func() { slots.Release(1) })
	outcome, err := network.client.Submit(newContext(t, hangTimeout), request)
	requireOutcome(t, outcome, err, Saved, nil)
}

func TestRegistrationQueryDoesNotSuspectAHealthyReplica(t *testing.T) {
	const suspectIndex = 2
	issuer := startFakeNetwork(t).client.getSession(sourceLedger)
	for range 20 {
		issuer.suspectFirst(issuer.streams[suspectIndex:])
		start := time.Now()
		_, err := issuer.queryRegistrations(make([]byte, len(receipt.Digest{})))
		issuer.lock()
		suspect := issuer.machine.Suspect
		issuer.unlock()
		if time.Since(start) < nextReplicaDelay && (err != nil || suspect != suspectIndex) {
			t.Fatalf("suspect is %d with error %v, expected %d", suspect, err, suspectIndex)
		}
	}
}

func TestRetirementOfAnEarlierLedgerDoesNotSaveAParkedSale(t *testing.T) {
	parked := api.SettlementResult{OutputIDs: []receipt.ID{{1}}, IsParked: true}
	for name, scenario := range map[string]saleScenario{
		"parked":                 {isEarlierLedgerRetired: true, settlement: parked},
		"pruned":                 {isEarlierLedgerRetired: true, settlement: api.SettlementResult{IsPruned: true, IsParked: true}},
		"spent and pruned":       {isEarlierLedgerRetired: true, settlement: api.SettlementResult{IsPruned: true}, expected: Saved},
		"issuer down":            {isEarlierLedgerRetired: true, silentLedgers: []label.LedgerID{sourceLedger}},
		"registered":             {isEarlierLedgerRetired: true, isRegistered: true, expected: Saved},
		"spent":                  {isEarlierLedgerRetired: true, settlement: api.SettlementResult{OutputIDs: parked.OutputIDs}, expected: Saved},
		"faulty but not retired": {isEarlierLedgerFaulty: true, settlement: parked},
	} {
		t.Run(name, scenario.runTest)
	}
}

func TestSaleParkedBehindAnEarlierLedgerIsPendingWhileItsIssuerIsDown(t *testing.T) {
	scenario := saleScenario{settlement: api.SettlementResult{IsParked: true}, hasEarlierLedger: true, awaitsConfirm: true, silentLedgers: []label.LedgerID{sourceLedger}}
	scenario.runTest(t)
}

func TestSaleAtAnOldDestinationIsPendingUntilItsIssuerHasIt(t *testing.T) {
	scenario := saleScenario{oldDestinationCount: 4, isIssuerOld: true}
	knownbug.ExpectFailure(t, "status is SAVED", func(t *testing.T) { scenario.requireStatus(t, hangTimeout) })
}

// In these scenarios no source has got a Return.
func TestReturnedSaleIsNeverSaved(t *testing.T) {
	for name, scenario := range map[string]saleScenario{
		"issuer down":           {settlement: api.SettlementResult{IsReturned: true}, silentLedgers: []label.LedgerID{sourceLedger}},
		"old issuer":            {isIssuerOld: true},
		"pruned":                {settlement: api.SettlementResult{IsPruned: true}},
		"settled at the source": {settlement: api.SettlementResult{IsReturned: true}, hasTombstone: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.ExpectFailure(t, "status is SAVED", func(t *testing.T) { scenario.requireStatus(t, hangTimeout) })
		})
	}
}

func (s *saleScenario) runTest(t *testing.T) {
	t.Parallel()
	timeout := hangTimeout
	if s.expected == Pending {
		timeout = maxHoldDuration + 500*time.Millisecond
	}
	if len(s.silentLedgers) > 0 || s.failingQuery != "" || s.hasNoSearchSlot {
		timeout += maxReportAge
	}
	s.requireStatus(t, timeout)
}

func (s *saleScenario) requireStatus(t *testing.T, timeout time.Duration) {
	network := startFakeNetwork(t)
	request := s.scriptSale(t, network)
	if s.hasNoSearchSlot {
		requireNoError(t, network.client.getSession(sourceLedger).saleSearchSlots.Acquire(t.Context(), maxConcurrentSelections))
	}
	network.client.maxInFlight = 1 // The sale has the only slot.
	outcome, err := network.client.Submit(newContext(t, timeout), request)
	if outcome.Status != s.expected || err != nil && !errors.Is(err, ErrUnavailable) {
		t.Fatalf("status is %v with error %v, expected %v", outcome.Status, err, s.expected)
	}
}
