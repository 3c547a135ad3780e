package faults

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// ChallengeTimeout is how long an exporter that replies to each Probe has to answer a challenge.
	// It covers a leader of this ledger that censors the answer and dates its blocks ahead.
	ChallengeTimeout = 12 * time.Second
	// The periods of the checks of a challenge, while its exporter is reachable and while it is not.
	challengeCheckInterval     = time.Second
	idleChallengeCheckInterval = 10 * time.Second

	maxChallengeReplyCount  = byte(ChallengeTimeout / challengeCheckInterval)
	maxChallengeSilentCount = byte(block.SilenceTimeout / challengeCheckInterval)
)

// OpenChallenge is a challenge without an answer. Its timeouts count checks and not
// block time, so that the time for which either ledger was down does not count.
type OpenChallenge struct {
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
func (o *OpenChallenge) IsOverdue() bool {
	return o.replyCount >= maxChallengeReplyCount || o.silentCount >= maxChallengeSilentCount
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
	state.CheckStoredValue("challenge", reader.Finish())
	return open
}

func (r *Rules) putChallenge(open *OpenChallenge) {
	value := binary.BigEndian.AppendUint64([]byte{open.replyCount, open.silentCount}, open.openedHeight)
	r.challenges.Put(open.makeKey(), open.Challenge.AppendTo(binary.BigEndian.AppendUint64(value, open.countedHeight)))
}

// ListChallenges returns the open challenges, sorted by exporter and auditor.
func (r *Records) ListChallenges() (list []*OpenChallenge) {
	r.challenges.Scan(0, func(_, value []byte) bool {
		list = append(list, decodeOpenChallenge(value))
		return true
	})
	slices.SortFunc(list, func(a, b *OpenChallenge) int { return bytes.Compare(a.makeKey(), b.makeKey()) })
	return list
}

// ListOverdueOpenedHeights returns api.SuspectsResult.OpenedHeights.
func (r *Records) ListOverdueOpenedHeights() map[label.LedgerID]uint64 {
	r.shared.RefreshCache()
	if r.shared.Disputed.IsEmpty() {
		return nil
	}
	heights := map[label.LedgerID]uint64{}
	for _, open := range r.ListChallenges() {
		if earlier, isFound := heights[open.Challenge.Gap.Exporter]; open.IsOverdue() && (!isFound || open.openedHeight < earlier) {
			heights[open.Challenge.Gap.Exporter] = open.openedHeight
		}
	}
	for issuer := range r.getContradictedIssuers().All() {
		heights[issuer] = math.MaxUint64 // It is permanent, so it counts as later than every challenge.
	}
	return heights
}

func (r *Records) computeDisputedLedgers() label.Set {
	disputed := r.getContradictedIssuers()
	for _, open := range r.ListChallenges() {
		if open.IsOverdue() {
			disputed.Add(open.Challenge.Gap.Exporter)
		}
	}
	return disputed
}

// HandleChallenge opens a verified challenge. An auditor has one open challenge per
// exporter, which limits its rate and leaves the other auditors unaffected.
func (r *Rules) HandleChallenge(id receipt.OrderID, submitted *challenge.Challenge) {
	open := &OpenChallenge{Challenge: *submitted, openedHeight: r.Block.Height, countedHeight: r.Block.Height - 1}
	value, found := r.challenges.Get(open.makeKey())
	if found && !decodeOpenChallenge(value).Challenge.Gap.Equal(&submitted.Gap) {
		r.RejectRequest(id, message.ReasonChallengeOpen)
		return
	}
	if !found && submitted.Gap.Exporter != r.ID && r.getAnswerDeadline(hashGap(&submitted.Gap)) < r.Block.Time {
		r.putChallenge(open)
		r.scheduleChallengeCheck(open)
	}
	r.AcknowledgeRequest(id)
}

// HandleAnswer closes the challenges of a gap whose answer is verified, and so ends their dispute.
// A request executes only once, so the answer also covers the challenges that arrive until its deadline.
func (r *Rules) HandleAnswer(id receipt.OrderID, gap *challenge.Gap, deadline receipt.Timestamp) {
	key := hashGap(gap)
	if deadline > r.getAnswerDeadline(key) {
		r.answeredGaps.Put(key, binary.BigEndian.AppendUint64(nil, uint64(deadline)))
		r.Retention.AddTimer(deadline+1, state.TimerAnsweredGap, key)
	}
	for _, open := range r.ListChallenges() {
		if open.Challenge.Gap.Equal(gap) {
			r.maybeRecordLateAnswer(open)
			r.challenges.Delete(open.makeKey())
		}
	}
	r.Disputed = r.computeDisputedLedgers()
	r.AcknowledgeRequest(id)
}

func hashGap(gap *challenge.Gap) []byte {
	hash := sha256.Sum256(gap.AppendTo(nil))
	return hash[:]
}

// getAnswerDeadline returns 0 for a gap without a recent answer.
func (r *Rules) getAnswerDeadline(gapHash []byte) receipt.Timestamp {
	return receipt.Timestamp(state.GetUint64(r.answeredGaps, gapHash))
}

// MaybeDeleteAnsweredGap handles a state.TimerAnsweredGap.
func (r *Rules) MaybeDeleteAnsweredGap(gapHash []byte) {
	if r.getAnswerDeadline(gapHash) < r.Block.Time {
		r.answeredGaps.Delete(gapHash)
	}
}

func (r *Rules) scheduleChallengeCheck(open *OpenChallenge) {
	exporter, delay := open.Challenge.Gap.Exporter, idleChallengeCheckInterval
	if !r.Block.Unresponsive.Contains(exporter) {
		r.MaybeSendProbe(exporter, r.Block.Height, true)
		// The queue rounds the due time up to its resolution, so the full interval would make each check one step late.
		delay = challengeCheckInterval - state.DeadlineResolution/2
	}
	r.Deadlines.AddTimer(r.Block.Time.Add(delay), state.TimerChallengeCheck, append(binary.BigEndian.AppendUint64(nil, open.openedHeight), open.makeKey()...))
}

// CheckChallenge counts one period against the exporter of a challenge, if it could have answered.
func (r *Rules) CheckChallenge(argument []byte) {
	value, found := r.challenges.Get(argument[8:])
	if !found {
		return
	}
	open := decodeOpenChallenge(value)
	exporter := open.Challenge.Gap.Exporter
	repliedHeight := r.GetRepliedHeight(exporter)
	switch {
	case open.openedHeight != binary.BigEndian.Uint64(argument):
		return
	case r.Faulty.Contains(exporter):
		r.challenges.Delete(open.makeKey())
		return
	case r.Block.Unresponsive.Contains(exporter):
		open.silentCount = 0
	case repliedHeight > open.countedHeight:
		open.countedHeight, open.silentCount = repliedHeight, 0
		open.replyCount++
	default:
		open.silentCount++
	}
	r.putChallenge(open)
	if open.IsOverdue() {
		r.Disputed.Add(exporter)
	} else {
		r.scheduleChallengeCheck(open)
	}
}
