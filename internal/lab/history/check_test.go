package history

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"quayside.example/ledgerwatch/client"
)

func TestCheck(t *testing.T) {
	get := func(value string, revision uint64) Operation {
		return Operation{Kind: client.Get, Value: value, Outcome: Answered, Found: revision != 0, Revision: revision}
	}
	put := func(value string, from, to uint64) Operation {
		return Operation{Kind: client.Put, Value: value, Outcome: Answered, Found: from != 0, Revision: from, Index: to}
	}
	del := func(from, to uint64) Operation {
		o := put("", from, to)
		o.Kind = client.Delete
		return o
	}
	expecting := func(revision uint64, o Operation) Operation { o.If, o.Expect = true, revision; return o }
	conflict := func(o Operation) Operation { o.Conflict = true; return o }
	overlapping := func(o Operation) Operation { o.Call = -15; return o }
	lost := func(value string) Operation { return Operation{Kind: client.Put, Value: value, Outcome: Unknown} }
	lostDelete := Operation{Kind: client.Delete, Outcome: Unknown}
	refused := Operation{Kind: client.Put, Value: "b", Outcome: Refused}
	a := put("a", 0, 3)

	for _, c := range []struct {
		name       string
		ok         bool
		operations []Operation
	}{
		{"every kind", true, []Operation{get("", 0), expecting(0, a), get("a", 3), conflict(expecting(0, put("b", 3, 4))), expecting(3, del(3, 5)), del(0, 6), put("c", 0, 7)}},
		{"a read during a write", true, []Operation{a, put("b", 3, 4), overlapping(get("a", 3))}},
		{"a stale read", false, []Operation{a, put("b", 3, 4), get("a", 3)}},
		{"a false absence", false, []Operation{a, get("", 0)}},
		{"a wrong value", false, []Operation{a, get("b", 3)}},
		{"a wrong revision", false, []Operation{a, get("a", 4)}},
		{"two swaps that both win", false, []Operation{a, expecting(3, put("b", 3, 4)), overlapping(expecting(3, put("c", 3, 5)))}},
		{"a swap that ignores its condition", false, []Operation{a, expecting(2, put("b", 3, 4))}},
		{"a conflict without cause", false, []Operation{a, conflict(expecting(3, put("b", 3, 4)))}},
		{"a revision that falls across a delete", false, []Operation{a, del(3, 6), put("b", 0, 5)}},
		{"a refused write that is read", false, []Operation{a, refused, get("b", 4)}},
		{"a lost write that never happens", true, []Operation{a, lost("b"), get("a", 3)}},
		{"a lost write that happens late", true, []Operation{a, lost("b"), put("c", 3, 4), get("b", 6)}},
		{"a lost write known only by its revision", true, []Operation{a, lost("b"), put("c", 5, 6)}},
		{"a lost write that happens twice", false, []Operation{a, lost("b"), get("b", 4), put("c", 4, 5), get("b", 6)}},
		{"a lost write that is undone", false, []Operation{a, lost("b"), get("b", 4), get("a", 3)}},
		{"a lost write with two revisions", false, []Operation{a, lost("b"), get("b", 4), get("b", 5)}},
		{"a lost swap that could not hold", false, []Operation{a, expecting(2, lost("b")), get("b", 4)}},
		{"a lost delete that lets a lost create hold", true, []Operation{a, expecting(0, lost("b")), lostDelete, get("b", 6)}},
		{"keys that are still absent", true, []Operation{expecting(stillAbsent, a), del(3, 5), del(0, 6), conflict(expecting(stillAbsent, put("b", 0, 7))), expecting(stillAbsent+5, put("c", 0, 8))}},
		{"a late create that undoes a delete", false, []Operation{a, del(3, 5), expecting(stillAbsent, put("b", 0, 6))}},
		{"a conflict for a key that is still absent", false, []Operation{a, del(3, 5), conflict(expecting(stillAbsent+5, put("b", 0, 6)))}},
		{"a delete that finds nothing and moves no clock", true, []Operation{a, del(3, 5), del(0, 5)}},
		{"a delete that finds nothing, answered again after a put", true, []Operation{a, overlapping(del(0, 3)), get("a", 3)}},
		{"a delete that finds nothing, called after a put", false, []Operation{a, del(0, 3)}},
		{"a delete that finds nothing, by a clock that has gone back", false, []Operation{a, del(3, 5), del(0, 4)}},
		{"a put below the clock of a delete that found nothing", false, []Operation{del(0, 5), a}},
		{"a put at the clock of a delete that found nothing", false, []Operation{del(0, 3), a}},
		{"two deletes that find nothing, by a clock that has gone back", false, []Operation{del(0, 5), del(0, 4)}},
		{"a conflict by a clock that has gone back", false, []Operation{a, conflict(expecting(0, put("b", 3, 2)))}},
		{"the tombstone of a key that was never written", true, []Operation{expecting(stillAbsent, del(0, 2)), expecting(stillAbsent+2, a)}},
		{"such a tombstone of unknown outcome", true, []Operation{expecting(stillAbsent, lostDelete), expecting(stillAbsent+2, a)}},
		{"such a tombstone that is lost", false, []Operation{expecting(stillAbsent, del(0, 2)), expecting(stillAbsent, a)}},
		{"a delete that repeats a revision", false, []Operation{a, del(3, 3)}},
		{"a lost delete", true, []Operation{a, lostDelete, get("", 0)}},
	} {
		t.Run(c.name, func(t *testing.T) {
			var clock uint64
			for i := range c.operations {
				o := &c.operations[i]
				if clock = max(clock, o.Index, o.Revision); o.Kind == client.Get && o.Call < 0 { // it may have come before the last write
					o.Index = o.Revision
				} else if o.Kind == client.Get {
					o.Index = clock
				} else if o.Outcome == Unknown {
					clock++
				}
				o.Return = time.Duration(20*i + 10)
				o.Call += o.Return - 10
			}
			dir := t.TempDir()
			err := History{c.operations, []Note{{5, "a fault"}}}.Check(dir, time.Minute)
			if c.ok && err != nil || !c.ok && !errors.Is(err, ErrNotLinearizable) {
				t.Fatalf("got %v", err)
			}
			for _, name := range []string{"history.json", "history.html"} {
				if _, err := os.Stat(filepath.Join(dir, name)); (err == nil) == c.ok {
					t.Errorf("%s should exist after a failure, and only then: %v", name, err)
				}
			}
		})
	}
}

