package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Disks are lost one after another, each as soon as the last server says that it has
// recovered. Only seat 1 has seen seat 0's last replies, and the client is slow to report.

// serveWithOneWitness returns once seat 0 has given replies that only seat 1 has audited,
// and one that it has only pledged. The client's reports are lost until intercept is cleared.
func (u *union) serveWithOneWitness(replies int, last session.Op) {
	delete(u.nodes, u.seats[2])
	unreported := func(_, _ charter.ID, f frame.Frame) bool { _, report := f.(*frame.Report); return report }
	u.intercept = unreported
	for before := u.node(0).replies; u.node(0).replies < before+uint64(replies); u.step() {
		for range min(replies, 100) {
			u.session.Start(session.Op{Kind: replica.Get, Key: []byte(theKey)}, promised, func(*session.Result, error) {})
		}
	}
	u.run(2 * time.Second)
	before := u.node(0).replies
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		return from == u.seats[0] && to != u.client && u.node(0).replies > before || unreported(from, to, f)
	}
	u.do(last)
	u.intercept = unreported
}

// loseDisk starts a seat on a disk, and returns as soon as it says that it has recovered.
func (u *union) loseDisk(seat replica.Seat, disk storage.Disk, seed uint64) {
	u.t.Helper()
	u.start(u.seats[seat], disk, seed)
	u.await(promised, "it has recovered", func() bool { return u.node(seat).Status(0).Recovering == 0 })
	u.step() // a status leaves with the next batch
}

func TestRepliesAreBorneOutAfterDisksAreLostInTurn(t *testing.T) {
	for name, c := range map[string]struct {
		seats   []replica.Seat
		old     bool
		replies int
	}{
		"leader, then follower":      {seats: []replica.Seat{0, 1}, replies: 10},
		"the same, with old disks":   {seats: []replica.Seat{0, 1}, replies: 10, old: true},
		"the same, with much served": {seats: []replica.Seat{0, 1}, replies: frame.MaxTestified + 500},
		"all, and again":             {seats: []replica.Seat{0, 1, 2, 0, 1, 0, 2, 1}, replies: 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			backups := [...]*storage.Memory{u.backup(0), u.backup(1), u.backup(2)}
			u.serveWithOneWitness(c.replies, session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte(truth)})
			u.start(u.seats[2], backups[2].Clone(), 2)
			for i, seat := range c.seats {
				disk := storage.NewMemory()
				if c.old {
					disk = backups[seat]
				}
				u.loseDisk(seat, disk, uint64(3+i))
			}
			u.intercept = nil
			u.expectHealth()
		})
	}
}

// The follower's copy goes first. It has the writes again long before it has the audit.
func TestFollowerHasNotRecoveredUntilItHasAuditedAgain(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	third := u.backup(2)
	u.serveWithOneWitness(10, session.Op{Kind: replica.Get, Key: []byte(theKey)})
	u.start(u.seats[2], third, 2)
	unreported, slowUntil := u.intercept, u.now+10*time.Second
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		_, answer := f.(*frame.Evidence)
		return answer && from == u.seats[0] && u.now < slowUntil || unreported(from, to, f)
	}
	u.losePower(0, 2) // so that another leads
	u.loseDisk(1, storage.NewMemory(), 3)
	u.loseDisk(0, storage.NewMemory(), 4)
	u.intercept = nil
	u.expectHealth()
}

