package storage

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"strconv"
	"strings"

	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

const (
	archiveMagic  = "TSRC"
	archiveSuffix = ".archive"
	// archiveNameFormat holds a whole segment description, so that Open reads no archive file for it.
	archiveNameFormat = "%020d_%d_%d_%d_%d_%016x" + archiveSuffix
	// maxFrameBytes bounds the size at which a frame ends, before compression. A read decodes one frame.
	maxFrameBytes = 4 << 20
	// archiveTrailerBytes is the size of the extent of the frame table, which ends the file.
	archiveTrailerBytes = 8
)

// isArchiveName reports whether name is that of an archive file, finished or not.
func isArchiveName(name string) bool {
	fields, hasSuffix := strings.CutSuffix(strings.TrimSuffix(name, temporarySuffix), archiveSuffix)
	height, _, _ := strings.Cut(fields, "_")
	return hasSuffix && len(parseFileHeights([]string{height}, "")) > 0
}

func formatTemporaryArchiveName(lastHeight uint64) string {
	return formatFileName(lastHeight, archiveSuffix) + temporarySuffix
}

func formatArchiveName(s *segment) string {
	return fmt.Sprintf(archiveNameFormat, s.firstHeight, s.commitCount, uint64(s.firstTime), uint64(s.lastTime), s.sizeBytes, s.salt)
}

// parseArchiveNames describes the archive files among names.
func parseArchiveNames(names []string) (archived []*segment) {
	for _, name := range names {
		described := parseArchiveName(name)
		if described != nil {
			archived = append(archived, described)
		}
	}
	return archived
}

// parseArchiveName returns nil for the name of any other file. It avoids fmt.Sscanf, which would be a third of the time of Open.
func parseArchiveName(name string) *segment {
	fields, hasSuffix := strings.CutSuffix(name, archiveSuffix)
	if !hasSuffix {
		return nil
	}
	parseField := func(base int) uint64 {
		var field string
		field, fields, _ = strings.Cut(fields, "_")
		value, _ := strconv.ParseUint(field, base, 64) // An invalid field does not format to name again.
		return value
	}
	s := &segment{
		firstHeight: parseField(10), commitCount: int(parseField(10)), firstTime: int64(parseField(10)), lastTime: int64(parseField(10)),
		sizeBytes: int64(parseField(10)), salt: parseField(16), archiveName: name,
	}
	if s.firstHeight == 0 || s.commitCount <= 0 || s.sizeBytes <= archiveTrailerBytes || name != formatArchiveName(s) {
		return nil
	}
	return s
}

// archiveWriter appends entries in descending order, the order in which compaction produces them.
type archiveWriter struct {
	created segment
	output  *appender
	encoder *compaction.FrameEncoder
	pacer   *compactionPacer
	// frameTable has the lowest height and the extent of each frame.
	frameTable []byte
}

// writeArchiveFile durably creates an archive file from the compact entries that descend from lastHeight.
func (s *Store) writeArchiveFile(lastHeight uint64, entries iter.Seq2[storagetypes.Entry, error], pacer *compactionPacer, buffers *compactionBuffers) (created *segment, err error) {
	temporaryName := formatTemporaryArchiveName(lastHeight)
	output, err := createAppender(s.volumes, temporaryName)
	if err != nil {
		return nil, err
	}
	output.buffer = buffers.output[:0]
	defer func() { buffers.output, err = output.buffer, errors.Join(err, output.file.Close()) }()
	output.appendBytes(encodeEnvelope(archiveMagic, []byte(s.options.Identity)))
	frameBytes := s.computeFrameBytes()
	writer := &archiveWriter{output: output, encoder: &buffers.encoder, pacer: pacer}
	writer.encoder.OnProgress = pacer.addBytes
	writer.encoder.Reset(frameBytes)
	for entry, err := range entries {
		if err == nil && writer.encoder.CountInputBytes() >= frameBytes {
			err = writer.writeFrame()
		}
		if err != nil {
			return nil, err
		}
		writer.addEntry(&entry)
	}
	if err := writer.finishFile(); err != nil {
		return nil, err
	}
	created = new(writer.created)
	created.sizeBytes = output.size()
	created.archiveName = formatArchiveName(created)
	return created, output.publishFile(s.volumes, temporaryName, created.archiveName)
}

// computeFrameBytes gives a quiet ledger smaller frames. The encoder keeps several times
// their size in memory, and larger ones would save only 3% of the archive (journal/steady-state.md).
func (s *Store) computeFrameBytes() int {
	if s.options.SegmentBytes > 0 {
		return int(min(s.options.SegmentBytes, maxFrameBytes))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return int(min(s.computeSegmentBytes()/4, maxFrameBytes))
}

func (w *archiveWriter) addEntry(entry *storagetypes.Entry) {
	if w.created.commitCount == 0 {
		// The last header depends on every request in the file, so no client can predict the salt.
		digest := sha256.Sum256(entry.CertifiedHeader)
		w.created.salt, w.created.lastTime = binary.BigEndian.Uint64(digest[:]), entry.Time
	}
	w.created.firstHeight, w.created.firstTime = entry.Height, entry.Time
	w.created.commitCount++
	w.encoder.AddEntry(entry)
}

// writeFrame flushes each frame, so that no large write delays a sync of the log.
func (w *archiveWriter) writeFrame() error {
	finishFrame := w.encoder.FinishFrame
	if w.pacer.isShortOfCPU != nil && w.pacer.isShortOfCPU() {
		finishFrame = w.encoder.FinishFastFrame
	}
	frame, err := finishFrame()
	if err != nil {
		return err
	}
	location := appendRecord(w.output, w.created.salt, record{kind: recordFrame, height: w.created.firstHeight, fields: [3][]byte{frame}})
	w.frameTable = location.appendTo(binary.BigEndian.AppendUint64(w.frameTable, w.created.firstHeight))
	return w.output.flushBuffer()
}

func (w *archiveWriter) finishFile() error {
	if err := w.writeFrame(); err != nil {
		return err
	}
	table := record{kind: recordFrameTable, fields: [3][]byte{w.frameTable}}
	w.output.appendBytes(appendRecord(w.output, w.created.salt, table).appendTo(nil))
	if err := w.output.flushBuffer(); err != nil {
		return err
	}
	return w.output.file.Truncate(w.output.size())
}
