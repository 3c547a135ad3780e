package transport

import (
	"encoding/binary"
	"fmt"
	"io"
)

const (
	lengthPrefixBytes = 4
	// maxUnprovenBytes bounds what a length prefix alone can make us allocate.
	maxUnprovenBytes = 2 << 20
)

// frameReader splits a stream into frames. It keeps a partial frame after an error, so its source need not block.
type frameReader struct {
	prefix      [lengthPrefixBytes]byte
	prefixBytes int
	// frame is nil until the prefix is complete. Its first frameBytes have been read.
	frame      []byte
	frameBytes int
}

func (r *frameReader) readFrame(source io.Reader) ([]byte, error) {
	if err := fillBuffer(source, r.prefix[:], &r.prefixBytes); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(r.prefix[:])
	if size > MaxFrameBytes {
		return nil, fmt.Errorf("frame size is %d, limit is %d", size, MaxFrameBytes)
	}
	if r.frame == nil {
		r.frame = make([]byte, min(size, maxUnprovenBytes))
	}
	err := fillBuffer(source, r.frame, &r.frameBytes)
	if err == nil && len(r.frame) < int(size) {
		r.frame = append(r.frame, make([]byte, size-maxUnprovenBytes)...)
		err = fillBuffer(source, r.frame, &r.frameBytes)
	}
	if err != nil {
		return nil, err
	}
	frame := r.frame
	*r = frameReader{}
	return frame, nil
}

// fillBuffer reads buffer[*offset:], and advances offset also if it fails.
func fillBuffer(source io.Reader, buffer []byte, offset *int) error {
	byteCount, err := io.ReadFull(source, buffer[*offset:])
	*offset += byteCount
	return err
}
