package query

import (
	"encoding/json"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/label"
)

// maxRecordsPageInputs ends a page of records after that many requests and messages. Unlike
// their bytes, their count is the same before and after compaction, so replicas end at the same block.
const maxRecordsPageInputs = 1 << 17

func (s *Service) handleRetirementProgress(_ request, retired label.Set) (response, error) {
	return newJSONResponse(s.config.Ledger.GetRetirementProgress(retired)), nil
}

func (s *Service) handleSealedExports(_ request, parameters reclaim.ExportsQuery) (response, error) {
	return newJSONResponse(s.config.Ledger.ListSealedExports(parameters, auditquery.PageBytes)), nil
}

func (s *Service) handleStrandedRegistrations(_ request, parameters reclaim.RegistrationsQuery) (response, error) {
	return newJSONResponse(s.config.Ledger.ListRegistrations(parameters, auditquery.PageBytes)), nil
}

func (s *Service) handleFirstHeight(request) (response, error) {
	height, _ := s.config.Store.FirstHeight()
	if s.isCopyingHistory() {
		height = 1 // A retirement skips the blocks below it for good.
	}
	return newJSONResponse(height), nil
}

func (s *Service) handleDigests(_ request, parameters reclaim.DigestsQuery) (response, error) {
	err := s.checkHeight(parameters.MinHeight)
	if err != nil {
		return response{}, err
	}
	indexes, err := parameters.SelectDigests(s.config.Ledger.IsUnconsumed)
	return newJSONResponse(indexes), attachCode(api.ErrorCode_INVALID, err)
}

func (s *Service) checkHeights(heights reclaim.Heights) error {
	if heights.After >= heights.Through || heights.Through-heights.After > reclaim.MaxPageBlocks {
		return newError(api.ErrorCode_INVALID, "after is %d and through is %d, expected 1 to %d blocks", heights.After, heights.Through, reclaim.MaxPageBlocks)
	}
	return s.checkHeight(heights.Through)
}

// newArchiveResponse returns the JSON of what read finds in the archive.
func newArchiveResponse[T any](read func() (T, error)) response {
	return response{build: func() ([]byte, error) {
		result, err := read()
		if err != nil {
			return nil, classifyArchiveError(err)
		}
		return json.Marshal(result)
	}}
}

func (s *Service) handleRecords(q request, parameters reclaim.RecordsQuery) (response, error) {
	return newArchiveResponse(func() (reclaim.RecordsPage, error) { return readRecords(q.meter, parameters) }), s.checkHeights(parameters.Heights)
}

func readRecords(store archive.Store, parameters reclaim.RecordsQuery) (reclaim.RecordsPage, error) {
	page := reclaim.RecordsPage{After: parameters.Through}
	for size, inputCount := 0, 0; page.After > parameters.After && size < auditquery.PageBytes && inputCount < maxRecordsPageInputs; page.After-- {
		payload, err := archive.ReadPayload(store, page.After)
		if err != nil {
			return page, err
		}
		deliveries, err := payload.ParseDeliveries()
		if err != nil {
			return page, err
		}
		for _, record := range reclaim.AppendRecords(nil, parameters.Retired, page.After, payload.Requests, deliveries) {
			page.Records = append(page.Records, record)
			size += len(record.Message) + len(record.Request)
		}
		inputCount += len(payload.Requests)
		for _, delivery := range deliveries {
			for _, batch := range delivery.Batches {
				inputCount += len(batch.Messages)
			}
		}
	}
	lowest, err := archive.ReadCommit(store, page.After+1)
	if err == nil {
		page.Time = lowest.Certified.Header.Time
	}
	return page, err
}

func (s *Service) handleStates(q request, parameters reclaim.StatesQuery) (response, error) {
	return newArchiveResponse(func() (reclaim.StatesPage, error) { return readStates(q.meter, parameters) }), s.checkHeights(parameters.Heights)
}

func readStates(store archive.Store, parameters reclaim.StatesQuery) (reclaim.StatesPage, error) {
	page := reclaim.StatesPage{After: parameters.Through}
	for ; page.After > parameters.After && len(page.States) < auditquery.PageBytes; page.After-- {
		_, encoded, err := store.ReadCommit(page.After)
		if err != nil {
			return page, err
		}
		events, err := blockdata.SplitEvents(encoded)
		if err != nil {
			return page, err
		}
		page.States = reclaim.AppendStates(page.States, events, parameters.Filter)
	}
	return page, nil
}

func (s *Service) handleRecordProof(q request, parameters reclaim.ProofQuery) (response, error) {
	if !s.config.Keyring.Manifest().HasLedger(parameters.Author) {
		return response{}, newError(api.ErrorCode_INVALID, "author is %d, expected a ledger of the manifest", parameters.Author)
	}
	return newArchiveResponse(func() (reclaim.Proof, error) {
		result, err := proveRecord(q.meter, parameters)
		result.EpochChain = s.config.Keyring.EncodeEpochChain(parameters.Author)
		return result, err
	}), s.checkHeight(parameters.Height)
}

// proveRecord returns an empty proof if the block lacks the message.
func proveRecord(store archive.Store, parameters reclaim.ProofQuery) (reclaim.Proof, error) {
	isSelected := func(statement reclaim.Statement) bool {
		return statement.Author == parameters.Author && statement.ComputeHash() == parameters.Hash
	}
	deliveries, relayed, err := archive.ReadStatements(store, parameters.Height)
	if err != nil {
		return reclaim.Proof{}, err
	}
	index := slices.IndexFunc(reclaim.StripProofs(relayed), isSelected)
	if index >= 0 {
		return reclaim.Proof{StatementProof: relayed[index].AppendTo(nil)}, nil
	}
	for _, delivery := range deliveries {
		for batchIndex, batch := range delivery.Batches {
			index := slices.IndexFunc(batch.Messages, func(encoded []byte) bool {
				return isSelected(reclaim.Statement{Author: delivery.Sender(), Message: encoded})
			})
			if index < 0 {
				continue
			}
			restored, err := archive.RestoreProof(store, parameters.Height, delivery)
			if err != nil {
				return reclaim.Proof{}, err
			}
			return reclaim.Proof{StatementProof: new(restored.ProveMessage(batchIndex, index)).AppendTo(nil)}, nil
		}
	}
	payload, err := archive.ReadPayload(store, parameters.Height)
	for _, request := range payload.Requests {
		if slices.ContainsFunc(reclaim.ListRelayedStatements(request), isSelected) {
			return reclaim.Proof{Request: request}, nil
		}
	}
	return reclaim.Proof{}, err
}
