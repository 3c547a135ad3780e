package archive

import (
	"sort"

	"github.com/tevora-clearing/tessera/receipt"
)

// FindHeightBefore returns the highest height up to lastHeight whose block is older
// than time, or else the one below the start of the archive.
func FindHeightBefore(store Store, time receipt.Timestamp, lastHeight uint64) (height uint64, err error) {
	firstHeight, firstTime := store.FirstHeight()
	if firstHeight > lastHeight || firstTime >= int64(time) {
		return firstHeight - 1, nil
	}
	olderHeight, laterHeight, err := store.BoundHeightByTime(int64(time))
	if err != nil || olderHeight >= lastHeight {
		return lastHeight, err
	}
	firstHeight, lastHeight = max(firstHeight, olderHeight+1), min(lastHeight, laterHeight-1)
	olderCount := sort.Search(int(lastHeight+1-firstHeight), func(offset int) bool {
		commit, readErr := ReadCommit(store, firstHeight+uint64(offset))
		if readErr != nil {
			err = readErr
			return true
		}
		return commit.Certified.Header.Time >= time
	})
	return firstHeight + uint64(olderCount) - 1, err
}
