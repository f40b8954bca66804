package server

import (
	"bytes"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/internal/tuning"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// In these tests a rogue has something small keep much memory alive, or take much time.

// The rogue follows, and runs correctly. It inlines each append in its feed, and ends each run with padding, at which
// parsing stops. The witness's copy of its replica keeps the appended writes, and by them every run.
// It is not parallel, as it counts the memory of the whole process.
func TestBugReplayKeepsPaddedFeedsInMemory(t *testing.T) {
	const writes, padding = 100, 8 << 20
	u := newUnion(t, longRetention)
	rogue, victim := u.rogue(2).signer.Member, u.seats[1]
	u.shard(2).peerAt(1).inlineUntil = u.now + time.Hour
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		p, ok := f.(*frame.Parcel)
		if !ok || from != rogue || to != victim || len(p.Feeds) != 1 {
			return false
		}
		padded := *p
		padded.Feeds = []frame.Feed{p.Feeds[0]}
		padded.Feeds[0].Run = append(slices.Clone(p.Feeds[0].Run), make([]byte, padding)...)
		u.deliver(from, to, &padded)
		return true
	})
	before := liveBytes()
	for i := range writes {
		u.put(fmt.Sprint("key ", i), "v")
	}
	u.intercept = nil
	u.run(promised)
	if held := liveBytes() - before; held > 128<<20 {
		t.Errorf("a minute after %d small writes a witness still holds %d MiB for one shard; the firm's share is 96 MiB, and it is %v",
			writes, held>>20, u.node(1).disputes.State(rogue))
	}
	runtime.KeepAlive(u)
}

// longReply returns one of the leader's true replies, to a read of a long key.
func (u *union) longReply() (chain.Point, frame.Item) {
	result := u.do(session.Op{Kind: replica.Get, Key: bytes.Repeat([]byte("k"), replica.MaxKey)})
	item, err := evidence.Decode(u.charter.Union(), result.Receipt())
	u.must(err)
	a := item.(*evidence.Receipt).Authenticator
	return chain.Point{Number: a.Stream.Number, Position: a.Position, Prev: a.Prev, Digest: a.Digest}, frame.Item{Entry: item.(*evidence.Receipt).Entry}
}

// A client bounds how many unasked receipts it holds. Each of these parcels repeats a true reply, which the witnesses
// soon confirm, and has one mark that they never can. That one keeps the whole parcel, in memory and on disk.
// It is not parallel, as it counts the memory of the whole process.
func TestBugOneUnaskedReceiptKeepsItsWholeParcel(t *testing.T) {
	const parcels = 140
	u, spool := newUnion(t, longRetention), new(spoolSize)
	point, item := u.longReply()
	u.confirm()
	u.session.Spool = spool
	rogue := u.rogue(0)
	u.lose(func(_, to charter.ID, f frame.Frame) bool { // or it would admit that it has no such entries
		ch := challengeIn(f)
		return to == u.seats[0] && ch != nil && ch.Audit != nil
	})
	before, began := liveBytes(), u.now
	for i := range uint64(parcels) {
		seal := &chain.Parcel{Points: slices.Repeat([]chain.Point{point}, frame.MaxItems)}
		items := slices.Repeat([]frame.Item{item}, frame.MaxItems)
		seal.Points[0], items[0] = chain.Point{Number: point.Number + 1, Position: 1 + i}, frame.Item{}
		rogue.signer.Seal(rogue.incarnation, []*chain.Parcel{seal})
		u.deliver(u.seats[0], u.client, &frame.Parcel{Seal: seal, Items: items})
		if i%7 == 6 {
			u.run(5 * time.Second)
		}
	}
	u.run(promised)
	count, _ := u.session.Unconfirmed()
	if held := liveBytes() - before; held > 512<<20 || *spool > 512<<20 {
		t.Errorf("after %v the client holds %d unasked receipts of the 32,768 that a firm may leave it, in %d MiB of memory and %d MiB of disk",
			u.now-began, count, held>>20, *spool>>20)
	}
	runtime.KeepAlive(u)
}

// skipUnderRaceDetector is for a test that goes by processor time, of which the detector takes up to fifty times as much.
func skipUnderRaceDetector(t *testing.T) {
	if build, ok := debug.ReadBuildInfo(); ok && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector is on")
	}
}

