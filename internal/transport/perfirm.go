package transport

import "quayside.example/ledgerwatch/charter"

// A PerFirm holds one value for each firm, and grows as firms join. Its zero value is ready to use.
type PerFirm[T any] []*T

// Of returns a firm's value, which is zero at first and never moves.
func (p *PerFirm[T]) Of(f charter.Firm) *T {
	for len(*p) <= int(f) {
		*p = append(*p, new(T))
	}
	return (*p)[f]
}

// Clear makes every value zero.
func (p PerFirm[T]) Clear() {
	for _, v := range p {
		*v = *new(T)
	}
}
