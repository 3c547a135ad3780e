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
	avx2LimbCount = 10

	// A scale of s bounds each limb by s / unitScale times its radix.
	unitScale = 128
	// carriedScale bounds every avx2Element that Go code sees.
	carriedScale = unitScale + 1
	// The second factor of a product must fit 32 bits after a multiplication by 19.
	maxFirstScale  = 5 * carriedScale
	maxSecondScale = 3 * carriedScale

	multiplyRoutine = "multiplyRoutineAVX2"
	squareRoutine   = "squareRoutineAVX2"
)

// routineRegisters hold the addresses of a routine's result, factors and scratch element.
var routineRegisters = [...]reg.Register{reg.RDI, reg.RSI, reg.RBX, reg.RDX}

// routineBias is added to those addresses, so that most displacements fit one byte.
const routineBias = 128

// avx2Element is four values in radix 2^25.5. Sixteen registers cannot hold two of
// them, so sums are evaluated limb by limb when they are stored.
type avx2Element struct {
	emitLimb func(limb int) operand.Op
	scale    uint64
	// memory is nil unless the element is stored.
	memory *operand.Mem
}

func getLimbWidth(limb int) int { return 26 - limb%2 }

func getLimbMask(limb int) uint64 { return 1<<getLimbWidth(limb) - 1 }

func getLimbBound(limb int, scale uint64) uint64 { return scale << getLimbWidth(limb) / unitScale }

func getLimbAddress(base operand.Mem, limb int) operand.Mem {
	return base.Offset(limb * elementSize / avx2LimbCount)
}

func newStoredElement(base operand.Mem, scale uint64) avx2Element {
	return avx2Element{func(limb int) operand.Op { return getLimbAddress(base, limb) }, scale, &base}
}

func (a avx2Element) add(b avx2Element) avx2Element {
	return avx2Element{scale: a.scale + b.scale, emitLimb: func(limb int) operand.Op {
		return emitVector(asm.VPADDQ, a.emitLimb(limb), loadVector(b.emitLimb(limb)))
	}}
}

// negateLimb subtracts value, a limb of a, from that limb of 2p.
func (a avx2Element) negateLimb(limb int, value operand.Op) operand.Op {
	minuend := 2 * getLimbMask(limb)
	if limb == 0 {
		minuend -= 2 * 18
	}
	if bound := getLimbBound(limb, a.scale); bound > minuend {
		panic(fmt.Sprintf("negated limb bound is %#x, limit is %#x", bound, minuend))
	}
	return emitVector(asm.VPSUBQ, value, loadVector(getConstant(minuend)))
}

func (a avx2Element) subtract(b avx2Element) avx2Element {
	return a.add(avx2Element{scale: 2 * unitScale, emitLimb: func(limb int) operand.Op { return b.negateLimb(limb, b.emitLimb(limb)) }})
}

func (a avx2Element) negateLanes(mask operand.Op) avx2Element {
	return avx2Element{scale: 2 * unitScale, emitLimb: func(limb int) operand.Op {
		value := loadVector(a.emitLimb(limb))
		return avx2Backend{}.blendVectors(mask, value, a.negateLimb(limb, value))
	}}
}

// carry does nothing: limbs have spare bits, so store and storeProduct carry on demand.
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
	var sums columnSums
	for limb := range sums {
		sums.addValue(limb, loadVector(source.emitLimb(limb)), getLimbBound(limb, source.scale))
	}
	sums.storeCarried(*a.memory)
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

// limitScale returns the address of a, which it carries if its scale exceeds maxScale.
func (a avx2Element) limitScale(maxScale uint64) operand.Mem {
	if a.scale > maxScale {
		return *computeElement(func(carried avx2Element) { carried.store(a) }).memory
	}
	return *a.spill().memory
}

func (a avx2Element) storeProduct(b, c avx2Element) {
	if c.scale > b.scale {
		b, c = c, b
	}
	callRoutine(multiplyRoutine, *a.memory, b.limitScale(maxFirstScale), c.limitScale(maxSecondScale))
}

