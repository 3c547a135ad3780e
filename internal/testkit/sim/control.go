package sim

import (
	"fmt"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// custody is the one controller that the committed events give a receipt.
type custody struct {
	id         receipt.ID
	controller label.LedgerID
	version    uint64
	// exportedBy is the open order that has the receipt OUTGOING, if any.
	exportedBy receipt.OrderID
	isRetired  bool
}

// controlModel replays the events of all ledgers in a causal order. If an
// event has no position in any such order, a receipt had two controllers or none.
type controlModel struct {
	receipts []*custody
	byID     map[receipt.ID]*custody
}

func (s *Simulation) replayControl() (*controlModel, error) {
	model := &controlModel{byID: map[receipt.ID]*custody{}}
	positions := make([]int, len(s.chains))
	for hasAdvanced := true; hasAdvanced; {
		hasAdvanced = false
		for ledger := range s.Ledgers().All() {
			for events := s.Events(ledger); positions[ledger] < len(events) && model.applyEvent(ledger, &events[positions[ledger]]); {
				positions[ledger]++
				hasAdvanced = true
			}
		}
	}
	for ledger := range s.Ledgers().All() {
		if blocked := s.Events(ledger)[positions[ledger]:]; len(blocked) > 0 {
			return nil, fmt.Errorf("split control: event %s of order %s at ledger %d uses a receipt that the ledger does not control",
				blocked[0].Kind, blocked[0].ID, ledger)
		}
	}
	return model, nil
}

// applyEvent applies event if its causes are applied, and reports whether it did.
func (m *controlModel) applyEvent(ledger label.LedgerID, event *message.Event) bool {
	inputs := listInputs(ledger, event)
	for _, expected := range inputs {
		if current := m.byID[expected.id]; current == nil || *current != expected {
			return false
		}
	}
	for _, input := range inputs {
		current := m.byID[input.id]
		current.exportedBy, current.isRetired = event.ID, event.Kind != message.EventExported
	}
	if event.Kind == message.EventIssued || event.Kind == message.EventSettled || event.Kind == message.EventRestored {
		return m.addOutputs(ledger, event.Receipts)
	}
	return true
}

// listInputs returns the custody that event requires of each receipt that it uses.
func listInputs(ledger label.LedgerID, event *message.Event) (inputs []custody) {
	switch event.Kind {
	case message.EventExported:
		for _, input := range event.Versions {
			inputs = append(inputs, custody{id: input.ID, controller: ledger, version: input.Version})
		}
	case message.EventSettled:
		for _, input := range event.Inputs {
			inputs = append(inputs, custody{id: input.ID, controller: input.Source, version: input.Version, exportedBy: event.ID})
		}
	case message.EventRestored:
		for _, view := range event.Receipts {
			inputs = append(inputs, custody{id: view.State.ID, controller: ledger, version: view.State.Version - 1, exportedBy: event.ID})
		}
	case message.EventRedeemed:
		inputs = append(inputs, custody{id: event.Receipts[0].State.ID, controller: ledger, version: event.Receipts[0].State.Version})
	default:
	}
	return inputs
}

func (m *controlModel) addOutputs(ledger label.LedgerID, outputs []message.ReceiptView) bool {
	for _, output := range outputs {
		current := m.byID[output.State.ID]
		if current == nil {
			current = new(custody)
			m.byID[output.State.ID], m.receipts = current, append(m.receipts, current)
		} else if !current.isRetired {
			return false
		}
		*current = custody{id: output.State.ID, controller: ledger, version: output.State.Version}
	}
	return true
}

func (m *controlModel) checkNoneOutgoing() error {
	for _, current := range m.receipts {
		if !current.isRetired && current.exportedBy != (receipt.OrderID{}) {
			return fmt.Errorf("receipt %s is OUTGOING at ledger %d under order %s", current.id, current.controller, current.exportedBy)
		}
	}
	return nil
}
