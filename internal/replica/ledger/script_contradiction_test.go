package ledger_test

import (
	"math"

	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// submitContradiction takes the Export of an order by the ledger from, at the current time. The witness is the outcome
// of the order witness at witness-ledger, or else a new read, which has the nonce unless stale-read is set.
func (s *script) submitContradiction(a *arguments) {
	id, holder := s.orders[a.values[1]].states[0].ID, parseLedger(a.getString("witness-ledger", a.getString("ledger", "")))
	export := newUncertifiedProof(a.getLedger("from"), s.buildMessage(a))
	export.Time = s.now.Add(a.parseDuration(a.getString("send-time-offset", "0s")))
	var witnessID receipt.OrderID
	if name := a.getString("witness", ""); name != "" {
		witnessID = s.orders[name].id
	} else {
		read := &message.Request{Kind: message.RequestRead, ReceiptIDs: []receipt.ID{id}}
		if gap := (challenge.ProvenGap{Statements: []proof.StatementProof{1: export}}); !a.getBool("stale-read") {
			read.ReceiptIDs = append(read.ReceiptIDs, gap.ComputeNonce())
		}
		witnessID = s.addressRequest(holder, read)
		s.submitAndReport(holder, read)
	}
	witness := proof.EventProof{Certified: export.Certified, Event: s.outcomes[outcomeKey{holder, witnessID}], Path: export.MessagePath}
	witness.Certified.Header.Ledger = holder
	contradiction := challenge.Contradiction{Receipt: id, Export: export, Witness: witness}
	s.submitToLedger(a, &message.Request{Kind: message.RequestContradiction, Payload: contradiction.AppendTo(nil)})
	for issuer := range s.nodes[holder].DisputedLedgers().All() {
		if height := s.nodes[holder].ListOverdueOpenedHeights()[issuer]; height != math.MaxUint64 {
			s.t.Errorf("the dispute of ledger %d has the opened height %d, so an alert reader takes it for an earlier one", issuer, height)
		}
	}
}

type outcomeKey struct {
	ledger label.LedgerID
	id     receipt.OrderID
}

func (s *script) handleEvent(at label.LedgerID, event *message.Event) {
	s.outcomes[outcomeKey{at, event.ID}] = event.AppendTo(nil)
	s.printEvent(at, event)
}
