package query

import (
	"github.com/tevora-clearing/tessera/api"
)

func (s *Service) handleChannels(request) (response, error) {
	result := api.ChannelsResult{Retired: s.config.Ledger.RetiredLedgers()}
	height, positions := s.config.Channels.ListPositions()
	result.Height = height
	for _, position := range positions {
		result.AcknowledgedHeights = append(result.AcknowledgedHeights, position.AcknowledgedHeight)
	}
	return newJSONResponse(result), nil
}
