package server

import (
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// The rogue was the leader, and now does nothing but ask to join, again and again. That tells the
// others that an election is worth trying soon, and they are far apart.
func TestRequestsToJoinCannotKeepTheOthersFromElecting(t *testing.T) {
	t.Parallel()
	for _, oneWay := range []time.Duration{moment, 10 * moment, 13 * moment, 15 * moment, 20 * moment, 30 * moment} {
		t.Run(fmt.Sprint(oneWay), func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			u.lose(func(_, to charter.ID, _ frame.Frame) bool { return to == u.seats[0] })
			u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[0] && is[*frame.Ping](f) })
			u.delay(oneWay, func(from, to charter.ID, _ frame.Frame) bool {
				return from == u.seats[1] && to == u.seats[2] || from == u.seats[2] && to == u.seats[1]
			})
			asked := 0
			u.observe(func(from, _ charter.ID, f frame.Frame) {
				if from == u.seats[0] && carries(f, replica.JoinRequest) {
					asked++
				}
			})
			u.every(2*moment, func() {
				u.shard(0).logEvent(replica.Rejoin, 1)
				u.shard(0).logEvent(replica.Rejoin, 2)
			})
			u.await(promised, "an honest replica leads", func() bool { return u.view(1).Lead == 2 || u.view(2).Lead == 1 })
			if u.expectTruth(); asked < 10 {
				t.Fatalf("the rogue asked only %d times", asked)
			}
		})
	}
}

// A peer's word that it is leaving, is back, or is far behind makes a server close segments, inline feeds and send again.
func TestPeerThatKeepsChangingItsWordCostsLittle(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[2] && is[*frame.Ping](f) })
	random := u.host(u.seats[2], 1)
	u.every(moment, func() {
		for seat := range replica.Seat(2) {
			bits := random.Random()
			ping := &frame.Ping{Hears: bits&1 != 0, Leaving: bits&2 != 0, Recovering: bits&4 != 0, Behind: bits&8 != 0, Active: bits&16 != 0}
			ping.Incarnation[0] = byte(bits >> 5 & 3)
			u.deliver(u.seats[2], u.seats[seat], ping)
			u.deliver(u.seats[2], u.seats[seat], &frame.SegmentAsk{Stream: u.shard(seat).stream(), Need: u.head(seat).Position, Skip: true})
		}
	})
	checkpoints, term := len(u.shard(0).log.Checkpoints), u.view(0).Term
	for end := u.now + 20*time.Second; u.now < end; {
		began := u.now
		if u.put(theKey, truth); u.now-began > 10*moment {
			t.Fatalf("a write took %v", u.now-began)
		}
	}
	if closed := len(u.shard(0).log.Checkpoints) - checkpoints; closed > 11 || u.view(0).Term != term || u.distrusted(0) || u.distrusted(1) {
		t.Errorf("%d segments were closed\n%s", closed, u)
	}
}
