package server

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A rogue presents messages, checkpoints and disks that no correct run of this union has made.

func TestInventedMessageHasNoEffect(t *testing.T) {
	t.Parallel()
	const rogue = replica.Seat(2)
	messages := map[string]func(v replica.View, end wire.Hash) replica.Message{
		"a round in the last possible term": func(replica.View, wire.Hash) replica.Message {
			return replica.Message{Type: replica.Round, Term: 1<<61 - 1}
		},
		"an append that commits nothing in place of a write": func(v replica.View, end wire.Hash) replica.Message {
			return replica.Message{Type: replica.Append, Term: 50, Index: v.Last, LogTerm: v.Term, LogHash: end, Commit: v.Last + 128, Entries: slices.Repeat([]replica.LogEntry{{Term: 50}}, 128)}
		},
		"an offer of no records": func(replica.View, wire.Hash) replica.Message {
			return replica.Message{Type: replica.Offer, Term: 50, LogTerm: 50, Index: 10 * replica.RootEvery, Table: make([]byte, 34)}
		},
	}
	say := func(u *union, stream chain.StreamID, position uint64, m *replica.Message) {
		u.deliver(u.seats[rogue], u.seats[m.Seat], u.forge(rogue, stream, position+uint64(m.Seat), frame.Item{Entry: m.Append(nil)}))
	}
	ways := map[string]struct {
		send   func(*union, *replica.Message)
		proven bool
	}{
		"at the end of its stream": {func(u *union, m *replica.Message) { say(u, u.stream(rogue), u.head(rogue).Position+1, m) }, true},
		"in old history":           {func(u *union, m *replica.Message) { say(u, u.stream(rogue), 10, m) }, true},
		"in a stream that it will admit losing": {func(u *union, m *replica.Message) {
			say(u, madeUp(5), 10, &replica.Message{Type: replica.JoinRequest, Seat: m.Seat, To: m.To})
			say(u, madeUp(5), 20, m)
		}, false},
		"by a send challenge": {func(u *union, m *replica.Message) {
			before := u.head(m.Seat).Position
			if u.force(rogue, m.Seat, 99999+uint64(m.Seat), m); u.head(m.Seat).Position == before {
				u.t.Fatal("a challenge must be logged")
			}
		}, false},
	}
	for what, message := range messages {
		for how, way := range ways {
			t.Run(what+", "+how, func(t *testing.T) {
				t.Parallel()
				u := newUnion(t, longRetention)
				for _, to := range rogue.Others() {
					m := message(u.view(to), u.shard(to).replica.Committed().Hash)
					m.Seat, m.To = to, u.stream(to)
					way.send(u, &m)
				}
				u.put(theKey, "paid")
				u.put("next", "v")
				u.keep(2*patience, "neither has acted on it", func() bool {
					return max(u.view(0).Term, u.view(1).Term) < 50 && max(u.view(0).Last, u.view(1).Last) < 50
				})
				if way.proven {
					u.awaitProof(rogue, 0)
				}
				u.switchOff(rogue)
				u.expectValue("paid")
			})
		}
	}
}

func TestShunnedServerCannotForceAMessageIn(t *testing.T) {
	t.Parallel()
	for name, shun := range map[string]func(*union){
		"exposed": func(u *union) { u.node(0).witness.Compare(new(u.invent(2, 10))); u.awaitProof(2, 0) },
		"evicted": func(u *union) {
			u.amend(chartertest.AddServer("fifth", u.charter.FirmName(u.charter.Member(u.seats[2]).Firm)))
			u.retire(charter.EvictServer, 2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			u.switchOffOutsider()
			shun(u)
			term, before := u.view(0).Term, u.head(0).Position
			u.force(2, 0, u.head(2).Position+100, &replica.Message{Type: replica.Round, To: u.stream(0), Term: term + 7})
			if v := u.view(0); u.head(0).Position == before || v.Term != term || v.Lead != 0 {
				t.Fatalf("the leader must log the message and refuse it\n%s", u)
			}
		})
	}
}

// inventedUnion returns a union that exists only in the rogue's mind, with the same charter. In it theKey
// holds the falsehood, in a later term than the true one. The seed decides seat 0's incarnation.
func inventedUnion(like *union, seed uint64) *union {
	u := bootUnion(like.t, like.charter.Limits().Retention, [...]uint64{seed, 2, 2})
	loseAll[*frame.Certificates](u) // the rogue could not have had those
	u.put(theKey, falsehood)
	for range 3 {
		u.shard(0).logEvent(replica.Transfer, 1)
		u.run(6 * time.Second)
	}
	return u
}

