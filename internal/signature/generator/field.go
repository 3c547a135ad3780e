package main

import (
	"fmt"
	"math/bits"
	"slices"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/ir"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
	"github.com/mmcloughlin/avo/x86"
)

const (
	limbCount   = 5
	limbBits    = 51
	limbMask    = 1<<limbBits - 1
	ifmaBits    = 52
	vectorSize  = 64
	elementSize = limbCount * vectorSize
	// carriedBound bounds the limbs of every element that Go code sees.
	carriedBound = limbMask + 19<<(64-limbBits)
)

// element is eight values modulo p = 2^255 - 19, one per lane, in registers or
// memory. Each operation derives an upper bound for the limbs of its result, and
// generation fails if a sum could overflow or a multiplication could drop bits.
type element struct {
	limbs [limbCount]operand.Op
	bound uint64
}

func addBounds(a, b uint64) uint64 {
	sum, carry := bits.Add64(a, b, 0)
	if carry != 0 {
		panic(fmt.Sprintf("limb bounds %#x + %#x overflow 64 bits", a, b))
	}
	return sum
}

var constants = map[uint64]operand.Mem{}

func getConstant(value uint64) operand.Mem {
	if _, found := constants[value]; !found {
		constants[value] = asm.ConstData(fmt.Sprintf("constant%x", value), operand.U64(value))
	}
	return constants[value]
}

func broadcastValue(source operand.Op) reg.VecVirtual {
	vector := asm.ZMM()
	asm.VPBROADCASTQ(source, vector)
	return vector
}

// emitOverwrite appends an instruction whose result does not depend on the old
// value of its destination. avo assumes that it does, and would keep that
// register live from the start of the function.
func emitOverwrite(construct func(...operand.Op) (*ir.Instruction, error), operands ...operand.Op) {
	instruction, err := construct(operands...)
	if err != nil {
		panic(err)
	}
	instruction.Inputs = slices.DeleteFunc(instruction.Inputs, func(input operand.Op) bool {
		return input == operands[len(operands)-1]
	})
	asm.Instruction(instruction)
}

func newZeroVector() reg.VecVirtual {
	vector := asm.ZMM()
	emitOverwrite(x86.VPXORQ, vector, vector, vector)
	return vector
}

// emitVector appends an instruction with a new destination register and returns it.
func emitVector(instruction func(...operand.Op), sources ...operand.Op) operand.Op {
	destination := asm.ZMM()
	instruction(append(sources, destination)...)
	return destination
}

func loadVector(source operand.Op) operand.Op {
	if operand.IsRegister(source) {
		return source
	}
	return emitVector(asm.VMOVDQU64, source)
}

// getElement returns the index-th element of the array at base.
func getElement(base operand.Mem, index int) element {
	result := element{bound: carriedBound}
	for limb := range limbCount {
		result.limbs[limb] = base.Offset(index*elementSize + limb*vectorSize)
	}
	return result
}

func storeElement(destination, source element) {
	if source.bound > destination.bound {
		panic(fmt.Sprintf("stored limb bound is %#x, limit is %#x", source.bound, destination.bound))
	}
	for limb := range limbCount {
		asm.VMOVDQU64(source.limbs[limb], destination.limbs[limb])
	}
}

func mapLimbs(bound uint64, compute func(limb int) operand.Op) element {
	result := element{bound: bound}
	for limb := range limbCount {
		result.limbs[limb] = compute(limb)
	}
	return result
}

func (a element) load() element {
	return mapLimbs(a.bound, func(limb int) operand.Op { return loadVector(a.limbs[limb]) })
}

func (a element) add(b element) element {
	return mapLimbs(addBounds(a.bound, b.bound), func(limb int) operand.Op {
		return emitVector(asm.VPADDQ, a.limbs[limb], loadVector(b.limbs[limb]))
	})
}

// negate subtracts a from a multiple of p whose limbs are all at least a's.
func (a element) negate() element {
	factor := a.bound/(limbMask-18) + 1
	lowest, other := broadcastValue(getConstant(factor*(limbMask-18))), broadcastValue(getConstant(factor*limbMask))
	return mapLimbs(factor*limbMask, func(limb int) operand.Op {
		if limb == 0 {
			return emitVector(asm.VPSUBQ, a.limbs[limb], lowest)
		}
		return emitVector(asm.VPSUBQ, a.limbs[limb], other)
	})
}

func (a element) subtract(b element) element { return a.add(b.negate()) }

// blend returns b in the lanes of mask and a in the others.
func (a element) blend(mask reg.Register, b element) element {
	return mapLimbs(max(a.bound, b.bound), func(limb int) operand.Op {
		result := asm.ZMM()
		emitOverwrite(x86.VPBLENDMQ, loadVector(b.limbs[limb]), loadVector(a.limbs[limb]), mask, result)
		return result
	})
}

