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

// loadVector decodes an element for each lane, and negates those whose bit is set in negatedLanes. The limbs are below 2^52.
//
//go:noescape
func loadVector(result *vectorElement, elements *[laneCount]*[32]byte, negatedLanes uint8)

func (vector *vectorElement) getLane(lane int) field.Element {
	limb1 := vector[1][lane] + vector[0][lane]>>limbBits
	limb2 := vector[2][lane] + limb1>>limbBits
	limb3 := vector[3][lane] + limb2>>limbBits
	limb4 := vector[4][lane] + limb3>>limbBits
	var encoded [32]byte
	binary.LittleEndian.PutUint64(encoded[0:], vector[0][lane]&limbMask|limb1<<51)
	binary.LittleEndian.PutUint64(encoded[8:], limb1&limbMask>>13|limb2<<38)
	binary.LittleEndian.PutUint64(encoded[16:], limb2&limbMask>>26|limb3<<25)
	binary.LittleEndian.PutUint64(encoded[24:], limb3&limbMask>>39|limb4<<12)
	return decodeWithExcess(&encoded, byte(limb4>>limbBits))
}

// computeVectorSums is computePortableSums for up to laneCount lists at once.
func computeVectorSums(lists []termList, sums []projectivePoint) {
	var x, y, z, t, a, b, c, d, e, f, g, h, yPlusX, yMinusX, xy2d vectorElement
	var entries [3][laneCount]*[32]byte
	for lane := range lists {
		y[0][lane], z[0][lane] = 1, 1
	}
	for index := range termCount {
		var signBits uint8
		for lane := range laneCount {
			added := lists[min(lane, len(lists)-1)].takeTerm(index)
			entries[0][lane], entries[1][lane] = &added.point.yPlusMinusX[added.signBit&1], &added.point.yPlusMinusX[^added.signBit&1]
			entries[2][lane] = &added.point.xy2d
			signBits |= uint8(added.signBit) << lane
		}
		loadVector(&yPlusX, &entries[0], 0)
		loadVector(&yMinusX, &entries[1], 0)
		loadVector(&xy2d, &entries[2], signBits)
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
