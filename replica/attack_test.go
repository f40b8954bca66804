package replica_test

import (
	"errors"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/replica/replicatest"
	"quayside.example/ledgerwatch/wire"
)

// In these tests one seat is a rogue. Mostly it forges nothing: it withholds messages, runs several
// processes and pretends to lose its disk, and each of its streams is a correct run that its witnesses
// would verify. Every attack must end in a proof or achieve nothing.

// An arena is a shard of a union of its own, which seat 0 leads. Its key has the value "old".
type arena struct {
	*replicatest.Shard
	t   *testing.T
	key []byte
}

// newArena also has every chain audited when the test ends.
func newArena(t *testing.T) *arena {
	a := &arena{Shard: replicatest.NewUnion("test", 1).Elected(t, 0), t: t, key: []byte("k")}
	a.Servers[0].Serve(a.Put(a.key, "old"))
	a.Settle()
	t.Cleanup(func() { a.Audit() })
	return a
}

func between(from, to replica.Seat) func(replicatest.Envelope) bool {
	return func(e replicatest.Envelope) bool { return e.Seat == from && e.Message.Seat == to }
}

// pass delivers what one seat has sent another.
func (a *arena) pass(from, to replica.Seat) {
	for _, e := range a.Take(between(from, to)) {
		a.Deliver(e)
	}
}

// run lets the seats that are not cut off do what servers would: join, elect, and catch up.
func (a *arena) run(cut ...replica.Seat) {
	for range 6 {
		for _, s := range a.Servers {
			if slices.Contains(cut, s.Seat) {
				continue
			}
			if a.Join(cut...); slices.Contains(cut, s.View().Lead) {
				s.LogEvent(replica.Forget, 0)
			}
			if s.LogEvent(replica.Tick, 0); s.View().Lead == replica.NoSeat {
				s.LogEvent(replica.Campaign, 0)
			}
		}
	}
	a.Settle(cut...)
}

// result gives a server a request, and returns the result that gets a receipt, or nil.
func (a *arena) result(s *replicatest.Server, q replica.Request, cut ...replica.Seat) *replica.Reply {
	a.Replies = nil
	s.Serve(q)
	a.Settle(cut...)
	for _, p := range a.Replies {
		if p.Status.Succeeded() && p.Request.Nonce == q.Nonce && p.Request.Seq == q.Seq {
			return p.Reply
		}
	}
	return nil
}

// reads demands that some server answers a read of the key, and that all which do give that value.
func (a *arena) reads(value string, cut ...replica.Seat) {
	a.t.Helper()
	answered := false
	for _, s := range a.Servers {
		if p := a.result(s, a.Get(a.key), cut...); p != nil {
			if answered = true; p.Record.Value != wire.Sum([]byte(value)) {
				a.t.Fatalf("%s reads %+v, and not %q", s.Name(), p.Record, value)
			}
		}
	}
	if !answered {
		a.t.Fatalf("nobody serves:\n%+v\n%+v\n%+v", a.Servers[0].View(), a.Servers[1].View(), a.Servers[2].View())
	}
}

// talk lets one of a seat's processes ask another seat for its join grant. All other messages are lost.
func (a *arena) talk(process *replicatest.Server, other replica.Seat) {
	a.Servers[process.Seat], a.Flight = process, nil
	process.LogEvent(replica.Rejoin, other)
	a.Settle(process.Seat.Third(other))
}

func (a *arena) convicts(proof evidence.Proof, rogue *replicatest.Server) {
	a.t.Helper()
	if guilt, err := proof.Convict(a.Checker); err != nil || guilt.Stream.Server != rogue.Member {
		a.t.Fatalf("%s is not convicted: %+v, %v", rogue.Name(), guilt, err)
	}
}

// convictsOfLogging demands a proof against a rogue whose next entry is that one.
func (a *arena) convictsOfLogging(rogue *replicatest.Server, entry []byte) {
	a.t.Helper()
	end, starts := rogue.Head().Position, rogue.Starts()
	a.convicts(rogue.Branch(end, entry).Segment(starts[len(starts)-1], end+1), rogue)
}

// A rogue leader can make a write's receipt without logging the acknowledgement, so its commit index stays behind.
func TestReadSeesAWriteWhoseAcknowledgementIsNotLogged(t *testing.T) {
	a := newArena(t)
	rogue := a.Servers[0]
	rogue.Serve(a.Put(a.key, "new"))
	a.pass(0, 1)
	if ack := a.Take(between(1, 0))[0].Message; ack.Results == (wire.Hash{}) || rogue.View().Commit == ack.Index {
		t.Fatalf("the rogue has no receipt for an uncommitted write: %+v", ack)
	}
	a.Flight = nil
	a.reads("new")
}

