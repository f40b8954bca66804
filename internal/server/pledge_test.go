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
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Seat 0 leads, seat 1 acknowledges, and seat 2 is of no help.

// part loses all frames between two seats from now on, until intercept is cleared.
func (u *union) part(a, b replica.Seat) {
	before := u.intercept
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		return from == u.seats[a] && to == u.seats[b] || from == u.seats[b] && to == u.seats[a] || before != nil && before(from, to, f)
	}
}

// losePower restarts a seat from what it has synced.
func (u *union) losePower(seat replica.Seat, seed uint64) {
	u.start(u.seats[seat], u.node(seat).Disk.(*storage.Memory).Crash(), seed)
}

func TestFollowerThatAcknowledgedBearsOutALostReplyAlone(t *testing.T) {
	ops := map[string]session.Op{
		"read":     {Kind: replica.Get, Key: []byte(theKey)},
		"write":    {Kind: replica.Put, Key: []byte(theKey), Value: []byte(truth)},
		"conflict": {Kind: replica.Put, Key: []byte(theKey), Value: []byte(falsehood), If: true, Expect: 1 << 20},
	}
	troubles := map[string]func(*union){
		"in step": func(*union) {},
		"lacking the third's acknowledgements": func(u *union) {
			u.part(1, 2)
			u.get()
		},
		"just restarted": func(u *union) {
			u.losePower(1, 2)
			u.await(promised, "it has its vouchers", func() bool { return !u.view(1).Waiting })
		},
		"lacking the leader's records": func(u *union) {
			u.part(0, 1)
			u.part(1, 2)
			u.writeMuch()
			u.intercept = nil
		},
	}
	for trouble, cause := range troubles {
		for name, op := range ops {
			t.Run(name+", "+trouble, func(t *testing.T) {
				t.Parallel()
				u := newUnion(t, longRetention)
				cause(u)
				u.part(0, 2)
				u.part(1, 2)
				// Nothing that the leader logs with the reply reaches a witness.
				before, replies := u.intercept, u.node(0).replies
				u.intercept = func(from, to charter.ID, f frame.Frame) bool {
					return from == u.seats[0] && to != u.client && u.node(0).replies > replies || before(from, to, f)
				}
				u.do(op)

				u.intercept = nil
				u.losePower(1, 3)
				u.losePower(2, 3)
				u.start(u.seats[0], storage.NewMemory(), 3)
				u.expectHealth()
			})
		}
	}
}

// A client shows a whole sighting again while any of it is unconfirmed. If each reply
// in it were pleaded for again, those that are still owed would wait behind them.
func TestReplyThatWasBorneOutIsNotOwedAgain(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.part(0, 2)
	u.part(1, 2)
	u.put(theKey, truth)
	var owed *evidence.Receipt
	u.intercept = func(from, _ charter.ID, f frame.Frame) bool {
		if plea, ok := f.(*frame.Plea); ok && from == u.seats[2] {
			owed = plea.Challenge.Audit.Owed
		}
		return false
	}
	u.start(u.seats[0], storage.NewMemory(), 3)
	u.expectHealth()
	shown := owed
	if owed = nil; shown == nil {
		t.Fatal("the witness that was cut off pleaded for no reply")
	}
	u.deliver(u.client, u.seats[2], &frame.Receipts{Receipts: []evidence.Receipt{*shown}})
	if u.run(5 * time.Second); owed != nil {
		t.Fatal("the witness pleaded for the reply again")
	}
}

// Each time, the third replica gets an acknowledgement in that the follower cannot
// replay, and then leaves the shard to that follower.
func TestWithheldFeedOfTheThirdReplicaCostsNoFullFormOfTheLeader(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	var silent bool
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if e, ok := f.(*frame.Evidence); ok && from == u.seats[0] && to == u.seats[1] {
			if a, ok := e.Item.(*evidence.Answer); ok && a.Segment != nil && a.Segment.End.Stream.Server == u.seats[0] {
				t.Fatal("the follower needed the leader's full form")
			}
		}
		_, parcel := f.(*frame.Parcel)
		return parcel && from == u.seats[2] && (silent || to == u.seats[1])
	}
	for range 40 {
		silent = !silent
		u.put(theKey, truth)
		u.expectTruth()
		u.run(100 * time.Millisecond)
	}
	if v := u.view(1); v.Lead != 0 || u.distrusted(0) {
		t.Fatalf("the leader was deposed or suspected\n%s", u)
	}
}

