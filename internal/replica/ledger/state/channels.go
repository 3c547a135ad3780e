package state

import (
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

const channelSize = 3 * TimeSize

// Channel holds the times of the two channels between this ledger and a peer.
type Channel struct {
	// Clock is the highest send time of the batches applied from the peer, the last one at block time AppliedAt.
	Clock, AppliedAt receipt.Timestamp
	// TickAfter is the latest deadline exported to the peer, or 0 once a Tick has followed it.
	TickAfter receipt.Timestamp
}

// ModifyChannel returns the Channel of peer, which is stored at the end of the block.
func (s *State) ModifyChannel(peer label.LedgerID) *Channel {
	s.modifiedChannels.Add(peer)
	return &s.Channels[peer]
}

func (s *State) loadChannels() {
	clear(s.Channels[:])
	s.channels.Scan(0, func(key, value []byte) bool {
		reader := codec.NewReader(value)
		s.Channels[key[0]] = Channel{ReadTime(&reader), ReadTime(&reader), ReadTime(&reader)}
		return true
	})
}

func (s *State) flushChannels() {
	for peer := range s.modifiedChannels.All() {
		channel := &s.Channels[peer]
		s.channels.Put([]byte{byte(peer)}, AppendTime(AppendTime(AppendTime(make([]byte, 0, channelSize), channel.Clock), channel.AppliedAt), channel.TickAfter))
	}
	s.modifiedChannels = label.Set{}
}
