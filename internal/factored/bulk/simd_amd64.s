//go:build !purego

#include "textflag.h"

// func addBitsAVX512(dst, bits *byte, blocks int, c byte)
TEXT ·addBitsAVX512(SB), NOSPLIT, $0-25
	MOVQ dst+0(FP), DI
	MOVQ bits+8(FP), SI
	MOVQ blocks+16(FP), CX
	MOVBLZX c+24(FP), AX
	VPBROADCASTB AX, Z0

block:
	KMOVQ (SI), K1
	VMOVDQU8.Z Z0, K1, Z1
	VPXORQ (DI), Z1, Z1
	VMOVDQU64 Z1, (DI)
	ADDQ $8, SI
	ADDQ $64, DI
	DECQ CX
	JNZ block
	VZEROUPPER
	RET

// ROWS applies a macro to each of the eight rows' number and sum.
#define ROWS(m) m(0, Z0); m(1, Z1); m(2, Z2); m(3, Z3); m(4, Z4); m(5, Z5); m(6, Z6); m(7, Z7)
#define LOAD(k, sum) VMOVDQU64 (AX), sum; ADDQ R8, AX
#define STORE(k, sum) VMOVDQU64 sum, (AX); ADDQ R8, AX
#define MULADD(k, sum) VGF2P8AFFINEQB.BCST $0, (8*k)(BX), Z8, Z9; VPXORQ Z9, sum, sum

// func addProductsGFNI(table, right *byte, factors *[8]uint64, n, stride, blocks int)
TEXT ·addProductsGFNI(SB), NOSPLIT, $0-48
	MOVQ table+0(FP), DI
	MOVQ right+8(FP), SI
	MOVQ stride+32(FP), R8
	MOVQ blocks+40(FP), CX

block:
	MOVQ DI, AX
	ROWS(LOAD)
	MOVQ SI, AX
	MOVQ factors+16(FP), BX
	MOVQ n+24(FP), DX

product:
	VMOVDQU64 (AX), Z8
	ROWS(MULADD)
	ADDQ R8, AX
	ADDQ $64, BX
	DECQ DX
	JNZ product

	MOVQ DI, AX
	ROWS(STORE)
	ADDQ $64, DI
	ADDQ $64, SI
	DECQ CX
	JNZ block
	VZEROUPPER
	RET