func TestTestimonyBearsOutNoOtherReply(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	genuine := u.receipt()
	u.run(2 * time.Second)
	reply, err := replica.ParseReply(genuine.Entry)
	u.must(err)
	reply.Request.Nonce++
	stale, forked := u.signed(reply), u.signed(reply)
	a := &genuine.Authenticator
	forked.Authenticator = u.node(0).signer.Authenticate(a.Stream, a.Position, a.Prev, stale.Authenticator.Digest)

	// The third replica is in league with the leader, and testifies to the stale read.
	perjury := &frame.Testimony{Stream: a.Stream, Witness: u.seats[2], Prints: []frame.Print{frame.PrintOf(stale.Authenticator.Digest)}}
	perjury.Signature = u.node(2).signer.Sign(keys.ForTestimony, perjury.Digest())
	u.node(2).witness.Keep(perjury)
	u.loseDisk(0, storage.NewMemory(), 3)
	u.loseDisk(1, storage.NewMemory(), 3)
	u.losePower(1, 4)
	if w := u.node(1).witness; !w.BearsOut(genuine) || w.BearsOut(stale) || w.BearsOut(forked) {
		t.Fatalf("borne out: the true reply %t, a stale one %t, a forked one %t", w.BearsOut(genuine), w.BearsOut(stale), w.BearsOut(forked))
	}
}

// A rogue client can show a receipt at any time.
func TestReplyIsBorneOutAfterItsTestimonyHasLeftTheDisk(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	size := func(seat replica.Seat) (positions int) {
		u.must(storage.Each(u.node(seat).Disk, storage.RowTestimony, func(_, row []byte) error {
			var said frame.Testimony
			if said.Read(wire.NewReader(row)); !said.Founds {
				positions += len(said.Positions)
			}
			return nil
		}))
		return positions
	}
	receipt := u.receipt()
	u.run(2 * time.Second)
	u.loseDisk(0, storage.NewMemory(), 3)
	had := size(0)
	if u.loseDisk(0, u.backup(0), 4); had == 0 || size(0) != had {
		t.Fatalf("it kept testimony to %d positions, and %d after a restart", had, size(0))
	}
	u.loseDisk(1, storage.NewMemory(), 3)
	u.await(5*shortRetention, "the testimonies are gone", func() bool { return size(0)+size(1) == 0 })
	u.run(2 * time.Second)
	if u.losePower(1, 4); !u.node(1).witness.BearsOut(receipt) {
		t.Fatal("nothing has taken their place")
	}
}

func TestReleaseThatWasNeverLodgedOutlastsItsDisk(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	delete(u.nodes, u.charter.Outside(0)[0])
	receipt := u.receipt()
	u.run(2 * shortRetention)
	u.loseDisk(0, storage.NewMemory(), 3)
	if u.loseDisk(1, storage.NewMemory(), 3); !u.node(1).witness.BearsOut(receipt) {
		t.Fatal("the witness has forgotten that the receipt comes too late")
	}
}

// Seat 0 goes back to a position that seat 1 has released. Seat 1 then forgets that it
// founded the new stream, and needs a snapshot of seat 0's with the third away.
func TestWitnessThatWentBackFoundsAStreamAgain(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	u.intercept = func(_, to charter.ID, f frame.Frame) bool { // seat 1 audits a write that it does not get
		if p, ok := f.(*frame.Parcel); ok && to == u.seats[1] {
			for i := range p.Items {
				p.Items[i].Values = nil
			}
		}
		_, challenge := f.(*frame.Evidence)
		return challenge && to == u.seats[1]
	}
	u.put("another", truth)
	first := u.backup(0)
	u.readOften(40)
	u.run(2 * shortRetention)
	second := u.backup(1)
	u.intercept = nil
	u.loseDisk(0, first, 3)
	u.await(2*patience, "seat 0 leads", func() bool { return u.view(1).Lead == 0 })
	u.writeMuch()
	u.intercept = func(from, to charter.ID, f frame.Frame) bool { // all but its voucher
		_, answer := f.(*frame.Evidence)
		return (from == u.seats[2] || to == u.seats[2]) && (answer || !u.view(1).Waiting)
	}
	u.start(u.seats[1], second, 4)
	u.await(patience, "seat 1 has the records", func() bool { return u.view(1).CaughtUp })
	u.expectTruth()
}

