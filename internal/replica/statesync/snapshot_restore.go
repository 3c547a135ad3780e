package statesync

import (
	"errors"

	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/replica/table"
)

// listChunkReads returns a read for each chunk that a table.Restorer needs, in order.
func listChunkReads(reader storagetypes.SnapshotReader, files []storagetypes.DataFile) (reads []func() ([]byte, error)) {
	addReads := func(chunks *storagetypes.ChunkList, readChunk func(index int) ([]byte, error)) {
		for index := range chunks.ChunkHashes {
			reads = append(reads, func() ([]byte, error) { return readChunk(index) })
		}
	}
	addReads(&reader.Snapshot().ChunkList, reader.ReadChunk)
	for _, file := range files {
		if file.Description().Access == storagetypes.AccessSequential {
			addReads(&file.Description().ChunkList, file.ReadChunk)
		}
	}
	return reads
}

// RestoreSnapshot feeds a stored snapshot to restorer. It is safe on any thread.
func RestoreSnapshot(loop *eventloop.Loop, store Store, height uint64, restorer *table.Restorer) (_ *storagetypes.Snapshot, err error) {
	reader, err := store.OpenSnapshot(height)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, reader.Close()) }()
	type readResult struct {
		chunk []byte
		err   error
	}
	restorer.Files = store.AcquireFiles(reader.Snapshot().Files)
	// A restore reads only the index of a cold file, and the replay could reach its known damage again.
	for _, file := range restorer.Files {
		if !file.IsIntact() {
			return nil, file.ReportDamage(errors.New("it awaits its repair"))
		}
	}
	reads := listChunkReads(reader, restorer.Files)
	eventloop.RunPipeline(loop, len(reads), func(index int) (result readResult) {
		result.chunk, result.err = reads[index]()
		return result
	}, func(result readResult) bool {
		err = result.err
		if err == nil {
			err = restorer.AddChunk(result.chunk)
		}
		return err == nil
	})
	if err != nil {
		return nil, err
	}
	restorer.RunParallel = loop.RunParallel
	return reader.Snapshot(), restorer.Finish()
}
