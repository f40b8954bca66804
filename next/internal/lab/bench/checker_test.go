package bench

import (
	"bytes"
	"compress/flate"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"quayside.example/ledgerwatch/next/client"
)

// A script plays answers to a checker. Key 0 starts with a value at revision 5.
type script struct {
	*checker
	first []byte
}

type pending struct {
	*checker
	call
	value []byte
}

func (s script) start(k kind, key uint64) pending {
	began, op := s.begin(k, key)
	return pending{s.checker, began, op.Value}
}

func (p pending) wrote(from, to uint64) []byte {
	p.finish(p.call, &client.Result{Found: from != 0, Revision: from, Index: to}, nil, nil)
	return p.value
}

func (p pending) lostTo(revision uint64) []byte {
	p.finish(p.call, &client.Result{Conflict: true, Found: revision != 0, Revision: revision, Index: 99}, nil, nil)
	return p.value
}

func (p pending) failed(err error) []byte {
	p.finish(p.call, nil, err, nil)
	return p.value
}

func (p pending) read(value []byte, revision uint64) {
	p.finish(p.call, &client.Result{Found: revision != 0, Value: value, Revision: revision, Index: 99}, nil, nil)
}

func TestChecker(t *testing.T) {
	for name, c := range map[string]struct {
		right bool
		play  func(s script)
	}{
		"a read that overlaps a write": {true, func(s script) { r := s.start(get, 0); s.start(put, 0).wrote(5, 6); r.read(s.first, 5) }},
		"a read ahead of the answer":   {true, func(s script) { w := s.start(put, 0); s.start(get, 0).read(w.value, 6); w.wrote(5, 6) }},
		"a swap that loses a race":     {true, func(s script) { w := s.start(swap, 0); s.start(swap, 0).wrote(5, 6); w.lostTo(6) }},
		"an unknown write that counts": {true, func(s script) { s.start(put, 0).failed(client.ErrUnknown); s.start(put, 0).wrote(7, 8) }},

		"a stale read":            {false, func(s script) { s.start(put, 0).wrote(5, 6); s.start(get, 0).read(s.first, 5) }},
		"a read behind a read":    {false, func(s script) { s.start(get, 0).read(s.start(put, 0).value, 6); s.start(get, 0).read(s.first, 5) }},
		"a false absence":         {false, func(s script) { s.start(get, 0).read(nil, 0) }},
		"a changed last byte":     {false, func(s script) { s.first[len(s.first)-1]++; s.start(get, 0).read(s.first, 5) }},
		"a short value":           {false, func(s script) { s.start(get, 0).read(s.first[:20], 5) }},
		"another key's value":     {false, func(s script) { s.start(get, 0).read(s.start(insert, 1).wrote(0, 6), 6) }},
		"an old value made new":   {false, func(s script) { s.start(get, 0).read(s.first, 6) }},
		"an early wrong revision": {false, func(s script) { w := s.start(put, 0); s.start(get, 0).read(w.value, 7); w.wrote(5, 6) }},
		"a refused write read":    {false, func(s script) { s.start(get, 0).read(s.start(put, 0).failed(client.ErrRefused), 6) }},
		"a lost swap read": {false, func(s script) {
			w := s.start(swap, 0)
			s.start(put, 0).wrote(5, 6)
			s.start(get, 0).read(w.lostTo(6), 7)
		}},
		"a conflict for nothing":  {false, func(s script) { s.start(swap, 0).lostTo(5) }},
		"a condition ignored":     {false, func(s script) { w := s.start(swap, 0); s.start(put, 0).wrote(5, 6); w.wrote(6, 7) }},
		"two swaps that win":      {false, func(s script) { w := s.start(swap, 0); s.start(swap, 0).wrote(5, 6); w.wrote(5, 7) }},
		"an insert applied twice": {false, func(s script) { s.start(insert, 1).lostTo(6) }},
		"two inserts that win":    {false, func(s script) { w := s.start(insert, 1); s.start(insert, 1).wrote(0, 6); w.wrote(0, 7) }},
		"a write from nowhere":    {false, func(s script) { s.start(put, 0).wrote(7, 8) }},
	} {
		s := script{checker: newChecker(records{salt: 1, meanSize: 100}, 10)}
		s.first = s.start(insert, 0).wrote(0, 5)
		c.play(s)
		if s.checkChains(); (s.wrong == 0) != c.right {
			t.Errorf("%s: found %d wrong: %v", name, s.wrong, s.examples)
		}
	}
}

func TestABlindCheckerStillOrdersPuts(t *testing.T) {
	for name, c := range map[string]struct {
		right bool
		play  func(s script)
	}{
		"puts that overlap":      {true, func(s script) { w := s.start(put, 0); s.start(put, 0).wrote(0, 7); w.wrote(0, 6) }},
		"a put back in time":     {false, func(s script) { s.start(put, 0).wrote(0, 7); s.start(put, 0).wrote(0, 6) }},
		"one revision for two":   {false, func(s script) { w := s.start(put, 0); s.start(put, 0).wrote(0, 6); w.wrote(0, 6) }},
		"a swap that missed one": {false, func(s script) { w := s.start(swap, 0); s.start(put, 0).wrote(0, 6); w.wrote(5, 7) }},
	} {
		s := script{checker: newChecker(records{salt: 1, meanSize: 100}, 10)}
		s.blind = true
		s.start(insert, 0).wrote(0, 5)
		c.play(s)
		if s.checkChains(); (s.wrong == 0) != c.right {
			t.Errorf("%s: found %d wrong: %v", name, s.wrong, s.examples)
		}
	}
}

