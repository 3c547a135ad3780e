package query

import (
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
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
		page, err := readRecords(store, reclaim.RecordsQuery{Heights: reclaim.Heights{After: height - 1, Through: height}, Retired: parameters.Retired})
		if err != nil {
			return nil, err
		}
		for _, step := range listRetiredSteps(network, page.Records) {
			if len(steps) < maxStepCount && slices.ContainsFunc(slices.Concat(step.Inputs, step.Outputs), func(id receipt.ID) bool { return isSelected[id] }) {
				steps = append(steps, step)
			}
		}
	}
	return steps, nil
}

// listRetiredSteps returns the valid merges and splits that records settle.
func listRetiredSteps(network receipt.NetworkID, records []reclaim.Record) (steps []api.RetiredStep) {
	var statement transition.Statement
	for _, record := range records {
		err := statement.Parse(network, record.Author, record.Message)
		if err != nil || statement.Kind != message.KindSettle {
			continue
		}
		for _, step := range statement.Steps {
			if step.Err == nil && step.Item.Type != receipt.Transfer {
				steps = append(steps, api.RetiredStep{Ledger: record.Author, Type: step.Item.Type.String(), Inputs: listIDs(step.States), Outputs: listIDs(step.Outputs)})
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
