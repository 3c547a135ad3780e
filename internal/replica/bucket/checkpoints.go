package bucket

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"strings"
	"sync"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

const (
	checkpointDirectory     = "checkpoints"
	checkpointPartDirectory = "checkpoint-parts"
	// A name starts with the complement of the end height, so one listing finds the last checkpoints before a height.
	checkpointNameFormat = "%020d_%d_%d_%d"
	// listedCheckpointCount bounds the damaged checkpoints that a statement skips before it replays the whole archive.
	listedCheckpointCount = 8
	concurrentPartReads   = 12
	// maxCheckpointParts bounds the requests that a forged name causes. It exceeds the parts of a state that fits in memory.
	maxCheckpointParts = 1 << 14
)

// Checkpoints implements storagetypes.CheckpointStore with signed objects. No root lists them: an earlier checkpoint replaces a lost one.
type Checkpoints struct {
	archive *Archive
	// localDirectory is empty for object storage, where no checkpoint is deleted.
	localDirectory string
	checkSpace     func() error
}

// GetCheckpoints returns the checkpoints in the bucket of a.
func (a *Archive) GetCheckpoints() *Checkpoints { return &Checkpoints{archive: a} }

// NewLocalCheckpoints is for a replica without object storage. config.Objects must be in directory, which the first write creates.
// No part is written while checkSpace fails.
func NewLocalCheckpoints(config Config, directory string, checkSpace func() error) *Checkpoints {
	return &Checkpoints{archive: New(config), localDirectory: directory, checkSpace: checkSpace}
}

func formatCheckpointName(checkpoint storagetypes.Checkpoint) string {
	return checkpointDirectory + "/" + fmt.Sprintf(checkpointNameFormat, math.MaxUint64-checkpoint.EndHeight, checkpoint.BaseHeight, checkpoint.StartTime, checkpoint.PartCount)
}

func parseCheckpointName(name string) (checkpoint storagetypes.Checkpoint, isValid bool) {
	_, err := fmt.Sscanf(path.Base(name), checkpointNameFormat, &checkpoint.EndHeight, &checkpoint.BaseHeight, &checkpoint.StartTime, &checkpoint.PartCount)
	checkpoint.EndHeight = math.MaxUint64 - checkpoint.EndHeight
	return checkpoint, err == nil && checkpoint.PartCount <= maxCheckpointParts
}

func formatScanName(checkpoint storagetypes.Checkpoint) string {
	return fmt.Sprintf("%020d_%d", checkpoint.BaseHeight, checkpoint.StartTime)
}

func formatCheckpointPartName(checkpoint storagetypes.Checkpoint, partIndex int) string {
	return fmt.Sprintf("%s/%s.%d", checkpointPartDirectory, formatScanName(checkpoint), partIndex)
}

// prepareWrite fails for a bucket that a copy of the network has written to.
func (c *Checkpoints) prepareWrite() error {
	if c.localDirectory != "" {
		return durable.CreateDirectory(c.localDirectory)
	}
	return c.archive.GetStatus().Err
}

// WritePart implements storagetypes.CheckpointStore.
func (c *Checkpoints) WritePart(checkpoint storagetypes.Checkpoint, shards [][]byte) error {
	if err := c.prepareWrite(); err != nil {
		return err
	}
	if c.localDirectory != "" {
		if err := c.checkSpace(); err != nil {
			return errors.Join(err, c.deleteUnusable(0))
		}
	}
	var content []byte
	var description table
	for index, shard := range shards {
		compressed := s2.EncodeBetter(nil, shard)
		description.chunks = append(description.chunks, newChunk([2]uint64{uint64(index)}, int64(len(content)), compressed))
		content = append(content, compressed...)
	}
	name := formatCheckpointPartName(checkpoint, checkpoint.PartCount)
	if err := c.archive.writeVerified(name, content); err != nil {
		return err
	}
	return c.archive.writeTable(name+".table", &description)
}

