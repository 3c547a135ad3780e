package compaction

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// frameCodec is the first byte of a frame. The size and the checksum of the text, the
// length-prefixed literals and the streams follow.
const frameCodec = 4

// earlierFrameCodec derives every order ID as that of a header without issuers.
const earlierFrameCodec = 3

// The parts of a frame's CPU time. The input includes the caller's reading of the entries.
const (
	inputPercent        = 20
	fieldsPercent       = 50
	streamsPercent      = 10
	verificationPercent = 20
)

// ErrRoundTrip reports a frame that does not decode to its entries, which is a bug or a memory error.
var ErrRoundTrip = errors.New("a compressed frame does not decode to its input")

// FrameEncoder compresses entries without loss. The zero value is ready for use, and its memory is reused.
type FrameEncoder struct {
	// OnProgress, if set, is called after each short step. The workBytes of a frame's steps
	// follow their CPU time, and add up to about the size of its entries.
	OnProgress func(workBytes int)

	entries    []SplitEntry
	inputBytes int
	// orderIDs has the text of each operationOrderIDs.
	orderIDs []byte
	fields   fieldEncoder
	hasher   orderHasher
	coder    streamCoder
	frame    []byte
	checker  frameDecoder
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
	e.fields.reset()
	e.orderIDs = e.orderIDs[:0]
	e.fields.text = slices.Grow(e.fields.text, e.inputBytes+e.inputBytes/8)
	for index := range slices.Backward(e.entries) {
		e.encodeEntry(&e.entries[index])
		e.reportProgress(e.entries[index].countBytes(), fieldsPercent)
	}
	defer e.reportProgress(e.inputBytes, verificationPercent)
	e.Reset()
	e.compressStreams()
	return e.frame, e.verifyFrame()
}

func (e *FrameEncoder) encodeEntry(entry *SplitEntry) {
	if len(e.fields.text) == 0 {
		e.fields.text = append(e.fields.text, make([]byte, networkBytes)...)
		copy(e.fields.text, entry.CertifiedHeader)
	}
	e.fields.text = binary.AppendUvarint(binary.AppendUvarint(e.fields.text, entry.Height), uint64(entry.Time))
	e.encodeRecord((*fieldScanner).scanOwnHeader, entry.CertifiedHeader)
	e.encodeRecord((*fieldScanner).scanBlock, entry.Block, entry.BlockParts...)
	start := len(e.fields.text)
	e.fields.encodeOrderIDs(&e.hasher)
	e.orderIDs = append(e.orderIDs, e.fields.text[start:]...)
	e.encodeRecord((*fieldScanner).scanEvents, entry.Events)
	e.encodeRecord(func(s *fieldScanner) { s.skipFixed(s.end - s.offset) }, entry.ProofOutlines)
}

func (e *FrameEncoder) encodeRecord(scan func(*fieldScanner), record []byte, furtherParts ...[]byte) {
	start := len(e.fields.text)
	text := append(codec.AppendCount(e.fields.text, len(record)+sumBytes(furtherParts)), record...)
	for _, part := range furtherParts {
		text = append(text, part...)
	}
	e.fields.setText(text)
	scanner := fieldScanner{&e.fields, start, len(e.fields.text)}
	scanner.scanRecord(scan)
}

func (e *FrameEncoder) compressStreams() {
	text := e.fields.text
	e.fields.encodeBytes(operationText, &e.fields.streams[streamText], e.fields.encodedBytes, len(text))
	e.frame = binary.BigEndian.AppendUint32(append(e.frame[:0], frameCodec), uint32(len(text)))
	e.frame = binary.BigEndian.AppendUint64(e.frame, xxhash.Sum64(text))
	e.frame = codec.AppendBytes(e.frame, e.fields.literals)
	for index, stream := range &e.fields.streams {
		e.frame = e.coder.appendStream(e.frame, index, stream)
	}
	e.reportProgress(len(text), streamsPercent)
}

