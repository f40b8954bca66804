package server

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Attacks on the fixes of A1, A11, A14, A26, A38, A39, C16, H23, H38, H53 and H60.

// Seat 1 keeps an old log while it is refilled, and goes back to it after a waiver. At each stage the rogue
// challenges it for every signature that it has given, in any of its streams. Its new key is refused that directory too.
func TestOldLogFramesNobodyWhateverIsAskedOfIt(t *testing.T) {
	t.Parallel()
	u := refillingOldDisk(t)
	honest, signed, segments := u.seats[1], map[chain.Stream]map[uint64]chain.Authenticator{}, 0
	note := func(a chain.Authenticator) {
		if signed[a.Stream] == nil {
			signed[a.Stream] = map[uint64]chain.Authenticator{}
		}
		if was, known := signed[a.Stream][a.Position]; known && was.Hash() != a.Hash() {
			t.Fatalf("it has signed a fork at position %d", a.Position)
		}
		signed[a.Stream][a.Position] = a
	}
	watch := func() {
		u.observe(func(from, _ charter.ID, f frame.Frame) {
			if p, ok := f.(*frame.Parcel); ok && from == honest {
				for i := range p.Seal.Points {
					note(p.Seal.Authenticator(i))
				}
			} else if s := segmentIn(f); s != nil && from == honest {
				replay, err := s.Replay(chain.NewChecker(u.node(1).charter()))
				if segments++; err == nil && replay.Guilt != nil {
					t.Fatalf("the verifier convicts it: %+v", replay.Guilt)
				}
				note(s.End)
			}
		})
	}
	targets := []chain.Authenticator{*u.node(2).witness.Latest(honest, 0)}
	for _, c := range u.shard(1).log.Checkpoints {
		targets = append(targets, u.shard(1).authenticate(c.Point))
	}
	askForAll := func() {
		targets = append(targets, u.head(1))
		for _, target := range targets {
			note(target)
			for _, from := range []uint64{0, target.Position / 2, target.Position - 1} {
				u.challenge(0, honest, &evidence.Challenge{Accused: honest, Audit: &evidence.AuditDemand{Target: target, From: from}})
				u.run(TickEvery)
			}
		}
	}
	watch()
	askForAll()
	rotated := chartertest.Amended(u.charter, chartertest.RotateKey(u.charter, u.charter.Member(honest).Name))
	u.expectRefused(rotated, rotated.Named(u.charter.Member(honest).Name).ID, u.backup(1))
	u.losePower(1, 9)
	askForAll()
	if u.shard(1).old == nil {
		t.Fatal("it keeps no old log")
	}
	u.start(u.seats[0], storage.NewMemory(), 8)
	u.start(u.seats[2], storage.NewMemory(), 8)
	u.intercept = nil
	watch()
	u.amend(u.newest().Waiver(0, u.seats))
	u.expectValue(paid)
	u.readOften(20) // over the positions that the blank stream had
	askForAll()
	if u.expectCorrectLog(1); segments == 0 || len(signed) < 4 {
		t.Fatalf("it has shown %d segments of %d streams", segments, len(signed))
	}
	u.confirm()
}

// A witness looks up any reply that a client brings, signed or not. A revoked client makes some up, and reads the verdicts.
func TestRevokedClientLearnsNoValueByGuessing(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	revoked := u.clientOf(2)
	u.amend(charter.Change{Kind: charter.RevokeClient, Name: u.charter.Member(revoked).Name})
	u.put("balance", "100")
	guess, err := replica.ParseReply(u.do(session.Op{Kind: replica.Get, Key: []byte("balance")}).Signed().Entry)
	u.must(err)
	u.confirm()
	report, heard := new(frame.Report), u.overhear(revoked)
	for _, value := range []string{"99", "100"} {
		guess.Request.Client, guess.Record.Value = revoked, wire.Sum([]byte(value))
		report.Streams = append(report.Streams, frame.Sighting{Stream: u.head(0).Stream, Reply: guess.Append(nil)})
	}
	u.deliver(revoked, u.seats[1], report)
	u.run(time.Second)
	for _, f := range *heard {
		if v, ok := f.(*frame.Verdicts); ok && v.Verdicts[0] == frame.Gone && v.Verdicts[1] == frame.Gone {
			return
		}
	}
	t.Fatalf("its guesses are told apart, or left waiting: %+v", (*heard)[0])
}

