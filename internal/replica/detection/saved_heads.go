package detection

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/archive"
)

// Store is the archive, and a file for the certificates that it has pruned. It is safe for concurrent use.
type Store interface {
	archive.Store
	ReadHeads() ([]byte, error)
	WriteHeads(heads []byte) error
}

// savedHeads keeps a ledger's latest certificate across a restart. Only that can stop the ledger from signing again on old disks.
type savedHeads struct {
	// firstHeight is the start of the archive at the last successful write.
	firstHeight uint64
	isWriting   bool
}

func (d *Detector) restoreHeads() {
	heads, _ := d.config.Store.ReadHeads() // Without the file, the sender's next delivery starts its chain.
	d.gossip.RestoreHeads(heads)
}

// maybeSaveHeads writes the file once for each change of the archive's start, while that is above a sender's latest delivery.
func (d *Detector) maybeSaveHeads() {
	firstHeight, _ := d.config.Store.FirstHeight()
	isPruned := func(height uint64) bool { return height < firstHeight }
	if d.savedHeads.isWriting || d.savedHeads.firstHeight == firstHeight || !slices.ContainsFunc(d.config.Channels.ListHeadBlocks(), isPruned) {
		return
	}
	var err error
	heads := d.gossip.EncodeHeads()
	d.savedHeads.isWriting = true
	d.loop.RunInBackground(func() { err = d.config.Store.WriteHeads(heads) }, func() {
		d.savedHeads.isWriting = false
		if err == nil {
			d.savedHeads.firstHeight = firstHeight
		}
	})
}
