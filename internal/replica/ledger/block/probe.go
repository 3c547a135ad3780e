package block

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

const (
	// SilenceTimeout is how long a dispute waits for a channel that delivers
	// neither the reply to a Probe nor a backlog. It covers a ledger's restart.
	SilenceTimeout = time.Minute
	// BacklogTimeout is how long a dispute waits in all, since a liar can imitate a backlog.
	BacklogTimeout = 5 * time.Minute
)

// Each peer has two counters in state.SettingProbes: the heights of this ledger's last Probe, and of the last one answered.
func getSentIndex(peer label.LedgerID) int    { return 2 * int(peer) }
func getRepliedIndex(peer label.LedgerID) int { return 2*int(peer) + 1 }

// GetRepliedHeight returns the height of the last Probe that peer has answered. Channels are FIFO, so peer has applied
// all that this ledger sent before that block, and this ledger all that peer sent before the reply.
func (c *Context) GetRepliedHeight(peer label.LedgerID) uint64 {
	return c.GetCounter(state.SettingProbes, getRepliedIndex(peer))
}

// MaybeSendProbe sends peer a Probe, unless the block at minHeight or a later one has.
func (c *Context) MaybeSendProbe(peer label.LedgerID, minHeight uint64, urgent bool) {
	if c.GetCounter(state.SettingProbes, getSentIndex(peer)) < minHeight && c.Known.Contains(peer) {
		c.PutCounter(state.SettingProbes, getSentIndex(peer), c.Block.Height)
		c.SendMessage(peer, &message.Message{Kind: message.KindProbe, Height: c.Block.Height}, urgent)
	}
}

// HandleProbe answers a peer's Probe.
func (c *Context) HandleProbe(probe *Message) {
	c.SendMessage(probe.Author, &message.Message{Kind: message.KindProbeReply, Height: probe.Height}, true)
}

// HandleProbeReply records the answer to a Probe that this ledger has sent.
func (c *Context) HandleProbeReply(reply *Message) {
	if c.GetRepliedHeight(reply.Author) < reply.Height && reply.Height <= c.GetCounter(state.SettingProbes, getSentIndex(reply.Author)) {
		c.PutCounter(state.SettingProbes, getRepliedIndex(reply.Author), reply.Height)
	}
}
