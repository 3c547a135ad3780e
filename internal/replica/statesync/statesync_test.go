package statesync

import (
	"bytes"
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

func TestRebuildOnLossyNetworkEndsIdle(t *testing.T) {
	for seed := range uint64(30) {
		c := newCluster(t, seed)
		c.filter = func(from uint8, _ *Message) bool { return uint64(from) != seed%4+1 && c.random.IntN(5) > 0 }
		c.requireRebuilt(600*time.Second, 40)
		if !c.runUntil(2*leaseDuration, func() bool { return len(c.events) == 0 }) || len(c.nodes[1].syncer.sessions[0].leases) > 0 {
			t.Fatalf("seed %d: timers or leases remain after the rebuild", seed)
		}
	}
}

func TestRebuildWithLyingPeer(t *testing.T) {
	forged := []byte("forged")
	for name, alterMessage := range map[string]func(*Message){
		"chunks": func(m *Message) { m.Data = forged },
		"description": func(m *Message) {
			if m.Snapshot != nil {
				m.Snapshot.ChunkHashes[7][0]++
			}
		},
		"certificates": func(m *Message) {
			if m.Snapshot != nil {
				m.Snapshot.Entry.CertifiedHeader = forged
			}
			for index := range m.Entries {
				m.Entries[index].CertifiedHeader = forged
			}
		},
		"index keys": func(m *Message) {
			if len(m.Entries) > 1 {
				m.Entries[1].Fingerprints = nil
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(10) {
				c := newCluster(t, seed)
				c.filter = func(from uint8, message *Message) bool {
					if from == 1 {
						alterMessage(message)
					}
					return true
				}
				c.requireRebuilt(5*time.Second, 40)
			}
		})
	}
}

func TestSnapshotOfOnePeerIsNotTrusted(t *testing.T) {
	c := newCluster(t, 1)
	c.nodes[1].writeSnapshot(90, "forged")
	c.filter = func(from uint8, _ *Message) bool { return from != 2 }
	if c.runUntil(100*time.Second, func() bool { return c.sentChunkCount > 0 }) {
		t.Fatal("fetched a snapshot that only one peer offers")
	}
	c.filter = func(uint8, *Message) bool { return true }
	c.requireRebuilt(5*time.Second, 40)
}

func TestFaultScenarios(t *testing.T) {
	t.Run("slow_state_transfer", func(t *testing.T) {
		c := newCluster(t, 1)
		c.chunkInterval = 10 * time.Second
		for interval := 1; interval <= 4; interval++ {
			c.runUntilChunksStored(interval * 15)
			c.commitAndSnapshot(uint64(40 + interval*10))
			c.startNode(1, c.nodes[1].directory)
		}
		c.requireRebuilt(1000*time.Second, 40)
	})
	t.Run("disk_full", func(t *testing.T) {
		c := newCluster(t, 1)
		directory := c.nodes[0].directory
		directory.SetSpaceLimit(directory.UsedBytes() + 9000)
		if !c.runUntil(5*time.Second, func() bool { return errors.Is(c.nodes[0].err, syscall.ENOSPC) }) {
			t.Fatalf("error is %v, expected ENOSPC", c.nodes[0].err)
		}
		directory.SetSpaceLimit(-1)
		c.startNode(0, directory)
		c.requireRebuilt(5*time.Second, 40)
	})
}

func TestDownloadResumesAfterRestart(t *testing.T) {
	c := newCluster(t, 1)
	c.chunkInterval = time.Second / 100
	c.runUntilChunksStored(80)
	c.startNode(0, c.nodes[0].directory)
	c.sentChunkCount = 0
	c.requireRebuilt(5*time.Second, 40)
	if c.sentChunkCount > testChunkCount/2 {
		t.Fatalf("%d chunks were sent for the last 20", c.sentChunkCount)
	}
}

func TestDownloadKeepsTheFilesOfAnAbandonedSnapshot(t *testing.T) {
	c := newCluster(t, 1)
	c.chunkInterval, c.fileLabels = time.Second/100, []string{"a", "b", "c", "d"}
	c.commitAndSnapshot(50)
	c.runUntilChunksStored(4*testChunkCount + 1)
	c.fileLabels[3] = "e"
	c.commitAndSnapshot(60)
	c.nodes[0].directory.Crash()
	c.startNode(0, c.nodes[0].directory)
	c.sentChunkCount = 0
	c.requireRebuilt(5*time.Second, 60)
	if damaged := c.nodes[0].store.ListDamagedFiles(); len(damaged) > 0 || c.sentChunkCount >= 3*testChunkCount {
		t.Fatalf("%d files are missing after %d chunks were sent, expected about %d chunks", len(damaged), c.sentChunkCount, 2*testChunkCount)
	}
}

func TestOnePeerRepairsADataFileDespiteALiar(t *testing.T) {
	c := newCluster(t, 1)
	c.fileLabels = []string{"a"}
	c.commitAndSnapshot(50)
	c.requireRebuilt(5*time.Second, 50)
	c.filter = func(from uint8, message *Message) bool {
		if from == 1 {
			message.Data = []byte("forged")
		}
		return from != 2
	}
	n := c.nodes[0]
	reader, err := n.store.OpenSnapshot(50)
	c.requireNoError(err)
	hash := reader.Snapshot().Files[0].ComputeHash()
	n.directory.FlipBit(fmt.Sprintf("%x.data", hash), 4096)
	if _, err := n.store.ReadFileChunk(hash, 0); !errors.Is(err, storagetypes.ErrDamagedFile) {
		t.Fatalf("error is %v, expected ErrDamagedFile", err)
	}
	n.advanceSyncer()
	c.runUntil(time.Minute, func() bool { return len(n.store.ListDamagedFiles()) == 0 })
	_, err = n.store.ReadFileChunk(hash, 0)
	c.requireNoError(err)
}

func TestDownloadSwitchesWhenSnapshotIsLost(t *testing.T) {
	c := newCluster(t, 1)
	c.chunkInterval = time.Second / 100
	c.runUntilChunksStored(20)
	c.commitAndSnapshot(50)
	c.filter = func(from uint8, message *Message) bool { return from != 1 || message.Kind == KindOffers }
	c.startNode(2, c.nodes[2].directory)
	c.startNode(3, c.nodes[3].directory)
	c.requireRebuilt(2*stallTimeout, 50)
}

func TestRequestFloodIsBounded(t *testing.T) {
	c := newCluster(t, 1)
	c.events = nil
	for range 1000 {
		c.nodes[1].syncer.HandleMessage(0, 0, (&Message{Kind: KindEntriesRequest, Height: 40, Count: 40}).AppendTo(nil))
	}
	if len(c.events) != maxReadsPerPeer {
		t.Fatalf("%d reads are in progress, expected %d", len(c.events), maxReadsPerPeer)
	}
}

func FuzzHandleMessage(f *testing.F) {
	chunks := storagetypes.ChunkList{SizeBytes: 3, ChunkBytes: 2, ChunkHashes: make([][32]byte, 2)}
	snapshot := &storagetypes.Snapshot{ChunkList: chunks, Files: []storagetypes.FileDescription{{ChunkList: chunks}}}
	for kind := KindOfferRequest; kind <= KindDigests; kind++ {
		f.Add((&Message{Kind: kind, Height: 40, Count: 99, Snapshot: snapshot, Offers: []Offer{{}}, Entries: []storagetypes.Entry{{}}}).AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if message, err := ParseMessage(encoded); err == nil && !bytes.Equal(message.AppendTo(nil), encoded) {
			t.Fatalf("%x is not the canonical encoding of %+v", encoded, message)
		}
		c := newCluster(t, 1)
		c.runUntilChunksStored(1)
		c.nodes[0].syncer.HandleMessage(c.now, 1, encoded)
		c.nodes[2].syncer.HandleMessage(c.now, 1, encoded)
		c.requireRebuilt(5*time.Second, 40)
	})
}
