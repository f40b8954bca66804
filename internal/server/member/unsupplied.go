package member

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
)

// A receipt does not show that its holder has the records. So while a shard lacks them, its home servers note whom they have asked in vain
// since they last got anything. The commands advise no base that two firms have tried and failed to fetch.

// A server counts as asked in vain after vainAsks, which must span vainFor.
const vainAsks, vainFor = 3, 2 * time.Second

// unsupplied are those notes, for a copy that has the stamp.
type unsupplied struct {
	stamp uint64
	by    map[charter.ID]vain
}

type vain struct {
	asks        int
	first, last time.Duration
	process     chain.Incarnation // the next may have another disk
}

// noteVain is called when a server has given nothing that this copy lacks.
func (f *filler) noteVain(source charter.ID) {
	m, u := f.m, &f.unsupplied
	peer, now := m.srv.Peers.Find(source), m.srv.Now()
	if peer == nil || peer.IsSilent(now) || !m.standing.lacksRecords() {
		return
	}
	if stamp := m.stamp(); stamp != u.stamp {
		*u = unsupplied{stamp, map[charter.ID]vain{}}
	}
	v := u.by[source]
	if v.asks == 0 || v.process != peer.Incarnation() {
		v = vain{first: now, process: peer.Incarnation()}
	}
	v.asks, v.last = v.asks+1, now
	u.by[source] = v
}

// noteNoNews is [filler.noteVain] for a question about receipts or the ledger. It counts only if no fill could help, since that may have to wait its turn.
func (f *filler) noteNoNews(source charter.ID) {
	if after, _, hasGap := f.m.copy.Gap(); !hasGap || f.m.copy.Final().Checkpoint.Index <= after.Index {
		f.noteVain(source)
	}
}

// askedInVain returns those servers, if any honest one would have supplied this one, and it could have taken all that it was given.
func (f *filler) askedInVain() (servers []charter.ID) {
	m := f.m
	if len(f.unsupplied.by) == 0 || f.unsupplied.stamp != m.stamp() || !m.IsHome() || m.isSeated() || m.state == Frozen || f.isUnproven() || f.lacksRoom() {
		return nil
	}
	for id, v := range f.unsupplied.by {
		if peer := m.srv.Peers.Find(id); v.asks >= vainAsks && v.last-v.first >= vainFor && peer != nil && peer.Incarnation() == v.process {
			servers = append(servers, id)
		}
	}
	slices.Sort(servers)
	return servers
}
