package server

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/storage/store"
)

// warmers have other goroutines read the pages of exports and long listings from the device, before the server's goroutine walks them.
// That takes half as much processor time again, so it is done only while walks have lately been slow.
type warmers struct {
	running int
	until   time.Duration
}

// isPage reports whether an ask is for many keys of one shard.
func (a *claimsAsk) isPage() bool {
	return len(a.Parts) == 1 && !a.Query.Changes && a.Parts[0].Advances && a.Parts[0].Lines >= fewestWarmed
}

// noteWalk learns from a walk that found so many lines, and took so long, whether pages must be warmed.
func (w *warmers) noteWalk(lines int, took, now time.Duration) {
	if took > time.Duration(max(lines, fewestWarmed))*slowLine {
		w.until = now + warmFor
	}
}

// isWarm reports whether an ask may be walked. One that has waited long is walked cold, and so cut short, before its client gives it up.
func (r *readers) isWarm(a *claimsAsk) bool {
	return a.warmth == warmed || r.n.setup.Now()-a.at > mostWarming
}

// A warmth is how far an ask has got with the device.
type warmth uint8

const (
	warmed warmth = iota // or in no need of it
	cold
	warming
)

// warm begins as many warmings as there is room for. The next is that of the firm which has the fewest under way.
func (r *readers) warm() {
	for r.warmers.running < warmingsAtOnce {
		var next *claimsAsk
		fewest := warmingsAtOnce
		for _, q := range r.firms {
			i := slices.IndexFunc(q.asks, func(a *claimsAsk) bool { return a.warmth == cold && len(a.ready) > 0 })
			if i >= 0 && q.warming < fewest {
				next, fewest = q.asks[i], q.warming
			}
		}
		if next == nil {
			return
		}
		r.beginWarming(next, &next.ready[0])
	}
}

func (r *readers) beginWarming(a *claimsAsk, p *frame.Part) {
	a.warmth = warmed
	if !r.isAllowed(a) || r.decline(a, p, r.n.shared.Latest()).Why != 0 {
		return
	}
	w := r.n.store.Copy(p.Shard).BeginWarming(store.Walk{Query: &a.Query, Detail: p.Detail, Start: p.Start, Lines: p.Lines, Bytes: p.Bytes})
	if w == nil {
		return
	}
	a.warmth = warming
	a.of.warming++
	r.warmers.running++
	r.read(a, w)
}

func (r *readers) read(a *claimsAsk, w *store.Warming) {
	r.n.setup.Go(loop.Disk, func() func() {
		w.Read()
		return func() {
			if w.GoOn() {
				r.read(a, w)
				return
			}
			a.warmth = warmed
			a.of.warming--
			r.warmers.running--
		}
	})
}
