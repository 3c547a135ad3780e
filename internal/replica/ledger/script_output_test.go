package ledger_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/destination"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/faults"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/issuer"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/source"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// printLine prints the fields that are not empty.
func (s *script) printLine(fields ...string) {
	fmt.Fprintln(&s.text, strings.Join(slices.DeleteFunc(fields, func(field string) bool { return field == "" }), " "))
}

func formatLedger(id label.LedgerID) string { return string(rune('A' + id)) }

func formatSet(name string, ledgers label.Set) string {
	if ledgers.IsEmpty() {
		return ""
	}
	var names []string
	for id := range ledgers.All() {
		names = append(names, formatLedger(id))
	}
	return name + "={" + strings.Join(names, ",") + "}"
}

func (s *script) printEvent(at label.LedgerID, event *message.Event) {
	if s.isRetiring && event.Kind == message.EventRelayed {
		return
	}
	fields := []string{formatLedger(at) + ":", event.Kind.String(), s.names[event.ID], event.Reason.String()}
	if event.Reason.NamesIssuer() && event.Kind != message.EventRestored {
		fields = append(fields, "issuer="+formatLedger(event.Ledger))
	}
	switch event.Kind {
	case message.EventSettled:
		fields = append(fields, formatSet("adopted", event.Ledgers))
	case message.EventRegistered:
		fields = append(fields, s.formatRegistration(at, event))
	case message.EventReclaimed:
		for index, view := range event.Receipts {
			fields = append(fields, s.names[event.Inputs[index].ID], s.names[view.State.Owner], formatBacking(view.State.Backing), s.formatTerms(view.State.Terms))
		}
	case message.EventEndorsed:
		fields = append(fields, s.names[event.Versions[0].ID], formatSet("dropped", event.Ledgers), formatSet("confirmed_by", event.ConfirmedBy))
	case message.EventDisputed:
		fields = append(fields, s.names[event.Versions[0].ID], "issuer="+formatLedger(event.Ledger))
	case message.EventLedgerFaulty, message.EventAlreadyFaulty:
		fields = append(fields, formatLedger(event.Ledger))
	case message.EventKeysChanged:
		fields = append(fields, fmt.Sprint("epoch=", event.Epoch))
	case message.EventIssued, message.EventRedeemed, message.EventReadResult, message.EventDisputeNotice, message.EventStranded:
		for _, view := range event.Receipts {
			fields = append(fields, s.names[view.State.ID])
		}
		if len(event.AlreadyIssued) > 0 {
			fields = append(fields, fmt.Sprint("already_issued=", event.AlreadyIssued))
		}
	default:
	}
	s.printLine(fields...)
}

func (s *script) printMessage(from label.LedgerID, sent sentMessage) {
	parsed, err := transition.ParseStatement(networkID, from, sent.encoded)
	s.requireNoError(err)
	fields := []string{formatLedger(from) + ">" + formatLedger(sent.to), parsed.Kind.String(), s.names[parsed.OrderID], s.names[parsed.ReceiptID]}
	for _, state := range parsed.States {
		fields = append(fields, s.names[state.ID])
	}
	for orderID := range slices.Chunk(parsed.OrderIDs, len(parsed.OrderID)) {
		fields = append(fields, s.names[receipt.OrderID(orderID)])
	}
	if sent.urgent {
		fields = append(fields, "urgent")
	}
	s.printLine(fields...)
}

// readReference reads a receipt at a ledger (r1@B), or one of its slots there (r1@B/primary, r1@B/A).
func (s *script) readReference(reference string) message.ReceiptView {
	name, location, _ := strings.Cut(reference, "@")
	ledgerName, slotName, hasSlot := strings.Cut(location, "/")
	slot := receipt.NoSlot
	if slotName == "primary" {
		slot = receipt.PrimarySlot
	} else if hasSlot {
		slot = receipt.GetIssuerSlot(parseLedger(slotName))
	}
	return s.nodes[parseLedger(ledgerName)].ReadReceipt(s.receiptIDs[name].ComputeSlotKey(slot))
}

func (s *script) printReceipts(a *arguments) {
	for _, reference := range a.values {
		view := s.readReference(reference)
		fields := []string{reference, view.Status.String()}
		if view.Status != message.StatusUnknown {
			fields = append(fields, fmt.Sprint("version=", view.State.Version))
		}
		if view.Status >= message.StatusOutgoing && view.Status <= message.StatusConsumed {
			fields = append(fields, "to="+formatLedger(view.MovedTo))
		}
		if view.Status.IsLive() {
			fields = append(fields, s.formatLiveFields(&view)...)
		}
		if a.getBool("edges") {
			for _, edge := range view.Label.Edges() {
				fields = append(fields, formatLedger(edge.From)+">"+formatLedger(edge.To))
			}
		}
		s.printLine(fields...)
	}
}

func formatBacking(backing receipt.Backing) string {
	var shares []string
	for _, share := range backing {
		shares = append(shares, fmt.Sprint(formatLedger(share.Issuer), share.Quantity))
	}
	return strings.Join(shares, "+")
}

func (s *script) formatLiveFields(view *message.ReceiptView) []string {
	return []string{
		s.names[view.State.Owner], formatBacking(view.State.Backing), s.formatTerms(view.State.Terms), fmt.Sprint("confirmed=", view.Confirmed),
		formatSet("label", view.Label.Ledgers()), formatSet("removed", view.Label.Removed),
		formatSet("tainted_by", view.TaintedBy), formatSet("disputed_by", view.Label.DisputedBy),
	}
}

// printRecordCounts prints the nonzero counts of each given ledger.
func (s *script) printRecordCounts(a *arguments) {
	for _, name := range a.values {
		fields := []string{name + ":"}
		counts := reflect.ValueOf(s.nodes[parseLedger(name)].CountRecords())
		for _, field := range reflect.VisibleFields(counts.Type()) {
			if value := counts.FieldByIndex(field.Index); !field.Anonymous && !value.IsZero() {
				fields = append(fields, fmt.Sprint(field.Name, "=", value))
			}
		}
		s.printLine(fields...)
	}
}

func (s *script) printPendingWork(a *arguments) {
	for _, name := range a.values {
		target, prefix := s.nodes[parseLedger(name)], name+":"
		target.ScanOpenExports(0, func(export source.OpenExport) bool {
			s.printLine(prefix, "open export", s.names[export.OrderID], "to="+formatLedger(export.Destination), fmt.Sprint("inputs=", export.InputCount))
			return true
		})
		target.ScanWaitingOrders(0, func(order destination.WaitingOrder) bool {
			s.printLine(prefix, "waiting order", s.names[order.OrderID], formatSet("sources", order.MissingSources), formatSet("issuers", order.MissingIssuers))
			return true
		})
		target.ScanParkedSteps(0, func(step issuer.ParkedStep) bool {
			s.printLine(prefix, "parked", step.Kind.String(), s.names[step.OrderID], s.names[step.Input.ID], "author="+formatLedger(step.Author))
			return true
		})
		target.ScanInvalidStatements(func(author label.LedgerID, _ uint64) bool {
			s.printLine(prefix, "invalid statement", "author="+formatLedger(author))
			return true
		})
		target.ScanForwardedFaults(func(sender label.LedgerID, fault faults.Fault) bool {
			s.printLine(prefix, "forwarded", fault.Kind.String(), formatLedger(fault.Accused), "sender="+formatLedger(sender))
			return true
		})
	}
}
