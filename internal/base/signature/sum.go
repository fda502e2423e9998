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

// prefetchDistance additions take about as long as a cache miss.
const prefetchDistance = 6

func (terms *termList) prefetchFirstTerms() {
	for _, first := range terms[:prefetchDistance] {
		cpucache.PrefetchValue(first.point)
	}
}

// takeTerm returns a term, and starts loading a later one into the CPU cache.
func (terms *termList) takeTerm(index int) term {
	cpucache.PrefetchValue(terms[min(index+prefetchDistance, termCount-1)].point)
	return terms[index]
}

func decodeElement(element *field.Element, encoded *[32]byte) *field.Element {
	_, _ = element.SetBytes(encoded[:]) // It fails only for another length.
	return element
}

// extendedPoint also has t = xy/z.
type extendedPoint struct {
	projectivePoint
	t field.Element
}

// addTerm uses the addition formula and the variable names of RFC 8032, section 5.1.4, with Z2 = 1.
func (point *extendedPoint) addTerm(added term) {
	var a, b, c, d, e, f, g, h, factor field.Element
	difference, sum := &f, &g
	if added.signBit == 1 {
		difference, sum = sum, difference
	}
	a.Multiply(a.Subtract(&point.y, &point.x), decodeElement(&factor, &added.point.yPlusMinusX[1-added.signBit]))
	b.Multiply(b.Add(&point.y, &point.x), decodeElement(&factor, &added.point.yPlusMinusX[added.signBit]))
	c.Multiply(&point.t, decodeElement(&factor, &added.point.xy2d))
	d.Add(&point.z, &point.z)
	e.Subtract(&b, &a)
	difference.Subtract(&d, &c)
	sum.Add(&d, &c)
	h.Add(&b, &a)
	point.x.Multiply(&e, &f)
	point.y.Multiply(&g, &h)
	point.t.Multiply(&e, &h)
	point.z.Multiply(&f, &g)
}

func computePortableSums(lists []termList, sums []projectivePoint) {
	for listIndex := range lists {
		var sum extendedPoint
		sum.y.One()
		sum.z.One()
		for index := range termCount {
			sum.addTerm(lists[listIndex].takeTerm(index))
		}
		sums[listIndex] = sum.projectivePoint
	}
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