// carry moves each limb's excess bits to the next limb, all limbs at once.
func (a element) carry() element {
	a = a.load()
	return mapLimbs(carriedBound, func(limb int) operand.Op {
		low := emitVector(asm.VPANDQ_BCST, getConstant(limbMask), a.limbs[limb])
		excess := emitVector(asm.VPSRLQ, operand.U8(limbBits), a.limbs[(limb+limbCount-1)%limbCount])
		if limb == 0 {
			asm.VPMADD52LUQ_BCST(getConstant(19), excess, low)
		} else {
			asm.VPADDQ(excess, low, low)
		}
		return low
	})
}

// reduce returns the canonical representative of a carried element, which is below 2p.
func (a element) reduce() element {
	a = a.load()
	// quotient is 1 exactly if a >= p, that is if a + 19 >= 2^255.
	var quotient operand.Op = broadcastValue(getConstant(19))
	for _, limb := range a.limbs {
		quotient = emitVector(asm.VPSRLQ, operand.U8(limbBits), emitVector(asm.VPADDQ, quotient, limb))
	}
	excess := emitVector(asm.VPMULUDQ_BCST, getConstant(19), quotient)
	return mapLimbs(limbMask, func(limb int) operand.Op {
		sum := emitVector(asm.VPADDQ, excess, a.limbs[limb])
		excess = emitVector(asm.VPSRLQ, operand.U8(limbBits), sum)
		return emitVector(asm.VPANDQ_BCST, getConstant(limbMask), sum)
	})
}

// term is a.limbs[i] * b.limbs[j] << shift.
type term struct{ i, j, shift int }

// sumTerms returns the sum of terms without a carry, so that one carry can serve
// a multiplication and the additions after it.
func sumTerms(a, b element, terms []term) element {
	if max(a.bound, b.bound) >= 1<<ifmaBits {
		panic(fmt.Sprintf("factor bounds are %#x and %#x, expected below 2^52", a.bound, b.bound))
	}
	high, low := bits.Mul64(a.bound, b.bound)
	halfBounds := [2]uint64{1<<ifmaBits - 1, high<<(64-ifmaBits) | low>>ifmaBits}
	instructions := [2]func(...operand.Op){asm.VPMADD52LUQ, asm.VPMADD52HUQ}

	// IFMA splits a product at bit 52 and limbs have 51 bits, so the high half
	// counts twice in the next column. Horner's rule applies the shifts.
	var columns [2 * limbCount]operand.Op
	var bounds [2 * limbCount]uint64
	for shift := 2; shift >= 0; shift-- {
		for index, column := range columns {
			if column != nil {
				asm.VPADDQ(column, column, column)
				bounds[index] = addBounds(bounds[index], bounds[index])
			}
		}
		for _, t := range terms {
			if half := shift - t.shift; half == 0 || half == 1 {
				index := t.i + t.j + half
				if columns[index] == nil {
					columns[index] = newZeroVector()
				}
				instructions[half](b.limbs[t.j], a.limbs[t.i], columns[index])
				bounds[index] = addBounds(bounds[index], halfBounds[half])
			}
		}
	}

	// 2^255 = 19 folds the upper columns into the lower ones.
	var bound uint64
	for limb := range limbCount {
		bound = max(bound, addBounds(bounds[limb], 19*bounds[limb+limbCount]))
	}
	return mapLimbs(bound, func(limb int) operand.Op {
		return emitVector(asm.VPADDQ, columns[limb], emitVector(asm.VPMULLQ_BCST, getConstant(19), columns[limb+limbCount]))
	})
}

func (a element) multiply(b element) element {
	var terms []term
	for i := limbCount - 1; i >= 0; i-- {
		for j := limbCount - 1; j >= 0; j-- {
			terms = append(terms, term{i, j, 0})
		}
	}
	return sumTerms(a.load(), b.load(), terms)
}

func (a element) square() element {
	var terms []term
	for i := limbCount - 1; i >= 0; i-- {
		terms = append(terms, term{i, i, 0})
		for j := i - 1; j >= 0; j-- {
			terms = append(terms, term{i, j, 1})
		}
	}
	a = a.load()
	return sumTerms(a, a, terms)
}

// frame is aligned stack space, because avo does not spill registers.
type frame struct {
	next           operand.Mem
	remainingBytes int
}

func newFrame(elementCount int) *frame {
	base := asm.GP64()
	asm.LEAQ(asm.AllocLocal(elementCount*elementSize+vectorSize).Offset(vectorSize-1), base)
	asm.ANDQ(operand.I8(-vectorSize), base)
	return &frame{next: operand.Mem{Base: base}, remainingBytes: elementCount * elementSize}
}

func (f *frame) spillVector(vector operand.Op) operand.Op {
	if f.remainingBytes -= vectorSize; f.remainingBytes < 0 {
		panic("the elementCount of newFrame is too small")
	}
	destination := f.next
	f.next = f.next.Offset(vectorSize)
	asm.VMOVDQU64(vector, destination)
	return destination
}

func (f *frame) spillElement(a element) element {
	return mapLimbs(a.bound, func(limb int) operand.Op { return f.spillVector(a.limbs[limb]) })
}
