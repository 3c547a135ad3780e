package statesync

import (
	"math"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/proof"
)

// entryRepair fetches the entry at which a replay has stopped. It asks all peers at
// once and takes the first one with a valid certificate, so a liar cannot delay it.
type entryRepair struct {
	height      uint64
	requestTime clock.Instant
	timeout     time.Duration
	// responders have answered the last request; each gets one verification per request.
	responders proof.SignerSet
	entry      *storagetypes.Entry
	// The same for the compact form, which is requested after a timeout. Its events and delivery proofs are not verified.
	compactResponders proof.SignerSet
	compactEntry      *storagetypes.Entry
}

// AdvanceRepair replaces Advance while the replica's log lacks the block at height.
// It fetches that entry for TakeRepairEntry, and leaves the archive's gaps to the
// caller. It also fetches a snapshot that skips maxLagBlocks or, if no peer sends
// the entry, any that skips height.
func (s *Syncer) AdvanceRepair(now clock.Instant, height, maxLagBlocks uint64) (clock.Instant, error) {
	if s.err != nil {
		return clock.Never, s.err
	}
	switch repair := &s.repair; {
	case repair.height != height:
		s.requestRepairEntry(now, height, minRequestTimeout)
	case now >= repair.requestTime.Add(repair.timeout):
		s.requestRepairEntry(now, height, min(2*repair.timeout, maxRepairTimeout))
	}
	minSnapshotHeight := height + maxLagBlocks
	if s.repair.timeout > minRequestTimeout {
		minSnapshotHeight = height
	}
	replacesLog := s.fetcher.selectTarget().Height >= max(minSnapshotHeight, s.store.CommittedHeight())
	if replacesLog && !s.advanceForkCheck(now) {
		minSnapshotHeight = math.MaxUint64
	}
	return min(s.expireLeases(now), s.fetcher.advanceFetch(now, minSnapshotHeight, height-1), s.repair.requestTime.Add(s.repair.timeout)), nil
}

func (s *Syncer) requestRepairEntry(now clock.Instant, height uint64, timeout time.Duration) {
	needsCompactForm := timeout > minRequestTimeout || s.repair.compactEntry != nil
	s.repair = entryRepair{height: height, requestTime: now, timeout: timeout}
	for peer := range s.iteratePeers {
		s.sendRequest(peer, &Message{Kind: KindEntriesRequest, Height: height, Count: 1})
		if needsCompactForm {
			s.sendRequest(peer, &Message{Kind: KindCompactEntriesRequest, Height: height, Count: 1})
		}
	}
}

func (s *Syncer) handleRepairResponse(from uint8, response *Message) {
	repair := &s.repair
	if repair.height == 0 || len(response.Entries) != 1 || response.Entries[0].Height != repair.height {
		return
	}
	entry, responders, accepted := &response.Entries[0], &repair.responders, &repair.entry
	if entry.IsCompact {
		responders, accepted = &repair.compactResponders, &repair.compactEntry
	}
	if *accepted != nil || responders.Contains(from) {
		return
	}
	*responders |= 1 << from
	if s.host.VerifyCertificates(response.Entries) == nil && (!entry.IsCompact || compaction.HasCertifiedContents(entry)) {
		*accepted = entry
	}
}

// TakeRepairEntry returns the entry at height once, if AdvanceRepair has fetched it.
// Only its Height, Block and CertifiedHeader are verified.
func (s *Syncer) TakeRepairEntry(height uint64) (entry storagetypes.Entry, found bool) {
	if s.repair.height != height || s.repair.entry == nil {
		return entry, false
	}
	entry, s.repair = *s.repair.entry, entryRepair{}
	return entry, true
}
