package checker_test

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/benchmark/calllog"
	"github.com/tevora-clearing/tessera/internal/benchmark/checker"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// namedRecords is a history whose records a test can address by name.
type namedRecords map[string]*calllog.Record

var firstID, secondID, mergedID = receipt.ID{1}, receipt.ID{2}, receipt.ID{3}

func newView(id receipt.ID, status string, version uint64, controller label.LedgerID, ledgers ...int) calllog.Receipt {
	backing := receipt.Backing{{Issuer: 0, Quantity: 10}}
	if id == mergedID {
		backing[0].Quantity = 20
	}
	return calllog.Receipt{ID: id, Status: status, Version: version, Kind: "copper/A", Backing: backing, Controller: controller, Ledgers: ledgers}
}

func newRead(start receipt.Timestamp, view calllog.Receipt) *calllog.Record {
	return &calllog.Record{Type: calllog.TypeRead, Start: start, End: start + 1, Ledger: view.Controller, Receipts: []calllog.Receipt{view}}
}

func newOrder(start receipt.Timestamp, outcome string, destination label.LedgerID, item calllog.Item) *calllog.Record {
	item.Owners = make([]receipt.PublicKey, 1)
	return &calllog.Record{
		Type: calllog.TypeOrder, Start: start, End: start + 9, OrderID: receipt.NewOrderID(start, [32]byte{byte(destination)}),
		Ledger: destination, Outcome: outcome, Items: []calllog.Item{item},
	}
}

func newTransfer(input calllog.Input, outputs ...calllog.Receipt) calllog.Item {
	return calllog.Item{Type: calllog.Transfer, Inputs: []calllog.Input{input}, Outputs: outputs}
}

// newValidHistory issues two receipts at ledger 0. The first moves to ledger 1,
// is returned by ledger 2, and is merged with the second at ledger 3.
func newValidHistory() namedRecords {
	endorsed := newView(mergedID, calllog.Active, 0, 3, 0, 3)
	endorsed.Confirmed, endorsed.Removed = true, []int{1, 2}
	records := namedRecords{
		"issue": {Type: calllog.TypeIssue, End: 5, Outcome: calllog.Saved, Receipts: []calllog.Receipt{
			newView(firstID, calllog.Active, 0, 0, 0), newView(secondID, calllog.Active, 0, 0, 0),
		}},
		"pending":       newOrder(10, calllog.Pending, 1, newTransfer(calllog.Input{ID: firstID})),
		"transfer":      newOrder(10, calllog.Saved, 1, newTransfer(calllog.Input{ID: firstID}, newView(firstID, calllog.Active, 1, 1, 0, 1))),
		"read early":    newRead(12, newView(firstID, calllog.Unknown, 0, 1)),
		"read outgoing": newRead(20, newView(firstID, calllog.Outgoing, 0, 0, 0, 1)),
		"read moved":    newRead(23, newView(firstID, calllog.Moved, 0, 0)),
		"read arrived":  newRead(26, newView(firstID, calllog.Active, 1, 1, 0, 1)),
		"refused":       newOrder(30, calllog.Refused, 2, newTransfer(calllog.Input{ID: firstID, Version: 1, Source: 1})),
		"read restored": newRead(45, newView(firstID, calllog.Active, 2, 1, 0, 1, 2)),
		"merge": newOrder(50, calllog.Saved, 3, calllog.Item{
			Type: calllog.Merge, Inputs: []calllog.Input{{ID: firstID, Version: 2, Source: 1}, {ID: secondID}},
			Outputs: []calllog.Receipt{newView(mergedID, calllog.Active, 0, 3, 0, 1, 2, 3)},
		}),
		"final input":  newRead(70, newView(secondID, calllog.Consumed, 0, 0)),
		"final output": newRead(70, endorsed),
		"archive":      {Type: calllog.TypeEndorsements, Start: 80, End: 81, Ledger: 3, Receipts: []calllog.Receipt{{ID: mergedID, Removed: []int{1, 2}}}},
	}
	records["final input"].Final, records["final output"].Final = true, true
	return records
}

func encodeRecords(t testing.TB, records namedRecords) []byte {
	var encoded bytes.Buffer
	writer := calllog.NewWriter(&encoded)
	for _, name := range slices.Sorted(maps.Keys(records)) {
		writer.WriteRecord(records[name])
	}
	if err := writer.Flush(); err != nil {
		t.Fatal(err)
	}
	return encoded.Bytes()
}

