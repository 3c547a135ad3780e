package query

import (
	"encoding/json"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/idlist"
)

// handleIDList needs no role, because a page has only the first bits of other IDs.
func (s *Service) handleIDList(q request, parameters api.IDListQuery) (response, error) {
	if count := len(parameters.ReceiptIDs); count > api.MaxIDListQueryIDs {
		return response{}, newError(api.ErrorCode_INVALID, "receipt_ids has %d IDs, limit is %d", count, api.MaxIDListQueryIDs)
	}
	q.meter.addWork(len(parameters.ReceiptIDs), queryCost)
	result := api.IDListResult{EpochChain: s.config.Keyring.EncodeEpochChain(parameters.Issuer)}
	readRange := func(offset int64, size int) ([]byte, error) {
		return s.config.ReadIDList(parameters.Issuer, offset, size)
	}
	return response{build: func() ([]byte, error) {
		for _, id := range parameters.ReceiptIDs {
			page, err := idlist.ReadPage(readRange, id)
			if err != nil {
				return nil, newError(api.ErrorCode_NOT_FOUND, "the replica has no usable ID list of ledger %d", parameters.Issuer)
			}
			result.Pages = append(result.Pages, page)
		}
		return json.Marshal(result)
	}}, nil
}

func (s *Service) handleRegistryGaps(q request, parameters api.RegistryGapsQuery) (response, error) {
	lacksOutputs, reservationCount := s.config.Ledger.MayLackSoldOutputs(parameters.Unavailable)
	q.meter.addWork(reservationCount, recordCost)
	// A newly admitted ledger has no block, and so neither receipts nor an ID list.
	lacksEarlierIDs := s.config.Engine.CommittedHeight() > 0 && !s.config.Ledger.HasReadableEarlierIDs()
	return newJSONResponse(api.RegistryGaps{LacksEarlierIDs: lacksEarlierIDs, LacksOutputs: lacksOutputs}), nil
}
