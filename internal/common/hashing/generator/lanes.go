package main

import (
	"slices"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

// Truth tables of VPTERNLOG.
const (
	ternaryXor      = operand.U8(0x96)
	ternaryChoose   = operand.U8(0xca)
	ternaryMajority = operand.U8(0xe8)
)

// variant is SHA-256 or SHA-512, with one message per lane.
type variant struct {
	wordSize, roundCount                           int
	initialState, roundConstants                   operand.Mem
	add, addBroadcast, broadcast, rotate, shift    instruction
	bigSigma0, bigSigma1, smallSigma0, smallSigma1 [3]operand.U8
}

func newSHA256() *variant {
	return &variant{
		wordSize: 4, roundCount: 64,
		initialState: declareRoots("initialState256", 8, 2, 4), roundConstants: declareRoots("roundConstants256", 64, 3, 4),
		add: asm.VPADDD, addBroadcast: asm.VPADDD_BCST, broadcast: asm.VPBROADCASTD, rotate: asm.VPRORD, shift: asm.VPSRLD,
		bigSigma0: [3]operand.U8{2, 13, 22}, bigSigma1: [3]operand.U8{6, 11, 25},
		smallSigma0: [3]operand.U8{7, 18, 3}, smallSigma1: [3]operand.U8{17, 19, 10},
	}
}

func newSHA512() *variant {
	return &variant{
		wordSize: 8, roundCount: 80,
		initialState: declareRoots("initialState512", 8, 2, 8), roundConstants: declareRoots("roundConstants512", 80, 3, 8),
		add: asm.VPADDQ, addBroadcast: asm.VPADDQ_BCST, broadcast: asm.VPBROADCASTQ, rotate: asm.VPRORQ, shift: asm.VPSRLQ,
		bigSigma0: [3]operand.U8{28, 34, 39}, bigSigma1: [3]operand.U8{14, 18, 41},
		smallSigma0: [3]operand.U8{1, 8, 7}, smallSigma1: [3]operand.U8{19, 61, 6},
	}
}

func (v *variant) computeSigma(value operand.Op, amounts [3]operand.U8, last instruction) operand.Op {
	result := computeVector(v.rotate, amounts[0], value)
	asm.VPTERNLOGQ(ternaryXor, computeVector(v.rotate, amounts[1], value), computeVector(last, amounts[2], value), result)
	return result
}

func computeTernary(table operand.U8, a, b, c operand.Op) operand.Op {
	result := computeVector(asm.VMOVDQA64, a)
	asm.VPTERNLOGQ(table, c, b, result)
	return result
}

func (v *variant) loadInitialState() (state []operand.Op) {
	for index := range 8 {
		state = append(state, computeVector(v.broadcast, v.initialState.Offset(index*v.wordSize)))
	}
	return state
}

// generateRounds updates state and overwrites the 16 words. It loops over groups
// of 16 rounds, because the code is usually not in the instruction cache.
func (v *variant) generateRounds(state, words []operand.Op) {
	constants, remaining := operand.Mem{Base: asm.GP64()}, loadImmediate(int32(v.roundCount/16))
	asm.LEAQ(v.roundConstants, constants.Base)
	asm.Label("next_rounds")
	for round, word := range words {
		a, d, e, h := state[0], state[3], state[4], state[7]
		v.add(computeVector(v.addBroadcast, constants.Offset(round*v.wordSize), word), h, h)
		v.add(computeTernary(ternaryChoose, e, state[5], state[6]), h, h)
		v.add(v.computeSigma(e, v.bigSigma1, v.rotate), h, h)
		v.add(h, d, d)
		v.add(computeVector(v.add, v.computeSigma(a, v.bigSigma0, v.rotate), computeTernary(ternaryMajority, a, state[1], state[2])), h, h)
		state = slices.Concat(state[7:], state[:7])

		v.add(v.computeSigma(words[(round+1)%16], v.smallSigma0, v.shift), word, word)
		v.add(words[(round+9)%16], word, word)
		v.add(v.computeSigma(words[(round+14)%16], v.smallSigma1, v.shift), word, word)
	}
	asm.ADDQ(operand.U32(16*v.wordSize), constants.Base)
	asm.DECQ(remaining)
	asm.JNZ(operand.LabelRef("next_rounds"))
}

func generateHashLanes512(sha512 *variant) {
	asm.TEXT("hashLanes512", asm.NOSPLIT, "func(words *[16][8]uint64)")
	memory, state := operand.Mem{Base: loadParameter("words")}, sha512.loadInitialState()
	var words []operand.Op
	for index := range 16 {
		words = append(words, computeVector(asm.VMOVDQU64, memory.Offset(index*vectorSize)))
	}
	sha512.generateRounds(state, words)
	for index, initial := range sha512.loadInitialState() {
		asm.VMOVDQU64(computeVector(asm.VPADDQ, initial, state[index]), memory.Offset(index*vectorSize))
	}
	asm.VZEROUPPER()
	asm.RET()
}

func broadcastImmediate(value int32) operand.Op {
	return computeVector(asm.VPBROADCASTD, loadImmediate(value).As32())
}

func generateHashLanes256(sha256 *variant, byteSwap operand.Mem) {
	const sliceHeaderSize = 24
	asm.TEXT("hashLanes256", 0, "func(digests *[16][32]byte, messages *[16][]byte, sizes *[16]uint32, prefix, blockCount uint64)")
	messages, blockCount := operand.Mem{Base: loadParameter("messages")}, loadParameter("blockCount")
	// offset is the block's position in each message; the prefix is at -1.
	offset, allowed, prefixWord := loadImmediate(-1), loadImmediate(-2), asm.GP64()
	asm.IMUL3Q(operand.U32(1<<24), loadParameter("prefix"), prefixWord)
	state, savedState := sha256.loadInitialState(), asm.AllocLocal(8*vectorSize)
	bitCounts := computeVector(asm.VPSLLD, operand.U8(3), operand.Mem{Base: loadParameter("sizes")})
	remainingBits := computeVector(asm.VMOVDQA64, bitCounts)

	asm.Label("next_block")
	words := make([]operand.Op, 16)
	for lane := range words {
		base, remaining := asm.GP64(), asm.GP64()
		asm.MOVQ(messages.Offset(lane*sliceHeaderSize), base)
		asm.MOVQ(messages.Offset(lane*sliceHeaderSize+8), remaining)
		asm.SUBQ(offset, remaining)
		block := moveMasked(asm.VMOVDQU8_Z, operand.Mem{Base: base, Index: offset, Scale: 1}, computeByteMask(remaining, allowed))
		words[lane] = computeVector(asm.VPSHUFB, byteSwap, block)
	}
	words = transposeWords(words)
	asm.VPORD(computeVector(asm.VPBROADCASTD, prefixWord.As32()), words[0], words[0])
	padWords(words, remainingBits, bitCounts)
	for index, vector := range state {
		asm.VMOVDQU64(vector, savedState.Offset(index*vectorSize))
	}
	sha256.generateRounds(state, words)

	// A lane whose padding ended in an earlier block keeps its state.
	isActive := asm.K()
	asm.VPCMPGTD(broadcastImmediate(8*(maxLastBlockBytes-blockSize)), remainingBits, isActive)
	for index, vector := range state {
		asm.VPADDD(savedState.Offset(index*vectorSize), moveMasked(asm.VMOVDQA32_Z, vector, isActive), vector)
	}
	asm.VPSUBD(broadcastImmediate(8*blockSize), remainingBits, remainingBits)
	asm.ADDQ(operand.U8(blockSize), offset)
	asm.MOVQ(operand.I32(-1), allowed)
	asm.MOVQ(operand.I32(0), prefixWord)
	asm.DECQ(blockCount)
	asm.JNZ(operand.LabelRef("next_block"))

	digests := operand.Mem{Base: loadParameter("digests")}
	for _, vector := range state {
		asm.VPSHUFB(byteSwap, vector, vector)
	}
	for lane, vector := range transposeWords(slices.Concat(state, state)) {
		asm.VEXTRACTI64X4(operand.U8(0), vector, digests.Offset(32*lane))
	}
	asm.VZEROUPPER()
	asm.RET()
}

// padWords sets the bit after each lane's message and, in its last block, its length.
func padWords(words []operand.Op, remainingBits, bitCounts operand.Op) {
	// A shift by a count outside [0, 32) yields zero.
	topBit, wordBits, shifts := broadcastImmediate(-1<<31), broadcastImmediate(32), remainingBits
	for _, word := range words {
		asm.VPORD(computeVector(asm.VPSRLVD, shifts, topBit), word, word)
		shifts = computeVector(asm.VPSUBD, wordBits, shifts)
	}
	isLast := asm.K()
	asm.VPCMPGTD(remainingBits, broadcastImmediate(8*maxLastBlockBytes+1), isLast)
	asm.VMOVDQA32(bitCounts, isLast, words[15])
}

// transposeWords transposes a 16 x 16 matrix of 32-bit words. Each step separates
// the even columns from the odd ones, first by word and then by 128-bit quarter.
func transposeWords(vectors []operand.Op) []operand.Op {
	for _, shuffle := range []instruction{asm.VSHUFPS, asm.VSHUFPS, asm.VSHUFI32X4, asm.VSHUFI32X4} {
		var even, odd []operand.Op
		for pair := range slices.Chunk(vectors, 2) {
			even = append(even, computeVector(shuffle, operand.U8(0x88), pair[1], pair[0]))
			odd = append(odd, computeVector(shuffle, operand.U8(0xdd), pair[1], pair[0]))
		}
		vectors = append(even, odd...)
	}
	return vectors
}

func moveMasked(move func(source, mask, destination operand.Op), source, mask operand.Op) operand.Op {
	destination := asm.ZMM()
	move(source, mask, destination)
	return destination
}
