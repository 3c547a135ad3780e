package bucket

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/objectstore"
	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/testkit/s3test"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	keysPerBlock   = 40
	sharedKey      = 7
	retentionBytes = 256 << 10
	blockInterval  = 10
	forkHeight     = 1001
)

func TestMain(m *testing.M) {
	s3test.SetCredentials()
	m.Run()
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	requireError(t, err, nil)
}

func requireError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

// headerHashes caches getHeaderHash by chain and height.
var headerHashes sync.Map

func getHeaderHash(chain byte, height uint64) proof.Hash {
	key := [2]uint64{uint64(chain), height}
	if hash, isCached := headerHashes.Load(key); isCached {
		return hash.(proof.Hash)
	}
	if height == 0 {
		return proof.Hash{}
	}
	certified, _ := proof.ParseCertifiedHeader(makeEntry(chain, height).CertifiedHeader)
	headerHashes.Store(key, certified.Header.Hash())
	return certified.Header.Hash()
}

// makeEntry returns other blocks for each chain, from forkHeight on.
func makeEntry(chain byte, height uint64) storagetypes.Entry {
	if height < forkHeight {
		chain = 0
	}
	contents := make([]byte, 300)
	_, _ = rand.NewChaCha8([32]byte{chain, byte(height), byte(height >> 8), byte(height >> 16)}).Read(contents)
	events := blockdata.Events{Encoded: codec.AppendBytes(nil, contents[:100])}
	_ = events.BuildTree()
	certified := proof.CertifiedHeader{Header: proof.Header{
		Height: height, Parent: getHeaderHash(chain, height-1), Time: receipt.Timestamp(height * blockInterval), EventsRoot: events.Root(),
	}}
	certified.Certificate.Signers = 0b111
	return storagetypes.Entry{Height: height, Time: int64(certified.Header.Time), Block: contents[100:], CertifiedHeader: certified.AppendTo(nil), Events: events.Encoded}
}

func getOwnKey(height uint64) uint64 { return height * 1000 }

func listKeys(entry *storagetypes.Entry) []uint64 {
	keys := []uint64{sharedKey}
	for index := range uint64(keysPerBlock) {
		keys = append(keys, getOwnKey(entry.Height)+index)
	}
	return keys
}

// testReplica runs the steps of the workers itself, so that a test is deterministic.
type testReplica struct {
	*Archive
	t       *testing.T
	objects *s3test.Storage
	disk    storage.FS
	owner   string
	chain   byte
	// usesBucket is false until the replica has an archive URL.
	usesBucket bool
}

func newTestReplica(t *testing.T, objects *s3test.Storage) *testReplica {
	r := &testReplica{t: t, objects: objects, disk: memfs.New(1), owner: "replica-0", usesBucket: true}
	r.open()
	t.Cleanup(r.close)
	return r
}

