package sim

import (
	"cmp"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// chain is everything that any replica of one ledger has ever committed.
type chain struct {
	headers []proof.Header
	events  []message.Event
	// eventTimes holds the block time of each of events.
	eventTimes []receipt.Timestamp
}

type snapshotPosition struct {
	ledger label.LedgerID
	height uint64
}

type signaturePosition struct {
	signer       proof.ReplicaID
	messageKind  byte
	view, height uint64
}

// Height returns the highest height that a replica of ledger has committed.
func (s *Simulation) Height(ledger label.LedgerID) uint64 {
	return uint64(len(s.chains[ledger].headers))
}

// Events returns the events of all committed blocks of an honest ledger.
func (s *Simulation) Events(ledger label.LedgerID) []message.Event { return s.chains[ledger].events }

func (s *Simulation) hasEvent(ledger label.LedgerID, id receipt.OrderID) bool {
	return slices.ContainsFunc(s.Events(ledger), func(event message.Event) bool { return event.ID == id })
}

// observeNode checks the blocks that node has committed since the last call.
func (s *Simulation) observeNode(node *Node) {
	if s.Dishonest.Contains(node.ID.Ledger) {
		return
	}
	s.observeSnapshot(node)
	// A snapshot skips the heights below the first.
	firstHeight, _ := node.store.FirstHeight()
	for height := max(node.observedHeight+1, firstHeight); height <= node.store.CommittedHeight(); height++ {
		encodedHeader, encodedEvents, err := node.store.ReadCommit(height)
		if err != nil {
			if node.store.Err() == nil && !node.HasLostData {
				s.Failf("replica %s cannot read its commit at height %d: %v", node, height, err)
			}
			return
		}
		node.observedHeight = height
		s.observeCommit(node, encodedHeader, encodedEvents)
	}
}

// observeSnapshot checks that all snapshots of one height are identical.
func (s *Simulation) observeSnapshot(node *Node) {
	height := node.store.SnapshotHeight()
	if height == node.observedSnapshotHeight || height == 0 {
		return
	}
	node.observedSnapshotHeight = height
	reader, err := node.store.OpenSnapshot(height)
	if err != nil {
		if node.store.Err() == nil && !node.HasLostData {
			s.Failf("replica %s cannot open its snapshot at height %d: %v", node, height, err)
		}
		return
	}
	position, digest := snapshotPosition{node.ID.Ledger, height}, reader.Snapshot().Digest()
	if known, found := s.snapshots[position]; found && known != digest {
		s.Failf("the snapshot of replica %s at height %d differs from another replica's", node, height)
	}
	s.snapshots[position] = digest
	s.Coverage["node.SnapshotsCompared"]++
	if err := reader.Close(); err != nil {
		s.Failf("replica %s cannot close its snapshot at height %d: %v", node, height, err)
	}
}

func (s *Simulation) observeCommit(node *Node, encodedHeader, encodedEvents []byte) {
	certified, err := proof.ParseCertifiedHeader(encodedHeader)
	known, header, height := &s.chains[node.ID.Ledger], certified.Header, s.Height(node.ID.Ledger)
	switch {
	case err != nil || header.Height != node.observedHeight || header.Height > height+1:
		s.Failf("replica %s has a header of height %d at height %d: %v", node, header.Height, node.observedHeight, err)
	case header.Height <= height:
		if header != known.headers[header.Height-1] {
			s.Failf("fork: replica %s committed a second block at height %d", node, header.Height)
		}
	case height > 0 && (header.Parent != known.headers[height-1].Hash() || header.Time < known.headers[height-1].Time):
		s.Failf("replica %s committed height %d with a wrong parent or an earlier time", node, header.Height)
	default:
		s.Tracef("%s commits height %d in view %d", node, header.Height, certified.Certificate.View)
		known.headers = append(known.headers, header)
		s.observeEvents(node.ID.Ledger, header.Time, encodedEvents)
		known.eventTimes = append(known.eventTimes, slices.Repeat([]receipt.Timestamp{header.Time}, len(known.events)-len(known.eventTimes))...)
	}
}

func (s *Simulation) observeEvents(ledger label.LedgerID, now receipt.Timestamp, encodedEvents []byte) {
	for reader := codec.NewReader(encodedEvents); reader.Len() > 0; {
		event, err := message.ParseEvent(reader.ReadBytes())
		if err != nil {
			s.Failf("ledger %d committed a malformed event: %v", ledger, err)
		}
		if event.Kind == message.EventLedgerFaulty && !s.Dishonest.Union(s.retired).Contains(event.Ledger) {
			s.Failf("ledger %d committed evidence against honest ledger %d", ledger, event.Ledger)
		}
		if event.Kind == message.EventLedgerFaulty && event.Ledger != ledger {
			s.faulty.Add(event.Ledger)
		}
		s.requireNoError(s.outcomes.ObserveEvent(ledger, now, &event))
		s.Tracef("  event %s %x", event.Kind, event.ID[8:12])
		s.chains[ledger].events = append(s.chains[ledger].events, event)
	}
}

// observeFrame checks that an honest replica signs once per round, and that it
// recovers only after the loss of synced data.
func (s *Simulation) observeFrame(node *Node, frame []byte) {
	if frame[0] != replica.FrameConsensus || node.IsFaulty || s.Dishonest.Contains(node.ID.Ledger) {
		return
	}
	sent, err := consensus.ParseMessage(frame[1:])
	if err != nil {
		s.Failf("replica %s sent a malformed message: %v", node, err)
	}
	var signed consensus.RoundSignature
	switch sent := sent.(type) {
	case *consensus.Prepare:
		signed = sent.RoundSignature
		s.checkPrepareIsOfOneProcess(node, signed)
	case *consensus.Vote:
		signed = sent.RoundSignature
	case *consensus.Proposal:
		s.checkProposalHasHighestLock(node, sent)
		signed = consensus.RoundSignature{View: sent.View, Height: sent.Block.Height, Signature: node.Signer.Sign(sent.Block.Hash())}
	default:
		status, isStatus := sent.(*consensus.Status)
		if isStatus && status.Recovering && !node.HasLostData {
			// A retired key sets the flag too. While a repair ends, node.Status still describes the previous Core.
			s.Schedule(0, node.checkRecoveryHasCause)
		}
		return
	}
	if node.HasLostData && node.Status().Recovering {
		s.Failf("replica %s signed a %T message while it is recovering", node, sent)
	}
	position := signaturePosition{node.ID, frame[1], signed.View, signed.Height}
	if known, found := s.signatures[position]; found && known != signed.Signature {
		s.Failf("replica %s signed conflicting %T messages in view %d at height %d", node, sent, signed.View, signed.Height)
	}
	s.signatures[position] = signed.Signature
}

// checkPrepareIsOfOneProcess fails even for the same block, because a restarted replica cannot know which one it has prepared.
func (s *Simulation) checkPrepareIsOfOneProcess(node *Node, signed consensus.RoundSignature) {
	position := signaturePosition{node.ID, 0, signed.View, signed.Height}
	if startCount, found := s.preparingStarts[position]; found && startCount != node.startCount && !node.HasLostData {
		s.Failf("replica %s prepared height %d in view %d both before and after a restart", node, signed.Height, signed.View)
	}
	s.preparingStarts[position] = node.startCount
}

func (s *Simulation) checkProposalHasHighestLock(node *Node, proposal *consensus.Proposal) {
	var view, height uint64
	var blockHash proof.Hash
	for _, report := range proposal.Reports {
		if lock := report.Lock; lock != nil && cmp.Or(cmp.Compare(lock.View(), view), cmp.Compare(lock.Height, height)) > 0 {
			view, height, blockHash = lock.View(), lock.Height, lock.BlockHash
		}
	}
	if height > 0 && proposal.Block.Hash() != blockHash {
		s.Failf("replica %s proposed a block at height %d, expected that of the lock of view %d at height %d", node, proposal.Block.Height, view, height)
	}
}

func (n *Node) checkRecoveryHasCause() {
	if !n.HasLostData && n.Status().Recovering {
		n.simulation.Failf("replica %s is recovering, although its disk lost no synced data", n)
	}
}
