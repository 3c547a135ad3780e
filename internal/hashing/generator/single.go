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
	abef, cdgh, scratch := reg.X1, reg.X2, reg.X3
	asm.VPSHUFD(operand.U8(0xb1), sha256.initialState, scratch)
	asm.VPSHUFD(operand.U8(0xb1), sha256.initialState.Offset(16), cdgh)
	asm.VPUNPCKLQDQ(scratch, cdgh, abef)
	asm.VPUNPCKHQDQ(scratch, cdgh, cdgh)

	asm.Label("next_block")
	asm.VMOVDQU8(operand.Mem{Base: cursor}, computeByteMask(remaining, allowed), block)
	paddingBit, paddingMask := loadImmediate(0), asm.K()
	asm.CMPQ(remaining, operand.U8(blockSize))
	asm.SETCS(paddingBit.As8())
	asm.SHLXQ(remaining, paddingBit, paddingBit)
	asm.KMOVQ(paddingBit, paddingMask)
	asm.VMOVDQU8(paddingBytes, paddingMask, block)
	asm.VPSHUFB(byteSwap, block, block)
	words := [4]operand.Op{reg.X4, reg.X5, reg.X6, reg.X7}
	for index, quarter := range words {
		asm.VEXTRACTI32X4(operand.U8(index), block, quarter)
	}
	lengthWord := loadImmediate(0)
	asm.CMPQ(remaining, operand.U8(maxLastBlockBytes))
	asm.CMOVQLE(bitCount, lengthWord)
	asm.VMOVQ(lengthWord, scratch)
	asm.VPSLLDQ(operand.U8(12), scratch, scratch)
	asm.VPOR(scratch, words[3], words[3])

	savedABEF, savedCDGH := reg.X8, reg.X9
	asm.VMOVDQA(abef, savedABEF)
	asm.VMOVDQA(cdgh, savedCDGH)
	for step := range sha256.roundCount / 4 {
		current := words[step%4]
		if step >= 4 {
			asm.SHA256MSG1(words[(step+1)%4], current)
			asm.VPALIGNR(operand.U8(4), words[(step+2)%4], words[(step+3)%4], scratch)
			asm.VPADDD(scratch, current, current)
			asm.SHA256MSG2(words[(step+3)%4], current)
		}
		asm.VPADDD(sha256.roundConstants.Offset(16*step), current, reg.X0)
		asm.SHA256RNDS2(reg.X0, abef, cdgh)
		asm.VPSHUFD(operand.U8(0x0e), reg.X0, reg.X0)
		asm.SHA256RNDS2(reg.X0, cdgh, abef)
	}
	asm.VPADDD(savedABEF, abef, abef)
	asm.VPADDD(savedCDGH, cdgh, cdgh)
	asm.VPXORQ(block, block, block)
	asm.MOVQ(operand.I32(-1), allowed)
	asm.ADDQ(operand.U8(blockSize), cursor)
	asm.SUBQ(operand.U8(blockSize), remaining)
	asm.CMPQ(remaining, operand.I8(maxLastBlockBytes-blockSize))
	asm.JGT(operand.LabelRef("next_block"))

	digest := operand.Mem{Base: loadParameter("digest")}
	for half, unpack := range []instruction{asm.VPUNPCKHQDQ, asm.VPUNPCKLQDQ} {
		unpack(cdgh, abef, scratch)
		asm.VPSHUFD(operand.U8(0xb1), scratch, scratch)
		asm.VPSHUFB(byteSwap, scratch, scratch)
		asm.VMOVDQU(scratch, digest.Offset(16*half))
	}
	asm.RET()
}
