package query

import (
	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
)

func (s *Service) handleSuspects(request) (response, error) {
	state := s.config.Ledger
	answered := map[label.LedgerID]api.AnsweredChallenge{}
	for _, answer := range state.ListLateAnswers() {
		answered[answer.Exporter] = api.AnsweredChallenge{OpenedHeight: answer.OpenedHeight, AnswerHeight: answer.AnswerHeight}
	}
	return newJSONResponse(api.SuspectsResult{
		Suspects: api.Suspects{Faulty: state.FaultyLedgers(), Disputed: state.DisputedLedgers()}, OpenedHeights: state.ListOverdueOpenedHeights(),
		Answered: answered,
	}), nil
}
