package gossip

import (
	"errors"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// adoptionPolls lets the three other replicas of a ledger answer in place of this
// replica's only peer there. An adoption has no timeout, and that peer may be down.
type adoptionPolls struct {
	nextPollTime clock.Instant
	responders   [label.MaxLedgers]proof.SignerSet
}

// PollUnansweredLedgers asks the other replicas of each ledger that ListUnansweredLedgers returns, at most once per interval.
func (n *Node) PollUnansweredLedgers() {
	if n.now < max(n.adoption.nextPollTime, n.pollEnd) || n.now == 0 {
		return
	}
	n.adoption.nextPollTime = n.now.Add(n.options.Interval)
	for ledger := range n.ListUnansweredLedgers().All() {
		for index := range uint8(proof.ReplicaCount) {
			if index != n.id.Index && !n.adoption.responders[ledger].Contains(index) {
				n.sendSummary(&peer{id: proof.ReplicaID{Ledger: ledger, Index: index}, acknowledged: n.version}, true, nil)
			}
		}
	}
}

// handleAdoptionMessage handles such a poll or its answer. It keeps no state for a poll.
func (n *Node) handleAdoptionMessage(from proof.ReplicaID, encoded []byte) error {
	received, err := parseSummary(encoded)
	switch {
	case err != nil || int(from.Ledger) >= len(n.chains):
	case received.isPoll:
		n.sendSummary(&peer{id: from, version: received.version, hasAnswered: true}, false, nil)
	case n.isAnswer(received) && !n.adoption.responders[from.Ledger].Contains(from.Index):
		n.adoption.responders[from.Ledger] |= 1 << from.Index
		if received.segment != nil {
			err = errors.Join(n.learnKeys(received), n.handleSegment(received.segment, received.segmentEpochs))
		}
	}
	return err
}

// isAnswer reports whether received acknowledges a summary of this process.
func (n *Node) isAnswer(received *summary) bool {
	return received.acknowledged >= n.startVersion && received.acknowledged <= n.version
}
