package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

type callKind string

const (
	callSubmit    callKind = "submit"
	callStatus    callKind = "status" // by order ID alone, as 'order status' asks
	callRead      callKind = "read"
	callFind      callKind = "find"    // on all ledgers, as 'show' asks
	callEndorse   callKind = "endorse" // checked as a read, because it changes no state
	callFinalRead callKind = "final_read"
	callHoldings  callKind = "holdings"
	callHistory   callKind = "history"
)

// call is one SDK call and its result. Start and End are on one monotonic clock.
type call struct {
	Kind       callKind
	Start, End time.Duration
	// Ledger is the one that was read, or an order's destination.
	Ledger  label.LedgerID
	OrderID receipt.OrderID `json:",omitzero"`
	Inputs  []receipt.State `json:",omitempty"`
	// Owner is that of a request's outputs, or of the holdings.
	Owner        receipt.PublicKey `json:",omitzero"`
	IsRedemption bool              `json:",omitzero"`
	// IsSwap reports that the two inputs exchange their owners. Owner then does not apply.
	IsSwap bool `json:",omitzero"`

	Status client.Status         `json:",omitzero"`
	Reason string                `json:",omitzero"`
	Views  []message.ReceiptView `json:",omitempty"`
	Events []client.Event        `json:",omitempty"`
	// IsPruned reports that an archive did not cover the call.
	IsPruned    bool   `json:",omitzero"`
	IsDuplicate bool   `json:",omitzero"`
	Error       string `json:",omitzero"`
}

func writeCalls(path string, calls []call) error {
	var content bytes.Buffer
	encoder := json.NewEncoder(&content)
	for index := range calls {
		if err := encoder.Encode(&calls[index]); err != nil {
			return err
		}
	}
	return os.WriteFile(path, content.Bytes(), 0o600)
}

func printCallCounts(calls []call) {
	counts := map[string]int{}
	for _, recorded := range calls {
		name := string(recorded.Kind)
		if recorded.Kind == callSubmit || recorded.Kind == callStatus || recorded.Kind == callEndorse {
			name += fmt.Sprintf(" %v %s", recorded.Status, recorded.Reason)
		}
		switch {
		case recorded.IsPruned:
			name += " (pruned)"
		case recorded.Error != "":
			name += " (error)"
		case slices.ContainsFunc(recorded.Views, func(view message.ReceiptView) bool { return !view.TaintedBy.IsEmpty() }):
			name += " (tainted)"
		}
		counts[name]++
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Printf("%8d %s\n", counts[name], name)
	}
	fmt.Printf("%8d recorded calls\n", len(calls))
}
