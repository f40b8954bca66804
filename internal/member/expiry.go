package member

import (
	"errors"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/store"
	"quayside.example/ledgerwatch/reference"
)

// This file fetches the old versions that a fill has left out. The shard's state says which have expired, and the copy waits for all others.
// There are two things that it cannot say: what a shorter term let expire before the fourth rules, and what was lost before a `recover`.
// Only of those does another server's word count.

// denials are the servers that have said that they cannot go on from one version, each with whether it had all that the shard keeps.
type denials struct {
	at reference.Link
	by map[charter.ID]bool
}

func (f *filler) fetchVersions() {
	m, c := f.m, f.m.copy
	want := c.VersionsWant()
	if f.hasVersions = want == nil; f.hasVersions {
		return
	}
	if at := c.NextMissing(); at != f.denied.at {
		f.denied = denials{at, map[charter.ID]bool{}}
	}
	from := f.source(false)
	wasWhole := f.isWhole(from.Server)
	f.fetch.Records(from, want, func(reply []byte) {
		err := c.VersionsTake(reply)
		if f.ended(err == nil); !errors.Is(err, store.ErrShort) || c.NextMissing() != f.denied.at {
			return
		}
		if f.denied.by[from.Server] = wasWhole && f.isWhole(from.Server); f.isGone() && c.PassOver(m.Recovered()) {
			f.denied, f.turn, f.misses = denials{}, 0, 0
		}
	})
}

func (f *filler) isWhole(id charter.ID) bool {
	s := f.m.standing
	i := s.placeOf(id)
	return i >= 0 && s.places[i].is(closing.Whole) && s.places[i].isFresh(f.m.srv.Now()) && f.m.epoch.Seats.Has(id)
}

// isGone reports whether the denials show that nobody has the next version. A server that is still filling knows only its own disk.
//
// Attack: a rogue denies that it has a version, so that the last honest copy is deleted. Defence: whole members of two firms must deny it.
// Failing that, every server has had its turn, and each member and home server denies it. If none is whole, so must each that has ever been home.
func (f *filler) isGone() bool {
	m, union := f.m, f.m.srv.Checker.Charter()
	whole := map[charter.Firm]bool{}
	for id, isWhole := range f.denied.by {
		if isWhole {
			whole[union.Member(id).Firm] = true
		}
	}
	if len(whole) >= 2 {
		return true
	}
	mayHaveIt := func(servers [charter.Seats]charter.ID) bool {
		return slices.ContainsFunc(servers[:], func(id charter.ID) bool {
			_, denies := f.denied.by[id]
			return !denies && id != m.srv.Self.Server && union.Member(id).Standing != charter.Evicted
		})
	}
	for version := 0; len(whole) == 0 && version < union.Version(); version++ {
		if mayHaveIt(union.At(version).Home(m.shard)) {
			return false
		}
	}
	return f.misses > 2*missesBeforeFill+f.sources && !mayHaveIt(m.epoch.Seats.Servers()) && !mayHaveIt(union.Home(m.shard))
}
