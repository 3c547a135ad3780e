package byzantine

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const unrelatedConfirmCount = 100

// The lies whose small messages are meant to cause much work.
var (
	UnknownIssuers = LieKind{"unknown_issuers", AnyRole, func(c *LieContext) Lie {
		state := InventState(c.Liar, 0, c.Owner, c.chooseBits())
		for issuer := 1; issuer < label.MaxLedgers; issuer++ {
			state.Backing = append(state.Backing, receipt.Share{Issuer: label.LedgerID(issuer), Quantity: receipt.Tonne})
		}
		return c.forgeExport(c.Victim, state, true)
	}}
	CompleteLabel = LieKind{"complete_label", AnyRole, func(c *LieContext) Lie {
		forged := c.BuildOrder(c.Victim, InventState(c.Liar, c.Liar, c.Owner, c.chooseBits()), true)
		export := message.Message{
			Kind: message.KindExport, Order: receipt.PartialOrder{Order: forged.Request.Order}, States: forged.Inputs,
			Labels: make([]label.Label, 1), Signatures: forged.Request.Signatures,
		}
		for edge := range label.MaxLedgers * label.MaxLedgers {
			export.Labels[0].AddEdge(label.LedgerID(edge/label.MaxLedgers), label.LedgerID(edge%label.MaxLedgers))
		}
		return Lie{Messages: []Forgery{{To: label.NewSet(c.Victim), Encoded: export.AppendTo(nil)}}}
	}}
	UnrelatedConfirms = LieKind{"unrelated_confirms", AnyRole, func(c *LieContext) (lie Lie) {
		confirm := message.Message{Kind: message.KindConfirm, OrderID: c.Earlier.ID, ReceiptID: c.State.ID}
		for number := range uint64(unrelatedConfirmCount) {
			binary.BigEndian.PutUint64(confirm.Transit[:], number)
			lie.Messages = append(lie.Messages, Forgery{To: label.NewSet(c.Earlier.Request.Order.Header.Destination), Encoded: confirm.AppendTo(nil)})
		}
		return lie
	}}
)
