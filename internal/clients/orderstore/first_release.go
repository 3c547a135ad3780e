package orderstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// The store's first release wrote neither commit numbers nor checksums of table footers. These checks replace them.

const (
	// A table ends with its version (4 bytes) and a magic number (8).
	tableVersionOffsetFromEnd = 12
	// A chunk of a log starts with its checksum (4 bytes), length (2), type (1) and log number (4).
	chunkLengthOffset, chunkTypeOffset, chunkLogNumberOffset, shortHeaderBytes = 4, 6, 7, 11
	// The types from minLongHeaderType on add a synced offset (8). A new database's first log does not use them.
	minLongHeaderType, longHeaderBytes = 9, 19
	// These types start a record, and have a short header.
	fullChunkType, firstChunkType = 5, 6
	logBlockBytes                 = 32 << 10
	sectorBytes                   = 512
)

// checkFiles calls check for each file in directory that has extension.
func checkFiles(fileSystem vfs.FS, directory, extension string, check func(name string, content *io.SectionReader) error) error {
	names, err := fileSystem.List(directory)
	for _, name := range names {
		if filepath.Ext(name) != extension {
			continue
		}
		file, err := fileSystem.Open(filepath.Join(directory, name))
		if err != nil {
			return err
		}
		info, err := file.Stat()
		if err == nil {
			err = check(name, io.NewSectionReader(file, 0, info.Size()))
		}
		err = errors.Join(err, file.Close())
		if err != nil {
			return err
		}
	}
	return err
}

// checkTableVersion refuses a version that no release has written, because Pebble would misread the blocks and panic.
// It accepts an unfinished table, which a crash can leave.
func checkTableVersion(name string, content *io.SectionReader) error {
	var tail [tableVersionOffsetFromEnd]byte
	_, _ = content.ReadAt(tail[:], content.Size()-tableVersionOffsetFromEnd) // Pebble reports an unreadable footer.
	magic, minVersion := sstable.TableFormatPebblev5.AsTuple()
	version := binary.LittleEndian.Uint32(tail[:])
	if bytes.HasSuffix(tail[:], []byte(magic)) && version < minVersion {
		return fmt.Errorf("%s has table version %d, expected at least %d", name, version, minVersion)
	}
	return nil
}

// checkLogTail returns an error if the log's first invalid record was written completely, or precedes another or the trailer,
// which an interrupted write cannot explain.
func checkLogTail(name string, content *io.SectionReader) error {
	logNumber, _, isLog := wal.ParseLogFilename(name)
	data, err := io.ReadAll(content)
	if !isLog || err != nil {
		return err
	}
	offset, err := findLogEnd(data, logNumber)
	laterData := data[min(offset+shortHeaderBytes, len(data)):] // Padding can precede the invalid record's own header.
	number, start := uint32(logNumber), min(skipPadding(data, offset), len(data))
	if hasRecordStart(laterData, number) || hasLaterTrailer(data[start:], number) || hasCorrectableChunk(data, start, number) ||
		!errors.Is(err, io.EOF) && isRecordComplete(data, start, number) {
		return fmt.Errorf("%s has an invalid record at offset %d", name, offset)
	}
	return nil
}

// findLogEnd returns the offset after the valid records, and the error of reading there.
func findLogEnd(log []byte, logNumber wal.NumWAL) (offset int, err error) {
	for reader := newLogReader(record.NewReader, log, logNumber); err == nil; {
		offset = int(reader.Offset())
		err = skipRecord(reader)
	}
	return offset, err
}

// newLogReader is generic because Pebble does not export the type of the log number that newReader takes.
func newLogReader[N ~uint64](newReader func(io.Reader, N) *record.Reader, log []byte, logNumber wal.NumWAL) *record.Reader {
	return newReader(bytes.NewReader(log), N(logNumber))
}

func getChunkHeaderBytes(log []byte) int {
	if len(log) > chunkTypeOffset && log[chunkTypeOffset] >= minLongHeaderType {
		return longHeaderBytes
	}
	return shortHeaderBytes
}

// skipPadding returns the start of the next block if no header fits at offset.
func skipPadding(log []byte, offset int) int {
	return max(offset, (offset+getChunkHeaderBytes(log)-1)/logBlockBytes*logBlockBytes)
}

// hasLaterTrailer reports whether tail has data before the header that ends a closed log.
func hasLaterTrailer(tail []byte, logNumber uint32) bool {
	trailer := binary.LittleEndian.AppendUint32([]byte{chunkTypeOffset: fullChunkType}, logNumber+1)
	return len(tail) > len(trailer) && bytes.HasSuffix(tail, trailer)
}

// isRecordComplete reports whether the log has all chunks of the record at offset, with no unwritten sector.
// A reused file has old data instead of zeros, so the record must also end the file or precede a header of this log.
func isRecordComplete(log []byte, offset int, logNumber uint32) bool {
	hasLogNumber := func(offset int, expected uint32) bool {
		return bytes.HasPrefix(log[min(offset+chunkLogNumberOffset, len(log)):], binary.LittleEndian.AppendUint32(nil, expected))
	}
	for hasLogNumber(offset, logNumber) {
		end := offset + getChunkHeaderBytes(log) + int(binary.LittleEndian.Uint16(log[offset+chunkLengthOffset:]))
		if end > len(log) || hasZeroSector(log[offset/sectorBytes*sectorBytes:end]) {
			return false
		}
		offset = skipPadding(log, end)
		if offset%logBlockBytes != 0 { // Only a chunk that fills its block can have a continuation.
			// A closed log ends with a header that has the next log number.
			return offset == len(log) || hasLogNumber(offset, logNumber) || hasLogNumber(offset, logNumber+1)
		}
	}
	return false
}

// hasRecordStart looks for the valid first chunk of a record at any offset, because a damaged length hides the next header.
// With long headers, Pebble does that itself, and knows which records were synced.
func hasRecordStart(log []byte, logNumber uint32) bool {
	for ; len(log) >= shortHeaderBytes; log = log[1:] {
		isStart := log[chunkTypeOffset] == fullChunkType || log[chunkTypeOffset] == firstChunkType
		if !isStart || binary.LittleEndian.Uint32(log[chunkLogNumberOffset:]) != logNumber {
			continue
		}
		end := shortHeaderBytes + int(binary.LittleEndian.Uint16(log[chunkLengthOffset:]))
		if end <= len(log) && binary.LittleEndian.Uint32(log) == maskChecksum(crc32.Checksum(log[chunkTypeOffset:end], checksumTable)) {
			return true
		}
	}
	return false
}

func hasZeroSector(data []byte) bool {
	for sector := range slices.Chunk(data, sectorBytes) {
		if slices.Max(sector) == 0 {
			return true
		}
	}
	return false
}
