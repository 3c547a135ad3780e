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
			if len(steps) < maxStepCount && slices.ContainsFunc(slices.Concat(step.Inputs, step.Outputs), func(id receipt.ID) bool { return isSelected[id] }) {
				steps = append(steps, step)
			}
		}
	}
	return steps, nil
}

// listRetiredSteps returns the valid merges and splits that the messages of retired settle.
func listRetiredSteps(network receipt.NetworkID, retired label.Set, messages iter.Seq2[label.LedgerID, []byte]) (steps []api.RetiredStep) {
	var statement transition.Statement
	for author, encoded := range messages {
		if !retired.Contains(author) || wire.PeekKind(encoded) != message.KindSettle || statement.Parse(network, author, encoded) != nil {
			continue
		}
		for _, step := range statement.Steps {
			if step.Err == nil && step.Item.Type != receipt.Transfer {
				steps = append(steps, api.RetiredStep{Ledger: author, Type: step.Item.Type.String(), Inputs: listIDs(step.States), Outputs: listIDs(step.Outputs)})
			}
		}
	}
	return steps
}

func listIDs(states []receipt.State) []receipt.ID {
	ids := make([]receipt.ID, len(states))
	for index := range states {
		ids[index] = states[index].ID
	}
	return ids
}
