//go:build !purego

#include "textflag.h"

// The functions of element.go, eight elements at a time. Only lengths decide branches
// and addresses. As in Go's assembly generally, the result comes last.

#define MODULUS Z30
#define EPSILON Z31

// BEGIN takes a length in CX, and stores in done how much of it we handle. It
// returns if that is nothing, before touching any vector register. Otherwise a
// loop follows, with AX running from 0 to CX.
#define BEGIN(done) \
	MOVBQZX ·useAVX512(SB), AX \
	IMULQ AX, CX \
	ANDQ $-8, CX \
	MOVQ CX, done \
	JNZ begin \
	RET \
begin: \
	MOVQ $0xffffffff00000001, AX \
	VPBROADCASTQ AX, MODULUS \
	NEGQ AX \
	VPBROADCASTQ AX, EPSILON \
	XORQ AX, AX

#define NEXT \
	ADDQ $8, AX \
	CMPQ AX, CX \
	JB loop

// SUB sets out = a − b, as Sub does.
#define SUB(a, b, out) \
	VPCMPUQ $1, b, a, K1 \
	VPSUBQ b, a, out \
	VPADDQ MODULUS, out, K1, out

// ADD sets out = a + b, as Add does. It overwrites Z10.
#define ADD(a, b, out) \
	VPSUBQ b, MODULUS, Z10 \
	SUB(a, Z10, out)

// MUL sets out = a·b, as Mul does. It overwrites Z10 to Z15. The 128-bit product
// comes from four products of 32-bit halves, exactly as in math/bits.Mul64.
#define MUL(a, b, out) \
	VPSHUFD $0xf5, a, Z10  /* a₁ */ \
	VPSHUFD $0xf5, b, Z11  /* b₁ */ \
	VPMULUDQ a, b, Z12     /* a₀b₀ */ \
	VPMULUDQ Z10, b, Z13   /* a₁b₀ */ \
	VPMULUDQ a, Z11, Z14   /* a₀b₁ */ \
	VPMULUDQ Z10, Z11, Z15 /* a₁b₁ */ \
	VPSRLQ $32, Z12, Z10 \
	VPADDQ Z10, Z13, Z13   /* t = a₁b₀ + a₀b₀>>32 */ \
	VPANDQ EPSILON, Z13, Z10 \
	VPADDQ Z10, Z14, Z14   /* u = a₀b₁ + uint32(t) */ \
	VPSRLQ $32, Z13, Z13 \
	VPADDQ Z13, Z15, Z15 \
	VPSRLQ $32, Z14, Z13 \
	VPADDQ Z13, Z15, Z15   /* hi = a₁b₁ + t>>32 + u>>32 */ \
	VPSHUFD $0xa0, Z14, Z14 \
	VPTERNLOGQ $0xe4, EPSILON, Z14, Z12 /* lo = u<<32 | uint32(a₀b₀) */ \
	VPSRLQ $32, Z15, Z13   /* from here on, as in reduce */ \
	SUB(Z12, Z13, Z12) \
	VPMULUDQ EPSILON, Z15, Z15 \
	ADD(Z12, Z15, out)

// FOLD combines the eight elements of z by op, and stores the result in out.
#define FOLD(op, z, out) \
	VALIGNQ $4, z, z, Z10 \
	op Z10, z, z \
	VALIGNQ $2, z, z, Z10 \
	op Z10, z, z \
	VALIGNQ $1, z, z, Z10 \
	op Z10, z, Z10 \
	VMOVQ X10, out

// func addSIMD(v, w Vector) (done int)
TEXT ·addSIMD(SB), NOSPLIT, $0-56
	MOVQ v_base+0(FP), DI
	MOVQ v_len+8(FP), CX
	MOVQ w_base+24(FP), SI
	BEGIN(done+48(FP))
loop:
	VMOVDQU64 (DI)(AX*8), Z0
	ADD(Z0, (SI)(AX*8), Z0)
	VMOVDQU64 Z0, (DI)(AX*8)
	NEXT
	VZEROUPPER
	RET

