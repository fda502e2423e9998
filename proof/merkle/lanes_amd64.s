//go:build !purego

#include "textflag.h"

// Each 32-bit lane of a register belongs to one message. Z0-Z7 are the working variables of FIPS 180-4, section 6.2.2,
// Z16-Z31 the last 16 words of the message schedule, and Z8-Z11 are temporary. The frame has the previous hash value.

// The operands of VPTERNLOGD.
#define XOR3     $0x96
#define CHOOSE   $0xca
#define MAJORITY $0xe8

// TRANSPOSE_WORDS transposes a 4x4 matrix of words in each quarter of four registers.
#define TRANSPOSE_WORDS(a, b, c, d) \
	VPUNPCKLDQ  b, a, Z8;   \
	VPUNPCKHDQ  b, a, Z9;   \
	VPUNPCKLDQ  d, c, Z10;  \
	VPUNPCKHDQ  d, c, Z11;  \
	VPUNPCKLQDQ Z10, Z8, a; \
	VPUNPCKHQDQ Z10, Z8, b; \
	VPUNPCKLQDQ Z11, Z9, c; \
	VPUNPCKHQDQ Z11, Z9, d

// TRANSPOSE_QUARTERS transposes the 4x4 matrix of the quarters of four registers.
#define TRANSPOSE_QUARTERS(a, b, c, d) \
	VSHUFI32X4 $0x88, b, a, Z8;   \
	VSHUFI32X4 $0xdd, b, a, Z9;   \
	VSHUFI32X4 $0x88, d, c, Z10;  \
	VSHUFI32X4 $0xdd, d, c, Z11;  \
	VSHUFI32X4 $0x88, Z10, Z8, a; \
	VSHUFI32X4 $0x88, Z11, Z9, b; \
	VSHUFI32X4 $0xdd, Z10, Z8, c; \
	VSHUFI32X4 $0xdd, Z11, Z9, d

#define LOAD_BLOCK(lane, w) \
	MOVQ      (8*(lane))(SI), AX; \
	VMOVDQU32 (AX)(DX*1), w;      \
	VPSHUFB   Z15, w, w

#define LOAD_BLOCKS(lane, a, b, c, d) \
	LOAD_BLOCK(lane, a);   \
	LOAD_BLOCK(lane+1, b); \
	LOAD_BLOCK(lane+2, c); \
	LOAD_BLOCK(lane+3, d); \
	TRANSPOSE_WORDS(a, b, c, d)

// ADD_MIX adds to sum the XOR of two rotations of x and of its rotation or shift.
#define ADD_MIX(x, first, second, THIRD, third, sum) \
	VPRORD     first, x, Z8;      \
	VPRORD     second, x, Z9;     \
	THIRD      third, x, Z10;     \
	VPTERNLOGD XOR3, Z10, Z9, Z8; \
	VPADDD     Z8, sum, sum

#define ADD_LOGIC(operation, x, y, z, sum) \
	VMOVDQA32  x, Z11;               \
	VPTERNLOGD operation, z, y, Z11; \
	VPADDD     Z11, sum, sum

#define ROUND(index, w, a, b, c, d, e, f, g, h) \
	VPADDD.BCST (4*(index))(BX), h, h;   \
	VPADDD      w, h, h;                 \
	ADD_LOGIC(CHOOSE, e, f, g, h);       \
	ADD_MIX(e, $6, $11, VPRORD, $25, h); \
	VPADDD      h, d, d;                 \
	ADD_LOGIC(MAJORITY, a, b, c, h);     \
	ADD_MIX(a, $2, $13, VPRORD, $22, h)

#define EIGHT_ROUNDS(index, w0, w1, w2, w3, w4, w5, w6, w7) \
	ROUND(index, w0, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7);   \
	ROUND(index+1, w1, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6); \
	ROUND(index+2, w2, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5); \
	ROUND(index+3, w3, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4); \
	ROUND(index+4, w4, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3); \
	ROUND(index+5, w5, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2); \
	ROUND(index+6, w6, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1); \
	ROUND(index+7, w7, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0)

// SCHEDULE replaces word t with word t+16.
#define SCHEDULE(w, w1, w9, w14) \
	VPADDD w9, w, w;                     \
	ADD_MIX(w1, $7, $18, VPSRLD, $3, w); \
	ADD_MIX(w14, $17, $19, VPSRLD, $10, w)

// FINISH_WORD updates the hash value in the lanes of K1.
#define FINISH_WORD(index, x) \
	VMOVDQU32 (64*index)(SP), Z8; \
	VPADDD    x, Z8, K1, Z8;      \
	VMOVDQU32 Z8, (64*index)(SP); \
	VMOVDQA32 Z8, x

#define INITIALIZE_WORD(index, x) \
	VPBROADCASTD (4*index)(AX), x; \
	VMOVDQU32    x, (64*index)(SP)

#define STORE_HALF(lane, quarter, offset, x) \
	MOVQ          (8*(lane+4*quarter))(DI), AX; \
	VEXTRACTI32X4 $quarter, x, offset(AX)

