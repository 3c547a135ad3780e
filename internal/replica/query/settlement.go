package query

import (
	"maps"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/label"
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

// handleSettlement searches the archive up to the height of the registry. A later Export would look like a consumed one.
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
	var linkedHeight uint64
	if _, positions := s.config.Channels.ListPositions(); int(parameters.Destination) < len(positions) {
		linkedHeight = positions[parameters.Destination].LinkedHeight
	}
	result.IsBehind = linkedHeight < parameters.SettledHeight
	network, issuer, retired := s.config.Keyring.Network(), state.ID(), state.RetiredLedgers()
	height := s.config.Engine.CommittedHeight()
	return newArchiveResponse(func() (api.SettlementResult, error) {
		wasCovered := archive.CoversOrder(q.meter, id)
		records, err := archive.FindOrderRecords(q.meter, network, issuer, id, height)
		if err != nil {
			return result, err
		}
		for _, itemIndex := range slices.Sorted(maps.Keys(records.OutputIDs)) {
			result.OutputIDs = append(result.OutputIDs, records.OutputIDs[itemIndex]...)
		}
		result.IsReturned = records.HasReturn || len(records.OutputIDs) > 0 && retired.Contains(records.Destination)
		result.IsPruned = !wasCovered || !archive.CoversOrder(q.meter, id)
		q.meter.needsOlderBlocks = result.IsPruned
		return result, nil
	}), err
}

func (s *Service) handleUnconfirmed(q request, parameters api.UnconfirmedQuery) (response, error) {
	if len(parameters.Outputs) > api.MaxConfirmationLookups {
		return response{}, newError(api.ErrorCode_INVALID, "output count is %d, expected at most %d", len(parameters.Outputs), api.MaxConfirmationLookups)
	}
	q.meter.addWork(len(parameters.Outputs), readCost)
	var issuers label.Set
	for _, output := range parameters.Outputs {
		issuers = issuers.Union(s.config.Ledger.GetPendingIssuers(output.ID, output.Transit))
	}
	return newJSONResponse(issuers), nil
}

func (s *Service) handleConfirmedInputs(q request, parameters api.ConfirmedInputsQuery) (response, error) {
	if len(parameters.Inputs) > api.MaxConfirmationLookups {
		return response{}, newError(api.ErrorCode_INVALID, "input count is %d, expected at most %d", len(parameters.Inputs), api.MaxConfirmationLookups)
	}
	q.meter.addWork(len(parameters.Inputs), readCost)
	isUnconfirmed := func(input api.InputVersion) bool {
		return !s.config.Ledger.WasExportedConfirmed(message.ReceiptVersion(input))
	}
	return newJSONResponse(!slices.ContainsFunc(parameters.Inputs, isUnconfirmed)), nil
}

func (s *Service) handleExportProof(q request, parameters api.ExportProofQuery) (response, error) {
	network := s.config.Keyring.Network()
	return response{build: func() ([]byte, error) {
		encoded, err := archive.ProveExport(q.meter, network, parameters.OrderID, parameters.Source)
		if encoded == nil && err == nil {
			return nil, newError(api.ErrorCode_NOT_FOUND, "the Export of order %v from ledger %d is not in the archive", parameters.OrderID, parameters.Source)
		}
		return encoded, attachCode(api.ErrorCode_UNAVAILABLE, err)
	}}, nil
}
