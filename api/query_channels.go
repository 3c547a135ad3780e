package api

import "github.com/tevora-clearing/tessera/label"

// QueryChannels takes no body and returns a ChannelsResult as JSON, to any client.
const QueryChannels = "channels"

// ChannelsResult is the committed position of a ledger's channels. The slices are indexed by peer, and a missing element is 0.
type ChannelsResult struct {
	Height uint64 `json:"height"`
	// SentCounts and AppliedCounts count batches. AppliedCounts is 0 for a peer in Retired, whose batches are ignored.
	SentCounts    []uint64 `json:"sent"`
	AppliedCounts []uint64 `json:"applied"`
	// AcknowledgedHeights holds the height up to which the peer has acknowledged all batches.
	AcknowledgedHeights []uint64  `json:"acknowledged"`
	Retired             label.Set `json:"retired"`
}
