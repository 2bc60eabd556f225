// The body of addBlocks, for registers of any width. Whoever includes it has put lists in R8, nibbles
// in R9, the keys in SI, their number in R13 and the counter in X0, and has defined
//
//	SIZE       the bytes in a register
//	V0 to V12  registers of that size
//	SPREAD     the instruction that loads 16 bytes into each block of a register
//	XOR, MOVE  those instructions, for that size

	MOVQ 8(R8), R10 // the length of a list

	// Each step of a key's schedule waits for the one before, so all schedules come first, and overlap.
	LEAQ ROOM, R12
	SHLQ $8, R13
	ADDQ R12, R13

schedule:
	KEYSCHEDULE
	ADDQ $32, SI
	ADDQ $256, R12
	CMPQ R12, R13
	JB schedule

	// V12 has the first counters, little-endian, V10 their step, and V11 makes them big-endian.
	VMOVDQU X0, SPARE
	SPREAD SPARE, V12
	VPADDQ count<>(SB), V12, V12
	SPREAD count<>+SIZE(SB), V10
	SPREAD reverse<>(SB), V11
	LEAQ ROOM, R12

key:
	MOVE V12, V9
	XORL R11, R11 // bytes done

eight:
	CMPQ R11, R10
	JGE erase
	EACH(COUNT)
	ROUND(0, WHITEN)
	ROUND(1, ENCRYPT); ROUND(2, ENCRYPT); ROUND(3, ENCRYPT); ROUND(4, ENCRYPT); ROUND(5, ENCRYPT)
	ROUND(6, ENCRYPT); ROUND(7, ENCRYPT); ROUND(8, ENCRYPT); ROUND(9, ENCRYPT); ROUND(10, ENCRYPT)
	ROUND(11, ENCRYPT); ROUND(12, ENCRYPT); ROUND(13, ENCRYPT)
	ROUND(14, FINISH)
	MOVBLZX (R9), DX
	ANDL $15, DX

list:
	BSFL DX, BX
	JZ added
	BTRL BX, DX
	LEAQ (BX)(BX*2), BX
	MOVQ (R8)(BX*8), DI
	ADDQ R11, DI
	MOVQ R10, CX
	SUBQ R11, CX
	EACH(ADD)
	JMP list

added:
	ADDQ $(8*SIZE), R11
	JMP eight

	// Less than a register is left, and V8 has its stream.
rest:
	MOVE V8, SPARE
	LEAQ SPARE, SI

words:
	CMPQ CX, $8
	JB bytes
	MOVQ (SI), AX
	XORQ AX, (DI)
	ADDQ $8, SI
	ADDQ $8, DI
	SUBQ $8, CX
	JMP words

bytes:
	DECQ CX
	JS list
	MOVB (SI)(CX*1), AX
	XORB AX, (DI)(CX*1)
	JMP bytes

erase:
	VPXOR X8, X8, X8
	ERASE(0); ERASE(64); ERASE(128); ERASE(192)
	INCQ R9
	ADDQ $256, R12
	CMPQ R12, R13
	JB key

	XORL AX, AX
	LEAQ SPARE, R12
	ERASE(0)
	VZEROALL

#undef SIZE
#undef SPREAD
#undef XOR
#undef MOVE
#undef V0
#undef V1
#undef V2
#undef V3
#undef V4
#undef V5
#undef V6
#undef V7
#undef V8
#undef V9
#undef V10
#undef V11
#undef V12