// FinishCheckpoint implements storagetypes.CheckpointStore.
func (c *Checkpoints) FinishCheckpoint(checkpoint storagetypes.Checkpoint, metadata []byte, minBaseHeight uint64) error {
	err := c.prepareWrite()
	if err == nil {
		err = c.archive.writeSigned(formatCheckpointName(checkpoint), metadata)
	}
	if err != nil || c.localDirectory == "" {
		return err
	}
	return c.deleteUnusable(minBaseHeight)
}

// deleteUnusable deletes the checkpoints below minBaseHeight, and the parts of unfinished ones.
func (c *Checkpoints) deleteUnusable(minBaseHeight uint64) error {
	ctx, objects := c.archive.ctx, c.archive.config.Objects
	checkpoints, err := objects.ListAllObjects(ctx, checkpointDirectory)
	parts, partsErr := objects.ListAllObjects(ctx, checkpointPartDirectory)
	if err != nil || partsErr != nil {
		return errors.Join(err, partsErr)
	}
	isKept := map[string]bool{}
	for _, object := range checkpoints {
		if checkpoint, isValid := parseCheckpointName(object.Name); isValid && checkpoint.BaseHeight >= minBaseHeight {
			isKept[formatScanName(checkpoint)] = true
		} else {
			err = errors.Join(err, objects.DeleteObject(ctx, path.Join(checkpointDirectory, path.Base(object.Name))))
		}
	}
	for _, object := range parts {
		if scanName, _, _ := strings.Cut(path.Base(object.Name), "."); !isKept[scanName] {
			err = errors.Join(err, objects.DeleteObject(ctx, path.Join(checkpointPartDirectory, path.Base(object.Name))))
		}
	}
	return err
}

// ListCheckpoints implements storagetypes.CheckpointStore.
func (c *Checkpoints) ListCheckpoints(maxHeight uint64) (checkpoints []storagetypes.Checkpoint, _ error) {
	if c.localDirectory != "" {
		if _, err := os.Stat(c.localDirectory); errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		}
	}
	objects, err := c.archive.config.Objects.ListObjects(c.archive.ctx, checkpointDirectory, fmt.Sprintf("%020d", math.MaxUint64-maxHeight), listedCheckpointCount)
	for _, object := range objects {
		if checkpoint, isValid := parseCheckpointName(object.Name); isValid && checkpoint.EndHeight <= maxHeight {
			checkpoints = append(checkpoints, checkpoint)
		}
	}
	return checkpoints, wrapAsUnavailable(err)
}

// ReadShard implements storagetypes.CheckpointStore.
func (c *Checkpoints) ReadShard(checkpoint storagetypes.Checkpoint, shardIndex int, visit func([]byte) error) ([]byte, error) {
	var reads errgroup.Group
	var metadata []byte
	var visitMutex sync.Mutex
	reads.SetLimit(concurrentPartReads)
	reads.Go(func() (err error) {
		metadata, err = c.archive.readSigned(formatCheckpointName(checkpoint)) // Its signature proves the name.
		return err
	})
	for partIndex := range checkpoint.PartCount {
		reads.Go(func() error {
			compressed, err := c.readPartShard(formatCheckpointPartName(checkpoint, partIndex), shardIndex)
			if err != nil {
				return err
			}
			visitMutex.Lock()
			defer visitMutex.Unlock()
			shard, err := s2.Decode(nil, compressed)
			if err != nil {
				return err
			}
			return visit(shard)
		})
	}
	err := reads.Wait()
	if isDamage(err) {
		c.archive.config.Logger.Warn("skipping a damaged checkpoint for statements", "end_height", checkpoint.EndHeight, "error", err)
		return nil, fmt.Errorf("%w: %w", storagetypes.ErrCorrupt, err)
	}
	return metadata, wrapAsUnavailable(err)
}

func (c *Checkpoints) readPartShard(name string, shardIndex int) ([]byte, error) {
	description, err := c.archive.readTable(name + ".table")
	if err != nil {
		return nil, err
	}
	if shardIndex >= len(description.chunks) {
		return nil, fmt.Errorf("%w: %s has %d shards, expected more than %d", errDamaged, name, len(description.chunks), shardIndex)
	}
	return c.archive.readChunks(name, 0, description.chunks[shardIndex])
}