// The same, but seat 1 loses its disk before seat 0 has its word. The third answers pings, and backs nothing.
func TestReplicaSaysWhyItWaitsForASnapshotThoughTheThirdIsThere(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.put("another", truth)
	first := u.backup(0)
	u.put("a third", truth)
	u.run(2 * time.Second)
	second := u.backup(1)
	restored := false
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		switch f.(type) {
		case *frame.TestimonyPart, *frame.Stamps:
			return true
		case *frame.Ping:
			return false
		}
		return restored && (from == u.seats[2] || to == u.seats[2]) && !u.view(1).Waiting
	}
	u.start(u.seats[0], first, 3)
	u.await(promised, "seat 0 leads", func() bool { return u.view(1).Lead == 0 && u.view(0).CaughtUp })
	u.writeMuch()
	u.start(u.seats[1], second, 4)
	restored = true
	u.await(promised, "seat 1 has warned", func() bool { return u.shard(1).snapshot.warned })
}

// A labouring host finds that a millisecond has passed whenever it reads its clock.
type labouring struct {
	dispute.Host
	spent time.Duration
}

func (h *labouring) Now() time.Duration {
	h.spent += time.Millisecond
	return h.Host.Now() + h.spent
}

func TestAFloodOfRequestsForTestimonyGetsOnlyItsFirmsShare(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.do(session.Op{Kind: replica.Get, Key: []byte(theKey)})
	n := u.node(1)
	n.Host = &labouring{Host: n.Host}
	answers := func(from charter.ID, asks int) int {
		before := len(n.outbox.others)
		for range asks {
			n.testify(transport.Peer{Member: from}, &frame.TestimonyAsk{Round: 1})
		}
		return len(n.outbox.others) - before
	}
	if got := answers(u.seats[0], 10_000); got > 2000 || got < 1000 {
		t.Errorf("it spent %d ms of about 11 s on one firm, where an eighth is due", got)
	}
	if got := answers(u.seats[2], 100); got != 100 {
		t.Errorf("another firm got %d answers of 100", got)
	}
}

// Seat 1 alone could bear out a reply that seat 0 has lost, and then loses its own disk twice.
// It lodges a release in its testimony's place only once it has run for all of grace.
func TestTestimonyIsKeptUntilItsSignerCanHaveReleasedIt(t *testing.T) {
	const grace = 3 * shortRetention
	for name, meanwhile := range map[string]func(*union){
		"it is handed back late": func(u *union) { u.run(grace * 3 / 4); u.loseDisk(1, storage.NewMemory(), 5) },
		"its signer restarts":    func(u *union) { u.run(grace * 3 / 4); u.losePower(1, 5) },
		"its signer stays away": func(u *union) {
			delete(u.nodes, u.seats[1])
			u.run(3 * grace)
			u.loseDisk(1, storage.NewMemory(), 5)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, shortRetention)
			receipt := u.receipt()
			u.run(2 * time.Second)
			u.loseDisk(0, storage.NewMemory(), 3)
			u.loseDisk(1, storage.NewMemory(), 4)
			meanwhile(u)
			u.run(grace - time.Second)
			if u.loseDisk(1, storage.NewMemory(), 6); !u.node(1).witness.BearsOut(receipt) {
				t.Error("nobody has kept the testimony")
			}
		})
	}
}

// A rogue can have its testimonies kept for ever by asking for them, but no more than its share.
func TestAskingForTestimonyKeepsOnlyTheAskersOwn(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	w, kept := u.node(0).witness, map[charter.ID]int{}
	for _, id := range u.seats[1:] {
		for full := false; !full; kept[id]++ {
			_, full = w.Keep(&frame.Testimony{Stream: chain.Stream{Server: u.seats[0], Incarnation: chain.Incarnation{1}}, Witness: id, Released: uint64(1 + kept[id])})
		}
	}
	for range 10 {
		w.Testify(u.seats[1], new(frame.TestimonyAsk))
		u.run(shortRetention)
	}
	left := map[charter.ID]int{}
	u.must(storage.Each(u.node(0).Disk, storage.RowTestimony, func(_, row []byte) error {
		var said frame.Testimony
		said.Read(wire.NewReader(row))
		left[said.Witness]++
		return nil
	}))
	if kept[u.seats[1]] != kept[u.seats[2]] || left[u.seats[1]] >= kept[u.seats[1]] || left[u.seats[2]] > 0 {
		t.Errorf("it was offered %v before it was full, and still keeps %v", kept, left)
	}
}