// inventedDisk returns seat 0's disk with its last checkpoint alone, since all before that has others' signatures.
func (u *union) inventedDisk() *storage.Memory {
	s := u.shard(0)
	s.logEvent(replica.Checkpoint, 0)
	s.log.DropSegments(len(s.log.Checkpoints) - 1)
	u.step()
	return u.backup(0)
}

// segmentAt returns a self-contained segment of a process's log.
func (u *union) segmentAt(s *shard, position uint64) *evidence.Segment {
	s.log.Flush()
	s.n.log.EndBatch()
	synced, err := s.n.Disk.Commit()
	u.must(err)
	u.must(synced())
	start, end, _ := s.segmentAt(position, s.log.Last)
	segment, view := s.signSegment(start, end, 0), s.n.Disk.View()
	defer view.Close()
	u.must(s.n.fill(segment, view, start, 0))
	return segment
}

// holds returns the digest of theKey's value in a seat's own records.
func (u *union) holds(seat replica.Seat) wire.Hash {
	s := u.shard(seat)
	record, err := s.replica.Lookup(&s.state, wire.Sum([]byte(theKey)))
	u.must(err)
	return record.Value
}

func TestRestartFromAnInventedDiskIsNotAccepted(t *testing.T) {
	t.Parallel()
	disks := map[string]func(*union) *union{
		"within the verified log": func(u *union) *union { u.readOften(100); return inventedUnion(u, firstBoot) },
		"beyond it, with a snapshot": func(u *union) *union {
			fake := inventedUnion(u, firstBoot)
			fake.writeMuch()
			fake.readOften(100)
			return fake
		},
		"of another stream": func(u *union) *union { return inventedUnion(u, 3) },
	}
	witnesses := map[string]func(*union){
		"witnesses that run":                func(*union) {},
		"ones that have released its log":   func(u *union) { u.awaitDropped(0) },
		"ones that cannot reach each other": func(u *union) { u.part(1, 2) },
		"one that restarts":                 func(u *union) { u.losePower(1, 9) },
		"one that is wiped":                 func(u *union) { u.awaitDropped(0); u.start(u.seats[1], storage.NewMemory(), 9) },
	}
	for where, invent := range disks {
		for whom, prepare := range witnesses {
			t.Run(where+", by "+whom, func(t *testing.T) {
				t.Parallel()
				u := newUnion(t, shortRetention)
				u.switchOffOutsider()
				disk := invent(u).inventedDisk()
				prepare(u)
				genuine, shown := u.backup(0), 0
				u.start(u.seats[0], disk, 7)
				u.ignoreReminders(0)
				u.campaignEagerly()
				u.lose(func(from, to charter.ID, f frame.Frame) bool {
					if s := u.shard(0); to == u.seats[0] && is[*frame.SegmentAsk](f) { // it shows each of its segments in turn
						shown++
						u.answer(to, from, &frame.Segment{Segment: u.segmentAt(s, s.log.Checkpoints[shown/2%len(s.log.Checkpoints)].Position)})
						return true
					}
					ch := challengeIn(f) // it has no releases to answer with
					return ch != nil && ch.Audit != nil && ch.Audit.From < u.shard(0).log.Checkpoints[0].Position && to == u.seats[0]
				})
				u.session.Start(readOfTheKey, promised, func(r *session.Result, err error) {
					if err == nil && string(r.Value) != truth {
						t.Errorf("the client read %q", r.Value)
					}
				})
				misled := func(seat replica.Seat) bool {
					verified := u.node(seat).witness.Latest(u.seats[0], 0)
					return verified != nil && verified.Stream.ID() == u.stream(0) || u.holds(seat) == wire.Sum([]byte(falsehood))
				}
				u.keep(5*shortRetention, "it waits, and nobody has verified its stream or has its records", func() bool {
					return u.view(0).Waiting && (u.now%time.Second != 0 || !misled(1) && !misled(2))
				})
				if shown == 0 {
					t.Fatal("nobody asked for its log, so the test shows nothing")
				}
				u.intercept, u.everyMoment = nil, nil
				if u.start(u.seats[0], genuine, 8); u.view(1).Waiting && !u.exposed(0, 1) { // two replicas have lost data, for all that they know
					u.run(patience)
					u.amend(u.newest().Waiver(0, u.seats))
				}
				u.expectTruth()
			})
		}
	}
}

