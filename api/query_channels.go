package api

import "github.com/tevora-clearing/tessera/label"

// QueryChannels takes no body and returns a ChannelsResult as JSON, to any client.
const QueryChannels = "channels"

// ChannelsResult is the committed position of a ledger's channels.
type ChannelsResult struct {
	Height uint64 `json:"height"`
	// AcknowledgedHeights holds, by peer, the height up to which it has acknowledged all batches. A missing element is 0.
	AcknowledgedHeights []uint64  `json:"acknowledged"`
	Retired             label.Set `json:"retired"`
}
