package statesync

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/proof"
)

const testChunkCount = 100

type event struct {
	time   clock.Instant
	action func()
}

// cluster runs four Syncers on real Stores. Replica 0 starts with an empty disk.
type cluster struct {
	t      *testing.T
	random *rand.Rand
	now    clock.Instant
	events []event
	nodes  [proof.ReplicaCount]*node
	// filter may alter a message, and drops it by returning false.
	filter func(from uint8, message *Message) bool
	// chunkInterval is the time that each chunk occupies its sender's link.
	chunkInterval  time.Duration
	sentChunkCount int
	// fileLabels has the contents of the data files that the next snapshots name.
	fileLabels []string
}

type node struct {
	*cluster
	index        uint8
	directory    *memfs.FS
	store        *storage.Store
	syncer       *Syncer
	timer        clock.Instant
	linkFreeTime clock.Instant
	err          error
}

func newCluster(t *testing.T, seed uint64) *cluster {
	c := &cluster{t: t, random: rand.New(rand.NewPCG(seed, 0)), filter: func(uint8, *Message) bool { return true }}
	for index := range uint8(proof.ReplicaCount) {
		c.startNode(index, memfs.New(seed))
	}
	c.commitAndSnapshot(40)
	return c
}

func (c *cluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) startNode(index uint8, directory *memfs.FS) {
	directory.Kill()
	store, err := storage.Open(directory, storage.Options{})
	c.requireNoError(err)
	c.nodes[index] = &node{cluster: c, index: index, directory: directory, store: store}
	c.nodes[index].syncer = New(index, store, c.nodes[index])
	c.scheduleEvent(0, c.nodes[index].advanceSyncer)
}

func (c *cluster) commitAndSnapshot(lastHeight uint64) {
	for _, peer := range c.nodes[1:] {
		for height := peer.store.CommittedHeight() + 1; height <= lastHeight; height++ {
			peer.store.AppendBlock(height, fmt.Append(nil, "block", height), nil)
			peer.store.AppendCommit(height, int64(height), fmt.Append(nil, "signed", peer.index), []byte("events"), []uint64{height})
		}
		c.requireNoError(peer.store.Sync())
		peer.writeSnapshot(lastHeight, "honest")
	}
}

func (n *node) writeSnapshot(height uint64, content string) {
	entry, err := n.store.ReadEntry(n.store.CommittedHeight())
	n.requireNoError(err)
	entry.Height = height
	writer, err := n.store.CreateSnapshot(entry, []byte("signed chain"))
	n.requireNoError(err)
	for index := range testChunkCount {
		n.requireNoError(writer.AppendChunk(fmt.Appendf(nil, "%s %d %03d", content, height, index)))
	}
	var descriptions []storagetypes.FileDescription
	for _, label := range n.fileLabels {
		file, err := storagetypes.WriteFile(n.store.CreateDataFile, storagetypes.AccessRandom, func(output *storagetypes.ChunkWriter) (err error) {
			for index := range testChunkCount {
				err = errors.Join(err, output.AppendChunk(fmt.Appendf(nil, "%s %03d", label, index)))
			}
			return err
		})
		n.requireNoError(err)
		defer file.Release()
		descriptions = append(descriptions, *file.Description())
	}
	n.requireNoError(errors.Join(writer.Commit(descriptions), writer.Close()))
}

func (c *cluster) scheduleEvent(delay time.Duration, action func()) {
	index := sort.Search(len(c.events), func(index int) bool { return c.events[index].time > c.now.Add(delay) })
	c.events = slices.Insert(c.events, index, event{c.now.Add(delay), action})
}

// runUntil reports whether condition became true within the simulated timeout.
func (c *cluster) runUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := c.now.Add(timeout); !condition(); {
		if len(c.events) == 0 || c.events[0].time > deadline {
			return false
		}
		next := c.events[0]
		c.now, c.events = next.time, c.events[1:]
		next.action()
	}
	return true
}

