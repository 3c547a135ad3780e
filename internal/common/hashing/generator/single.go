package main

import (
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// generateHashOne256 pads in registers. The SHA instructions have only SSE
// encodings, which are slow after a wide write to Z0-Z15, so it uses Z16 and Z17.
func generateHashOne256(sha256 *variant, byteSwap operand.Mem) {
	asm.TEXT("hashOne256", asm.NOSPLIT, "func(digest *[32]byte, data []byte, prefix, prefixSize uint64)")
	cursor, size := asm.Load(asm.Param("data").Base(), asm.GP64()), asm.Load(asm.Param("data").Len(), asm.GP64())
	prefixSize, remaining, allowed := loadParameter("prefixSize"), asm.GP64(), loadImmediate(-1)
	asm.SUBQ(prefixSize, cursor)
	asm.SUBQ(prefixSize, allowed)
	asm.ADDQ(prefixSize, size)
	asm.MOVQ(size, remaining)
	bitCount := asm.GP64()
	asm.IMUL3Q(operand.U8(8), size, bitCount)

	block, paddingBytes := reg.Z16, reg.Z17
	asm.VMOVQ(loadParameter("prefix"), reg.X16)
	asm.VPBROADCASTB(loadImmediate(0x80).As32(), paddingBytes)
	s := newStream(sha256, 0)

	asm.Label("next_block")
	asm.VMOVDQU8(operand.Mem{Base: cursor}, computeByteMask(remaining, allowed), block)
	paddingBit, paddingMask := loadImmediate(0), asm.K()
	asm.CMPQ(remaining, operand.U8(blockSize))
	asm.SETCS(paddingBit.As8())
	asm.SHLXQ(remaining, paddingBit, paddingBit)
	asm.KMOVQ(paddingBit, paddingMask)
	asm.VMOVDQU8(paddingBytes, paddingMask, block)
	asm.VPSHUFB(byteSwap, block, block)
	for index, quarter := range s.words {
		asm.VEXTRACTI32X4(operand.U8(index), block, quarter)
	}
	lengthWord := loadImmediate(0)
	asm.CMPQ(remaining, operand.U8(maxLastBlockBytes))
	asm.CMOVQLE(bitCount, lengthWord)
	asm.VMOVQ(lengthWord, scratch)
	asm.VPSLLDQ(operand.U8(12), scratch, scratch)
	asm.VPOR(scratch, s.words[3], s.words[3])

	compressBlocks(sha256, s)
	asm.VPXORQ(block, block, block)
	asm.MOVQ(operand.I32(-1), allowed)
	asm.ADDQ(operand.U8(blockSize), cursor)
	asm.SUBQ(operand.U8(blockSize), remaining)
	asm.CMPQ(remaining, operand.I8(maxLastBlockBytes-blockSize))
	asm.JGT(operand.LabelRef("next_block"))

	s.storeDigest(operand.Mem{Base: loadParameter("digest")}, byteSwap)
	asm.RET()
}
