package server

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/internal/witness"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// Seat 0 abuses the ways in which a witness does without a challenge, or without a replay.

// stampedSegment returns what seat 0 shows seat 1 of the segment after a position.
func (u *union) stampedSegment(from uint64) (shown *frame.Retrace) {
	before := u.intercept
	u.intercept = func(_, _ charter.ID, f frame.Frame) bool {
		r, ok := f.(*frame.Retrace)
		if ok {
			shown = r
		}
		return ok
	}
	u.deliver(u.seats[1], u.seats[0], &frame.RetraceAsk{Stream: u.head(0).Stream, From: from})
	u.await(patience, "it shows the segment", func() bool { return shown != nil })
	u.intercept = before
	return shown
}

func (u *union) awaitProofAt(seat replica.Seat) {
	u.t.Helper()
	u.await(promised, "the rogue is exposed", func() bool { return u.node(seat).docket.State(u.seats[0]) == dispute.Exposed })
}

func TestForkIsProvenThoughOtherStampedSegmentsAreShown(t *testing.T) {
	t.Parallel()
	const retention = 2 * time.Minute
	u := newUnion(t, retention)
	end := u.closeSegments(2)
	ancient := [...]*frame.Retrace{u.stampedSegment(1), u.stampedSegment(end - 1)}
	u.run(retention * 3 / 2)
	past := u.receipt().Authenticator.Position
	u.closeSegments(2)
	u.run(forgotten)
	asks := 0
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		_, ok := f.(*frame.RetraceAsk)
		if ok {
			asks++
			u.deliver(to, from, ancient[asks%2])
		}
		return ok
	}
	u.node(1).witness.Compare(new(u.node(0).signer.Authenticate(u.head(0).Stream, past, wire.Hash{}, wire.Hash{})))
	if u.awaitProofAt(1); asks == 0 {
		t.Error("the witness asked for no stamps, so the test shows nothing")
	}
}

// The rogue answers each request for stamps just in time, and keeps streams that
// the witness met earlier in need of more.
func TestEveryStreamGetsItsTurnToAskForStamps(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	const streams = 11 // three more than the window
	asked, held := map[chain.Stream]bool{}, []*frame.Retrace(nil)
	invented := func(i int) chain.Stream {
		return chain.Stream{Server: u.seats[0], Incarnation: chain.Incarnation{byte(i + 1)}}
	}
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if ask, ok := f.(*frame.RetraceAsk); ok {
			asked[ask.Stream], held = true, append(held, &frame.Retrace{Stream: ask.Stream})
			return true
		}
		// Its fellow's release and an outside witness's move the audit on by one position.
		if e, ok := f.(*frame.Evidence); ok {
			if ch, ok := e.Item.(*evidence.Challenge); ok && ch.Audit != nil {
				answer := &evidence.Answer{Challenge: ch.ID()}
				for _, id := range [...]charter.ID{u.seats[2], u.outside()} {
					answer.Releases = append(answer.Releases, evidence.NewRelease(u.nodes[id].signer, ch.Audit.Target.Stream, ch.Audit.From+1))
				}
				u.deliver(to, from, &frame.Evidence{Item: answer})
				return true
			}
		}
		return false
	}
	u.everyMoment = func() {
		if u.now%time.Second == 0 && len(held) > 0 {
			u.deliver(u.seats[0], u.seats[1], held[0])
			held = held[1:]
		}
	}
	for i := range streams {
		u.node(1).witness.Compare(new(u.node(0).signer.Authenticate(invented(i), 1000, wire.Hash{}, wire.Hash{})))
	}
	if u.run(time.Second / 2); len(asked) > streams-3 {
		t.Fatalf("%d streams are asked for at once, so the test shows nothing", len(asked))
	}
	u.await(promised-time.Second/2, "the last stream is asked for", func() bool { return asked[invented(streams-1)] })
}

// sendChallengeBy returns a new challenge to seat 0 by the client of a seat's firm.
func (u *union) sendChallengeBy(seat replica.Seat, nonce uint64) *evidence.Challenge {
	clients := u.charter.Clients()
	client := clients[slices.IndexFunc(clients, func(id charter.ID) bool { return u.charter.Member(id).Firm == u.charter.Member(u.seats[seat]).Firm })]
	in := replica.Input{Kind: replica.KindRequests, Requests: []replica.Request{{Op: replica.Get, Client: client, Nonce: nonce, Key: []byte(theKey)}}}
	ch := &evidence.Challenge{Accused: u.seats[0], Send: &evidence.SendDemand{Entry: in.Append(nil), Values: [][]byte{nil}}}
	ch.Sign(chain.Signer{Member: client, Union: u.charter.Union(), Key: u.keys[client]})
	return ch
}

