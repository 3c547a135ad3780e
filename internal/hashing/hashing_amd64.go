package hashing

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/klauspost/cpuid/v2"
	"golang.org/x/sys/cpu"
)

//go:generate go run ./generator -out hashing_amd64.s

const (
	sum256Lanes = 16
	// maxAssemblySize bounds the time in assembly, which cannot be preempted.
	maxAssemblySize = 4096
	// With fewer busy lanes than these on average, serial hashing is faster.
	minSum256Lanes = 6
	minSum512Lanes = 2
)

// hasAssembly is false under GODEBUG=cpu.avx512f=off. Package cpu does not report SHA.
var hasAssembly = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL && cpu.X86.HasBMI2 && cpuid.CPU.Has(cpuid.SHA)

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

func sum256(data []byte) (digest [32]byte) {
	if !hasAssembly || len(data) > maxAssemblySize {
		return sha256.Sum256(data)
	}
	hashOne256(&digest, data, 0, 0)
	return digest
}

func sum256Prefixed(prefix byte, data []byte) (digest [32]byte) {
	if !hasAssembly || len(data) > maxAssemblySize {
		return sum256PrefixedPortable(prefix, data)
	}
	hashOne256(&digest, data, uint64(prefix), 1)
	return digest
}

func sum256Batch(digests [][32]byte, prefix byte, messages [][]byte) {
	for start := 0; start < len(messages); start += sum256Lanes {
		group := messages[start:min(start+sum256Lanes, len(messages))]
		totalBlocks, maxBlocks := 0, 0
		for _, message := range group {
			// The prefix, the padding byte and the length add 10 bytes.
			blockCount := (len(message) + 10 + sha256.BlockSize - 1) / sha256.BlockSize
			totalBlocks, maxBlocks = totalBlocks+blockCount, max(maxBlocks, blockCount)
		}
		if hasAssembly && totalBlocks >= minSum256Lanes*maxBlocks && maxBlocks*sha256.BlockSize <= maxAssemblySize {
			sum256Group(digests[start:], prefix, group, maxBlocks)
		} else {
			sum256Serially(digests[start:], prefix, group)
		}
	}
}

func sum256Group(digests [][32]byte, prefix byte, group [][]byte, blockCount int) {
	var lanes [sum256Lanes][]byte
	var sizes [sum256Lanes]uint32
	var results [sum256Lanes][32]byte
	for lane := range lanes {
		lanes[lane] = group[min(lane, len(group)-1)]
		sizes[lane] = uint32(1 + len(lanes[lane]))
	}
	hashLanes256(&results, &lanes, &sizes, uint64(prefix), uint64(blockCount))
	copy(digests[:len(group)], results[:])
}

func sum512Batch(digests [][64]byte, messages [][96]byte, size int) {
	if !hasAssembly || len(messages) < minSum512Lanes {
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
