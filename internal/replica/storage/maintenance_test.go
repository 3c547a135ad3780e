package storage

import "testing"

func TestPinnedSegmentIsPrunedOnlyPastTheBound(t *testing.T) {
	const retentionBytes = 1 << 20
	pinned := &segment{firstHeight: 1, commitCount: 9, sizeBytes: maxPinnedBytes}
	for pin, s := range map[string]*Store{"prune limit": {pruneLimit: 5, leasedHeight: 10}, "lease": {pruneLimit: 10, leasedHeight: 5}} {
		s.options.RetentionBytes, s.snapshotHeight, s.pruneLimitTime = retentionBytes, 10, 1
		s.insertSegments(pinned)
		for activeBytes, expected := range map[int64]bool{2 * retentionBytes: false, 2*retentionBytes + 1: true} {
			s.active = (&segment{firstHeight: 10, sizeBytes: activeBytes})
			if s.isPrunable(pinned) != expected {
				t.Errorf("with a %s and %d more bytes, isPrunable is %t, expected %t", pin, activeBytes, !expected, expected)
			}
		}
	}
}

func TestSegmentsGrowWithTheLog(t *testing.T) {
	for logBytes, expected := range map[int64]int64{0: minDefaultSegmentBytes, 128 << 20: 16 << 20, 4 << 30: maxDefaultSegmentBytes} {
		s := &Store{}
		s.insertSegments(&segment{firstHeight: 1, commitCount: 1, sizeBytes: logBytes})
		if actual := s.computeSegmentBytes(); actual != expected {
			t.Errorf("with a log of %d bytes, the segment size is %d, expected %d", logBytes, actual, expected)
		}
	}
}

func TestShortScrubPassesReachEveryPartOfTheArchive(t *testing.T) {
	const topHeight, partCount = 1_000_000, 10
	startedParts := map[uint64]bool{}
	for restart := range uint64(40) {
		startedParts[newScrubPass(0, topHeight-restart*101).cursorHeight*partCount/topHeight] = true
	}
	if len(startedParts) != partCount {
		t.Errorf("40 passes start in the parts %v, expected all %d", startedParts, partCount)
	}
}
