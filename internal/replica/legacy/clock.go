package legacy

import (
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const channelStateSize = 3 * timeSize

// channelState holds the times of the two channels between this ledger and a peer.
type channelState struct {
	// clock is the highest send time of the batches applied from the peer, the last one at block time appliedAt.
	clock, appliedAt receipt.Timestamp
	// tickAfter is the latest deadline exported to the peer, or 0 once a Tick has followed it.
	tickAfter receipt.Timestamp
}

func (l *Ledger) advanceChannelClock(sender label.LedgerID, sendTime receipt.Timestamp) {
	state := &l.channelStates[sender]
	state.clock, state.appliedAt = max(state.clock, sendTime), l.block.Time
	l.modifiedChannels.Add(sender)
}

// scheduleTick makes the destination's channel clock pass deadline, so that it
// can prune its decision. The clock of the channel to oneself is the block time.
func (l *Ledger) scheduleTick(destination label.LedgerID, deadline receipt.Timestamp) {
	state := &l.channelStates[destination]
	if destination == l.id || deadline <= state.tickAfter {
		return
	}
	if state.tickAfter == 0 {
		l.retention.addTimer(deadline, timerTick, []byte{byte(destination)})
	}
	state.tickAfter = deadline
	l.modifiedChannels.Add(destination)
}

func (l *Ledger) maybeSendTick(destination label.LedgerID) {
	state := &l.channelStates[destination]
	if l.block.Time <= state.tickAfter {
		l.retention.addTimer(state.tickAfter, timerTick, []byte{byte(destination)})
		return
	}
	state.tickAfter = 0
	l.modifiedChannels.Add(destination)
	l.sendMessage(destination, &message.Message{Kind: message.KindTick}, false)
}

func (l *Ledger) loadChannels() {
	clear(l.channelStates[:])
	l.channels.Scan(0, func(key, value []byte) bool {
		reader := codec.NewReader(value)
		l.channelStates[key[0]] = channelState{readTime(&reader), readTime(&reader), readTime(&reader)}
		return true
	})
}

func (l *Ledger) flushChannels() {
	for peer := range l.modifiedChannels.All() {
		state := &l.channelStates[peer]
		l.valueBuffer = appendTime(appendTime(appendTime(l.valueBuffer[:0], state.clock), state.appliedAt), state.tickAfter)
		l.channels.Put([]byte{byte(peer)}, l.valueBuffer)
	}
	l.modifiedChannels = label.Set{}
}
