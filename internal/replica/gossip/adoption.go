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
	// answers has the first answer of each foreign replica.
	answers [label.MaxLedgers][proof.ReplicaCount]answer
}

// answer has the highest height of this ledger that a foreign replica knows of, with or without its certificate.
type answer struct {
	isReceived bool
	height     uint64
}

func (a answer) isWithin(ownHeight uint64) bool { return a.isReceived && a.height <= ownHeight }

// ListUnansweredLedgers returns the other ledgers that have not shown, since the start, that they know of
// no block of this ledger above ownHeight. No timeout removes one.
func (n *Node) ListUnansweredLedgers(ownHeight uint64) (ledgers label.Set) {
	for ledger := range n.listOtherLedgers().All() {
		answers, answerCount := &n.adoption.answers[ledger], 0
		for _, received := range answers {
			if received.isWithin(ownHeight) {
				answerCount++
			}
		}
		if !answers[n.id.Index].isWithin(ownHeight) && answerCount < proof.QuorumSize {
			ledgers.Add(ledger)
		}
	}
	return ledgers
}

// PollUnansweredLedgers asks the other replicas of ledgers, at most once per interval.
func (n *Node) PollUnansweredLedgers(ledgers label.Set) {
	if n.now < max(n.adoption.nextPollTime, n.pollEnd) || n.now == 0 || ledgers.IsEmpty() {
		return
	}
	n.adoption.nextPollTime = n.now.Add(n.options.Interval)
	for index := range uint8(proof.ReplicaCount) {
		if index == n.id.Index {
			continue
		}
		for ledger := range ledgers.All() {
			if !n.adoption.answers[ledger][index].isReceived {
				n.sendSummary(&peer{id: proof.ReplicaID{Ledger: ledger, Index: index}, acknowledged: n.version}, true, nil)
			}
		}
	}
}

// handleAdoptionMessage handles such a poll or its answer. It keeps no state for a poll.
func (n *Node) handleAdoptionMessage(from proof.ReplicaID, received *summary) (err error) {
	switch {
	case int(from.Ledger) >= len(n.chains):
	case received.isPoll:
		n.sendSummary(&peer{id: from, version: received.version, hasAnswered: true}, false, nil)
	case n.isAnswer(received) && !n.adoption.answers[from.Ledger][from.Index].isReceived:
		n.recordAnswer(from, received)
		if received.segment != nil {
			err = errors.Join(n.learnKeys(received), n.handleSegment(received.segment, received.segmentEpochs))
		}
	}
	return err
}

// recordAnswer requires isAnswer(received).
func (n *Node) recordAnswer(from proof.ReplicaID, received *summary) {
	recorded := &n.adoption.answers[from.Ledger][from.Index]
	if recorded.isReceived {
		return
	}
	recorded.isReceived = true
	if segment := received.segment; segment != nil && segment.Certified.Header.Ledger == n.id.Ledger {
		recorded.height = segment.Certified.Header.Height
	}
	for _, reported := range received.heads {
		if reported.ledger == n.id.Ledger {
			recorded.height = max(recorded.height, reported.height)
		}
	}
}

// isAnswer reports whether received acknowledges a summary of this process.
func (n *Node) isAnswer(received *summary) bool {
	return received.acknowledged >= n.startVersion && received.acknowledged <= n.version
}
