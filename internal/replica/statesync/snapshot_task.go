package statesync

import (
	"errors"
	"iter"
	"slices"
	"sync"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
)

var errWriteAbandoned = errors.New("the snapshot write was abandoned")

// snapshotTask stores one snapshot in steps of one chunk. Any thread may run them.
type snapshotTask struct {
	config *SnapshotterConfig
	ledger label.LedgerID
	height uint64
	// Exactly one of these is set.
	checkpoint *table.Checkpoint
	version1   *table.Snapshot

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

// runSteps runs up to stepCount steps, and reports whether the task has ended.
func (t *snapshotTask) runSteps(stepCount int) (isFinished bool) {
	for ; stepCount > 0 && !isFinished; stepCount-- {
		isFinished = t.runNextStep()
	}
	return isFinished
}

func (t *snapshotTask) runNextStep() (isFinished bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isFinished {
		return true
	}
	if t.runStep == nil {
		t.runStep, t.stop = iter.Pull(func(yield func(struct{}) bool) {
			t.endStep = yield
			t.err = t.writeAllFiles()
		})
	}
	_, hasMore := t.runStep()
	t.isFinished = !hasMore
	return t.isFinished
}

// abandonWrite waits for a step in progress, and removes the unfinished file.
func (t *snapshotTask) abandonWrite() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isFinished = true
	if t.stop != nil {
		t.stop()
	}
	if t.version1 != nil {
		t.version1.Release()
	}
}

func (t *snapshotTask) writeAllFiles() error {
	if t.version1 != nil {
		defer t.version1.Release()
		return t.writeSnapshotFile(t.version1.WriteChunks, nil)
	}
	root, files, err := t.checkpoint.WriteFiles(func(access storagetypes.FileAccess) (storagetypes.DataFileWriter, error) {
		file, err := t.config.Store.CreateDataFile(access)
		return steppedFileWriter{file, t}, err
	})
	if err != nil {
		return err
	}
	return t.writeSnapshotFile(func(write func([]byte) error) error { return write(root) }, files)
}

func (t *snapshotTask) writeSnapshotFile(writeChunks func(write func([]byte) error) error, files []storagetypes.FileDescription) (err error) {
	entry, err := t.config.Store.ReadEntry(t.height)
	if errors.Is(err, storagetypes.ErrCorrupt) || errors.Is(err, storagetypes.ErrPruned) {
		t.skipCause = err
		return nil
	}
	if err != nil {
		return err
	}
	file, err := t.config.Store.CreateSnapshot(entry, t.config.Keyring.EncodeEpochChain(t.ledger))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	err = writeChunks(func(data []byte) error { return t.finishStep(file.AppendChunk, data) })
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
