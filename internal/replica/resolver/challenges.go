package resolver

import (
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/faults"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/signing"
)

const (
	// An open challenge is sent once per challengeInterval, and an overdue one in every overdueRoundCount-th round.
	challengeInterval = time.Second
	overdueRoundCount = 10
	// A finished search is kept until searchLifetime after its start, or until there are maxCachedSearches.
	searchLifetime    = 5 * time.Second
	maxCachedSearches = 64
	// maxSearchesPerReplica bounds the running searches that one replica has started.
	maxSearchesPerReplica = 16
	// After maxSearchDelay, a search that is still running counts as one that could not read the
	// archive. Otherwise a busy disk or CPU would get an honest ledger disputed.
	maxSearchDelay = faults.ChallengeTimeout / 3
)

// The first byte of a message between two Challenges.
const (
	messageChallenge byte = iota
	messageAnswer
)

// ChallengeHost is what Challenges needs from its replica. Host describes the last two methods.
type ChallengeHost interface {
	// SendToChallenges queues a message for another replica's Challenges, and may drop it.
	SendToChallenges(to proof.ReplicaID, encoded []byte)
	SubmitPayload(kind message.RequestKind, payload []byte)
	RunInBackground(work, done func())
}

// Challenges fetches the answers to its ledger's open challenges, and answers those against
// its ledger. Every replica asks every replica of the exporter, outside consensus, so
// one liar on each side cannot withhold an answer. It is not safe for concurrent use.
type Challenges struct {
	ID            proof.ReplicaID
	Signer        signing.Signer
	VerifyAuditor challenge.AuditorVerifier
	Archive       Archive
	Host          ChallengeHost

	sentAt     clock.Instant
	roundCount int
	// awaited holds the challenges that have had no answer in this round.
	awaited []*faults.OpenChallenge
	// searches lets the replicas of all other ledgers share one search per gap.
	searches []*arrivalSearch
}

type arrivalSearch struct {
	gap       challenge.Gap
	startedAt clock.Instant
	// requesters wait for the result. The first one started the search. It is empty afterwards.
	requesters []requester
	// excuse is nil if the gap has no answer. shownAnswer, unless nil, replaces it for an authorized requester.
	excuse, shownAnswer []byte
}

type requester struct {
	id proof.ReplicaID
	// isAuthorized means that an auditor signed its challenge. Nobody else may see the arrival's order.
	isAuthorized bool
}

// Advance sends the committed challenges to their exporters, if that is due. It returns when to call it again.
func (c *Challenges) Advance(now clock.Instant, listChallenges func() []*faults.OpenChallenge) clock.Instant {
	if now.Sub(c.sentAt) < challengeInterval {
		return c.sentAt.Add(challengeInterval)
	}
	c.awaited = listChallenges()
	if len(c.awaited) == 0 {
		return clock.Never
	}
	c.sentAt = now
	c.roundCount++
	for _, open := range c.awaited {
		if open.IsOverdue() && c.roundCount%overdueRoundCount != 0 {
			continue
		}
		encoded := open.Challenge.AppendTo([]byte{messageChallenge})
		for index := range uint8(proof.ReplicaCount) {
			c.Host.SendToChallenges(proof.ReplicaID{Ledger: open.Challenge.Gap.Exporter, Index: index}, encoded)
		}
	}
	return now.Add(challengeInterval)
}

// HandleMessage applies a message from another replica's Challenges. An error only explains why it was dropped.
func (c *Challenges) HandleMessage(now clock.Instant, from proof.ReplicaID, encoded []byte) error {
	switch {
	case len(encoded) == 0 || encoded[0] > messageAnswer:
		return fmt.Errorf("message of %d bytes is neither a challenge nor an answer", len(encoded))
	case encoded[0] == messageAnswer:
		return c.handleAnswer(from, encoded[1:])
	}
	return c.handleChallenge(now, from, encoded[1:])
}

func (c *Challenges) handleAnswer(from proof.ReplicaID, encoded []byte) error {
	answer, err := codec.Parse[challenge.Answer](encoded)
	isAnswered := func(open *faults.OpenChallenge) bool { return open.Challenge.Gap.Equal(&answer.Gap) }
	if err != nil || from.Ledger != answer.Gap.Exporter || !slices.ContainsFunc(c.awaited, isAnswered) {
		return err
	}
	if len(encoded) > message.MaxPayloadSize {
		return fmt.Errorf("answer has %d bytes, limit is %d", len(encoded), message.MaxPayloadSize)
	}
	if err := answer.Verify(c.Archive.Keyring); err != nil {
		return err
	}
	c.awaited = slices.DeleteFunc(c.awaited, isAnswered)
	c.Host.SubmitPayload(message.RequestAnswer, encoded)
	return nil
}

