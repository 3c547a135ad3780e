// Command generator writes the assembly of package hashing. The functions are
// declared and documented there, in hashing_amd64.go.
package main

import (
	"math/big"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	vectorSize = 64
	blockSize  = 64 // of SHA-256
	// maxLastBlockBytes is the most message bytes that leave room for the padding.
	maxLastBlockBytes = blockSize - 9
)

type instruction = func(...operand.Op)

func main() {
	sha256, sha512 := newSHA256(), newSHA512()
	byteSwap := asm.GLOBL("byteSwap", asm.RODATA|asm.NOPTR)
	for word := range vectorSize / 4 {
		asm.DATA(4*word, operand.U32(0x00010203+0x04040404*(word%4)))
	}
	generateHashOne256(sha256, byteSwap)
	generateHashPadded256(sha256, byteSwap, "hashPadded256", 1)
	generateHashPadded256(sha256, byteSwap, "hashPaddedPair256", 2)
	generateHashLanes256(sha256, byteSwap)
	generateHashLanes512(sha512)
	asm.Generate()
}

// declareRoots declares the constants of FIPS 180-4: the first wordSize bytes of
// the fractional parts of the square or cube roots of the first count primes.
func declareRoots(name string, count, degree, wordSize int) operand.Mem {
	table := asm.GLOBL(name, asm.RODATA|asm.NOPTR)
	for index, candidate := 0, int64(2); index < count; candidate++ {
		if !big.NewInt(candidate).ProbablyPrime(0) {
			continue
		}
		radicand, root := new(big.Int).Lsh(big.NewInt(candidate), uint(64*degree)), new(big.Int)
		for bit := 68; bit >= 0; bit-- {
			root.SetBit(root, bit, 1)
			if new(big.Int).Exp(root, big.NewInt(int64(degree)), nil).Cmp(radicand) > 0 {
				root.SetBit(root, bit, 0)
			}
		}
		if fraction := root.And(root, new(big.Int).SetUint64(1<<64-1)).Uint64(); wordSize == 4 {
			asm.DATA(4*index, operand.U32(fraction>>32))
		} else {
			asm.DATA(8*index, operand.U64(fraction))
		}
		index++
	}
	return table
}

func loadParameter(name string) reg.Register { return asm.Load(asm.Param(name), asm.GP64()) }

// computeVector appends operation with a new destination register and returns it.
func computeVector(operation instruction, sources ...operand.Op) operand.Op {
	operands := append(sources, asm.ZMM())
	operation(operands...)
	return operands[len(sources)]
}

func loadImmediate(value int32) reg.GPVirtual {
	register := asm.GP64()
	asm.MOVQ(operand.I32(value), register)
	return register
}

// computeByteMask returns the low byteCount bits of allowed. byteCount is clamped
// to [0, blockSize]. A masked load does not access the other bytes.
func computeByteMask(byteCount, allowed operand.Op) reg.Register {
	clamped, zero, mask := loadImmediate(blockSize), loadImmediate(0), asm.K()
	asm.CMPQ(byteCount, clamped)
	asm.CMOVQLT(byteCount, clamped)
	asm.TESTQ(clamped, clamped)
	asm.CMOVQLT(zero, clamped)
	asm.BZHIQ(clamped, allowed, clamped)
	asm.KMOVQ(clamped, mask)
	return mask
}
