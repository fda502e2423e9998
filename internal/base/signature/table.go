package signature

import (
	"encoding/binary"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// scalarBits is the length of a reduced scalar plus a bit for the carry of signed digits.
const scalarBits = 254

// affinePoint is the point (x, y) in the form that makes adding it cheapest.
type affinePoint struct {
	// yPlusMinusX holds y+x and y-x, which are swapped in the negated point.
	yPlusMinusX [2][32]byte
	xy2d        [32]byte
}

var identityPoint = affinePoint{yPlusMinusX: [2][32]byte{{1}, {1}}}

// pointTable holds [m * 2^(w * windowBits)]P for each window w and each m from 1 to 2^(windowBits-1).
type pointTable struct {
	windowBits int
	points     []affinePoint
}

func newPointTable(point *edwards25519.Point, windowBits int) *pointTable {
	windowLength := 1 << (windowBits - 1)
	multiples := make([]edwards25519.Point, (scalarBits+windowBits-1)/windowBits*windowLength)
	multiples[0].Set(point)
	for i := 1; i < len(multiples); i++ {
		if i%windowLength == 0 {
			multiples[i].Double(&multiples[i-1])
		} else {
			multiples[i].Add(&multiples[i-1], &multiples[i-i%windowLength])
		}
	}
	return &pointTable{windowBits: windowBits, points: convertToAffine(multiples)}
}

func convertToAffine(points []edwards25519.Point) []affinePoint {
	// The curve constant is d = -121665/121666.
	var one, twoD field.Element
	twoD.Mult32(twoD.Invert(twoD.Mult32(one.One(), 121666)), 2*121665).Negate(&twoD)

	coordinates := make([]projectivePoint, len(points))
	for i := range points {
		x, y, z, _ := points[i].ExtendedCoordinates()
		coordinates[i] = projectivePoint{*x, *y, *z}
	}
	divideByZ(coordinates)
	converted := make([]affinePoint, len(points))
	for i := range coordinates {
		var result field.Element
		x, y := &coordinates[i].x, &coordinates[i].y
		converted[i].yPlusMinusX[0] = [32]byte(result.Add(y, x).Bytes())
		converted[i].yPlusMinusX[1] = [32]byte(result.Subtract(y, x).Bytes())
		converted[i].xy2d = [32]byte(result.Multiply(result.Multiply(x, y), &twoD).Bytes())
	}
	return converted
}

// appendTerms appends a point for each window. Their sum is [scalar]P. scalar is reduced and little-endian.
func (table *pointTable) appendTerms(terms []term, scalar [32]byte) []term {
	var padded [35]byte
	copy(padded[:], scalar[:])
	windowLength, carry := 1<<(table.windowBits-1), 0
	for bit, start := 0, 0; start < len(table.points); bit, start = bit+table.windowBits, start+windowLength {
		digit := int(binary.LittleEndian.Uint32(padded[bit/8:])>>(bit%8))&(2*windowLength-1) + carry
		// A digit above windowLength becomes a negative one and a carry.
		carry = (digit + windowLength - 1) >> table.windowBits
		magnitude, point := min(digit, 2*windowLength-digit), &identityPoint
		if magnitude != 0 {
			point = &table.points[start+magnitude-1]
		}
		terms = append(terms, term{point, carry})
	}
	return terms
}