func TestAGetIsTrueAtTheRevisionThatItGives(t *testing.T) {
	for at, isTrue := range map[uint64]bool{2: false, 3: true, 4: true, 5: false, 6: false} {
		h := History{Operations: []Operation{
			{Kind: client.Put, Value: "a", Outcome: Answered, Index: 3, Return: 1},
			{Kind: client.Get, Value: "a", Outcome: Answered, Found: true, Revision: 3, Index: at, Direct: true, Call: 2, Return: 3},
			{Kind: client.Put, Value: "b", Outcome: Answered, Found: true, Revision: 3, Index: 5, Call: 2, Return: 3},
		}}
		if searched, ordered := h.Check(t.TempDir(), time.Minute), h.CheckInOrder(); (searched == nil) != isTrue || (ordered == nil) != isTrue {
			t.Errorf("at %d the verdicts are %v and %v", at, searched, ordered)
		}
	}
}

// However many answers are lost, a correct store's history must pass.
func TestManyUnknownWrites(t *testing.T) {
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var h History
		var value string
		var revision, shown uint64
		for now := 1; now < 300; now++ {
			o := Operation{Call: time.Duration(now - rng.IntN(3)), Return: time.Duration(now + rng.IntN(3)), Outcome: Answered,
				Kind: []client.Kind{client.Get, client.Put, client.Put, client.Delete}[rng.IntN(4)]}
			answer := Operation{Found: revision != 0, Revision: revision, Index: uint64(now)}
			if o.Kind == client.Get {
				o.Value = value
			} else {
				if o.Kind == client.Put {
					o.Value = fmt.Sprint(now)
				}
				if o.If = rng.IntN(2) == 0; o.If {
					o.Expect = shown * rng.Uint64N(2)
				}
				if rng.IntN(8) == 0 {
					o.Outcome = Unknown
					o.Call -= time.Duration(rng.IntN(20))
				}
				if answer.Conflict = o.If && o.Expect != revision; !answer.Conflict && (o.Outcome == Answered || rng.IntN(2) == 0) {
					if value, revision = o.Value, answer.Index; o.Kind == client.Delete {
						revision = 0
					}
				}
			}
			if o.Outcome == Answered {
				o.Conflict, o.Found, o.Revision, o.Index = answer.Conflict, answer.Found, answer.Revision, answer.Index
				shown = []uint64{o.Revision, revision}[rng.IntN(2)]
			}
			h.Operations = append(h.Operations, o)
		}
		if err := h.Check(t.TempDir(), time.Minute); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}
