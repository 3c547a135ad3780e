// Command generator writes the AVX-512 IFMA or the AVX2 assembly of package signature.
// The functions are declared and documented there, in backend_amd64.go.
package main

import (
	"flag"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

func main() {
	isAVX2 := flag.Bool("avx2", false, "generate AVX2 instead of AVX-512 IFMA")
	flag.Parse()
	if *isAVX2 {
		target = instructionSet{
			name: "AVX2", laneCount: 4, newVector: asm.YMM,
			move: func(operands ...operand.Op) { asm.VMOVDQU(operands[0], operands[1]) },
			and:  func(operands ...operand.Op) { asm.VPAND(operands[0], operands[1], operands[2]) },
			or:   func(operands ...operand.Op) { asm.VPOR(operands[0], operands[1], operands[2]) },
		}
		generateRoutine(multiplyRoutine)
		generateRoutine(squareRoutine)
		generateCopyEntry()
		generator[avx2Element]{avx2Backend{}}.generateFunctions()
	} else {
		target = instructionSet{name: "IFMA", laneCount: 8, newVector: asm.ZMM, move: asm.VMOVDQU64, and: asm.VPANDQ, or: asm.VPORQ}
		generator[ifmaElement]{ifmaBackend{}}.generateFunctions()
	}
	asm.Generate()
}

// generator has the formulas, which are the same for both backends.
type generator[E element[E]] struct{ backend[E] }

func (g generator[E]) generateFunctions() {
	g.generateBinaryOperation("addElements", func(out, a, b E) { out.store(a.add(b).carry()) })
	g.generateBinaryOperation("subtractElements", func(out, a, b E) { out.store(a.subtract(b).carry()) })
	g.generateBinaryOperation("multiplyElements", E.storeProduct)
	generateFunction("squareElement", "a *byte, repetitions int", func() {
		a := g.getElement(loadPointer("a"))
		generateLoop("repetitions", func() { a.storeSquare(a) })
	})
	generateFunction("doublePoint", "p *byte, repetitions int", g.generateDoublePoint)
	generateFunction("addPoints", "out, p, q, twoD *byte", g.generateAddPoints)
	generateFunction("addEntries", "p, selections *byte, count int", g.generateAddEntries)
}

func generateFunction(name, parameters string, generateBody func()) {
	asm.TEXT(name+target.name, 0, "func("+parameters+")")
	startFrame()
	generateBody()
	asm.VZEROUPPER()
	asm.RET()
}

func loadInteger(name string) reg.Register { return asm.Load(asm.Param(name), asm.GP64()) }

func loadPointer(name string) operand.Mem { return operand.Mem{Base: loadInteger(name)} }

// generateLoop repeats the body as often as the positive parameter says.
func generateLoop(parameter string, generateBody func()) {
	remaining := loadInteger(parameter)
	asm.Label(parameter + "_loop")
	generateBody()
	asm.DECQ(remaining)
	asm.JNZ(operand.LabelRef(parameter + "_loop"))
}

func advancePointer(pointer operand.Mem, size int) { asm.ADDQ(operand.U32(size), pointer.Base) }

func (g generator[E]) generateBinaryOperation(name string, storeResult func(out, a, b E)) {
	generateFunction(name, "out, a, b *byte", func() {
		storeResult(g.getElement(loadPointer("out")), g.getElement(loadPointer("a")), g.getElement(loadPointer("b")))
	})
}
