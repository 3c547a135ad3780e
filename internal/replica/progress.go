package replica

import (
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// A follower judges the leader only by inputs that it holds or that another ledger
// has certified for the first time, so padding a block gains the leader nothing here.
const (
	// backlogShareCount shares of pending input are a backlog, and are the most that one block counts for.
	backlogShareCount = 2
	// deliveryShareBytes of new channel messages are one share.
	deliveryShareBytes = maxBlockDeliveryBytes / 4
	// channelTurnDuration is how long the turn of a channel with a full delivery
	// postpones the censorship timeout of the channels that wait for theirs.
	channelTurnDuration = 125 * time.Millisecond
)

// channelTurn is the last block with new messages of one channel.
type channelTurn struct {
	committedAt receipt.Timestamp
	duration    time.Duration
}

// channelTurns is indexed by sender.
type channelTurns map[label.LedgerID]channelTurn

// sumSince counts each channel once: an honest leader serves no channel in two
// blocks while one that has waited longer gets no turn.
func (turns channelTurns) sumSince(since receipt.Timestamp) (total time.Duration) {
	for _, turn := range turns {
		if turn.committedAt > since {
			total += turn.duration
		}
	}
	return total
}

// measureProgress returns consensus.Progress.ShareCount for a block that is about to be committed.
func (r *Replica) measureProgress(inputs *blockInputs) float64 {
	shareCount := float64(backlogShareCount)
	if r.hasRequestBacklog() {
		cost := 0
		for _, request := range r.getForwardWindow() {
			if request.isCommitted {
				cost += request.computeShareCost()
			}
		}
		shareCount = min(shareCount, float64(cost)/followerShareCost)
	}
	if r.isTimingDeliveries() {
		if newBytes := r.recordChannelTurns(inputs.deliveries); r.hasDeliveryBacklog() {
			shareCount = min(shareCount, float64(newBytes)/deliveryShareBytes)
		}
	}
	return shareCount
}

func (r *Replica) recordChannelTurns(deliveries []*proof.Delivery) (newBytes int) {
	if r.channelTurns == nil {
		r.channelTurns = channelTurns{}
	}
	fullBytes := r.config.Options.Channel.DeliveryBytes
	var senders label.Set
	for index, size := range r.endpoint.MeasureNewMessages(deliveries) {
		if sender := deliveries[index].Sender(); size > 0 && !senders.Contains(sender) {
			senders.Add(sender)
			r.channelTurns[sender] = channelTurn{r.now, channelTurnDuration * time.Duration(min(size, fullBytes)) / time.Duration(fullBytes)}
		}
		newBytes += size
	}
	return newBytes
}

func (r *Replica) hasRequestBacklog() bool {
	return !r.core.IsLeader() && len(r.getForwardWindow()) < len(r.pool.queue)
}

func (r *Replica) isTimingDeliveries() bool {
	_, isPending := r.endpoint.OldestPending()
	return isPending && !r.core.IsLeader()
}

func (r *Replica) hasDeliveryBacklog() bool {
	if !r.isTimingDeliveries() || r.endpoint.HasSlowPeer() {
		return false
	}
	pendingBytes := 0
	for _, size := range r.endpoint.MeasureNewMessages(r.endpoint.SelectDeliveries(maxBlockDeliveryBytes)) {
		pendingBytes += size
	}
	return pendingBytes >= backlogShareCount*deliveryShareBytes
}
