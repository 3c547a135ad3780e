package detection

import (
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/proof"
)

// archivedHeads tracks the blocks with a sender's latest delivery that the replica has neither executed nor read.
type archivedHeads struct {
	unreadHeights []uint64
	isReading     bool
	// retryAt follows a failed read.
	retryAt clock.Instant
}

// HandleSnapshot schedules a read of the senders' latest deliveries, which an installed snapshot may have skipped.
func (d *Detector) HandleSnapshot() {
	d.archivedHeads.unreadHeights = d.config.Channels.ListHeadBlocks()
	d.headExchange.Restart()
}

// partitionHeights separates the heights that the archive has from those that are pruned or not yet copied.
func (d *Detector) partitionHeights(heights []uint64) (missing, archived []uint64) {
	firstHeight, _ := d.config.Store.FirstHeight()
	sorted := slices.Compact(slices.Sorted(slices.Values(heights)))
	index, _ := slices.BinarySearch(sorted, firstHeight)
	return sorted[:index], sorted[index:]
}

// maybeReadHeads passes gossip the deliveries of those unreadHeights that the history copy has reached.
func (d *Detector) maybeReadHeads() {
	heads := &d.archivedHeads
	_, heights := d.partitionHeights(heads.unreadHeights)
	if heads.isReading || len(heights) == 0 || d.loop.Now() < heads.retryAt {
		return
	}
	var deliveries []*proof.Delivery
	var readHeights []uint64
	heads.isReading = true
	host{d}.RunInBackground(func() {
		for _, height := range heights {
			if inBlock, err := archive.ReadCertifiedDeliveries(d.config.Store, height); err == nil {
				deliveries, readHeights = append(deliveries, inBlock...), append(readHeights, height)
			}
		}
	}, func() {
		heads.isReading = false
		if !slices.Equal(readHeights, heights) {
			heads.retryAt = d.loop.Now().Add(time.Second)
		}
		heads.unreadHeights = slices.DeleteFunc(heads.unreadHeights, func(height uint64) bool { return slices.Contains(readHeights, height) })
		d.observeArchivedDeliveries(deliveries)
	})
}

// observeArchivedDeliveries also records their heads, which earlier releases did not save.
func (d *Detector) observeArchivedDeliveries(deliveries []*proof.Delivery) {
	d.config.Heads.RecordDeliveries(deliveries)
	for _, delivery := range deliveries {
		d.gossip.ObserveDelivery(delivery)
	}
}
