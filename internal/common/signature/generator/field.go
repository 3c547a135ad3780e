package main

import (
	"fmt"
	"math/bits"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	cacheLineSize = 64
	maxLaneCount  = 8
	// elementSize is the size of an element in memory, with either backend.
	elementSize = 320
)

// element is one value modulo p = 2^255 - 19 per lane. Each operation derives an
// upper bound for the limbs of its result, and generation fails if a sum could
// overflow or a multiplication could drop bits.
type element[E any] interface {
	add(E) E
	subtract(E) E
	multiply(E) E
	square() E
	negateLanes(mask operand.Op) E
	// carry makes the element a valid factor, and a valid argument of store.
	carry() E
	// spill moves the element to the stack, because avo does not spill registers.
	spill() E
	// The store methods overwrite a result of getElement.
	store(source E)
	storeProduct(a, b E)
	storeSquare(a E)
}

// backend is the part of the code generation that depends on the instruction set.
type backend[E any] interface {
	// getElement refers to memory, which is read when the element is used.
	getElement(base operand.Mem) E
	// loadSignMask returns a mask of the lanes in which selection is odd.
	loadSignMask(selection operand.Mem) operand.Op
	// blendVectors returns b in the lanes of mask and a in the others.
	blendVectors(mask, a, b operand.Op) operand.Op
	// loadWords transposes the 32 bytes at offset in each lane's entry.
	loadWords(entries []operand.Mem, offset int) wordVectors
	unpackWords(words wordVectors) E
}

type instruction = func(...operand.Op)

// instructionSet has what differs between the backends only in vector width.
type instructionSet struct {
	name          string
	laneCount     int
	newVector     func() reg.VecVirtual
	move, and, or instruction
}

// The state of the function that is being generated. avo's own state is global too.
var (
	target    instructionSet
	nextLocal operand.Mem
	// scratchElement is overwritten by every AVX2 multiplication.
	scratchElement operand.Mem
)

func addBounds(a, b uint64) uint64 {
	sum, carry := bits.Add64(a, b, 0)
	if carry != 0 {
		panic(fmt.Sprintf("limb bounds %#x + %#x overflow 64 bits", a, b))
	}
	return sum
}

var constants = map[uint64]operand.Mem{}

// getConstant returns a vector in memory with value in each lane.
func getConstant(value uint64) operand.Mem {
	if _, found := constants[value]; !found {
		constants[value] = asm.GLOBL(fmt.Sprintf("constant%x", value), asm.RODATA|asm.NOPTR)
		for lane := range maxLaneCount {
			asm.DATA(8*lane, operand.U64(value))
		}
	}
	return constants[value]
}

// emitVector appends an instruction with a new destination register and returns it.
func emitVector(emit instruction, sources ...operand.Op) operand.Op {
	destination := target.newVector()
	emit(append(sources, destination)...)
	return destination
}

func loadVector(source operand.Op) operand.Op {
	if operand.IsRegister(source) {
		return source
	}
	return emitVector(target.move, source)
}

// startFrame aligns the stack space for allocateElement.
func startFrame() {
	base := asm.GP64()
	asm.LEAQ(asm.AllocLocal(cacheLineSize).Offset(cacheLineSize-1), base)
	asm.ANDQ(operand.I8(-cacheLineSize), base)
	nextLocal = operand.Mem{Base: base}
	scratchElement = allocateElement()
}

func allocateElement() operand.Mem {
	asm.AllocLocal(elementSize)
	nextLocal = nextLocal.Offset(elementSize)
	return nextLocal.Offset(-elementSize)
}

// wordVectors is a 256-bit number per lane, least significant word first.
type wordVectors [4]operand.Op

func (w wordVectors) extractBits(offset, width int) operand.Op {
	value, shift := w[offset/64], offset%64
	if shift > 0 {
		value = emitVector(asm.VPSRLQ, operand.U8(shift), value)
	}
	if shift+width > 64 {
		value = emitVector(target.or, value, emitVector(asm.VPSLLQ, operand.U8(64-shift), w[offset/64+1]))
	}
	return emitVector(target.and, getConstant(1<<width-1), value)
}
