package ledger

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// ChallengeTimeout is how long an exporter that replies to each Probe has to answer a challenge.
	// It covers a leader of this ledger that censors the answer and dates its blocks ahead.
	ChallengeTimeout = 12 * time.Second
	// ExcusedChallengeTimeout replaces it once the exporter has given an excuse for a challenge with a witness.
	ExcusedChallengeTimeout = 2 * ChallengeTimeout
	// The periods of the checks of a challenge, while its exporter is reachable and while it is not.
	challengeCheckInterval     = time.Second
	idleChallengeCheckInterval = 10 * time.Second

	maxChallengeReplyCount  = byte(ChallengeTimeout / challengeCheckInterval)
	maxExcusedReplyCount    = byte(ExcusedChallengeTimeout / challengeCheckInterval)
	maxChallengeSilentCount = byte(SilenceTimeout / challengeCheckInterval)
)

// OpenChallenge is a challenge without an answer. Its timeouts count checks and not
// block time, so that the time for which either ledger was down does not count.
type OpenChallenge struct {
	Challenge challenge.Challenge
	// HasWitness means that an excuse only sets IsExcused. witness is the ledger that certified it.
	HasWitness, IsExcused bool
	witness               label.LedgerID
	// openedHeight tells its timer from that of an earlier challenge under the same key.
	openedHeight uint64
	// countedHeight is that of the last Probe whose reply was counted.
	countedHeight uint64
	// replyCount counts the checks with a new reply, and silentCount the successive
	// ones in which the exporter acknowledged its channel without replying.
	replyCount, silentCount byte
}

// IsOverdue reports whether the challenge disputes the receipts whose labels name its exporter.
func (o *OpenChallenge) IsOverdue() bool {
	return o.replyCount >= maxExcusedReplyCount || !o.IsExcused && o.replyCount >= maxChallengeReplyCount || o.silentCount >= maxChallengeSilentCount
}

func (o *OpenChallenge) makeKey() []byte {
	return append([]byte{byte(o.Challenge.Gap.Exporter)}, o.Challenge.Auditor[:]...)
}

func decodeOpenChallenge(value []byte) *OpenChallenge {
	reader := codec.NewReader(bytes.Clone(value))
	open := &OpenChallenge{
		replyCount: reader.ReadUint8(), silentCount: reader.ReadUint8(), openedHeight: reader.ReadUint64(), countedHeight: reader.ReadUint64(),
	}
	open.Challenge.Decode(&reader)
	if reader.Len() > 0 {
		open.HasWitness, open.witness, open.IsExcused = true, label.LedgerID(reader.ReadUint8()), reader.ReadBool()
	}
	checkStoredValue("challenge", reader.Finish())
	return open
}

func (l *Ledger) putChallenge(open *OpenChallenge) {
	value := binary.BigEndian.AppendUint64([]byte{open.replyCount, open.silentCount}, open.openedHeight)
	value = open.Challenge.AppendTo(binary.BigEndian.AppendUint64(value, open.countedHeight))
	if open.HasWitness {
		value = codec.AppendBool(append(value, byte(open.witness)), open.IsExcused)
	}
	l.challenges.Put(open.makeKey(), value)
}

// ListChallenges returns the open challenges, sorted by exporter and auditor.
func (l *Ledger) ListChallenges() (list []*OpenChallenge) {
	l.challenges.Scan(0, func(_, value []byte) bool {
		list = append(list, decodeOpenChallenge(value))
		return true
	})
	slices.SortFunc(list, func(a, b *OpenChallenge) int { return bytes.Compare(a.makeKey(), b.makeKey()) })
	return list
}

// DisputedLedgers returns the exporters of the overdue challenges.
func (l *Ledger) DisputedLedgers() label.Set {
	l.refreshCache()
	return l.disputed
}

func (l *Ledger) loadDisputedLedgers() {
	l.disputed = label.Set{}
	for _, open := range l.ListChallenges() {
		if open.IsOverdue() {
			l.disputed.Add(open.Challenge.Gap.Exporter)
		}
	}
}

// handleChallenge opens a verified challenge. An auditor has one open challenge per
// exporter, which limits its rate and leaves the other auditors unaffected.
func (l *Ledger) handleChallenge(id receipt.OrderID, submitted *challenge.Submission) {
	gap := &submitted.Challenge.Gap
	open := &OpenChallenge{Challenge: submitted.Challenge, openedHeight: l.block.Height, countedHeight: l.block.Height - 1}
	value, found := l.challenges.Get(open.makeKey())
	if found {
		open = decodeOpenChallenge(value)
	}
	if !open.Challenge.Gap.Equal(gap) {
		l.rejectRequest(id, message.ReasonChallengeOpen)
		return
	}
	isAnswered := l.getAnswerDeadline(hashGap(gap, anyAnswerTag)) >= l.block.Time
	addsWitness := submitted.Witness != nil && !open.HasWitness
	if addsWitness {
		open.HasWitness, open.witness, open.IsExcused = true, submitted.Witness.Certified.Header.Ledger, isAnswered
		isAnswered = l.getAnswerDeadline(hashGap(gap, arrivalTag)) >= l.block.Time || isAnswered && !l.needsArrival(open)
	}
	if (!found || addsWitness) && gap.Exporter != l.id && !isAnswered {
		l.putChallenge(open)
		if !found {
			l.scheduleChallengeCheck(open)
		}
	}
	l.completeRequest(&message.Event{Kind: message.EventRelayed, ID: id})
}

// needsArrival reports whether only an arrival closes the challenge. A faulty ledger is no witness.
func (l *Ledger) needsArrival(open *OpenChallenge) bool {
	return open.HasWitness && !l.faulty.Contains(open.witness)
}