// backdateAfterIdling has the client ask once, and again after a pause. The rogue answers late, at a position from just after the first call.
func backdateAfterIdling(u *union, pause time.Duration, sign func(*frame.Item)) {
	u.t.Helper()
	u.startClient(5)
	began := u.now
	u.get()
	u.pad(50)
	position := u.head(0).Position - 10
	u.shard(0).logEvent(replica.Checkpoint, 0)
	u.run(began + pause - u.now)
	var lie *frame.Parcel
	u.intercept = func(from, _ charter.ID, f frame.Frame) bool {
		if requests, ok := f.(*frame.Requests); ok && lie == nil {
			item := falseResult(requests.Calls[0].Request)
			sign(&item)
			lie = u.forge(0, u.stream(0), position, item)
		}
		return from == u.client && (is[*frame.Requests](f) || is[*frame.Relay](f) || challengeIn(f) != nil)
	}
	u.session.Start(readOfTheKey, promised, func(*session.Result, error) {})
	u.run(time.Second)
	u.await(promised, "the position is released", func() bool { return u.shard(0).log.Checkpoints[0].Position > position })
	u.deliver(u.seats[0], u.client, lie)
	u.intercept = nil
	u.await(promised, "it is on the liar's record", u.accountedFor)
}

// The second call begins so long before the first survey is as old as retention.
func TestBackdatedResultLeavesATraceJustBeforeASurveyIsOutOfDate(t *testing.T) {
	t.Parallel()
	for _, early := range []time.Duration{-time.Second, 200 * time.Millisecond, 3 * time.Second} {
		t.Run(early.String(), func(t *testing.T) {
			backdateAfterIdling(newUnion(t, shortRetention), shortRetention-early, func(*frame.Item) {})
		})
	}
}

func TestRogueCannotAcknowledgeItsOwnBackdatedResult(t *testing.T) {
	t.Parallel()
	for name, alter := range map[string]func(*replica.Message){
		"as it is":            func(*replica.Message) {},
		"for another seat":    func(m *replica.Message) { m.Seat = 1 },
		"in a roster to come": func(m *replica.Message) { m.Roster = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			u := newUnion(t, shortRetention)
			backdateAfterIdling(u, 2*shortRetention, func(item *frame.Item) {
				u.countersign(0, u.stream(0), item)
				item.Ack = u.signAnew(item.Ack, alter)
			})
		})
	}
}

// hideInAGoneSpan has the rogue run a process that nobody follows. It signs a lie into that stream, amid so many true refusals on
// either side. The witnesses will never replay any. Asked for one, it shows a correct run, which only the lie contradicts.
func hideInAGoneSpan(u *union, refusals int, lie frame.Item) {
	hidden := u.clone(u.node(0), 5)
	u.run(time.Second)
	u.twins = nil
	for seed := range uint64(2) {
		u.start(u.seats[0], u.stop(0), 6+seed)
		u.await(promised, "it leads again", func() bool { return u.view(0).Lead == 0 && u.view(0).CaughtUp })
	}
	u.confirm()
	stream := hidden.shard().stream()
	u.every(moment, func() {
		for _, out := range u.drive(hidden.Node) {
			if out.To.Member == u.client || is[*frame.Evidence](out.Frame) && challengeIn(out.Frame) == nil {
				u.deliver(u.seats[0], out.To.Member, out.Frame)
			}
		}
	})
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		ch := challengeIn(f)
		ofHidden := ch != nil && to == u.seats[0] && ch.Audit != nil && ch.Audit.Target.Stream == stream
		if ofHidden {
			hidden.Handle(transport.Peer{Member: from}, f)
		}
		return ofHidden
	})
	refuse := func() {
		for i := range uint64(refusals) {
			read := frame.Call{Request: replica.Request{Op: replica.Get, Client: u.client, Key: []byte(theKey), Nonce: i}}
			hidden.Handle(transport.Peer{Member: u.client, Conn: 1}, &frame.Requests{Calls: []frame.Call{read}})
		}
		u.step()
	}
	refuse()
	hidden.shard().logEvent(replica.Forget, 0)
	position := hidden.shard().log.Head.Position
	hidden.shard().logEvent(replica.Checkpoint, 0)
	u.deliver(u.seats[0], u.client, u.forge(0, stream.ID(), position, lie))
	refuse()
}

