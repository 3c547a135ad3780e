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
	limbCount = 5
	limbBits  = 51
	limbMask  = 1<<limbBits - 1
	ifmaBits  = 52
	// carriedBound bounds the limbs of every ifmaElement that Go code sees.
	carriedBound = limbMask + 19<<(64-limbBits)
)

// ifmaElement is eight values in radix 2^51, in registers or memory.
type ifmaElement struct {
	limbs [limbCount]operand.Op
	bound uint64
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

func mapLimbs(bound uint64, compute func(limb int) operand.Op) ifmaElement {
	result := ifmaElement{bound: bound}
	for limb := range limbCount {
		result.limbs[limb] = compute(limb)
	}
	return result
}

func (a ifmaElement) load() ifmaElement {
	return mapLimbs(a.bound, func(limb int) operand.Op { return loadVector(a.limbs[limb]) })
}

func (a ifmaElement) add(b ifmaElement) ifmaElement {
	return mapLimbs(addBounds(a.bound, b.bound), func(limb int) operand.Op {
		return emitVector(asm.VPADDQ, a.limbs[limb], loadVector(b.limbs[limb]))
	})
}

// negate subtracts a from a multiple of p whose limbs are all at least a's.
func (a ifmaElement) negate() ifmaElement {
	factor := a.bound/(limbMask-18) + 1
	lowest, other := broadcastValue(getConstant(factor*(limbMask-18))), broadcastValue(getConstant(factor*limbMask))
	return mapLimbs(factor*limbMask, func(limb int) operand.Op {
		if limb == 0 {
			return emitVector(asm.VPSUBQ, a.limbs[limb], lowest)
		}
		return emitVector(asm.VPSUBQ, a.limbs[limb], other)
	})
}

func (a ifmaElement) subtract(b ifmaElement) ifmaElement { return a.add(b.negate()) }

// carry moves each limb's excess bits to the next limb, all limbs at once.
func (a ifmaElement) carry() ifmaElement {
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

// term is a.limbs[i] * b.limbs[j] << shift.
type term struct{ i, j, shift int }

// sumTerms returns the sum of terms without a carry, so that one carry can serve
// a multiplication and the additions after it.
func sumTerms(a, b ifmaElement, terms []term) ifmaElement {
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

func (a ifmaElement) multiply(b ifmaElement) ifmaElement {
	var terms []term
	for i := limbCount - 1; i >= 0; i-- {
		for j := limbCount - 1; j >= 0; j-- {
			terms = append(terms, term{i, j, 0})
		}
	}
	return sumTerms(a.load(), b.load(), terms)
}

func (a ifmaElement) square() ifmaElement {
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

func (a ifmaElement) spill() ifmaElement {
	destination := ifmaBackend{}.getElement(allocateElement())
	destination.bound = a.bound
	destination.store(a)
	return destination
}

func (a ifmaElement) store(source ifmaElement) {
	if source.bound > a.bound {
		panic(fmt.Sprintf("stored limb bound is %#x, limit is %#x", source.bound, a.bound))
	}
	for limb := range limbCount {
		asm.VMOVDQU64(source.limbs[limb], a.limbs[limb])
	}
}

func (a ifmaElement) storeProduct(b, c ifmaElement) { a.store(b.multiply(c).carry()) }

func (a ifmaElement) storeSquare(b ifmaElement) { a.store(b.square().carry()) }

func (a ifmaElement) negateLanes(mask operand.Op) ifmaElement {
	negated := a.negate()
	return mapLimbs(negated.bound, func(limb int) operand.Op {
		return ifmaBackend{}.blendVectors(mask, a.limbs[limb], negated.limbs[limb])
	})
}

type ifmaBackend struct{}

func (ifmaBackend) getElement(base operand.Mem) ifmaElement {
	return mapLimbs(carriedBound, func(limb int) operand.Op { return base.Offset(limb * elementSize / limbCount) })
}

func (ifmaBackend) loadSignMask(selection operand.Mem) operand.Op {
	mask := asm.K()
	asm.VPTESTMQ_BCST(getConstant(1), loadVector(selection), mask)
	return mask
}

func (ifmaBackend) blendVectors(mask, a, b operand.Op) operand.Op {
	result := asm.ZMM()
	emitOverwrite(x86.VPBLENDMQ, b, a, mask, result)
	return result
}

func (ifmaBackend) loadWords(entries []operand.Mem, offset int) (words wordVectors) {
	const evenQuarters, oddQuarters = operand.U8(0x88), operand.U8(0xdd)
	var pairs []operand.Op
	for _, lane := range []int{0, 1, 4, 5} {
		low := emitVector(asm.VBROADCASTI64X4, entries[lane].Offset(offset))
		pairs = append(pairs, emitVector(asm.VINSERTI64X4, operand.U8(1), entries[lane+2].Offset(offset), low))
	}
	for index, unpack := range []instruction{asm.VPUNPCKLQDQ, asm.VPUNPCKHQDQ} {
		low, high := emitVector(unpack, pairs[1], pairs[0]), emitVector(unpack, pairs[3], pairs[2])
		words[index], words[index+2] = emitVector(asm.VSHUFI64X2, evenQuarters, high, low), emitVector(asm.VSHUFI64X2, oddQuarters, high, low)
	}
	return words
}

func (ifmaBackend) unpackWords(words wordVectors) ifmaElement {
	return mapLimbs(limbMask, func(limb int) operand.Op { return words.extractBits(limb*limbBits, limbBits) })
}