// signed returns seat 0's receipt for a reply, just beyond the end of its stream.
func (u *union) signed(reply *replica.Reply) *evidence.Receipt {
	entry, head := reply.Append(nil), u.head(0)
	return &evidence.Receipt{Entry: entry, Authenticator: u.node(0).signer.Authenticate(head.Stream, head.Position+1, head.Hash(), wire.Sum(entry))}
}

func (u *union) expectNotBorneOut(reply *replica.Reply) {
	u.t.Helper()
	for range 2 {
		if u.node(1).witness.BearsOut(u.signed(reply)) {
			u.t.Fatal("the reply is borne out")
		}
		u.losePower(1, 2)
	}
}

func TestReadAfterTheLastRoundIsNotBorneOut(t *testing.T) {
	t.Parallel()
	readAfterTheLastRound(t, 0)
	readAfterTheLastRound(t, 2*time.Second) // by when the stream is signed to its end
}

func readAfterTheLastRound(t *testing.T, pause time.Duration) {
	u := newUnion(t, longRetention)
	reply, err := replica.ParseReply(u.receipt().Entry)
	u.must(err)
	u.run(pause)
	// The next read is fed to the follower, but its round is kept back.
	u.part(0, 2)
	before := u.intercept
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if p, ok := f.(*frame.Parcel); ok && from == u.seats[0] && to == u.seats[1] {
			u.deliver(from, to, &frame.Parcel{Feeds: p.Feeds, Seal: &chain.Parcel{Incarnation: p.Seal.Incarnation}})
			return true
		}
		return before(from, to, f)
	}
	reply.Request.Nonce++
	u.shard(0).step(&replica.Input{Kind: replica.KindRequests, Requests: []replica.Request{reply.Request}}, arrival{})
	u.run(5 * moment)
	u.expectNotBorneOut(reply)
}

func TestWriteThatOnlyARoundFollowedIsNotBorneOut(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.part(0, 2)
	before, acknowledged := u.intercept, false
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if p, ok := f.(*frame.Parcel); ok && len(p.Items) > 0 && p.Items[0].Message != nil {
			if acknowledged = acknowledged || from == u.seats[1]; p.Items[0].Message.Type == replica.Append {
				// The follower audits the append, but is not given its value.
				p.Items[0].Values = nil
			}
		}
		return before(from, to, f)
	}
	q := replica.Request{Op: replica.Put, Client: u.client, Key: []byte("new"), Session: 1, Seq: 1, Value: wire.Sum([]byte("v")), Size: 1}
	replica.SignWrites(chain.Signer{Member: q.Client, Union: u.charter.Union(), Key: u.keys[q.Client]}, []*replica.Request{&q})
	u.shard(0).stepWith(&replica.Input{Kind: replica.KindRequests, Requests: []replica.Request{q}}, arrival{}, [][]byte{[]byte("v")})
	u.await(promised, "a heartbeat is acknowledged", func() bool { return acknowledged })
	if u.view(1).Last == u.view(0).Last {
		t.Fatal("the follower has the write")
	}
	u.expectNotBorneOut(&replica.Reply{Request: q, Status: replica.OK, Index: u.view(0).Last})
}

func TestLeaderThatWithholdsItsLogGetsNoAcknowledgement(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		p, parcel := f.(*frame.Parcel)
		if parcel && from == u.seats[0] {
			p.Feeds = nil
		}
		_, answer := f.(*frame.Evidence)
		return answer && from == u.seats[0]
	}
	replies := u.node(0).replies
	u.expectTruth()
	if u.node(0).replies != replies {
		t.Fatal("it has given a reply that nobody could bear out")
	}
	u.await(promised, "it is suspected", func() bool { return u.heldAs(0, dispute.Suspected) })
}

func TestPledgesLeaveTheDisk(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	size := func(kind byte) (bytes int) {
		u.must(storage.Each(u.node(1).Disk, kind, func(_, row []byte) error { bytes += len(row); return nil }))
		return bytes
	}
	calm, far := size(storage.RowTrack), u.head(0).Position+5000
	u.lengthen(func() bool { return u.head(0).Position > far })
	if size(storage.RowPledges) == 0 {
		t.Fatal("nothing was pledged")
	}
	u.await(promised, "the promises are gone", func() bool { return size(storage.RowPledges) == 0 && size(storage.RowTrack) < calm+200 })
}