func TestLieAmidTrueRefusalsOfAGoneSpanIsProven(t *testing.T) {
	t.Parallel()
	read := replica.Request{Op: replica.Get, Client: 5, Key: []byte(theKey)}
	refusal := frame.Item{Entry: (&replica.Reply{Request: read, Status: replica.Denied}).Append(nil)}
	for name, c := range map[string]struct {
		refusals, decoys int
		lie              frame.Item
	}{
		"a false refusal":                     {1, 0, refusal},
		"a false refusal among hundreds":      {300, 0, refusal},
		"a false result":                      {300, 0, falseResult(read)},
		"a false result behind released ones": {1, 300, falseResult(read)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, shortRetention)
			u.pad(c.decoys)
			old := u.stream(0)
			u.awaitDropped(0)
			u.run(forgotten)
			hideInAGoneSpan(u, c.refusals, c.lie)
			for i := range uint64(c.decoys) {
				u.deliver(u.seats[0], u.client, u.forge(0, old, 1+i, falseResult(read)))
			}
			u.expectProof()
			u.expectTruth()
		})
	}
}

// The leader leaves the value out of a true result, and sends that again and again while the client fetches the value.
func TestResultWithoutItsValueIsAcceptedOnce(t *testing.T) {
	t.Parallel()
	u, asks, disk := newUnion(t, longRetention), 0, new(failingSpool)
	u.confirm()
	u.session.Spool = disk
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if is[*frame.ValueAsk](f) {
			asks++
		}
		p, ok := f.(*frame.Parcel)
		if ok = ok && to == u.client; ok {
			p.Items[0].Values = nil
			for range 1000 {
				u.deliver(from, to, p)
			}
		}
		return ok
	})
	if u.expectTruth(); asks > charter.Seats || disk.records != 1 {
		t.Fatalf("for one read the client has asked for the value %d times, and %d records wait for its disk", asks, disk.records)
	}
	u.confirm()
}

// A failingSpool works until it is given a record.
type failingSpool struct{ records uint64 }

func (s *failingSpool) Keep([]byte) uint64 { s.records++; return s.records }
func (s *failingSpool) Done(uint64)        {}
func (s *failingSpool) Failing() bool      { return s.records > 0 }

// Seat 2 says that it lags, and repeats each of its verdicts.
func TestWitnessThatFeignsALagIsAskedOnceARound(t *testing.T) {
	t.Parallel()
	const lasts = 15 * time.Second
	u, asks := newUnion(t, longRetention), 0
	u.observe(func(from, to charter.ID, f frame.Frame) {
		if status, ok := f.(*frame.Status); ok && from == u.seats[2] {
			status.AuditLag = time.Hour
		} else if is[*frame.StatusAsk](f) && from == u.client {
			asks++
		} else if is[*frame.Verdicts](f) && from == u.seats[2] && to == u.client {
			for range 100 {
				u.answer(from, to, f)
			}
		}
	})
	u.send(u.seats[2], []frame.Outgoing{{To: transport.Peer{Member: u.client}, Frame: u.node(2).Status(0)}})
	for end := u.now + lasts; u.now < end; {
		u.expectTruth()
	}
	if u.confirm(); asks == 0 || asks > int(lasts/time.Second) {
		t.Fatalf("the client has asked for a status %d times", asks)
	}
}

