package query

import (
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// registryPageRecords bounds the records that one query scans, which takes a few milliseconds.
const registryPageRecords = 256 * scanStepSize

func (s *Service) handleRetirementProgress(_ request, retired label.Set) (response, error) {
	ledger := s.config.Ledger
	return newJSONResponse(reclaim.Progress{Seals: ledger.Seals(), IsResolving: ledger.IsResolvingRetirements() || ledger.HasParkedExport(retired)}), nil
}

// handleStranded ends a page at a slot that depends only on the stranded entries, so that replicas at different heights agree.
func (s *Service) handleStranded(q request, parameters reclaim.StrandedQuery) (response, error) {
	err := s.checkHeight(parameters.MinHeight)
	if err != nil {
		return response{}, err
	}
	var states []byte
	addState := func(state *receipt.State) { states = state.AppendTo(states) }
	slot := parameters.StartSlot
	for slot-parameters.StartSlot < registryPageRecords && len(states) < auditquery.PageBytes {
		q.meter.addWork(scanStepSize, recordCost)
		if isLastRange := s.config.Ledger.ScanStranded(parameters.Retired, slot, slot+scanStepSize, addState); isLastRange {
			slot = 0
			break
		}
		slot += scanStepSize
	}
	return response{build: func() ([]byte, error) { return reclaim.EncodeStrandedPage(slot, states), nil }}, nil
}

func (s *Service) handleUnresolved(q request, parameters reclaim.UnresolvedQuery) (response, error) {
	page, recordCount := s.config.Ledger.ListUnresolved(parameters, registryPageRecords, auditquery.PageBytes)
	q.meter.addWork(recordCount, recordCost)
	return newJSONResponse(page), nil
}

func (s *Service) handleUnlocated(q request, startSlot uint64) (response, error) {
	var page reclaim.UnlocatedPage
	addDigest := func(digest receipt.Digest) { page.Digests = append(page.Digests, digest) }
	q.meter.addWork(registryPageRecords, recordCost)
	if isLastRange := s.config.Ledger.ScanUnlocatedDigests(startSlot, startSlot+registryPageRecords, addDigest); !isLastRange {
		page.NextSlot = startSlot + registryPageRecords
	}
	return newJSONResponse(page), nil
}
