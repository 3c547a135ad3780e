package chaos

import (
	"slices"
	"sync"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// blockTracker follows the block of one breakpoint inside one replica, and selects
// the frames that would take it past its phase. It only ever drops frames, as a
// network may, so the replica's own behavior is unchanged.
type blockTracker struct {
	breakpoint
	observed  observation
	ownLedger label.LedgerID
	network   receipt.NetworkID

	// These hold the senders of the selected message kind, by how far the replica has taken their messages.
	receivedSenders, committedSenders label.Set
	executedSenders                   map[uint64]label.Set // by uncommitted height
	appendedHeight, executedHeight    uint64
	// syncedHeight is that of the last synced block, which a follower may sync before it executes it.
	syncedHeight   uint64
	hasCertificate bool
	// isSilent is set once this leader has reached a phase that a quorum must not reach. It then
	// sends its peers nothing, so they can complete only one more view change.
	isSilent bool
}

func (t *blockTracker) isTarget() bool { return t.ownLedger == t.Ledger }

func (t *blockTracker) isAboutOrder(author label.LedgerID, encoded []byte) bool {
	statement, err := transition.ParseStatement(t.network, author, encoded)
	return err == nil && statement.OrderID == t.OrderID
}

// hasSelectedMessage also selects a Settle in its short form.
func (t *blockTracker) hasSelectedMessage(author label.LedgerID, messages [][]byte) bool {
	return slices.ContainsFunc(messages, func(encoded []byte) bool {
		kind := wire.PeekKind(encoded)
		return (kind == t.Block.Message || (kind == message.KindSettleNotice && t.Block.Message == message.KindSettle)) && t.isAboutOrder(author, encoded)
	})
}

func (t *blockTracker) isSelectedRequest(encoded []byte) bool {
	request, err := message.ParseRequest(encoded)
	switch {
	case err != nil || request.Kind != t.Block.Request:
		return false
	case request.Kind == message.RequestCancel:
		return request.CancelledOrder.ComputeID(t.network) == t.OrderID
	}
	return request.ComputeID(t.network) == t.OrderID
}

// recordExecution may be called again for a height, if a view change replaces its block.
func (t *blockTracker) recordExecution(height uint64, requests []ledger.PreparedRequest, batches []ledger.PreparedBatch, output *trackedOutput) {
	t.executedHeight = height
	followsSelectedBlock := t.observed.Height > 0 && height > t.observed.Height
	if !t.isTarget() || t.observed.IsCommitted || followsSelectedBlock {
		return
	}
	senders := t.committedSenders.Union(t.executedSenders[height-1])
	for index := range batches {
		if batch := &batches[index]; t.hasSelectedMessage(batch.Sender, batch.Encoded) {
			senders.Add(batch.Sender)
		}
	}
	t.executedSenders[height] = senders
	var isSelected bool
	switch {
	case t.Block.Event != 0 || t.Block.SentMessage != 0:
		isSelected = output.hasSelectedOutput
	case t.Block.Message != 0:
		isSelected = senders.Len() >= t.Block.SenderCount
	default:
		isSelected = slices.ContainsFunc(requests, func(request ledger.PreparedRequest) bool { return t.isSelectedRequest(request.Encoded) })
	}
	t.observed.Height, t.observed.Receivers = 0, (label.Set{})
	if isSelected {
		t.observed.Height, t.observed.Receivers = height, output.receivers
	}
	t.observed.IsSynced = isSelected && t.syncedHeight >= height
}

func (t *blockTracker) recordSync() {
	t.syncedHeight = t.appendedHeight
	t.observed.IsSynced = t.observed.Height > 0 && t.syncedHeight >= t.observed.Height
}

func (t *blockTracker) recordCommit(height uint64) {
	t.committedSenders = t.committedSenders.Union(t.executedSenders[height])
	delete(t.executedSenders, height)
	if height == t.observed.Height {
		t.observed.IsCommitted, t.hasCertificate = true, true
	}
}

// filterRequests reports whether the replica gets batch.
func (t *blockTracker) filterRequests(batch *api.RequestBatch) bool {
	hasInput := t.isTarget() && slices.ContainsFunc(batch.Submits, func(submit *api.Submit) bool { return t.isSelectedRequest(submit.Request) })
	t.observed.HasInput = t.observed.HasInput || hasInput
	return !hasInput || t.Phase != phaseReceived
}

// filterDelivery reports whether the replica gets delivery.
func (t *blockTracker) filterDelivery(delivery *proof.Delivery) bool {
	sender, senders := delivery.Sender(), t.receivedSenders.Union(t.committedSenders)
	for _, batch := range delivery.Batches {
		if sender == t.Ledger && slices.ContainsFunc(batch.Messages, func(encoded []byte) bool { return t.isAboutOrder(sender, encoded) }) {
			t.observed.DeliveredHeight = max(t.observed.DeliveredHeight, delivery.Certified.Header.Height)
		}
		if t.isTarget() && t.hasSelectedMessage(sender, batch.Messages) {
			senders.Add(sender)
		}
	}
	if !senders.IsEmpty() && senders.Len() >= t.Block.SenderCount {
		t.observed.HasInput = true
		if t.Phase == phaseReceived {
			return false
		}
	}
	t.receivedSenders = senders
	return true
}

// filterIncomingFrame reports whether the replica gets frame.
func (t *blockTracker) filterIncomingFrame(frame []byte) bool {
	if frame[0] == replica.FrameDelivery {
		delivery, err := proof.ParseDelivery(frame[1:])
		return err != nil || t.filterDelivery(delivery)
	}
	if frame[0] == replica.FrameDetection {
		// The receivers' heads would give the followers the certificate.
		// Before the block, a replica may need these frames to confirm its clock.
		return t.observed.Height == 0 || t.Phase != phaseLeaderDelivered
	}
	if t.Phase == phaseProposed && t.isTarget() && t.isEarlyPrepare(frame) {
		return false
	}
	switch t.parseRoundFrame(frame).(type) {
	case *consensus.Prepare:
		return t.Phase != phaseProposed
	case *consensus.Vote:
		return t.Phase != phaseSynced
	}
	return true
}

// isEarlyPrepare reports whether frame is a prepare of a block that the leader has not executed, and that may be the selected one.
func (t *blockTracker) isEarlyPrepare(frame []byte) bool {
	if frame[0] != replica.FrameConsensus {
		return false
	}
	parsed, _ := consensus.ParseMessage(frame[1:]) // An honest replica has encoded it.
	prepare, isPrepare := parsed.(*consensus.Prepare)
	return isPrepare && prepare.Height > t.executedHeight
}

// filterOutgoingFrame reports whether frame leaves the replica.
func (t *blockTracker) filterOutgoingFrame(to proof.ReplicaID, frame []byte) bool {
	if to.Ledger != t.ownLedger {
		return t.mayDiscloseResults()
	}
	switch t.parseRoundFrame(frame).(type) {
	case *consensus.Lock:
		t.isSilent = t.isSilent || t.Phase == phaseLeaderSynced
	case *consensus.Commit:
		t.hasCertificate = true
		t.isSilent = t.isSilent || t.Phase == phaseCertified || t.Phase == phaseLeaderDelivered
	}
	return !t.isSilent
}

// mayDiscloseResults reports whether the replica may send to clients and other ledgers.
func (t *blockTracker) mayDiscloseResults() bool {
	return !t.hasCertificate || (t.Phase != phaseCertified && t.Phase != phaseCommitted)
}

// parseRoundFrame returns nil unless the replica has executed the block and frame is a consensus message of its round or a later one.
func (t *blockTracker) parseRoundFrame(frame []byte) consensus.Message {
	if t.observed.Height == 0 || frame[0] != replica.FrameConsensus {
		return nil
	}
	parsed, _ := consensus.ParseMessage(frame[1:]) // An honest replica has encoded it.
	var height uint64
	switch round := parsed.(type) {
	case *consensus.Prepare:
		height = round.Height
	case *consensus.Lock:
		height = round.Height
	case *consensus.Vote:
		height = round.Height
	case *consensus.Commit:
		height = round.Header.Height
	}
	if height < t.observed.Height {
		return nil
	}
	return parsed
}

// trackerSlot holds the blockTracker of a replica's current breakpoint, if any, and
// keeps its observation file up to date. It is safe for concurrent use.
type trackerSlot struct {
	ledger  label.LedgerID
	network receipt.NetworkID
	path    string
	// stopReplica receives the error of a write to path.
	stopReplica func(error)

	mutex   sync.Mutex
	tracker *blockTracker
	saved   observation
}

// setBreakpoint removes the tracker if point is nil.
func (s *trackerSlot) setBreakpoint(point *breakpoint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if point == nil {
		s.tracker = nil
	} else if s.tracker == nil || s.tracker.breakpoint != *point {
		s.tracker = &blockTracker{
			breakpoint: *point, observed: observation{OrderID: point.OrderID}, ownLedger: s.ledger, network: s.network, executedSenders: map[uint64]label.Set{},
		}
		s.saved = s.tracker.observed
	}
}

// updateTracker calls update if a breakpoint is set.
func (s *trackerSlot) updateTracker(update func(*blockTracker)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.tracker != nil {
		update(s.tracker)
		s.saveObservation()
	}
}

// applyFilter returns the result of filter, or true if no breakpoint is set.
func (s *trackerSlot) applyFilter(filter func(*blockTracker) bool) bool {
	isAllowed := true
	s.updateTracker(func(tracker *blockTracker) { isAllowed = filter(tracker) })
	return isAllowed
}

func (s *trackerSlot) saveObservation() {
	if s.tracker.observed == s.saved {
		return
	}
	s.saved = s.tracker.observed
	if err := writeJSONFile(s.path, s.saved); err != nil {
		s.stopReplica(err)
	}
}
