package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/witness"
	"quayside.example/ledgerwatch/replica"
)

// A feed that travels alone names its process in two bytes, so it can be taken for another's.

// feedAs has all of seat 0's feeds travel alone too, and first, as if its incarnation began like another.
func (u *union) feedAs(other chain.Incarnation) (fed *int) {
	fed = new(int)
	u.observe(func(from, to charter.ID, f frame.Frame) {
		if p, ok := f.(*frame.Parcel); ok && from == u.seats[0] && len(p.Feeds) > 0 {
			*fed++
			u.deliver(from, to, &frame.Parcel{Feeds: p.Feeds, Salt: p.Salt, Seal: &chain.Parcel{Server: from, Incarnation: chain.Incarnation{other[0], other[1]}}})
		}
	})
	return fed
}

// An honest server goes back to a copy of its disk, and so opens a second stream of one number.
func TestFeedThatIsTakenForAnEarlierProcessFramesNobody(t *testing.T) {
	t.Parallel()
	for _, lasts := range []time.Duration{3 * moment, 10 * moment, 30 * moment, patience} {
		u := newUnion(t, longRetention)
		u.confirm()
		copied := u.backup(0)
		u.restartProcess(0, 2)
		u.run(lasts)
		first := u.stream(0)
		fed := u.feedAs(first.Incarnation)
		u.start(u.seats[0], copied, 3)
		if u.stream(0).Number != first.Number {
			t.Fatalf("it has opened stream %d after %d", u.stream(0).Number, first.Number)
		}
		u.keep(promised, "all are trusted", u.allTrusted)
		if u.expectHealth(); *fed == 0 {
			t.Error("no feed was mistaken")
		}
	}
}

// The rogue feeds both witnesses a correct run of something else, and then lies. It also passes such feeds off as seat 1's.
func TestMistakenFeedHidesNoLie(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.confirm()
	for _, pair := range [...][2]replica.Seat{{0, 1}, {0, 2}, {1, 2}} {
		var feed witness.Feed
		s, to := u.shard(pair[0]), pair[1]
		for i := range uint64(1000) {
			feed.Add(to, s.log.Head.Position+1+i, &replica.Input{Kind: replica.KindLocalEvent, Event: replica.Install}, witness.Source{}, nil)
		}
		seal := &chain.Parcel{Server: u.seats[pair[0]], Incarnation: chain.Incarnation{s.stream().Incarnation[0], s.stream().Incarnation[1]}}
		u.deliver(u.seats[0], u.seats[to], &frame.Parcel{Feeds: []frame.Feed{{Number: s.stream().Number, Run: feed.Take()}}, Seal: seal})
	}
	u.step()
	u.denyRecords(0)
	u.session.Start(readOfTheKey, promised, func(*session.Result, error) {})
	u.expectProof()
	u.keep(promised/2, "the others are trusted", func() bool { return !u.distrusted(1) && !u.distrusted(2) })
}