// verifyFrame decodes into the memory of the input, which is in the cache, and compares the checksums.
// It does not hash the orders again, but checks that a decoder would hash the same bytes.
func (e *FrameEncoder) verifyFrame() error {
	clear(e.fields.text)
	e.checker.text = e.fields.text
	orderIDs := codec.NewReader(e.orderIDs)
	e.checker.appendOrderIDs = func(text []byte, _ []transferRecord) []byte { return codec.AppendBytes(text, orderIDs.ReadBytes()) }
	if err := e.checker.decodeFrame(e.frame); err != nil {
		return fmt.Errorf("%w: %w", ErrRoundTrip, err)
	}
	if !slices.Equal(e.checker.transfers, e.fields.transfers) {
		return fmt.Errorf("%w: the decoder locates other orders in the %d bytes", ErrRoundTrip, len(e.fields.text))
	}
	return nil
}

type frameDecoder struct {
	fieldDecoder
	coder streamCoder
}

func (d *frameDecoder) decodeFrame(frame []byte) error {
	reader := codec.NewReader(frame)
	actualCodec, textBytes, expectedChecksum := reader.ReadUint8(), int(reader.ReadUint32()), reader.ReadUint64()
	if actualCodec != frameCodec && actualCodec != earlierFrameCodec {
		return fmt.Errorf("frame codec is %d, expected %d or %d", actualCodec, earlierFrameCodec, frameCodec)
	}
	// Each stream takes at least one byte, so the streams are the padding of the literals.
	literalBytes := len(reader.ReadBytes())
	d.literals = inputStream{data: frame[reader.Offset()-literalBytes : reader.Offset()]}
	for index := range d.streams {
		data, err := d.coder.readStream(&reader, index, d.streams[index].data)
		if err != nil {
			return fmt.Errorf("frame stream %d: %w", index, err)
		}
		d.streams[index] = inputStream{data: slices.Grow(data, paddingBytes)}
	}
	if err := reader.Finish(); err != nil {
		return err
	}
	if err := d.decodeText(textBytes); err != nil {
		return err
	}
	checksum := xxhash.Sum64(d.text)
	if checksum != expectedChecksum {
		return fmt.Errorf("the checksum of the decoded frame is %#x, expected %#x", checksum, expectedChecksum)
	}
	return nil
}

// DecodedFrame is the result of a FrameDecoder, which reuses its memory.
type DecodedFrame struct {
	// Entries are compact, in the order of AddEntry. They all alias one buffer.
	Entries []storagetypes.Entry
	text    []byte
}

// FrameDecoder reverses a FrameEncoder. The zero value is ready for use, and its memory is reused.
type FrameDecoder struct {
	decoder frameDecoder
	hasher  orderHasher
}

// DecodeInto overwrites decoded with the entries of frame. After an error, decoded is only fit for reuse.
func (d *FrameDecoder) DecodeInto(decoded *DecodedFrame, frame []byte) error {
	clear(decoded.text[:cap(decoded.text)]) // The encoder has verified the frame on zeroed memory.
	d.hasher.ignoresIssuers = bytes.HasPrefix(frame, []byte{earlierFrameCodec})
	d.decoder.text, d.decoder.appendOrderIDs = decoded.text, d.hasher.appendOrderIDs
	err := d.decoder.decodeFrame(frame)
	clear(decoded.Entries)
	decoded.Entries, decoded.text, d.decoder.text = decoded.Entries[:0], d.decoder.text, nil
	if err != nil {
		return err
	}
	reader := codec.NewReader(decoded.text)
	reader.ReadFixed(networkBytes)
	for reader.Len() > 0 {
		entry := storagetypes.Entry{Height: reader.ReadUvarint(), Time: int64(reader.ReadUvarint()), IsCompact: true}
		entry.CertifiedHeader, entry.Block = reader.ReadBytes(), reader.ReadBytes()
		reader.ReadBytes() // the derived order IDs
		entry.Events, entry.ProofOutlines = reader.ReadBytes(), reader.ReadBytes()
		decoded.Entries = append(decoded.Entries, entry)
	}
	slices.Reverse(decoded.Entries)
	return reader.Err()
}

// DecodeFrame returns the Entries of frame in new memory.
func DecodeFrame(frame []byte) ([]storagetypes.Entry, error) {
	var decoded DecodedFrame
	err := new(FrameDecoder).DecodeInto(&decoded, frame)
	return decoded.Entries, err
}
