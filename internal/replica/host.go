package replica

import (
	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/heads"
	"github.com/tevora-clearing/tessera/internal/replica/idmirror"
	"github.com/tevora-clearing/tessera/internal/replica/query"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/replica/statesync"
	"github.com/tevora-clearing/tessera/internal/replica/upgrade"
)

// Host connects a Replica to peers, clients and other threads. The server and
// the simulator implement it. No method calls back into the Replica directly.
type Host interface {
	eventloop.Host
	// Respond queues batch for a client without blocking, and owns it afterwards.
	Respond(client session.ClientID, batch *api.ResponseBatch)
}

// Store is the durable storage of one replica, as package storage implements
// it. Its read methods are safe for concurrent use.
type Store interface {
	consensus.Log
	query.Store
	upgrade.Store
	heads.Store
	idmirror.Store
	statesync.SnapshotStore
	statesync.LoaderStore
	statesync.RepairStore
	// AppendCommit commits the latest block appended at height.
	AppendCommit(height uint64, time int64, certified, events []byte, storedKeys []uint64, otherKeys ...uint64)
	// PrepareCommit does a part of AppendCommit in advance, on any thread.
	PrepareCommit(height uint64, events []byte)
	// SyncIdle makes the last appends and the synced offset durable.
	SyncIdle() error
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
	FrameStorageShortage
	FrameMemoryShortage
	FrameIDList
)
