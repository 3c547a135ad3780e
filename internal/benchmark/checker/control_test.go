package checker_test

import (
	"bytes"
	"testing"

	"github.com/tevora-clearing/tessera/internal/benchmark/calllog"
	"github.com/tevora-clearing/tessera/internal/benchmark/checker"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// The order's call spans all reads, so only the reads show when it took effect.
func TestReadsDuringAnOpenOrder(t *testing.T) {
	const unknown, active, outgoing, tombstone = calllog.Unknown, calllog.Active, calllog.Outgoing, calllog.Moved
	// A round has the input's status at the issuer and at the source, and the output's at the destination.
	type round [3]string
	for name, test := range map[string]struct {
		rounds              []round
		isRestored, isValid bool
	}{
		"saved":                       {rounds: []round{{tombstone, active, unknown}, {tombstone, outgoing, active}, {tombstone, tombstone, active}}, isValid: true},
		"settled_during_one_round":    {rounds: []round{{tombstone, active, active}, {tombstone, tombstone, active}}, isValid: true},
		"active_after_settlement":     {rounds: []round{{tombstone, outgoing, active}, {tombstone, active, active}}},
		"active_in_two_rounds":        {rounds: []round{{tombstone, active, active}, {tombstone, active, active}}},
		"restored_and_settled":        {rounds: []round{{tombstone, active, active}}, isRestored: true},
		"active_at_third_ledger":      {rounds: []round{{active, outgoing, unknown}}},
		"outgoing_at_third_ledger":    {rounds: []round{{tombstone, active, unknown}, {outgoing, outgoing, unknown}}},
		"tombstone_without_an_output": {rounds: []round{{tombstone, tombstone, unknown}, {tombstone, tombstone, unknown}}},
		"lost_output":                 {rounds: []round{{tombstone, outgoing, active}, {tombstone, outgoing, unknown}}},
		"lost_input":                  {rounds: []round{{tombstone, unknown, unknown}}},
	} {
		input := calllog.Input{ID: firstID, Version: 1, Source: 1}
		for _, item := range []calllog.Item{
			newTransfer(input, newView(firstID, active, 2, 2, 0, 1, 2)),
			{Type: calllog.Merge, Inputs: []calllog.Input{input, {ID: secondID}}, Outputs: []calllog.Receipt{newView(mergedID, active, 0, 2, 0, 1, 2)}},
		} {
			valid := newValidHistory()
			history := checker.New()
			order := newOrder(30, calllog.Saved, 2, item)
			order.End = 100
			for _, record := range []*calllog.Record{valid["issue"], valid["transfer"], order} {
				history.AddRecord(record)
			}
			for index, statuses := range test.rounds {
				atSource, output := newView(firstID, statuses[1], 1, 1, 0, 1), item.Outputs[0]
				output.Status = statuses[2]
				if test.isRestored {
					atSource.Version++
				}
				if item.Type == calllog.Merge && atSource.Status == tombstone {
					atSource.Status = calllog.Consumed
				}
				for _, view := range []calllog.Receipt{newView(firstID, statuses[0], 0, 0, 0), atSource, output} {
					history.AddRecord(newRead(receipt.Timestamp(40+10*index), view))
				}
			}
			result, err := history.CheckPromises()
			if err != nil || (result.ViolationCount == 0) != test.isValid {
				t.Errorf("%s, %s: result is %+v with error %v, expected valid=%t", name, item.Type, result, err, test.isValid)
			}
		}
	}
}

// listValidEvents returns the events of newValidHistory up to its merge, by ledger.
func listValidEvents(records namedRecords) [][]message.Event {
	newOutputs := func(version uint64) []message.ReceiptView {
		return []message.ReceiptView{{State: receipt.State{ID: firstID, Version: version}}}
	}
	saved, refused := records["transfer"].OrderID, records["refused"].OrderID
	settled := message.Event{Kind: message.EventSettled, ID: saved, Receipts: newOutputs(1), Inputs: make([]message.SettledInput, 1)}
	settled.Inputs[0].ID = firstID
	return [][]message.Event{{
		{Kind: message.EventIssued, Receipts: newOutputs(0)},
		{Kind: message.EventExported, ID: saved, Versions: []message.ReceiptVersion{{ID: firstID}}},
	}, {
		settled,
		{Kind: message.EventExported, ID: refused, Versions: []message.ReceiptVersion{{ID: firstID, Version: 1}}},
		{Kind: message.EventRestored, ID: refused, Receipts: newOutputs(2)},
	}, nil}
}

func TestPlantedEventsAreCaught(t *testing.T) {
	for name, plant := range map[string]func(e [][]message.Event){
		"valid":                    func([][]message.Event) {},
		"settled_without_export":   func(e [][]message.Event) { e[0] = e[0][:1] },
		"exported_by_other_order":  func(e [][]message.Event) { e[0][1].ID = e[1][1].ID },
		"exported_twice":           func(e [][]message.Event) { e[0] = append(e[0], e[0][1]) },
		"issued_twice":             func(e [][]message.Event) { e[0] = append(e[0], e[0][0]) },
		"settled_at_two_ledgers":   func(e [][]message.Event) { e[2] = e[1][:1] },
		"exported_before_arrival":  func(e [][]message.Event) { e[1][0], e[1][1] = e[1][1], e[1][0] },
		"restored_at_other_ledger": func(e [][]message.Event) { e[1], e[2] = e[1][:2], e[1][2:] },
		"settled_and_restored": func(e [][]message.Event) {
			e[0] = append(e[0], message.Event{Kind: message.EventRestored, ID: e[1][0].ID, Receipts: e[1][0].Receipts})
		},
	} {
		records, history := newValidHistory(), checker.New()
		if err := history.AddHistory("history", bytes.NewReader(encodeRecords(t, records))); err != nil {
			t.Fatal(err)
		}
		events := listValidEvents(records)
		plant(events)
		for ledger := range events {
			history.AddEvents(label.LedgerID(ledger), events[ledger])
		}
		result, err := history.CheckPromises()
		if err != nil || (result.ViolationCount == 0) != (name == "valid") {
			t.Errorf("%s: result is %+v with error %v", name, result, err)
		}
	}
}
