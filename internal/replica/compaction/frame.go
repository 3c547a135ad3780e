package compaction

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

// frameCodec is the first byte of a frame. The size and the checksum of the text, the length-prefixed
// literals and the columns follow. The text is the network ID, and then the entries in the reverse order of AddEntry.
const frameCodec = 5

// earlierFrameCodec has streams in place of the columns, and the IDs of its orders after each block.
const earlierFrameCodec = 3

// The parts of a frame's CPU time. The input includes the caller's reading of the entries.
const (
	inputPercent   = 20
	recordsPercent = 55
	columnsPercent = 25
)

// ErrRoundTrip reports a frame that does not decode to its entries, which is a bug or a memory error.
var ErrRoundTrip = errors.New("a compressed frame does not decode to its input")

// FrameEncoder compresses entries without loss. The zero value is ready for use, and its memory is reused.
type FrameEncoder struct {
	// OnProgress, if set, is called after each short step. The workBytes of a frame's steps
	// follow their CPU time, and add up to about the size of its entries.
	OnProgress func(workBytes int)
	// Yield, if set, is called several times per millisecond, however large an entry is.
	Yield func()

	entries    []SplitEntry
	inputBytes int
	network    [networkBytes]byte
	textBytes  int
	checksum   xxhash.Digest
	scanner    recordScanner
	hasher     orderHasher
	coder      streamCoder
	frame      []byte
	// checker and checkedColumn verify the frame.
	checker       recordDecoder
	checkedColumn []byte
}

// Reset removes the added entries.
func (e *FrameEncoder) Reset() {
	clear(e.entries)
	e.entries, e.inputBytes = e.entries[:0], 0
}

// AddEntry retains entry until the frame is finished. Descending heights compress best.
func (e *FrameEncoder) AddEntry(entry SplitEntry) {
	sizeBytes := entry.countBytes()
	e.entries, e.inputBytes = append(e.entries, entry), e.inputBytes+sizeBytes
	e.reportProgress(sizeBytes, inputPercent)
}

func (e *FrameEncoder) reportProgress(inputBytes, percent int) {
	if e.OnProgress != nil {
		e.OnProgress(inputBytes * percent / 100)
	}
}

// CountInputBytes returns the size of the added entries.
func (e *FrameEncoder) CountInputBytes() int { return e.inputBytes }

// FinishFrame removes the added entries, at least one, and returns their frame, which it
// has decoded and compared with them. The result is valid until the next call.
func (e *FrameEncoder) FinishFrame() ([]byte, error) {
	defer e.Reset()
	e.scanner.reset()
	e.checker.reset()
	e.checksum.Reset()
	e.textBytes = 0
	e.scanner.yield, e.hasher.yield, e.checker.yield, e.coder.yield = e.Yield, e.Yield, e.Yield, e.Yield
	for index := range slices.Backward(e.entries) {
		e.encodeEntry(&e.entries[index])
		if err := e.verifyEntry(); err != nil {
			return nil, fmt.Errorf("%w: height %d: %w", ErrRoundTrip, e.entries[index].Height, err)
		}
		e.reportProgress(e.entries[index].countBytes(), recordsPercent)
	}
	defer e.reportProgress(e.inputBytes, columnsPercent)
	return e.compressColumns()
}

