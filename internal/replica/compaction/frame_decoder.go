package compaction

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// DecodedFrame is the result of a FrameDecoder, which reuses its memory.
type DecodedFrame struct {
	// Entries are compact, in the order of AddEntry. They all alias one buffer.
	Entries []storagetypes.Entry
	text    []byte
}

// FrameDecoder reverses a FrameEncoder. The zero value is ready for use, and its memory is reused.
type FrameDecoder struct {
	records recordDecoder
	// fields is nil until a frame of earlierFrameCodec needs it.
	fields *fieldDecoder
	hasher orderHasher
	coder  streamCoder
}

// readStreams reads the rest of frame, from the offset of reader on.
func (d *FrameDecoder) readStreams(frame []byte, reader *codec.Reader, literals *inputStream, streams []inputStream) error {
	literalBytes := len(reader.ReadBytes())
	*literals = inputStream{data: frame[reader.Offset()-literalBytes : reader.Offset()]}
	if reader.Len() < paddingBytes { // Otherwise the streams are their padding.
		literals.data = slices.Grow(slices.Clip(literals.data), paddingBytes)
	}
	for index := range streams {
		data, err := d.coder.readStream(reader, index, streams[index].data)
		if err != nil {
			return fmt.Errorf("frame stream %d: %w", index, err)
		}
		streams[index] = inputStream{data: slices.Grow(data, paddingBytes)}
	}
	return reader.Finish()
}

// decodeRecords fills text, which has a capacity of paddingBytes more.
func (d *FrameDecoder) decodeRecords(text, frame []byte, reader *codec.Reader) error {
	records := &d.records
	records.reset()
	if err := d.readStreams(frame, reader, &records.literals, records.columns[:]); err != nil {
		return err
	}
	records.text, records.deriveOrderIDs = text, func() { d.hasher.deriveOrderIDs(text[:networkBytes], text, &records.recordState) }
	return records.decodeText()
}

// decodeFields is decodeRecords for earlierFrameCodec.
func (d *FrameDecoder) decodeFields(text, frame []byte, reader *codec.Reader) error {
	if d.fields == nil {
		d.fields = &fieldDecoder{hasher: &d.hasher}
	}
	if err := d.readStreams(frame, reader, &d.fields.literals, d.fields.streams[:]); err != nil {
		return err
	}
	clear(text[:cap(text)]) // The encoder has verified the frame on zeroed memory.
	d.fields.text = text
	return d.fields.decodeText(len(text))
}

// DecodeInto overwrites decoded with the entries of frame. After an error, decoded is only fit for reuse.
func (d *FrameDecoder) DecodeInto(decoded *DecodedFrame, frame []byte) error {
	clear(decoded.Entries)
	decoded.Entries = decoded.Entries[:0]
	reader, decodeText := codec.NewReader(frame), d.decodeRecords
	actualCodec, textBytes, expectedChecksum := reader.ReadUint8(), int(reader.ReadUint32()), reader.ReadUint64()
	if actualCodec == earlierFrameCodec {
		decodeText = d.decodeFields
	} else if actualCodec != frameCodec {
		return fmt.Errorf("frame codec is %d, expected %d or %d", actualCodec, earlierFrameCodec, frameCodec)
	}
	decoded.text = slices.Grow(decoded.text[:0], textBytes+paddingBytes)[:textBytes]
	if err := decodeText(decoded.text, frame, &reader); err != nil {
		return err
	}
	if checksum := xxhash.Sum64(decoded.text); checksum != expectedChecksum {
		return fmt.Errorf("the checksum of the decoded frame is %#x, expected %#x", checksum, expectedChecksum)
	}
	return decoded.splitEntries(actualCodec == earlierFrameCodec)
}

func (f *DecodedFrame) splitEntries(hasOrderIDs bool) error {
	reader := codec.NewReader(f.text)
	reader.ReadFixed(networkBytes)
	for reader.Len() > 0 {
		entry := storagetypes.Entry{Height: reader.ReadUvarint(), Time: int64(reader.ReadUvarint()), IsCompact: true}
		entry.CertifiedHeader, entry.Block = reader.ReadBytes(), reader.ReadBytes()
		if hasOrderIDs {
			reader.ReadBytes()
		}
		entry.Events, entry.ProofOutlines = reader.ReadBytes(), reader.ReadBytes()
		f.Entries = append(f.Entries, entry)
	}
	slices.Reverse(f.Entries)
	return reader.Err()
}

// DecodeFrame returns the Entries of frame in new memory.
func DecodeFrame(frame []byte) ([]storagetypes.Entry, error) {
	var decoded DecodedFrame
	err := new(FrameDecoder).DecodeInto(&decoded, frame)
	return decoded.Entries, err
}
