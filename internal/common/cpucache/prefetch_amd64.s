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

// func PrefetchRangeForWrite(start unsafe.Pointer, size uintptr)
// The assembler lacks PREFETCHW, which older processors execute as a no-op.
TEXT ·PrefetchRangeForWrite(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ size+8(FP), BX
	ADDQ AX, BX

loop:
	BYTE $0x0f; BYTE $0x0d; BYTE $0x08             // PREFETCHW (AX)
	ADDQ $64, AX
	CMPQ AX, BX
	JCS  loop
	BYTE $0x0f; BYTE $0x0d; BYTE $0x4b; BYTE $0xff // PREFETCHW -1(BX)
	RET
