package signature

import (
	"encoding/binary"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// scalarBits is the length of a reduced scalar plus a bit for the carry of signed digits.
const scalarBits = 254

// affinePoint is the point (x, y) in the form that makes adding it cheapest.
type affinePoint struct{ yPlusX, yMinusX, xy2d field.Element }

// pointTable holds [m * 2^(w * windowBits)]P for each window w and each m from 1 to 2^(windowBits-1).
type pointTable struct {
	windowBits int
	points     []affinePoint
}

type term struct {
	point      affinePoint
	isNegative bool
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

// convertToAffine shares one field inversion among all points (Montgomery's method).
func convertToAffine(points []edwards25519.Point) []affinePoint {
	// The curve constant is d = -121665/121666.
	var one, twoD field.Element
	twoD.Mult32(twoD.Invert(twoD.Mult32(one.One(), 121666)), 2*121665).Negate(&twoD)

	// products[i] is the product of the Z coordinates of points[:i].
	products := make([]field.Element, len(points)+1)
	products[0].One()
	for i := range points {
		_, _, z, _ := points[i].ExtendedCoordinates()
		products[i+1].Multiply(&products[i], z)
	}
	converted := make([]affinePoint, len(points))
	var inverseProduct, inverseZ field.Element
	inverseProduct.Invert(&products[len(points)])
	for i := len(points) - 1; i >= 0; i-- {
		x, y, z, _ := points[i].ExtendedCoordinates()
		inverseZ.Multiply(&inverseProduct, &products[i])
		inverseProduct.Multiply(&inverseProduct, z)
		x.Multiply(x, &inverseZ)
		y.Multiply(y, &inverseZ)
		converted[i].yPlusX.Add(y, x)
		converted[i].yMinusX.Subtract(y, x)
		converted[i].xy2d.Multiply(x.Multiply(x, y), &twoD)
	}
	return converted
}

// appendTerms appends points whose sum is [scalar]P. scalar is reduced and little-endian.
func (table *pointTable) appendTerms(terms []term, scalar [32]byte) []term {
	var padded [33]byte
	copy(padded[:], scalar[:])
	windowLength, carry := 1<<(table.windowBits-1), 0
	for bit, start := 0, 0; start < len(table.points); bit, start = bit+table.windowBits, start+windowLength {
		digit := int(binary.LittleEndian.Uint16(padded[bit/8:])>>(bit%8))&(2*windowLength-1) + carry
		// A digit above windowLength becomes a negative one and a carry.
		if carry = 0; digit > windowLength {
			digit, carry = 2*windowLength-digit, 1
		}
		if digit != 0 {
			terms = append(terms, term{table.points[start+digit-1], carry == 1})
		}
	}
	return terms
}

// encodeSum returns the canonical encoding of the sum of terms. It uses the complete addition formula and
// the variable names of RFC 8032, section 5.1.4, with Z2 = 1.
func encodeSum(terms []term) [32]byte {
	var x, y, z, t, a, b, c, d, e, f, g, h field.Element
	y.One()
	z.One()
	for i := range terms {
		point := &terms[i].point
		yMinusX, yPlusX, difference, sum := &point.yMinusX, &point.yPlusX, &f, &g
		if terms[i].isNegative {
			yMinusX, yPlusX, difference, sum = yPlusX, yMinusX, sum, difference
		}
		a.Multiply(a.Subtract(&y, &x), yMinusX)
		b.Multiply(b.Add(&y, &x), yPlusX)
		c.Multiply(&t, &point.xy2d)
		d.Add(&z, &z)
		e.Subtract(&b, &a)
		difference.Subtract(&d, &c)
		sum.Add(&d, &c)
		h.Add(&b, &a)
		x.Multiply(&e, &f)
		y.Multiply(&g, &h)
		t.Multiply(&e, &h)
		z.Multiply(&f, &g)
	}
	z.Invert(&z)
	encoded := [32]byte(y.Multiply(&y, &z).Bytes())
	encoded[31] |= byte(x.Multiply(&x, &z).IsNegative() << 7)
	return encoded
}
