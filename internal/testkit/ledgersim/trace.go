package ledgersim

import (
	"fmt"
	"strings"

	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func (w *world) traceOrder(order *knownOrder, isSigned bool) {
	if w.trace == nil {
		return
	}
	header := order.getHeader()
	var items []string
	for _, item := range order.Request.Order.Items {
		items = append(items, fmt.Sprint(item.Type, "/", len(item.Inputs)))
	}
	w.tracef("order %x: %v to %d, issuers %v, deadline %v, signed=%t, items %v, inputs %s",
		order.ID[8:12], header.Mode, header.Destination, header.Issuers, header.Deadline.Sub(startTime), isSigned, items, describeStates(order.Inputs))
}

func (w *world) traceInputs(target *node, encodedRequests [][]byte, batches []ledger.PreparedBatch) {
	if w.trace == nil {
		return
	}
	w.tracef("ledger %d, height %d, time %v, unresponsive %v", target.ID(), target.height, target.clock.Sub(startTime), target.unresponsive)
	for _, batch := range batches {
		for _, encoded := range batch.Encoded {
			w.tracef("  %d <- %d %s", target.ID(), batch.Sender, describeMessage(batch.Sender, encoded))
		}
	}
	for _, encoded := range encodedRequests {
		request, err := message.ParseRequest(encoded)
		if err != nil {
			w.tracef("  %d request: %v", target.ID(), err)
			continue
		}
		id := request.ComputeID(prooftest.Network)
		if request.Kind == message.RequestCancel {
			id = request.CancelledOrder.ComputeID(prooftest.Network)
		}
		w.tracef("  %d request %v %x", target.ID(), request.Kind, id[8:12])
	}
}

func (w *world) traceOutput(id label.LedgerID, events []message.Event, output *blockOutput) {
	if w.trace == nil {
		return
	}
	for _, event := range events {
		var states []receipt.State
		for _, view := range event.Receipts {
			states = append(states, view.State)
		}
		w.tracef("  %d event %v %x %v %s", id, event.Kind, event.ID[8:12], event.Reason, describeStates(states))
	}
	for receiver, messages := range output.messages {
		for _, encoded := range messages {
			w.tracef("  %d -> %d %s", id, receiver, describeMessage(id, encoded))
		}
	}
}

func describeMessage(author label.LedgerID, encoded []byte) string {
	statement, err := transition.ParseStatement(prooftest.Network, author, encoded)
	switch {
	case err != nil:
		return err.Error()
	case statement.Kind == message.KindSealed:
		return fmt.Sprint("Sealed ", statement.Accused)
	case len(statement.OrderIDs) > 0:
		text := statement.Kind.String()
		for ids := statement.OrderIDs; len(ids) > 0; ids = ids[len(statement.OrderID):] {
			text += fmt.Sprintf(" %x", ids[8:12])
		}
		return text
	}
	return fmt.Sprintf("%v %x %v %s", statement.Kind, statement.OrderID[8:12], statement.Reason, describeStates(statement.States))
}

func describeStates(states []receipt.State) string {
	var parts []string
	for _, state := range states {
		parts = append(parts, fmt.Sprintf("%.6s.%d@%d%v", state.ID, state.Version, state.Controller, []receipt.Share(state.Backing)))
	}
	return strings.Join(parts, " ")
}
