//go:build !purego

#include "textflag.h"

// Sixteen hashes go side by side, one in each lane. Z0 to Z7 have the state, and Z16 to Z31 the last 16 words.

// SIGMA sets Z8 to the sum of x turned right by i and by j, and moved right by k in the given way.
#define SIGMA(x, i, j, MOVE, k) \
	VPRORD     $i, x, Z8; \
	VPRORD     $j, x, Z9; \
	MOVE       $k, x, Z10; \
	VPTERNLOGD $0x96, Z10, Z9, Z8

// ROUND does round i of sixteen, whose constants are at BX.
#define ROUND(i, w, a, b, c, d, e, f, g, h) \
	VPADDD.BCST (4*i)(BX), h, h; \
	VPADDD      w, h, h; \
	VMOVDQA32   e, Z11; \
	VPTERNLOGD  $0xca, g, f, Z11; \
	VPADDD      Z11, h, h; \
	SIGMA(e, 6, 11, VPRORD, 25); \
	VPADDD      Z8, h, h; \
	VPADDD      h, d, d; \
	VMOVDQA32   a, Z11; \
	VPTERNLOGD  $0xe8, c, b, Z11; \
	SIGMA(a, 2, 13, VPRORD, 22); \
	VPADDD      Z11, Z8, Z8; \
	VPADDD      Z8, h, h

// EXTEND replaces the oldest word with the next.
#define EXTEND(w0, w1, w9, w14) \
	VPADDD w9, w0, w0; \
	SIGMA(w1, 7, 18, VPSRLD, 3); \
	VPADDD Z8, w0, w0; \
	SIGMA(w14, 17, 19, VPSRLD, 10); \
	VPADDD Z8, w0, w0

#define KEEP(w0, w1, w9, w14)

#define SIXTEEN(NEXT) \
	NEXT(Z16, Z17, Z25, Z30); ROUND(0, Z16, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); \
	NEXT(Z17, Z18, Z26, Z31); ROUND(1, Z17, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6); \
	NEXT(Z18, Z19, Z27, Z16); ROUND(2, Z18, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5); \
	NEXT(Z19, Z20, Z28, Z17); ROUND(3, Z19, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4); \
	NEXT(Z20, Z21, Z29, Z18); ROUND(4, Z20, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3); \
	NEXT(Z21, Z22, Z30, Z19); ROUND(5, Z21, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2); \
	NEXT(Z22, Z23, Z31, Z20); ROUND(6, Z22, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1); \
	NEXT(Z23, Z24, Z16, Z21); ROUND(7, Z23, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0); \
	NEXT(Z24, Z25, Z17, Z22); ROUND(8, Z24, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); \
	NEXT(Z25, Z26, Z18, Z23); ROUND(9, Z25, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6); \
	NEXT(Z26, Z27, Z19, Z24); ROUND(10, Z26, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5); \
	NEXT(Z27, Z28, Z20, Z25); ROUND(11, Z27, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4); \
	NEXT(Z28, Z29, Z21, Z26); ROUND(12, Z28, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3); \
	NEXT(Z29, Z30, Z22, Z27); ROUND(13, Z29, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2); \
	NEXT(Z30, Z31, Z23, Z28); ROUND(14, Z30, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1); \
	NEXT(Z31, Z16, Z24, Z29); ROUND(15, Z31, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0); \
	ADDQ $64, BX

// EIGHT applies F to each word of the state, and the word of the message that it becomes.
#define EIGHT(F) \
	F(0, Z0, Z21); F(1, Z1, Z22); F(2, Z2, Z23); F(3, Z3, Z24); \
	F(4, Z4, Z25); F(5, Z5, Z26); F(6, Z6, Z27); F(7, Z7, Z28)

#define LOAD(i, s, w)  VMOVDQU32 (64*i)(DI), s; VPSHUFB Z12, s, s
#define BEGIN(i, s, w) VPBROADCASTD (4*i)(SI), s
#define FINISH(i, s, w)   VPADDD.BCST (4*i)(SI), s, w
#define STORE(i, s, w) VPSHUFB Z12, s, s; VMOVDQU32 s, (64*i)(DI); VPXORD s, s, s; VPXORD w, w, w

// MIX sets x and y to those words of a and b that Z8 and Z9 name.
#define MIX(a, b, x, y) VMOVDQA32 Z8, x; VPERMI2D b, a, x; VMOVDQA32 Z9, y; VPERMI2D b, a, y

// SPLIT puts the even words of eight registers before the odd. Three of them put each root in a lane. MERGE undoes one.
#define SPLIT(a, b, c, d, e, f, g, h, s, t, u, v, w, x, y, z) MIX(a, b, s, w); MIX(c, d, t, x); MIX(e, f, u, y); MIX(g, h, v, z)
#define MERGE(a, b, c, d, e, f, g, h, s, t, u, v, w, x, y, z) MIX(a, e, s, t); MIX(b, f, u, v); MIX(c, g, w, x); MIX(d, h, y, z)

#define TO_WORDS(F) F(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z21, Z22, Z23, Z24, Z25, Z26, Z27, Z28)
#define TO_STATE(F) F(Z21, Z22, Z23, Z24, Z25, Z26, Z27, Z28, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)

#define CLEAR(a, b, c, d) VPXORD a, a, a; VPXORD b, b, b; VPXORD c, c, c; VPXORD d, d, d

// func stepSixteen(roots *[16]Root, rounds uint64)
TEXT ·stepSixteen(SB), NOSPLIT, $0-16
	MOVQ roots+0(FP), DI
	MOVQ rounds+8(FP), CX
	LEAQ ·chainConstants(SB), SI

	VBROADCASTI32X4 ·shaConstants+288(SB), Z12
	VMOVDQU32       ·shuffles+0(SB), Z8
	VMOVDQU32       ·shuffles+64(SB), Z9
	EIGHT(LOAD)
	TO_WORDS(SPLIT)
	TO_STATE(SPLIT)
	TO_WORDS(SPLIT)

step:
	LEAQ         ·shaConstants(SB), BX
	EIGHT(BEGIN)
	VPBROADCASTD 32(SI), Z16
	VPBROADCASTD 36(SI), Z17
	VPBROADCASTD 40(SI), Z18
	VPBROADCASTD 44(SI), Z19
	VPBROADCASTD 48(SI), Z20
	VPBROADCASTD 52(SI), Z29
	VPXORD       Z30, Z30, Z30
	VPBROADCASTD 56(SI), Z31
	SIXTEEN(KEEP)
	MOVQ         $3, DX

extended:
	SIXTEEN(EXTEND)
	DECQ DX
	JNZ  extended
	EIGHT(FINISH)
	DECQ CX
	JNZ  step

	VMOVDQU32 ·shuffles+128(SB), Z8
	VMOVDQU32 ·shuffles+192(SB), Z9
	TO_STATE(MERGE)
	TO_WORDS(MERGE)
	TO_STATE(MERGE)
	EIGHT(STORE)
	CLEAR(Z8, Z9, Z10, Z11)
	CLEAR(Z16, Z17, Z18, Z19)
	CLEAR(Z20, Z29, Z30, Z31)
	VZEROUPPER
	RET
