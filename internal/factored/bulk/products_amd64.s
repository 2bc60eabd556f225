//go:build !purego

#include "textflag.h"

// func matricesGFNI(matrices *[8]uint64, left *byte, stride, pairs int)
TEXT ·matricesGFNI(SB), NOSPLIT, $0-32
	MOVQ matrices+0(FP), DI
	MOVQ left+8(FP), SI
	MOVQ stride+16(FP), R8
	MOVQ pairs+24(FP), CX
	VPBROADCASTQ ·toAESMatrix(SB), Z4
	VPBROADCASTQ ·nibbleBits(SB), Z5
	MOVQ $0x0102040810204080, AX
	VPBROADCASTQ AX, Z6
	MOVL $0x01010101, AX
	VPBROADCASTD AX, Z7

pair:
	// Each row gets eight bytes: its second factor four times, and its first four times.
	VMOVQ (SI)(R8*1), X0
	VMOVQ (SI), X1
	VPUNPCKLBW X1, X0, X0
	VPMOVZXBD X0, Z0
	VPMULLD Z7, Z0, Z0

	// Their products with nibbleBits are the matrix's columns. The last step transposes them.
	VGF2P8AFFINEQB $0, Z4, Z0, Z0
	VGF2P8MULB Z5, Z0, Z0
	VGF2P8AFFINEQB $0, Z4, Z0, Z0
	VGF2P8AFFINEQB $0, Z0, Z6, Z0
	VMOVDQU64 Z0, (DI)
	LEAQ (SI)(R8*2), SI
	ADDQ $64, DI
	DECQ CX
	JNZ pair
	VZEROALL
	RET

// ROWS applies a macro to each of eight rows' number and two sums.
#define ROWS(m) \
	m(0, Z16, Z17); m(1, Z18, Z19); m(2, Z20, Z21); m(3, Z22, Z23) \
	m(4, Z24, Z25); m(5, Z26, Z27); m(6, Z28, Z29); m(7, Z30, Z31)

#define ZERO(k, a, b) VPXORQ a, a, a; VPXORQ b, b, b

#define PREFETCH(k, a, b) PREFETCHT0 (AX); PREFETCHT0 64(AX); ADDQ R8, AX

// ONE adds the products with the list in Z0 and Z1.
#define ONE(k, a, b) \
	VPBROADCASTQ (8*k)(BX), Z4 \
	VGF2P8AFFINEQB $0, Z4, Z0, Z6 \
	VGF2P8AFFINEQB $0, Z4, Z1, Z7 \
	VPXORQ Z6, a, a \
	VPXORQ Z7, b, b

// TWO also adds those with the next list, in Z2 and Z3. One instruction xors three registers.
#define TWO(k, a, b) \
	VPBROADCASTQ (8*k)(BX), Z4 \
	VPBROADCASTQ (8*k+64)(BX), Z5 \
	VGF2P8AFFINEQB $0, Z4, Z0, Z6 \
	VGF2P8AFFINEQB $0, Z5, Z2, Z7 \
	VPTERNLOGQ $0x96, Z6, Z7, a \
	VGF2P8AFFINEQB $0, Z4, Z1, Z6 \
	VGF2P8AFFINEQB $0, Z5, Z3, Z7 \
	VPTERNLOGQ $0x96, Z6, Z7, b

#define STORE(k, a, b) \
	VPXORQ (DI), a, a \
	VPXORQ 64(DI), b, b \
	VMOVDQU64 a, (DI) \
	VMOVDQU64 b, 64(DI) \
	ADDQ R8, DI

// func addTileGFNI(table *byte, stride int, panel *[panelColumns]byte, matrices *[8]uint64, pairs int)
TEXT ·addTileGFNI(SB), NOSPLIT, $0-40
	MOVQ table+0(FP), DI
	MOVQ stride+8(FP), R8
	MOVQ panel+16(FP), SI
	MOVQ matrices+24(FP), BX
	MOVQ pairs+32(FP), CX
	MOVQ DI, AX
	ROWS(PREFETCH)
	ROWS(ZERO)
	SUBQ $2, CX
	JLT odd

