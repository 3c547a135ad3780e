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
	var transfers []reportedStep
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
		reported := listRetiredSteps(network, parameters.Retired, archive.IterateMessages(deliveries, payload.Requests))
		for orderID, order := range archive.IterateOrders(network, payload.Requests) { // An issuer's Export to itself is in no block.
			for index := range order.Items {
				if parameters.Retired.Contains(order.Header.Destination) && order.Items[index].Type != receipt.Transfer {
					reported = append(reported, reportedStep{RetiredStep: describeStep(orderID, order, index), orderID: orderID})
				}
			}
		}
		for _, step := range reported {
			switch {
			case !slices.ContainsFunc(slices.Concat(step.Inputs, step.Outputs), func(id receipt.ID) bool { return isSelected[id] }):
			case step.IsTransfer():
				transfers = append(transfers[max(len(transfers)+1-api.MaxRetiredTransfers, 0):], step)
			case len(steps) < maxStepCount:
				steps, err = maybeAppendStep(steps, &step, store, parameters.Height)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	for index := 0; index < len(transfers) && err == nil; index++ {
		steps, err = maybeAppendStep(steps, &transfers[index], store, parameters.Height)
	}
	return steps, err
}

// maybeAppendStep appends step if it is new and had settled by height.
func maybeAppendStep(steps []api.RetiredStep, step *reportedStep, store archive.Store, height uint64) ([]api.RetiredStep, error) {
	if index := slices.IndexFunc(steps, func(listed api.RetiredStep) bool {
		return listed.Outputs[0] == step.Outputs[0] && listed.Version == step.Version
	}); index >= 0 {
		steps[index].AddInputs(step.Inputs)
		return steps, nil
	}
	if !step.isSettled {
		registration, err := archive.SearchRegistration(store, step.orderID)
		if err != nil || registration.Events == nil || registration.Events.Certified.Header.Height > height {
			return steps, err
		}
	}
	return append(steps, step.RetiredStep), nil
}

// reportedStep is an item in a Settle or, unless isSettled, in an Export or a request.
type reportedStep struct {
	api.RetiredStep
	orderID   receipt.OrderID
	isSettled bool
}

// describeStep omits the outputs of a transfer.
func describeStep(orderID receipt.OrderID, order *receipt.PartialOrder, itemIndex int) api.RetiredStep {
	item := &order.Items[itemIndex]
	step := api.RetiredStep{Ledger: order.Header.Destination, Type: item.Type.String(), Outputs: order.ListNewIDs(orderID, itemIndex)}
	for _, input := range item.Inputs {
		if input.ID != (receipt.ID{}) || !order.IsAbbreviated() {
			step.Inputs = append(step.Inputs, input.ID)
		}
	}
	return step
}

// listRetiredSteps returns the valid items of the orders to retired that messages export or settle.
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
			if !retired.Contains(order.Header.Destination) || slices.ContainsFunc(statement.Steps, isInvalid) {
				continue
			}
			step := describeStep(statement.OrderID, order, index)
			if item.Type == receipt.Transfer {
				stepIndex := slices.IndexFunc(statement.Steps, func(step transition.Step) bool { return step.Item == item })
				if stepIndex < 0 {
					continue // Another source exports it.
				}
				step.Outputs, step.Version, step.Owner = step.Inputs, statement.Steps[stepIndex].States[0].Version+1, item.Owner.Address()
			}
			steps = append(steps, reportedStep{step, statement.OrderID, kind == message.KindSettle})
		}
	}
	return steps
}