// func subSIMD(v, w Vector) (done int)
TEXT ·subSIMD(SB), NOSPLIT, $0-56
	MOVQ v_base+0(FP), DI
	MOVQ v_len+8(FP), CX
	MOVQ w_base+24(FP), SI
	BEGIN(done+48(FP))
loop:
	VMOVDQU64 (DI)(AX*8), Z0
	VMOVDQU64 (SI)(AX*8), Z1
	SUB(Z0, Z1, Z0)
	VMOVDQU64 Z0, (DI)(AX*8)
	NEXT
	VZEROUPPER
	RET

// func addScaledSIMD(v, w Vector, c Element) (done int)
TEXT ·addScaledSIMD(SB), NOSPLIT, $0-64
	MOVQ v_base+0(FP), DI
	MOVQ v_len+8(FP), CX
	MOVQ w_base+24(FP), SI
	MOVQ c+48(FP), DX
	BEGIN(done+56(FP))
	VPBROADCASTQ DX, Z2
loop:
	VMOVDQU64 (DI)(AX*8), Z0
	VMOVDQU64 (SI)(AX*8), Z1
	MUL(Z1, Z2, Z1)
	ADD(Z0, Z1, Z0)
	VMOVDQU64 Z0, (DI)(AX*8)
	NEXT
	VZEROUPPER
	RET

// func addProductsSIMD(v, a, b Vector) (done int)
TEXT ·addProductsSIMD(SB), NOSPLIT, $0-80
	MOVQ v_base+0(FP), DI
	MOVQ v_len+8(FP), CX
	MOVQ a_base+24(FP), SI
	MOVQ b_base+48(FP), DX
	BEGIN(done+72(FP))
loop:
	VMOVDQU64 (DI)(AX*8), Z0
	VMOVDQU64 (SI)(AX*8), Z1
	VMOVDQU64 (DX)(AX*8), Z2
	MUL(Z1, Z2, Z1)
	ADD(Z0, Z1, Z0)
	VMOVDQU64 Z0, (DI)(AX*8)
	NEXT
	VZEROUPPER
	RET

// func dotSIMD(v, w Vector) (done int, s0, s1, s2 uint64)
//
// VPMADD52 adds the low or high 52 bits of the product of two elements' low 52 bits.
// With x = x₀ + x₁·2^52, seven such terms make up x·y, each in a sum of its own.
TEXT ·dotSIMD(SB), NOSPLIT, $0-80
	MOVQ v_base+0(FP), DI
	MOVQ v_len+8(FP), CX
	MOVQ w_base+24(FP), SI
	MOVQ $0, s0+56(FP)
	MOVQ $0, s1+64(FP)
	MOVQ $0, s2+72(FP)
	BEGIN(done+48(FP))
	VPXORQ Z0, Z0, Z0
	VPXORQ Z1, Z1, Z1
	VPXORQ Z2, Z2, Z2
	VPXORQ Z3, Z3, Z3
	VPXORQ Z4, Z4, Z4
	VPXORQ Z5, Z5, Z5
	VPXORQ Z6, Z6, Z6
loop:
	VMOVDQU64 (DI)(AX*8), Z10
	VMOVDQU64 (SI)(AX*8), Z11
	VPSRLQ $52, Z10, Z12
	VPSRLQ $52, Z11, Z13
	VPMADD52LUQ Z10, Z11, Z0 // worth 1
	VPMADD52HUQ Z10, Z11, Z1 // worth 2^52
	VPMADD52LUQ Z10, Z13, Z2
	VPMADD52LUQ Z12, Z11, Z3
	VPMADD52HUQ Z10, Z13, Z4 // worth 2^104
	VPMADD52HUQ Z12, Z11, Z5
	VPMADD52LUQ Z12, Z13, Z6
	NEXT
	VPADDQ Z2, Z1, Z1
	VPADDQ Z3, Z1, Z1
	VPADDQ Z5, Z4, Z4
	VPADDQ Z6, Z4, Z4
	FOLD(VPADDQ, Z0, s0+56(FP))
	FOLD(VPADDQ, Z1, s1+64(FP))
	FOLD(VPADDQ, Z4, s2+72(FP))
	VZEROUPPER
	RET

