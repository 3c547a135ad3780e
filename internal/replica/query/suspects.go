package query

import "github.com/tevora-clearing/tessera/api"

func (s *Service) handleSuspects(request) (response, error) {
	return newJSONResponse(api.Suspects{Faulty: s.config.Ledger.FaultyLedgers(), Disputed: s.config.Ledger.DisputedLedgers()}), nil
}
