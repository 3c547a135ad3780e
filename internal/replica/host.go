package replica

import (
	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Host connects a Replica to a network and to other threads. The server and
// the simulator implement it. No method calls back into the Replica directly.
type Host interface {
	// Send queues frame for another replica without blocking, and may drop it.
	// Neither side modifies frame afterwards, so one frame can go to many peers.
	Send(to proof.ReplicaID, frame []byte)
	// Respond queues batch for a client without blocking, and owns it afterwards.
	Respond(client ClientID, batch *api.ResponseBatch)
	// RunParallel calls work for each index below count, in any order and
	// possibly concurrently, and returns when all calls have returned.
	RunParallel(count int, work func(index int))
	// RunInBackground calls work on any thread, and afterwards calls done on
	// the Replica's thread, followed by Advance.
	RunInBackground(work func(), done func(now receipt.Timestamp))
}

// ClientID identifies one client stream. The host never reuses one.
type ClientID uint64

// Store is the durable storage of one replica, as package storage implements
// it. Its read methods are safe for concurrent use.
type Store interface {
	consensus.Log
	snapshotStore
	// AppendCommit commits the latest block appended at height.
	AppendCommit(height uint64, time int64, certified, events []byte, indexKeys []uint64)
	// CommittedHeight returns the height of the last AppendCommit.
	CommittedHeight() uint64
	// SyncIdle makes the last appends and the synced offset durable.
	SyncIdle() error
	// FindHeights returns the blocks that may have been committed with indexKey.
	FindHeights(indexKey uint64) ([]uint64, error)
	// FindHeightsSince is FindHeights without the blocks before minTime.
	FindHeightsSince(indexKey uint64, minTime int64) ([]uint64, error)
	// NextTask returns slow work for a background thread, or nil.
	NextTask() func()
}

// FrameKind is the first byte of a frame between replicas. It selects the
// component that decodes the rest.
type FrameKind = byte

// The frame kinds.
const (
	FrameConsensus FrameKind = iota + 1
	FrameDelivery
	FrameRequests
	FrameSnapshot
	FrameDetection
)
