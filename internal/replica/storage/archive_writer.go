package storage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// archiveBuffers outlive an archiveWriter. The runtime would return their memory to the kernel
// between two files, and faulting it in again costs more than the encoding.
type archiveBuffers struct {
	output  []byte
	encoder compaction.FrameEncoder
}

type frameLocation struct {
	lowestHeight uint64
	extent
}

// archiveWriter creates an archive file under a temporary name.
type archiveWriter struct {
	created    *segment
	output     *appender
	buffers    *archiveBuffers
	frameBytes int
	frames     []frameLocation
}

func (s *Store) getFrameBytes() int64 {
	return min(cmp.Or(s.options.SegmentBytes, maxFrameBytes), maxFrameBytes)
}

func (s *Store) createArchiveWriter(firstHeight uint64, buffers *archiveBuffers) (*archiveWriter, error) {
	created := &segment{firstHeight: firstHeight, salt: generateSalt()}
	output, err := createAppender(s.volumes, formatTemporaryArchiveName(created))
	if err != nil {
		return nil, err
	}
	output.buffer = buffers.output[:0]
	output.appendBytes(encodeEnvelope(archiveMagic, []byte(s.options.Identity)))
	return &archiveWriter{created: created, output: output, buffers: buffers, frameBytes: int(s.getFrameBytes())}, nil
}

// appendBatch writes the frames of compact entries that descend to the end height of the file.
func (w *archiveWriter) appendBatch(entries iter.Seq2[compaction.SplitEntry, error], onNextFrame func()) error {
	encoder, lowestHeight := &w.buffers.encoder, w.created.endHeight()
	encoder.Reset()
	for entry, err := range entries {
		if err != nil {
			return err
		}
		w.describeEntry(&entry.Entry)
		encoder.AddEntry(entry)
		if entry.Height > lowestHeight && encoder.CountInputBytes() < w.frameBytes {
			continue
		}
		if err := w.writeFrame(entry.Height); err != nil || entry.Height == lowestHeight {
			return err
		}
		onNextFrame()
	}
	return nil
}

func (w *archiveWriter) describeEntry(entry *storagetypes.Entry) {
	if entry.Height == w.created.firstHeight {
		w.created.firstTime = entry.Time
	}
	if entry.Height >= w.created.endHeight() {
		w.created.commitCount, w.created.lastTime = int(entry.Height+1-w.created.firstHeight), entry.Time
	}
}

// writeFrame flushes each frame, so that no large write delays a sync of the log.
func (w *archiveWriter) writeFrame(lowestHeight uint64) error {
	frame, err := w.buffers.encoder.FinishFrame()
	if err != nil {
		return err
	}
	location := appendRecord(w.output, w.created.salt, record{kind: recordFrame, height: lowestHeight, fields: [3][]byte{frame}})
	w.frames = append(w.frames, frameLocation{lowestHeight, location})
	return w.output.flushBuffer()
}

// finishFile makes the contents durable, and completes created.
func (w *archiveWriter) finishFile() error {
	slices.SortFunc(w.frames, func(first, second frameLocation) int { return cmp.Compare(second.lowestHeight, first.lowestHeight) })
	var table []byte
	for _, frame := range w.frames {
		table = frame.appendTo(binary.BigEndian.AppendUint64(table, frame.lowestHeight))
	}
	w.output.appendBytes(appendRecord(w.output, w.created.salt, record{kind: recordFrameTable, fields: [3][]byte{table}}).appendTo(nil))
	w.created.sizeBytes = w.output.size()
	w.created.archiveName = formatArchiveName(w.created)
	if err := w.output.flushBuffer(); err != nil {
		return err
	}
	if err := w.output.file.Truncate(w.output.size()); err != nil {
		return err
	}
	return w.output.file.Sync()
}

func (w *archiveWriter) closeFile() error {
	w.buffers.output = w.output.buffer
	return w.output.file.Close()
}

// publishArchiveFile gives a finished file its final name.
func (s *Store) publishArchiveFile(created *segment) error {
	return renameDurably(s.volumes, formatTemporaryArchiveName(created), created.archiveName)
}

// writeArchiveFile durably creates an archive file from ascending compact entries.
func (s *Store) writeArchiveFile(entries []storagetypes.Entry) (*segment, error) {
	writer, err := s.createArchiveWriter(entries[0].Height, new(archiveBuffers))
	if err != nil {
		return nil, err
	}
	err = writer.appendBatch(iterateBackward(entries), func() {})
	if err == nil {
		err = writer.finishFile()
	}
	if err := errors.Join(err, writer.closeFile()); err != nil {
		return nil, err
	}
	return writer.created, s.publishArchiveFile(writer.created)
}
