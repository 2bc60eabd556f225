//go:build !purego

#include "textflag.h"

// The products of x⁸ with each nibble, and of x¹² with each nibble, modulo x⁸ + x⁴ + x³ + x² + 1.
DATA reduce<>+0(SB)/8, $0x534e6974273a1d00
DATA reduce<>+8(SB)/8, $0xbba6819ccfd2f5e8
DATA reduce<>+16(SB)/8, $0x5994de134a87cd00
DATA reduce<>+24(SB)/8, $0x7fb2f8356ca1eb26
DATA reduce<>+32(SB)/4, $0x0f0f0f0f
DATA reduce<>+36(SB)/4, $0x00ff00ff
GLOBL reduce<>(SB), RODATA|NOPTR, $40

// func convolveCLMUL(a, b Element) (low, high Element)
TEXT ·convolveCLMUL(SB), NOSPLIT, $0-32
	// With 16 bits for each byte, one carry-less product has all fifteen coefficients, apart.
	VMOVQ a+0(FP), X0
	VMOVQ b+8(FP), X1
	VPMOVZXBW X0, X0
	VPMOVZXBW X1, X1
	VPCLMULQDQ $0x01, X0, X1, X2
	VPCLMULQDQ $0x10, X0, X1, X3
	VPCLMULQDQ $0x00, X0, X1, X4
	VPCLMULQDQ $0x11, X0, X1, X5
	VPXOR X2, X3, X3
	VPSLLDQ $8, X3, X2
	VPSRLDQ $8, X3, X3
	VPXOR X4, X2, X0
	VPXOR X5, X3, X1

	// X2 gets the coefficients' low bytes, and X0 their high bytes.
	VPBROADCASTD reduce<>+36(SB), X4
	VPAND X4, X0, X2
	VPAND X4, X1, X3
	VPACKUSWB X3, X2, X2
	VPSRLW $8, X0, X0
	VPSRLW $8, X1, X1
	VPACKUSWB X1, X0, X0

	// A shuffle looks up in a register, so its time does not depend on the values.
	VPBROADCASTD reduce<>+32(SB), X4
	VPSRLW $4, X0, X1
	VPAND X4, X0, X0
	VPAND X4, X1, X1
	VMOVDQU reduce<>+0(SB), X3
	VMOVDQU reduce<>+16(SB), X5
	VPSHUFB X0, X3, X0
	VPSHUFB X1, X5, X1
	VPXOR X0, X2, X2
	VPXOR X1, X2, X2
	VMOVQ X2, low+16(FP)
	VPEXTRQ $1, X2, high+24(FP)
	VPXOR X0, X0, X0
	VPXOR X1, X1, X1
	VPXOR X2, X2, X2
	RET