// encodeEntry keeps only the text of entry, so that its memory stays in the cache.
func (e *FrameEncoder) encodeEntry(entry *SplitEntry) {
	const framingBytes = 128
	s, text := &e.scanner, codec.Reserve(e.scanner.text[:0], entry.countBytes()+framingBytes+paddingBytes)
	if e.textBytes == 0 {
		e.network = [networkBytes]byte{}
		copy(e.network[:], entry.CertifiedHeader)
		text = append(text, e.network[:]...)
	}
	text = binary.AppendUvarint(binary.AppendUvarint(text, entry.Height), uint64(entry.Time))
	start := len(text)
	text = append(codec.AppendCount(codec.AppendBytes(text, entry.CertifiedHeader), len(entry.Block)+sumBytes(entry.BlockParts)), entry.Block...)
	for _, part := range entry.BlockParts {
		text = append(text, part...)
	}
	text = codec.AppendBytes(codec.AppendBytes(text, entry.Events), entry.ProofOutlines)
	_, _ = e.checksum.Write(text) // never fails
	e.textBytes += len(text)

	s.text, s.encodedBytes, s.offset, s.end = slices.Grow(text, paddingBytes), 0, start, len(text)
	s.transfers, s.replyOffsets = s.transfers[:0], s.replyOffsets[:0]
	s.scanSection((*recordScanner).scanOwnHeader)
	s.scanSection((*recordScanner).scanBlock)
	s.finishBlock(&e.hasher, e.network[:], s.offset)
	s.scanSection((*recordScanner).scanEvents)
	s.columns[columnCodes].addByte(codeBytes)
	s.addBytes(columnFraming, s.encodedBytes, len(text))
}

// verifyEntry executes the codes of the last entry. It does not hash the orders again, but checks that a decoder would hash the same bytes.
func (e *FrameEncoder) verifyEntry() error {
	encoder, checker, hasSameTransfers := &e.scanner, &e.checker, false
	checker.text, checker.literals.data = codec.Reserve(checker.text[:0], len(encoder.text)+paddingBytes)[:len(encoder.text)], encoder.literals.addPadding()
	for index := range checker.columns {
		checker.columns[index].data = encoder.columns[index].addPadding()
	}
	checker.deriveOrderIDs = func() {
		hasSameTransfers = slices.Equal(checker.transfers, encoder.transfers)
		for _, transfer := range encoder.transfers {
			checker.orders[transfer.orderIndex].id = encoder.orders[transfer.orderIndex].id
		}
	}
	if err := checker.decodeText(); err != nil {
		return err
	}
	if !hasSameTransfers || !bytes.Equal(checker.text, encoder.text) {
		return fmt.Errorf("its %d bytes decode to other bytes or other orders", len(encoder.text))
	}
	return nil
}

func (e *FrameEncoder) compressColumns() ([]byte, error) {
	e.frame = binary.BigEndian.AppendUint32(append(e.frame[:0], frameCodec), uint32(e.textBytes))
	e.frame = codec.AppendBytes(binary.BigEndian.AppendUint64(e.frame, e.checksum.Sum64()), e.scanner.literals)
	for index, column := range &e.scanner.columns {
		start := len(e.frame)
		e.frame = e.coder.appendStream(e.frame, index, column)
		if err := e.verifyColumn(index, e.frame[start:]); err != nil {
			return nil, fmt.Errorf("%w: column %d: %w", ErrRoundTrip, index, err)
		}
	}
	frame := e.frame
	e.maybeReleaseTextBuffers()
	return frame, nil
}

// maybeReleaseTextBuffers frees what frames of issuances or baskets have needed, once a frame has mostly other records.
// The garbage collector's headroom would double that memory.
func (e *FrameEncoder) maybeReleaseTextBuffers() {
	const maxRetainedBytes, minTextDivisor = 1 << 20, 8
	text := &e.scanner.columns[columnText]
	if len(*text) < e.inputBytes/minTextDivisor && cap(*text) > max(maxRetainedBytes, 4*len(*text)) {
		*text, e.checkedColumn, e.frame = nil, nil, nil
	}
}

func (e *FrameEncoder) verifyColumn(index int, compressed []byte) (err error) {
	reader, expected := codec.NewReader(compressed), e.scanner.columns[index]
	e.checkedColumn, err = e.coder.readStream(&reader, index, codec.Reserve(e.checkedColumn[:0], len(expected)+paddingBytes))
	if err == nil && !bytes.Equal(e.checkedColumn, expected) {
		err = fmt.Errorf("its %d bytes decompress to %d other bytes", len(expected), len(e.checkedColumn))
	}
	return cmp.Or(err, reader.Finish())
}