// advanceSyncer does the replica's part: it installs a fetched snapshot.
func (n *node) advanceSyncer() {
	if n.nodes[n.index] != n {
		return
	}
	if height := n.store.SnapshotHeight(); height > n.store.CommittedHeight() {
		reader, err := n.store.OpenSnapshot(height)
		n.requireNoError(err)
		n.requireNoError(errors.Join(n.store.SkipToEntry(reader.Snapshot().Entry), reader.Close()))
	}
	var minHeight uint64
	if n.store.CommittedHeight() == 0 {
		minHeight = 1
	}
	next, err := n.syncer.Advance(n.now, minHeight)
	n.err = err
	if next != clock.Never && next != n.timer {
		n.timer = next
		n.scheduleEvent(next.Sub(n.now), n.advanceSyncer)
	}
}

func (n *node) Send(to uint8, message *Message) {
	message, err := ParseMessage(message.AppendTo(nil))
	n.requireNoError(err)
	if !n.filter(n.index, message) {
		return
	}
	delay := time.Duration(n.random.IntN(5000)) * time.Microsecond
	if message.Kind == KindChunk {
		n.sentChunkCount++
		n.linkFreeTime = max(n.linkFreeTime, n.now).Add(n.chunkInterval)
		delay += n.linkFreeTime.Sub(n.now)
	}
	n.scheduleEvent(delay, func() {
		n.nodes[to].syncer.HandleMessage(n.now, n.index, message.AppendTo(nil))
		n.nodes[to].advanceSyncer()
	})
}

func (n *node) RunInBackground(work func(), done func(clock.Instant)) {
	n.scheduleEvent(time.Duration(n.random.IntN(2000))*time.Microsecond, func() {
		if n.nodes[n.index] == n {
			work()
			done(n.now)
			n.advanceSyncer()
		}
	})
}

func (*node) AddEpochChain(chain []byte) ([]byte, error) {
	return chain, verifySymbolicSignature(chain)
}

func (*node) VerifyCertificates(entries []storagetypes.Entry) (err error) {
	for _, entry := range entries {
		err = errors.Join(err, verifySymbolicSignature(entry.CertifiedHeader))
	}
	return err
}

// SelectProvenEntries proves nothing, as for the compact blocks of earlier rules.
func (*node) SelectProvenEntries(uint64, []storagetypes.Entry, ReadEntryFunc) []storagetypes.Entry {
	return nil
}

func verifySymbolicSignature(data []byte) error {
	if !bytes.HasPrefix(data, []byte("signed")) {
		return proof.ErrInvalidCertificate
	}
	return nil
}

// requireRebuilt waits until replica 0 has an honest snapshot and the whole archive.
func (c *cluster) requireRebuilt(timeout time.Duration, height uint64) {
	c.t.Helper()
	rebuilt := c.nodes[0]
	if !c.runUntil(timeout, func() bool {
		firstHeight, _ := rebuilt.store.FirstHeight()
		return rebuilt.store.CommittedHeight() == height && firstHeight == 1
	}) {
		c.t.Fatalf("not rebuilt to height %d at %d s: committed height %d, error %v", height, c.now.Sub(0)/time.Second, rebuilt.store.CommittedHeight(), rebuilt.err)
	}
	reader, err := rebuilt.store.OpenSnapshot(height)
	c.requireNoError(err)
	for index := range testChunkCount {
		if chunk, err := reader.ReadChunk(index); string(chunk) != fmt.Sprintf("honest %d %03d", height, index) {
			c.t.Fatalf("chunk %d is %q with error %v", index, chunk, err)
		}
	}
	for ; height > 0; height-- {
		entry, err := rebuilt.store.ReadEntry(height)
		expected, peerErr := c.nodes[3].store.ReadEntry(height)
		c.requireNoError(errors.Join(err, peerErr, verifySymbolicSignature(entry.CertifiedHeader)))
		if entry.Digest() != expected.Digest() {
			c.t.Fatalf("entry is %+v, expected %+v", entry, expected)
		}
	}
}

func (c *cluster) runUntilChunksStored(count int) {
	c.t.Helper()
	if !c.runUntil(1000*time.Second, func() bool {
		_, storedCount, _ := c.nodes[0].syncer.Progress()
		return storedCount >= count
	}) {
		c.t.Fatalf("fewer than %d chunks were stored", count)
	}
}
