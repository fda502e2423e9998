package signature

import (
	"encoding/binary"

	"filippo.io/edwards25519/field"
	"golang.org/x/sys/cpu"
)

var hasVectorInstructions = cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512DQ

const (
	laneCount = 8
	limbBits  = 51
	limbMask  = 1<<limbBits - 1
)

// vectorElement holds one field element in each lane, by limb and then by lane.
type vectorElement [5][laneCount]uint64

//go:noescape
func addVectors(result, left, right *vectorElement)

//go:noescape
func subtractVectors(result, left, right *vectorElement)

//go:noescape
func multiplyVectors(result, left, right *vectorElement)

// setLane stores an encoded element if signMask is 0, and its negation if signMask has all bits set.
func (vector *vectorElement) setLane(lane int, encoded *[32]byte, signMask uint64) {
	// The complement is 2^255-1 minus the element, and twice the modulus is (2^255-1) + (2^255-1) - 36.
	padding := signMask & limbMask
	vector[0][lane] = (binary.LittleEndian.Uint64(encoded[0:])^signMask)&limbMask + padding - signMask&36
	vector[1][lane] = (binary.LittleEndian.Uint64(encoded[6:])>>3^signMask)&limbMask + padding
	vector[2][lane] = (binary.LittleEndian.Uint64(encoded[12:])>>6^signMask)&limbMask + padding
	vector[3][lane] = (binary.LittleEndian.Uint64(encoded[19:])>>1^signMask)&limbMask + padding
	vector[4][lane] = (binary.LittleEndian.Uint64(encoded[24:])>>12^signMask)&limbMask + padding
}

func (vector *vectorElement) getLane(lane int) (element field.Element) {
	var encoded [32]byte
	var limb field.Element
	for index := len(vector) - 1; index >= 0; index-- {
		binary.LittleEndian.PutUint64(encoded[:], vector[index][lane])
		element.Mult32(&element, 1<<25).Mult32(&element, 1<<(limbBits-25)).Add(&element, decodeElement(&limb, &encoded))
	}
	return element
}

// computeVectorSums is computePortableSums for up to laneCount lists at once.
func computeVectorSums(lists []termList, sums []projectivePoint) {
	var x, y, z, t, a, b, c, d, e, f, g, h, yPlusX, yMinusX, xy2d vectorElement
	for lane := range lists {
		y[0][lane], z[0][lane] = 1, 1
	}
	for index := range termCount {
		for lane := range lists {
			added := lists[lane].takeTerm(index)
			yPlusX.setLane(lane, &added.point.yPlusMinusX[added.signBit&1], 0)
			yMinusX.setLane(lane, &added.point.yPlusMinusX[^added.signBit&1], 0)
			xy2d.setLane(lane, &added.point.xy2d, -uint64(added.signBit))
		}
		subtractVectors(&a, &y, &x)
		addVectors(&b, &y, &x)
		addVectors(&d, &z, &z)
		multiplyVectors(&a, &a, &yMinusX)
		multiplyVectors(&b, &b, &yPlusX)
		multiplyVectors(&c, &t, &xy2d)
		subtractVectors(&e, &b, &a)
		addVectors(&h, &b, &a)
		subtractVectors(&f, &d, &c)
		addVectors(&g, &d, &c)
		multiplyVectors(&t, &e, &h)
		multiplyVectors(&x, &e, &f)
		multiplyVectors(&y, &g, &h)
		multiplyVectors(&z, &f, &g)
	}
	for lane := range lists {
		sums[lane] = projectivePoint{x.getLane(lane), y.getLane(lane), z.getLane(lane)}
	}
}
