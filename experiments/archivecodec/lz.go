package main

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/huff0"
)

// lz77 looks for a match of 6 bytes at every position. It stores long literals as they
// are, and entropy-codes short literals, lengths and each byte of the offsets separately.
type lz77 struct {
	table   [1 << 16]uint32
	streams [6][]byte
	scratch huff0.Scratch
}

func (l *lz77) measureOutput(text []byte) (size int) {
	clear(l.table[:])
	literalStart := 0
	for position := 1; position+16 <= len(text); {
		word := binary.LittleEndian.Uint64(text[position:]) << 16
		slot := &l.table[word*0x9e3779b97f4a7c15>>48]
		offset := position - int(*slot)
		*slot = uint32(position)
		if binary.LittleEndian.Uint64(text[position-offset:])<<16 != word {
			position++
			continue
		}
		end := position
		for difference := uint64(0); difference == 0 && end+8 <= len(text); end += bits.TrailingZeros64(difference) / 8 {
			difference = binary.LittleEndian.Uint64(text[end:]) ^ binary.LittleEndian.Uint64(text[end-offset:])
		}
		for position > max(literalStart, offset) && text[position-1] == text[position-1-offset] {
			position--
		}
		size += l.addMatch(text[literalStart:position], end-position, offset)
		position, literalStart = end, end
	}
	return size + len(text) - literalStart + l.flushStreams()
}

func (l *lz77) addMatch(literal []byte, length, offset int) (rawBytes int) {
	l.streams[0] = binary.AppendUvarint(l.streams[0], uint64(len(literal)))
	l.streams[1] = binary.AppendUvarint(l.streams[1], uint64(length))
	for index := range 3 {
		l.streams[2+index] = append(l.streams[2+index], byte(offset>>(8*index)))
	}
	if len(literal) >= 12 {
		return len(literal)
	}
	l.streams[5] = append(l.streams[5], literal...)
	return 0
}

func (l *lz77) flushStreams() (size int) {
	l.scratch.Reuse = huff0.ReusePolicyNone
	for index, stream := range l.streams {
		for chunk := range slices.Chunk(stream, 64<<10) {
			compressed, _, err := huff0.Compress4X(chunk, &l.scratch)
			if err != nil { // The chunk is incompressible.
				compressed = chunk
			}
			size += len(compressed)
		}
		l.streams[index] = stream[:0]
	}
	return size
}
