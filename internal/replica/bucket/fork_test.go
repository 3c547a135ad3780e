package bucket

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/testkit/s3test"
)

// firstWriter makes a table precede the others of its height in a listing.
const firstWriter = 1

// startForkedCopy returns a copy of r with the same prefix and key, whose blocks differ from forkHeight on.
func (r *testReplica) startForkedCopy() *testReplica {
	r.growThrough(forkHeight - 1)
	r.restart()
	fork := &testReplica{t: r.t, objects: r.objects, disk: copyDisk(r.t, r.disk), owner: r.owner, usesBucket: true, chain: 1}
	fork.open()
	r.t.Cleanup(fork.close)
	return fork
}

// fillGap copies up to blockCount blocks at the end of the highest gap.
func (r *testReplica) fillGap(blockCount uint64) {
	firstHeight, lastHeight, _ := r.store.FindGap()
	var entries []storagetypes.Entry
	for height := max(firstHeight, max(lastHeight, blockCount)-blockCount+1); height <= lastHeight; height++ {
		entries = append(entries, makeEntry(r.chain, height))
	}
	requireNoError(r.t, r.store.FillGap(entries))
}

func TestWipedReplicaUsesNoBlockOfAForkedCopy(t *testing.T) {
	t.Parallel()
	for name, uploadsFirst := range map[string]bool{"at_once": false, "after_later_uploads": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newTestReplica(t, s3test.NewDirectoryStorage(t))
			r.startForkedCopy().growThrough(2000)
			r.commitThrough(2600)
			r.wipe()
			requireNoError(t, r.runSteps())
			if uploadsFirst {
				r.fillGap(300)
				r.growThrough(3200)
				r.restart()
			}
			r.fillGap(1000)
			requireError(t, r.checkHeight(1500), storage.ErrUnavailable)
			_, err := r.advanceUploads()
			requireError(t, err, errForked)
			r.restart()
			requireError(t, r.runSteps(), errForked)
			if _, _, hasGap := r.store.FindGap(); !hasGap || r.config.Objects.Counters.Writes.Load() > 0 {
				t.Fatal("the replica reports a whole history, or writes to the bucket")
			}

			r.objects = s3test.NewDirectoryStorage(t)
			r.restart()
			r.copyFromPeers(true)
			r.growThrough(3600)
			r.requireWholeHistory()
		})
	}
}

// The copy uploads a file at the same time as the replica, and then finds the replica's root.
func TestFileOfAForkedCopyIsNotRead(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t, s3test.NewDirectoryStorage(t))
	fork := r.startForkedCopy()
	fork.writer = firstWriter
	fork.commitThrough(2000)
	for _, file := range fork.store.ListUploadBacklog(maxUploadBatch) {
		requireNoError(t, fork.uploadFile(file))
	}
	r.growThrough(3000)
	r.restart()
	r.requireWholeHistory()
}

// The replica keeps running while its directory is copied, so the copy's root names its process.
func TestForkedCopyReadsNoLaterFileOfTheOriginal(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t, s3test.NewDirectoryStorage(t))
	r.writer = firstWriter
	fork := r.startForkedCopy()
	r.writer = firstWriter
	r.commitThrough(2000)
	for _, file := range r.store.ListUploadBacklog(maxUploadBatch) {
		requireNoError(t, r.uploadFile(file))
	}
	fork.growThrough(3000)
	fork.restart()
	fork.requireWholeHistory()
}
