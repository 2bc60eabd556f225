//go:build !purego

#include "textflag.h"

// AES-256 in counter mode, eight registers at a time. The stack frame has room for one register,
// and then 256 bytes for each key's round keys. R12 points to those of the key in use.
#define SPARE  0(SP)
#define ROOM   64(SP)
#define KEY(i) (16*i)(R12)

// ERASE copies Y8 over 64 bytes.
#define ERASE(offset) VMOVDQU Y8, (offset)(R12); VMOVDQU Y8, (offset+32)(R12)

// The numbers 0 to 4 as little-endian blocks, and the shuffle that makes a block big-endian.
DATA count<>+16(SB)/8, $1
DATA count<>+32(SB)/8, $2
DATA count<>+48(SB)/8, $3
DATA count<>+64(SB)/8, $4
GLOBL count<>(SB), RODATA|NOPTR, $80
DATA reverse<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA reverse<>+8(SB)/8, $0x0001020304050607
GLOBL reverse<>(SB), RODATA|NOPTR, $16

// Shuffles that copy a block's last column to all four, rotated or straight, and the first round constant.
DATA schedule<>+0(SB)/4, $0x0c0f0e0d
DATA schedule<>+4(SB)/4, $0x0f0e0d0c
DATA schedule<>+8(SB)/4, $1
GLOBL schedule<>(SB), RODATA|NOPTR, $12

// NEXTKEY turns round key i−2, in a, into round key i, given key i−1 in b (FIPS 197, section 5.2).
// After the shuffle ShiftRows changes nothing, so VAESENCLAST is SubWord and the round constant.
// The shifts xor each column of a into all later ones.
#define NEXTKEY(i, a, b, shuffle, constant) \
	VPSHUFB shuffle, b, X3 \
	VAESENCLAST constant, X3, X3 \
	VPSLLDQ $4, a, X4 \
	VPXOR X4, a, a \
	VPSLLDQ $8, a, X4 \
	VPXOR X4, a, a \
	VPXOR X3, a, a \
	VMOVDQU a, KEY(i)

#define EVEN(i) NEXTKEY(i, X1, X2, X5, X7); VPADDD X7, X7, X7
#define ODD(i)  NEXTKEY(i, X2, X1, X6, X8)

#define KEYSCHEDULE \
	VMOVDQU (SI), X1 \
	VMOVDQU 16(SI), X2 \
	VMOVDQU X1, KEY(0) \
	VMOVDQU X2, KEY(1) \
	VPBROADCASTD schedule<>+0(SB), X5 \
	VPBROADCASTD schedule<>+4(SB), X6 \
	VPBROADCASTD schedule<>+8(SB), X7 \
	VPXOR X8, X8, X8 \
	EVEN(2); ODD(3); EVEN(4); ODD(5); EVEN(6); ODD(7); EVEN(8); ODD(9); EVEN(10); ODD(11); EVEN(12); ODD(13); EVEN(14)

#define EACH(m)     m(V0); m(V1); m(V2); m(V3); m(V4); m(V5); m(V6); m(V7)
#define COUNT(v)    VPSHUFB V11, V9, v; VPADDQ V10, V9, V9
#define ROUND(i, m) SPREAD KEY(i), V8; EACH(m)
#define WHITEN(v)   XOR V8, v, v
#define ENCRYPT(v)  VAESENC V8, v, v
#define FINISH(v)   VAESENCLAST V8, v, v

// ADD adds one register of the stream at DI, unless the CX bytes left are fewer.
#define ADD(v) \
	MOVE v, V8 \
	CMPQ CX, $SIZE \
	JB rest \
	XOR (DI), v, V8 \
	MOVE V8, (DI) \
	ADDQ $SIZE, DI \
	SUBQ $SIZE, CX

#define SIZE 16
#define SPREAD VMOVDQU
#define XOR VPXOR
#define MOVE VMOVDQU
#define V0 X0
#define V1 X1
#define V2 X2
#define V3 X3
#define V4 X4
#define V5 X5
#define V6 X6
#define V7 X7
#define V8 X8
#define V9 X9
#define V10 X10
#define V11 X11
#define V12 X12

// func addBlocks128(lists *[4][]byte, keys [][32]byte, nibbles *[15]byte, counter uint64)
TEXT ·addBlocks128(SB), 0, $3904-48
	MOVQ lists+0(FP), R8
	MOVQ keys_base+8(FP), SI
	MOVQ keys_len+16(FP), R13
	MOVQ nibbles+32(FP), R9
	VMOVQ counter+40(FP), X0
#include "stream_amd64.h"
	RET

#define SIZE 32
#define SPREAD VBROADCASTI128
#define XOR VPXOR
#define MOVE VMOVDQU
#define V0 Y0
#define V1 Y1
#define V2 Y2
#define V3 Y3
#define V4 Y4
#define V5 Y5
#define V6 Y6
#define V7 Y7
#define V8 Y8
#define V9 Y9
#define V10 Y10
#define V11 Y11
#define V12 Y12

// func addBlocks256(lists *[4][]byte, keys [][32]byte, nibbles *[15]byte, counter uint64)
TEXT ·addBlocks256(SB), 0, $3904-48
	MOVQ lists+0(FP), R8
	MOVQ keys_base+8(FP), SI
	MOVQ keys_len+16(FP), R13
	MOVQ nibbles+32(FP), R9
	VMOVQ counter+40(FP), X0
#include "stream_amd64.h"
	RET

#define SIZE 64
#define SPREAD VBROADCASTI32X4
#define XOR VPXORQ
#define MOVE VMOVDQU64
#define V0 Z0
#define V1 Z1
#define V2 Z2
#define V3 Z3
#define V4 Z4
#define V5 Z5
#define V6 Z6
#define V7 Z7
#define V8 Z8
#define V9 Z9
#define V10 Z10
#define V11 Z11
#define V12 Z12

// func addBlocks512(lists *[4][]byte, keys [][32]byte, nibbles *[15]byte, counter uint64)
TEXT ·addBlocks512(SB), 0, $3904-48
	MOVQ lists+0(FP), R8
	MOVQ keys_base+8(FP), SI
	MOVQ keys_len+16(FP), R13
	MOVQ nibbles+32(FP), R9
	VMOVQ counter+40(FP), X0
#include "stream_amd64.h"
	RET
