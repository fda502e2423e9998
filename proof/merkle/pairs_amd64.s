//go:build !purego

#include "textflag.h"

// Each SHA256RNDS2 waits for the previous one, so the rounds of two messages alternate. X0 is that instruction's implicit operand.
// X1 and X2 have the working variables ABEF and CDGH of the first message, and X3-X6 the last 16 words of its schedule.
// X7-X12 are the same for the second message. X13 is temporary, and X14 reverses the bytes of each word. The frame has the previous hash values.

// ROUNDS runs four rounds on the words w.
#define ROUNDS(index, w, abef, cdgh) \
	VPADDD      (16*(index))(R8), w, X0; \
	SHA256RNDS2 X0, abef, cdgh;          \
	VPSHUFD     $0x0e, X0, X0;           \
	SHA256RNDS2 X0, cdgh, abef

// EXTEND replaces the oldest four words of a schedule, w0, with the next four.
#define EXTEND(w0, w1, w2, w3) \
	SHA256MSG1 w1, w0;          \
	VPALIGNR   $4, w2, w3, X13; \
	VPADDD     X13, w0, w0;     \
	SHA256MSG2 w3, w0

#define LOAD_WORDS(index, message, w) \
	VMOVDQU (16*(index))(message), w; \
	VPSHUFB X14, w, w

#define EARLY_ROUNDS(index, v, w) \
	LOAD_WORDS(index, SI, v); \
	LOAD_WORDS(index, DI, w); \
	ROUNDS(index, v, X1, X2); \
	ROUNDS(index, w, X7, X8)

#define LATE_ROUNDS(index, v0, v1, v2, v3, w0, w1, w2, w3) \
	EXTEND(v0, v1, v2, v3);    \
	EXTEND(w0, w1, w2, w3);    \
	ROUNDS(index, v0, X1, X2); \
	ROUNDS(index, w0, X7, X8)

#define SIXTEEN_LATE_ROUNDS(index) \
	LATE_ROUNDS(index, X3, X4, X5, X6, X9, X10, X11, X12);   \
	LATE_ROUNDS(index+1, X4, X5, X6, X3, X10, X11, X12, X9); \
	LATE_ROUNDS(index+2, X5, X6, X3, X4, X11, X12, X9, X10); \
	LATE_ROUNDS(index+3, X6, X3, X4, X5, X12, X9, X10, X11)

// STORE_HASH does not change abef and cdgh, in which A and C are the highest words.
#define STORE_HASH(abef, cdgh, hash) \
	VPUNPCKHQDQ abef, cdgh, X13; \
	VPUNPCKLQDQ abef, cdgh, X0;  \
	VPSHUFB     X3, X13, X13;    \
	VPSHUFB     X3, X0, X0;      \
	VMOVDQU     X13, (hash);     \
	VMOVDQU     X0, 16(hash)

// func hashPair(longer, shorter []byte, longerHash, shorterHash *Hash)
TEXT ·hashPair(SB), NOSPLIT, $64-64
	MOVQ    longer_base+0(FP), SI
	MOVQ    longer_len+8(FP), CX
	MOVQ    shorter_base+24(FP), DI
	MOVQ    shorter_len+32(FP), DX
	LEAQ    ·roundConstants(SB), R8
	VMOVDQU wordReversal<>(SB), X14

	VMOVDQU     ·initialHash+0(SB), X3
	VMOVDQU     ·initialHash+16(SB), X4
	VPSHUFD     $0x1b, X3, X3
	VPSHUFD     $0x1b, X4, X4
	VPUNPCKHQDQ X3, X4, X1
	VPUNPCKLQDQ X3, X4, X2
	VMOVDQA     X1, X7
	VMOVDQA     X2, X8

block:
	VMOVDQU X1, 0(SP)
	VMOVDQU X2, 16(SP)
	VMOVDQU X7, 32(SP)
	VMOVDQU X8, 48(SP)
	EARLY_ROUNDS(0, X3, X9)
	EARLY_ROUNDS(1, X4, X10)
	EARLY_ROUNDS(2, X5, X11)
	EARLY_ROUNDS(3, X6, X12)
	SIXTEEN_LATE_ROUNDS(4)
	SIXTEEN_LATE_ROUNDS(8)
	SIXTEEN_LATE_ROUNDS(12)
	VPADDD  0(SP), X1, X1
	VPADDD  16(SP), X2, X2
	VPADDD  32(SP), X7, X7
	VPADDD  48(SP), X8, X8
	VMOVDQU byteReversal<>(SB), X3

	// After its end, the shorter message repeats its last block, with an unused result.
	SUBQ $64, DX
	JLT  advanceLonger
	JEQ  finishShorter
	ADDQ $64, DI
	JMP  advanceLonger

finishShorter:
	MOVQ shorterHash+56(FP), AX
	STORE_HASH(X7, X8, AX)

advanceLonger:
	ADDQ $64, SI
	SUBQ $64, CX
	JGT  block
	MOVQ longerHash+48(FP), AX
	STORE_HASH(X1, X2, AX)
	RET

DATA wordReversal<>+0(SB)/8, $0x0405060700010203
DATA wordReversal<>+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL wordReversal<>(SB), RODATA|NOPTR, $16

DATA byteReversal<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA byteReversal<>+8(SB)/8, $0x0001020304050607
GLOBL byteReversal<>(SB), RODATA|NOPTR, $16
