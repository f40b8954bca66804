package server

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/replica"
)

// The rogue leaves both others a long tail, and never leads again. While they have no leader it gets their pre-votes for the term after next.
// It ends each of their terms with that one, before its first commit, and at whichever of the two holds less against it.
func TestRogueCannotHaveHonestElectionsPausedByTermsThatItWasInvitedTo(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	rogue, victim, strike := u.shard(0), replica.NoSeat, uint64(0)
	first := u.view(0).Term
	theirs := func() uint64 { return max(first+1, strike+1, u.view(1).Term, u.view(2).Term) } // the term that they have, or are about to start
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		p, ok := f.(*frame.Parcel)
		seat := slices.Index(u.seats[:], to)
		switch {
		case ok && seat == 0:
			if carries(f, replica.Append) { // it need not wait until it has verified that
				hand(rogue, u.received(from, to, f))
			}
			u.deliverWithout(from, 0, p, func(m *replica.Message) bool {
				wanted := m.Type == replica.PreVoteAck && u.view(0).Term < theirs() || m.Type == replica.AppendAck && m.Rejected
				return !wanted
			})
		case ok && seat > 0 && from == u.seats[0]:
			u.deliverWithout(from, replica.Seat(seat), p, func(m *replica.Message) bool {
				return m.Type.Acknowledges() || m.Type == replica.Vote && (m.Term != strike || replica.Seat(seat) != victim)
			})
		default:
			return false
		}
		return true
	})
	u.outrun(0)
	for u.view(0).Lead == 0 {
		rogue.logEvent(replica.Checkpoint, 0) // each adds an empty entry, until it steps down
	}
	u.await(patience, "both have the tail", func() bool { return min(u.view(1).Last, u.view(2).Last) == u.view(0).Last })
	against := func(seat replica.Seat) *nuisance { return &u.shard(seat).peerAt(0).nuisance }
	blames := func(seat replica.Seat) int {
		if u.shard(seat).ignores(u.shard(seat).peerAt(0), u.now) {
			return maxFaults
		}
		return against(seat).faults
	}
	u.every(moment, func() {
		if u.view(0).Lead != replica.NoSeat {
			victim, strike = 1, u.view(0).Term+1
			if blames(2) < blames(1) {
				victim = 2
			}
			rogue.logEvent(replica.Depose, 0)
		} else if min(against(1).invited, against(2).invited) <= theirs() && u.now%(4*moment) == 0 {
			rogue.logEvent(replica.Campaign, 0)
		}
	})
	u.happens(promised, func() bool { return u.view(1).Commit > replica.LongTail })
	if strike == 0 {
		t.Fatalf("the rogue has ended no term\n%s", u)
	}
	if pause := u.shard(1).peerAt(2).elections.pause; pause > 0 {
		t.Fatalf("the rogue has had the honest replicas pause their elections for %v\n%s", pause, u)
	}
	if !u.servesWithin(promised, readTheKey) {
		t.Fatalf("two honest replicas have always reached each other, and do not serve\n%s", u)
	}
	u.expectTruth()
}

// outrun has a rogue much nearer to its peers than they are to each other. It stands only when the test
// says so, holds nothing against them, and gives them all that they need to verify it.
func (u *union) outrun(at replica.Seat) {
	honest := func(id charter.ID) bool { return id != u.seats[at] && slices.Contains(u.seats[:], id) }
	u.delay(10*moment, func(from, to charter.ID, _ frame.Frame) bool { return honest(from) && honest(to) })
	u.every(moment, func() {
		rogue := u.shard(at)
		rogue.campaignAt, rogue.pairing = u.now+time.Hour, pairing{}
		for i := range rogue.peers {
			rogue.peers[i].forgive()
			rogue.peers[i].inlineUntil = u.now + time.Hour
		}
	})
}

// Whenever an honest replica asks for pre-votes, the rogue is quicker, and takes the vote of one of them. It keeps to that one until
// it is ignored there. By the time that the other ignores it too, the first has had no leader for so long that it heeds it again.
func TestRogueCannotSpoilElectionsAtEachReplicaInTurn(t *testing.T) {
	t.Parallel()
	for rogue := range replica.NoSeat {
		for after := time.Duration(0); after < 8*shortestTurn; after += 7 * time.Second {
			spoilElections(t, rogue, after, 0, promised)
		}
	}
}

// The same rogue, while messages between the others take a second. Seat 0's first turns are too short for an election.
func TestTurnsGrowUntilSlowReplicasElectALeader(t *testing.T) {
	t.Parallel()
	spoilElections(t, 2, 5*time.Second, time.Second, 3*promised)
}

func TestSlowReplicasServeWithinAMinuteBesideARogueThatSpoilsElections(t *testing.T) {
	knownbug.Open(t, "H135", "reach each other, and do not serve")
	spoilElections(t, 2, 5*time.Second, time.Second, promised)
}

// spoilElections demands an answer within a limit. If eachWay is not 0, the honest replicas' messages take that long.
func spoilElections(t *testing.T, at replica.Seat, after, eachWay, limit time.Duration) {
	u := newUnion(t, longRetention)
	u.run(after)
	rogue, victim, spoilt := u.shard(at), at.Others()[0], 0
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		p, ok := f.(*frame.Parcel)
		seat := slices.Index(u.seats[:], to)
		switch {
		case ok && to == u.seats[at]:
			u.deliverWithout(from, at, p, func(m *replica.Message) bool { return m.Type != replica.PreVoteAck })
			if carries(f, replica.PreVote) {
				if u.shard(victim).ignores(u.shard(victim).peerAt(at), u.now) {
					victim = victim.Third(at)
				}
				rogue.logEvent(replica.Campaign, 0)
				spoilt++
			}
		case ok && seat >= 0 && from == u.seats[at]:
			u.deliverWithout(from, replica.Seat(seat), p, func(*replica.Message) bool { return replica.Seat(seat) != victim })
		default:
			return false
		}
		return true
	})
	if eachWay > 0 {
		u.slowPeersOf(at, eachWay)
	}
	u.outrun(at)
	if at == 0 {
		stepDown(rogue)
	} else {
		victim = 0
		rogue.logEvent(replica.Depose, 0)
		u.await(patience, "seat 0 leads no longer", func() bool { return u.view(0).Lead != 0 })
	}
	if !u.servesWithin(limit, readTheKey) {
		t.Fatalf("the rogue at seat %d begins after %v. Two honest replicas reach each other, and do not serve\n%s", at, after, u)
	}
	if spoilt < maxFaults {
		t.Fatalf("the rogue at seat %d has spoilt only %d elections", at, spoilt)
	}
	u.expectTruth()
}
