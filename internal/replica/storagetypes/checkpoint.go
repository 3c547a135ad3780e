package storagetypes

// Checkpoint describes a scan of a ledger's live receipts, from which statements replay the archive.
type Checkpoint struct {
	// The scan began after the block at BaseHeight, and ended after that at EndHeight.
	BaseHeight, EndHeight uint64
	// StartTime separates two scans with the same BaseHeight.
	StartTime int64
	PartCount int
}

// CheckpointStore keeps checkpoints. Each of their parts is a list of opaque shards. It is safe for concurrent use.
type CheckpointStore interface {
	// WritePart stores the part with the index checkpoint.PartCount.
	WritePart(checkpoint Checkpoint, shards [][]byte) error
	// FinishCheckpoint makes checkpoint visible, with metadata. It may delete those whose BaseHeight is below minBaseHeight.
	FinishCheckpoint(checkpoint Checkpoint, metadata []byte, minBaseHeight uint64) error
	// ListCheckpoints returns the last few whose EndHeight is at most maxHeight, in descending order.
	ListCheckpoints(maxHeight uint64) ([]Checkpoint, error)
	// ReadShard passes the shard at shardIndex of each part to visit, one at a time. It fails with ErrCorrupt or ErrUnavailable.
	ReadShard(checkpoint Checkpoint, shardIndex int, visit func(shard []byte) error) (metadata []byte, err error)
}