// handleAnswer closes the challenges of a gap whose answer is verified, and so ends their dispute. An
// excuse only extends those with a witness, once.
func (l *Ledger) handleAnswer(id receipt.OrderID, answer *challenge.Answer, deadline receipt.Timestamp) {
	l.recordAnswer(hashGap(&answer.Gap, anyAnswerTag), deadline)
	if l.rulesVersion >= rulesVersion3 && answer.Arrival != nil {
		l.recordAnswer(hashGap(&answer.Gap, arrivalTag), deadline)
	}
	for _, open := range l.ListChallenges() {
		switch {
		case !open.Challenge.Gap.Equal(&answer.Gap):
		case answer.Arrival != nil || !l.needsArrival(open):
			l.challenges.Delete(open.makeKey())
		case !open.IsOverdue():
			open.IsExcused = true
			l.putChallenge(open)
		}
	}
	l.loadDisputedLedgers()
	l.completeRequest(&message.Event{Kind: message.EventRelayed, ID: id})
}

// recordAnswer makes an answer cover the challenges that arrive until its deadline, because a request executes only once.
func (l *Ledger) recordAnswer(gapHash []byte, deadline receipt.Timestamp) {
	if deadline > l.getAnswerDeadline(gapHash) {
		l.answeredGaps.Put(gapHash, binary.BigEndian.AppendUint64(nil, uint64(deadline)))
		l.retention.addTimer(deadline+1, timerAnsweredGap, gapHash)
	}
}

// The tags of the two keys of a gap in answeredGaps.
const anyAnswerTag, arrivalTag = "", "arrival"

func hashGap(gap *challenge.Gap, tag string) []byte {
	hash := sha256.Sum256(append(gap.AppendTo(nil), tag...))
	return hash[:]
}

// getAnswerDeadline returns 0 for a gap without a recent answer.
func (l *Ledger) getAnswerDeadline(gapHash []byte) receipt.Timestamp {
	return receipt.Timestamp(getUint64(l.answeredGaps, gapHash))
}

func (l *Ledger) maybeDeleteAnsweredGap(gapHash []byte) {
	if l.getAnswerDeadline(gapHash) < l.block.Time {
		l.answeredGaps.Delete(gapHash)
	}
}

// canAnswerChallenge is false for an exporter that is down or cut off, or whose release knows no challenges.
func (l *Ledger) canAnswerChallenge(exporter label.LedgerID) bool {
	return !l.block.Unresponsive.Contains(exporter) && l.hasAnnouncedRules(exporter, rulesVersion2)
}

func (l *Ledger) scheduleChallengeCheck(open *OpenChallenge) {
	exporter, delay := open.Challenge.Gap.Exporter, idleChallengeCheckInterval
	// An exporter that has never sent to this ledger announces its rules ahead of its first reply.
	mayAnnounce := l.getProbeState(exporter).repliedHeight < open.openedHeight && !l.block.Unresponsive.Contains(exporter)
	if mayAnnounce || l.canAnswerChallenge(exporter) {
		l.maybeSendProbe(exporter, l.block.Height)
		// The queue rounds the due time up to deadlineResolution, so the full interval would make each
		// check one step late.
		delay = challengeCheckInterval - deadlineResolution/2
	}
	l.deadlines.addTimer(l.block.Time.Add(delay), timerChallengeCheck, append(binary.BigEndian.AppendUint64(nil, open.openedHeight), open.makeKey()...))
}

// checkChallenge counts one period against the exporter of a challenge, if it could have answered.
func (l *Ledger) checkChallenge(argument []byte) {
	value, found := l.challenges.Get(argument[8:])
	if !found {
		return
	}
	open := decodeOpenChallenge(value)
	exporter := open.Challenge.Gap.Exporter
	repliedHeight := l.getProbeState(exporter).repliedHeight
	switch {
	case open.openedHeight != binary.BigEndian.Uint64(argument):
		return
	case l.faulty.Contains(exporter):
		l.challenges.Delete(open.makeKey())
		return
	case !l.canAnswerChallenge(exporter):
		open.silentCount = 0
	case repliedHeight > open.countedHeight:
		open.countedHeight = repliedHeight
		if !open.HasWitness { // Otherwise one reply a minute would postpone the dispute.
			open.silentCount = 0
		}
		open.replyCount++
	default:
		open.silentCount++
	}
	l.putChallenge(open)
	if open.IsOverdue() {
		l.disputed.Add(exporter)
	} else {
		l.scheduleChallengeCheck(open)
	}
}

// openChallengePayload decodes the payload of a Challenge or Answer request and, with verify, checks it.
func (p *preparer) openChallengePayload(body *requestBody, verify bool) error {
	if body.Kind == message.RequestAnswer {
		answer, err := codec.Parse[challenge.Answer](body.Payload)
		body.answer = &answer
		if err != nil || !verify {
			return err
		}
		return answer.Verify(p.keyring)
	}
	submission, err := codec.Parse[challenge.Submission](body.Payload)
	body.challenge = &submission
	if err != nil || !verify {
		return err
	}
	return submission.Verify(p.keyring, p.verifyAuditor)
}

// checkWitnessRules rejects a challenge with a witness under the rules of a binary that cannot decode it.
func (l *Ledger) checkWitnessRules(submission *challenge.Submission) error {
	if submission.Witness != nil && !l.supportsRules(rulesVersion3) {
		return fmt.Errorf("%w: a challenge with a witness needs newer rules than version %d; upgrade all replicas", ErrRulesTooOld, l.rulesVersion)
	}
	return nil
}
