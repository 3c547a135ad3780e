package legacy

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

const probeStateSize = 16

// probeState holds the heights of this ledger's last Probe to a peer, and of the last
// one answered. Channels are FIFO, so all that the peer sent before the latter is applied.
type probeState struct{ sentHeight, repliedHeight uint64 }

func (l *Ledger) getProbeState(peer label.LedgerID) probeState {
	states, offset := l.getSetting(settingProbes), int(peer)*probeStateSize
	if offset >= len(states) {
		return probeState{}
	}
	return probeState{binary.BigEndian.Uint64(states[offset:]), binary.BigEndian.Uint64(states[offset+8:])}
}

func (l *Ledger) putProbeState(peer label.LedgerID, state probeState) {
	previous, offset := l.getSetting(settingProbes), int(peer)*probeStateSize
	states := make([]byte, max(len(previous), offset+probeStateSize))
	copy(states, previous)
	binary.BigEndian.PutUint64(states[offset:], state.sentHeight)
	binary.BigEndian.PutUint64(states[offset+8:], state.repliedHeight)
	l.settings.Put([]byte{settingProbes}, states)
}

// maybeSendProbe sends peer a Probe, unless the block at minHeight or a later one has.
func (l *Ledger) maybeSendProbe(peer label.LedgerID, minHeight uint64) {
	if state := l.getProbeState(peer); state.sentHeight < minHeight && l.knownLedgers.Contains(peer) {
		state.sentHeight = l.block.Height
		l.putProbeState(peer, state)
		l.sendMessage(peer, &message.Message{Kind: message.KindProbe, Height: l.block.Height}, true)
	}
}

func (l *Ledger) handleProbe(probe *preparedMessage) {
	if l.rulesVersion >= rulesWithProbes {
		l.sendMessage(probe.Author, &message.Message{Kind: message.KindProbeReply, Height: probe.Height}, true)
	}
}

func (l *Ledger) handleProbeReply(reply *preparedMessage) {
	if state := l.getProbeState(reply.Author); state.repliedHeight < reply.Height && reply.Height <= state.sentHeight {
		state.repliedHeight = reply.Height
		l.putProbeState(reply.Author, state)
	}
}
