package chaos

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// TestForgeryUnderRealID runs on fast ledgers, and again after they require confirmations.
func TestForgeryUnderRealID(t *testing.T) {
	_, shared := startScript(t)
	run := func(name string, scenario func(*forgeryScript)) {
		t.Run(name, func(t *testing.T) {
			_, key, err := ed25519.GenerateKey(nil)
			expectNoError(t, err)
			s := &forgeryScript{lieScript: shared, t: t, namedIssuer: shared.liar}
			s.Owner = client.NewSigner(key)
			scenario(s)
			expectNoError(t, s.err)
		})
	}
	run("fast/live", (*forgeryScript).passLiveForgeries)
	run("fast/tombstone", (*forgeryScript).passForgedTombstone)
	run("fast/names_real_issuer", func(s *forgeryScript) {
		s.namedIssuer = honestIssuer
		s.passForgedTombstone()
	})
	run("fast/copy_of_redeemed", (*forgeryScript).copyRedeemedReceipt)
	for ledger := range label.LedgerID(minHonestLedgerCount) {
		shared.runAsOperator(shared.Client.BuildSetPolicy(ledger, message.Policy{RequireConfirmed: true}, lieOptions))
	}
	run("require_confirmed/live", (*forgeryScript).passLiveForgeries)
	run("require_confirmed/tombstone", (*forgeryScript).passForgedTombstone)
}

type forgeryScript struct {
	lieScript
	t           *testing.T
	namedIssuer label.LedgerID
}

// plantForgery returns 1 g that destination has saved under id, from the given version.
func (s *forgeryScript) plantForgery(id receipt.ID, version uint64, destination label.LedgerID) receipt.State {
	forged := byzantine.InventState(s.liar, s.namedIssuer, s.Owner.PublicKey(), 0)
	forged.ID, forged.Version, forged.Backing[0].Quantity = id, version, receipt.Gram
	order := s.signTransfer(forged, destination)
	s.forgeConfirm(order)
	return s.forgeTransfer(order)
}

func (s *forgeryScript) forgeConfirm(order *client.Request) {
	expectNoError(s.t, s.err)
	s.lieScript.forgeConfirm(order)
}

func (s *forgeryScript) passLiveForgeries() {
	state := s.issueReceipt(honestIssuer)
	forgeries := []receipt.State{s.plantForgery(state.ID, 0, firstBuyer)}
	state = s.transferAndCheck(state, firstBuyer)
	s.expectRecordBySlotKey(forgeries[0])
	forgeries = append(forgeries, s.plantForgery(state.ID, 1000, honestIssuer))
	for _, destination := range []label.LedgerID{secondBuyer, firstBuyer, honestIssuer} {
		state = s.transferAndCheck(state, destination)
	}
	s.redeemReceipt(state)
	s.expectRealRecord(state, message.StatusRedeemed)
	s.expectHoldings(forgeries...)
}

func (s *forgeryScript) passForgedTombstone() {
	state := s.issueReceipt(honestIssuer)
	resale := s.signTransfer(s.plantForgery(state.ID, 1<<40, firstBuyer), secondBuyer)
	s.forgeConfirm(resale)
	s.submitUntilSaved(resale)
	for _, destination := range []label.LedgerID{firstBuyer, secondBuyer, firstBuyer} {
		state = s.transferAndCheck(state, destination)
	}
	s.submitUntilSaved(s.signSplit(state))
	s.expectRealRecord(state, message.StatusConsumed)
}

func (s *forgeryScript) copyRedeemedReceipt() {
	state := s.issueReceipt(honestIssuer)
	s.redeemReceipt(state)
	copied := state
	copied.Controller = s.liar
	s.forgeTransfer(s.signTransfer(copied, firstBuyer))
	s.expectRealRecord(state, message.StatusRedeemed)
}

func (s *forgeryScript) redeemReceipt(state receipt.State) {
	request := s.Client.BuildRedeem(state, lieOptions)
	request.Sign(s.Owner)
	s.runAsOperator(request)
}

func (s *forgeryScript) signSplit(state receipt.State) *client.Request {
	expectNoError(s.t, s.err)
	request, err := s.Client.BuildSplit(state, []uint64{1}, lieOptions)
	expectNoError(s.t, err)
	request.Sign(s.Owner)
	return request
}

func (s *forgeryScript) transferAndCheck(state receipt.State, destination label.LedgerID) receipt.State {
	state = s.transferReceipt(state, destination).State
	s.expectRealRecord(state, message.StatusActive)
	s.expectHoldings(state)
	return state
}

