package cold

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// sortedRecord is a record with its sortKey. A nil record ends a sequence.
type sortedRecord struct {
	sortKey
	record []byte
}

// runWriter encodes the file of a run.
type runWriter struct {
	run    *Run
	output *storagetypes.ChunkWriter
	block  []byte
	hashes []uint64
	fences []byte
}

// writeRun writes the ascending records that readNext returns. It returns nil if there are none.
func writeRun(layout Layout, createFile storagetypes.CreateFileFunc, readNext func() (sortedRecord, error)) (*Run, error) {
	next, err := readNext()
	if next.record == nil || err != nil {
		return nil, err
	}
	run := &Run{layout: layout}
	run.file, err = storagetypes.WriteFile(createFile, storagetypes.AccessRandom, func(output *storagetypes.ChunkWriter) (err error) {
		w := runWriter{run: run, output: output, block: make([]byte, 0, blockBytes)}
		for ; next.record != nil && err == nil; next, err = readNext() {
			if err := w.addRecord(next); err != nil {
				return err
			}
		}
		return errors.Join(err, w.flushBlock(), w.writeIndex())
	})
	if err != nil {
		run.Close()
		return nil, err
	}
	return run, nil
}

func (w *runWriter) addRecord(next sortedRecord) error {
	if len(w.block)+len(next.record) > blockBytes-checksumBytes {
		if err := w.flushBlock(); err != nil {
			return err
		}
	}
	if len(w.block) == 0 {
		w.fences = append(binary.BigEndian.AppendUint64(w.fences, next.hash), next.key...)
	}
	if len(w.hashes) == cap(w.hashes) {
		w.hashes = slices.Grow(w.hashes, 2*len(w.hashes)) // append would grow it by only a quarter.
	}
	w.block, w.hashes = append(w.block, next.record...), append(w.hashes, next.hash)
	w.run.recordCount++
	return nil
}

func (w *runWriter) flushBlock() error {
	block := w.block[:blockBytes]
	clear(block[len(w.block):])
	w.block = w.block[:0]
	return w.writeWithChecksum(block, w.run.countBlocks()-1)
}

func (w *runWriter) writeIndex() error {
	w.run.allocateIndex()
	for _, hash := range w.hashes {
		w.run.filter.addHash(hash)
	}
	copy(w.run.fences, w.fences)
	return w.writeWithChecksum(w.run.index, w.run.countBlocks())
}

// writeWithChecksum stores the checksum in the last bytes of data.
func (w *runWriter) writeWithChecksum(data []byte, blockIndex int) error {
	end := len(data) - checksumBytes
	binary.BigEndian.PutUint32(data[end:], computeChecksum(data[:end], blockIndex))
	return w.output.WriteAppended(func(buffer []byte) []byte { return append(buffer, data...) })
}
