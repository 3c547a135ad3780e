package query

import (
	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
)

func (s *Service) handleChannels(request) (response, error) {
	result := api.ChannelsResult{Retired: s.config.Ledger.RetiredLedgers()}
	height, positions := s.config.Channels.ListPositions()
	result.Height = height
	for peer, position := range positions {
		if result.Retired.Contains(label.LedgerID(peer)) {
			position.ReceivedCount = 0
		}
		result.SentCounts = append(result.SentCounts, position.SentCount)
		result.AppliedCounts = append(result.AppliedCounts, position.ReceivedCount)
		result.AcknowledgedHeights = append(result.AcknowledgedHeights, position.AcknowledgedHeight)
	}
	return newJSONResponse(result), nil
}
