package compaction

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// frameCodec is the first byte of a frame. The size and the checksum of the text, the
// length-prefixed zstd streams and the literals follow.
const frameCodec = 2

// The parts of a frame's CPU time. The input includes the caller's reading of the entries.
const (
	inputPercent        = 20
	fieldsPercent       = 45
	streamsPercent      = 20
	verificationPercent = 15
)

// ErrRoundTrip reports a frame that does not decode to its entries, which is a bug or a memory error.
var ErrRoundTrip = errors.New("a compressed frame does not decode to its input")

// The options are valid, so the constructors cannot fail.
var (
	getCompressor = sync.OnceValue(func() *zstd.Encoder {
		compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(1<<18), zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true))
		return compressor
	})
	getDecompressor = sync.OnceValue(func() *zstd.Decoder {
		decompressor, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(math.MaxUint32))
		return decompressor
	})
)

// FrameEncoder compresses entries without loss. The zero value is ready for use, and its memory is reused.
type FrameEncoder struct {
	// OnProgress, if set, is called after each short step. The workBytes of a frame's steps
	// follow their CPU time, and add up to about the size of its entries.
	OnProgress func(workBytes int)

	// entries has the encodings of the added entries, which start at entryOffsets.
	entries      []byte
	entryOffsets []int
	fields       fieldEncoder
	hasher       orderHasher
	frame        []byte
	checker      frameDecoder
}

// Reset removes the added entries.
func (e *FrameEncoder) Reset() { e.entries, e.entryOffsets = e.entries[:0], e.entryOffsets[:0] }

// AddEntry copies entry into the frame. Descending heights compress best.
func (e *FrameEncoder) AddEntry(entry *storagetypes.Entry) {
	e.entryOffsets = append(e.entryOffsets, len(e.entries))
	e.entries = entry.AppendTo(e.entries)
	e.reportProgress(entry.SizeBytes(), inputPercent)
}

func (e *FrameEncoder) reportProgress(inputBytes, percent int) {
	if e.OnProgress != nil {
		e.OnProgress(inputBytes * percent / 100)
	}
}

// CountInputBytes returns the size of the added entries.
func (e *FrameEncoder) CountInputBytes() int { return len(e.entries) }

// FinishFrame removes the added entries, at least one, and returns their frame, which it
// has decoded and compared with them. The result is valid until the next call.
func (e *FrameEncoder) FinishFrame() ([]byte, error) {
	e.fields.reset()
	for _, offset := range slices.Backward(e.entryOffsets) {
		var entry storagetypes.Entry
		entry.Decode(new(codec.NewReaderAt(e.entries, offset)))
		e.encodeEntry(&entry)
		e.reportProgress(entry.SizeBytes(), fieldsPercent)
	}
	defer e.reportProgress(len(e.entries), verificationPercent)
	e.Reset()
	e.compressStreams()
	return e.frame, e.verifyFrame()
}

func (e *FrameEncoder) encodeEntry(entry *storagetypes.Entry) {
	if len(e.fields.text) == 0 {
		e.fields.text = append(e.fields.text, make([]byte, networkBytes)...)
		copy(e.fields.text, entry.CertifiedHeader)
	}
	e.fields.text = binary.AppendUvarint(binary.AppendUvarint(e.fields.text, entry.Height), uint64(entry.Time))
	e.encodeRecord(entry.CertifiedHeader, (*fieldScanner).scanCertifiedHeader)
	e.encodeRecord(entry.Block, (*fieldScanner).scanBlock)
	e.fields.encodeOrderIDs(&e.hasher)
	e.encodeRecord(entry.Events, (*fieldScanner).scanEvents)
	e.encodeRecord(entry.Fingerprints, func(s *fieldScanner) { s.scanOpaque(s.Len()) })
}

func (e *FrameEncoder) encodeRecord(record []byte, scan func(*fieldScanner)) {
	start := len(e.fields.text)
	e.fields.text = codec.AppendBytes(e.fields.text, record)
	scanner := fieldScanner{codec.NewReaderAt(e.fields.text, start), &e.fields}
	scanner.scanRecord(scan)
}