// expectRealRecord checks the search, a read, a proof, the show command and the history.
func (s *forgeryScript) expectRealRecord(state receipt.State, status message.Status) {
	expectNoError(s.t, s.err)
	found, err := s.Client.FindReceipts(s.ctx, state.ID)
	expectNoError(s.t, err)
	views, err := s.Client.Read(s.ctx, state.Controller, state.ID)
	expectNoError(s.t, err)
	file, err := s.Client.ExportProof(s.ctx, state.Controller, state.ID)
	expectNoError(s.t, err)
	proven, err := client.VerifyProof(s.Client.Manifest(), file)
	expectNoError(s.t, err)
	for call, view := range map[string]message.ReceiptView{"search": found[0].ReceiptView, "read": views[0], "proof": proven.ReceiptView} {
		if view.Status != status || view.State.ID != state.ID || view.State.Version != state.Version ||
			status.IsLive() && !view.State.Equal(&state) || !view.TaintedBy.IsEmpty() {
			s.t.Fatalf("%s returns %+v, expected %v %+v", call, view, status, state)
		}
	}
	expectedText := "Status " + status.String()
	if status.IsLive() {
		expectedText = fmt.Sprintf("Version %d Kind %s Quantity 25 t", state.Version, state.Kind)
	}
	s.requireOutput(s.t, expectedText, "show", state.ID.String())
	s.requireOutput(s.t, expectedText, "show", state.ID.String(), "--ledger", fmt.Sprint(state.Controller))
	history, err := s.Client.GetHistory(s.ctx, state.Controller, state.ID)
	expectNoError(s.t, err)
	var versionCount uint64
	for _, event := range history.Events {
		for _, view := range event.Details.Receipts {
			if !view.Status.IsLive() || view.State.ID != state.ID {
				continue
			}
			if !view.State.HasSameAsset(&state) || view.State.Version != versionCount {
				s.t.Fatalf("history has %+v, expected version %d of the real receipt", view.State, versionCount)
			}
			versionCount++
		}
	}
	if versionCount != state.Version+1 {
		s.t.Fatalf("history has %d versions, expected %d", versionCount, state.Version+1)
	}
}

func (s *forgeryScript) expectHoldings(states ...receipt.State) {
	owner := client.Owner{PublicKey: s.Owner.PublicKey(), Signer: s.Owner}
	for _, state := range states {
		prefix := binary.BigEndian.Uint64(state.ID[:])
		for _, window := range []api.IDWindow{{}, {Start: prefix, End: prefix + 1}} { // A slot key does not start like its ID.
			part, err := s.Client.ListHoldingsPart(s.ctx, owner, label.NewRangeSet(minHonestLedgerCount), api.ListCursor{Window: window}, 0)
			expectNoError(s.t, err)
			if !slices.ContainsFunc(part.Receipts, func(view *message.ReceiptView) bool { return view.State.Equal(&state) }) {
				s.t.Fatalf("the %d holdings in window %v lack %+v", len(part.Receipts), window, state)
			}
		}
	}
}

// expectRecordBySlotKey opens the holding of state as the console does, although its ledger has another record of that ID.
func (s *forgeryScript) expectRecordBySlotKey(state receipt.State) {
	views, _, err := s.Client.ListHoldings(s.ctx, client.Owner{PublicKey: s.Owner.PublicKey(), Signer: s.Owner}, label.NewSet(state.Controller))
	expectNoError(s.t, err)
	index := slices.IndexFunc(views, func(view *message.ReceiptView) bool { return view.State.Equal(&state) })
	w, ledger, key := &wallet.Wallet{Client: s.Client}, wallet.LedgerName(fmt.Sprint(state.Controller)), display.NewReceipt(nil, views[index]).SlotKey.String()
	found, err := w.FindReceipts(s.ctx, ledger, key)
	expectNoError(s.t, err)
	file, err := w.ExportProof(s.ctx, ledger, key)
	expectNoError(s.t, err)
	proven, err := client.VerifyProof(s.Client.Manifest(), file)
	expectNoError(s.t, err)
	history, _, err := w.GetHistory(s.ctx, ledger, key)
	expectNoError(s.t, err)
	returned := []message.ReceiptView{found[0].ReceiptView, proven.ReceiptView}
	for _, event := range history.Events {
		returned = append(returned, event.Details.Receipts...)
	}
	if len(returned) != 3 || slices.ContainsFunc(returned, func(view message.ReceiptView) bool { return !view.State.Equal(&state) }) {
		s.t.Fatalf("the read, the proof and the history have %+v, expected %+v in each", returned, state)
	}
}
