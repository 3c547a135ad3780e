package storage

import (
	"math"
	"testing"
	"time"
)

// newStoreWithLog returns a Store whose log has segmentCount closed segments of 1 GiB and 64 blocks each.
func newStoreWithLog(segmentCount uint64) *Store {
	s := &Store{active: &segment{firstHeight: 64*segmentCount + 1}, pruneLimitTime: math.MaxInt64, leasedHeight: math.MaxUint64}
	for index := range segmentCount {
		s.insertSegments(&segment{firstHeight: 64*index + 1, commitCount: 64, sizeBytes: 1 << 30})
	}
	return s
}

func TestLeaseHoldsBackABoundedLog(t *testing.T) {
	for segmentCount, expected := range map[uint64]bool{4: false, 6: true} {
		s := newStoreWithLog(segmentCount)
		s.snapshotHeight, s.leasedHeight = s.active.firstHeight, 1
		if s.isDueForRemoval(s.logSegments[0]) != expected {
			t.Errorf("the first of %d leased segments is due for removal: %t, expected %t", segmentCount, !expected, expected)
		}
	}
}

func TestBlocksThatWillBePrunedAreNotEncoded(t *testing.T) {
	for retentionBytes, expected := range map[int64]bool{0: true, 8 << 30: true, 1 << 30: false} {
		s := newStoreWithLog(2)
		s.options.RetentionBytes = retentionBytes
		step, _ := s.selectCompactionStep()
		if (step != nil) != expected {
			t.Errorf("RetentionBytes %d: a batch is selected: %t, expected %t", retentionBytes, !expected, expected)
		}
	}
}

func TestRecentCommitsAreBoundedByAge(t *testing.T) {
	var recent recentCommits
	block := make([]byte, 1<<20)
	for height := uint64(1); height <= 40; height++ {
		blockRecord := record{kind: recordBlock, height: height, fields: [3][]byte{block}}
		recent.addCommit(blockRecord, record{kind: recordCommit, height: height, time: int64(height) * time.Second.Microseconds()}, 1<<30)
	}
	if recent.sizeBytes != 11<<20 {
		t.Errorf("the commits have %d bytes, expected %d", recent.sizeBytes, 11<<20)
	}
}