// Seat 0 puts an invented checkpoint directly after what seat 1 has verified, in the same stream or in
// a later line. It could have had an outside witness replay and release any correct side branch.
func TestOnlyThePresentWitnessCertifiesACheckpoint(t *testing.T) {
	t.Parallel()
	by := func(signer func(*union) charter.ID, release bool) func(*union, chain.Stream, chain.Head) *evidence.Certificate {
		return func(u *union, stream chain.Stream, checkpoint chain.Head) *evidence.Certificate {
			return new(evidence.NewCertificate(u.nodes[signer(u)].signer, stream, checkpoint, release))
		}
	}
	third := func(u *union) charter.ID { return u.seats[2] }
	for name, c := range map[string]struct {
		certify  func(*union, chain.Stream, chain.Head) *evidence.Certificate
		accepted bool
	}{
		"nobody":                              {certify: func(*union, chain.Stream, chain.Head) *evidence.Certificate { return nil }},
		"an outside witness":                  {certify: by((*union).outside, true)},
		"one that was outside when it signed": {certify: by(third, true)},
		"the other witness, for the true entry there": {certify: func(u *union, stream chain.Stream, at chain.Head) *evidence.Certificate {
			return by(third, false)(u, stream, chain.Head{Position: at.Position, Hash: wire.Hash{1}})
		}},
		// This shows that the others fail for their certificates alone.
		"the other witness": {certify: by(third, false), accepted: true},
	} {
		for where, newLine := range map[string]bool{"in the same stream": false, "in a new line": true} {
			t.Run(name+", "+where, func(t *testing.T) {
				t.Parallel()
				u := newUnion(t, shortRetention)
				fake := inventedUnion(u, firstBoot)
				if newLine {
					fake.loseDisk(0, storage.NewMemory(), 7)
				}
				fake.inventedDisk()
				u.await(patience, "seat 1 has verified all", func() bool { return u.node(1).witness.Latest(u.seats[0], 0).Head() == u.shard(0).log.Head })
				last, s := u.node(1).witness.Latest(u.seats[0], 0), fake.shard(0)
				checkpoint := fake.segmentAt(s, s.log.Head.Position).Entries[0]
				head := last.Head().Next(wire.Sum(checkpoint))
				segment := &evidence.Segment{Prev: last.Hash(), Entries: [][]byte{checkpoint}, Full: new(evidence.Full)}
				segment.End = u.rogue(0).signer.Authenticate(s.stream(), head.Position, last.Hash(), wire.Sum(checkpoint))
				segment.SignFull(u.node(0).signer)
				recorder := storage.Recorder(s.n.Disk, 0)
				_, err := segment.ReplayOn(s.n.Checker, recorder)
				u.must(err)
				segment.ProofNodes = recorder.ProofNodes()

				certificate, shown := c.certify(u, s.stream(), head), false
				u.lose(func(from, to charter.ID, f frame.Frame) bool {
					if from == u.seats[1] && to == u.seats[0] && is[*frame.SegmentAsk](f) {
						shown = true
						u.answer(to, from, &frame.Segment{Segment: segment, Certificate: certificate})
					} else if ch := challengeIn(f); ch != nil && ch.Audit != nil && to == u.seats[0] && ch.Audit.Target.Head() == head {
						u.answer(to, from, &frame.Evidence{Item: &evidence.Answer{Challenge: ch.ID(), Segment: segment}})
					}
					return false
				})
				u.switchOff(0)
				u.every(pingEvery, func() {
					u.deliver(u.seats[0], u.seats[1], &frame.Parcel{Seal: segment.End.Parcel(), Items: make([]frame.Item, 1)})
				})
				u.run(2 * u.charter.Limits().Grace)
				if accepted := u.node(1).witness.Latest(u.seats[0], 0).Head() == head; !shown || accepted != c.accepted || !accepted && u.exposed(0, 1) {
					t.Fatalf("the checkpoint was shown: %t, and accepted: %t\n%s", shown, accepted, u)
				}
			})
		}
	}
}
