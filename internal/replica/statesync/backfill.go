package statesync

import (
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/proof"
)

// Verified entries become a segment once they reach either limit.
const (
	backfillSegmentBytes   = 32 << 20
	backfillSegmentEntries = 32 << 10
)

// IsSegmentFull reports whether fetched entries must be stored before more are added.
func IsSegmentFull(entryCount, sizeBytes int) bool {
	return entryCount >= backfillSegmentEntries || sizeBytes >= backfillSegmentBytes
}

// backfill fills the highest gap of the archive from its end, in rounds. One peer
// sends entries and the others their digests. Without a second peer, the entries must be
// proven by their headers or, if they are compact blocks of earlier rules, by attestations.
type backfill struct {
	*Syncer
	source  uint8
	timeout time.Duration
	// roundDurations has the time that each peer last took as the source, or 0.
	roundDurations [proof.ReplicaCount]time.Duration
	// failureCount is the number of consecutive rounds without a result.
	failureCount int
	// isCompact selects the form to request. Each gap starts with whole entries, which
	// can be replayed, and which a peer that does not compact has too.
	isCompact  bool
	lastHeight uint64 // of the latest round
	isBusy     bool
	round      *backfillRound
	// Each set has the peers whose latest answer in that form was empty, or had entries.
	peersWithoutWhole, peersWithoutCompact, peersWithCompact proof.SignerSet
	// silentPeers did not confirm the entries of the last successful round.
	silentPeers proof.SignerSet

	verified      []storagetypes.Entry // descending
	verifiedBytes int
}

type backfillRound struct {
	height    uint64
	count     int
	startTime clock.Instant
	entries   []storagetypes.Entry
	response  *Message // of the source
	digests   [proof.ReplicaCount][][32]byte
	// lackingPeers have answered that they do not have height in the requested form.
	lackingPeers proof.SignerSet
	// isUnproven is set once proveEntries has accepted none of entries.
	isUnproven bool
}

// selectKind converts a kind for whole entries to the current form.
func (b *backfill) selectKind(kind Kind) Kind {
	if b.isCompact {
		return kind - KindEntriesRequest + KindCompactEntriesRequest
	}
	return kind
}

func (b *backfill) handleResponse(from uint8, response *Message) {
	round := b.round
	switch {
	case round == nil || response.Height != round.height:
		return
	case b.isBusy && from == b.source: // Its first response is being verified, and the round's end reads it again.
		return
	case from != b.source && response.Kind == b.selectKind(KindDigests):
		round.digests[from] = response.Digests
	case from == b.source && response.Kind == b.selectKind(KindEntries):
		round.response, round.entries = response, response.Entries[:min(len(response.Entries), round.count)]
		round.digests[from] = computeDigests(round.entries)
	default:
		return
	}
	peer, lacking := proof.SignerSet(1)<<from, proof.SignerSet(0)
	if len(round.digests[from]) == 0 {
		lacking = peer
	}
	round.lackingPeers |= lacking
	if b.isCompact {
		b.peersWithoutCompact = b.peersWithoutCompact&^peer | lacking
		b.peersWithCompact = (b.peersWithCompact | peer) &^ lacking
	} else {
		b.peersWithoutWhole = b.peersWithoutWhole&^peer | lacking
	}
}

// hasTooFewSources reports whether all peers lack the next entry in both forms, or all but one that keeps failing as the source.
func (b *backfill) hasTooFewSources() bool {
	lacking := b.peersWithoutWhole & b.peersWithoutCompact
	if b.timeout == maxRequestTimeout {
		lacking = b.peersWithoutWhole &^ b.peersWithCompact // A peer that does not compact never answers in that form.
	}
	if lacking.Len() == proof.ReplicaCount-1 {
		return b.failureCount > 0
	}
	return lacking.Len() == attestationQuorum && b.hasTriedAllPeers() && b.timeout == maxRequestTimeout
}

// GetMissingHistory returns the highest block that the archive lacks, or 0. isCopying is
// false once the peers have answered that too few of them have it. Silence is no such answer.
func (s *Syncer) GetMissingHistory() (height uint64, isCopying bool) {
	_, height, found := s.store.FindGap()
	if !found {
		return 0, false
	}
	return height, len(s.backfill.verified) > 0 || !s.backfill.hasTooFewSources()
}

// selectAttestedEntries returns the prefix of the entries on which enough peers agree.
func (r *backfillRound) selectAttestedEntries(source uint8) []storagetypes.Entry {
	for index := range r.entries {
		attestationCount := 0
		for _, digests := range r.digests {
			if index < len(digests) && digests[index] == r.digests[source][index] {
				attestationCount++
			}
		}
		if attestationCount < attestationQuorum {
			return r.entries[:index]
		}
	}
	return r.entries
}

func (r *backfillRound) listResponders() proof.SignerSet {
	responders := r.lackingPeers
	for peer, digests := range r.digests {
		if len(digests) > 0 {
			responders |= 1 << peer
		}
	}
	return responders
}

