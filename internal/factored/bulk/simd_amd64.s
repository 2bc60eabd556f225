//go:build !purego

#include "textflag.h"

// Every function here ends with VZEROALL, so that no share stays in a register.

// The bytes 0 to 31.
DATA count<>+0(SB)/8, $0x0706050403020100
DATA count<>+8(SB)/8, $0x0f0e0d0c0b0a0908
DATA count<>+16(SB)/8, $0x1716151413121110
DATA count<>+24(SB)/8, $0x1f1e1d1c1b1a1918
GLOBL count<>(SB), RODATA|NOPTR, $32

// SPLAT fills a register with eight bytes. X is its lowest part.
#define SPLAT(value, x, v) MOVQ $value, AX; VMOVQ AX, x; VPBROADCASTQ x, v

// SPLIT leaves the low nibbles of v's bytes in v, and puts the high ones in high. Y15 is all 15s.
#define SPLIT(v, high) VPSRLW $4, v, high; VPAND Y15, v, v; VPAND Y15, high, high

// func addWeightedGFNI(dst []byte, lists [][]byte, weights *byte)
TEXT ·addWeightedGFNI(SB), NOSPLIT, $0-56
	MOVQ dst_base+0(FP), DI
	MOVQ dst_len+8(FP), R8
	MOVQ lists_len+32(FP), R9
	MOVQ weights+48(FP), R10
	LEAQ ·matrices(SB), R11
	SUBQ $64, R8 // where the last block starts
	XORL CX, CX
	KXNORQ K1, K1, K1

block:
	MOVQ lists_base+24(FP), BX
	XORL DX, DX
	VPXORQ Z0, Z0, Z0

list:
	MOVQ (BX), SI
	MOVBLZX (R10)(DX*1), AX
	VMOVDQU64 (SI)(CX*1), Z1
	VGF2P8AFFINEQB.BCST $0, (R11)(AX*8), Z1, Z1
	VPXORQ Z1, Z0, Z0
	ADDQ $24, BX
	INCQ DX
	CMPQ DX, R9
	JB list

	VMOVDQU8.Z Z0, K1, Z0
	VPXORQ (DI)(CX*1), Z0, Z0
	VMOVDQU64 Z0, (DI)(CX*1)
	ADDQ $64, CX
	CMPQ CX, R8
	JBE block

	// The last block overlaps the one before, and K1 leaves out the bytes that are done.
	SUBQ R8, CX
	CMPQ CX, $64
	JEQ done
	MOVQ $-1, AX
	SHLQ CX, AX
	KMOVQ AX, K1
	MOVQ R8, CX
	JMP block

done:
	VZEROALL
	RET

// MULADD adds to sum the product of 32 bytes and the weight whose shuffles are in Y4 and Y5.
#define MULADD(bytes, sum) \
	VMOVDQU bytes, Y2 \
	SPLIT(Y2, Y3) \
	VPSHUFB Y2, Y4, Y2 \
	VPSHUFB Y3, Y5, Y3 \
	VPXOR Y2, Y3, Y3 \
	VPXOR Y3, sum, sum

// func addWeightedAVX2(dst []byte, lists [][]byte, weights *byte)
TEXT ·addWeightedAVX2(SB), NOSPLIT, $0-56
	MOVQ dst_base+0(FP), DI
	MOVQ dst_len+8(FP), R8
	MOVQ lists_len+32(FP), R9
	MOVQ weights+48(FP), R10
	LEAQ ·lowShuffles(SB), R11
	LEAQ ·highShuffles(SB), R12
	SUBQ $64, R8 // where the last block starts
	XORL CX, CX
	SPLAT(0x0f0f0f0f0f0f0f0f, X15, Y15)
	VPXOR Y6, Y6, Y6
	VPXOR Y7, Y7, Y7

block:
	MOVQ lists_base+24(FP), BX
	XORL DX, DX
	VPXOR Y0, Y0, Y0
	VPXOR Y1, Y1, Y1

