package signature

import (
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	"golang.org/x/sys/cpu"
)

//go:generate go run ./generator -out ifma_amd64.s
//go:generate go run ./generator -avx2 -out avx2_amd64.s

// backend is the vector arithmetic of one instruction set.
type backend struct {
	// Each constant is in all lanes.
	zero, one, d, twoD, sqrtMinusOne elementVector
	identity                         pointVector

	name      string
	laneCount int

	// Outputs may alias inputs, and counts must be positive.
	addElements      func(out, a, b *elementVector)
	subtractElements func(out, a, b *elementVector)
	multiplyElements func(out, a, b *elementVector)
	squareElement    func(a *elementVector, repetitions int)
	doublePoint      func(p *pointVector, repetitions int)
	addPoints        func(out, p, q *pointVector, twoD *elementVector)
	// addEntries adds the entries of count selections to p. It reads prefetchDistance
	// selections past the last, whose addresses need not be valid.
	addEntries func(p *pointVector, selections *selection, count int)

	getBaseTable, getSigningTable func() combTable
	// The pools are separate so that the verifier, which is not constant-time, never reads a secret.
	verifierPool, signerPool sync.Pool
}

// backends lists what the processor supports, fastest first. The AVX2 backend also uses FMA. GODEBUG=cpu.avx512f=off
// leaves AVX2, and cpu.avx2=off selects the library.
var backends = listBackends()

func listBackends() (supported []*backend) {
	if !cpu.X86.HasAVX2 || !cpu.X86.HasFMA {
		return nil
	}
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA {
		supported = append(supported, &backend{
			name: "IFMA", laneCount: maxLaneCount,
			addElements: addElementsIFMA, subtractElements: subtractElementsIFMA, multiplyElements: multiplyElementsIFMA,
			squareElement: squareElementIFMA, doublePoint: doublePointIFMA, addPoints: addPointsIFMA, addEntries: addEntriesIFMA,
		})
	}
	supported = append(supported, &backend{
		name: "AVX2", laneCount: avx2LaneCount,
		addElements: addElementsAVX2, subtractElements: subtractElementsAVX2, multiplyElements: multiplyElementsAVX2,
		squareElement: squareElementAVX2, doublePoint: doublePointAVX2, addPoints: addPointsAVX2, addEntries: addEntriesAVX2,
	})
	basePoint := edwards25519.NewGeneratorPoint().Bytes()
	for _, b := range supported {
		b.initializeConstants()
		b.getBaseTable = sync.OnceValue(func() combTable { return newWorkspace(b).buildTable(baseShape, basePoint) })
		b.getSigningTable = sync.OnceValue(func() combTable { return newWorkspace(b).buildTable(signingShape, basePoint) })
		b.verifierPool.New = func() any { return &vectorBatch{workspace: newWorkspace(b)} }
		b.signerPool.New = func() any { return newSigningWorkspace(b) }
	}
	return supported
}

func (b *backend) initializeConstants() {
	newElement := func(value uint32) *field.Element { return new(field.Element).Mult32(new(field.Element).One(), value) }
	d := new(field.Element).Invert(newElement(121666))
	d.Negate(d.Mult32(d, 121665))
	sqrtMinusOne, _ := new(field.Element).SqrtRatio(new(field.Element).Negate(newElement(1)), newElement(1))
	for lane := range b.laneCount {
		b.setLane(&b.one, lane, uint256{1})
		b.setLane(&b.d, lane, decodeUint256(d.Bytes()))
		b.setLane(&b.sqrtMinusOne, lane, decodeUint256(sqrtMinusOne.Bytes()))
	}
	b.addElements(&b.twoD, &b.d, &b.d)
	b.identity = pointVector{y: b.one, z: b.one}
}

// copyEntry sets out to block[index] in constant time. Both backends use it.
//
//go:noescape
func copyEntry(out *combEntry, block *[secretBlockSize]combEntry, index uint64)

func addElementsIFMA(out, a, b *elementVector)
func subtractElementsIFMA(out, a, b *elementVector)
func multiplyElementsIFMA(out, a, b *elementVector)
func squareElementIFMA(a *elementVector, repetitions int)
func doublePointIFMA(p *pointVector, repetitions int)
func addPointsIFMA(out, p, q *pointVector, twoD *elementVector)
func addEntriesIFMA(p *pointVector, selections *selection, count int)

func addElementsAVX2(out, a, b *elementVector)
func subtractElementsAVX2(out, a, b *elementVector)
func multiplyElementsAVX2(out, a, b *elementVector)
func squareElementAVX2(a *elementVector, repetitions int)
func doublePointAVX2(p *pointVector, repetitions int)
func addPointsAVX2(out, p, q *pointVector, twoD *elementVector)
func addEntriesAVX2(p *pointVector, selections *selection, count int)

// These take their arguments in registers.
func multiplyRoutineAVX2() //nolint:unused // Only assembly calls it.
func squareRoutineAVX2()   //nolint:unused // Only assembly calls it.
