package ledgersim

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"github.com/tevora-clearing/tessera/internal/clients/retirement"
	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/internal/testkit/soundness"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxPollCount bounds the waits of one run of the command.
const maxPollCount = 2000

// maybeInjectFailure crashes a ledger, retires it, or both. A retired ledger that has not crashed keeps running.
func (w *world) maybeInjectFailure() bool {
	failed, found := w.drawFailedLedger()
	if !found || w.getHealthyLedgers().Subtract(label.NewSet(failed)).Len() < 2 {
		return false
	}
	if w.drawPercent(60) {
		w.tracef("ledger %d crashes", failed)
		w.crashed.Add(failed)
	}
	if w.drawPercent(75) {
		encoded := w.signRetirement(failed).AppendTo(nil)
		w.submitRequest(w.drawMember(w.getHealthyLedgers()), message.Request{Kind: message.RequestRetire, Payload: encoded})
		if w.drawPercent(30) {
			w.submitRequest(failed, message.Request{Kind: message.RequestRetire, Payload: encoded})
		}
	}
	return true
}

// drawFailedLedger prefers a ledger that has told only some issuers of a settlement.
func (w *world) drawFailedLedger() (_ label.LedgerID, found bool) {
	candidates := allLedgers.Subtract(w.retired)
	for sender := range candidates.All() {
		for _, batch := range slices.Concat(w.channels[sender][:]...) {
			for _, encoded := range batch.messages {
				if w.drawPercent(w.computeFailurePercent(sender, encoded)) {
					return sender, true
				}
			}
		}
	}
	return w.drawMember(candidates), w.drawPercent(3)
}

// computeFailurePercent is positive for a message that gives an issuer a settlement which another one has registered.
func (w *world) computeFailurePercent(sender label.LedgerID, encoded []byte) int {
	if kind := wire.PeekKind(encoded); kind != message.KindRecovered && kind != message.KindSettle && kind != message.KindSettleNotice {
		return 0
	}
	statement, err := transition.ParseStatement(prooftest.Network, sender, encoded)
	if statement.Kind == message.KindRecovered {
		return 20
	}
	isRegistration := func(event *message.Event) bool { return event.Kind == message.EventRegistered }
	if order := w.ordersByID[statement.OrderID]; err == nil && order != nil && slices.ContainsFunc(slices.Concat(order.events[:]...), isRegistration) {
		return 10 * (order.getHeader().Issuers.Len() - 1)
	}
	return 0
}

func (w *world) signRetirement(retired label.LedgerID) *proof.Retirement {
	w.tracef("the authority retires ledger %d", retired)
	signed := proof.NewRetirement(prooftest.Authority, prooftest.Network, retired, "simulated")
	w.retired.Add(retired)
	w.retirements[retired] = signed.AppendTo(nil)
	return signed
}

func (w *world) declareFaulty(at, accused label.LedgerID) {
	declaration := proof.Declaration{Network: prooftest.Network, Ledger: accused}
	declaration.Sign(prooftest.Authority)
	w.declaredFaulty.Add(accused)
	w.submitRequest(at, message.Request{Kind: message.RequestDeclareFaulty, Payload: declaration.AppendTo(nil)})
}

// reclaimReceipts asks for the inputs and outputs of a recent order too. The issuer must skip those that are not stranded.
func (w *world) reclaimReceipts(issuer label.LedgerID) {
	var ids []receipt.ID
	addState := func(state *receipt.State) { ids = append(ids, state.ID) }
	w.nodes[issuer].ScanStranded(w.retired, 0, math.MaxUint64, addState)
	recent := w.drawRecentOrder()
	outputs, _ := receipt.ApplyOrder(recent.ID, &recent.Request.Order, recent.Inputs) // An invalid order has none.
	for _, state := range slices.Concat(recent.Inputs, outputs) {
		addState(&state)
	}
	w.submitRequest(issuer, message.Request{Kind: message.RequestReclaim, Payload: reclaim.EncodeIDs(ids)})
}

// retireLedgers runs the production command once, which must suffice.
func (w *world) retireLedgers(ledgers label.Set) {
	config := retirement.Config{
		Network: &authority{world: w}, Keyring: proof.NewKeyring(w.manifest, symbolic.Verifier{}), MaxConcurrency: 1, ReportProgress: w.tracef,
	}
	var signed *proof.Retirement
	for id := range ledgers.All() {
		signed = w.signRetirement(id)
		w.requireNoError(config.Keyring.AddRetirement(w.retirements[id]))
	}
	if signed == nil {
		return
	}
	_, err := retirement.RetireLedger(context.Background(), config, signed)
	if cause := config.Network.(*authority).panicValue; cause != nil {
		panic(cause)
	}
	if err != nil {
		w.requireNoError(soundness.NoMetalLost.Errorf("retire ledgers %v: %v", ledgers, err))
	}
}

// authority implements retirement.Network.
type authority struct {
	*world
	pollCount int
	// panicValue carries a panic from the command's goroutine to that of the run.
	panicValue any
}

// runGuarded calls action unless an earlier call has panicked.
func (a *authority) runGuarded(action func()) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			a.panicValue = convertPanic(cause)
		}
		if a.panicValue != nil {
			err = fmt.Errorf("%v", a.panicValue)
		}
	}()
	if a.panicValue == nil {
		action()
	}
	return nil
}

func (a *authority) QueryMatching(_ context.Context, id label.LedgerID, kind string, body []byte) ([]byte, error) {
	target := a.nodes[id]
	switch kind {
	case reclaim.QueryProgress:
		return json.Marshal(reclaim.Progress{Seals: target.Seals(), IsResolving: target.IsResolvingRetirements() || target.HasParkedExport(a.retired)})
	case reclaim.QueryStranded:
		var states []byte
		var query reclaim.StrandedQuery
		err := json.Unmarshal(body, &query)
		target.ScanStranded(query.Retired, 0, math.MaxUint64, func(state *receipt.State) { states = state.AppendTo(states) })
		return reclaim.EncodeStrandedPage(0, states), err
	default: // No registry has a digest of an earlier release.
		return json.Marshal(reclaim.UnlocatedPage{})
	}
}

func (a *authority) GetHeight(_ context.Context, id label.LedgerID) (uint64, error) {
	return a.nodes[id].height, nil
}

func (a *authority) SubmitRequest(_ context.Context, id label.LedgerID, kind message.RequestKind, payload []byte) (message.Event, error) {
	var outcome *message.Event
	err := a.runGuarded(func() { outcome = a.submitRequest(id, message.Request{Kind: kind, Payload: payload}) })
	if outcome == nil {
		return message.Event{}, fmt.Errorf("ledger %d has dropped a %v request: %w", id, kind, err)
	}
	return *outcome, err
}

// WaitForPoll runs one block, so that the command sees every intermediate state.
func (a *authority) WaitForPoll(context.Context) error {
	a.pollCount++
	if a.pollCount > maxPollCount {
		return fmt.Errorf("the command still waits after %d polls", maxPollCount)
	}
	return a.runGuarded(func() {
		if !a.runPendingBlock() {
			a.advanceAllClocks(maxOrderLifetime)
		}
	})
}
