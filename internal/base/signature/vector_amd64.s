#include "textflag.h"

// Arithmetic modulo 2^255-19 on eight elements at once. A vectorElement is five 64-byte limbs of radix 2^51.
// Inputs of a multiplication must be below 2^52, and every result is below 2^51 + 2^15.
// Only Z16 to Z31 are used, which need no VZEROUPPER.

DATA constants<>+0(SB)/8, $0x7ffffffffffff
DATA constants<>+8(SB)/8, $19
DATA constants<>+16(SB)/8, $0xfffffffffffda
DATA constants<>+24(SB)/8, $0xffffffffffffe
GLOBL constants<>(SB), RODATA|NOPTR, $32

#define LIMB_MASK constants<>+0(SB)
#define NINETEEN constants<>+8(SB)
// The lowest limb of twice the modulus, and each of its other limbs.
#define TWO_P_LOW constants<>+16(SB)
#define TWO_P_HIGH constants<>+24(SB)

#define LOAD_LIMBS(address, r0, r1, r2, r3, r4) \
	VMOVDQU64 0(address), r0   \
	VMOVDQU64 64(address), r1  \
	VMOVDQU64 128(address), r2 \
	VMOVDQU64 192(address), r3 \
	VMOVDQU64 256(address), r4

#define STORE_LIMBS(address) \
	VMOVDQU64 Z16, 0(address)   \
	VMOVDQU64 Z17, 64(address)  \
	VMOVDQU64 Z18, 128(address) \
	VMOVDQU64 Z19, 192(address) \
	VMOVDQU64 Z20, 256(address)

// COMBINE applies an instruction to the limbs in Z16-Z20 and five operands.
#define COMBINE(instruction, o0, o1, o2, o3, o4) \
	instruction o0, Z16, Z16 \
	instruction o1, Z17, Z17 \
	instruction o2, Z18, Z18 \
	instruction o3, Z19, Z19 \
	instruction o4, Z20, Z20

// CARRY_AND_STORE moves the bits above 51 of each of Z16-Z20 to the next limb, using 2^255 = 19.
#define CARRY_AND_STORE(address) \
	VPSRLQ $51, Z16, Z22 \
	VPSRLQ $51, Z17, Z23 \
	VPSRLQ $51, Z18, Z24 \
	VPSRLQ $51, Z19, Z25 \
	VPSRLQ $51, Z20, Z21 \
	VPMULUDQ.BCST NINETEEN, Z21, Z21 \
	VPBROADCASTQ LIMB_MASK, Z31 \
	COMBINE(VPANDQ, Z31, Z31, Z31, Z31, Z31) \
	COMBINE(VPADDQ, Z21, Z22, Z23, Z24, Z25) \
	STORE_LIMBS(address)

// ACCUMULATE_ROW adds one half of the products of Z26-Z30 and the limb at offset(DX) to five registers.
#define ACCUMULATE_ROW(instruction, offset, r0, r1, r2, r3, r4) \
	VMOVDQU64 offset(DX), Z31 \
	instruction Z31, Z26, r0 \
	instruction Z31, Z27, r1 \
	instruction Z31, Z28, r2 \
	instruction Z31, Z29, r3 \
	instruction Z31, Z30, r4

// COMBINE_WITH_SELF clears five registers with VPXORQ, or doubles them with VPADDQ.
#define COMBINE_WITH_SELF(instruction, r0, r1, r2, r3, r4) \
	instruction r0, r0, r0 \
	instruction r1, r1, r1 \
	instruction r2, r2, r2 \
	instruction r3, r3, r3 \
	instruction r4, r4, r4

// func addVectors(result, left, right *vectorElement)
TEXT ·addVectors(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), DI
	MOVQ left+8(FP), SI
	MOVQ right+16(FP), DX
	LOAD_LIMBS(SI, Z16, Z17, Z18, Z19, Z20)
	COMBINE(VPADDQ, 0(DX), 64(DX), 128(DX), 192(DX), 256(DX))
	CARRY_AND_STORE(DI)
	RET

// func subtractVectors(result, left, right *vectorElement)
TEXT ·subtractVectors(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), DI
	MOVQ left+8(FP), SI
	MOVQ right+16(FP), DX
	LOAD_LIMBS(SI, Z16, Z17, Z18, Z19, Z20)
	VPBROADCASTQ TWO_P_LOW, Z30
	VPBROADCASTQ TWO_P_HIGH, Z31
	COMBINE(VPADDQ, Z30, Z31, Z31, Z31, Z31)
	COMBINE(VPSUBQ, 0(DX), 64(DX), 128(DX), 192(DX), 256(DX))
	CARRY_AND_STORE(DI)
	RET