list:
	MOVQ (BX), SI
	MOVBLZX (R10)(DX*1), AX
	ADDL AX, AX
	VBROADCASTI128 (R11)(AX*8), Y4
	VBROADCASTI128 (R12)(AX*8), Y5
	MULADD((SI)(CX*1), Y0)
	MULADD(32(SI)(CX*1), Y1)
	ADDQ $24, BX
	INCQ DX
	CMPQ DX, R9
	JB list

	VPANDN Y0, Y6, Y0
	VPANDN Y1, Y7, Y1
	VPXOR (DI)(CX*1), Y0, Y0
	VPXOR 32(DI)(CX*1), Y1, Y1
	VMOVDQU Y0, (DI)(CX*1)
	VMOVDQU Y1, 32(DI)(CX*1)
	ADDQ $64, CX
	CMPQ CX, R8
	JBE block

	// The last block overlaps the one before, and Y6 and Y7 mark the bytes that are done.
	SUBQ R8, CX
	CMPQ CX, $64
	JEQ done
	VMOVQ CX, X6
	VPBROADCASTB X6, Y6
	SPLAT(0x2020202020202020, X7, Y7)
	VPSUBB Y7, Y6, Y7
	VPCMPGTB count<>(SB), Y6, Y6
	VPCMPGTB count<>(SB), Y7, Y7
	MOVQ R8, CX
	JMP block

done:
	VZEROALL
	RET

// PLANES applies a macro to each of the four planes' number and start.
#define PLANES(m) m(0, R8); m(1, R9); m(2, R10); m(3, R11)
#define START(b, plane) MOVQ (24*b)(BX), plane

// MASKED adds a weight to each of Z0's bytes whose bit is set.
#define MASKED(b, plane) \
	KMOVQ (plane)(SI*1), K1 \
	VPBROADCASTB.Z b(DX), K1, Z1 \
	VPXORQ Z1, Z0, Z0

// func spreadAVX512(dst *byte, planes *[4][]byte, weights *[4]byte, n int)
TEXT ·spreadAVX512(SB), NOSPLIT, $0-32
	MOVQ dst+0(FP), DI
	MOVQ planes+8(FP), BX
	MOVQ weights+16(FP), DX
	MOVQ n+24(FP), CX
	PLANES(START)
	XORL SI, SI

block:
	VMOVDQU64 (DI)(SI*8), Z0
	PLANES(MASKED)
	VMOVDQU64 Z0, (DI)(SI*8)
	ADDQ $8, SI
	CMPQ SI, CX
	JB block
	KXORQ K1, K1, K1
	VZEROALL
	RET

// COMPARED does the same for Y0. Each of eight groups of four bytes takes the bit that Y3 names.
#define COMPARED(plane, weight) \
	VPBROADCASTD (plane)(SI*1), Y1 \
	VPAND Y3, Y1, Y1 \
	VPCMPEQB Y3, Y1, Y1 \
	VPAND weight, Y1, Y1 \
	VPXOR Y1, Y0, Y0

// func spreadAVX2(dst *byte, planes *[4][]byte, weights *[4]byte, n int)
TEXT ·spreadAVX2(SB), NOSPLIT, $0-32
	MOVQ dst+0(FP), DI
	MOVQ planes+8(FP), BX
	MOVQ weights+16(FP), DX
	MOVQ n+24(FP), CX
	PLANES(START)
	XORL SI, SI
	VPBROADCASTB (DX), Y4
	VPBROADCASTB 1(DX), Y5
	VPBROADCASTB 2(DX), Y6
	VPBROADCASTB 3(DX), Y7
	VPMOVZXBD count<>(SB), Y3
	SPLAT(0x0101010101010101, X1, Y1)
	VPSLLVD Y3, Y1, Y3

	// These two shuffles turn eight groups of four bytes into four groups of eight.
	VBROADCASTI128 transpose<>(SB), Y8
	VPMOVZXBD transpose<>+16(SB), Y9

block:
	VPXOR Y0, Y0, Y0
	COMPARED(R8, Y4)
	COMPARED(R9, Y5)
	COMPARED(R10, Y6)
	COMPARED(R11, Y7)
	VPSHUFB Y8, Y0, Y0
	VPERMD Y0, Y9, Y0
	VPXOR (DI)(SI*8), Y0, Y0
	VMOVDQU Y0, (DI)(SI*8)
	ADDQ $4, SI
	CMPQ SI, CX
	JB block
	VZEROALL
	RET

DATA transpose<>+0(SB)/8, $0x0d0905010c080400
DATA transpose<>+8(SB)/8, $0x0f0b07030e0a0602
DATA transpose<>+16(SB)/8, $0x0703060205010400
GLOBL transpose<>(SB), RODATA|NOPTR, $24