func checkEncoded(encoded []byte) (*checker.Result, error) {
	historyChecker := checker.New()
	if err := historyChecker.AddHistory("history", bytes.NewReader(encoded)); err != nil {
		return nil, err
	}
	return historyChecker.CheckPromises()
}

// addStalledOrders adds a fault of ledger and ten orders from ledger 0 to ledger 1 that outlast it.
func addStalledOrders(records namedRecords, ledger label.LedgerID) {
	records["fault"] = &calllog.Record{Type: calllog.TypeFault, Start: 100, End: 10e6, AffectedLedgers: label.NewSet(ledger)}
	for index := range receipt.Timestamp(10) {
		stalled := newOrder(200+index, calllog.Refused, 1, newTransfer(calllog.Input{ID: firstID}))
		stalled.End = 11e6
		records[stalled.OrderID.String()] = stalled
	}
}

func TestValidHistoryPasses(t *testing.T) {
	records := newValidHistory()
	addStalledOrders(records, 1)
	records["shed"] = newOrder(11, calllog.Shed, 2, newTransfer(calllog.Input{ID: firstID}))
	result, err := checkEncoded(encodeRecords(t, records))
	if err != nil || result.ViolationCount != 0 || result.ReceiptCount != 3 || result.SavedOrderCount != 3 || result.ArchiveCheckCount != 1 {
		t.Fatalf("result is %+v, error is %v", result, err)
	}
}

func TestPlantedViolationsAreCaught(t *testing.T) {
	getOutput := func(record *calllog.Record) *calllog.Receipt { return &record.Items[0].Outputs[0] }
	for _, test := range []struct {
		name     string
		expected checker.Promise
		plant    func(r namedRecords)
	}{
		{"double_spend", checker.SingleControl, func(r namedRecords) {
			r["copy"] = newOrder(11, calllog.Saved, 2, newTransfer(calllog.Input{ID: firstID}, newView(firstID, calllog.Active, 1, 2, 0, 2)))
		}},
		{"second_controller", checker.SingleControl, func(r namedRecords) { r["copy"] = newRead(27, newView(firstID, calllog.Active, 1, 2, 0, 2)) }},
		{"saved_and_refused", checker.SingleControl, func(r namedRecords) { r["pending"].Outcome = calllog.Refused }},
		{"shed_order_took_effect", checker.SingleControl, func(r namedRecords) { r["merge"].Outcome = calllog.Shed }},
		{"saved_output_lost", checker.SingleControl, func(r namedRecords) { r["final output"].Receipts[0].Status = calllog.Unknown }},
		{"version_gap", checker.SingleControl, func(r namedRecords) { delete(r, "refused"); delete(r, "read restored") }},
		{"wrong_source", checker.SingleControl, func(r namedRecords) { r["transfer"].Items[0].Inputs[0].Source = 2 }},
		{"missing_lock", checker.SingleControl, func(r namedRecords) { r["merge"].Items[0].Holder[0] = 1 }},
		{"wrong_owner", checker.SingleControl, func(r namedRecords) { r["merge"].Items[0].Owners[0][0] = 1 }},
		{"label_omits_source", checker.CompleteLabels, func(r namedRecords) { getOutput(r["merge"]).Ledgers = []int{0, 2, 3} }},
		{"label_omits_ancestor", checker.CompleteLabels, func(r namedRecords) { getOutput(r["merge"]).Ledgers = []int{0, 1, 3} }},
		{"label_omits_returning_ledger", checker.CompleteLabels, func(r namedRecords) { r["read restored"].Receipts[0].Ledgers = []int{0, 1} }},
		{"endorsed_before_confirmation", checker.CompleteLabels, func(r namedRecords) { r["final output"].Receipts[0].Confirmed = false }},
		{"issuer_endorsed_away", checker.CompleteLabels, func(r namedRecords) {
			view := &r["read arrived"].Receipts[0]
			view.Confirmed, view.Ledgers, view.Removed = true, []int{1}, []int{0}
		}},
		{"endorsement_not_recorded", checker.CompleteLabels, func(r namedRecords) { r["archive"].Receipts[0].Removed = []int{1} }},
		{"entry_per_hop", checker.BoundedLabels, func(r namedRecords) { r["read restored"].Receipts[0].Ledgers = []int{0, 1, 2, 1} }},
		{"unvisited_ledger", checker.BoundedLabels, func(r namedRecords) { getOutput(r["transfer"]).Ledgers = []int{0, 1, 5} }},
		{"stale_read_at_destination", checker.LinearizableReads, func(r namedRecords) { r["stale"] = newRead(21, newView(firstID, calllog.Unknown, 0, 1)) }},
		{"stale_read_at_source", checker.LinearizableReads, func(r namedRecords) {
			r["read outgoing"] = newRead(20, newView(firstID, calllog.Active, 0, 0, 0))
		}},
		{"outgoing_after_moved", checker.LinearizableReads, func(r namedRecords) {
			r["stale"] = newRead(28, newView(firstID, calllog.Outgoing, 0, 0, 0, 1))
		}},
		{"read_before_submission", checker.LinearizableReads, func(r namedRecords) {
			r["read early"] = newRead(7, newView(firstID, calllog.Active, 1, 1, 0, 1))
		}},
		{"read_of_wrong_holder", checker.LinearizableReads, func(r namedRecords) { r["read arrived"].Receipts[0].Holder[0] = 1 }},
		{"read_of_wrong_owner", checker.LinearizableReads, func(r namedRecords) { r["read arrived"].Receipts[0].Owner[0] = 1 }},
		{"half_applied_merge", checker.Atomicity, func(r namedRecords) { r["merge"].Outcome = calllog.Refused; delete(r, "final output") }},
		{"output_of_refused_merge", checker.Atomicity, func(r namedRecords) { r["merge"].Outcome = calllog.Refused; delete(r, "final input") }},
		{"quantity_not_conserved", checker.Atomicity, func(r namedRecords) { getOutput(r["merge"]).Backing[0].Quantity++ }},
		{"missing_output", checker.Atomicity, func(r namedRecords) { r["transfer"].Items[0].Outputs = nil }},
		{"input_stays_outgoing", checker.Atomicity, func(r namedRecords) { r["final input"].Receipts[0] = newView(secondID, calllog.Outgoing, 0, 0, 0, 3) }},
		{"order_never_finishes", checker.Atomicity, func(r namedRecords) { r["refused"].Outcome = calllog.Pending }},
		{"unrelated_orders_stall", checker.Atomicity, func(r namedRecords) { addStalledOrders(r, 7) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			records := newValidHistory()
			test.plant(records)
			result, err := checkEncoded(encodeRecords(t, records))
			if err != nil {
				t.Fatal(err)
			}
			if !slices.ContainsFunc(result.Violations, func(found checker.Violation) bool { return found.Promise == test.expected }) {
				t.Fatalf("violations are %+v, expected one of %v", result.Violations, test.expected)
			}
		})
	}
}

