package main

import (
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

// These constants mirror the types of package signature.
const (
	packedSize       = 32
	entrySize        = 3 * packedSize
	selectionSize    = 8 * maxLaneCount
	prefetchDistance = 4
	secretBlockSize  = 8
)

// point has extended twisted Edwards coordinates. The formulas are the complete
// ones for a = -1 by Hisil, Wong, Carter and Dawson (2008).
type point[E element[E]] struct{ x, y, z, t E }

func (g generator[E]) loadPoint(parameter string) point[E] {
	base := loadPointer(parameter)
	getCoordinate := func(index int) E { return g.getElement(base.Offset(index * elementSize)) }
	return point[E]{getCoordinate(0), getCoordinate(1), getCoordinate(2), getCoordinate(3)}
}

// storeProjective is the last step of every formula, without t = e * h.
func (p point[E]) storeProjective(e, f, g, h E) {
	p.y.storeProduct(g, h)
	p.x.storeProduct(e, f)
	p.z.storeProduct(f, g)
}

// storeSum is the second half of both addition formulas.
func (p point[E]) storeSum(a, b, c, d E) {
	e, h := b.subtract(a).carry().spill(), b.add(a).carry().spill()
	f, g := d.subtract(c).carry().spill(), d.add(c).carry().spill()
	p.t.storeProduct(e, h)
	p.storeProjective(e, f, g, h)
}

func (g generator[E]) generateDoublePoint() {
	p := g.loadPoint("p")
	var e, h E
	generateLoop("repetitions", func() {
		sum := p.x.add(p.y).carry().spill()
		xx, yy, sumSquared := p.x.square().spill(), p.y.square().spill(), sum.square().spill()
		zz := p.z.square()
		h = xx.add(yy).carry().spill()
		difference := xx.subtract(yy).carry().spill()
		e = h.subtract(sumSquared).carry().spill()
		p.storeProjective(e, difference.add(zz.add(zz)).carry().spill(), difference, h)
	})
	p.t.storeProduct(e, h)
}

func (g generator[E]) generateAddPoints() {
	out, p, q := g.loadPoint("out"), g.loadPoint("p"), g.loadPoint("q")
	scaledT := q.t.multiply(g.getElement(loadPointer("twoD"))).carry().spill()
	a := p.y.subtract(p.x).carry().multiply(q.y.subtract(q.x).carry()).spill()
	b := p.y.add(p.x).carry().multiply(q.y.add(q.x).carry()).spill()
	zz := p.z.multiply(q.z).spill()
	out.storeSum(a, b, p.t.multiply(scaledT), zz.add(zz))
}

func (g generator[E]) generateAddEntries() {
	p, selection := g.loadPoint("p"), loadPointer("selections")
	generateLoop("count", func() {
		for lane := range target.laneCount {
			entry := loadLaneAddress(selection.Offset(prefetchDistance*selectionSize), lane)
			asm.PREFETCHT0(entry)
			asm.PREFETCHT0(entry.Offset(cacheLineSize))
		}
		yPlusX, yMinusX, scaledT := g.loadEntries(selection)
		ownDifference, ownSum := p.y.subtract(p.x).carry().spill(), p.y.add(p.x).carry().spill()
		a, b := ownDifference.multiply(yMinusX).spill(), ownSum.multiply(yPlusX).spill()
		p.storeSum(a, b, p.t.multiply(scaledT), p.z.add(p.z))
		advancePointer(selection, selectionSize)
	})
}

func loadLaneAddress(selection operand.Mem, lane int) operand.Mem {
	address := asm.GP64()
	asm.MOVQ(selection.Offset(8*lane), address)
	return operand.Mem{Base: address}
}

// loadEntries returns each lane's entry, negated if its selection is odd.
func (g generator[E]) loadEntries(selection operand.Mem) (yPlusX, yMinusX, scaledT E) {
	entries := make([]operand.Mem, target.laneCount)
	for lane := range entries {
		entries[lane] = loadLaneAddress(selection, lane)
		asm.ANDQ(operand.I8(-2), entries[lane].Base)
	}
	isNegative := g.loadSignMask(selection)
	blendWords := func(a, b wordVectors) E {
		for index := range a {
			a[index] = g.blendVectors(isNegative, a[index], b[index])
		}
		return g.unpackWords(a).spill()
	}
	sums, differences := g.loadWords(entries, 0), g.loadWords(entries, packedSize)
	yMinusX, yPlusX = blendWords(differences, sums), blendWords(sums, differences)
	return yPlusX, yMinusX, g.unpackWords(g.loadWords(entries, 2*packedSize)).negateLanes(isNegative).spill()
}

// generateCopyEntry reads every entry of the block, so that neither its time nor
// its memory accesses depend on the index.
func generateCopyEntry() {
	asm.TEXT("copyEntry", asm.NOSPLIT, "func(out, block *byte, index uint64)")
	out, block, index := loadPointer("out"), loadPointer("block"), asm.XMM()
	asm.VMOVQ(loadInteger("index"), index)
	remaining := emitVector(asm.VPBROADCASTQ, index)
	zero, one := loadVector(getConstant(0)), loadVector(getConstant(1))
	fields := [entrySize / packedSize]operand.Op{zero, zero, zero}
	for candidate := range secretBlockSize {
		isSelected := emitVector(asm.VPCMPEQQ, zero, remaining)
		for field := range fields {
			masked := emitVector(target.and, block.Offset(candidate*entrySize+field*packedSize), isSelected)
			fields[field] = emitVector(target.or, masked, fields[field])
		}
		remaining = emitVector(asm.VPSUBQ, one, remaining)
	}
	for field, value := range fields {
		target.move(value, out.Offset(field*packedSize))
	}
	asm.VZEROUPPER()
	asm.RET()
}