// func multiplyVectors(result, left, right *vectorElement)
TEXT ·multiplyVectors(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), DI
	MOVQ left+8(FP), SI
	MOVQ right+16(FP), DX
	LOAD_LIMBS(SI, Z26, Z27, Z28, Z29, Z30)

	// Z16-Z25 are the ten limbs of the product.
	COMBINE_WITH_SELF(VPXORQ, Z16, Z17, Z18, Z19, Z20)
	COMBINE_WITH_SELF(VPXORQ, Z21, Z22, Z23, Z24, Z25)

	// The high half of a partial product has the weight 2^52, so it counts twice in the next limb.
	ACCUMULATE_ROW(VPMADD52HUQ, 0, Z17, Z18, Z19, Z20, Z21)
	ACCUMULATE_ROW(VPMADD52HUQ, 64, Z18, Z19, Z20, Z21, Z22)
	ACCUMULATE_ROW(VPMADD52HUQ, 128, Z19, Z20, Z21, Z22, Z23)
	ACCUMULATE_ROW(VPMADD52HUQ, 192, Z20, Z21, Z22, Z23, Z24)
	ACCUMULATE_ROW(VPMADD52HUQ, 256, Z21, Z22, Z23, Z24, Z25)
	COMBINE_WITH_SELF(VPADDQ, Z16, Z17, Z18, Z19, Z20)
	COMBINE_WITH_SELF(VPADDQ, Z21, Z22, Z23, Z24, Z25)
	ACCUMULATE_ROW(VPMADD52LUQ, 0, Z16, Z17, Z18, Z19, Z20)
	ACCUMULATE_ROW(VPMADD52LUQ, 64, Z17, Z18, Z19, Z20, Z21)
	ACCUMULATE_ROW(VPMADD52LUQ, 128, Z18, Z19, Z20, Z21, Z22)
	ACCUMULATE_ROW(VPMADD52LUQ, 192, Z19, Z20, Z21, Z22, Z23)
	ACCUMULATE_ROW(VPMADD52LUQ, 256, Z20, Z21, Z22, Z23, Z24)

	// Each limb is below 2^56, so the sum with 19 times another is below 2^60.4.
	VPBROADCASTQ NINETEEN, Z31
	VPMULLQ Z31, Z21, Z21
	VPMULLQ Z31, Z22, Z22
	VPMULLQ Z31, Z23, Z23
	VPMULLQ Z31, Z24, Z24
	VPMULLQ Z31, Z25, Z25
	COMBINE(VPADDQ, Z21, Z22, Z23, Z24, Z25)
	CARRY_AND_STORE(DI)
	RET

// LOAD_TWO_LANES loads the encoded elements of two lanes into the halves of a register.
#define LOAD_TWO_LANES(lowLane, highLane, half, whole) \
	MOVQ         (8*lowLane)(SI), AX  \
	MOVQ         (8*highLane)(SI), BX \
	VMOVDQU64    (AX), half           \
	VINSERTI64X4 $1, (BX), whole, whole

// JOIN_WORDS sets limb to the bits of two words from shift on.
#define JOIN_WORDS(shift, low, high, limb) \
	VPSRLQ $shift, low, limb      \
	VPSLLQ $(64-shift), high, Z30 \
	VPORQ  Z30, limb, limb

// func loadVector(result *vectorElement, elements *[laneCount]*[32]byte, negatedLanes uint8)
TEXT ·loadVector(SB), NOSPLIT, $0-17
	MOVQ  result+0(FP), DI
	MOVQ  elements+8(FP), SI
	KMOVB negatedLanes+16(FP), K1

	// Transpose, so that Z21-Z24 hold the four words of all lanes.
	LOAD_TWO_LANES(0, 2, Y21, Z21)
	LOAD_TWO_LANES(1, 3, Y22, Z22)
	LOAD_TWO_LANES(4, 6, Y23, Z23)
	LOAD_TWO_LANES(5, 7, Y24, Z24)
	VPUNPCKLQDQ Z22, Z21, Z26
	VPUNPCKHQDQ Z22, Z21, Z27
	VPUNPCKLQDQ Z24, Z23, Z28
	VPUNPCKHQDQ Z24, Z23, Z29
	VSHUFI64X2  $0x88, Z28, Z26, Z21
	VSHUFI64X2  $0x88, Z29, Z27, Z22
	VSHUFI64X2  $0xdd, Z28, Z26, Z23
	VSHUFI64X2  $0xdd, Z29, Z27, Z24

	VMOVDQU64 Z21, Z16
	JOIN_WORDS(51, Z21, Z22, Z17)
	JOIN_WORDS(38, Z22, Z23, Z18)
	JOIN_WORDS(25, Z23, Z24, Z19)
	VPSRLQ       $12, Z24, Z20
	VPBROADCASTQ LIMB_MASK, Z31
	COMBINE(VPANDQ, Z31, Z31, Z31, Z31, Z31)

	VPBROADCASTQ TWO_P_LOW, Z30
	VPBROADCASTQ TWO_P_HIGH, Z31
	VPSUBQ       Z16, Z30, K1, Z16
	VPSUBQ       Z17, Z31, K1, Z17
	VPSUBQ       Z18, Z31, K1, Z18
	VPSUBQ       Z19, Z31, K1, Z19
	VPSUBQ       Z20, Z31, K1, Z20
	STORE_LIMBS(DI)
	RET