// func maxSIMD(v Vector) (done int, largest Element)
TEXT ·maxSIMD(SB), NOSPLIT, $0-40
	MOVQ v_base+0(FP), DI
	MOVQ v_len+8(FP), CX
	MOVQ $0, largest+32(FP)
	BEGIN(done+24(FP))
	VPXORQ Z0, Z0, Z0
loop:
	VPMAXUQ (DI)(AX*8), Z0, Z0
	NEXT
	FOLD(VPMAXUQ, Z0, largest+32(FP))
	VZEROUPPER
	RET

// Orders of sixteen elements, a byte for each, for VPERMT2Q.
DATA interleave<>+0(SB)/8, $0x0b030a0209010800
DATA interleave<>+8(SB)/8, $0x0f070e060d050c04
GLOBL interleave<>(SB), RODATA|NOPTR, $16
DATA separate<>+0(SB)/8, $0x0e0c0a0806040200
DATA separate<>+8(SB)/8, $0x0f0d0b0907050301
GLOBL separate<>(SB), RODATA|NOPTR, $16

// REORDER puts the sixteen elements of Z0 and Z1 in the order given by Z8 and Z9.
#define REORDER \
	VMOVDQA64 Z0, Z10 \
	VPERMT2Q Z1, Z8, Z0 \
	VPERMT2Q Z1, Z9, Z10 \
	VMOVDQA64 Z10, Z1

// func butterfliesSIMD(low, high, pairs, roots Vector) (done int)
TEXT ·butterfliesSIMD(SB), NOSPLIT, $0-104
	MOVQ low_base+0(FP), SI
	MOVQ low_len+8(FP), CX
	MOVQ high_base+24(FP), DX
	MOVQ pairs_base+48(FP), DI
	MOVQ roots_base+72(FP), R8
	BEGIN(done+96(FP))
	VPMOVZXBQ interleave<>+0(SB), Z8
	VPMOVZXBQ interleave<>+8(SB), Z9
loop:
	VMOVDQU64 (SI)(AX*8), Z2
	VMOVDQU64 (DX)(AX*8), Z3
	VMOVDQU64 (R8)(AX*8), Z4
	MUL(Z3, Z4, Z3)
	ADD(Z2, Z3, Z0)
	SUB(Z2, Z3, Z1)
	REORDER
	VMOVDQU64 Z0, (DI)
	VMOVDQU64 Z1, 64(DI)
	ADDQ $128, DI
	NEXT
	VZEROUPPER
	RET

// func undoButterfliesSIMD(low, high, pairs, roots Vector) (done int)
TEXT ·undoButterfliesSIMD(SB), NOSPLIT, $0-104
	MOVQ low_base+0(FP), SI
	MOVQ low_len+8(FP), CX
	MOVQ high_base+24(FP), DX
	MOVQ pairs_base+48(FP), DI
	MOVQ roots_base+72(FP), R8
	BEGIN(done+96(FP))
	VPMOVZXBQ separate<>+0(SB), Z8
	VPMOVZXBQ separate<>+8(SB), Z9
loop:
	VMOVDQU64 (DI), Z0
	VMOVDQU64 64(DI), Z1
	VMOVDQU64 (R8)(AX*8), Z4
	REORDER
	ADD(Z0, Z1, Z2)
	SUB(Z0, Z1, Z3)
	MUL(Z3, Z4, Z3)
	VMOVDQU64 Z2, (SI)(AX*8)
	VMOVDQU64 Z3, (DX)(AX*8)
	ADDQ $128, DI
	NEXT
	VZEROUPPER
	RET