// Seat 1 loses its disk. The rogue opens blank at some moment, so that seat 2 may take a loss that is over for a second one.
func TestSoundReplicaTellsOfNoLossThatIsOver(t *testing.T) {
	t.Parallel()
	for name, apart := range map[string]bool{"it has seen the refill": false, "it has not": true} {
		t.Run(name, func(t *testing.T) {
			u := paidUnion(t, 4, noMoves)
			u.start(u.seats[1], storage.NewMemory(), 7)
			u.await(promised, "seat 1 has joined, and seat 2 sees its loss", func() bool {
				s := u.shard(2)
				return !u.view(1).Waiting && s.showsLoss(s.peerAt(1))
			})
			if apart {
				u.part(1, 2)
			}
			u.await(promised, "seat 1 is refilled", func() bool { return !u.shard(1).damaged() })
			u.start(u.seats[0], storage.NewMemory(), 8)
			var said time.Duration
			for end := u.now + 20*time.Second; u.now < end; u.step() {
				if u.now == end-10*time.Second {
					u.intercept = nil
				}
				if stalls := u.node(2).Status(0).Stalls; len(stalls) == 1 && stalls[0].Damaged {
					said += moment
				}
			}
			if said > time.Second {
				t.Errorf("for %v seat 2 says that both its peers lack data", said)
			}
			u.expectValue(paid)
		})
	}
}

// The rogue in seat 1 answers no request for a trail.
func TestWitnessThatShowsNoTrailHoldsUpNothing(t *testing.T) {
	t.Parallel()
	u := bootUnionOf(t, 5, shortRetention, firstSeeds)
	u.put(theKey, truth)
	leaver, spare, asks := u.seats[2], u.outside(), 0
	u.start(u.charter.Outside(0)[1], storage.NewMemory(), firstBoot)
	u.lose(func(_, to charter.ID, f frame.Frame) bool {
		ok := is[*frame.TrailAsk](f) && to == u.seats[1]
		if ok {
			asks++
		}
		return ok
	})
	u.amend(u.naming(charter.DrainServer, leaver)...)
	u.expectSeat(2, spare)
	u.confirm()
	began := u.now
	for seat := range replica.NoSeat {
		u.awaitDropped(seat)
	}
	u.expectHealth()
	u.await(2*u.charter.Limits().Grace, "the leaver has given up its copy", func() bool { return !u.hasCopy(leaver) })
	u.run(3 * u.charter.Limits().Grace)
	reports := 0
	u.observe(func(from, _ charter.ID, f frame.Frame) {
		if from == leaver && is[*frame.Report](f) {
			reports++
		}
	})
	u.run(promised)
	if asks == 0 || asks > 4*int((u.now-began)/time.Second) || reports > 0 {
		t.Fatalf("the successor has asked %d times, and the leaver still sends %d reports", asks, reports)
	}
}

// Seat 1 first shows a signature from the end of a long log, and then overlapping trails from its beginning.
func TestDistantTrailMakesNoRoomForOverlappingOnes(t *testing.T) {
	t.Parallel()
	const entries = 2000
	u := bootUnion(t, longRetention, firstSeeds, movesSoon)
	u.pad(entries)
	whole := u.openTrail(u.shard(0))
	for range 10 {
		u.shard(0).logEvent(replica.Checkpoint, 0)
		u.pad(entries)
		u.put(theKey, truth)
	}
	distant := evidence.TrailOf(u.head(0))
	for range 2 {
		u.shard(0).logEvent(replica.Checkpoint, 0)
		u.put(theKey, truth)
	}
	u.confirm()
	u.expectOverlapsToBeRefused(whole, distant)
}

// Seat 2 is cut off while a few keys are written very often, and then the leader loses its disk.
func TestLongTensOfThousandsOfReceiptsAreLookedUpInTime(t *testing.T) {
	if os.Getenv("LEDGERWATCH_LONG") != "1" {
		t.Skip("set LEDGERWATCH_LONG=1 to run this")
	}
	u := bootUnion(t, longRetention, firstSeeds, noMoves)
	u.confirm()
	u.cutOff(2)
	u.writeBusyKeys(40)
	u.run(patience)
	u.intercept = nil
	u.start(u.seats[0], storage.NewMemory(), 2)
	u.confirm()
}

