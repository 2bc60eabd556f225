//go:build !purego

#include "textflag.h"

// func matricesGFNI(matrices *[64]byte, left *byte, stride, pairs int)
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

// func addTileGFNI(table *byte, stride int, panel *[panelColumns]byte, matrices *[64]byte, pairs int)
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

// TIMES sets x to one row's shuffle, which gives four bits.
#define TIMES(row, x) \
	MOVBLZX (row)(SI), AX \
	MOVBLZX (row)(SI)(R8*1), DX \
	SHLL $4, AX \
	SHLL $4, DX \
	VMOVDQU (BX)(AX*1), x \
	VPXOR (256*16)(BX)(DX*1), x, x

// SHUFFLE stores the shuffle of two rows: the first in the low nibbles, and the second in the high ones.
#define SHUFFLE(row) \
	TIMES(row, X0) \
	TIMES(row+1, X1) \
	VPSLLW $4, X1, X1 \
	VPOR X1, X0, X0 \
	VMOVDQU X0, (8*row)(DI)

// func shufflesAVX2(shuffles *[64]byte, left *byte, stride, pairs int, times *[2][256][16]byte)
TEXT ·shufflesAVX2(SB), NOSPLIT, $0-40
	MOVQ shuffles+0(FP), DI
	MOVQ left+8(FP), SI
	MOVQ stride+16(FP), R8
	MOVQ pairs+24(FP), CX
	MOVQ times+32(FP), BX

pair:
	SHUFFLE(0); SHUFFLE(2); SHUFFLE(4); SHUFFLE(6)
	LEAQ (SI)(R8*2), SI
	ADDQ $64, DI
	DECQ CX
	JNZ pair
	VZEROALL
	RET

#define FIFTEENS MOVL $15, AX; VMOVD AX, X15; VPBROADCASTB X15, Y15

// MAP looks the low nibbles of v up in low, and leaves the results in v. It looks the high ones up in
// high, and leaves those in Y10.
#define MAP(v, low, high) \
	VPSRLW $4, v, Y10 \
	VPAND Y15, v, v \
	VPAND Y15, Y10, Y10 \
	VPSHUFB v, low, v \
	VPSHUFB Y10, high, Y10

#define NARROW(offset) \
	VMOVDQU offset(SI), Y0 \
	MAP(Y0, Y8, Y9) \
	VPOR Y10, Y0, Y0 \
	VMOVDQU Y0, offset(DI)

// func panelAVX2(panel *[panelColumns]byte, right *byte, stride, pairs int, bits *[16]byte)
TEXT ·panelAVX2(SB), NOSPLIT, $0-40
	MOVQ panel+0(FP), DI
	MOVQ right+8(FP), SI
	MOVQ stride+16(FP), R8
	MOVQ pairs+24(FP), CX
	MOVQ bits+32(FP), BX
	VBROADCASTI128 (BX), Y8
	VPSLLW $2, Y8, Y9
	FIFTEENS

pair:
	NARROW(0); NARROW(32); NARROW(64); NARROW(96)
	ADDQ R8, SI
	ADDQ $128, DI
	DECQ CX
	JNZ pair
	VZEROALL
	RET

// COLUMNS applies a macro to each 32 columns' offset, and their sums for rows 0 and 1, and 2 and 3.
#define COLUMNS(m) m(0, Y0, Y4); m(32, Y1, Y5); m(64, Y2, Y6); m(96, Y3, Y7)

#define BEGIN(offset, a, b) \
	VPXOR a, a, a \
	VPXOR b, b, b \
	PREFETCHT0 offset(DI) \
	PREFETCHT0 offset(DI)(R8*1) \
	PREFETCHT0 offset(R9) \
	PREFETCHT0 offset(R9)(R8*1)

#define LOOKUP(offset, a, b) \
	VMOVDQU offset(SI), Y10 \
	VPSHUFB Y10, Y8, Y11 \
	VPSHUFB Y10, Y9, Y12 \
	VPXOR Y11, a, a \
	VPXOR Y12, b, b

// JOIN adds the nibbles of a sum, as bytes, to a row and the next.
#define JOIN(offset, sum, row) \
	MAP(sum, Y8, Y8) \
	VPXOR offset(row), sum, sum \
	VPXOR offset(row)(R8*1), Y10, Y10 \
	VMOVDQU sum, offset(row) \
	VMOVDQU Y10, offset(row)(R8*1)

#define END(offset, a, b) JOIN(offset, a, DI); JOIN(offset, b, R9)

// func addTileAVX2(table *byte, stride int, panel *[panelColumns]byte, shuffles *byte, pairs int, join *[16]byte)
TEXT ·addTileAVX2(SB), NOSPLIT, $0-48
	MOVQ table+0(FP), DI
	MOVQ stride+8(FP), R8
	MOVQ panel+16(FP), SI
	MOVQ shuffles+24(FP), BX
	MOVQ pairs+32(FP), CX
	LEAQ (DI)(R8*2), R9
	COLUMNS(BEGIN)
	PCALIGN $64

pair:
	VBROADCASTI128 (BX), Y8
	VBROADCASTI128 16(BX), Y9
	COLUMNS(LOOKUP)
	ADDQ $128, SI
	ADDQ $64, BX
	DECQ CX
	JNZ pair

	MOVQ join+40(FP), BX
	VBROADCASTI128 (BX), Y8
	FIFTEENS
	COLUMNS(END)
	VZEROALL
	RET
