package quick

import (
	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// A scalar is written in digits of so many bits, each from -half to half.
const (
	digitBits = 6
	half      = 1 << (digitBits - 1)
	digits    = 253/digitBits + 1
)

// A table holds [(j+1) * 2^(digitBits*i)]P at [i][j].
type table [digits][half]addend

// An addend is a point (x, y) as y+x, y-x and 2dxy.
type addend struct{ plus, minus, product field.Element }

// A sum is a point in extended coordinates.
type sum struct{ x, y, z, t field.Element }

func newTable(p *edwards25519.Point) *table {
	// The curve's d is -121665/121666.
	one := new(field.Element).One()
	twiceD := new(field.Element).Invert(new(field.Element).Mult32(one, 121666))
	twiceD.Negate(twiceD.Mult32(twiceD, 2*121665))

	t, unit := new(table), new(edwards25519.Point).Set(p)
	for i := range t {
		multiple := edwards25519.NewIdentityPoint()
		for j := range t[i] {
			x, y, z, _ := multiple.Add(multiple, unit).ExtendedCoordinates()
			z.Invert(z)
			x.Multiply(x, z)
			y.Multiply(y, z)
			a := &t[i][j]
			a.plus.Add(y, x)
			a.minus.Subtract(y, x)
			a.product.Multiply(x.Multiply(x, y), twiceD)
		}
		unit.Add(multiple, multiple)
	}
	return t
}

// addMultiple adds [scalar]P to total.
func (t *table) addMultiple(total *sum, scalar *edwards25519.Scalar) {
	var b [34]byte
	copy(b[:], scalar.Bytes())
	// Gathering the addends first lets their cache misses overlap.
	var addends [digits]addend
	var signed [digits]int
	carry := 0
	for i := range t {
		at := i * digitBits
		digit := (int(b[at/8])|int(b[at/8+1])<<8)>>(at%8)&(2*half-1) + carry
		carry = (digit + half - 1) >> digitBits
		if signed[i] = digit - carry<<digitBits; signed[i] != 0 {
			addends[i] = t[i][max(signed[i], -signed[i])-1]
		}
	}
	for i, digit := range signed {
		if digit != 0 {
			total.add(&addends[i], digit < 0)
		}
	}
}

// add adds or subtracts a point, by the complete formula of RFC 8032, section 5.1.4.
func (s *sum) add(p *addend, subtract bool) {
	var a, b, c, d, e, f, g, h field.Element
	plus, minus, less, more := &p.plus, &p.minus, &f, &g
	if subtract {
		plus, minus, less, more = minus, plus, more, less
	}
	a.Multiply(a.Subtract(&s.y, &s.x), minus)
	b.Multiply(b.Add(&s.y, &s.x), plus)
	c.Multiply(&s.t, &p.product)
	d.Add(&s.z, &s.z)
	e.Subtract(&b, &a)
	less.Subtract(&d, &c)
	more.Add(&d, &c)
	h.Add(&b, &a)
	s.x.Multiply(&e, &f)
	s.y.Multiply(&g, &h)
	s.t.Multiply(&e, &h)
	s.z.Multiply(&f, &g)
}
