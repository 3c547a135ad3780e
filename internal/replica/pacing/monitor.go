package pacing

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/mempool"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// deliveryQuotaBytes of new channel messages count as one quota.
	deliveryQuotaBytes = blockdata.MaxDeliveryBytes / 4
	// channelTurnDuration is how long the turn of a channel with a full delivery
	// postpones the censorship timeout of the channels that wait for theirs.
	channelTurnDuration = 125 * time.Millisecond
)

// Requests are the pending requests, as mempool.Pool holds them.
type Requests interface {
	OldestPendingTime() clock.Instant
	HasBacklog() bool
	CountCommittedQuotas() float64
}

// Deliveries are the pending deliveries, as channel.Endpoint holds them.
type Deliveries interface {
	OldestPending() (since clock.Instant, found bool)
	HasSlowPeer() bool
	SelectDeliveries(maxBytes int) []*proof.Delivery
	MeasureNewMessages(deliveries []*proof.Delivery) []int
}

// MonitorConfig is what NewMonitor needs.
type MonitorConfig struct {
	Requests   Requests
	Deliveries Deliveries
	IsLeader   func() bool
	// FullDeliveryBytes is channel.Options.DeliveryBytes.
	FullDeliveryBytes int
}

// Monitor measures the leader's progress. It counts only inputs that this replica holds or that
// another ledger has certified for the first time, so padding a block gains the leader nothing.
type Monitor struct {
	config MonitorConfig
	turns  channelTurns
}

// NewMonitor returns a Monitor that has seen no block.
func NewMonitor(config MonitorConfig) *Monitor {
	return &Monitor{config: config, turns: channelTurns{}}
}

// channelTurn is the last block with new messages of one channel.
type channelTurn struct {
	committedAt clock.Instant
	duration    time.Duration
}

// channelTurns is indexed by sender.
type channelTurns map[label.LedgerID]channelTurn

// sumSince counts each channel once: an honest leader serves no channel in two
// blocks while one that has waited longer gets no turn.
func (turns channelTurns) sumSince(since clock.Instant) (total time.Duration) {
	for _, turn := range turns {
		if turn.committedAt > since {
			total += turn.duration
		}
	}
	return total
}

// OldestPendingTime returns since when an input has waited for the leader, or clock.Never.
func (m *Monitor) OldestPendingTime() clock.Instant {
	since, found := m.config.Deliveries.OldestPending()
	if found {
		since = since.Add(m.turns.sumSince(since))
	}
	return min(since, m.config.Requests.OldestPendingTime())
}

// RecordBlock returns consensus.Progress.QuotaCount for a block that is about to be committed.
func (m *Monitor) RecordBlock(now clock.Instant, deliveries []*proof.Delivery) float64 {
	quotaCount := float64(mempool.BacklogQuotaCount)
	if m.config.Requests.HasBacklog() {
		quotaCount = min(quotaCount, m.config.Requests.CountCommittedQuotas())
	}
	if m.isTimingDeliveries() {
		newBytes := m.recordChannelTurns(now, deliveries)
		if m.hasDeliveryBacklog() {
			quotaCount = min(quotaCount, float64(newBytes)/deliveryQuotaBytes)
		}
	}
	return quotaCount
}

// HasBacklog reports whether a follower holds enough input to expect full blocks.
func (m *Monitor) HasBacklog() bool { return m.config.Requests.HasBacklog() || m.hasDeliveryBacklog() }

func (m *Monitor) recordChannelTurns(now clock.Instant, deliveries []*proof.Delivery) (newBytes int) {
	fullBytes := m.config.FullDeliveryBytes
	var senders label.Set
	for index, size := range m.config.Deliveries.MeasureNewMessages(deliveries) {
		if sender := deliveries[index].Sender(); size > 0 && !senders.Contains(sender) {
			senders.Add(sender)
			m.turns[sender] = channelTurn{now, channelTurnDuration * time.Duration(min(size, fullBytes)) / time.Duration(fullBytes)}
		}
		newBytes += size
	}
	return newBytes
}

func (m *Monitor) isTimingDeliveries() bool {
	_, isPending := m.config.Deliveries.OldestPending()
	return isPending && !m.config.IsLeader()
}

func (m *Monitor) hasDeliveryBacklog() bool {
	if !m.isTimingDeliveries() || m.config.Deliveries.HasSlowPeer() {
		return false
	}
	pendingBytes := 0
	for _, size := range m.config.Deliveries.MeasureNewMessages(m.config.Deliveries.SelectDeliveries(blockdata.MaxDeliveryBytes)) {
		pendingBytes += size
	}
	return pendingBytes >= mempool.BacklogQuotaCount*deliveryQuotaBytes
}
