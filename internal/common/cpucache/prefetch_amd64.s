#include "textflag.h"

// func PrefetchRange(start unsafe.Pointer, size uintptr)
// The iteration count does not depend on the alignment of start, so that it is predictable.
TEXT ·PrefetchRange(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ size+8(FP), BX
	ADDQ AX, BX

loop:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JCS        loop
	PREFETCHT0 -1(BX)
	RET
