package bucket

import (
	"errors"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/testkit/s3test"
)

// writeCheckpoint writes parts with two shards, of which the second is the part's index. It calls beforePart before each.
func writeCheckpoint(checkpoints *Checkpoints, height uint64, partCount int, beforePart func(index int)) (storagetypes.Checkpoint, error) {
	checkpoint := storagetypes.Checkpoint{BaseHeight: height, EndHeight: height}
	for ; checkpoint.PartCount < partCount; checkpoint.PartCount++ {
		beforePart(checkpoint.PartCount)
		if err := checkpoints.WritePart(checkpoint, [][]byte{nil, {byte(checkpoint.PartCount)}}); err != nil {
			return checkpoint, err
		}
	}
	return checkpoint, checkpoints.FinishCheckpoint(checkpoint, []byte("metadata"), 0)
}

func TestCheckpointNeedsAllItsParts(t *testing.T) {
	const partCount = concurrentPartReads + 3
	replica := newTestReplica(t, s3test.NewStorage(t))
	checkpoints := NewLocalCheckpoints(replica.config, t.TempDir(), func() error { return nil })
	checkpoint, err := writeCheckpoint(checkpoints, 5, partCount, func(int) {})
	requireNoError(t, err)
	var shards []byte
	readShards := func() error {
		_, err := checkpoints.ReadShard(checkpoint, 1, func(shard []byte) error { shards = append(shards, shard...); return nil })
		return err
	}
	requireNoError(t, readShards())
	slices.Sort(shards)
	if len(shards) != partCount || len(slices.Compact(shards)) != partCount {
		t.Fatalf("the shards are %v, expected one of each of %d parts", shards, partCount)
	}
	requireNoError(t, replica.config.Objects.DeleteObject(t.Context(), formatCheckpointPartName(checkpoint, partCount-1)))
	requireError(t, readShards(), storagetypes.ErrCorrupt)
}

func TestCheckpointStopsAndFreesItsPartsAtTheReserve(t *testing.T) {
	replica, errNoSpace := newTestReplica(t, s3test.NewStorage(t)), errors.New("no space")
	var shortage error
	checkpoints := NewLocalCheckpoints(replica.config, t.TempDir(), func() error { return shortage })
	_, err := writeCheckpoint(checkpoints, 5, 1, func(int) {})
	requireNoError(t, err)
	_, err = writeCheckpoint(checkpoints, 9, 3, func(index int) { shortage = map[int]error{2: errNoSpace}[index] })
	requireError(t, err, errNoSpace)
	listed, err := checkpoints.ListCheckpoints(9)
	requireNoError(t, err)
	parts, err := replica.config.Objects.ListAllObjects(t.Context(), checkpointPartDirectory)
	if err != nil || len(listed) != 1 || len(parts) != 2 {
		t.Errorf("the checkpoints are %v and their objects %v with error %v, expected the part and the table of the first", listed, parts, err)
	}
}