// Two processes ask the other seats for their grants in every order. If each could end up heard by one, the
// shard would have two leaders with clean logs.
func TestTwinsCannotSplitTheShard(t *testing.T) {
	for _, sameNumber := range []bool{false, true} {
		for order := range 1 << 8 {
			t.Run("", func(t *testing.T) {
				a := newArena(t)
				twins := [2]*replicatest.Server{a.Servers[0], a.Servers[0].Clone()}
				twins[0].Restart()
				stream := a.NewStream(twins[1].Member)
				if sameNumber {
					stream.Number = twins[0].Stream().Number
				}
				twins[1].RestartAs(stream)
				for i := range 4 {
					a.talk(twins[order>>(2*i)&1], replica.Seat(1+order>>(2*i+1)&1))
				}
				var heard []chain.StreamID
				for _, twin := range twins {
					if !twin.View().Waiting && (a.Servers[1].Hears(0) == twin.Stream() || a.Servers[2].Hears(0) == twin.Stream()) {
						heard = append(heard, twin.Stream())
					}
					a.Logs = append(a.Logs, twin.Log)
				}
				if len(heard) > 1 {
					t.Fatalf("streams %v have both joined, and each is heard", heard)
				}
			})
		}
	}
}

// However often a rogue restarts towards one follower, that one never again hears the process that it displaced.
func TestDisplacedStreamIsNeverForgotten(t *testing.T) {
	a := newArena(t)
	first, second := a.Servers[0], a.Servers[0].Clone()
	for range 20 {
		second.Restart()
		a.talk(second, 1)
	}
	a.Servers[1].Restart()
	if a.talk(first, 1); a.Servers[1].Hears(0) != second.Stream() {
		t.Fatal("the follower has gone back to the first process")
	}
	if a.result(first, a.Get(a.key), 2) != nil {
		t.Fatal("the follower signs for the first process")
	}
}

func TestGrantsUnderDifferentNumbersDoNotAddUp(t *testing.T) {
	a := newArena(t)
	rogue := a.Servers[0]
	rogue.Restart()
	a.pass(0, 1)
	grants := a.Take(between(1, 0))
	a.Deliver(grants[0])
	// The same process takes a new number, and is then sent its earlier grant again.
	rogue.RestartAs(chain.StreamID{Number: rogue.Stream().Number + 1, Incarnation: rogue.Stream().Incarnation})
	a.talk(rogue, 2)
	if a.Deliver(grants[0]); !rogue.View().Waiting || rogue.View().Peers[1].Granted {
		t.Fatal("a grant for one number counts for the next")
	}
	if a.talk(rogue, 1); rogue.View().Waiting {
		t.Fatal("two grants for one number are not enough")
	}
}

// A replica on an empty disk does not know that the rogue's first process was displaced. If the two
// could form a quorum, it would lack what the second process committed with the third seat.
func TestBlankReplicaDoesNotJoinWithADisplacedClone(t *testing.T) {
	a := newArena(t)
	displaced, newer, wiped := a.Servers[0].Clone(), a.Servers[0], a.Servers[1]
	newer.Restart()
	a.Join()
	a.run(1)
	if a.result(newer, a.Put(a.key, "new"), 1) == nil {
		t.Fatal("the write is not acknowledged")
	}
	a.Servers[0] = displaced
	wiped.RestartFrom(replicatest.Log{})
	if a.run(); !wiped.View().Waiting || !wiped.View().Peers[0].Granted || !wiped.View().Peers[2].Granted {
		t.Fatalf("it should hold two grants that do not go together: %+v", wiped.View())
	}
	if a.result(displaced, a.Get(a.key)) != nil {
		t.Fatal("the displaced process serves")
	}
	a.Servers[0] = newer
	a.run()
	a.reads("new")
}

// If a replica could open blank under its stream's name, it would sign a position twice after losing its disk.
func TestBlankOpeningKeepsNoName(t *testing.T) {
	a := newArena(t)
	s := a.Servers[1]
	for _, stream := range []chain.StreamID{s.Stream(), {Number: s.Stream().Number}} {
		opening := &replica.Input{Kind: replica.KindOpen, Stream: stream, Edition: new(s.Edition())}
		if _, err := s.Clone().Step(a.State, opening); !errors.Is(err, replica.ErrOutOfTurn) {
			t.Fatalf("stream %v opens blank: %v", stream, err)
		}
	}
	// The same process may start its chain again under a new number.
	kept, next := s.Authenticator(2), s.Stream()
	next.Number++
	a.Logs, s.Entries = append(a.Logs, s.Log), nil
	s.RestartAs(next)
	again := s.Authenticator(2)
	fork := &evidence.Fork{A: evidence.TrailOf(kept), B: evidence.TrailOf(again)}
	if guilt, err := fork.Convict(a.Checker); err == nil || kept.Hash() == again.Hash() {
		t.Fatalf("an honest server is convicted, or signed the same: %+v", guilt)
	}
}