func (a avx2Element) storeSquare(b avx2Element) {
	factor := b.limitScale(maxSecondScale)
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

// generateRoutine generates a multiplication or squaring that changes no general register.
func generateRoutine(name string) {
	asm.TEXT(name, asm.NOSPLIT, "func()")
	getArgument := func(index int) operand.Mem { return operand.Mem{Base: routineRegisters[index], Disp: -routineBias} }
	first, second, wrapped := getArgument(1), getArgument(2), getArgument(3)
	isSquare, firstScale, firstWrappedLimb := name == squareRoutine, uint64(maxFirstScale), 1
	if isSquare {
		firstScale, firstWrappedLimb = maxSecondScale, avx2LimbCount/2
	}
	// 2^255 = 19 wraps the upper columns around.
	nineteen := loadVector(getConstant(19))
	for limb := firstWrappedLimb; limb < avx2LimbCount; limb++ {
		target.move(emitVector(asm.VPMULUDQ, getLimbAddress(second, limb), nineteen), getLimbAddress(wrapped, limb))
	}
	var sums columnSums
	for i := range avx2LimbCount {
		shifted := []operand.Op{loadVector(getLimbAddress(first, i))}
		for j := range avx2LimbCount {
			// The weights of two odd limbs are each rounded up by half a bit.
			shift := i & j & 1
			if isSquare && j < i {
				continue
			} else if isSquare && j > i {
				shift++
			}
			for last := len(shifted) - 1; last < shift; last++ {
				shifted = append(shifted, emitVector(asm.VPADDQ, shifted[last], shifted[last]))
			}
			factor, bound := getLimbAddress(second, j), getLimbBound(j, maxSecondScale)
			if i+j >= avx2LimbCount {
				factor, bound = getLimbAddress(wrapped, j), 19*bound
			}
			sums.addValue((i+j)%avx2LimbCount, emitVector(asm.VPMULUDQ, factor, shifted[shift]), multiplyBounds(getLimbBound(i, firstScale)<<shift, bound))
		}
	}
	sums.storeCarried(getArgument(0))
	asm.RET()
}

func multiplyBounds(a, b uint64) uint64 {
	if max(a, b) > math.MaxUint32 {
		panic(fmt.Sprintf("factor bounds are %#x and %#x, expected below 2^32", a, b))
	}
	return a * b
}

// columnSums is an element in registers, with limbs of up to 64 bits.
type columnSums [avx2LimbCount]struct {
	value operand.Op
	bound uint64
}

func (c *columnSums) addValue(limb int, value operand.Op, bound uint64) {
	if c[limb].value != nil {
		value = emitVector(asm.VPADDQ, value, c[limb].value)
	}
	c[limb].value, c[limb].bound = value, addBounds(c[limb].bound, bound)
}

// storeCarried interleaves two carry chains, which halves their latency.
func (c *columnSums) storeCarried(destination operand.Mem) {
	masks := [2]operand.Op{loadVector(getConstant(getLimbMask(0))), loadVector(getConstant(getLimbMask(1)))}
	for _, limb := range []int{0, 5, 1, 6, 2, 7, 3, 8, 4, 9, 5, 0} {
		excess, bound := emitVector(asm.VPSRLQ, operand.U8(getLimbWidth(limb)), c[limb].value), c[limb].bound>>getLimbWidth(limb)
		c[limb].value, c[limb].bound = emitVector(target.and, masks[limb%2], c[limb].value), getLimbMask(limb)
		if limb == avx2LimbCount-1 {
			// The excess is too wide for VPMULUDQ.
			tripled := emitVector(asm.VPADDQ, excess, emitVector(asm.VPADDQ, excess, excess))
			excess, bound = emitVector(asm.VPADDQ, tripled, emitVector(asm.VPSLLQ, operand.U8(4), excess)), 19*bound
		}
		c.addValue((limb+1)%avx2LimbCount, excess, bound)
	}
	for limb, column := range c {
		if limit := getLimbBound(limb, carriedScale); column.bound > limit {
			panic(fmt.Sprintf("bound of carried limb %d is %#x, limit is %#x", limb, column.bound, limit))
		}
		target.move(column.value, getLimbAddress(destination, limb))
	}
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

func (avx2Backend) unpackWords(words wordVectors) avx2Element {
	return avx2Element{scale: unitScale, emitLimb: func(limb int) operand.Op {
		return words.extractBits((limb*limbBits+1)/2, getLimbWidth(limb))
	}}
}
