package idmirror

import (
	"bytes"
	"encoding/binary"
	"io/fs"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/testkit/looptest"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// node is replica 0 of one of two ledgers.
type node struct {
	*Mirror
	host                  *looptest.Host
	files                 map[label.LedgerID][]byte
	point                 *eventloop.ReadPoint
	isComplete            bool
	scanCount, writeCount int
}

func (n *node) ReadIDList(issuer label.LedgerID, offset int64, size int) ([]byte, error) {
	file, exists := n.files[issuer]
	if !exists {
		return nil, fs.ErrNotExist
	}
	file = file[min(int(offset), len(file)):]
	return file[:min(size, len(file))], nil
}

func (n *node) WriteIDList(issuer label.LedgerID, list []byte) error {
	n.files[issuer] = bytes.Clone(list)
	n.writeCount++
	return nil
}

// ScanHomelessIDs visits enough IDs for several chunks.
func (n *node) ScanHomelessIDs(visit func(id []byte)) bool {
	if n.isComplete {
		n.scanCount++
		for index := range uint64(chunkBytes / 2) {
			visit(binary.BigEndian.AppendUint64(nil, index*0x9e3779b97f4a7c15))
		}
	}
	return n.isComplete
}

func (n *node) restart(ledger label.LedgerID) {
	n.host.Loop = eventloop.New(proof.ReplicaID{Ledger: ledger}, n.host, nil, n.host.Loop.Reading())
	n.Mirror = New(n.host.Loop, Config{
		Ledger: n, GetReadPoint: func() *eventloop.ReadPoint { return n.point }, Store: n, Keyring: prooftest.NewKeyring(2), Signer: prooftest.NewReplicaSigner(ledger, 0, 0),
	})
}

type pair [2]*node

func newPair() (nodes pair) {
	for index := range nodes {
		nodes[index] = &node{host: looptest.NewHost(), files: map[label.LedgerID][]byte{}, point: &eventloop.ReadPoint{}}
		nodes[index].restart(label.LedgerID(index))
	}
	return nodes
}

// runFor loses a quarter of the frames.
func (nodes pair) runFor(duration time.Duration) {
	for random := rand.New(rand.NewPCG(1, 0)); duration > 0; duration -= retryInterval / 4 {
		for _, n := range nodes {
			n.host.AdvanceTime(retryInterval / 4)
			n.Advance()
			n.host.FinishTasks()
			for _, frame := range n.host.Frames {
				if random.IntN(4) > 0 {
					nodes[frame.To.Ledger].HandleFrame(n.loop.ID(), frame.Bytes[1:])
				}
			}
			n.host.Frames = nil
		}
	}
}

func (nodes pair) requireCopy(t *testing.T, expectedScanCount int) {
	t.Helper()
	if own, copied := nodes[0].files[0], nodes[1].files[0]; len(own) <= 2*chunkBytes || !bytes.Equal(own, copied) || nodes[0].scanCount != expectedScanCount {
		t.Fatalf("the list has %d bytes and its copy %d after %d scans, expected equal lists after %d", len(own), len(copied), nodes[0].scanCount, expectedScanCount)
	}
}

func TestListIsWrittenOnceFromCompleteAndCommittedState(t *testing.T) {
	nodes := newPair()
	nodes.runFor(5 * time.Second)
	nodes[0].isComplete, nodes[0].point = true, eventloop.NewPendingReadPoint(1, 0)
	nodes.runFor(5 * time.Second)
	nodes[0].point.Resolve(false)
	nodes[0].host.FinishTasks()
	if nodes[0].writeCount > 0 {
		t.Fatal("the replica has written the list of an incomplete or reverted state")
	}
	nodes[0].point = &eventloop.ReadPoint{}
	nodes.runFor(20 * time.Second)
	nodes[0].restart(0)
	nodes[1].restart(1)
	nodes.runFor(3 * refreshInterval)
	nodes.requireCopy(t, 2)
	if nodes[0].writeCount != 1 || nodes[1].writeCount != 1 {
		t.Fatalf("write counts are %d and %d, expected 1", nodes[0].writeCount, nodes[1].writeCount)
	}
}

func TestRestartReplacesDamagedLists(t *testing.T) {
	nodes := newPair()
	nodes[0].isComplete = true
	nodes.runFor(20 * time.Second)
	for index, n := range nodes {
		n.files[0][chunkBytes+index]++
		n.restart(label.LedgerID(index))
	}
	nodes.runFor(20 * time.Second)
	nodes.requireCopy(t, 2)
}

func TestInvalidChunksReplaceNoList(t *testing.T) {
	nodes := newPair()
	nodes[0].isComplete = true
	nodes.runFor(2 * minWriteInterval)
	frame := append(nodes[0].encodeFrame(frameChunk, [32]byte{1}, 0), 3, 1, 2, 3)
	for size := range len(frame) {
		nodes[1].HandleFrame(proof.ReplicaID{}, frame[1:size+1])
	}
	nodes[1].host.FinishTasks()
	nodes.requireCopy(t, 1)
}