func (c *Challenges) handleChallenge(now clock.Instant, from proof.ReplicaID, encoded []byte) error {
	received, err := codec.Parse[challenge.Challenge](encoded)
	if err != nil || received.Gap.Exporter != c.ID.Ledger {
		return err
	}
	isFull := len(c.searches) >= maxCachedSearches
	c.searches = slices.DeleteFunc(c.searches, func(search *arrivalSearch) bool {
		return len(search.requesters) == 0 && (isFull || now.Sub(search.startedAt) > searchLifetime)
	})
	// A committed challenge outlasts its auditor's certificate, so an invalid one needs an answer too.
	sender, startedCount := requester{from, received.Verify(c.Archive.Keyring, c.VerifyAuditor) == nil}, 0
	for _, search := range c.searches {
		if search.gap.Equal(&received.Gap) {
			c.joinSearch(now, search, sender)
			return nil
		}
		if len(search.requesters) > 0 && search.requesters[0].id == from {
			startedCount++
		}
	}
	if startedCount == maxSearchesPerReplica {
		c.Host.SendToChallenges(from, c.encodeExcuse(received.Gap))
		return fmt.Errorf("replica %s has %d running searches, which is the limit", from, startedCount)
	}
	c.startSearch(&arrivalSearch{gap: received.Gap, startedAt: now, requesters: []requester{sender}})
	return nil
}

func (c *Challenges) joinSearch(now clock.Instant, search *arrivalSearch, sender requester) {
	isRunning := len(search.requesters) > 0
	if isRunning && search.excuse == nil && now.Sub(search.startedAt) >= maxSearchDelay {
		search.excuse = c.encodeExcuse(search.gap)
	}
	if isRunning && !slices.Contains(search.requesters, sender) {
		search.requesters = append(search.requesters, sender)
	}
	c.maybeSendAnswer(search, sender)
}

func (c *Challenges) maybeSendAnswer(search *arrivalSearch, to requester) {
	if to.isAuthorized && search.shownAnswer != nil {
		c.Host.SendToChallenges(to.id, search.shownAnswer)
	} else if search.excuse != nil {
		c.Host.SendToChallenges(to.id, search.excuse)
	}
}

func (c *Challenges) startSearch(search *arrivalSearch) {
	c.searches = append(c.searches, search)
	var excuse, shownAnswer []byte
	c.Host.RunInBackground(func() {
		answer := c.FindAnswer(search.gap)
		if answer == nil {
			return
		}
		// The excuse also replaces an arrival that its author has made unacceptable.
		excuse = c.encodeExcuse(search.gap)
		if answer.Arrival != nil && c.Archive.isAcceptedAnswer(answer) {
			shownAnswer = answer.AppendTo([]byte{messageAnswer})
		}
	}, func() {
		requesters := search.requesters
		search.requesters, search.excuse, search.shownAnswer = nil, excuse, shownAnswer
		for _, waiting := range requesters {
			c.maybeSendAnswer(search, waiting)
		}
	})
}

// FindAnswer searches the archive for the answer to a gap of this ledger. It returns nil only if the ledger
// has exported a state that it did not hold. The answer can exceed a request. It is safe on any thread.
func (c *Challenges) FindAnswer(gap challenge.Gap) *challenge.Answer {
	switch arrival, isCovered := c.Archive.findArrival(&gap); {
	case arrival != nil:
		return &challenge.Answer{Gap: gap, Arrival: arrival}
	case isCovered:
		return nil
	}
	return c.signPrunedAnswer(gap)
}

func (c *Challenges) encodeExcuse(gap challenge.Gap) []byte {
	return c.signPrunedAnswer(gap).AppendTo([]byte{messageAnswer})
}

func (c *Challenges) signPrunedAnswer(gap challenge.Gap) *challenge.Answer {
	return challenge.NewPrunedAnswer(c.Archive.Keyring.Network(), gap, c.ID.Index, c.Signer)
}
