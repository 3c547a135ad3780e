package main

import (
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// These constants mirror the types of package signature.
const (
	laneCount        = 8
	coordinateCount  = 4
	multipleCount    = 9
	entrySizeBits    = 7
	rowSize          = 2 * vectorSize
	selectionSize    = 2 * vectorSize
	prefetchDistance = 3
)

// point has extended twisted Edwards coordinates. The formulas are the complete
// ones for a = -1 by Hisil, Wong, Carter and Dawson (2008).
type point struct{ x, y, z, t element }

func getPoint(base operand.Mem) point {
	return point{getElement(base, 0), getElement(base, 1), getElement(base, 2), getElement(base, 3)}
}

func storeProduct(destination, a, b element) { storeElement(destination, a.multiply(b).carry()) }

// storeProjective is the last step of every formula, without t = e * h.
func (p point) storeProjective(e, f, g, h element) {
	storeProduct(p.y, g, h)
	storeProduct(p.x, e, f)
	storeProduct(p.z, f, g)
}

func generateDoublePoint() {
	p, spill := getPoint(loadPointer("p")), newFrame(8).spillElement
	var e, h element
	generateLoop("repetitions", func() {
		sum := spill(p.x.add(p.y).carry())
		xx, yy, sumSquared := spill(p.x.square()), spill(p.y.square()), spill(sum.square())
		zz := p.z.square()
		h = spill(xx.add(yy).carry())
		g := spill(xx.subtract(yy).carry())
		e = spill(h.subtract(sumSquared).carry())
		p.storeProjective(e, spill(g.add(zz.add(zz)).carry()), g, h)
	})
	storeProduct(p.t, e, h)
}

func generateAddPoints() {
	out, p, q := getPoint(loadPointer("out")), getPoint(loadPointer("p")), getPoint(loadPointer("q"))
	spill := newFrame(9).spillElement
	scaledT := spill(q.t.multiply(getElement(loadPointer("twoD"), 0)).carry())
	a := spill(p.y.subtract(p.x).carry().multiply(q.y.subtract(q.x).carry()))
	b := spill(p.y.add(p.x).carry().multiply(q.y.add(q.x).carry()))
	zz := p.z.multiply(q.z)
	d := spill(zz.add(zz))
	c := spill(p.t.multiply(scaledT))
	e, h := spill(b.subtract(a).carry()), spill(b.add(a).carry())
	f, g := spill(d.subtract(c).carry()), spill(d.add(c).carry())
	out.storeProjective(e, f, g, h)
	storeProduct(out.t, e, h)
}

func getSignMask(digits operand.Op) reg.Register {
	mask := asm.K()
	asm.VPMOVQ2M(loadVector(digits), mask)
	return mask
}

// generateSelectMultiple reads every multiple with unmasked loads, so that neither
// its time nor its memory accesses depend on the digits.
func generateSelectMultiple() {
	out, multiples, digits := loadPointer("out"), loadPointer("multiples"), loadPointer("digits")
	magnitudes := emitVector(asm.VPABSQ, digits)
	var coordinates [coordinateCount]element
	for index := range coordinates {
		coordinates[index] = getElement(multiples, index).load()
	}
	candidate, isSelected := asm.GP64(), asm.K()
	asm.MOVQ(operand.U32(1), candidate)
	asm.Label("next_multiple")
	advancePointer(multiples, coordinateCount*elementSize)
	asm.VPCMPEQQ(broadcastValue(candidate), magnitudes, isSelected)
	for index, coordinate := range coordinates {
		for limb, source := range getElement(multiples, index).limbs {
			asm.VPBLENDMQ(loadVector(source), coordinate.limbs[limb], isSelected, coordinate.limbs[limb])
		}
	}
	asm.INCQ(candidate)
	asm.CMPQ(candidate, operand.U8(multipleCount))
	asm.JNE(operand.LabelRef("next_multiple"))

	result, isNegative := getPoint(out), getSignMask(digits)
	x, t := coordinates[0], coordinates[3]
	storeElement(result.y, coordinates[1])
	storeElement(result.z, coordinates[2])
	storeElement(result.x, x.blend(isNegative, x.negate()).carry())
	storeElement(result.t, t.blend(isNegative, t.negate()).carry())
}

func generateSelectEntries() {
	out, rows := loadPointer("out"), loadPointer("rows")
	shift, one := broadcastValue(loadInteger("shift")), broadcastValue(getConstant(1))
	radix := emitVector(asm.VPSLLVQ, broadcastValue(loadInteger("width")), one)
	mask, bias := emitVector(asm.VPSUBQ, one, radix), emitVector(asm.VPSRLQ, operand.U8(1), radix)
	generateLoop("count", func() {
		shifted := emitVector(asm.VPSRLVQ, shift, loadVector(rows.Offset(vectorSize)))
		digits := emitVector(asm.VPSUBQ, bias, emitVector(asm.VPANDQ, mask, shifted))
		offsets := emitVector(asm.VPSLLQ, operand.U8(entrySizeBits), emitVector(asm.VPABSQ, digits))
		asm.VMOVDQU64(emitVector(asm.VPADDQ, rows, offsets), out)
		asm.VMOVDQU64(digits, out.Offset(vectorSize))
		advancePointer(rows, rowSize)
		advancePointer(out, selectionSize)
	})
}

func generateAddEntries() {
	p, selection, stack := getPoint(loadPointer("p")), loadPointer("selections"), newFrame(12)
	spill := stack.spillElement
	generateLoop("count", func() {
		for lane := range laneCount {
			entry := loadEntryAddress(selection.Offset(prefetchDistance*selectionSize), lane)
			asm.PREFETCHT0(entry)
			asm.PREFETCHT0(entry.Offset(vectorSize))
		}
		ownDifference, ownSum := spill(p.y.subtract(p.x).carry()), spill(p.y.add(p.x).carry())
		words := append(transposeEntries(stack, selection, 0), transposeEntries(stack, selection, vectorSize)...)
		getField := func(index int) element {
			return element{limbs: [limbCount]operand.Op(words[index*limbCount:]), bound: carriedBound}
		}
		yPlusX, yMinusX, scaledT := getField(0), getField(1), getField(2)

		// Negating an entry swaps y + x with y - x, and f with g.
		isNegative := getSignMask(selection.Offset(vectorSize))
		a := spill(ownDifference.multiply(yMinusX.blend(isNegative, yPlusX)))
		b := spill(ownSum.multiply(yPlusX.blend(isNegative, yMinusX)))
		c := p.t.multiply(scaledT)
		e, h := spill(b.subtract(a).carry()), spill(b.add(a).carry())
		d := p.z.add(p.z)
		difference, sum := d.subtract(c).carry(), c.add(d).carry()
		f, g := spill(difference.blend(isNegative, sum)), spill(sum.blend(isNegative, difference))
		storeProduct(p.t, e, h)
		p.storeProjective(e, f, g, h)
		advancePointer(selection, selectionSize)
	})
}

func loadEntryAddress(selection operand.Mem, lane int) operand.Mem {
	address := asm.GP64()
	asm.MOVQ(selection.Offset(8*lane), address)
	return operand.Mem{Base: address}
}

// transposeEntries loads eight words at offset from each lane's entry, and returns
// one spilled vector per word.
func transposeEntries(stack *frame, selection operand.Mem, offset int) []operand.Op {
	const evenQuarters, oddQuarters = operand.U8(0x88), operand.U8(0xdd)
	vectors := make([]operand.Op, laneCount)
	for lane := range vectors {
		vectors[lane] = loadVector(loadEntryAddress(selection, lane).Offset(offset))
	}
	for distance := 1; distance < laneCount; distance *= 2 {
		for low := range vectors {
			high := low | distance
			switch a, b := vectors[low], vectors[high]; {
			case low == high:
			case distance == 1:
				vectors[low], vectors[high] = emitVector(asm.VPUNPCKLQDQ, b, a), emitVector(asm.VPUNPCKHQDQ, b, a)
			default:
				vectors[low], vectors[high] = emitVector(asm.VSHUFI64X2, evenQuarters, b, a), emitVector(asm.VSHUFI64X2, oddQuarters, b, a)
			}
		}
	}
	for word := range vectors {
		vectors[word] = stack.spillVector(vectors[word])
	}
	return vectors
}