func TestSweepFindsTheKnee(t *testing.T) {
	for _, first := range []int{1000, 40_000, 900_000} {
		const knee = 52_000
		best, err := Sweep(first, func(rate int) (*Report, error) {
			r := &Report{Rate: rate, OpsPerSecond: float64(rate)}
			if rate > knee {
				r.WriteP99 = 51
			}
			return r, nil
		})
		if err != nil || best.Rate > knee || best.Rate < knee*94/100 {
			t.Errorf("from %d: %+v, %v", first, best, err)
		}
	}
}

func TestWorkloadIsAsDefined(t *testing.T) {
	const n, keys = 200_000, 1000
	near := func(what string, got, want float64) {
		if math.Abs(got/want-1) > 0.05 {
			t.Errorf("%s is %g, and should be near %g", what, got, want)
		}
	}
	rng, popular := rand.New(rand.NewPCG(1, 2)), popularity(keys, false)
	var kinds [4]float64
	var drawn [keys]float64
	for range n {
		kinds[PeakMix.draw(rng)]++
		drawn[popular(rng)]++
	}
	for k, percent := range []float64{79, 11, 5, 5} {
		near("a share of the mix", 100*kinds[k]/n, percent)
	}
	near("the first key's lead over the tenth", drawn[0]/drawn[9], math.Pow(10, 0.99))

	r := records{salt: 1, meanSize: DefaultValueSize}
	var plain, packed bytes.Buffer
	for i := range uint64(keys) {
		plain.Write(r.value(nil, i%7, i))
	}
	near("the mean value", float64(plain.Len())/keys, DefaultValueSize)
	w, _ := flate.NewWriter(&packed, flate.BestCompression)
	_, _ = w.Write(plain.Bytes())
	_ = w.Close()
	near("what compression leaves", float64(packed.Len()), float64(plain.Len()))
}

func TestARefusalCountsAsSlow(t *testing.T) {
	o := newOutcomes(time.Now(), time.Second)
	o.count(request{kind: get}, nil, client.ErrRefused)
	if d := o.all; d.failed != 1 || d.done != 0 || percentileMillis(d.reads, 99) < 1000 {
		t.Errorf("%d failed, %d done, in %v ms", d.failed, d.done, percentileMillis(d.reads, 99))
	}
}

func TestMeterSurvivesARestart(t *testing.T) {
	m := &meter{latest: map[string]client.ServerStatus{}}
	for _, used := range []uint64{100, 130, 0, 5, 15} {
		m.add(client.Status{Servers: []client.ServerStatus{{Name: "s1", Reachable: used > 0, CPU: time.Duration(used), Sent: client.Traffic{Data: used}}}})
	}
	if m.cpu != 45 || m.sent.Data != 45 {
		t.Errorf("counted %v and %+v", m.cpu, m.sent)
	}
}

// BenchmarkGenerator measures what the load costs, apart from the client.
func BenchmarkGenerator(b *testing.B) {
	c := newChecker(records{salt: 1, meanSize: DefaultValueSize}, 1<<30)
	rng, popular := rand.New(rand.NewPCG(1, 2)), popularity(DefaultKeys, false)
	results, scratch := make([]client.Result, DefaultKeys), make([]byte, 2*DefaultValueSize)
	for revision := uint64(1); b.Loop(); revision++ {
		key := popular(rng)
		began, op := c.begin(min(PeakMix.draw(rng), 1)*put, key)
		r := &results[key]
		r.Index = revision
		if c.finish(began, r, nil, scratch); began.kind == put {
			*r = client.Result{Found: true, Value: op.Value, Revision: revision}
		}
	}
	if c.wrong > 0 {
		b.Fatal(c.examples)
	}
}

func TestAShiftingLoadKeepsItsMeanSizeAndMovesItsHottestKey(t *testing.T) {
	const draws, mean, keys = 100_000, 1024, 1 << 30
	r, total, smallest, largest := records{salt: 1, meanSize: mean, spread: true}, 0, mean, mean
	for write := range uint64(draws) {
		size := len(r.value(nil, 7, write))
		total, smallest, largest = total+size, min(smallest, size), max(largest, size)
	}
	if got := total / draws; got < mean*98/100 || got > mean*102/100 || smallest > mean/8 || largest < 3*mean || largest > 4*mean {
		t.Errorf("sizes are from %d to %d, and %d on average", smallest, largest, got)
	}
	if first := r.shift(0, 0, keys); first != r.shift(0, shiftEvery-1, keys) || first == r.shift(0, shiftEvery, keys) {
		t.Error("the hottest key does not move when it should")
	}
}