// Two firms release what the leader has yet to log. Were it to show those, a witness that
// catches up would take all its later messages for history, and act on none.
func TestReleasesOfTheFutureDoNotDeafenAWitness(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	for _, id := range []charter.ID{u.seats[2], u.charter.Outside(0)[0]} {
		all := evidence.NewRelease(u.nodes[id].signer, u.head(0).Stream, chain.MaxPosition-1)
		u.deliver(id, u.seats[0], &frame.Releases{Releases: []evidence.Release{all}})
	}
	u.writeMuch()
	u.run(2 * time.Second)
	u.start(u.seats[1], storage.NewMemory(), 3)
	u.expectHealth()
}

// The same releases, from the rogues themselves, in answer to the witness's first challenge.
func TestAnswerWithReleasesOfTheFutureDoesNotDeafenAWitness(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.writeMuch()
	stream, answered := u.head(0).Stream, false
	u.intercept = func(from, _ charter.ID, f frame.Frame) bool {
		e, ok := f.(*frame.Evidence)
		if !ok || answered || from != u.seats[1] {
			_, retrace := f.(*frame.Retrace)
			return retrace && !answered
		}
		ch, ok := e.Item.(*evidence.Challenge)
		if answered = ok && ch.Audit != nil && ch.Audit.Target.Stream == stream; answered {
			answer := &evidence.Answer{Challenge: ch.ID()}
			for _, id := range []charter.ID{u.seats[2], u.outside()} {
				answer.Releases = append(answer.Releases, evidence.NewRelease(u.nodes[id].signer, stream, chain.MaxPosition-1))
			}
			u.deliver(u.seats[2], from, &frame.Evidence{Item: answer})
		}
		return answered
	}
	u.start(u.seats[1], storage.NewMemory(), 3)
	u.await(promised, "the rogues have answered", func() bool { return answered })
	u.expectHealth()
}

// The follower has audited beyond the leader's backup, and then falls behind while the third brings the leader up to date.
func TestFollowerThatIsBehindTakesAnOffshootsSnapshotOnceTheThirdIsShunned(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	delete(u.nodes, u.outside()) // so that no seat moves
	u.put("before the backup", "v")
	backup := u.backup(0)
	u.put("after the backup", "v")
	u.run(forgotten)
	u.start(u.seats[0], backup, 2)
	u.intercept = func(from, to charter.ID, f frame.Frame) bool { // seat 1 only vouches
		_, answer := f.(*frame.Evidence)
		return (from == u.seats[1] || to == u.seats[1]) && (answer || !u.view(0).Waiting)
	}
	u.await(promised, "seat 0 leads", func() bool { return u.view(0).Lead == 0 && u.view(0).CaughtUp })
	for range 3 {
		u.writeMuch()
	}
	fork := u.node(2).signer.Authenticate(u.head(2).Stream, u.head(2).Position, wire.Hash{}, wire.Hash{})
	u.node(0).witness.Compare(&fork)
	u.await(promised, "the third is exposed", func() bool { return u.node(0).docket.Shunned(u.seats[2]) })
	delete(u.nodes, u.seats[2])
	u.intercept = nil
	u.await(promised, "seat 1 has caught up", func() bool { return u.view(1).CaughtUp && u.view(1).RootIndex > 0 })
	u.expectTruth()
}
