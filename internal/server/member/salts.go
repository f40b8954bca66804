package member

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/storage/fetch"
	"quayside.example/ledgerwatch/internal/storage/store"
)

// This file gets a second firm's word on the salts of expired values, and asks again for those that stay unknown: see store/salts.go.

// saltSilences is how many asks in a row a server may leave unanswered, before the rest of this epoch's versions are taken without its word.
const saltSilences = 3

// seconders returns the members and home servers that may give an opinion, but for those of some firms.
func (f *filler) seconders(except ...charter.Firm) (ids []charter.ID) {
	m, union := f.m, f.m.srv.Checker.Charter()
	members, home := m.epoch.Seats.Servers(), union.Home(m.shard)
	for _, id := range slices.Concat(members[:], home[:]) {
		other := union.Member(id)
		if id != m.srv.Self.Server && !slices.Contains(except, other.Firm) && other.Standing != charter.Evicted && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// askSecondOpinion asks some servers in turn, until one has the next version. take gets nil if the copy needs no opinion.
func (f *filler) askSecondOpinion(ids []charter.ID, take func(*store.SecondOpinion)) {
	m, want := f.m, f.m.copy.SaltsWant()
	ids = slices.DeleteFunc(ids, func(id charter.ID) bool { return f.saltSilences[id] >= saltSilences })
	if want == nil {
		take(nil)
		return
	} else if len(ids) == 0 {
		take(store.NoSecondOpinion)
		return
	}
	id := ids[0]
	f.fetch.Records(fetch.Source{Server: id, Firm: m.srv.Checker.Charter().Member(id).Firm, Wait: m.srv.Peers.Timeout() + bulkWait}, want, func(reply []byte) {
		if opinion := m.copy.OpenSecondOpinion(reply); opinion != nil {
			delete(f.saltSilences, id)
			take(opinion)
		} else if len(reply) == 0 { // it is overdue, or the server had no room for the ask
			if f.saltSilences == nil {
				f.saltSilences = map[charter.ID]int{}
			}
			f.saltSilences[id]++
			f.askSecondOpinion(append(ids[1:], id), take)
		} else {
			f.askSecondOpinion(ids[1:], take)
		}
	})
}

// sweeping paces the sweeps through the unknown salts. The pauses between them grow, and are short again in each epoch, as that may have other processes.
type sweeping struct {
	dueAt, pause time.Duration
}

// maySweep reports whether the server has time for a step of some shard's sweep.
func (s *Server) maySweep() bool { return s.sweptAt <= s.Now() && s.Fetches.HasRoom(s.Now()) }

// sweepSalts takes the next step of a sweep, if the filler has nothing else to do.
func (f *filler) sweepSalts() {
	m, now := f.m, f.m.srv.Now()
	isIdle := m.state == Open && f.hasVersions && !f.fetch.IsBusy()
	if !m.copy.MayLackSalts() || !isIdle || now < f.sweeping.dueAt || !m.srv.maySweep() {
		return
	}
	m.srv.sweptAt = max(m.srv.sweptAt, now-beatEvery) + sweepEvery
	isSilent := func(id charter.ID) bool {
		i := m.standing.placeOf(id)
		return i >= 0 && m.standing.places[i].peer != nil && m.standing.places[i].peer.IsSilent(now)
	}
	f.askForSalts(m.copy.NextUnknownSalts(), slices.DeleteFunc(f.seconders(), isSilent))
}

// askForSalts asks some servers in turn, and then goes on with the sweep.
func (f *filler) askForSalts(unknown *store.UnknownSalts, ids []charter.ID) {
	m := f.m
	if want := unknown.Want(); want != nil && len(ids) > 0 {
		from := fetch.Source{Server: ids[0], Firm: m.srv.Checker.Charter().Member(ids[0]).Firm, Wait: m.srv.Peers.Timeout() + bulkWait}
		f.fetch.Records(from, want, func(reply []byte) {
			unknown.Take(from.Firm, reply)
			f.askForSalts(unknown, ids[1:])
		})
		return
	}
	if s := &f.sweeping; unknown.End() {
		s.pause = min(max(2*s.pause, beatEvery), longestSweepPause)
		s.dueAt = m.srv.Now() + s.pause
	}
	f.sweepSalts()
}
