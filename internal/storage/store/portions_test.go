package store_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/storage/store"
)

type openPortion struct {
	*store.Portion
	want []byte
}

// Replies come in any order, late, cut short, for another portion, or never. Meanwhile the fill turns, and the taker restarts.
func TestPortionsThatGoWrongCostOnlyTime(t *testing.T) {
	t.Parallel()
	u := newTruth()
	u.put(0, 5000, 20)
	first := u.final(u.last())
	u.put(4900, 5200, 30)
	supplier := u.newServer().follow(u.last())
	for seed := range uint64(3) {
		r, s := rand.New(rand.NewPCG(seed, 0)), u.newServer()
		var open []openPortion
		taken, last := 0, []byte{0}
		s.FillTo(first)
		for step := 0; s.IsFilling(); step++ {
			switch luck := r.IntN(100); {
			case step == 50:
				s.FillTo(supplier.Final())
			case step == 25 && seed == 0:
				s.commit()
				s.crash()
				open = nil
			case luck < 15:
				orPanic(s.FillTake(supplier.Supply(s.FillWant())))
			case luck < 60:
				if p := s.Portion(); p != nil {
					open = append(open, openPortion{p, p.Want()})
				}
			case len(open) > 0:
				i := r.IntN(len(open))
				p, reply := open[i], supplier.Supply(open[i].want)
				if open = append(open[:i], open[i+1:]...); luck < 85 {
					orPanic(p.Take(reply))
					taken++
				} else if luck < 97 {
					_ = p.Take([...][]byte{last, reply[:len(reply)/2], nil}[luck%3]) // one of an earlier round says nothing
				}
				last = reply
			}
		}
		for _, p := range open {
			orPanic(p.Take(supplier.Supply(p.want)))
		}
		if taken < 5 {
			t.Errorf("seed %d: only %d portions were taken", seed, taken)
		}
		s.follow(u.last()).fetch(supplier)
		s.checkHistories(t, 0)
		s.checkNothingLeaks(t)
	}
}

func TestASupplierGivesNoMoreThanAPortionAtOnce(t *testing.T) {
	u := newTruth()
	u.put(0, 1000, 20)
	supplier := u.newServer().follow(u.last())
	whole := append(supplier.Final().Checkpoint.Append([]byte{'W'}), 1, 0, 0) // the root's path, and no link
	if reply := supplier.Supply(whole); string(reply) != "\x01" {
		t.Errorf("the whole shard is wanted, and %d bytes are given", len(reply))
	}
}

func TestAShadowFollowsTheChainInLongStretches(t *testing.T) {
	t.Parallel()
	u := newTruth()
	u.put(0, 3000, 20)
	u.add(time.Hour / 2)
	u.put(2900, 6000, 20)
	supplier := u.newServer().follow(u.last())
	for range 2 { // the second supplier has filled, so its rows are in no order
		supplier.commit()
		s := u.newServer()
		s.FillTo(supplier.Final())
		s.fill(supplier)
		wants := 0
		for want := s.VersionsWant(); want != nil; want = s.VersionsWant() {
			if wants++; !supplier.Shadow().Use(func(c *store.Copy) { orPanic(s.VersionsTake(c.SupplyAtLength(want), store.NoSecondOpinion)) }) {
				t.Fatal("the shadow has missed something")
			}
		}
		if s.checkHistories(t, 0); wants > 3 {
			t.Errorf("it took %d wants", wants)
		}
		supplier = s
	}
}