// A client keeps each stream's receipts in order. The rogue signs positions
// from the top down, in a stream that the witnesses give up at once, which makes room for more. Parcels are not metered.
// It is not parallel, as it goes by the processor time of the whole process.
func TestBugDescendingMarksTakeAClientsGoroutine(t *testing.T) {
	skipUnderRaceDetector(t)
	const lasts = 20 * time.Second
	u := newUnion(t, longRetention)
	runtime.GC() // or the collector's threads might count, for the garbage of other tests
	var spent, longest time.Duration
	next := uint64(1 << 40)
	for end := u.now + lasts; u.now < end; u.step() {
		if held, _ := u.session.Unconfirmed(); held > 7*frame.MaxItems {
			continue
		}
		b, _ := frame.Encode(u.checkers[u.client], u.marks(2, frame.MaxItems, func(int) chain.Point { next--; return chain.Point{Position: next} }))
		f, err := frame.Decode(u.checkers[u.client], u.seats[2], u.client, b)
		u.must(err)
		before := tuning.ProcessorTime()
		u.session.Handle(transport.Peer{Member: u.seats[2]}, f)
		took := tuning.ProcessorTime() - before
		spent, longest = spent+took, max(longest, took)
	}
	if spent > lasts/8 {
		t.Errorf("one server took %v of the client's goroutine in %v, and up to %v for one frame", spent.Round(time.Millisecond), lasts, longest.Round(time.Millisecond))
	}
}

// A firm's servers may have sixteen frames among a server's events. To judge a
// sighting a witness goes through all the runs of its verified log, several times. The rogue has restarted often.
// It is not parallel, as it goes by the processor time of the whole process.
func TestBugReportsSilenceAServer(t *testing.T) {
	skipUnderRaceDetector(t)
	const places = 16
	u := newUnion(t, longRetention)
	rogue, victim := u.rogue(2).signer.Member, u.seats[1]
	for range 256 {
		u.shard(2).openIntact()
		u.run(2500 * time.Millisecond)
	}
	head := u.head(2)
	sighting := frame.Sighting{Stream: head.Stream}
	for i := range uint64(frame.MaxReported / frame.MaxSightings) {
		sighting.Positions = append(sighting.Positions, head.Position+10+i)
	}
	b, _ := frame.Encode(u.checkers[victim], &frame.Report{Streams: slices.Repeat([]frame.Sighting{sighting}, frame.MaxSightings)})
	runtime.GC() // or the collector's threads might count, for the garbage of the set-up
	var took time.Duration
	for range places {
		if f, err := frame.Decode(u.checkers[victim], rogue, victim, b); err == nil {
			before := tuning.ProcessorTime()
			u.node(1).Handle(transport.Peer{Member: rogue}, f)
			took += tuning.ProcessorTime() - before
		}
	}
	if took > silentAfter {
		t.Errorf("%d reports of %d KiB add %v to one batch; a server that is silent for %v is given up as a leader, and after %v as dead",
			places, len(b)>>10, took.Round(time.Millisecond), silentAfter, deadAfter)
	}
}

// The server's disk stalls, so that it answers none. It is not parallel, as it counts the memory of the whole process.
func TestOneFirmsSendChallengesWaitInBoundedMemory(t *testing.T) {
	u := newUnion(t, longRetention)
	rogue, value := chain.Signer{Member: u.clientOf(2), Union: u.charter.Union(), Key: u.keys[u.clientOf(2)]}, make([]byte, replica.MaxValue)
	before, answered := liveBytes(), 0
	for seq := range uint64(dispute.MaxDelivered) {
		q := &replica.Request{Op: replica.Put, Client: rogue.Member, Key: []byte("large"), Session: 1, Seq: seq, Value: wire.Sum(value), Size: replica.MaxValue}
		replica.SignWrites(rogue, []*replica.Request{q})
		in := replica.Input{Kind: replica.KindRequests, Requests: []replica.Request{*q}}
		ch := &evidence.Challenge{Accused: u.seats[0], Send: &evidence.SendDemand{Entry: in.Append(nil), Values: [][]byte{value}}}
		ch.Sign(rogue)
		u.deliver(rogue.Member, u.seats[0], &frame.Evidence{Item: ch})
		u.deliver(u.seats[2], u.seats[0], &frame.Evidence{Item: ch})
	}
	if held := liveBytes() - before; held > 2*maxSendBytes {
		t.Errorf("the challenges that one firm has delivered take %d MiB", held>>20)
	}
	u.session.Disputes().Ask(u.challengeToRead(u.client, 1), func(*evidence.Answer, evidence.Outcome) { answered++ })
	u.await(time.Second, "all that it has taken in is answered, and another firm's challenge too", func() bool {
		return answered == 1 && u.node(0).defence.sendBytes[party{firm: u.charter.Member(rogue.Member).Firm}] == 0
	})
}

