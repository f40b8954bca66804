package checking

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// pages are those that a reader has believed on the claims of only two members.
//
// Attack: those two collude, and the reader has not asked the third, or they have put a stand-in in its seat. Defence: the client keeps
// both claims, and asks for the same page whichever third member then has the records. It disputes any difference.
//
// To check every page would add half to the servers' work for readers. So the pace is bounded, and a busier reader keeps an even sample.
type pages struct {
	kept   []*page // oldest first
	bytes  int
	unkept uint64 // how many have found no room, since one last did
	askAt  time.Duration
}

type page struct {
	shard   charter.Shard
	signers [2]charter.ID
	signed  []byte // both claims, which so share no memory with their frames' rows
	era     int

	id            uint64
	judge         charter.ID // that was last asked
	keptAt, dueAt time.Duration
}

func (p *page) claims() (both [2]evidence.Claim) {
	r := wire.NewReader(p.signed)
	both[0].Read(r)
	both[1].Read(r)
	return both
}

// Believed takes the two claims on which a reader has rested a page.
func (q *Queue) Believed(agreed [2]*frame.Claim) {
	k, now := &q.pages, q.client.Now()
	if len(k.kept) < keptPages && k.bytes < keptPageBytes {
		k.unkept = 0
	} else {
		k.unkept++
		place := q.client.Random() % (uint64(len(k.kept)) + k.unkept)
		if place >= uint64(len(k.kept)) {
			return
		}
		k.drop(int(place))
	}
	shard := agreed[0].Shard
	p := &page{shard: shard, era: q.era(shard), id: q.client.Random(), keptAt: now, dueAt: now + q.firstWait()}
	for i, m := range agreed {
		claim := m.Signed().Claim
		p.signers[i], p.signed = claim.By.Seal.Server, claim.Append(p.signed)
	}
	k.kept, k.bytes = append(k.kept, p), k.bytes+len(p.signed)
}

func (k *pages) drop(i int) {
	k.bytes -= len(k.kept[i].signed)
	k.kept = slices.Delete(k.kept, i, i+1)
}

// tickPages asks about the oldest page that is due. Each is asked about half as often as before.
func (q *Queue) tickPages(now time.Duration) {
	k := &q.pages
	if now < k.askAt {
		return
	}
	k.askAt = now + pageEvery
	i := slices.IndexFunc(k.kept, func(p *page) bool { return p.dueAt <= now })
	if i < 0 {
		return
	}
	p := k.kept[i]
	e, isProven := q.client.Epoch(p.shard), slices.ContainsFunc(p.signers[:], q.client.IsExposed)
	if e == nil || e.Era != p.era || isProven || now-p.keptAt > q.checker.Charter().Limits().Retention {
		k.drop(i)
		return
	}
	members := e.Seats.Servers()
	judges := slices.DeleteFunc(members[:], func(id charter.ID) bool { return slices.Contains(p.signers[:], id) })
	p.judge, p.dueAt = judges[q.client.Random()%uint64(len(judges))], now+min(max(now-p.keptAt, doubtAfter), repeatEvery)

	// One line more than they have named is enough to show the first that they have left out.
	both := p.claims()
	part := frame.Part{Shard: p.shard, Epoch: e.Number, Start: both[0].Start, Detail: reference.NoRows, Lines: min(len(both[0].Lines)+1, evidence.MaxLines)}
	q.client.Send(p.judge, &frame.ClaimsAsk{ID: p.id, Query: *both[0].Query, Stop: min(both[0].End, both[1].End), MayShare: true, Parts: []frame.Part{part}})
	k.askAt += time.Duration(part.Lines) * lineEvery
}

// Claimed takes claims that no reader has asked for. They may be a third member's word on a page.
func (q *Queue) Claimed(from charter.ID, f *frame.Claims) {
	k := &q.pages
	i := slices.IndexFunc(k.kept, func(p *page) bool { return p.id == f.ID && p.judge == from })
	if i < 0 || len(f.Declines) > 0 && f.Declines[0].Why == frame.Unable {
		return
	}
	p := k.kept[i]
	both := p.claims()
	if k.drop(i); len(f.Claims) == 0 || !f.Query.Equal(both[0].Query) || f.Claims[0].Shard != p.shard || f.Claims[0].Start != both[0].Start {
		return
	}
	third, members := f.Claims[0].Signed().Claim, append(p.signers[:], from)
	for _, claim := range both {
		if _, line := third.Compare(&claim); line != nil {
			q.Dispute(&frame.Dispute{Claim: claim, Line: *line}, from, members)
			q.Dispute(&frame.Dispute{Claim: third, Line: *line}, claim.By.Seal.Server, members)
		}
	}
}
