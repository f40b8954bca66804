package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// Each honest replica has once had a late answer from the rogue. That now wins a term every few seconds, and never leads.
func TestRogueThatHasAnsweredLateKeepsNoQuickReplicasWaiting(t *testing.T) {
	t.Parallel()
	for name, honest := range map[string]time.Duration{"that have never timed each other": 0, "that were slow long ago": maxRoundTrip} {
		t.Run(name, func(t *testing.T) {
			u := newUnion(t, longRetention)
			rogue := u.rogue(0).byShard[0]
			u.run(timedFor)
			for _, seat := range replica.Seat(0).Others() {
				u.shard(seat).peerAt(0).stopwatch = stopwatch{last: maxRoundTrip, at: u.now}
				u.shard(seat).peerAt(seat.Third(0)).stopwatch = stopwatch{last: honest}
			}
			u.lose(func(_, to charter.ID, f frame.Frame) bool {
				return to == u.seats[0] && (isCall(f) || carries(f, replica.VoteAck))
			})
			standAgain(rogue)
			u.every(moment, func() { rogue.campaignAt = u.now + promised })
			u.every(4*time.Second, func() { rogue.logEvent(replica.Campaign, 0) })
			if !u.servesWithin(3*time.Second, readTheKey) {
				t.Fatalf("two quick replicas have elected no leader within three seconds\n%s", u)
			}
			u.expectTruth()
		})
	}
}

// slowPair has the leader step down. Messages between seats 0 and 1 are slow.
// The rogue gives every pre-vote at once, and does nothing else.
func slowPair(t *testing.T, eachWay time.Duration, seed uint64) *union {
	u := bootUnion(t, longRetention, [...]uint64{seed, seed, seed})
	u.put(theKey, truth)
	u.readOften(5)
	rogue := u.rogue(2).signer.Member
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		asks := to == rogue && (isCall(f) || carries(f, replica.Append) || carries(f, replica.Round) || carries(f, replica.Vote))
		return asks || from == rogue && (carries(f, replica.PreVote) || carries(f, replica.Vote))
	})
	u.slowPeersOf(2, eachWay)
	stepDown(u.shard(0))
	return u
}

// slowPeersOf delays all messages and calls but those to or from one seat.
func (u *union) slowPeersOf(quick replica.Seat, eachWay time.Duration) {
	u.delay(eachWay, func(from, to charter.ID, f frame.Frame) bool {
		return from != u.seats[quick] && to != u.seats[quick] && (is[*frame.Parcel](f) || isCall(f))
	})
}

// slowPairServes reports whether a read is answered within a minute.
func slowPairServes(t *testing.T, eachWay time.Duration, seed uint64) bool {
	u := slowPair(t, eachWay, seed)
	for began := u.now; u.now-began < promised; {
		if read, err := u.try(readOfTheKey); err == nil {
			if string(read.Value) != truth {
				t.Fatalf("the client reads %q", read.Value)
			}
			return u.now-began <= promised
		}
	}
	return false
}

func TestSlowReplicasMostlyElectALeaderBesideAQuickRogue(t *testing.T) {
	t.Parallel()
	served := 0
	for seed := range uint64(5) {
		if slowPairServes(t, time.Second, 1+seed) {
			served++
		}
	}
	if served < 3 {
		t.Fatalf("two slow replicas have served within a minute in %d unions of 5", served)
	}
}

// A shard that has answered one read must answer the next.
func TestSlowReplicasKeepTheirLeaderBesideAQuickRogue(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		if u := slowPair(t, time.Second, 1+seed); u.servesWithin(promised, readTheKey) {
			u.expectTruth()
		}
	}
}

// With the rogue's pre-vote each can begin a new term before the other's answer has come. They must not spoil so many that they pair off.
func TestSlowReplicasAlwaysElectALeaderBesideAQuickRogue(t *testing.T) {
	t.Parallel()
	for seed := range uint64(50) {
		if !slowPairServes(t, 70*moment, 1+seed) {
			t.Fatalf("with seed %d, two slow replicas have elected no leader that serves", 1+seed)
		}
	}
}

// The rogue was quick when it was last timed, and now answers nothing. The other follower's answers take two seconds.
func TestLeaderWaitsForASlowFollowerBesideAQuickRogue(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	s, rogue := u.shard(0), u.rogue(2).signer.Member
	u.delay(time.Second, func(from, to charter.ID, f frame.Frame) bool {
		return from != rogue && to != rogue && is[*frame.Parcel](f)
	})
	s.logEvent(replica.Tick, 0)
	u.run(maxRoundTrip)
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == rogue && is[*frame.Parcel](f) })
	term := u.view(0).Term
	for range 3 {
		u.run(time.Second)
		if u.expectTruth(); u.view(0).Term != term || u.view(0).Lead != 0 {
			t.Fatalf("the leader of term %d has not lasted\n%s", term, u)
		}
	}
}

// The rogue is always timed as slow. It wins every term that it can, and never leads.
func TestLateRogueKeepsVotersWaitingOnlyWithinItsAllowance(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	rogue := u.rogue(0).byShard[0]
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		return to == u.seats[0] && (isCall(f) || carries(f, replica.VoteAck))
	})
	standAgain(rogue)
	u.every(moment, func() {
		rogue.campaignAt = u.now + promised
		for _, seat := range replica.Seat(0).Others() {
			s := u.shard(seat)
			s.peerAt(0).stopwatch.last, s.peerAt(0).nuisance, s.pairing = maxRoundTrip, nuisance{}, pairing{} // only the allowance is left to help
			if s.stalledSince != 0 {
				s.stalledSince = min(s.stalledSince, u.now-patientAfter-moment)
			}
		}
	})
	u.every(3*time.Second, func() { rogue.logEvent(replica.Campaign, 0) })
	if u.servesWithin(allowanceBurst/2, readTheKey) {
		t.Fatalf("the voters have not waited for the rogue\n%s", u)
	}
	if !u.servesWithin(allowanceBurst, readTheKey) {
		t.Fatalf("the voters still wait for the rogue\n%s", u)
	}
	u.expectTruth()
}