// deviateOutOfTouch returns a union whose seat 0 has deviated too far back for the
// probes, after a silence that has put the deadline off.
func deviateOutOfTouch(t *testing.T) *union {
	u := newUnion(t, longRetention)
	u.intercept = func(from, to charter.ID, _ frame.Frame) bool { return from == u.seats[0] || to == u.seats[0] }
	u.run(2 * promised)
	delete(u.nodes, u.seats[2]) // or the rogue would do the same to it
	u.node(0).Step = func(_ charter.Shard, r *replica.Replica, state trie.State, in *replica.Input) ([]replica.Output, error) {
		outputs, err := r.Step(state, in)
		if in.Kind == replica.KindPrompt && in.Prompt == replica.Canvass {
			outputs = append(outputs, replica.Output{Entry: (&replica.Reply{}).Append(nil), Reply: &replica.Reply{}})
		}
		return outputs, err
	}
	u.shard(0).prompt(replica.Canvass, 0)
	for range 8 {
		u.shard(0).prompt(replica.Checkpoint, 0)
	}
	return u
}

// The rogue answers no ping, and signs ever lower positions, so that the lowest is always new.
func TestDeviationIsProvenThoughLowerClaimsKeepComing(t *testing.T) {
	t.Parallel()
	u := deviateOutOfTouch(t)
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if e, ok := f.(*frame.Evidence); ok {
			_, challenge := e.Item.(*evidence.Challenge)
			return challenge && from == u.seats[0] // its message would be lower still
		}
		return from == u.seats[0] || to == u.seats[0]
	}
	for range 100 {
		u.shard(0).prompt(replica.Checkpoint, 0)
	}
	s, lowest := u.shard(0), len(u.shard(0).log.Checkpoints)-1
	u.everyMoment = func() {
		if u.now%time.Second == 0 {
			lowest--
			u.node(1).witness.Compare(new(s.authenticate(s.n.incarnation, s.log.Checkpoints[lowest].Point)))
		}
	}
	u.awaitProofAt(1)
}

// The rogue answers no ping, and each send challenge just in time.
func TestDeviationIsProvenThoughASendChallengeIsAlwaysOpen(t *testing.T) {
	t.Parallel()
	u := deviateOutOfTouch(t)
	open, openedAt := u.sendChallengeBy(2, 1), u.now
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		e, ok := f.(*frame.Evidence)
		if !ok {
			return from == u.seats[0] || to == u.seats[0]
		}
		ch, ok := e.Item.(*evidence.Challenge)
		return ok && ch.ID() == open.ID()
	}
	u.everyMoment = func() {
		if u.now-openedAt > patience*2/3 {
			u.deliver(u.seats[1], u.seats[0], &frame.Evidence{Item: open})
			open, openedAt = u.sendChallengeBy(2, uint64(u.now)), u.now
		}
		u.deliver(u.seats[2], u.seats[1], &frame.Evidence{Item: open})
	}
	u.node(1).witness.Compare(new(u.head(0)))
	u.awaitProofAt(1)
}

// The rogue answers seat 1 nothing, and everyone else's send challenges at once.
func TestAuditChallengeSpreadsThoughSendChallengesAreAnsweredToOthers(t *testing.T) {
	for name, origin := range map[string]replica.Seat{"its own firm's": 0, "another firm's": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			bait, others := u.sendChallengeBy(origin, 1), [...]charter.ID{u.seats[2], u.outside()}
			client := u.sendChallengeBy(0, 1).Origin
			u.intercept = func(from, to charter.ID, f frame.Frame) bool {
				e, ok := f.(*frame.Evidence)
				if !ok || to != u.seats[0] {
					return false
				}
				ch, ok := e.Item.(*evidence.Challenge)
				return ok && (ch.Audit != nil || from == u.seats[1])
			}
			u.everyMoment = func() {
				for _, id := range others {
					decoy := bait // with which it fills the list of those who are to have the answer
					if origin == 0 {
						decoy = u.sendChallengeBy(0, uint64(u.now/time.Second)+1) // or its firm's one place
					}
					for conn := range 16 {
						u.nodes[id].Handle(transport.Peer{Member: client, Conn: uint64(conn + 1)}, &frame.Evidence{Item: decoy})
					}
				}
			}
			u.deliver(u.seats[origin], u.seats[1], &frame.Evidence{Item: bait})
			u.node(1).witness.Compare(new(u.node(0).signer.Authenticate(u.head(0).Stream, u.head(0).Position+1<<20, wire.Hash{}, wire.Hash{})))
			u.await(promised, "the others suspect it", func() bool {
				return u.heldAs(0, dispute.Suspected) && u.nodes[u.outside()].docket.State(u.seats[0]) == dispute.Suspected
			})
		})
	}
}

