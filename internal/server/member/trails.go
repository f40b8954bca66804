package member

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
)

// A member that is replaced has stored no receipt of its last writes, and cannot know whether the closers kept them.
// If all later disks are lost, only a [frame.Trail] shows that. So the closers leave one with the shard's other candidates.

// A tracker leaves trails, and looks for one after a disaster.
type tracker struct {
	m    *Member
	owed []owedTrail

	seeking timer
	asking  repeater
	found   *frame.Trail
}

type owedTrail struct {
	to    *epoch.Certified
	final uint64 // the index of the newest receipt that this closer had
}

// owe notes the next epoch, if this server has closed the present one. The trail can wait until the shard is past its pause.
func (t *tracker) owe(next *epoch.Certified) {
	if m := t.m; m.isSeated() && m.epoch.Number > 0 && next.Number == m.epoch.Number+1 && next.Era == m.epoch.Era && m.copy.Has(next.Base) {
		t.owed = append(t.owed, owedTrail{next, m.copy.Final().Index})
	}
	t.seeking = timer{}
}

func (t *tracker) tick(now time.Duration) {
	m := t.m
	for len(t.owed) > 1 || len(t.owed) == 1 && now-m.standing.began >= trailAfter {
		t.leave(t.owed[0])
		t.owed = t.owed[1:]
	}
	if t.seeking.runWhile(!m.isFull() && m.copy.Head().Index > m.copy.HeldIndex() && m.standing.lacksRecords(), now); !t.seeking.isRunning {
		t.asking, t.found = repeater{}, nil
		return
	}
	if number := t.wanted(); number != 0 {
		if t.found = m.srv.Trail(m.shard, number); t.asking.isDue(now) {
			t.asking.sent(now)
			t.send(&frame.TrailAsk{Shard: m.shard, Epoch: number})
		}
		t.takeBack()
	}
}

// leave begins at an entry that all three members have synced.
func (t *tracker) leave(o owedTrail) {
	trail := &frame.Trail{Epoch: *o.to, From: o.to.Base}
	for len(trail.Digests) < frame.MaxTrail {
		e := store.Bare{Copy: t.m.copy}.Find(trail.From)
		if e == nil || e.Index <= o.final && e.NeedsSync() {
			break
		}
		trail.From, trail.Digests = e.Before(), append(trail.Digests, e.Digest())
	}
	slices.Reverse(trail.Digests)
	t.send(trail)
}

func (t *tracker) send(f frame.Frame) {
	srv := t.m.srv
	for _, p := range t.m.standing.places {
		if p.peer != nil && srv.Checker.Charter().Member(p.id).Standing != charter.Evicted {
			srv.Send(transport.Peer{Member: p.id}, f)
		}
	}
}

// wanted returns the epoch after that of the newest receipt whose records the copy has, or 0 if there is none.
func (t *tracker) wanted() uint64 {
	m, held := t.m, ranking.EpochOf(t.m.copy.Held().Proof)
	if held.Epoch == 0 || held.Epoch >= m.epoch.Number || held.Era < m.srv.Checker.Charter().Founding().Version() {
		return 0
	}
	return held.Epoch + 1
}

// takeBack puts the entries that the trail shows to be final on the ledger again, if a newer receipt has had them set aside.
func (t *tracker) takeBack() {
	after, to, hasGap := t.m.copy.Gap()
	if t.found == nil || !hasGap || t.m.state == Frozen || t.found.Epoch.Era != eraOf(t.m.copy.Final()) {
		return
	}
	for _, p := range slices.Backward(t.found.Points()) {
		if p.Index <= to.Index && t.m.filler.takeBack(after, p) {
			return
		}
	}
}

// mayYetFind reports whether an answer may still be on its way.
func (t *tracker) mayYetFind(now time.Duration) bool {
	return t.seeking.isRunning && now-t.seeking.since < 2*t.m.srv.Peers.Timeout() && t.wanted() != 0
}

// shown returns the encoding of the trail from the last point at which the copy could begin an era, or nil.
func (t *tracker) shown() []byte {
	if t.found == nil {
		return nil
	}
	for i, p := range slices.Backward(t.found.Points()) {
		if p != (reference.Point{}) && t.m.copy.MayBeginAt(p) {
			return (&frame.Trail{Epoch: t.found.Epoch, From: p, Digests: t.found.Digests[i:]}).Append(nil)
		}
	}
	return nil
}