two:
	VMOVDQU64 (SI), Z0
	VMOVDQU64 64(SI), Z1
	VMOVDQU64 128(SI), Z2
	VMOVDQU64 192(SI), Z3
	ROWS(TWO)
	ADDQ $256, SI
	ADDQ $128, BX
	SUBQ $2, CX
	JGE two

odd:
	TESTQ $1, CX
	JZ done
	VMOVDQU64 (SI), Z0
	VMOVDQU64 64(SI), Z1
	ROWS(ONE)

done:
	ROWS(STORE)
	ROWS(ZERO)
	VZEROALL
	RET

// func offsetsAVX2(offsets *[8]uint16, left *byte, stride, n int)
TEXT ·offsetsAVX2(SB), NOSPLIT, $0-32
	MOVQ offsets+0(FP), DI
	MOVQ left+8(FP), SI
	MOVQ stride+16(FP), R8
	MOVQ n+24(FP), CX

list:
	VPMOVZXBW (SI), X0
	VPSLLW $4, X0, X0
	VMOVDQU X0, (DI)
	ADDQ R8, SI
	ADDQ $16, DI
	DECQ CX
	JNZ list
	VZEROALL
	RET

// LOOKUP adds the products of 32 nibbles with two rows' factors, whose shuffles are in Y8 and Y9.
#define LOOKUP(offset, first, second) \
	VMOVDQU (offset)(SI), Y10 \
	VPSHUFB Y10, Y8, Y11 \
	VPSHUFB Y10, Y9, Y12 \
	VPXOR Y11, first, first \
	VPXOR Y12, second, second

#define PRODUCT(i) \
	MOVWLZX (16*i)(BX), AX \
	MOVWLZX (16*i+2)(BX), DX \
	VBROADCASTI128 (R9)(AX*1), Y8 \
	VBROADCASTI128 (R9)(DX*1), Y9 \
	LOOKUP(128*i, Y0, Y4) \
	LOOKUP(128*i+32, Y1, Y5) \
	LOOKUP(128*i+64, Y2, Y6) \
	LOOKUP(128*i+96, Y3, Y7)

// SUMS applies a macro to each of two rows' four sums, and to its place.
#define SUMS(m) \
	m(Y0, (DI)); m(Y1, 32(DI)); m(Y2, 64(DI)); m(Y3, 96(DI)) \
	m(Y4, (R8)); m(Y5, 32(R8)); m(Y6, 64(R8)); m(Y7, 96(R8))

#define BEGIN(sum, place) PREFETCHT0 place; VPXOR sum, sum, sum
#define END(sum, place)   VPXOR place, sum, sum; VMOVDQU sum, place

// func addTileAVX2(table *byte, stride int, panel *[panelColumns]byte, offsets *uint16, pairs int)
TEXT ·addTileAVX2(SB), NOSPLIT, $0-40
	MOVQ table+0(FP), DI
	MOVQ stride+8(FP), R8
	MOVQ panel+16(FP), SI
	MOVQ offsets+24(FP), BX
	MOVQ pairs+32(FP), CX
	LEAQ ·nibbleShuffles(SB), R9
	ADDQ DI, R8
	SUMS(BEGIN)

pair:
	PRODUCT(0)
	PRODUCT(1)
	ADDQ $256, SI
	ADDQ $32, BX
	DECQ CX
	JNZ pair

	SUMS(END)
	VZEROALL
	RET

#define SPLIT(offset) \
	VMOVDQU offset(SI), Y0 \
	VPSRLW $4, Y0, Y1 \
	VPAND Y2, Y0, Y0 \
	VPAND Y2, Y1, Y1 \
	VMOVDQU Y0, offset(DI) \
	VMOVDQU Y1, (offset+128)(DI)

// func splitAVX2(panel *[panelColumns]byte, right *byte, stride, pairs int)
TEXT ·splitAVX2(SB), NOSPLIT, $0-32
	MOVQ panel+0(FP), DI
	MOVQ right+8(FP), SI
	MOVQ stride+16(FP), R8
	MOVQ pairs+24(FP), CX
	MOVL $15, AX
	VMOVD AX, X2
	VPBROADCASTB X2, Y2

pair:
	SPLIT(0); SPLIT(32); SPLIT(64); SPLIT(96)
	ADDQ R8, SI
	ADDQ $256, DI
	DECQ CX
	JNZ pair
	VZEROALL
	RET
