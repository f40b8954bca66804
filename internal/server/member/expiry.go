package member

import (
	"errors"
	"maps"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/storage/fetch"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
)

// This file fetches the old versions that a fill has left out. The shard's state says which have expired, and the copy waits for all others.
// There are two things that it cannot say: what a shorter term let expire before the fourth rules, and what was lost before a `recover`.
// Only of those does another server's word count.

// denials are the servers that have said that they cannot go on from one version, each with whether it had all that the shard keeps.
type denials struct {
	at reference.Link
	by map[charter.ID]bool

	// Once nobody has that version, they are searched for older ones. unasked are those that have yet to deny what the search wants now.
	search  *store.OrphanSearch
	unasked []charter.ID
}

func (f *filler) fetchVersions() {
	c := f.m.copy
	want := c.VersionsWant()
	if f.hasVersions = want == nil; f.hasVersions {
		return
	}
	if at := c.NextMissing(); at != f.denied.at {
		f.denied = denials{at: at, by: map[charter.ID]bool{}}
	}
	if f.denied.search != nil {
		f.fetchOrphans()
		return
	}
	from := f.source(false)
	wasWhole := f.isWhole(from.Server)
	f.fetch.Records(from, want, func(reply []byte) {
		take := func(second *store.SecondOpinion) {
			f.tookVersions(from.Server, wasWhole, c.VersionsTake(reply, second))
		}
		if c.SaltsWant() == nil || c.OpenSecondOpinion(reply) == nil { // it has nothing to confirm
			take(nil)
		} else {
			f.askSecondOpinion(f.seconders(from.Firm), take)
		}
	})
}

func (f *filler) tookVersions(from charter.ID, wasWhole bool, err error) {
	c := f.m.copy
	if f.ended(err == nil); !errors.Is(err, store.ErrShort) || c.NextMissing() != f.denied.at {
		return
	}
	if f.denied.by[from] = wasWhole && f.isWhole(from); f.isGone() {
		if f.denied.search = c.SearchOrphans(f.m.Recovered()); f.denied.search == nil {
			f.passOver()
		}
	}
}

func (f *filler) passOver() {
	if f.denied.search = nil; f.m.copy.PassOver(f.m.Recovered()) {
		f.denied, f.turn, f.misses = denials{}, 0, 0
	}
}

// fetchOrphans asks each server that has denied a version for the older ones, until it has no more. A member or home server must answer.
func (f *filler) fetchOrphans() {
	m, d, search := f.m, &f.denied, f.denied.search
	if len(d.unasked) == 0 || search.Want() == nil {
		search.Advance()
		d.unasked = slices.Sorted(maps.Keys(d.by))
	}
	want := search.Want()
	if search.IsOver() {
		f.passOver()
	}
	if want == nil {
		return
	}
	union, id := m.srv.Checker.Charter(), d.unasked[0]
	f.fetch.Records(fetch.Source{Server: id, Firm: union.Member(id).Firm, Wait: m.srv.Peers.Timeout() + bulkWait}, want, func(reply []byte) {
		if m.copy.NextMissing() != d.at { // the copy has been deleted meanwhile
			return
		}
		home := union.Home(m.shard)
		mustAnswer := (m.epoch.Seats.Has(id) || slices.Contains(home[:], id)) && union.Member(id).Standing != charter.Evicted
		switch hasAny, err := search.Take(reply); {
		case hasAny: // the others may have what those name
			d.unasked = append([]charter.ID{id}, slices.DeleteFunc(slices.Sorted(maps.Keys(d.by)), func(other charter.ID) bool { return other == id })...)
		case err != nil && mustAnswer:
			d.unasked, f.notBefore = append(d.unasked[1:], id), m.srv.Now()+retryLast
		default:
			d.unasked = d.unasked[1:]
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
