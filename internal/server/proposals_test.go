package server

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A flooder sends seat 0 writes without a Session, and counts their replies by status.
type flooder struct {
	id       charter.ID
	sent     int
	answered int
	statuses map[replica.Status]int
}

// flooders returns one for each of two firms.
func (u *union) flooders() [2]*flooder {
	var both [2]*flooder
	for i := range both {
		both[i] = &flooder{id: u.charter.Clients()[1+i], statuses: map[replica.Status]int{}}
	}
	u.intercept = func(_, to charter.ID, f frame.Frame) bool {
		for _, fl := range both {
			if p, ok := f.(*frame.Parcel); ok && to == fl.id {
				for _, item := range p.Items {
					fl.answered++
					fl.statuses[item.Reply.Status]++
				}
			}
		}
		return false
	}
	return both
}

// topUp sends as many writes as leave a number unanswered.
func (fl *flooder) topUp(u *union, unanswered int) {
	calls := make([]frame.Call, unanswered-(fl.sent-fl.answered))
	var unsigned []*replica.Request
	for i := range calls {
		seq := uint64(fl.sent % replica.Window)
		calls[i].Request = replica.Request{Op: replica.Put, Client: fl.id, Key: []byte("flood"), Value: wire.Sum(nil), Session: uint64(1 + fl.sent/replica.Window), Seq: seq}
		fl.sent, unsigned = fl.sent+1, append(unsigned, &calls[i].Request)
	}
	replica.SignWrites(chain.Signer{Member: fl.id, Union: u.charter.Union(), Key: u.keys[fl.id]}, unsigned)
	u.node(0).Handle(transport.Peer{Member: fl.id, Conn: 1}, &frame.Requests{Calls: calls})
}

func TestFirmsShareOneShardEqually(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	both := u.flooders()
	heavy, light := both[0], both[1]
	u.everyMoment = func() { heavy.topUp(u, 1800); light.topUp(u, 600) }
	u.await(promised, "the writes are answered", func() bool { return heavy.statuses[replica.OK]+light.statuses[replica.OK] > 4000 })
	a, b := heavy.statuses[replica.OK], light.statuses[replica.OK]
	if max(a-b, b-a) > 100 || a != heavy.answered || b != light.answered {
		t.Fatalf("the replies to one firm were %v, and to the other %v", heavy.statuses, light.statuses)
	}
}

func TestWritesDoNotWaitForLongAtAStalledShard(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	fl := u.flooders()[0]
	count := u.intercept
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		_, parcel := f.(*frame.Parcel)
		return count(from, to, f) || parcel && from != u.seats[0]
	}
	fl.topUp(u, 1000)
	u.await(maxProposalWait+2*TickEvery, "those that do not fit are refused", func() bool {
		v := u.view(0)
		return fl.statuses[replica.Busy]+int(v.Last-v.Commit) == fl.sent
	})
	u.intercept = count
	u.await(promised, "the others are answered", func() bool { return fl.answered == fl.sent })
	if n := u.node(0); len(n.queueing) > 0 || len(n.routes) > 0 || *n.queuedWeight.Of(u.charter.Member(fl.id).Firm) != 0 {
		t.Fatalf("%d queues, %d routes and a weight of %v are left", len(n.queueing), len(n.routes), n.queuedWeight)
	}
}

// delayReplies has all that is sent to the client take a while.
func (u *union) delayReplies(by time.Duration) {
	type late struct {
		from  charter.ID
		frame frame.Frame
		at    time.Duration
	}
	var queue []late
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if to == u.client {
			queue = append(queue, late{from, f, u.now + by})
		}
		return to == u.client
	}
	u.everyMoment = func() {
		for ; len(queue) > 0 && queue[0].at <= u.now; queue = queue[1:] {
			u.deliver(queue[0].from, u.client, queue[0].frame)
		}
	}
}

