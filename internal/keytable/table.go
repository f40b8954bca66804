package keytable

import (
	"encoding/binary"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// A table holds multiples of one point P, so that any other is a sum of one entry from each row, and
// takes no doubling. A scalar is written in signed digits of so many bits, and row i holds
// [d·2^(i·bits)]P for every positive digit d.
type table struct {
	bits    int
	entries []addend // row by row
}

// A scalar is below 2^253. One more bit takes the last digit's carry.
const scalarBits = 254

func rowsFor(bits int) int { return (scalarBits + bits - 1) / bits }

// An addend is a point (x, y) as y+x, y-x and 2dxy, the form that is quickest to add.
type addend struct{ sum, difference, product field.Element }

// A point is (x/z, y/z), with t = xy/z.
type point struct{ x, y, z, t field.Element }

// twiceD is twice the curve's constant d, which is -121665/121666.
var twiceD = func() *field.Element {
	d := new(field.Element).One()
	d.Invert(d.Mult32(d, 121666))
	return d.Negate(d.Mult32(d, 2*121665))
}()

func newTable(p *edwards25519.Point, bits int) *table {
	width := 1 << (bits - 1)
	points := make([]point, 0, rowsFor(bits)*width)
	for unit := new(edwards25519.Point).Set(p); len(points) < cap(points); {
		multiple := edwards25519.NewIdentityPoint()
		for range width {
			x, y, z, t := multiple.Add(multiple, unit).ExtendedCoordinates()
			points = append(points, point{*x, *y, *z, *t})
		}
		unit.Add(multiple, multiple)
	}
	normalize(points)
	t := &table{bits: bits, entries: make([]addend, len(points))}
	for i := range points {
		p, a := &points[i], &t.entries[i]
		a.sum.Add(&p.y, &p.x)
		a.difference.Subtract(&p.y, &p.x)
		a.product.Multiply(a.product.Multiply(&p.x, &p.y), twiceD)
	}
	return t
}

// pick appends the entries whose sum is a multiple of the table's point. They are seldom in the
// processor's cache, and to copy them all before any is added lets it fetch many at once.
func (t *table) pick(terms []term, scalar *edwards25519.Scalar) []term {
	var b [32 + 4]byte
	copy(b[:], scalar.Bytes())
	width, carry := 1<<(t.bits-1), 0
	for row := range rowsFor(t.bits) {
		at := row * t.bits
		digit := int(binary.LittleEndian.Uint32(b[at/8:])>>(at%8))&(2*width-1) + carry
		carry = (digit + width - 1) >> t.bits
		if digit -= carry << t.bits; digit != 0 {
			terms = append(terms, term{t.entries[row*width+max(digit, -digit)-1], digit < 0})
		}
	}
	return terms
}

// A term is an entry of a table, or its negative.
type term struct {
	addend
	negative bool
}

// setSum adds terms by formula madd-2008-hwcd-3 of Hisil, Wong, Carter and Dawson, "Twisted Edwards
// Curves Revisited". It is complete on this curve: no points are a special case, and z is never 0.
func (p *point) setSum(terms []term) {
	p.x.Zero()
	p.y.One()
	p.z.One()
	p.t.Zero()
	var a, b, c, d, e, f, g, h field.Element
	for i := range terms {
		q := &terms[i]
		sum, difference, less, more := &q.sum, &q.difference, &f, &g
		if q.negative { // negating x swaps the first two, and negates c
			sum, difference, less, more = difference, sum, more, less
		}
		a.Multiply(a.Subtract(&p.y, &p.x), difference)
		b.Multiply(b.Add(&p.y, &p.x), sum)
		c.Multiply(&p.t, &q.product)
		d.Add(&p.z, &p.z)
		e.Subtract(&b, &a)
		h.Add(&b, &a)
		less.Subtract(&d, &c)
		more.Add(&d, &c)
		p.x.Multiply(&e, &f)
		p.y.Multiply(&g, &h)
		p.z.Multiply(&f, &g)
		p.t.Multiply(&e, &h)
	}
}

// normalize divides each point's x and y by its z, with one inversion for all (Montgomery's trick).
// It spoils z and t.
func normalize(points []point) {
	var product, inverse field.Element
	product.One()
	for i := range points {
		points[i].t = product // of the z before this one
		product.Multiply(&product, &points[i].z)
	}
	product.Invert(&product)
	for i := len(points) - 1; i >= 0; i-- {
		p := &points[i]
		inverse.Multiply(&product, &p.t)
		product.Multiply(&product, &p.z)
		p.x.Multiply(&p.x, &inverse)
		p.y.Multiply(&p.y, &inverse)
	}
}

// encoding returns the canonical encoding of a normalized point.
func (p *point) encoding() [32]byte {
	b := [32]byte(p.y.Bytes())
	b[31] |= byte(p.x.IsNegative() << 7)
	return b
}
