package signature

import (
	"math/rand/v2"
	"testing"

	"filippo.io/edwards25519/field"
	"github.com/stretchr/testify/require"
)

func TestVectorArithmeticAtItsLimbBounds(t *testing.T) {
	if !hasVectorInstructions {
		t.Skip("the CPU lacks AVX-512 IFMA")
	}
	const resultBound = 1<<limbBits + 1<<15
	random := rand.New(rand.NewPCG(1, 1))
	drawVector := func(bound uint64) (vector vectorElement) {
		for index := range vector {
			for lane := range laneCount {
				choices := []uint64{bound - 1, 0, limbMask, limbMask - 18, limbMask + 1, random.Uint64N(bound), random.Uint64N(bound), random.Uint64N(bound)}
				vector[index][lane] = choices[random.IntN(lane+1)]
			}
		}
		return vector
	}
	for name, operation := range map[string]struct {
		computeVector  func(result, left, right *vectorElement)
		computeElement func(result, left, right *field.Element) *field.Element
		inputBound     uint64
	}{
		"add":      {addVectors, (*field.Element).Add, resultBound},
		"subtract": {subtractVectors, (*field.Element).Subtract, resultBound},
		"multiply": {multiplyVectors, (*field.Element).Multiply, 1 << 52},
	} {
		for range 2000 {
			left, right, actual := drawVector(operation.inputBound), drawVector(operation.inputBound), vectorElement{}
			operation.computeVector(&actual, &left, &right)
			for lane := range laneCount {
				expected := operation.computeElement(new(field.Element), new(left.getLane(lane)), new(right.getLane(lane)))
				require.Equal(t, 1, expected.Equal(new(actual.getLane(lane))), "%s: lane=%d", name, lane)
				require.Less(t, max(actual[0][lane], actual[1][lane], actual[2][lane], actual[3][lane], actual[4][lane]), uint64(resultBound), name)
			}
		}
	}
}

func TestLanesHoldElementsAndTheirNegations(t *testing.T) {
	one := new(field.Element).One()
	elements := []*field.Element{new(field.Element), one, new(field.Element).Negate(one)}
	var encoded [laneCount]*[32]byte
	for lane := range encoded {
		elements = append(elements, new(field.Element).Square(decodeElement(new(field.Element), (*[32]byte)(hashToScalar([]byte{byte(lane)}).Bytes()))))
		encoded[lane] = (*[32]byte)(elements[lane].Bytes())
	}
	for negatedLanes := range 1 << laneCount {
		var vector vectorElement
		loadVector(&vector, &encoded, uint8(negatedLanes))
		for lane := range laneCount {
			expected := new(field.Element).Select(new(field.Element).Negate(elements[lane]), elements[lane], negatedLanes>>lane&1)
			require.Equal(t, expected.Bytes(), new(vector.getLane(lane)).Bytes())
			for _, limbs := range vector {
				require.Less(t, limbs[lane], uint64(1<<52))
			}
		}
	}
}