// No server says Busy here: a client may have only so many writes undecided on a shard.
func TestExcessThatWaitsInTheClientIsRefusedEarly(t *testing.T) {
	t.Parallel()
	const timeout = 2 * time.Second
	u := newUnion(t, longRetention)
	u.delayReplies(400 * time.Millisecond)
	var served, refused int
	for i := range 500 { // at 2,000 a second, which is over three times too many
		for j := range 20 {
			began := u.now
			u.session.Start(session.Op{Kind: replica.Put, Key: fmt.Append(nil, i, j)}, timeout, func(_ *session.Result, err error) {
				switch {
				case err == nil:
					served++
				case errors.Is(err, session.ErrRefused) && strings.Contains(err.Error(), "overloaded") && u.now-began < timeout*3/4:
					refused++
				default:
					t.Fatalf("after %v, with %d served and %d refused early: %v", u.now-began, served, refused, err)
				}
			})
		}
		u.step()
	}
	if served < 2000 || refused < 2000 {
		t.Fatalf("%d were served and %d refused", served, refused)
	}
}

func TestWhatAnOutagePilesUpIsNotTakenForOverload(t *testing.T) {
	t.Parallel()
	const calls, timeout = 4 * replica.Window, 10 * time.Second
	u := newUnion(t, longRetention)
	for range 10 {
		u.put(theKey, truth)
		u.run(200 * time.Millisecond)
	}
	done, until := 0, u.now+timeout/2+time.Second/2
	u.intercept = func(from, to charter.ID, _ frame.Frame) bool {
		return u.now < until && from != u.client && to != u.client
	}
	for range calls {
		u.session.Start(session.Op{Kind: replica.Put, Key: []byte(theKey)}, timeout, func(_ *session.Result, err error) { u.must(err); done++ })
	}
	u.await(timeout, "every call is answered", func() bool { return done == calls })
}

// reads sends seat 0 so many reads.
func (fl *flooder) reads(u *union, n int) {
	calls := make([]frame.Call, n)
	for i := range calls {
		fl.sent++
		calls[i].Request = replica.Request{Op: replica.Get, Client: fl.id, Key: []byte("flood"), Nonce: uint64(fl.sent)}
	}
	u.node(0).Handle(transport.Peer{Member: fl.id, Conn: 1}, &frame.Requests{Calls: calls})
}

func TestReadsWaitForRoomAndLeaveHalfOfItToWritesThatWait(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	both := u.flooders()
	reader, writer := both[0], both[1]
	reader.reads(u, 5000)
	writer.topUp(u, 1000)
	u.await(promised, "all are answered", func() bool {
		s := u.shard(0)
		if s.proposals != nil && s.proposals.writes.next() >= 0 && s.replica.ResultRoom() < keptForWrites/2 {
			t.Fatalf("writes wait, and there is room for only %d bytes of results", s.replica.ResultRoom())
		}
		return reader.answered == reader.sent && writer.answered == writer.sent
	})
	if reader.statuses[replica.OK] != reader.sent || writer.statuses[replica.OK] != writer.sent {
		t.Fatalf("the replies to the reads were %v, and to the writes %v", reader.statuses, writer.statuses)
	}
	if n := u.node(0); *n.queuedReads.Of(u.charter.Member(reader.id).Firm) != 0 {
		t.Fatal("some reads still count as waiting")
	}
}

func TestOnlyAFullInputIsServedBeforeTheSeal(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	fl, s := u.flooders()[0], u.shard(0)
	for _, c := range []struct{ reads, left int }{{replica.MaxRequests - 1, replica.MaxRequests - 1}, {2, 0}, {1, 1}} {
		fl.reads(u, c.reads)
		if u.node(0).ServeFull(); len(s.calls) != c.left {
			t.Fatalf("%d calls wait for the seal, not %d", len(s.calls), c.left)
		}
	}
	u.await(promised, "all are answered", func() bool { return fl.statuses[replica.OK] == fl.sent })
}

func TestOnlyASteadyFlowOfCommitsHurriesAServer(t *testing.T) {
	var r commitRate
	for _, index := range []uint64{1 << 20, 1<<20 + 10, 0, 1 << 30} { // a restart, a blank opening and a snapshot
		if r.note(index); r.perTick >= hurriedFrom {
			t.Fatalf("a leap to %d hurries it", index)
		}
	}
	for range time.Second / TickEvery {
		r.note(r.index + 2*hurriedFrom)
	}
	if r.perTick < hurriedFrom {
		t.Fatal("a second of writes does not hurry it")
	}
}
