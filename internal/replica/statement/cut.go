// Package statement computes the receipts that a ledger held after a past block, from a checkpoint and the archived
// blocks since. Its functions wait for the disk or the bucket, and are safe on any thread.
package statement

import (
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// prefetchCount is the number of consecutive blocks that a scan announces to the store.
const prefetchCount = 12

// FindCut returns the last block of ledger up to its maximum time, before the first that has received a message from after its
// sender's maximum time. query.MaxTimes must have an entry for ledger, below receipt.Never.
func FindCut(store archive.Store, ledger label.LedgerID, committedHeight uint64, query api.CutQuery) (api.CutResult, error) {
	result := api.CutResult{MaxTime: query.MaxTimes[ledger]}
	var err error
	result.Height, err = findLastHeight(store, result.MaxTime, committedHeight)
	if err != nil || result.Height == committedHeight {
		return api.CutResult{IsOpen: true}, err
	}
	excludedTime, err := findFirstExcludedTime(store, query.MaxTimes, result)
	if err == nil && excludedTime != receipt.Never {
		result.MaxTime = excludedTime - 1
		result.Height, err = findLastHeight(store, result.MaxTime, result.Height)
	}
	if err == nil && !query.Retired.IsEmpty() {
		result.PrecedesRetirement, err = precedesRetirement(store, result.Height, query.Retired)
	}
	return result, err
}

// findLastHeight returns the highest height up to lastHeight whose time is at most maxTime.
func findLastHeight(store archive.Store, maxTime receipt.Timestamp, lastHeight uint64) (uint64, error) {
	height, err := archive.FindHeightBefore(store, maxTime+1, lastHeight)
	if firstHeight, _ := store.FirstHeight(); err == nil && firstHeight > max(height, 1) {
		err = fmt.Errorf("%w: the archive starts at height %d, after %v", storagetypes.ErrPruned, firstHeight, maxTime)
	}
	return height, err
}

// findFirstExcludedTime returns the time of the first block up to cut with a message from after its sender's maximum time, or receipt.Never.
// Such a block is either later than the lowest of maxTimes, or indexed as an early delivery across that time.
func findFirstExcludedTime(store archive.Store, maxTimes []receipt.Timestamp, cut api.CutResult) (_ receipt.Timestamp, err error) {
	minTime, commonHeight := max(slices.Min(maxTimes), cut.MaxTime.Add(-indexkey.MaxClockLead)), cut.Height
	if minTime < cut.MaxTime {
		commonHeight, err = archive.FindHeightBefore(store, minTime+1, cut.Height)
		if err != nil {
			return 0, err
		}
	}
	heights, err := store.FindHeightsOfKeys(indexkey.ListEarlyDeliveryKeys(minTime), int64(minTime.Add(-indexkey.MaxClockLead)))
	if err != nil {
		return 0, err
	}
	heights = slices.DeleteFunc(heights, func(height uint64) bool { return height > commonHeight })
	for height := commonHeight + 1; height <= cut.Height; height++ {
		heights = append(heights, height)
	}
	for index, height := range heights {
		store.PrefetchBlocks(heights[index:])
		commit, err := archive.ReadCommit(store, height)
		if err != nil {
			return 0, err
		}
		deliveries, err := archive.ReadDeliveries(store, height)
		blockTime := commit.Certified.Header.Time
		if err != nil || slices.ContainsFunc(deliveries, func(delivery *proof.Delivery) bool {
			return int(delivery.Sender()) < len(maxTimes) && archive.FindLatestSendTime(delivery, blockTime) > maxTimes[delivery.Sender()]
		}) {
			return blockTime, err
		}
	}
	return receipt.Never, nil
}

// precedesRetirement reports whether a block after height declares one of retired faulty, or reclaims receipts.
func precedesRetirement(store archive.Store, height uint64, retired label.Set) (isFound bool, _ error) {
	heights, err := store.FindHeightsFrom(indexkey.Retirements, height+1, 2*label.MaxLedgers) // Each ledger becomes faulty once.
	reader := replay{Source: Source{Store: store, ReportProgress: func(int) {}}}
	for index := 0; index < len(heights) && err == nil && !isFound; index++ {
		err = reader.visitEvents(heights[index], func(event *message.Event) error {
			isFound = isFound || event.Kind == message.EventReclaimed || event.Kind == message.EventLedgerFaulty && retired.Contains(event.Ledger)
			return nil
		})
	}
	return isFound, err
}

// ListSettled reports for each order of query whether this ledger has settled it up to query.MaxHeight.
func ListSettled(store archive.Store, query api.SettledQuery) ([]bool, error) {
	heights, err := archive.FindSettlementHeights(store, query.OrderIDs)
	if err != nil {
		return nil, err
	}
	isSettled := make([]bool, len(heights))
	for index, height := range heights {
		isSettled[index] = height != 0 && height <= query.MaxHeight
		if id := query.OrderIDs[index]; height == 0 && !archive.CoversOrder(store, id) {
			result, err := archive.SearchDecision(store, id)
			if err != nil {
				return nil, err
			}
			if result.Events == nil && !result.IsCovered {
				return nil, fmt.Errorf("%w: the decision on order %v may be below height %d", storagetypes.ErrPruned, id, result.FirstHeight)
			}
		}
	}
	return isSettled, nil
}
