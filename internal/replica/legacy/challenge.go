package legacy

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// challengeTimeout is how long an exporter that replies to each Probe has to answer a challenge.
	// It covers a leader of this ledger that censors the answer and dates its blocks ahead.
	challengeTimeout = 12 * time.Second
	// The periods of the checks of a challenge, while its exporter is reachable and while it is not.
	challengeCheckInterval     = time.Second
	idleChallengeCheckInterval = 10 * time.Second

	maxChallengeReplyCount  = byte(challengeTimeout / challengeCheckInterval)
	maxChallengeSilentCount = byte(silenceTimeout / challengeCheckInterval)
)

// openChallenge is a challenge without an answer. Its timeouts count checks and not
// block time, so that the time for which either ledger was down does not count.
type openChallenge struct {
	Challenge challenge.Challenge
	// openedHeight tells its timer from that of an earlier challenge under the same key.
	openedHeight uint64
	// countedHeight is that of the last Probe whose reply was counted.
	countedHeight uint64
	// replyCount counts the checks with a new reply, and silentCount the successive
	// ones in which the exporter acknowledged its channel without replying.
	replyCount, silentCount byte
}

// IsOverdue reports whether the challenge disputes the receipts whose labels name its exporter.
func (o *openChallenge) IsOverdue() bool {
	return o.replyCount >= maxChallengeReplyCount || o.silentCount >= maxChallengeSilentCount
}

func (o *openChallenge) makeKey() []byte {
	return append([]byte{byte(o.Challenge.Gap.Exporter)}, o.Challenge.Auditor[:]...)
}

func decodeOpenChallenge(value []byte) *openChallenge {
	reader := codec.NewReader(bytes.Clone(value))
	open := &openChallenge{
		replyCount: reader.ReadUint8(), silentCount: reader.ReadUint8(), openedHeight: reader.ReadUint64(), countedHeight: reader.ReadUint64(),
	}
	open.Challenge.Decode(&reader)
	checkStoredValue("challenge", reader.Finish())
	return open
}

func (l *Ledger) putChallenge(open *openChallenge) {
	value := binary.BigEndian.AppendUint64([]byte{open.replyCount, open.silentCount}, open.openedHeight)
	l.challenges.Put(open.makeKey(), open.Challenge.AppendTo(binary.BigEndian.AppendUint64(value, open.countedHeight)))
}

// listChallenges returns the open challenges, sorted by exporter and auditor.
func (l *Ledger) listChallenges() (list []*openChallenge) {
	l.challenges.Scan(0, func(_, value []byte) bool {
		list = append(list, decodeOpenChallenge(value))
		return true
	})
	slices.SortFunc(list, func(a, b *openChallenge) int { return bytes.Compare(a.makeKey(), b.makeKey()) })
	return list
}

func (l *Ledger) loadDisputedLedgers() {
	l.disputed = l.getContradictedIssuers()
	for _, open := range l.listChallenges() {
		if open.IsOverdue() {
			l.disputed.Add(open.Challenge.Gap.Exporter)
		}
	}
}

// handleChallenge opens a verified challenge. An auditor has one open challenge per
// exporter, which limits its rate and leaves the other auditors unaffected.
func (l *Ledger) handleChallenge(id receipt.OrderID, submitted *challenge.Challenge) {
	open := &openChallenge{Challenge: *submitted, openedHeight: l.block.Height, countedHeight: l.block.Height - 1}
	value, found := l.challenges.Get(open.makeKey())
	if found && !decodeOpenChallenge(value).Challenge.Gap.Equal(&submitted.Gap) {
		l.rejectRequest(id, message.ReasonChallengeOpen)
		return
	}
	if !found && submitted.Gap.Exporter != l.id && l.getAnswerDeadline(hashGap(&submitted.Gap)) < l.block.Time {
		l.putChallenge(open)
		l.scheduleChallengeCheck(open)
	}
	l.completeRequest(&message.Event{Kind: message.EventRelayed, ID: id})
}

// handleAnswer closes the challenges of a gap whose answer is verified, and so ends their dispute.
// A request executes only once, so the answer also covers the challenges that arrive until its deadline.
func (l *Ledger) handleAnswer(id receipt.OrderID, gap *challenge.Gap, deadline receipt.Timestamp) {
	key := hashGap(gap)
	if deadline > l.getAnswerDeadline(key) {
		l.answeredGaps.Put(key, binary.BigEndian.AppendUint64(nil, uint64(deadline)))
		l.retention.addTimer(deadline+1, timerAnsweredGap, key)
	}
	for _, open := range l.listChallenges() {
		if open.Challenge.Gap.Equal(gap) {
			l.maybeRecordLateAnswer(open)
			l.challenges.Delete(open.makeKey())
		}
	}
	l.loadDisputedLedgers()
	l.completeRequest(&message.Event{Kind: message.EventRelayed, ID: id})
}

func hashGap(gap *challenge.Gap) []byte {
	hash := sha256.Sum256(gap.AppendTo(nil))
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

func (l *Ledger) scheduleChallengeCheck(open *openChallenge) {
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
		open.countedHeight, open.silentCount = repliedHeight, 0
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

// openChallengePayload decodes the payload of a Challenge or Answer request.
func (p *preparer) openChallengePayload(body *requestBody) error {
	if body.Kind == message.RequestAnswer {
		answer, err := codec.Parse[challenge.Answer](body.Payload)
		body.answeredGap = &answer.Gap
		return err
	}
	submission, err := codec.Parse[challenge.Submission](body.Payload)
	body.challenge = &submission.Challenge
	return err
}
