// Command generator writes the AVX-512 IFMA assembly of package signature. The
// functions are declared and documented there, in arithmetic_amd64.go.
package main

import (
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

func main() {
	generateBinaryOperation("addElements", element.add)
	generateBinaryOperation("subtractElements", element.subtract)
	generateBinaryOperation("multiplyElements", element.multiply)
	generateFunction("reduceElement", "a *byte", func() {
		a := getElement(loadPointer("a"), 0)
		storeElement(a, a.reduce())
	})
	generateFunction("squareElements", "first *byte, count, repetitions int", generateSquareElements)
	generateFunction("doublePoint", "p *byte, repetitions int", generateDoublePoint)
	generateFunction("addPoints", "out, p, q, twoD *byte", generateAddPoints)
	generateFunction("selectMultiple", "out, multiples, digits *byte", generateSelectMultiple)
	generateFunction("selectEntries", "out, rows *byte, count, shift, width int", generateSelectEntries)
	generateFunction("addEntries", "p, selections *byte, count int", generateAddEntries)
	asm.Generate()
}

func generateFunction(name, parameters string, generateBody func()) {
	asm.TEXT(name, 0, "func("+parameters+")")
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

func generateBinaryOperation(name string, operation func(a, b element) element) {
	generateFunction(name, "out, a, b *byte", func() {
		result := operation(getElement(loadPointer("a"), 0), getElement(loadPointer("b"), 0))
		storeElement(getElement(loadPointer("out"), 0), result.carry())
	})
}

func generateSquareElements() {
	generateLoop("repetitions", func() {
		cursor := loadPointer("first")
		generateLoop("count", func() {
			a := getElement(cursor, 0)
			storeElement(a, a.square().carry())
			advancePointer(cursor, elementSize)
		})
	})
}