func (e *FrameEncoder) compressStreams() {
	text := e.fields.text
	e.fields.addOperation(operationEnd, len(text), 0)
	e.frame = binary.BigEndian.AppendUint32(append(e.frame[:0], frameCodec), uint32(len(text)))
	e.frame = binary.BigEndian.AppendUint64(e.frame, xxhash.Sum64(text))
	totalBytes := 0
	for _, stream := range e.fields.streams {
		totalBytes += len(stream)
	}
	for _, stream := range e.fields.streams {
		sizeOffset := len(e.frame)
		e.frame = getCompressor().EncodeAll(stream, binary.BigEndian.AppendUint32(e.frame, 0))
		binary.BigEndian.PutUint32(e.frame[sizeOffset:], uint32(len(e.frame)-sizeOffset-4))
		e.reportProgress(len(text)*len(stream)/totalBytes, streamsPercent)
	}
	e.frame = append(e.frame, e.fields.literals...)
}

// verifyFrame does not hash the orders again. It checks that a decoder would hash the same bytes.
func (e *FrameEncoder) verifyFrame() error {
	expected := &e.fields.frameState
	e.checker.text = e.entries // Its memory is free until the next AddEntry.
	e.checker.appendOrderIDs = func(text []byte, _ []transferRecord) []byte {
		reader := codec.NewReaderAt(expected.text, min(len(text), len(expected.text)))
		return codec.AppendBytes(text, reader.ReadBytes())
	}
	_, err := e.checker.decodeFrame(e.frame)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrRoundTrip, err)
	}
	if !bytes.Equal(e.checker.text, expected.text) || !slices.Equal(e.checker.transfers, expected.transfers) {
		return fmt.Errorf("%w: the input has %d bytes", ErrRoundTrip, len(expected.text))
	}
	return nil
}

type frameDecoder struct {
	fieldDecoder
	buffers [streamCount][]byte
}

func (d *frameDecoder) decodeFrame(frame []byte) (expectedChecksum uint64, err error) {
	reader := codec.NewReader(frame)
	actualCodec, textBytes, checksum := reader.ReadUint8(), int(reader.ReadUint32()), reader.ReadUint64()
	if actualCodec != frameCodec {
		return 0, fmt.Errorf("frame codec is %d, expected %d", actualCodec, frameCodec)
	}
	for index := range d.streams {
		d.buffers[index], err = getDecompressor().DecodeAll(reader.ReadFixed(int(reader.ReadUint32())), d.buffers[index][:0])
		if err != nil {
			return 0, fmt.Errorf("frame stream %d: %w", index, err)
		}
		d.streams[index] = codec.NewReader(d.buffers[index])
	}
	d.literals = reader
	return checksum, d.decodeText(textBytes)
}

// DecodeFrame returns the entries of frame in the order of AddEntry, as compact ones.
func DecodeFrame(frame []byte) ([]storagetypes.Entry, error) {
	var decoder frameDecoder
	decoder.appendOrderIDs = new(orderHasher).appendOrderIDs
	expectedChecksum, err := decoder.decodeFrame(frame)
	if err != nil {
		return nil, err
	}
	// The checksum covers the derived order IDs, which depend on code outside this package.
	checksum := xxhash.Sum64(decoder.text)
	if checksum != expectedChecksum {
		return nil, fmt.Errorf("the checksum of the decoded frame is %#x, expected %#x", checksum, expectedChecksum)
	}
	var entries []storagetypes.Entry
	reader := codec.NewReader(decoder.text)
	reader.ReadFixed(networkBytes)
	for reader.Len() > 0 {
		entry := storagetypes.Entry{Height: reader.ReadUvarint(), Time: int64(reader.ReadUvarint()), IsCompact: true}
		entry.CertifiedHeader, entry.Block = reader.ReadBytes(), reader.ReadBytes()
		reader.ReadBytes() // the derived order IDs
		entry.Events, entry.Fingerprints = reader.ReadBytes(), reader.ReadBytes()
		entries = append(entries, entry)
	}
	slices.Reverse(entries)
	return entries, reader.Err()
}
