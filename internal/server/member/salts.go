package member

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/storage/fetch"
	"quayside.example/ledgerwatch/internal/storage/store"
)

// This file gets a second firm's word on the salts of expired values: see store/salts.go.

// saltSilences is how many asks in a row a server may leave unanswered, before the rest of this epoch's versions are taken without its word.
const saltSilences = 3

// seconders returns the members and home servers that may give a second opinion beside a supplier's.
func (f *filler) seconders(supplier fetch.Source) (ids []charter.ID) {
	m, union := f.m, f.m.srv.Checker.Charter()
	members, home := m.epoch.Seats.Servers(), union.Home(m.shard)
	for _, id := range slices.Concat(members[:], home[:]) {
		other := union.Member(id)
		if id != m.srv.Self.Server && other.Firm != supplier.Firm && other.Standing != charter.Evicted && !slices.Contains(ids, id) {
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
