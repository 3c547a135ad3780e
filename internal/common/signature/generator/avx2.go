package main

import (
	"fmt"
	"math"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/ir"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	avx2LimbCount  = 6
	avx2VectorSize = 32

	// A scale of s bounds the magnitude of each limb by s / unitScale times half of the next limb's weight.
	unitScale = 128
	// carriedScale bounds every avx2Element that Go code sees.
	carriedScale = unitScale + 1
	// These bound the factors of a product. generateRoutine proves that they keep it exact.
	maxFirstScale  = 4 * carriedScale
	maxSecondScale = 3 * carriedScale

	multiplyRoutine = "multiplyRoutineAVX2"
	squareRoutine   = "squareRoutineAVX2"
)

// routineRegisters hold the addresses of a routine's result, factors and scratch element.
var routineRegisters = [...]reg.Register{reg.RDI, reg.RSI, reg.RBX, reg.RDX}

// routineBias is added to those addresses, so that all displacements fit one byte.
const routineBias = 128

// avx2Element is four values, each a sum of six signed float64 limbs. Limb i is a multiple of getLimbWeight(i),
// in radix 2^42.5. Sums are evaluated limb by limb when they are stored, which needs few registers.
type avx2Element struct {
	emitLimb func(limb int) operand.Op
	scale    uint64
	// memory is nil unless the element is stored.
	memory *operand.Mem
}

func getLimbOffset(limb int) int { return (85*limb + 1) / 2 }

func getLimbWeight(limb int) float64 { return math.Ldexp(1, getLimbOffset(limb)) }

func getLimbBound(limb int, scale uint64) float64 {
	return getLimbWeight(limb+1) / 2 * float64(scale) / unitScale
}

func getLimbAddress(base operand.Mem, limb int) operand.Mem {
	return base.Offset(limb * avx2VectorSize)
}

func getFloatConstant(value float64) operand.Mem { return getConstant(math.Float64bits(value)) }

func newStoredElement(base operand.Mem, scale uint64) avx2Element {
	return avx2Element{func(limb int) operand.Op { return getLimbAddress(base, limb) }, scale, &base}
}

// Sums are exact, because no scale that a formula reaches uses more than 3 of a limb's 10 spare bits.
func (a avx2Element) add(b avx2Element) avx2Element {
	return avx2Element{scale: a.scale + b.scale, emitLimb: func(limb int) operand.Op {
		return emitVector(asm.VADDPD, a.emitLimb(limb), loadVector(b.emitLimb(limb)))
	}}
}

func (a avx2Element) subtract(b avx2Element) avx2Element {
	return avx2Element{scale: a.scale + b.scale, emitLimb: func(limb int) operand.Op {
		return emitVector(asm.VSUBPD, b.emitLimb(limb), loadVector(a.emitLimb(limb)))
	}}
}

func (a avx2Element) negateLanes(mask operand.Op) avx2Element {
	return avx2Element{scale: a.scale, emitLimb: func(limb int) operand.Op {
		return emitVector(func(operands ...operand.Op) { asm.VXORPD(operands[0], operands[1], operands[2]) }, a.emitLimb(limb), mask)
	}}
}

// carry does nothing: limbs have spare bits, and store and storeProduct carry.
func (a avx2Element) carry() avx2Element { return a }

func (a avx2Element) spill() avx2Element {
	if a.memory != nil {
		return a
	}
	destination := newStoredElement(allocateElement(), a.scale)
	for limb := range avx2LimbCount {
		target.move(a.emitLimb(limb), destination.emitLimb(limb))
	}
	return destination
}

func (a avx2Element) store(source avx2Element) {
	var limbs [avx2LimbCount]exactValue
	for limb := range limbs {
		limbs[limb] = newExactValue(loadVector(source.emitLimb(limb)), limb, getLimbBound(limb, source.scale))
	}
	storeCarried(limbs, *a.memory)
}

func computeElement(storeValue func(destination avx2Element)) avx2Element {
	destination := newStoredElement(allocateElement(), carriedScale)
	storeValue(destination)
	return destination
}

func (a avx2Element) multiply(b avx2Element) avx2Element {
	return computeElement(func(product avx2Element) { product.storeProduct(a, b) })
}

func (a avx2Element) square() avx2Element {
	return computeElement(func(product avx2Element) { product.storeSquare(a) })
}

// getFactor returns the address of a.
func (a avx2Element) getFactor(maxScale uint64) operand.Mem {
	if a.scale > maxScale {
		panic(fmt.Sprintf("factor scale is %d, limit is %d", a.scale, maxScale))
	}
	return *a.spill().memory
}

func (a avx2Element) storeProduct(b, c avx2Element) {
	if c.scale > b.scale {
		b, c = c, b
	}
	callRoutine(multiplyRoutine, *a.memory, b.getFactor(maxFirstScale), c.getFactor(maxSecondScale))
}

func (a avx2Element) storeSquare(b avx2Element) {
	factor := b.getFactor(maxSecondScale)
	callRoutine(squareRoutine, *a.memory, factor, factor)
}

// callRoutine overwrites all vector registers. With inlined multiplications, one
// addition and one doubling would exceed the processor's micro-operation cache.
func callRoutine(name string, product, first, second operand.Mem) {
	call := &ir.Instruction{Opcode: "CALL", Operands: []operand.Op{operand.NewDataAddr(operand.Symbol{Name: "·" + name}, 0)}}
	for index, address := range []operand.Mem{product, first, second, scratchElement} {
		asm.LEAQ(address.Offset(routineBias), routineRegisters[index])
		call.Inputs = append(call.Inputs, routineRegisters[index])
	}
	asm.Instruction(call)
}

type avx2Backend struct{}

func (avx2Backend) getElement(base operand.Mem) avx2Element {
	return newStoredElement(base, carriedScale)
}

func (avx2Backend) loadSignMask(selection operand.Mem) operand.Op {
	return emitVector(asm.VPSLLQ, operand.U8(63), loadVector(selection))
}

func (avx2Backend) blendVectors(mask, a, b operand.Op) operand.Op {
	result := asm.YMM()
	asm.VBLENDVPD(mask, b, a, result)
	return result
}

func (avx2Backend) loadWords(entries []operand.Mem, offset int) (words wordVectors) {
	for half := range 2 {
		pairs := [2]reg.VecVirtual{asm.YMM(), asm.YMM()}
		for lane, pair := range pairs {
			asm.VBROADCASTI128(entries[lane].Offset(offset+16*half), pair)
			asm.VINSERTI128(operand.U8(1), entries[lane+2].Offset(offset+16*half), pair, pair)
		}
		words[2*half], words[2*half+1] = emitVector(asm.VPUNPCKLQDQ, pairs[1], pairs[0]), emitVector(asm.VPUNPCKHQDQ, pairs[1], pairs[0])
	}
	return words
}

// unpackWords converts each limb by making it the mantissa of a power of two, which it then subtracts.
func (avx2Backend) unpackWords(words wordVectors) avx2Element {
	return avx2Element{scale: 2 * unitScale, emitLimb: func(limb int) operand.Op {
		mantissa := words.extractBits(getLimbOffset(limb), getLimbOffset(limb+1)-getLimbOffset(limb))
		power := getFloatConstant(0x1p52 * getLimbWeight(limb))
		return emitVector(asm.VSUBPD, power, emitVector(target.or, power, mantissa))
	}}
}
