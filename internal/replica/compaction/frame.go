package compaction

import (
	"bytes"
	"fmt"

	"github.com/klauspost/compress/s2"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// The first byte of a frame names its codec.
const codecS2 = 1

// FrameEncoder compresses compact entries without loss. The zero value is ready for use, and its memory is reused.
type FrameEncoder struct {
	entries, frame, decoded []byte
}

// AddEntry copies entry into the frame.
func (e *FrameEncoder) AddEntry(entry *storagetypes.Entry) { e.entries = entry.AppendTo(e.entries) }

// CountInputBytes returns the size of the added entries.
func (e *FrameEncoder) CountInputBytes() int { return len(e.entries) }

// FinishFrame removes the added entries and returns their frame, which it has
// decoded and compared with them. The result is valid until the next call.
func (e *FrameEncoder) FinishFrame() (frame []byte, err error) {
	e.frame = codec.Resize(e.frame, 1+s2.MaxEncodedLen(len(e.entries)))
	e.frame[0] = codecS2
	compressed := s2.Encode(e.frame[1:], e.entries)
	e.decoded, err = s2.Decode(e.decoded, compressed)
	if err == nil && !bytes.Equal(e.decoded, e.entries) {
		err = fmt.Errorf("a frame of %d bytes does not decode to its input", len(e.entries))
	}
	e.entries = e.entries[:0]
	return e.frame[:1+len(compressed)], err
}

// DecodeFrame returns the entries of frame in the order of AddEntry.
func DecodeFrame(frame []byte) ([]storagetypes.Entry, error) {
	if len(frame) == 0 || frame[0] != codecS2 {
		return nil, fmt.Errorf("frame codec is %v, expected %d", frame[:min(len(frame), 1)], codecS2)
	}
	decoded, err := s2.Decode(nil, frame[1:])
	if err != nil {
		return nil, err
	}
	var entries []storagetypes.Entry
	reader := codec.NewReader(decoded)
	for reader.Len() > 0 {
		var entry storagetypes.Entry
		entry.Decode(&reader)
		entry.IsCompact = true
		entries = append(entries, entry)
	}
	return entries, reader.Err()
}