// func shiftBitsAVX2(dst []byte, src *byte, by int, shuffles *[2][16]byte)
TEXT ·shiftBitsAVX2(SB), NOSPLIT, $0-48
	MOVQ dst_base+0(FP), DI
	MOVQ dst_len+8(FP), CX
	MOVQ src+24(FP), SI
	MOVQ shuffles+40(FP), BX
	VMOVDQU (BX), X4
	VMOVDQU 16(BX), X5
	SPLAT(0x0f0f0f0f0f0f0f0f, X15, Y15)

	// The low four bits of by move bytes within a block, and the others move blocks.
	MOVQ by+32(FP), DX
	VMOVQ DX, X3
	VPBROADCASTB X3, X3
	VPXOR count<>(SB), X3, X3
	VPAND X15, X3, X3
	ANDQ $~15, DX

block:
	LEAQ -16(CX), AX
	XORQ DX, AX
	VMOVDQU (SI)(AX*1), X0
	VPSHUFB X3, X0, X0
	SPLIT(Y0, Y1)
	VPSHUFB X0, X4, X0
	VPSHUFB X1, X5, X1
	VPXOR X1, X0, X0
	VMOVDQU X0, -16(DI)(CX*1)
	SUBQ $16, CX
	JNZ block
	VZEROALL
	RET

// func dotGFNI(elements *gf.Element, bytes *byte, n int) gf.Element
TEXT ·dotGFNI(SB), NOSPLIT, $0-32
	MOVQ elements+0(FP), DI
	MOVQ bytes+8(FP), SI
	MOVQ n+16(FP), CX
	VPBROADCASTQ ·toAESMatrix(SB), Z3

	// Z4 is the shuffle that repeats each of eight bytes eight times.
	VPMOVZXBQ count<>(SB), Z4
	VPXORQ Z0, Z0, Z0
	SPLAT(0x0808080808080808, X5, Z5)
	VPUNPCKLQDQ Z5, Z0, Z5
	VPSHUFB Z5, Z4, Z4

eight:
	VMOVDQU64 (DI), Z1
	VPBROADCASTQ (SI), Z2
	VPSHUFB Z4, Z2, Z2
	VGF2P8AFFINEQB $0, Z3, Z1, Z1
	VGF2P8AFFINEQB $0, Z3, Z2, Z2
	VGF2P8MULB Z1, Z2, Z2
	VPXORQ Z2, Z0, Z0
	ADDQ $64, DI
	ADDQ $8, SI
	SUBQ $8, CX
	JNZ eight

	VGF2P8AFFINEQB $0, Z3, Z0, Z0
	VEXTRACTI64X4 $1, Z0, Y1
	VPXOR Y1, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPXOR X1, X0, X0
	VPSRLDQ $8, X0, X1
	VPXOR X1, X0, X0
	VMOVQ X0, ret+24(FP)
	VZEROALL
	RET

// TIMES adds to sum the products of bytes i and i+2 with the halves of nibbles.
#define TIMES(i, nibbles, sum) \
	MOVBLZX i(SI), AX \
	MOVBLZX (i+2)(SI), BX \
	ADDL AX, AX \
	ADDL BX, BX \
	VMOVDQU (R8)(AX*8), X5 \
	VINSERTI128 $1, (R8)(BX*8), Y5, Y5 \
	VPSHUFB nibbles, Y5, Y5 \
	VPXOR Y5, sum, sum

// FOUR adds the products of four elements, from number i on.
#define FOUR(i) \
	VMOVDQU (8*i)(DI), Y2 \
	SPLIT(Y2, Y3) \
	VPUNPCKLQDQ Y3, Y2, Y4 \
	VPUNPCKHQDQ Y3, Y2, Y3 \
	TIMES(i, Y4, Y0) \
	TIMES((i+1), Y3, Y1)

// func dotAVX2(elements *gf.Element, bytes *byte, n int) (low, high gf.Element)
TEXT ·dotAVX2(SB), NOSPLIT, $0-40
	MOVQ elements+0(FP), DI
	MOVQ bytes+8(FP), SI
	MOVQ n+16(FP), CX
	LEAQ ·lowShuffles(SB), R8
	SPLAT(0x0f0f0f0f0f0f0f0f, X15, Y15)
	VPXOR Y0, Y0, Y0
	VPXOR Y1, Y1, Y1

eight:
	FOUR(0)
	FOUR(4)
	ADDQ $64, DI
	ADDQ $8, SI
	SUBQ $8, CX
	JNZ eight

	VPXOR Y1, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPXOR X1, X0, X0
	VMOVQ X0, low+24(FP)
	VPEXTRQ $1, X0, high+32(FP)
	VZEROALL
	RET
