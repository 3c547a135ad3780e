package hashing

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/klauspost/cpuid/v2"
	"golang.org/x/sys/cpu"
)

//go:generate go run ./generator -out hashing_amd64.s

const (
	sum256Lanes = 16
	// maxAssemblyBlocks bounds the time in assembly, which cannot be preempted.
	maxAssemblyBlocks = 64
	maxPaddedBlocks   = 8
	maxSortedMessages = 256
	// With fewer busy lanes than these on average, serial hashing is faster.
	minSum256Lanes = 6
	minSum512Lanes = 2
)

// GODEBUG=cpu.avx512f=off leaves hasSHA, and cpu.avx2=off neither. Package cpu does not report SHA.
var (
	hasSHA    = cpu.X86.HasAVX2 && cpuid.CPU.Has(cpuid.SHA)
	hasAVX512 = hasSHA && cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL && cpu.X86.HasBMI2
)

// paddedMessage is a message with its SHA-256 padding.
type paddedMessage [maxPaddedBlocks * sha256.BlockSize]byte

//go:noescape
func hashPadded256(digests *[32]byte, messages *paddedMessage, blockCount int)

// hashPaddedPair256 interleaves two messages, because one is bound by latency.
//
//go:noescape
func hashPaddedPair256(digests *[2][32]byte, messages *[2]paddedMessage, blockCount int)

// hashOne256 hashes prefixSize (0 or 1) bytes of value prefix, and then data.
//
//go:noescape
func hashOne256(digest *[32]byte, data []byte, prefix, prefixSize uint64)

// hashLanes256 hashes the byte prefix and one message per lane. sizes includes the
// prefix, and blockCount is that of the longest padded message.
//
//go:noescape
func hashLanes256(digests *[sum256Lanes][32]byte, messages *[sum256Lanes][]byte, sizes *[sum256Lanes]uint32, prefix, blockCount uint64)

// hashLanes512 hashes one padded block per lane, and leaves the digests in words[:8].
//
//go:noescape
func hashLanes512(words *[16][Sum512Lanes]uint64)

// countBlocks includes the padding byte and the length.
func countBlocks(size int) int { return (size + 9 + sha256.BlockSize - 1) / sha256.BlockSize }

// setMessage writes data and the padding after prefixSize (0 or 1) bytes of value prefix.
// The zeros of the padding must be there already.
func (m *paddedMessage) setMessage(data []byte, prefix byte, prefixSize int) {
	m[0] = prefix
	size := prefixSize + copy(m[prefixSize:], data)
	m[size] = 0x80
	binary.BigEndian.PutUint64(m[countBlocks(size)*sha256.BlockSize-8:], uint64(8*size))
}

// clearPadding writes the zeros of any message of blockCount blocks. They are within one block before its length.
func (m *paddedMessage) clearPadding(blockCount int) {
	*(*[sha256.BlockSize]byte)(m[max((blockCount-1)*sha256.BlockSize-8, 0):]) = [sha256.BlockSize]byte{}
}

func sum256(data []byte, prefix byte, prefixSize int) (digest [32]byte) {
	switch blockCount := countBlocks(prefixSize + len(data)); {
	case hasAVX512 && blockCount <= maxAssemblyBlocks:
		hashOne256(&digest, data, uint64(prefix), uint64(prefixSize))
	case hasSHA && blockCount <= maxPaddedBlocks:
		var message paddedMessage
		message.setMessage(data, prefix, prefixSize)
		hashPadded256(&digest, &message, blockCount)
	default:
		return sum256Portable(data, prefix, prefixSize)
	}
	return digest
}

// messageBatch is up to maxSortedMessages messages of a call of Sum256Batch.
type messageBatch struct {
	digests  [][32]byte
	messages [][]byte
	prefix   byte
	// pair is reused, because clearing it for each pair takes up to a fifth of the time. It is nil with AVX-512.
	pair *[2]paddedMessage
	// blockCounts saturate above maxAssemblyBlocks.
	blockCounts [maxSortedMessages]uint8
}

