package member

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage/fetch"
)

// mostPortions is how many a filler fetches beside its own fetch.
const mostPortions = 7

// portions keep the taker and both suppliers of a fill busy at once: see [store.Portion]. The fill never waits for them,
// so a supplier that fails one is simply asked for no more.
type portions struct {
	fetchers []*fetch.Fetcher
	barred   []charter.ID
	turn     int
}

// fetchPortions follows each step that has left a fill's own fetch under way.
func (f *filler) fetchPortions() {
	m, p := f.m, &f.portions
	for m.srv.Fetches.HasRoomToSpare(m.srv.Now()) && m.copy.MayFetch() {
		from, ok := f.portionSource()
		i := slices.IndexFunc(p.fetchers, func(f *fetch.Fetcher) bool { return !f.IsBusy() })
		if !ok || i < 0 && len(p.fetchers) == mostPortions {
			return
		}
		portion := m.copy.Portion()
		if portion == nil {
			return
		}
		if i < 0 {
			i, p.fetchers = len(p.fetchers), append(p.fetchers, fetch.New(m.srv, m.srv.Fetches, m.shard))
		}
		p.turn++
		p.fetchers[i].Records(from, portion.Want(), func(reply []byte) {
			if portion.Take(reply) != nil && !slices.Contains(p.barred, from.Server) {
				p.barred = append(p.barred, from.Server)
			}
		})
	}
}

// portionSource returns the full member whose turn it is.
func (f *filler) portionSource() (fetch.Source, bool) {
	m, p := f.m, &f.portions
	var full []charter.ID
	for _, place := range m.standing.places {
		isFull := m.epoch.Seats.Has(place.id) && place.is(closing.Full)
		if isFull && place.peer != nil && !place.peer.Exposed && !place.peer.IsSilent(m.srv.Now()) && !slices.Contains(p.barred, place.id) {
			full = append(full, place.id)
		}
	}
	if len(full) == 0 {
		return fetch.Source{}, false
	}
	id := full[p.turn%len(full)]
	return fetch.Source{Server: id, Firm: m.srv.Checker.Charter().Member(id).Firm, Wait: m.srv.Peers.Timeout() + bulkWait, Lasting: true}, true
}

// keep is [fetch.Fetcher.Keep] for them all.
func (p *portions) keep(from charter.ID, s *frame.Supply) bool {
	return slices.ContainsFunc(p.fetchers, func(f *fetch.Fetcher) bool { return f.Keep(from, s) })
}

// takePortions takes as many of the replies that have come as the server has time for.
func (f *filler) takePortions() {
	for _, fetcher := range f.portions.fetchers {
		if fetcher.HasKept() {
			f.m.workOffArrears(fetcher.TakeKept)
		}
	}
}

// drop ends them all.
func (p *portions) drop() {
	for _, f := range p.fetchers {
		f.Cancel()
	}
	*p = portions{}
}