// A full form may span checkpoints. What precedes its opening is clean only as another stream's.
func TestNothingBeforeAnOpeningIsStampedForItsStream(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.closeSegments(2)
	u.losePower(0, 2)
	u.expectHealth()
	s, stream := u.shard(0), u.head(0).Stream
	opened, _, _ := s.log.Span(stream.Incarnation)
	u.closeSegments(1)
	whole, handover := s.frameSegment(stream.Incarnation, s.log.Checkpoints[0], s.log.Checkpoints[len(s.log.Checkpoints)-1].Point)
	whole.Full = &evidence.Full{Handover: handover}
	view := s.n.Disk.View()
	defer view.Close()
	u.must(s.n.fill(whole, view, s.log.Checkpoints[0]))

	var ends []uint64
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		switch f := f.(type) {
		case *frame.Retrace:
			f.Segments = nil
		case *frame.Evidence:
			if ch, ok := f.Item.(*evidence.Challenge); ok && ch.Audit != nil && ch.Audit.Target.Stream == stream && ch.Audit.From == 0 {
				u.deliver(to, from, &frame.Evidence{Item: &evidence.Answer{Challenge: ch.ID(), Segment: whole}})
				return true
			}
		case *frame.Stamps:
			for _, stamp := range f.Stamps {
				if stamp.Stream == stream && from == u.seats[1] {
					ends = append(ends, stamp.End)
				}
			}
		}
		return false
	}
	u.loseDisk(1, storage.NewMemory(), 3)
	if len(ends) == 0 || slices.Min(ends) < opened {
		t.Errorf("the stream opens at %d, and has stamps on the segments that end at %v", opened, ends)
	}
}

// Seat 0 hides a colluder's fork behind two openings, of which the second is of its own stream again.
func TestSendersBeforeAReopeningAreCompared(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	var ack frame.Item
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if p, ok := f.(*frame.Parcel); ok && from == u.seats[2] && to == u.seats[0] && len(p.Items) > 0 && p.Items[0].Message != nil {
			ack = p.Items[0]
		}
		return false
	}
	u.put(theKey, truth)
	u.run(4 * time.Second)
	u.intercept = func(from, _ charter.ID, _ frame.Frame) bool { return from == u.seats[0] || from == u.seats[2] }
	u.deliver(u.seats[2], u.seats[0], u.forge(2, u.node(2).incarnation, u.head(2).Position-1, ack))
	s := u.shard(0)
	s.log.Flush()
	u.run(2 * TickEvery)
	start, own := s.log.Checkpoints[len(s.log.Checkpoints)-1], s.n.incarnation
	segment, _ := s.frameSegment(own, start, s.log.Last)
	segment.Full = new(evidence.Full)
	view := s.n.Disk.View()
	defer view.Close()
	u.must(s.n.fill(segment, view, start))
	state := storage.Recorder(view, 0)
	replay, err := segment.ReplayOn(s.n.Checker, state)
	u.must(err)
	last := s.log.Last
	for _, open := range [...]replica.Input{{Incarnation: chain.Incarnation{1}, Continues: own}, {Incarnation: own, Continues: chain.Incarnation{1}}} {
		open.Kind, segment.Full.Handover = replica.KindOpen, new(s.authenticate(open.Continues, last))
		outputs, err := replay.Replica.Step(state, &open)
		u.must(err)
		for _, out := range append([]replica.Output{{Entry: open.Append(nil)}}, outputs...) {
			last = chain.Point{Position: last.Position + 1, Prev: chain.Link(last.Prev, last.Position, last.Digest), Digest: wire.Sum(out.Entry)}
			segment.Entries = append(segment.Entries, out.Entry)
		}
	}
	segment.End, segment.Exhibits = s.authenticate(own, last), state.Exhibits()
	segment.SignFull(s.n.signer)

	delete(u.nodes, u.seats[0])
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if e, ok := f.(*frame.Evidence); ok && from == u.seats[1] && to == u.seats[0] {
			if ch, ok := e.Item.(*evidence.Challenge); ok && ch.Audit != nil {
				u.deliver(to, from, &frame.Evidence{Item: &evidence.Answer{Challenge: ch.ID(), Segment: segment}})
			}
		}
		return from == u.seats[2] || to == u.seats[2]
	}
	u.node(1).witness.Compare(&segment.End)
	u.await(promised, "the colluder is exposed", func() bool { return u.node(1).docket.State(u.seats[2]) == dispute.Exposed })
}