// forkLeader has seat 0 put different writes, with one term and index, on the other two seats. It returns
// the revision of the key on seat 1's branch.
func (a *arena) forkLeader(commitBoth bool) uint64 {
	rogue, twin := a.Servers[0], a.Servers[0].Clone()
	revision := a.result(rogue, a.Put(a.key, "new"), 2).Index
	a.Servers[0] = twin
	a.result(twin, a.Put([]byte("other"), "x"), 1)
	if commitBoth {
		twin.LogEvent(replica.Tick, 0)
		a.Settle(1)
	}
	position := min(rogue.Head().Position, twin.Head().Position)
	a.convicts(&evidence.Fork{A: evidence.TrailOf(rogue.Authenticator(position)), B: evidence.TrailOf(twin.Authenticator(position))}, rogue)
	a.Servers[1].LogEvent(replica.Depose, 0)
	a.Settle(0)
	return revision
}

// Logs are compared by hash. By term and index the two honest replicas would sign a write together on
// different records, and it would vanish when the other came to lead.
func TestWriteOfTwoHonestReplicasSurvivesAFork(t *testing.T) {
	a := newArena(t)
	q := a.Put(a.key, "paid")
	q.If, q.Expect = true, a.forkLeader(false)
	if p := a.result(a.Servers[1], a.Sign(q), 0); p == nil || p.Status != replica.OK {
		t.Fatalf("the write gives %+v", p)
	}
	a.Servers[2].LogEvent(replica.Depose, 0)
	if a.Settle(0); a.Servers[2].View().Lead != 2 {
		t.Fatal("the other replica does not lead")
	}
	a.reads("paid", 0)
}

func TestFollowerSignsNoResultOfAnotherBranch(t *testing.T) {
	a := newArena(t)
	rogue, twin := a.Servers[0], a.Servers[0].Clone()
	a.result(twin, a.Put(a.key, "new"), 0)
	a.Servers[0] = twin
	twin.LogEvent(replica.Tick, 0)
	a.Settle(1)
	a.Servers[0] = rogue
	a.result(rogue, a.Put([]byte("other"), "x"), 2)
	if rogue.View().Last != a.Servers[2].View().Last {
		t.Fatal("the two branches do not end at one index")
	}
	rogue.LogEvent(replica.Canvass, 0)
	rogue.Serve(a.Get(a.key))
	a.pass(0, 2)
	if ack := a.Take(between(2, 0))[0].Message; ack.Results != (wire.Hash{}) {
		t.Fatalf("the follower signs for a log that it does not hold: %+v", ack)
	}
}

// A request that arrives twice has the same root of results twice.
func TestAcknowledgementCountsOnlyForWhatArrivedBeforeIt(t *testing.T) {
	a := newArena(t)
	leader, read := a.Servers[0], a.Get(a.key)
	leader.Serve(read)
	a.pass(0, 1)
	ack := a.Take(between(1, 0))[0]
	a.Deliver(ack)
	a.Replies = nil
	leader.Serve(read)
	if a.Deliver(ack); len(a.Replies) > 0 {
		t.Fatal("an old acknowledgement lets a reply go")
	}
	if a.Settle(); len(a.Replies) != 1 {
		t.Fatal("the second read is not answered")
	}
}

func TestReplicaSignsNothingAgainstWhatItCommitted(t *testing.T) {
	a := newArena(t)
	a.forkLeader(true)
	leader, follower := a.Servers[1], a.Servers[2]
	committed := follower.Committed()
	for range 3 {
		leader.LogEvent(replica.Tick, 0)
		if p := a.result(leader, a.Get(a.key), 0); p != nil {
			t.Fatalf("the two sign %+v on different logs", p)
		}
	}
	if follower.Committed() != committed || !follower.Contradicts(leader.Replica) {
		t.Fatal("the follower has given up its log, or cannot tell that it must")
	}
	// Once the rogue is proven guilty, the follower opens blank and takes the leader's branch.
	follower.OpenBlank(false)
	leader.LogEvent(replica.Condemn, 0)
	follower.LogEvent(replica.Condemn, 0)
	a.run(0)
	a.reads("new", 0)
}

// Any local event is a correct run, so a rogue may condemn an honest seat. If that ended its floor, it could
// vote for the replica that lacks a write, and confirm that one's stale reads.
func TestRogueCannotCondemnItsFloorAway(t *testing.T) {
	a := newArena(t)
	rogue, behind := a.Servers[0], a.Servers[2]
	a.result(rogue, a.Put(a.key, "new"), 2)
	rogue.OpenBlank(false)
	a.Join()
	rogue.LogEvent(replica.Condemn, 1)
	a.run(1)
	if p := a.result(behind, a.Get(a.key), 1); p != nil {
		t.Fatalf("a replica that lacks the write serves: %+v", p)
	}
	a.run()
	a.reads("new")
}

