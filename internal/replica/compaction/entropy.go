package compaction

import (
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/zstd"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

// minHuffmanBytes exempts the chunks whose table would cost more time than it saves space.
const minHuffmanBytes = 256

// The options are valid, so the constructors cannot fail.
var (
	getCompressor = sync.OnceValue(func() *zstd.Encoder {
		compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(1<<20), zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true))
		return compressor
	})
	getDecompressor = sync.OnceValue(func() *zstd.Decoder {
		decompressor, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(math.MaxUint32))
		return decompressor
	})
)

// streamCoder compresses the first stream of a frame with zstd. The other streams have few repeats, so it only codes their bytes:
// a stream is its size and its length-prefixed chunks, each a Huffman block unless that would be no smaller.
type streamCoder struct {
	yielder
	huffman huff0.Scratch
}

func (c *streamCoder) appendStream(frame []byte, index int, stream []byte) []byte {
	if index == columnText {
		start := len(frame)
		frame = getCompressor().EncodeAll(stream, frame)
		return slices.Insert(frame, start, codec.AppendCount(nil, len(frame)-start)...)
	}
	frame = codec.AppendCount(codec.Reserve(frame, len(stream)), len(stream))
	for chunk := range slices.Chunk(stream, huff0.BlockSizeMax) {
		c.yieldNow()
		frame = codec.AppendBytes(frame, c.compressChunk(chunk))
	}
	return frame
}

func (c *streamCoder) compressChunk(chunk []byte) []byte {
	if len(chunk) < minHuffmanBytes {
		return chunk
	}
	c.huffman.Reuse = huff0.ReusePolicyNone
	compressed, _, err := huff0.Compress4X(chunk, &c.huffman)
	if err != nil || len(compressed) >= len(chunk) {
		return chunk // The errors report data that Huffman codes do not suit.
	}
	return compressed
}

// readStream reverses appendStream, and reuses buffer.
func (c *streamCoder) readStream(reader *codec.Reader, index int, buffer []byte) (stream []byte, err error) {
	stream = buffer[:0]
	if index == columnText {
		return getDecompressor().DecodeAll(reader.ReadBytes(), stream)
	}
	size := int(reader.ReadBounded("stream size", math.MaxInt32))
	for len(stream) < size && err == nil {
		stream, err = c.appendChunk(stream, reader.ReadBytes(), min(size-len(stream), huff0.BlockSizeMax))
	}
	return stream, err
}

func (c *streamCoder) appendChunk(stream, stored []byte, size int) ([]byte, error) {
	if len(stored) == size {
		return append(stream, stored...), nil
	}
	_, codes, err := huff0.ReadTable(stored, &c.huffman)
	if err != nil {
		return nil, fmt.Errorf("read a Huffman table: %w", err)
	}
	start := len(stream)
	stream = slices.Grow(stream, size)
	// The capacity tells the decoder the size.
	_, err = c.huffman.Decoder().Decompress4X(stream[start:start:start+size], codes)
	return stream[:start+size], err
}
