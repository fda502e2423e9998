#include "textflag.h"

// A packedElement is any 256-bit number, modulo 2^255-19. A carry out of it counts 38. The macros leave their result
// in R8 to R11, and take each operand as an offset and a base register.

#define LOAD(offset, base) \
	MOVQ (offset+0)(base), R8   \
	MOVQ (offset+8)(base), R9   \
	MOVQ (offset+16)(base), R10 \
	MOVQ (offset+24)(base), R11

#define STORE(offset, base) \
	MOVQ R8, (offset+0)(base)   \
	MOVQ R9, (offset+8)(base)   \
	MOVQ R10, (offset+16)(base) \
	MOVQ R11, (offset+24)(base)

// COMBINE adds or subtracts. If the correction for a carry wraps around again, the second one changes only the lowest limb.
#define COMBINE(first, withCarry, left, leftBase, right, rightBase) \
	LOAD(left, leftBase)                 \
	first     (right+0)(rightBase), R8   \
	withCarry (right+8)(rightBase), R9   \
	withCarry (right+16)(rightBase), R10 \
	withCarry (right+24)(rightBase), R11 \
	SBBQ      AX, AX                     \
	ANDQ      $38, AX                    \
	first     AX, R8                     \
	withCarry $0, R9                     \
	withCarry $0, R10                    \
	withCarry $0, R11                    \
	SBBQ      AX, AX                     \
	ANDQ      $38, AX                    \
	first     AX, R8

#define ADD(left, leftBase, right, rightBase) COMBINE(ADDQ, ADCQ, left, leftBase, right, rightBase)
#define SUBTRACT(left, leftBase, right, rightBase) COMBINE(SUBQ, SBBQ, left, leftBase, right, rightBase)

#define ACCUMULATE_LIMB(factor, low, high) \
	MULXQ factor, AX, BX \
	ADCXQ AX, low        \
	ADOXQ BX, high

// ACCUMULATE_ROW sets r0 to r4 to the sum of r0 to r3 and the product of DX and f0 to f3.
#define ACCUMULATE_ROW(f0, f1, f2, f3, r0, r1, r2, r3, r4) \
	XORQ r4, r4                 \
	ACCUMULATE_LIMB(f0, r0, r1) \
	ACCUMULATE_LIMB(f1, r1, r2) \
	ACCUMULATE_LIMB(f2, r2, r3) \
	ACCUMULATE_LIMB(f3, r3, r4) \
	ADCQ $0, r4

#define MULTIPLY_ROW(limb, right, base, r0, r1, r2, r3, r4) \
	MOVQ limb, DX \
	ACCUMULATE_ROW((right+0)(base), (right+8)(base), (right+16)(base), (right+24)(base), r0, r1, r2, r3, r4)

// MULTIPLY computes the product in R8 to R15, and adds 38 times its upper half to the lower. It then replaces the bits
// from 2^255 on by 19 times their value, which cannot carry.
#define MULTIPLY(left, leftBase, right, rightBase) \
	MOVQ   (left+0)(leftBase), DX                                                \
	MULXQ  (right+0)(rightBase), R8, R9                                          \
	MULXQ  (right+8)(rightBase), AX, R10                                         \
	ADDQ   AX, R9                                                                \
	MULXQ  (right+16)(rightBase), AX, R11                                        \
	ADCQ   AX, R10                                                               \
	MULXQ  (right+24)(rightBase), AX, R12                                        \
	ADCQ   AX, R11                                                               \
	ADCQ   $0, R12                                                               \
	MULTIPLY_ROW((left+8)(leftBase), right, rightBase, R9, R10, R11, R12, R13)   \
	MULTIPLY_ROW((left+16)(leftBase), right, rightBase, R10, R11, R12, R13, R14) \
	MULTIPLY_ROW((left+24)(leftBase), right, rightBase, R11, R12, R13, R14, R15) \
	MOVL   $38, DX                                                               \
	ACCUMULATE_ROW(R12, R13, R14, R15, R8, R9, R10, R11, CX)                     \
	BTRQ   $63, R11                                                              \
	ADCQ   CX, CX                                                                \
	IMUL3Q $19, CX, CX                                                           \
	ADDQ   CX, R8                                                                \
	ADCQ   $0, R9                                                                \
	ADCQ   $0, R10                                                               \
	ADCQ   $0, R11

// Offsets in a packedPoint, in an affinePoint and on the stack. The names are those of RFC 8032, section 5.1.4.
#define SUM_X 0
#define SUM_Y 32
#define SUM_Z 64
#define SUM_T 96
#define POINT_XY2D 64
#define VAR_A 0
#define VAR_B 32
#define VAR_C 64
#define VAR_D 96
#define VAR_E 128
#define VAR_F 160
#define VAR_G 192
#define VAR_H 224

// SELECT points SI to element signBit^flip of the pair at DX.
#define SELECT(flip) \
	MOVQ signBit+16(FP), SI \
	XORQ $flip, SI          \
	SHLQ $5, SI             \
	ADDQ DX, SI

// func addAffinePoint(sum *packedPoint, point *affinePoint, signBit int)
TEXT ·addAffinePoint(SB), NOSPLIT, $256-24
	MOVQ sum+0(FP), DI
	SUBTRACT(SUM_Y, DI, SUM_X, DI)
	STORE(VAR_A, SP)
	ADD(SUM_Y, DI, SUM_X, DI)
	STORE(VAR_B, SP)
	ADD(SUM_Z, DI, SUM_Z, DI)
	STORE(VAR_D, SP)

	MOVQ point+8(FP), SI
	MULTIPLY(SUM_T, DI, POINT_XY2D, SI)
	STORE(VAR_C, SP)
	MOVQ point+8(FP), DX
	SELECT(1)
	MULTIPLY(VAR_A, SP, 0, SI)
	STORE(VAR_A, SP)
	MOVQ point+8(FP), DX
	SELECT(0)
	MULTIPLY(VAR_B, SP, 0, SI)
	STORE(VAR_B, SP)

	// Negating the point negates C, which swaps F and G.
	LEAQ VAR_F(SP), DX
	SELECT(0)
	SUBTRACT(VAR_D, SP, VAR_C, SP)
	STORE(0, SI)
	SELECT(1)
	ADD(VAR_D, SP, VAR_C, SP)
	STORE(0, SI)
	SUBTRACT(VAR_B, SP, VAR_A, SP)
	STORE(VAR_E, SP)
	ADD(VAR_B, SP, VAR_A, SP)
	STORE(VAR_H, SP)

	MULTIPLY(VAR_F, SP, VAR_G, SP)
	STORE(SUM_Z, DI)
	MULTIPLY(VAR_E, SP, VAR_F, SP)
	STORE(SUM_X, DI)
	MULTIPLY(VAR_G, SP, VAR_H, SP)
	STORE(SUM_Y, DI)
	MULTIPLY(VAR_E, SP, VAR_H, SP)
	STORE(SUM_T, DI)
	RET
