package statesync

import (
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
)

var errWriteAbandoned = errors.New("the snapshot write was abandoned")

// snapshotTask stores one snapshot in steps of one chunk. Any thread may run them.
type snapshotTask struct {
	config     *SnapshotterConfig
	ledger     label.LedgerID
	height     uint64
	checkpoint *table.Checkpoint

	// hasWrittenIncrement means that checkpoint holds no captured pages any more.
	hasWrittenIncrement atomic.Bool

	// mutex is held during a step, and guards the following fields until the last one.
	mutex      sync.Mutex
	runStep    func() (struct{}, bool)
	stop       func()
	endStep    func(struct{}) bool
	isFinished bool
	err        error
	// skipCause is why the snapshot's own file was not written. Later checkpoints still use its data files.
	skipCause    error
	writtenBytes int
}

// taskScope is the part of a snapshotTask that may run.
type taskScope uint8

const (
	// scopeAllFiles is only for the oldest task.
	scopeAllFiles taskScope = iota
	scopeIncrement
)

// runSteps runs up to stepCount steps within scope, and reports whether the task has ended.
func (t *snapshotTask) runSteps(scope taskScope, stepCount int) (isFinished bool) {
	for hasMore := true; stepCount > 0 && hasMore; stepCount-- {
		hasMore, isFinished = t.runNextStep(scope)
	}
	return isFinished
}

func (t *snapshotTask) hasUnwrittenIncrement() bool {
	return !t.hasWrittenIncrement.Load()
}

// isHoldingRecords reports whether the task keeps captured pages or frozen records in memory.
func (t *snapshotTask) isHoldingRecords() bool {
	return !t.hasWrittenIncrement.Load() || t.checkpoint.HasFrozenRecords()
}

func (t *snapshotTask) runNextStep(scope taskScope) (hasMore, isFinished bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isFinished || (scope == scopeIncrement && !t.hasUnwrittenIncrement()) {
		return false, t.isFinished
	}
	if t.runStep == nil {
		t.runStep, t.stop = iter.Pull(func(yield func(struct{}) bool) {
			t.endStep = yield
			t.err = t.writeAllFiles()
		})
	}
	_, hasMore = t.runStep()
	t.isFinished = !hasMore
	return hasMore, t.isFinished
}

// abandonWrite waits for a step in progress, and removes the unfinished file.
func (t *snapshotTask) abandonWrite() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isFinished = true
	if t.stop != nil {
		t.stop()
	}
}

func (t *snapshotTask) writeAllFiles() error {
	err := t.checkpoint.WriteIncrement(t.createDataFile)
	if err != nil {
		return err
	}
	t.hasWrittenIncrement.Store(true)
	err = t.waitForNextStep()
	if err != nil {
		return err
	}
	root, files, err := t.checkpoint.WriteFiles(t.createDataFile)
	if err != nil {
		return err
	}
	return t.writeSnapshotFile(root, files)
}

func (t *snapshotTask) createDataFile(access storagetypes.FileAccess) (storagetypes.DataFileWriter, error) {
	file, err := t.config.Store.CreateDataFile(access)
	return steppedFileWriter{file, t}, err
}

func (t *snapshotTask) writeSnapshotFile(root []byte, files []storagetypes.FileDescription) (err error) {
	entry, err := t.config.Store.ReadEntry(t.height)
	if errors.Is(err, storagetypes.ErrCorrupt) || errors.Is(err, storagetypes.ErrPruned) {
		t.skipCause = err
		return nil
	}
	if err != nil {
		return err
	}
	if entry.IsCompact { // Peers could not check it against its header.
		t.skipCause = errors.New("the block is compacted")
		return nil
	}
	if err := t.config.SaveHeads(); err != nil {
		return err
	}
	file, err := t.config.Store.CreateSnapshot(entry, t.config.Keyring.EncodeEpochChain(t.ledger))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	err = t.finishStep(file.AppendChunk, root)
	if err != nil {
		return err
	}
	return file.Commit(files)
}

// finishStep writes data, and returns when the next step starts.
func (t *snapshotTask) finishStep(appendChunk func([]byte) error, data []byte) error {
	for chunk := range slices.Chunk(data, t.config.Options.ChunkBytes) {
		err := appendChunk(chunk)
		if err != nil {
			return err
		}
	}
	t.writtenBytes += len(data)
	return t.waitForNextStep()
}

func (t *snapshotTask) waitForNextStep() error {
	shouldContinue := t.endStep(struct{}{})
	if !shouldContinue {
		return errWriteAbandoned
	}
	return nil
}

type steppedFileWriter struct {
	storagetypes.DataFileWriter
	task *snapshotTask
}

func (w steppedFileWriter) AppendChunk(chunk []byte) error {
	return w.task.finishStep(w.DataFileWriter.AppendChunk, chunk)
}
