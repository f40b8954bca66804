// func callClockGettime(function uintptr, clock int64) (seconds, nanoseconds int64, status int32)
//
// The C function runs inside this frame. It needs a few words, but a hardened build of it probes a page beyond those.
TEXT ·callClockGettime(SB), 0, $5120-36
	MOVQ function+0(FP), AX
	MOVQ clock+8(FP), DI
	MOVQ SP, R12          // which C preserves
	LEAQ 5088(SP), SI     // a timespec, at the top of the frame
	ANDQ $~15, SI
	MOVQ SI, R13
	MOVQ SI, SP
	CALL AX
	MOVQ R12, SP
	MOVQ 0(R13), CX
	MOVQ 8(R13), DX
	MOVQ CX, seconds+16(FP)
	MOVQ DX, nanoseconds+24(FP)
	MOVL AX, status+32(FP)
	RET