// A rogue can give floors that no honest log reaches. They end once both others hold the proof, in
// whichever order they come to, and even if their first messages about it are lost.
func TestProofEndsAFloorFromTheRogue(t *testing.T) {
	for _, restart := range []bool{false, true} {
		for _, lose := range []bool{false, true} {
			a := newArena(t)
			for _, s := range a.Servers[1:] {
				s.Restart()
				a.Settle(0)
				a.Deliver(a.Forge(0, replica.Message{
					Type: replica.JoinGrant, Seat: s.Seat, Term: 9, LogTerm: 9, Index: 1000, Third: a.Servers[s.Seat.Third(0)].Stream(),
				}))
			}
			if a.run(0); !a.Servers[1].View().BelowFloor || !a.Servers[2].View().BelowFloor {
				t.Fatal("the rogue's floors do not hold")
			}
			for _, s := range a.Servers[1:] {
				if s.LogEvent(replica.Condemn, 0); lose {
					a.Flight = nil
				}
				a.Settle(0)
			}
			if restart {
				a.Servers[1].Restart()
			}
			a.run(0)
			a.reads("old", 0)
		}
	}
}

// A rogue can keep a write's receipt back until the session is closed. The reply is then a true Expired for
// a write that has applied, which is why a client never signs a write anew.
func TestExpiredWriteAppliesOnce(t *testing.T) {
	a := newArena(t)
	rogue, q := a.Servers[0], a.Put(a.key, "new")
	applied := a.result(rogue, q)
	for i := range uint64(8) {
		other := a.Put([]byte("other"), "x")
		other.Session = 2 + i
		a.result(rogue, a.Sign(other))
	}
	a.result(rogue, q)
	if p := a.Replies[0]; p.Status != replica.Expired || rogue.Receipt(p.Position).Ack == nil {
		t.Fatalf("the reply is %+v, and should be Expired with two signatures", p.Reply)
	}
	if p := a.result(rogue, a.Get(a.key)); p.Record.Revision != applied.Index {
		t.Fatalf("the write has applied again: %+v", p)
	}
	a.convictsOfLogging(rogue, (&replica.Reply{Request: a.Put(a.key, "newer"), Status: replica.Expired}).Append(nil))
}

// No correct run sends these, so they can only arrive unverified, and each convicts its sender.
func TestForgedMessageHasNoEffectAndConvicts(t *testing.T) {
	for name, m := range map[string]replica.Message{
		"the last term":        {Type: replica.Round, Term: replica.MaxHeard - 1},
		"a vote for a new log": {Type: replica.Vote, Term: 9, LogTerm: 8, Index: 1, Forced: true},
		"an empty shard":       {Type: replica.Offer, Term: 9, LogTerm: 9, Index: replica.RootEvery, Table: make([]byte, 34)},
		"a log from the start": {Type: replica.Append, Term: 9, Commit: 1, Entries: []replica.LogEntry{{Term: 9}}},
	} {
		t.Run(name, func(t *testing.T) {
			a := newArena(t)
			for m.Seat = range replica.Seat(2) {
				e, before := a.Forge(2, m), a.Servers[m.Seat].View()
				e.Verified = false
				if a.Deliver(e); a.Servers[m.Seat].View() != before || len(a.Flight) > 0 {
					t.Fatalf("seat %d acts on it", m.Seat)
				}
				a.convictsOfLogging(a.Servers[2], e.Message.Append(nil))
			}
			a.reads("old", 2)
		})
	}
}

// A rogue follower raises its term by a correct run, and could end every term through its acknowledgements.
func TestIgnoredFollowerEndsNoTerm(t *testing.T) {
	for name, condemned := range map[string]bool{"unverified": false, "condemned": true} {
		t.Run(name, func(t *testing.T) {
			a := newArena(t)
			leader, rogue := a.Servers[0], a.Servers[2]
			if condemned {
				leader.LogEvent(replica.Condemn, 2)
				a.Servers[1].LogEvent(replica.Condemn, 2)
			}
			rogue.LogEvent(replica.Depose, 0)
			for range 200 {
				leader.LogEvent(replica.Tick, 0)
				a.pass(0, 2)
				for _, e := range a.Take(func(e replicatest.Envelope) bool { return e.Seat == 2 }) {
					e.Verified = condemned
					a.Deliver(e)
				}
				a.Settle()
			}
			if v := leader.View(); v.Lead != 0 || v.Term >= rogue.View().Term {
				t.Fatalf("the rogue has ended the term: %+v", v)
			}
			a.reads("old", 2)
		})
	}
}
