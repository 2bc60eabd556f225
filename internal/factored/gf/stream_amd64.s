//go:build !purego

#include "textflag.h"

// A register is four AES blocks, and a chunk four registers. The
// fifteen round keys are in Z16 to Z30, four copies each.

#define COUNTERS Z8
#define FOUR     Z9
#define REVERSE  Z10

// The first four counters and their step, little-endian, and the shuffle that
// makes them big-endian.
DATA first<>+16(SB)/8, $1
DATA first<>+32(SB)/8, $2
DATA first<>+48(SB)/8, $3
GLOBL first<>(SB), RODATA|NOPTR, $64
DATA four<>+0(SB)/8, $4
GLOBL four<>(SB), RODATA|NOPTR, $16
DATA reverse<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA reverse<>+8(SB)/8, $0x0001020304050607
GLOBL reverse<>(SB), RODATA|NOPTR, $16

#define SPLAT(value, z) \
	MOVL $value, AX \
	VPBROADCASTD AX, z

// ROUNDKEY derives a round key from the two before it (FIPS 197, section 5.2).
// The shuffle copies the last column of b, rotated or not, to all four. ShiftRows
// then changes nothing, so VAESENCLAST is SubWord and the round constant. The
// shifts xor each column of a into all later ones.
#define ROUNDKEY(a, b, shuffle, constant, out) \
	SPLAT(shuffle, Z0) \
	SPLAT(constant, Z1) \
	VPSHUFB Z0, b, Z0 \
	VAESENCLAST Z1, Z0, Z0 \
	VPSLLDQ $4, a, Z1 \
	VPXORQ a, Z1, Z1 \
	VPSLLDQ $8, Z1, Z2 \
	VPXORQ Z2, Z1, Z1 \
	VPXORQ Z1, Z0, out

#define ROTATED  0x0c0f0e0d
#define STRAIGHT 0x0f0e0d0c

// COUNT sets z to the next four counter blocks.
#define COUNT(z) \
	VPSHUFB REVERSE, COUNTERS, z \
	VPADDQ FOUR, COUNTERS, COUNTERS

#define ROUND(op, key) \
	op key, Z0, Z0 \
	op key, Z1, Z1 \
	op key, Z2, Z2 \
	op key, Z3, Z3

#define ADD(z, offset) \
	VPXORQ (offset)(DI), z, z \
	VMOVDQU64 z, (offset)(DI)

// func addStreamVAES(chunks []byte, last *[256]byte, key *[32]byte)
TEXT ·addStreamVAES(SB), NOSPLIT, $0-40
	MOVQ chunks_base+0(FP), DI
	MOVQ chunks_len+8(FP), CX
	MOVQ last+24(FP), BX
	MOVQ key+32(FP), SI

	VBROADCASTI32X4 (SI), Z16
	VBROADCASTI32X4 16(SI), Z17
	ROUNDKEY(Z16, Z17, ROTATED, 0x01, Z18)
	ROUNDKEY(Z17, Z18, STRAIGHT, 0, Z19)
	ROUNDKEY(Z18, Z19, ROTATED, 0x02, Z20)
	ROUNDKEY(Z19, Z20, STRAIGHT, 0, Z21)
	ROUNDKEY(Z20, Z21, ROTATED, 0x04, Z22)
	ROUNDKEY(Z21, Z22, STRAIGHT, 0, Z23)
	ROUNDKEY(Z22, Z23, ROTATED, 0x08, Z24)
	ROUNDKEY(Z23, Z24, STRAIGHT, 0, Z25)
	ROUNDKEY(Z24, Z25, ROTATED, 0x10, Z26)
	ROUNDKEY(Z25, Z26, STRAIGHT, 0, Z27)
	ROUNDKEY(Z26, Z27, ROTATED, 0x20, Z28)
	ROUNDKEY(Z27, Z28, STRAIGHT, 0, Z29)
	ROUNDKEY(Z28, Z29, ROTATED, 0x40, Z30)

	VMOVDQU64 first<>(SB), COUNTERS
	VBROADCASTI32X4 four<>(SB), FOUR
	VBROADCASTI32X4 reverse<>(SB), REVERSE

loop:
	// After the chunks, go round once more, on the last.
	TESTQ CX, CX
	CMOVQEQ BX, DI
	COUNT(Z0)
	COUNT(Z1)
	COUNT(Z2)
	COUNT(Z3)
	ROUND(VPXORQ, Z16)
	ROUND(VAESENC, Z17)
	ROUND(VAESENC, Z18)
	ROUND(VAESENC, Z19)
	ROUND(VAESENC, Z20)
	ROUND(VAESENC, Z21)
	ROUND(VAESENC, Z22)
	ROUND(VAESENC, Z23)
	ROUND(VAESENC, Z24)
	ROUND(VAESENC, Z25)
	ROUND(VAESENC, Z26)
	ROUND(VAESENC, Z27)
	ROUND(VAESENC, Z28)
	ROUND(VAESENC, Z29)
	ROUND(VAESENCLAST, Z30)
	ADD(Z0, 0)
	ADD(Z1, 64)
	ADD(Z2, 128)
	ADD(Z3, 192)
	ADDQ $256, DI
	SUBQ $256, CX
	JGE loop

	// Little else uses these registers, so the keys would stay there for long.
#define ERASE(a, b, c) VPXORQ a, a, a; VPXORQ b, b, b; VPXORQ c, c, c
	ERASE(Z16, Z17, Z18)
	ERASE(Z19, Z20, Z21)
	ERASE(Z22, Z23, Z24)
	ERASE(Z25, Z26, Z27)
	ERASE(Z28, Z29, Z30)
	VZEROALL
	RET
