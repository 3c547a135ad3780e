package query

import (
	"maps"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func splitDigests(concatenated []byte) (digests []receipt.Digest, err error) {
	const digestBytes = len(receipt.Digest{})
	if len(concatenated)%digestBytes != 0 {
		return nil, newError(api.ErrorCode_INVALID, "digests have %d bytes, expected a multiple of %d", len(concatenated), digestBytes)
	}
	for digest := range slices.Chunk(concatenated, digestBytes) {
		digests = append(digests, receipt.Digest(digest))
	}
	return digests, nil
}

func (s *Service) handleRegistrations(q request) (response, error) {
	digests, err := splitDigests(q.body)
	q.meter.addWork(len(digests), recordCost)
	flags := make([]byte, 0, len(digests))
	for _, digest := range digests {
		flags = codec.AppendBool(flags, s.config.Ledger.IsRegistered(digest))
	}
	return response{build: func() ([]byte, error) { return flags, nil }}, err
}

// handleSettlement reads the registry before the archive, so that it finds any Return that has consumed a transit digest.
func (s *Service) handleSettlement(q request, parameters api.SettlementQuery) (response, error) {
	transits, err := splitDigests(parameters.Transits)
	q.meter.addWork(len(transits), readCost)
	var result api.SettlementResult
	state, id := s.config.Ledger, parameters.OrderID
	for _, transit := range transits {
		switch {
		case state.HasParkedStep(message.KindSettle, &transit):
			result.IsParked = true
		case state.IsUnconsumed(transit, &id) || state.HasParkedStep(message.KindExport, &transit):
			result.IsOpen = true
		}
	}
	network, issuer, retired := s.config.Keyring.Network(), state.ID(), state.RetiredLedgers()
	return newArchiveResponse(func() (api.SettlementResult, error) {
		wasCovered := archive.CoversOrder(q.meter, id)
		records, err := archive.FindOrderRecords(q.meter, network, issuer, id)
		if err != nil {
			return result, err
		}
		for _, itemIndex := range slices.Sorted(maps.Keys(records.Items)) {
			item := records.Items[itemIndex]
			result.Transits, result.OutputIDs = append(result.Transits, item.Transit[:]...), append(result.OutputIDs, item.OutputIDs...)
		}
		result.IsReturned = records.HasReturn || len(records.Items) > 0 && retired.Contains(records.Destination)
		result.IsPruned = !wasCovered || !archive.CoversOrder(q.meter, id)
		q.meter.needsOlderBlocks = result.IsPruned
		return result, nil
	}), err
}