func TestInvalidHistoryIsAnError(t *testing.T) {
	for _, text := range []string{
		"", "{", `{"op":"read"}`, `{"type":"order"}`, `{"type":"read","start_us":2,"end_us":1}`,
		`{"type":"read","receipts":[{"ledgers":[256]}]}`,
		`{"type":"order","outcome":"SAVED","items":[{"type":"transfer","inputs":[{}],"outputs":[{"removed":[-1]}]}]}`,
	} {
		if _, err := checkEncoded([]byte(text)); !errors.Is(err, calllog.ErrInvalidHistory) {
			t.Errorf("history %q: error is %v, expected ErrInvalidHistory", text, err)
		}
	}
}

func TestHistoryWithoutReadsIsChecked(t *testing.T) {
	valid := newValidHistory()
	result, err := checkEncoded(encodeRecords(t, namedRecords{"issue": valid["issue"], "transfer": valid["transfer"]}))
	if err != nil || result.SavedOrderCount != 2 {
		t.Fatalf("result is %+v with error %v, expected 2 saved orders", result, err)
	}
}

func FuzzCheckPromises(f *testing.F) {
	f.Add(encodeRecords(f, newValidHistory()))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		result, err := checkEncoded(encoded)
		if err != nil {
			if !errors.Is(err, calllog.ErrInvalidHistory) {
				t.Fatalf("error is %v, expected ErrInvalidHistory", err)
			}
			return
		}
		for _, violation := range result.Violations {
			if !strings.HasPrefix(violation.Location, "history:") {
				t.Fatalf("violation %+v has no location", violation)
			}
		}
	})
}
