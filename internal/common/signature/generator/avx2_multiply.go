package main

import (
	"fmt"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

// wrapFactor moves a multiple of 2^255 to the lowest limbs, since 2^255 = 19 modulo p.
const wrapFactor = 19 * 0x1p-255

// exactValue is a vector of multiples of a limb's weight, whose magnitude is at most bound.
type exactValue struct {
	vector operand.Op
	bound  float64
}

// newExactValue fails unless the instruction that has computed vector cannot have rounded it.
func newExactValue(vector operand.Op, limb int, bound float64) exactValue {
	if limit := 0x1p53 * getLimbWeight(limb); bound >= limit {
		panic(fmt.Sprintf("bound of limb %d is %x, limit is %x", limb, bound, limit))
	}
	return exactValue{vector, bound}
}

// getRoundingConstant returns the value whose addition rounds any other of at most bound to a multiple of the next limb's weight.
func getRoundingConstant(limb int, bound float64) operand.Mem {
	if limit := 0x1p51 * getLimbWeight(limb+1); bound >= limit {
		panic(fmt.Sprintf("bound of the rounded limb %d is %x, limit is %x", limb, bound, limit))
	}
	return getFloatConstant(0x1.8p52 * getLimbWeight(limb+1))
}

// addCarry returns a, which is limb and which it may overwrite, plus the carry from the limb below.
func (a exactValue) addCarry(limb int, carry exactValue) exactValue {
	if limb > 0 {
		return newExactValue(emitVector(asm.VADDPD, carry.vector, a.vector), limb, a.bound+carry.bound)
	}
	asm.VFMADD231PD(getFloatConstant(wrapFactor), carry.vector, a.vector)
	return newExactValue(a.vector, limb, a.bound+carry.bound*wrapFactor)
}

// storeCarried moves the excess of each limb to the next one, all limbs at once.
func storeCarried(limbs [avx2LimbCount]exactValue, destination operand.Mem) {
	var carries [avx2LimbCount]exactValue
	for limb, value := range limbs {
		rounding, remainderBound := loadVector(getRoundingConstant(limb, value.bound)), getLimbBound(limb, unitScale)
		carry := emitVector(asm.VSUBPD, rounding, emitVector(asm.VADDPD, rounding, value.vector))
		carries[(limb+1)%avx2LimbCount] = exactValue{carry, value.bound + remainderBound}
		limbs[limb] = exactValue{emitVector(asm.VSUBPD, carry, value.vector), remainderBound}
	}
	for limb, remainder := range limbs {
		carried := remainder.addCarry(limb, carries[limb])
		if limit := getLimbBound(limb, carriedScale); carried.bound > limit {
			panic(fmt.Sprintf("bound of carried limb %d is %x, limit is %x", limb, carried.bound, limit))
		}
		target.move(carried.vector, getLimbAddress(destination, limb))
	}
}

// productColumn is a sum of products as high + low. high.vector also contains the limb's rounding
// constant, so a fused multiply-add rounds each product to the next limb's weight. A second one yields
// the exact error of that rounding, which goes to low.
type productColumn struct{ high, low exactValue }

// addProduct adds first * second, whose magnitude is at most bound. first is a register.
func (c *productColumn) addProduct(limb int, first, second operand.Op, bound float64) {
	errorBound := getLimbBound(limb, unitScale)
	c.high.bound += bound + errorBound
	if rounding := getRoundingConstant(limb, c.high.bound); c.high.vector == nil {
		c.high.vector = loadVector(rounding)
	}
	sum := emitVector(target.move, second)
	asm.VFMADD213PD(c.high.vector, first, sum)
	roundingError := emitVector(asm.VSUBPD, sum, c.high.vector)
	asm.VFMADD231PD(second, first, roundingError)
	if c.low.vector != nil {
		roundingError = emitVector(asm.VADDPD, roundingError, c.low.vector)
	}
	c.high.vector, c.low = sum, newExactValue(roundingError, limb, c.low.bound+errorBound)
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
	factor := loadVector(getFloatConstant(wrapFactor))
	for limb := firstWrappedLimb; limb < avx2LimbCount; limb++ {
		product := newExactValue(emitVector(asm.VMULPD, getLimbAddress(second, limb), factor), limb, 19*getLimbBound(limb, maxSecondScale))
		target.move(product.vector, getLimbAddress(wrapped, limb))
	}
	var columns [avx2LimbCount]productColumn
	for i := range avx2LimbCount {
		row, rowBound := loadVector(getLimbAddress(first, i)), getLimbBound(i, firstScale)
		for j := range avx2LimbCount {
			if isSquare && j < i {
				continue
			} else if isSquare && j == i+1 {
				row, rowBound = emitVector(asm.VADDPD, row, row), 2*rowBound
			}
			factors, bound, limb := second, rowBound*getLimbBound(j, maxSecondScale), (i+j)%avx2LimbCount
			if i+j >= avx2LimbCount {
				factors, bound = wrapped, bound*wrapFactor
			}
			columns[limb].addProduct(limb, row, getLimbAddress(factors, j), bound)
		}
	}
	var limbs [avx2LimbCount]exactValue
	for limb, column := range columns {
		high := exactValue{emitVector(asm.VSUBPD, getRoundingConstant(limb, column.high.bound), column.high.vector), column.high.bound}
		next := (limb + 1) % avx2LimbCount
		limbs[next] = columns[next].low.addCarry(next, high)
	}
	storeCarried(limbs, getArgument(0))
	asm.RET()
}
