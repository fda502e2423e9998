package signature

import (
	"filippo.io/edwards25519/field"
	"golang.org/x/sys/cpu"
)

var hasCarryInstructions = cpu.X86.HasADX && cpu.X86.HasBMI2

// packedElement is a little-endian field element that is not reduced, and uses all its bits.
type packedElement [32]byte

// packedPoint is a point in extended coordinates.
type packedPoint struct{ x, y, z, t packedElement }

// addAffinePoint adds point to sum, or subtracts it if signBit is 1. It requires hasCarryInstructions.
//
//go:noescape
func addAffinePoint(sum *packedPoint, point *affinePoint, signBit int)

// decodeWithExcess adds excess times 2^255, which is 19, to the lower 255 bits of encoded.
func decodeWithExcess(encoded *[32]byte, excess byte) (element field.Element) {
	var excessElement field.Element
	element.Add(decodeElement(&element, encoded), decodeElement(&excessElement, &[32]byte{19 * excess}))
	return element
}

func (packed *packedElement) unpack() field.Element {
	return decodeWithExcess((*[32]byte)(packed), packed[31]>>7)
}

// computeSums sets each sum to that of its list, with the fastest instructions that the CPU has.
func computeSums(lists []termList, sums []projectivePoint) {
	for hasVectorInstructions && len(lists) >= laneCount/2 {
		count := min(len(lists), laneCount)
		computeVectorSums(lists[:count], sums)
		lists, sums = lists[count:], sums[count:]
	}
	if !hasCarryInstructions {
		computePortableSums(lists, sums)
		return
	}
	for index := range lists {
		sums[index] = lists[index].computePackedSum()
	}
}

func (terms *termList) computePackedSum() projectivePoint {
	sum := packedPoint{y: packedElement{1}, z: packedElement{1}}
	for index := range terms {
		added := terms.takeTerm(index)
		addAffinePoint(&sum, added.point, added.signBit)
	}
	return projectivePoint{sum.x.unpack(), sum.y.unpack(), sum.z.unpack()}
}
