package chaos

import (
	"fmt"
	"path/filepath"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// phase is how far a ledger has taken one block.
type phase string

const (
	// phaseUnsubmitted: the client has not sent the order.
	phaseUnsubmitted phase = "unsubmitted"
	// phaseReceived: the block's input has reached a replica, and is in no block.
	phaseReceived phase = "received"
	// phaseProposed: a quorum has executed the block, and no replica has synced it.
	phaseProposed phase = "proposed"
	// phaseLeaderSynced: less than a quorum has synced it.
	phaseLeaderSynced phase = "leader_synced"
	// phaseSynced: a quorum has synced it, and no certificate exists.
	phaseSynced phase = "synced"
	// phaseCertified: less than a quorum has committed it, and nobody outside the ledger knows.
	phaseCertified phase = "certified"
	// phaseLeaderDelivered: less than a quorum has committed it, and the other ledgers have its messages.
	phaseLeaderDelivered phase = "leader_delivered"
	// phaseCommitted: a quorum has committed it, and nobody outside the ledger knows.
	phaseCommitted phase = "committed"
	// phaseDelivered: a quorum has committed it, and the other ledgers have its messages.
	phaseDelivered phase = "delivered"
)

// blockSelector identifies the first block in which a ledger acts on an order in one way: by its output
// if one is set, and otherwise by its input. The input is also what phaseReceived holds back.
type blockSelector struct {
	// The input is a Request for the order, or the messages of one kind from SenderCount ledgers.
	Request     message.RequestKind `json:"request,omitempty"`
	Message     message.Kind        `json:"message,omitempty"`
	SenderCount int                 `json:"sender_count,omitempty"`
	// The output is an event or a message about the order.
	Event       message.EventKind `json:"event,omitempty"`
	SentMessage message.Kind      `json:"sent_message,omitempty"`
}

func (s blockSelector) hasInput() bool { return s.Request != 0 || s.Message != 0 }

// breakpoint holds one block of one ledger in a phase until it is removed.
type breakpoint struct {
	OrderID receipt.OrderID `json:"order_id"`
	Ledger  label.LedgerID  `json:"ledger"`
	Block   blockSelector   `json:"block"`
	Phase   phase           `json:"phase"`
}

// observation is what one replica has seen of a breakpoint's block.
type observation struct {
	// OrderID tells the observation from that of an earlier breakpoint.
	OrderID receipt.OrderID `json:"order_id"`

	// A replica of the breakpoint's ledger sets these.
	HasInput bool `json:"input,omitempty"`
	// Height is zero until the replica has executed the block.
	Height      uint64 `json:"height,omitempty"`
	IsSynced    bool   `json:"synced,omitempty"`
	IsCommitted bool   `json:"committed,omitempty"`
	// Receivers are the ledgers to which the block sends a message about the order.
	Receivers label.Set `json:"receivers,omitzero"`

	// DeliveredHeight is, at any other ledger, the highest header under which
	// the breakpoint's ledger has delivered a message about the order.
	DeliveredHeight uint64 `json:"delivered_height,omitempty"`
}

func getObservationPath(configPath string) string {
	return filepath.Join(filepath.Dir(configPath), "observation.json")
}

// blockProgress sums the observations of all replicas.
type blockProgress struct {
	// These count replicas of the breakpoint's ledger.
	ReceivedCount  int `json:"received_count"`
	ExecutedCount  int `json:"executed_count"`
	SyncedCount    int `json:"synced_count"`
	CommittedCount int `json:"committed_count"`
	// DeliveredTo is the subset of Receivers that has the block's messages.
	Receivers   label.Set `json:"receivers"`
	DeliveredTo label.Set `json:"delivered_to"`
}

func (p blockProgress) String() string {
	return fmt.Sprintf("executed by %d, synced by %d, committed by %d, delivered to %d of %d ledgers",
		p.ExecutedCount, p.SyncedCount, p.CommittedCount, p.DeliveredTo.Len(), p.Receivers.Len())
}

// isInPhase reports whether the block has reached expected and has not passed it.
func (p blockProgress) isInPhase(expected phase) bool {
	isMinority := func(count int) bool { return count > 0 && count < proof.QuorumSize }
	isDelivered := !p.Receivers.IsEmpty() && p.DeliveredTo == p.Receivers
	return map[phase]bool{
		phaseUnsubmitted:     p.ReceivedCount == 0 && p.ExecutedCount == 0,
		phaseReceived:        p.ReceivedCount > 0 && p.ExecutedCount == 0,
		phaseProposed:        p.ExecutedCount >= proof.QuorumSize && p.SyncedCount == 0,
		phaseLeaderSynced:    isMinority(p.SyncedCount) && p.CommittedCount == 0,
		phaseSynced:          p.SyncedCount >= proof.QuorumSize && p.CommittedCount == 0,
		phaseCertified:       isMinority(p.CommittedCount) && p.DeliveredTo.IsEmpty(),
		phaseLeaderDelivered: isMinority(p.CommittedCount) && isDelivered,
		phaseCommitted:       p.CommittedCount >= proof.QuorumSize && p.DeliveredTo.IsEmpty(),
		phaseDelivered:       p.CommittedCount >= proof.QuorumSize && isDelivered,
	}[expected]
}

// readProgress reads the replicas' observation files, which outlast a kill.
func (c *Cluster) readProgress(point *breakpoint) (progress blockProgress, err error) {
	var height uint64
	var deliveredHeights [label.MaxLedgers]uint64
	for _, current := range c.processes {
		var observed observation
		if err := readJSONFile(getObservationPath(c.ConfigPath(current.id)), &observed); err != nil {
			return progress, err
		}
		if observed.OrderID != point.OrderID {
			continue
		}
		for count, isSet := range map[*int]bool{
			&progress.ReceivedCount: observed.HasInput, &progress.ExecutedCount: observed.Height > 0,
			&progress.SyncedCount: observed.IsSynced, &progress.CommittedCount: observed.IsCommitted,
		} {
			if isSet {
				*count++
			}
		}
		height, progress.Receivers = max(height, observed.Height), progress.Receivers.Union(observed.Receivers)
		deliveredHeights[current.id.Ledger] = max(deliveredHeights[current.id.Ledger], observed.DeliveredHeight)
	}
	for receiver := range progress.Receivers.All() {
		if deliveredHeights[receiver] >= height {
			progress.DeliveredTo.Add(receiver)
		}
	}
	return progress, nil
}

// checkPhase fails unless the block of point is in its phase.
func (c *Cluster) checkPhase(point *breakpoint) (blockProgress, error) {
	progress, err := c.readProgress(point)
	if err == nil && !progress.isInPhase(point.Phase) {
		err = fmt.Errorf("the block is not in phase %s: received by %d replicas, %v", point.Phase, progress.ReceivedCount, progress)
	}
	return progress, err
}