func (b *backfill) advanceBackfill(now clock.Instant) clock.Instant {
	if b.isBusy {
		return clock.Never
	}
	round := b.round
	if round != nil {
		entries := round.selectAttestedEntries(b.source)
		// A liar could otherwise end each round early with a single digest.
		isComplete := len(entries) == len(round.entries) || round.listResponders().Len() == proof.ReplicaCount-1 || now >= b.computeDeadline()
		switch {
		case len(entries) > 0 && isComplete:
			b.verifyEntries(entries, now.Sub(round.startTime))
			return clock.Never
		case b.shouldRequestCompactForm():
			b.round, b.isCompact = nil, true
		case b.shouldProveEntries(now):
			b.proveEntries(now.Sub(round.startTime))
			return clock.Never
		case now < b.computeDeadline():
			return b.computeDeadline()
		default:
			b.handleTimeout()
		}
	}
	firstHeight, lastHeight, found := b.store.FindGap()
	if len(b.verified) > 0 && (!found || b.verified[0].Height != lastHeight) {
		b.verified, b.verifiedBytes = nil, 0
	}
	if !found {
		return clock.Never
	}
	height := lastHeight - uint64(len(b.verified))
	if height < firstHeight || IsSegmentFull(len(b.verified), b.verifiedBytes) || (len(b.verified) > 0 && b.hasTriedAllPeers()) {
		b.storeEntries()
		return clock.Never
	}
	if !b.store.CanFillGap() {
		return now.Add(minRequestTimeout)
	}
	b.startRound(now, height, int(min(height-firstHeight+1, maxEntriesPerFetch)))
	return now.Add(b.timeout)
}

// shouldRequestCompactForm is false while the only possible source of either form may have whole entries.
func (b *backfill) shouldRequestCompactForm() bool {
	lacking := b.round.lackingPeers
	return !b.isCompact && (lacking.Len() > attestationQuorum || lacking.Len() == attestationQuorum && lacking&^b.peersWithoutCompact != 0)
}

// computeDeadline allows more time for a fragmented response.
func (b *backfill) computeDeadline() clock.Instant {
	if b.findExchange(b.source, b.selectKind(KindEntries)).incoming.fragmentCount > 0 {
		return b.round.startTime.Add(maxRequestTimeout)
	}
	return b.round.startTime.Add(b.timeout)
}

func (b *backfill) startRound(now clock.Instant, height uint64, count int) {
	b.isCompact, b.lastHeight = b.isCompact && height <= b.lastHeight, height
	b.round = &backfillRound{height: height, count: count, startTime: now}
	for peer := range b.iteratePeers {
		request := &Message{Kind: b.selectKind(KindDigestsRequest), Height: height, Count: uint32(count)}
		if peer == b.source {
			request.Kind = b.selectKind(KindEntriesRequest)
			if b.isCompact && b.mayHaveOneSource() {
				request.Index = withAttestations
			}
		}
		b.sendRequest(peer, request)
	}
}

// handleTimeout tries the other form once each peer has failed as the source.
func (b *backfill) handleTimeout() {
	b.failRound()
	b.failureCount++
	if b.hasTriedAllPeers() {
		b.timeout = min(2*b.timeout, maxRequestTimeout)
	}
	if b.failureCount%(proof.ReplicaCount-1) == 0 {
		b.isCompact = !b.isCompact
	}
}

func (b *backfill) hasTriedAllPeers() bool { return b.failureCount >= proof.ReplicaCount-1 }

func (b *backfill) failRound() {
	b.roundDurations[b.source], b.source, b.round = maxRequestTimeout, b.selectNextPeer(b.source), nil
}

// finishRound keeps the verified entries, and selects the fastest peer as the next source. One that sent
// fewer entries than another could have counts as the slowest, so that a liar cannot slow the backfill either way.
func (b *backfill) finishRound(entries []storagetypes.Entry, duration time.Duration) {
	b.addVerifiedEntries(entries)
	b.timeout, b.silentPeers = min(max(4*duration, minRequestTimeout), maxRequestTimeout), 0
	// No honest peer has more digests than a full response has entries.
	isFull := len(entries) == b.round.count || (&Message{Entries: entries}).countEntryBytes() >= entryBytesPerFetch
	for peer := range b.iteratePeers {
		digests := b.round.digests[peer]
		if len(digests) == 0 || digests[0] != b.round.digests[b.source][0] {
			b.silentPeers |= 1 << peer
		} else if !isFull && len(digests) > len(entries) {
			duration = maxRequestTimeout
		}
	}
	b.roundDurations[b.source] = duration
	b.selectFastestSource()
	b.round = nil
}

// selectFastestSource ages the durations, so that a peer that was slow once is tried again.
func (b *backfill) selectFastestSource() {
	const decayRounds = 256
	for peer := range b.iteratePeers {
		b.roundDurations[peer] -= b.roundDurations[peer] / decayRounds
		if b.roundDurations[peer] < b.roundDurations[b.source] && !b.round.lackingPeers.Contains(peer) {
			b.source = peer
		}
	}
}

func (b *backfill) verifyEntries(entries []storagetypes.Entry, roundDuration time.Duration) {
	var err error
	b.isBusy = true
	b.host.RunInBackground(func() { err = b.host.VerifyCertificates(entries) }, func(clock.Instant) {
		b.isBusy = false
		if err != nil {
			b.failRound()
		} else {
			b.finishRound(entries, roundDuration)
		}
	})
}

// addVerifiedEntries copies entries, because a liar can pad the frame that they alias.
func (b *backfill) addVerifiedEntries(entries []storagetypes.Entry) {
	b.failureCount = 0
	for _, entry := range entries {
		b.verified, b.verifiedBytes = append(b.verified, entry.Clone()), b.verifiedBytes+entry.SizeBytes()
	}
}

func (b *backfill) storeEntries() {
	entries := b.verified
	slices.Reverse(entries)
	b.writeInBackground(&b.isBusy, func() error { return b.store.FillGap(entries) }, func(clock.Instant) {
		b.verified, b.verifiedBytes = nil, 0
	})
}
