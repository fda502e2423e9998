package signature

import (
	"filippo.io/edwards25519/field"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
)

const termCount = (scalarBits+baseWindowBits-1)/baseWindowBits + (scalarBits+keyWindowBits-1)/keyWindowBits

// term is a point, negated if signBit is 1.
type term struct {
	point   *affinePoint
	signBit int
}

// termList holds the table entries whose sum one signature must match.
type termList [termCount]term

// projectivePoint is the point (x/z, y/z). The addition formula is complete, so z is never 0.
type projectivePoint struct{ x, y, z field.Element }

// takeTerm returns a term, and starts loading a later one into the CPU cache.
func (terms *termList) takeTerm(index int) term {
	const prefetchDistance = 4
	cpucache.PrefetchValue(terms[min(index+prefetchDistance, termCount-1)].point)
	return terms[index]
}

func decodeElement(element *field.Element, encoded *[32]byte) *field.Element {
	_, _ = element.SetBytes(encoded[:]) // It fails only for another length.
	return element
}

// computeSum uses the addition formula and the variable names of RFC 8032, section 5.1.4, with Z2 = 1.
func (terms *termList) computeSum() projectivePoint {
	var x, y, z, t, a, b, c, d, e, f, g, h, factor field.Element
	y.One()
	z.One()
	for index := range terms {
		added := terms.takeTerm(index)
		difference, sum := &f, &g
		if added.signBit == 1 {
			difference, sum = sum, difference
		}
		a.Multiply(a.Subtract(&y, &x), decodeElement(&factor, &added.point.yPlusMinusX[1-added.signBit]))
		b.Multiply(b.Add(&y, &x), decodeElement(&factor, &added.point.yPlusMinusX[added.signBit]))
		c.Multiply(&t, decodeElement(&factor, &added.point.xy2d))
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
	return projectivePoint{x, y, z}
}

// divideByZ divides x and y of each point by its z, with one field inversion for all (Montgomery's method).
func divideByZ(points []projectivePoint) {
	// products[i] is the product of the z of points[:i].
	products := make([]field.Element, 0, GroupLength)
	var product, inverseZ field.Element
	product.One()
	for i := range points {
		products = append(products, product)
		product.Multiply(&product, &points[i].z)
	}
	inverseProduct := product.Invert(&product)
	for i := len(points) - 1; i >= 0; i-- {
		point := &points[i]
		inverseZ.Multiply(inverseProduct, &products[i])
		inverseProduct.Multiply(inverseProduct, &point.z)
		point.x.Multiply(&point.x, &inverseZ)
		point.y.Multiply(&point.y, &inverseZ)
	}
}

// encodePoint returns the canonical encoding of a point after divideByZ.
func encodePoint(point *projectivePoint) [32]byte {
	encoded := [32]byte(point.y.Bytes())
	encoded[31] |= byte(point.x.IsNegative() << 7)
	return encoded
}
