package query

import "github.com/tevora-clearing/tessera/api"

func (s *Service) handleSuspects(request) (response, error) {
	state := s.config.Ledger
	return newJSONResponse(api.SuspectsResult{
		Suspects: api.Suspects{Faulty: state.FaultyLedgers(), Disputed: state.DisputedLedgers()}, OpenedHeights: state.ListOverdueOpenedHeights(),
	}), nil
}
