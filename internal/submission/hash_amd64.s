//go:build !purego

#include "textflag.h"

// SHA256RNDS2 must wait for the one before, so two messages go side by side in the time of one.
// The first has its state in X1 and X2, and its last 16 words in X3 to X6. The second has X7 and X8,
// and X9 to X12. X13 has four round constants.

// LOAD reads four words of each message. X13 reverses each word.
#define LOAD(at, v, w) \
	MOVOU  at(SI), v; \
	MOVOU  (128+at)(SI), w; \
	PSHUFB X13, v; \
	PSHUFB X13, w

#define FOUR(abef, cdgh, w) \
	MOVO        w, X0; \
	PADDD       X13, X0; \
	SHA256RNDS2 X0, abef, cdgh; \
	PSHUFD      $0x0e, X0, X0; \
	SHA256RNDS2 X0, cdgh, abef

// ROUNDS does rounds 4i to 4i+3 of each message.
#define ROUNDS(i, v, w) \
	MOVOU (16*i)(AX), X13; \
	FOUR(X1, X2, v); \
	FOUR(X7, X8, w)

// EXTEND replaces the oldest four of 16 words with the next four.
#define EXTEND(w0, w1, w2, w3) \
	SHA256MSG1 w1, w0; \
	MOVO       w3, X14; \
	PALIGNR    $4, w2, X14; \
	PADDD      X14, w0; \
	SHA256MSG2 w3, w0

#define SIXTEEN(i) \
	EXTEND(X3, X4, X5, X6); EXTEND(X9, X10, X11, X12); ROUNDS((i+0), X3, X9); \
	EXTEND(X4, X5, X6, X3); EXTEND(X10, X11, X12, X9); ROUNDS((i+1), X4, X10); \
	EXTEND(X5, X6, X3, X4); EXTEND(X11, X12, X9, X10); ROUNDS((i+2), X5, X11); \
	EXTEND(X6, X3, X4, X5); EXTEND(X12, X9, X10, X11); ROUNDS((i+3), X6, X12)

#define ADD(at, x) \
	MOVOU at(SP), X14; \
	PADDD X14, x

// STORE writes a state as a hash. X13 reverses all 16 bytes.
#define STORE(abef, cdgh, at) \
	MOVO       cdgh, X14; \
	PUNPCKHQDQ abef, X14; \
	PUNPCKLQDQ abef, cdgh; \
	PSHUFB     X13, X14; \
	PSHUFB     X13, cdgh; \
	MOVOU      X14, at(DI); \
	MOVOU      cdgh, (16+at)(DI)

#define CLEAR(a, b, c, d) PXOR a, a; PXOR b, b; PXOR c, c; PXOR d, d

// func hashTwo(messages *[2][128]byte, blocks, offset int)
TEXT ·hashTwo(SB), NOSPLIT, $64-24
	MOVQ  messages+0(FP), SI
	MOVQ  blocks+8(FP), CX
	MOVQ  offset+16(FP), DI
	ADDQ  SI, DI
	LEAQ  ·shaConstants(SB), AX
	MOVOU 256(AX), X1
	MOVOU 272(AX), X2
	MOVO  X1, X7
	MOVO  X2, X8

block:
	MOVOU X1, 0(SP)
	MOVOU X2, 16(SP)
	MOVOU X7, 32(SP)
	MOVOU X8, 48(SP)
	MOVOU 288(AX), X13
	LOAD(0, X3, X9)
	LOAD(16, X4, X10)
	LOAD(32, X5, X11)
	LOAD(48, X6, X12)
	ROUNDS(0, X3, X9)
	ROUNDS(1, X4, X10)
	ROUNDS(2, X5, X11)
	ROUNDS(3, X6, X12)
	SIXTEEN(4)
	SIXTEEN(8)
	SIXTEEN(12)
	ADD(0, X1)
	ADD(16, X2)
	ADD(32, X7)
	ADD(48, X8)
	ADDQ  $64, SI
	DECQ  CX
	JNZ   block

	MOVOU 304(AX), X13
	STORE(X1, X2, 0)
	STORE(X7, X8, 128)

	// The last 16 words give the first 16, and so the root.
	CLEAR(X3, X4, X5, X6)
	CLEAR(X9, X10, X11, X12)
	CLEAR(X1, X2, X7, X8)
	PXOR X0, X0
	PXOR X14, X14
	RET