func sum256Batch(digests [][32]byte, prefix byte, messages [][]byte) {
	if hasAVX512 && len(messages) < minSum256Lanes {
		sum256Serially(digests, prefix, messages)
		return
	}
	var pair *[2]paddedMessage
	if !hasAVX512 {
		pair = new([2]paddedMessage)
	}
	for start := 0; start < len(messages); start += maxSortedMessages {
		batch := messageBatch{digests: digests[start:], messages: messages[start:min(start+maxSortedMessages, len(messages))], prefix: prefix, pair: pair}
		var storage [maxSortedMessages]uint8
		for indexes := batch.sortMessages(&storage); len(indexes) > 0; {
			indexes = indexes[batch.hashNextMessages(indexes):]
		}
	}
}

// sortMessages returns the indexes by descending block count, so that the messages of
// one group have similar sizes. The sort is stable.
func (b *messageBatch) sortMessages(indexes *[maxSortedMessages]uint8) []uint8 {
	minCount, maxCount := uint8(math.MaxUint8), uint8(0)
	for index, message := range b.messages {
		count := uint8(min(countBlocks(1+len(message)), maxAssemblyBlocks+1))
		b.blockCounts[index], indexes[index], minCount, maxCount = count, uint8(index), min(minCount, count), max(maxCount, count)
	}
	if minCount == maxCount {
		return indexes[:len(b.messages)]
	}
	var positions [maxAssemblyBlocks + 2]uint8
	for _, count := range b.blockCounts[:len(b.messages)] {
		positions[count]++
	}
	var position uint8
	for count := maxCount; count > 0; count-- {
		positions[count], position = position, position+positions[count]
	}
	for index, count := range b.blockCounts[:len(b.messages)] {
		indexes[positions[count]] = uint8(index)
		positions[count]++
	}
	return indexes[:len(b.messages)]
}

// hashNextMessages hashes the first of the sorted indexes, and returns how many.
func (b *messageBatch) hashNextMessages(indexes []uint8) int {
	blockCount := int(b.blockCounts[indexes[0]])
	if group := indexes[:min(len(indexes), sum256Lanes)]; hasAVX512 && blockCount <= maxAssemblyBlocks {
		totalBlocks := 0
		for _, index := range group {
			totalBlocks += int(b.blockCounts[index])
		}
		if totalBlocks >= minSum256Lanes*blockCount {
			b.hashGroup(group, blockCount)
			return len(group)
		}
	}
	// Padding in memory costs as much as a pair gains over hashOne256.
	if hasSHA && !hasAVX512 && blockCount <= maxPaddedBlocks && len(indexes) > 1 && int(b.blockCounts[indexes[1]]) == blockCount {
		b.hashPair(indexes[0], indexes[1], blockCount)
		return 2
	}
	b.digests[indexes[0]] = Sum256Prefixed(b.prefix, b.messages[indexes[0]])
	return 1
}

func (b *messageBatch) hashGroup(indexes []uint8, blockCount int) {
	var lanes [sum256Lanes][]byte
	var sizes [sum256Lanes]uint32
	var results [sum256Lanes][32]byte
	for lane := range lanes {
		lanes[lane] = b.messages[indexes[min(lane, len(indexes)-1)]]
		sizes[lane] = uint32(1 + len(lanes[lane]))
	}
	hashLanes256(&results, &lanes, &sizes, uint64(b.prefix), uint64(blockCount))
	for lane, index := range indexes {
		b.digests[index] = results[lane]
	}
}

func (b *messageBatch) hashPair(first, second uint8, blockCount int) {
	var results [2][32]byte
	b.pair[0].clearPadding(blockCount)
	b.pair[1].clearPadding(blockCount)
	b.pair[0].setMessage(b.messages[first], b.prefix, 1)
	b.pair[1].setMessage(b.messages[second], b.prefix, 1)
	hashPaddedPair256(&results, b.pair, blockCount)
	b.digests[first], b.digests[second] = results[0], results[1]
}

func sum512Batch(digests [][64]byte, messages [][96]byte, size int) {
	if !hasAVX512 || len(messages) < minSum512Lanes {
		sum512Serially(digests, messages, size)
		return
	}
	messageWords := size / 8
	var words [16][Sum512Lanes]uint64
	for lane := range messages {
		for index := range messageWords {
			words[index][lane] = binary.BigEndian.Uint64(messages[lane][8*index:])
		}
		words[messageWords][lane], words[15][lane] = 1<<63, uint64(64*messageWords)
	}
	hashLanes512(&words)
	for lane := range messages {
		for index := range 8 {
			binary.BigEndian.PutUint64(digests[lane][8*index:], words[index][lane])
		}
	}
}