// The rogue names any root, and so could leave a trie of any size with a server that an honest holder once invited.
func TestOneFirmsInvitationsKeepNothingStaged(t *testing.T) {
	u, spare := movingUnion(t)
	index, root := u.shard(0).state.Latest()
	invite, learner := &frame.Invite{Seat: 2, Index: index, Root: root}, u.nodes[spare]
	u.deliver(u.seats[1], spare, invite)
	u.every(time.Second, func() { u.deliver(u.seats[0], spare, invite) })
	u.await(patience, "it has begun to fetch", func() bool { return learner.learning.of[0].fetch != nil })
	u.await(3*patience+2*absence, "it has dropped what it fetched", func() bool { return learner.learning.of[0].fetch == nil })
}

// An honest holder invites the successor too. The rogue says now and then that it leads, names a root that the shard never had, and supplies it.
func TestRogueCannotHaveASuccessorStageInventedRecords(t *testing.T) {
	u, spare := movingUnion(t)
	invented := bootUnion(t, shortRetention, firstSeeds)
	invented.put(theKey, falsehood)
	invented.writeMuch()
	inviteFrom := func(of *union, leads bool) *frame.Invite {
		index, root := of.shard(0).state.Latest()
		return &frame.Invite{Seat: 2, Leads: leads, Index: index, Root: root}
	}
	honest, learner := inviteFrom(u, true), u.nodes[spare]
	u.every(time.Second, func() {
		u.deliver(u.seats[0], spare, honest)
		u.deliver(u.seats[1], spare, inviteFrom(invented, u.now/patience%2 == 0))
	})
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { // it guesses what the honest one is asked for, too
		if ask, ok := f.(*frame.SnapshotAsk); ok {
			u.answer(u.seats[1], from, &frame.SnapshotPart{Part: storage.Supply(invented.node(0).Disk, 0, ask.Want)})
		}
		return false
	})
	u.await(patience, "it has begun to fetch", func() bool { l := learner.learning.of[0]; return l != nil && l.fetch != nil })
	u.keep(promised, "it has staged no invented root", func() bool {
		l := learner.learning.of[0]
		return l.root == honest.Root || l.fetch.Want() != nil
	})
}

// A stuckHost never ends the jobs of some payers.
type stuckHost struct {
	host
	stuck func(loop.Payer) bool
	jobs  int // that are stuck
}

func (h *stuckHost) Go(payer loop.Payer, job func() func()) {
	if h.stuck(payer) {
		h.jobs++
	} else {
		h.host.Go(payer, job)
	}
}

// The rogue's answers take for ever to replay. All of them must wait in its own firm's share of the workers, and the
// server's own answers must need no worker but the one that is kept for them.
func TestBugSlowAnswerMakesAnHonestServerSuspected(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	rogue, settled := loop.ForFirm(u.charter.Member(u.seats[2]).Firm), map[replica.Seat]int{}
	h := &stuckHost{host: u.node(1).Host.(host), stuck: func(payer loop.Payer) bool { return payer == rogue }}
	u.node(1).Host, u.node(1).disputes.World = h, world{h, u.node(1)}
	audit := func(by, of replica.Seat, from uint64) {
		ch := &evidence.Challenge{Accused: u.seats[of], Audit: &evidence.AuditDemand{Target: u.head(of), From: from}}
		u.node(by).disputes.Ask(ch, func(*evidence.Answer, evidence.Outcome) { settled[of]++ })
	}
	for from := range uint64(4) {
		audit(1, 2, from)
	}
	u.await(patience, "the rogue's answers are with the workers", func() bool { return h.jobs >= 2 })
	audit(1, 0, 0)
	u.await(patience/2, "another firm's answer is replayed", func() bool { return settled[0] == 1 })
	h.stuck = func(payer loop.Payer) bool { return payer != loop.Defence }
	audit(0, 1, 0)
	u.await(patience/2, "the server has answered", func() bool { return settled[1] == 1 })
}