func (r *testReplica) open() {
	location, err := objectstore.ParseLocation(r.objects.URL)
	requireNoError(r.t, err)
	objects, err := location.Open(r.owner, "")
	requireNoError(r.t, err)
	signer := signature.NewSigner(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	r.Archive = New(Config{
		Objects: objects, Owner: r.owner, Signer: signer, IsOwnKey: func(key [32]byte) bool { return key == signer.PublicKey() },
		Verifier: proof.NewKeyring(&proof.Manifest{}, nil).Verifier(), VerifyCertificate: func(*proof.CertifiedHeader) error { return nil }, ListIndexKeys: listKeys,
	})
	r.shardBytes, r.partBytes = 3*chunkBytes, 2*chunkBytes
	options := storage.Options{SegmentBytes: 16 << 10, CompactionBlocks: 64, IndexBufferBlocks: 100, ListIndexKeys: listKeys}
	if r.usesBucket {
		options.Remote, options.RetentionBytes = r.Archive, retentionBytes
	}
	store, err := storage.Open(r.disk, options)
	requireNoError(r.t, err)
	requireNoError(r.t, r.AttachStore(store))
	r.isStarted.Store(true)
}

func (r *testReplica) close() {
	r.Close()
	_ = r.store.Close() // A test may have closed it.
}

// restart empties the caches.
func (r *testReplica) restart() {
	r.close()
	r.open()
}

func (r *testReplica) runLocalTasks() {
	for task := r.store.NextTask(); task != nil; task = r.store.NextTask() {
		task()
	}
	requireNoError(r.t, r.store.Err())
}

// runSteps returns once no worker has anything to do, or one has failed.
func (r *testReplica) runSteps() error {
	_, err := r.refreshRoot()
	for isBusy := true; isBusy && err == nil; {
		r.runLocalTasks()
		_, suspectErr := r.checkSuspects()
		uploadPause, uploadErr := r.advanceUploads()
		indexPause, indexErr := r.advanceIndex()
		isBusy, err = uploadPause == 0 || indexPause == 0, errors.Join(suspectErr, uploadErr, indexErr)
	}
	return err
}

func (r *testReplica) writeSnapshot(height uint64) {
	writer, err := r.store.CreateSnapshot(makeEntry(r.chain, height), nil)
	requireNoError(r.t, err)
	requireNoError(r.t, errors.Join(writer.AppendChunk([]byte("state")), writer.Commit(nil), writer.Close()))
}

// commitThrough also takes snapshots and runs the local tasks.
func (r *testReplica) commitThrough(lastHeight uint64) {
	for height := r.store.CommittedHeight() + 1; height <= lastHeight; height++ {
		entry := makeEntry(r.chain, height)
		r.store.AppendState([]byte("state"))
		r.store.AppendBlock(height, entry.Block, []byte("lock"))
		r.store.AppendCommit(height, entry.Time, entry.CertifiedHeader, entry.Events, listKeys(&entry))
		requireNoError(r.t, r.store.Sync())
		if height%50 == 0 {
			r.writeSnapshot(height)
		}
		r.runLocalTasks()
	}
}

// growThrough is commitThrough with regular uploads.
func (r *testReplica) growThrough(lastHeight uint64) {
	for r.store.CommittedHeight() < lastHeight {
		r.commitThrough(min(r.store.CommittedHeight()+200, lastHeight))
		requireNoError(r.t, r.runSteps())
	}
}

// installSnapshot continues the log at height, as after a transfer from peers.
func (r *testReplica) installSnapshot(height uint64) {
	r.writeSnapshot(height)
	requireNoError(r.t, r.store.SkipToEntry(makeEntry(r.chain, height)))
}

func (r *testReplica) wipe() {
	height := r.store.CommittedHeight()
	r.close()
	r.disk = memfs.New(1)
	r.open()
	r.installSnapshot(height + 1)
}

// copyFromPeers fills each gap as the backfill does, and returns the number of blocks.
func (r *testReplica) copyFromPeers(isCompact bool) (blockCount int) {
	readEntry := func(height uint64) (storagetypes.Entry, error) { return makeEntry(r.chain, height), nil }
	for {
		requireNoError(r.t, r.runSteps())
		firstHeight, lastHeight, isFound := r.store.FindGap()
		if !isFound {
			return blockCount
		}
		if !r.store.CanFillGap() {
			r.t.Fatal("the copy waits although nothing is left to upload")
		}
		var entries []storagetypes.Entry
		for entry, err := range compaction.IterateEntries(max(firstHeight, max(lastHeight, 300)-299), lastHeight, readEntry) {
			requireNoError(r.t, err)
			if !isCompact {
				entry = makeEntry(r.chain, entry.Height)
			}
			entries = append(entries, entry)
		}
		slices.Reverse(entries)
		requireNoError(r.t, r.store.FillGap(entries))
		blockCount += len(entries)
	}
}

// checkHeight returns an error only if it is retryable, and fails the test on a wrong answer.
func (r *testReplica) checkHeight(height uint64) error {
	r.t.Helper()
	entry, readErr := r.store.ReadEntry(height)
	if expected := makeEntry(r.chain, height); readErr == nil && (!bytes.Equal(entry.Block, expected.Block) || !bytes.Equal(entry.Events, expected.Events)) {
		r.t.Fatalf("block %d has other contents", height)
	}
	heights, searchErr := r.store.FindHeights(getOwnKey(height))
	if searchErr == nil && !slices.Equal(heights, []uint64{height}) {
		r.t.Fatalf("the key of block %d is in blocks %v", height, heights)
	}
	for _, err := range []error{readErr, searchErr} {
		if err != nil && (errors.Is(err, storage.ErrPruned) || !errors.Is(err, storage.ErrUnavailable) && !errors.Is(err, storagetypes.ErrIndexIncomplete)) {
			r.t.Fatalf("block %d has error %v, expected a retryable one", height, err)
		}
	}
	return errors.Join(readErr, searchErr)
}

func (r *testReplica) countFailures() (failureCount int) {
	r.t.Helper()
	for height := uint64(1); height <= r.store.CommittedHeight(); height += 3 {
		if r.checkHeight(height) != nil {
			failureCount++
		}
	}
	return failureCount
}

// requireWholeHistory also requires that most of it is only in the bucket.
func (r *testReplica) requireWholeHistory() {
	r.t.Helper()
	lastHeight := r.store.CommittedHeight()
	var localCount uint64
	for height := uint64(1); height <= lastHeight; height++ {
		requireNoError(r.t, r.checkHeight(height))
		if r.store.HasLocalBlock(height) {
			localCount++
		}
	}
	all, err := r.store.FindHeights(sharedKey)
	requireNoError(r.t, err)
	page, err := r.store.FindHeightsFrom(sharedKey, 99, 3)
	requireNoError(r.t, err)
	firstHeight, firstTime := r.store.FirstHeight()
	actual := fmt.Sprint(len(all), page, firstHeight, firstTime, 2*localCount > lastHeight, r.store.ArchiveBytes() <= retentionBytes, r.store.IsIndexIncomplete(), r.GetStatus().DamagedBlocks)
	if expected := fmt.Sprint(lastHeight, []uint64{99, 100, 101}, 1, blockInterval, false, true, false, 0); actual != expected {
		r.t.Fatalf("the history has the figures %s, expected %s", actual, expected)
	}
}

func (r *testReplica) countReads() uint64 {
	return r.config.Objects.Counters.Reads.Load() + r.config.Objects.Counters.Lists.Load()
}
