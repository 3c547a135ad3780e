package main

import (
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// paddedMessageSize mirrors the type of package hashing.
const paddedMessageSize = 8 * blockSize

// scratch is shared by all streams, as is X0, the implicit operand of SHA256RNDS2.
var scratch = reg.X1

// stream is the state of one message for the SHA instructions.
type stream struct {
	abef, cdgh operand.Op
	words      [4]operand.Op
}

func newStream(sha256 *variant, index int) stream {
	s := [...]stream{
		{reg.X2, reg.X3, [4]operand.Op{reg.X4, reg.X5, reg.X6, reg.X7}},
		{reg.X8, reg.X9, [4]operand.Op{reg.X10, reg.X11, reg.X12, reg.X13}},
	}[index]
	asm.VPSHUFD(operand.U8(0xb1), sha256.initialState, scratch)
	asm.VPSHUFD(operand.U8(0xb1), sha256.initialState.Offset(16), s.cdgh)
	asm.VPUNPCKLQDQ(scratch, s.cdgh, s.abef)
	asm.VPUNPCKHQDQ(scratch, s.cdgh, s.cdgh)
	return s
}

// compressBlocks adds each stream's words to its state.
func compressBlocks(sha256 *variant, streams ...stream) {
	saved := asm.AllocLocal(32 * len(streams))
	for index, s := range streams {
		asm.VMOVDQU(s.abef, saved.Offset(32*index))
		asm.VMOVDQU(s.cdgh, saved.Offset(32*index+16))
	}
	for step := range sha256.roundCount / 4 {
		for _, s := range streams {
			current := s.words[step%4]
			if step >= 4 {
				asm.SHA256MSG1(s.words[(step+1)%4], current)
				asm.VPALIGNR(operand.U8(4), s.words[(step+2)%4], s.words[(step+3)%4], scratch)
				asm.VPADDD(scratch, current, current)
				asm.SHA256MSG2(s.words[(step+3)%4], current)
			}
			asm.VPADDD(sha256.roundConstants.Offset(16*step), current, reg.X0)
			asm.SHA256RNDS2(reg.X0, s.abef, s.cdgh)
			asm.VPSHUFD(operand.U8(0x0e), reg.X0, reg.X0)
			asm.SHA256RNDS2(reg.X0, s.cdgh, s.abef)
		}
	}
	for index, s := range streams {
		asm.VPADDD(saved.Offset(32*index), s.abef, s.abef)
		asm.VPADDD(saved.Offset(32*index+16), s.cdgh, s.cdgh)
	}
}

func (s stream) storeDigest(digest, byteSwap operand.Mem) {
	for half, unpack := range []instruction{asm.VPUNPCKHQDQ, asm.VPUNPCKLQDQ} {
		unpack(s.cdgh, s.abef, scratch)
		asm.VPSHUFD(operand.U8(0xb1), scratch, scratch)
		asm.VPSHUFB(byteSwap, scratch, scratch)
		asm.VMOVDQU(scratch, digest.Offset(16*half))
	}
}

// generateHashPadded256 hashes streamCount padded messages of one size, without AVX-512.
func generateHashPadded256(sha256 *variant, byteSwap operand.Mem, name string, streamCount int) {
	asm.TEXT(name, asm.NOSPLIT, "func(digests, messages *byte, blockCount int)")
	cursor, remaining := operand.Mem{Base: loadParameter("messages")}, loadParameter("blockCount")
	var streams []stream
	for index := range streamCount {
		streams = append(streams, newStream(sha256, index))
	}
	asm.Label("next_block")
	for index, s := range streams {
		for quarter, words := range s.words {
			asm.VMOVDQU(cursor.Offset(index*paddedMessageSize+16*quarter), words)
			asm.VPSHUFB(byteSwap, words, words)
		}
	}
	compressBlocks(sha256, streams...)
	asm.ADDQ(operand.U8(blockSize), cursor.Base)
	asm.DECQ(remaining)
	asm.JNZ(operand.LabelRef("next_block"))
	digests := operand.Mem{Base: loadParameter("digests")}
	for index, s := range streams {
		s.storeDigest(digests.Offset(32*index), byteSwap)
	}
	asm.RET()
}
