package auditor

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	checkpointFileName = "checkpoint"
	// A checkpoint is checkpointTag, the network ID, the state and a CRC-32. A new encoding needs a new tag.
	checkpointTag      = "tessera/auditor-checkpoint/1\x00"
	checkpointInterval = 10 * time.Minute
)

// runCheckpoints saves a checkpoint once per checkpointInterval, and a last one when ctx ends.
func (a *auditor) runCheckpoints(ctx context.Context, network receipt.NetworkID) {
	// A checkpoint pauses all feeds and loads the disk, so auditors that start together save theirs at different times.
	offset := checkpointInterval * time.Duration(a.options.FirstReplica) / (2 * proof.ReplicaCount)
	for delay := checkpointInterval - offset; ctx.Err() == nil; delay = checkpointInterval {
		timing.Sleep(ctx, delay)
		err := a.saveCheckpoint(network)
		if err != nil {
			a.logger.Warn("cannot save a checkpoint; the next start rereads the blocks since the last one", "error", err)
		}
	}
}

func (a *auditor) saveCheckpoint(network receipt.NetworkID) error {
	content := a.appendState(append([]byte(checkpointTag), network[:]...))
	content = binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(content))
	return durable.ReplaceFile(filepath.Join(a.options.StateDirectory, checkpointFileName), content, 0o600)
}

// loadCheckpoint must precede all other work. It ignores an unusable file, because the archives have the same data.
func (a *auditor) loadCheckpoint(network receipt.NetworkID) error {
	durable.RemoveTemporaryFiles(a.options.StateDirectory)
	path, prefix := filepath.Join(a.options.StateDirectory, checkpointFileName), checkpointTag+string(network[:])
	content, err := os.ReadFile(path)
	end := len(content) - crc32.Size
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
	case end < len(prefix) || binary.BigEndian.Uint32(content[end:]) != crc32.ChecksumIEEE(content[:end]):
		err = errors.New("its checksum does not match")
	case string(content[:len(prefix)]) != prefix:
		err = errors.New("it is from another network or has another format")
	}
	if err != nil {
		a.logger.Warn("ignoring the checkpoint and rereading the archives", "path", path, "error", err)
		return nil
	}
	reader := codec.NewReader(content[len(prefix):end])
	a.decodeState(&reader)
	err = reader.Finish()
	if err != nil {
		return fmt.Errorf("decode %s (delete it to reread the archives): %w", path, err)
	}
	a.reportedEvictionCount = a.tracker.countEvictedReceipts()
	a.awaitResumedBackfills()
	a.logger.Info("loaded a checkpoint", "path", path, "bytes", len(content))
	return nil
}
