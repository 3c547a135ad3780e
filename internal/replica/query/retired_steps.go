package query

import (
	"iter"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func (s *Service) handleRetiredSteps(q request, parameters api.RetiredStepsQuery) (response, error) {
	err := checkHistoryReceiptCount(parameters.ReceiptIDs)
	if err != nil {
		return response{}, err
	}
	q.meter.needsOlderBlocks = true
	return newArchiveResponse(func() ([]api.RetiredStep, error) {
		return searchRetiredSteps(q.meter, s.config.Keyring.Network(), parameters)
	}), s.checkHeight(parameters.Height)
}

func searchRetiredSteps(store archive.Store, network receipt.NetworkID, parameters api.RetiredStepsQuery) (steps []api.RetiredStep, err error) {
	heights, isSelected, err := findReceiptHeights(store, parameters.ReceiptIDs, nil)
	if err != nil {
		return nil, err
	}
	firstHeight, _ := store.FirstHeight()
	// An honest ledger produces an ID once and consumes it once.
	maxStepCount := 2 * len(parameters.ReceiptIDs)
	for _, height := range heights {
		if height < firstHeight || height > parameters.Height {
			continue
		}
		payload, err := archive.ReadPayload(store, height)
		if err != nil {
			return nil, err
		}
		deliveries, err := payload.ParseDeliveries()
		if err != nil {
			return nil, err
		}
		for _, step := range listRetiredSteps(network, parameters.Retired, archive.IterateMessages(deliveries, payload.Requests)) {
			if len(steps) == maxStepCount || !slices.ContainsFunc(slices.Concat(step.Inputs, step.Outputs), func(id receipt.ID) bool { return isSelected[id] }) ||
				slices.ContainsFunc(steps, func(listed api.RetiredStep) bool { return listed.Outputs[0] == step.Outputs[0] }) {
				continue
			}
			if !step.isSettled {
				registration, err := archive.SearchRegistration(store, step.orderID)
				if err != nil {
					return nil, err
				}
				step.isSettled = registration.Events != nil && registration.Events.Certified.Header.Height <= parameters.Height
			}
			if step.isSettled {
				steps = append(steps, step.RetiredStep)
			}
		}
	}
	return steps, nil
}

// reportedStep is a merge or split in a Settle or, unless isSettled, in an Export.
type reportedStep struct {
	api.RetiredStep
	orderID   receipt.OrderID
	isSettled bool
}

// listRetiredSteps returns the valid merges and splits of the orders to retired that messages export or settle.
func listRetiredSteps(network receipt.NetworkID, retired label.Set, messages iter.Seq2[label.LedgerID, []byte]) (steps []reportedStep) {
	var statement transition.Statement
	for author, encoded := range messages {
		kind := wire.PeekKind(encoded)
		if kind != message.KindSettle && kind != message.KindExport || statement.Parse(network, author, encoded) != nil {
			continue
		}
		order := &statement.Order
		for index := range order.Items {
			item := &order.Items[index]
			isInvalid := func(step transition.Step) bool { return step.Err != nil && step.Item == item }
			if item.Type == receipt.Transfer || !retired.Contains(order.Header.Destination) || slices.ContainsFunc(statement.Steps, isInvalid) {
				continue
			}
			step := api.RetiredStep{Ledger: order.Header.Destination, Type: item.Type.String(), Outputs: order.ListNewIDs(statement.OrderID, index)}
			for _, input := range item.Inputs {
				step.Inputs = append(step.Inputs, input.ID)
			}
			steps = append(steps, reportedStep{step, statement.OrderID, kind == message.KindSettle})
		}
	}
	return steps
}