// It is not parallel, as it counts the bytes that the process allocates.
func TestRepeatedFeedsCostTheirWitnessLittle(t *testing.T) {
	u := newUnion(t, longRetention)
	parcel := func(first uint64, inputs int) *frame.Parcel {
		var feed witness.Feed
		for i := range uint64(inputs) {
			feed.Add(1, first+i, &replica.Input{Kind: replica.KindPrompt, Prompt: replica.Tick}, witness.Source{}, nil)
		}
		return &frame.Parcel{Feeds: []frame.Feed{{Run: feed.Take()}}, Seal: &chain.Parcel{Server: u.seats[0], Incarnation: u.node(0).incarnation}}
	}
	gap := u.head(0).Position + 10
	u.deliver(u.seats[0], u.seats[1], parcel(gap, 16000))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range 1000 { // one parcel can hold as many in a large union
		u.deliver(u.seats[0], u.seats[1], parcel(gap+8000, 1))
	}
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 256<<20 {
		t.Errorf("a few kilobytes of feed had the witness copy %d MiB", (after.TotalAlloc-before.TotalAlloc)>>20)
	}
}

// Here the witness has only the stamped segment to prove it with.
func TestForkOfForgottenHistoryIsProvenByItsStampedSegment(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	past := u.receipt().Authenticator.Position
	u.closeSegments(3)
	u.run(forgotten)
	shown := u.watchSegments(u.seats[0], u.seats[1])
	u.node(1).witness.Compare(new(u.node(0).signer.Authenticate(u.head(0).Stream, past, wire.Hash{}, wire.Hash{})))
	if u.expectProof(); len(shown.stamped) == 0 || len(shown.full) > 0 {
		t.Errorf("it was shown %v stamped and %v in full", shown.stamped, shown.full)
	}
}

// A claim ahead of the audit waits for the server's return. An old one is pursued at once,
// but it is the send challenge that others are asked to try.
func TestSilentServerIsLeftToItsSendChallenge(t *testing.T) {
	for name, old := range map[string]bool{"a claim ahead": false, "an old claim": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			position, audits := u.receipt().Authenticator.Position, map[charter.ID]int{}
			u.closeSegments(1)
			if u.run(forgotten); !old {
				position = u.head(0).Position + 9
			}
			u.intercept = func(from, to charter.ID, f frame.Frame) bool {
				if ask, ok := f.(*frame.RetraceAsk); ok {
					u.deliver(to, from, &frame.Retrace{Stream: ask.Stream})
				} else if e, ok := f.(*frame.Evidence); ok && to == u.seats[0] {
					if ch, ok := e.Item.(*evidence.Challenge); ok && ch.Audit != nil {
						audits[from]++
					}
				}
				return from == u.seats[0] || to == u.seats[0]
			}
			u.node(1).witness.Compare(new(u.node(0).signer.Authenticate(u.head(0).Stream, position, wire.Hash{}, wire.Hash{})))
			u.run(time.Second)
			u.deliver(u.seats[2], u.seats[1], &frame.Evidence{Item: u.sendChallengeBy(2, 1)})
			u.run(3 * patience)
			if u.nodes[u.outside()].docket.State(u.seats[0]) != dispute.Suspected || audits[u.outside()] > 0 || audits[u.seats[1]] > 0 != old {
				t.Errorf("the outside witness does not suspect it, or these members sent audit challenges: %v", audits)
			}
		})
	}
}

// Once the server answers the send challenge, that no longer stands in for the audit.
func TestAuditChallengeSpreadsOnceItsServerAnswersAnything(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	open, spread := [...]*evidence.Challenge{u.sendChallengeBy(1, 1), u.sendChallengeBy(2, 1)}, false
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		e, ok := f.(*frame.Evidence)
		if !ok || to != u.seats[0] {
			return false
		}
		ch, ok := e.Item.(*evidence.Challenge)
		spread = spread || ok && ch.Audit != nil && from == u.outside()
		return ok && (ch.Audit != nil || ch.ID() == open[0].ID() || ch.ID() == open[1].ID())
	}
	u.everyMoment = func() { // it always owes one of two firms', and answers each just in time
		if i := u.now / (2 * time.Second) % 2; u.now%(2*time.Second) == 0 {
			u.deliver(u.seats[1], u.seats[0], &frame.Evidence{Item: open[i]})
			open[i] = u.sendChallengeBy(replica.Seat(1+i), uint64(u.now))
		}
		for _, ch := range open {
			u.deliver(u.seats[2], u.seats[1], &frame.Evidence{Item: ch})
		}
	}
	u.node(1).witness.Compare(new(u.node(0).signer.Authenticate(u.head(0).Stream, u.head(0).Position+1<<20, wire.Hash{}, wire.Hash{})))
	u.await(promised, "the outside witness tries the audit challenge", func() bool { return spread })
}