// writeBusyKeys makes so many thousand writes to eight keys.
func (u *union) writeBusyKeys(thousands int) {
	for i := range 1000 * thousands {
		op := session.Op{Kind: replica.Put, Key: fmt.Append(nil, "busy ", i%8), Value: []byte(truth)}
		if u.session.Start(op, promised, func(_ *session.Result, err error) { u.must(err) }); i%1000 == 999 {
			u.await(promised, "the writes are done", func() bool { return u.session.UnderWay() == 0 })
		}
	}
}

// expectOverlapsToBeRefused has seat 1 answer a successor with one trail, and then with ever longer ends of another.
func (u *union) expectOverlapsToBeRefused(whole, first evidence.Trail) {
	spare, awaited, length := u.outside(), u.seats, len(whole.Digests)/2
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		ask, ok := f.(*frame.TrailAsk)
		if !ok || from != spare || to != u.seats[1] || ask.Stream.Server != u.seats[0] {
			return false
		}
		part := first
		if length++; ask.Before != 0 {
			for part = whole; len(part.Digests) > length; part.Digests = part.Digests[1:] {
				part.From = part.From.Next(part.Digests[0])
			}
		}
		u.answer(to, from, &frame.Trail{Ask: *ask, Awaited: awaited[:], Part: part})
		return true
	})
	u.switchOff(2)
	u.expectSeat(2, spare)
	u.run(3 * patience)
	stored := 0
	u.must(storage.Each(u.nodes[spare].Disk, storage.RowDigests, func(_, row []byte) error { stored += len(row); return nil }))
	if entries := len(whole.Digests); stored < entries/2*len(wire.Hash{}) || stored > 4*entries*len(wire.Hash{}) {
		u.t.Fatalf("the successor stores %d bytes of digests for %d entries", stored, entries)
	}
	u.expectTruth()
}

// Seat 1 has a signature on every entry of a long log. It answers with trails between any two that take the successor further back.
func TestTrailsBetweenAnySignaturesTakeBoundedRoom(t *testing.T) {
	t.Parallel()
	for _, longest := range []int{1, 8, 500} {
		const entries = 500
		u, random := bootUnion(t, longRetention, firstSeeds, movesSoon), rand.New(rand.NewPCG(1, uint64(longest)))
		u.shard(0).logEvent(replica.Checkpoint, 0)
		var heads []chain.Authenticator
		for range entries {
			u.pad(1)
			heads = append(heads, u.head(0))
		}
		whole := u.openTrail(u.shard(0))
		for range 2 {
			u.shard(0).logEvent(replica.Checkpoint, 0)
			u.put(theKey, truth)
		}
		u.confirm()
		spare, awaited, first := u.outside(), u.seats, entries-1
		u.lose(func(from, to charter.ID, f frame.Frame) bool {
			ask, ok := f.(*frame.TrailAsk)
			if !ok || from != spare || to != u.seats[1] || ask.Stream.Server != u.seats[0] || first == 0 {
				return false
			}
			first--
			start, end := heads[first].Position, heads[min(entries-1, first+1+random.IntN(longest))]
			digests := whole.Digests[start-whole.From.Position : end.Position-whole.From.Position]
			part := evidence.Trail{From: chain.Head{Position: start, Hash: heads[first].Hash()}, Digests: digests, To: end}
			u.answer(to, from, &frame.Trail{Ask: *ask, Awaited: awaited[:], Part: part})
			return true
		})
		u.switchOff(2)
		u.expectSeat(2, spare)
		u.run(promised)
		stored := 0
		u.must(storage.Each(u.nodes[spare].Disk, storage.RowDigests, func(_, row []byte) error { stored += len(row); return nil }))
		// Each signature takes a row at most, with its trail's ends.
		if shown := entries - 1 - first; shown < 4 || stored > 4*len(whole.Digests)*len(wire.Hash{})+shown*256 {
			t.Errorf("after %d trails of up to %d entries the successor stores %d bytes", shown, longest, stored)
		}
		u.expectTruth()
	}
}