// STORE_HASHES stores the lanes that equal lane modulo 4.
#define STORE_HASHES(lane, first, second) \
	VPSHUFB Z15, first, first;       \
	VPSHUFB Z15, second, second;     \
	STORE_HALF(lane, 0, 0, first);   \
	STORE_HALF(lane, 0, 16, second); \
	STORE_HALF(lane, 1, 0, first);   \
	STORE_HALF(lane, 1, 16, second); \
	STORE_HALF(lane, 2, 0, first);   \
	STORE_HALF(lane, 2, 16, second); \
	STORE_HALF(lane, 3, 0, first);   \
	STORE_HALF(lane, 3, 16, second)

DATA byteSwap<>+0(SB)/8, $0x0405060700010203
DATA byteSwap<>+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL byteSwap<>(SB), RODATA|NOPTR, $16

// func hashLanes(messages *[laneCount]*byte, lengths *[laneCount]uint32, hashes *[laneCount]*Hash)
TEXT ·hashLanes(SB), 0, $512-24
	MOVQ            messages+0(FP), SI
	MOVQ            lengths+8(FP), AX
	MOVQ            hashes+16(FP), DI
	VMOVDQU32       (AX), Z14
	VBROADCASTI32X4 byteSwap<>(SB), Z15
	LEAQ            ·initialHash(SB), AX
	INITIALIZE_WORD(0, Z0)
	INITIALIZE_WORD(1, Z1)
	INITIALIZE_WORD(2, Z2)
	INITIALIZE_WORD(3, Z3)
	INITIALIZE_WORD(4, Z4)
	INITIALIZE_WORD(5, Z5)
	INITIALIZE_WORD(6, Z6)
	INITIALIZE_WORD(7, Z7)
	XORL            DX, DX

block:
	// K1 has the lanes whose length exceeds the offset in DX.
	VPBROADCASTD DX, Z8
	VPCMPGTD     Z8, Z14, K1
	KORTESTW     K1, K1
	JZ           store
	LOAD_BLOCKS(0, Z16, Z17, Z18, Z19)
	LOAD_BLOCKS(4, Z20, Z21, Z22, Z23)
	LOAD_BLOCKS(8, Z24, Z25, Z26, Z27)
	LOAD_BLOCKS(12, Z28, Z29, Z30, Z31)
	TRANSPOSE_QUARTERS(Z16, Z20, Z24, Z28)
	TRANSPOSE_QUARTERS(Z17, Z21, Z25, Z29)
	TRANSPOSE_QUARTERS(Z18, Z22, Z26, Z30)
	TRANSPOSE_QUARTERS(Z19, Z23, Z27, Z31)
	LEAQ         ·roundConstants(SB), BX
	MOVL         $4, CX

rounds:
	EIGHT_ROUNDS(0, Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23)
	EIGHT_ROUNDS(8, Z24, Z25, Z26, Z27, Z28, Z29, Z30, Z31)
	DECL CX
	JZ   finish
	SCHEDULE(Z16, Z17, Z25, Z30)
	SCHEDULE(Z17, Z18, Z26, Z31)
	SCHEDULE(Z18, Z19, Z27, Z16)
	SCHEDULE(Z19, Z20, Z28, Z17)
	SCHEDULE(Z20, Z21, Z29, Z18)
	SCHEDULE(Z21, Z22, Z30, Z19)
	SCHEDULE(Z22, Z23, Z31, Z20)
	SCHEDULE(Z23, Z24, Z16, Z21)
	SCHEDULE(Z24, Z25, Z17, Z22)
	SCHEDULE(Z25, Z26, Z18, Z23)
	SCHEDULE(Z26, Z27, Z19, Z24)
	SCHEDULE(Z27, Z28, Z20, Z25)
	SCHEDULE(Z28, Z29, Z21, Z26)
	SCHEDULE(Z29, Z30, Z22, Z27)
	SCHEDULE(Z30, Z31, Z23, Z28)
	SCHEDULE(Z31, Z16, Z24, Z29)
	ADDQ $64, BX
	JMP  rounds

finish:
	FINISH_WORD(0, Z0)
	FINISH_WORD(1, Z1)
	FINISH_WORD(2, Z2)
	FINISH_WORD(3, Z3)
	FINISH_WORD(4, Z4)
	FINISH_WORD(5, Z5)
	FINISH_WORD(6, Z6)
	FINISH_WORD(7, Z7)
	ADDL $64, DX
	JMP  block

store:
	TRANSPOSE_WORDS(Z0, Z1, Z2, Z3)
	TRANSPOSE_WORDS(Z4, Z5, Z6, Z7)
	STORE_HASHES(0, Z0, Z4)
	STORE_HASHES(1, Z1, Z5)
	STORE_HASHES(2, Z2, Z6)
	STORE_HASHES(3, Z3, Z7)
	VZEROUPPER
	RET

// func readCPUID(leaf uint32) (eax, ebx, ecx uint32)
TEXT ·readCPUID(SB), NOSPLIT, $0-20
	MOVL leaf+0(FP), AX
	XORL CX, CX
	CPUID
	MOVL AX, eax+8(FP)
	MOVL BX, ebx+12(FP)
	MOVL CX, ecx+16(FP)
	RET

// func readEnabledStates() uint32
TEXT ·readEnabledStates(SB), NOSPLIT, $0-4
	XORL CX, CX
	XGETBV
	MOVL AX, ret+0(FP)
	RET
