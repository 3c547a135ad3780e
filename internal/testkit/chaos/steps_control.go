package chaos

import (
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

var (
	errTwoControllers = errors.New("two controllers")
	errNoController   = errors.New("no controller")
)

// controlCheck checks successive rounds of reads of one order's receipts. Reads of
// different ledgers are not atomic, so a round is compared with the earlier rounds.
type controlCheck struct {
	inputs   []receipt.State
	outputID receipt.ID
	// isSettled and isRestored are set once a read has shown that result of the order.
	isSettled, isRestored bool
}

// listIDs returns the IDs that a round reads: the inputs, then the output.
func (c *controlCheck) listIDs() (ids []receipt.ID) {
	for index := range c.inputs {
		ids = append(ids, c.inputs[index].ID)
	}
	return append(ids, c.outputID)
}

// checkRound takes the views of listIDs by ledger, with none for a ledger that is down.
func (c *controlCheck) checkRound(views [][]message.ReceiptView) error {
	wasSettled := c.isSettled
	if answers := views[stepDestination]; answers != nil {
		status := answers[len(c.inputs)].Status
		c.isSettled = status == message.StatusActive
		if wasSettled && !c.isSettled {
			return fmt.Errorf("%w: the order was settled, but its output %v is %v at the destination", errNoController, c.outputID, status)
		}
	}
	for ledger, answers := range views {
		for index := range answers {
			if err := c.checkView(label.LedgerID(ledger), &answers[index], wasSettled); err != nil {
				return fmt.Errorf("%w: version %d of receipt %v is %v at ledger %d",
					err, answers[index].State.Version, answers[index].State.ID, answers[index].Status, ledger)
			}
		}
	}
	if c.isSettled && c.isRestored {
		return fmt.Errorf("%w: the order was settled, and a source has restored its input", errTwoControllers)
	}
	return nil
}

func (c *controlCheck) checkView(ledger label.LedgerID, view *message.ReceiptView, wasSettled bool) error {
	for index := range c.inputs {
		if input := &c.inputs[index]; input.ID == view.State.ID && input.Controller == ledger {
			return c.checkSourceView(input, view, wasSettled)
		}
	}
	if view.Status.IsLive() && (ledger != stepDestination || view.State.ID != c.outputID) {
		return errTwoControllers
	}
	return nil
}

func (c *controlCheck) checkSourceView(input *receipt.State, view *message.ReceiptView, wasSettled bool) error {
	switch view.Status {
	case message.StatusActive:
		c.isRestored = c.isRestored || view.State.Version > input.Version
		if wasSettled {
			return errTwoControllers
		}
	case message.StatusOutgoing:
	case message.StatusMoved, message.StatusConsumed:
		c.isSettled = true
	default:
		return errNoController
	}
	return nil
}

// listSourceViews returns each input's view at its source.
func (c *controlCheck) listSourceViews(views [][]message.ReceiptView) (sourceViews []message.ReceiptView) {
	for index := range c.inputs {
		sourceViews = append(sourceViews, views[c.inputs[index].Controller][index])
	}
	return sourceViews
}

// findSpendableStates returns the output of a saved order or the inputs of a
// refused one, and fails unless they are ACTIVE and confirmed.
func (c *controlCheck) findSpendableStates(views [][]message.ReceiptView, isSaved bool) ([]receipt.State, error) {
	spendable := c.listSourceViews(views)
	if isSaved {
		spendable = views[stepDestination][len(c.inputs):]
	}
	for index := range spendable {
		switch view := &spendable[index]; {
		case view.Status != message.StatusActive:
			return nil, fmt.Errorf("%w: receipt %v is %v after the order has finished", errNoController, view.State.ID, view.Status)
		case !view.Confirmed:
			return nil, fmt.Errorf("receipt %v is unconfirmed after the order has finished", view.State.ID)
		}
	}
	return listStates(spendable), nil
}
