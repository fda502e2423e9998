package signature

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"
)

// drawPackedElement prefers the limbs with which an operation carries twice, which random ones never do.
func drawPackedElement(random *rand.Rand) (element packedElement) {
	limbs := []uint64{0, math.MaxUint64, 1, 19, 37, 38, math.MaxInt64, 1 << 63, math.MaxUint64 - 18, math.MaxUint64 - 37, random.Uint64(), random.Uint64()}
	commonLimb := limbs[random.IntN(2)]
	for offset := 0; offset < len(element); offset += 8 {
		limb := commonLimb
		if random.IntN(2) == 0 {
			limb = limbs[random.IntN(len(limbs))]
		}
		binary.LittleEndian.PutUint64(element[offset:], limb)
	}
	return element
}

func drawTableElement(random *rand.Rand) [32]byte {
	element := drawPackedElement(random)
	element[31] &= 0x7f
	return element
}

func (packed *packedPoint) unpack() extendedPoint {
	return extendedPoint{projectivePoint{packed.x.unpack(), packed.y.unpack(), packed.z.unpack()}, packed.t.unpack()}
}

// The formula is a polynomial, so its inputs need not be on the curve.
func TestAssemblyMatchesPortableAddition(t *testing.T) {
	if !hasCarryInstructions {
		t.Skip("the CPU lacks ADX or BMI2")
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 200_000 {
		start := packedPoint{drawPackedElement(random), drawPackedElement(random), drawPackedElement(random), drawPackedElement(random)}
		added := term{&affinePoint{[2][32]byte{drawTableElement(random), drawTableElement(random)}, drawTableElement(random)}, random.IntN(2)}
		expected, sum := start.unpack(), start
		expected.addTerm(added)
		addAffinePoint(&sum, added.point, added.signBit)
		if actual := sum.unpack(); actual.x.Equal(&expected.x)&actual.y.Equal(&expected.y)&actual.z.Equal(&expected.z)&actual.t.Equal(&expected.t) == 0 {
			t.Fatalf("start=%x point=%x signBit=%d: expected %v, actual %v", start, *added.point, added.signBit, expected, actual)
		}
	}
}
