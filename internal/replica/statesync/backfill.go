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
	backfillSegmentBytes   = 8 << 20
	backfillSegmentEntries = 32 << 10
)

// IsSegmentFull reports whether fetched entries must be stored before more are added.
func IsSegmentFull(entryCount, sizeBytes int) bool {
	return entryCount >= backfillSegmentEntries || sizeBytes >= backfillSegmentBytes
}

// backfill fills the highest gap of the archive from its end, in rounds. One peer
// sends entries and the others their digests, because no certificate covers an
// entry's index keys.
type backfill struct {
	*Syncer
	source  uint8
	timeout time.Duration
	// failureCount is the number of consecutive rounds without a result.
	failureCount int
	isBusy       bool
	round        *backfillRound

	verified      []storagetypes.Entry // descending
	verifiedBytes int
}

type backfillRound struct {
	height    uint64
	count     int
	startTime clock.Instant
	entries   []storagetypes.Entry
	digests   [proof.ReplicaCount][][32]byte
}

func (b *backfill) handleResponse(from uint8, response *Message) {
	switch round := b.round; {
	case round == nil || response.Height != round.height:
	case from != b.source && response.Kind == KindDigests:
		round.digests[from] = response.Digests
	case from == b.source && response.Kind == KindEntries:
		round.entries = response.Entries[:min(len(response.Entries), round.count)]
		round.digests[from] = computeDigests(round.entries)
	}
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

func (b *backfill) advanceBackfill(now clock.Instant) clock.Instant {
	if b.isBusy {
		return clock.Never
	}
	if round := b.round; round != nil {
		if entries := round.selectAttestedEntries(b.source); len(entries) > 0 {
			b.verifyEntries(entries, now.Sub(round.startTime))
			return clock.Never
		}
		if now < round.startTime.Add(b.timeout) {
			return round.startTime.Add(b.timeout)
		}
		b.finishRound()
		b.failureCount++
		if b.hasTriedAllPeers() {
			b.timeout = min(2*b.timeout, maxRequestTimeout)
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
	b.round = &backfillRound{height: height, count: int(min(height-firstHeight+1, maxEntriesPerFetch)), startTime: now}
	for peer := range b.iteratePeers {
		request := &Message{Kind: KindDigestsRequest, Height: height, Count: uint32(b.round.count)}
		if peer == b.source {
			request.Kind = KindEntriesRequest
		}
		b.host.Send(peer, request)
	}
	return now.Add(b.timeout)
}

func (b *backfill) hasTriedAllPeers() bool { return b.failureCount >= proof.ReplicaCount-1 }

// finishRound keeps the source only if it sent as many entries as any other peer
// could have, so that a liar cannot slow the backfill to one entry per round.
func (b *backfill) finishRound() {
	entryCount := len(b.round.selectAttestedEntries(b.source))
	if entryCount == 0 || slices.ContainsFunc(b.round.digests[:], func(digests [][32]byte) bool { return len(digests) > entryCount }) {
		b.source = b.selectNextPeer(b.source)
	}
	b.round = nil
}

func (b *backfill) verifyEntries(entries []storagetypes.Entry, roundDuration time.Duration) {
	var err error
	b.isBusy = true
	b.host.RunInBackground(func() { err = b.host.VerifyCertificates(entries) }, func(clock.Instant) {
		b.isBusy = false
		if err != nil {
			b.round.entries = nil
		} else {
			b.failureCount, b.timeout = 0, min(max(4*roundDuration, minRequestTimeout), maxRequestTimeout)
			for _, entry := range entries {
				b.verified, b.verifiedBytes = append(b.verified, entry), b.verifiedBytes+entry.SizeBytes()
			}
		}
		b.finishRound()
	})
}

func (b *backfill) storeEntries() {
	entries := b.verified
	slices.Reverse(entries)
	b.writeInBackground(&b.isBusy, func() error { return b.store.FillGap(entries) }, func(clock.Instant) {
		b.verified, b.verifiedBytes = nil, 0
	})
}
