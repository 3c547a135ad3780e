package query

import (
	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/message"
)

func (s *Service) handleIssuance(q request) (response, error) {
	number := string(q.body)
	indexKeys := s.config.Ledger.ListWarrantIndexKeys(number)
	return response{build: func() ([]byte, error) { return findIssuanceDigests(q.meter, number, indexKeys) }}, nil
}

func (s *Service) handleNonASCIIWarrants(_ request, digitKeys []uint64) (response, error) {
	if len(digitKeys) > api.MaxWarrantDigitKeys {
		return response{}, newError(api.ErrorCode_INVALID, "the query has %d keys, limit is %d", len(digitKeys), api.MaxWarrantDigitKeys)
	}
	var warrants []api.NonASCIIWarrant
	for _, key := range digitKeys {
		s.config.Ledger.VisitNonASCIIWarrants(key, func(number, kind string, quantity uint64) {
			warrants = append(warrants, api.NonASCIIWarrant{Number: number, Kind: kind, Quantity: quantity})
		})
	}
	return newJSONResponse(warrants), nil
}

func (s *Service) handleWarrantMigration(request) (response, error) {
	progress := s.config.Ledger.GetWarrantMigration()
	return newJSONResponse(api.WarrantMigration{
		HasStarted: true, IsRunning: s.config.IsUpgradeRunning(),
		UnmigratedCount: progress.UnmigratedCount, AreGapsAccepted: progress.AreGapsAccepted,
	}), nil
}

func findIssuanceDigests(store archive.Store, number string, indexKeys []uint64) (digests []byte, _ error) {
	normalized := message.ComputeWarrantSkeleton(number)
	for _, key := range indexKeys {
		warrants, err := archive.FindIssuingBlock(store, key, func(issued string) bool { return message.ComputeWarrantSkeleton(issued) == normalized })
		if err != nil {
			return nil, err
		}
		for index := range warrants {
			digest := warrants[index].Digest()
			digests = append(digests, digest[:]...)
		}
		if len(digests) > 0 {
			break
		}
	}
	return digests, nil
}
