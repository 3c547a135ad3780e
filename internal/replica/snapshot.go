package replica

import (
	"github.com/tevora-clearing/tessera/internal/consensus"
	"github.com/tevora-clearing/tessera/receipt"
)

// SnapshotOptions configures snapshots.
type SnapshotOptions struct{}

func defaultSnapshotOptions() SnapshotOptions { return SnapshotOptions{} }

type snapshotStore interface{}

type snapshots struct{}

func (r *Replica) loadSnapshot() error                         { return nil }
func (r *Replica) maybeTakeSnapshot(block *consensus.Block)    {}
func (r *Replica) recordBlockSize(block *consensus.Block)      {}
func (r *Replica) handleSnapshotFrame(from uint8, body []byte) {}
func (r *Replica) advanceSnapshots() receipt.Timestamp         { return never }
