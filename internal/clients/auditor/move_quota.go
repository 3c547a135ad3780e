package auditor

import (
	"sync/atomic"

	"github.com/tevora-clearing/tessera/label"
)

const (
	// moveQuotaBytes bounds what a search keeps of one author's moves, separately for those over
	// largeMoveBytes, so that a few large ones displace no others. Exceeding it raises an alarm.
	moveQuotaBytes = 64 << 20
	largeMoveBytes = 256 << 10
	// sharedMoveQuotaBytes is the same bound for all running searches. Each may still keep minMoveQuotaBytes.
	sharedMoveQuotaBytes = 2 * moveQuotaBytes
	minMoveQuotaBytes    = 64 << 10
)

type moveQuotaKey struct {
	author  label.LedgerID
	isLarge bool
}

// sharedMoveBytes counts the moves that all running searches keep, by author.
type sharedMoveBytes struct {
	small, large [label.MaxLedgers]atomic.Int64
}

func (b *sharedMoveBytes) getCounter(key moveQuotaKey) *atomic.Int64 {
	if key.isLarge {
		return &b.large[key.author]
	}
	return &b.small[key.author]
}

func (s *moveSearch) chargeQuota(author label.LedgerID, size int) (isWithinQuota bool) {
	key := moveQuotaKey{author, size > largeMoveBytes}
	if s.usedBytes[key] >= moveQuotaBytes {
		return false
	}
	shared := s.moveBytes.getCounter(key)
	if shared.Load() >= sharedMoveQuotaBytes && s.usedBytes[key]+size > minMoveQuotaBytes {
		s.lacksSharedQuota = true
		return false
	}
	shared.Add(int64(size))
	s.usedBytes[key] += size
	if s.usedBytes[key] >= moveQuotaBytes {
		s.alarmCount.Inc()
		s.logger.Error("alarm: a ledger has sent more moves of a receipt than can be checked; run tessera reconcile",
			"author", author, "receipt", s.id, "limit_bytes", moveQuotaBytes)
	}
	return true
}

// releaseQuota ends the search.
func (s *moveSearch) releaseQuota() {
	for key, size := range s.usedBytes {
		s.moveBytes.getCounter(key).Add(-int64(size))
	}
}
