package server

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

// What the fixes of A53, A54, H62 and H96 had left.

// The lie is at a position from after the client's last survey, and is held until that is released.
func TestResultThatIsHeldUntilItsReleaseLeavesATrace(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	backdateAfterIdling(u, shortRetention/4, func(*frame.Item) {})
	if u.run(promised); !u.accountedFor() { // it was suspected only for as long as it left the call unanswered
		t.Fatal("the lie has left nothing on the record")
	}
}

func TestLieAmidThousandsOfTrueRefusalsIsProvenInTime(t *testing.T) {
	knownbug.Open(t, "A59", "only after more than a minute")
	u := newUnion(t, longRetention)
	read := replica.Request{Op: replica.Get, Client: 5, Key: []byte(theKey)}
	hideInAGoneSpan(u, 1500, frame.Item{Entry: (&replica.Reply{Request: read, Status: replica.Denied}).Append(nil)})
	inTime := u.happens(promised, func() bool { return u.exposed(0, 1) })
	if u.await(10*promised, "it is exposed", func() bool { return u.exposed(0, 1) }); !inTime {
		t.Fatal("the lie was proven only after more than a minute")
	}
}

// An honest server refuses hundreds of calls while no witness hears it, and then starts again. The client reports each refusal alone.
func TestTrueRefusalsThatNobodyReplayedLeaveTheirServerTrusted(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"its own", "an old one", "an empty one"} {
		t.Run(disk, func(t *testing.T) {
			u := newUnion(t, longRetention)
			u.confirm()
			old := u.backup(2)
			u.lose(func(from, to charter.ID, _ frame.Frame) bool {
				return from == u.seats[2] && to != u.client || to == u.seats[2]
			})
			for i := range uint64(300) {
				read := frame.Call{Request: replica.Request{Op: replica.Get, Client: u.client, Key: []byte(theKey), Nonce: i}}
				u.node(2).Handle(transport.Peer{Member: u.client, Conn: 1}, &frame.Requests{Calls: []frame.Call{read}})
			}
			u.run(time.Second)
			if held, _ := u.session.Unconfirmed(); held < 300 {
				t.Fatalf("the client holds %d receipts", held)
			}
			u.start(u.seats[2], map[string]*storage.Memory{"its own": u.stop(2), "an old one": old, "an empty one": storage.NewMemory()}[disk], 7)
			u.intercept = nil
			u.await(10*time.Second, "all trust it", u.allTrusted)
			u.keep(promised, "all trust it", u.allTrusted)
			u.confirm()
			u.expectTruth()
		})
	}
}

// A rogue can hand a firm's clients any number of its old signatures, which they report at that firm's cost. Its server is then given a seat.
// The log is longer than all the hashes that a witness keeps.
func TestLongReportsOfItsClientsKeepNoServerFromInheriting(t *testing.T) {
	if os.Getenv("LEDGERWATCH_LONG") != "1" {
		t.Skip("set LEDGERWATCH_LONG=1 to run this")
	}
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, movesSoon)
	for range 170 {
		u.shard(0).logEvent(replica.Checkpoint, 0)
		u.pad(4000)
		u.put(theKey, truth)
	}
	u.confirm()
	u.run(forgotten)
	spare, report := u.outside(), new(frame.Report)
	for i := range uint64(680) { // a sighting costs the same whatever its digest
		report.Streams = append(report.Streams, frame.Sighting{Stream: u.head(0).Stream, Positions: []uint64{500 + i*1000}})
	}
	clients := u.charter.Clients()
	client := clients[slices.IndexFunc(clients, func(id charter.ID) bool { return u.charter.Member(id).Firm == u.charter.Member(spare).Firm })]
	var flooding bool
	var unpaid, trails int
	u.every(moment, func() {
		if report.Salt += 97; flooding && slices.Contains(u.node(1).witness.Report(client, report).Verdicts, frame.Ahead) {
			unpaid++
		}
	})
	u.observe(func(from, to charter.ID, f frame.Frame) {
		if flooding = flooding || len(u.nodes[spare].shards) > 0; is[*frame.Trail](f) && from == u.seats[1] && to == spare {
			trails++
		}
	})
	u.switchOff(2)
	u.expectSeat(2, spare)
	if u.run(2 * patience); unpaid == 0 || trails == 0 {
		t.Fatalf("%d reports could not be paid for, and the successor has been shown %d trails", unpaid, trails)
	}
	u.expectTruth()
}

// The promised load brings so many receipts in six seconds. It counts how many a witness looks up for one firm in a twentieth of a minute.
func TestAQuarterOfAMillionReceiptsAreLookedUpInAMinute(t *testing.T) {
	knownbug.Open(t, "H97", "in a minute")
	u, report := newUnion(t, longRetention), new(frame.Report)
	for i := range 300 {
		u.session.Start(session.Op{Kind: replica.Put, Key: fmt.Append(nil, i)}, promised, func(r *session.Result, err error) {
			u.must(err)
			report.Streams = append(report.Streams, frame.Sighting{Stream: u.head(0).Stream, Reply: r.Signed().Entry})
		})
	}
	u.await(promised, "the writes are done", func() bool { return u.session.UnderWay() == 0 })
	u.confirm()
	lookUp := func() (confirmed int) {
		for _, verdict := range u.node(1).witness.Report(u.client, report).Verdicts {
			if verdict == frame.Confirmed {
				confirmed++
			}
		}
		return confirmed
	}
	for lookUp() > 0 { // what the firm has saved
	}
	confirmed := 0
	u.every(moment, func() { confirmed += lookUp() })
	if u.run(promised / 20); confirmed > 0 && 20*confirmed < 240_000 {
		t.Fatalf("a witness looks up %d receipts in a minute", 20*confirmed)
	}
}

// The receipt is of a key's first write, and thousands have followed. No one lookup reads that far.
func TestLongReceiptFromThousandsOfVersionsBackIsConfirmed(t *testing.T) {
	if os.Getenv("LEDGERWATCH_LONG") != "1" {
		t.Skip("set LEDGERWATCH_LONG=1 to run this")
	}
	t.Parallel()
	u := newUnion(t, longRetention)
	first := u.do(session.Op{Kind: replica.Put, Key: []byte("busy 0")}).Signed().Entry
	u.writeBusyKeys(20)
	u.confirm()
	forged, err := replica.ParseReply(first)
	u.must(err)
	forged.Request.Value[0]++
	for want, entry := range map[frame.Verdict][]byte{frame.Confirmed: first, frame.Gone: forged.Append(nil)} {
		report, got := &frame.Report{Streams: []frame.Sighting{{Stream: u.head(0).Stream, Reply: entry}}}, frame.Ahead
		u.await(promised, "there is a verdict", func() bool { got = u.node(1).witness.Report(u.client, report).Verdicts[0]; return got != frame.Ahead })
		if got != want {
			t.Errorf("the verdict is %v, and not %v", got, want)
		}
	}
}

// A client is revoked just after its writes, and none of its receipts needs to be looked up.
func TestRevokedClientGivesUpNoReceiptThatIsOnTheStream(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.put("last", "v")
	u.get()
	u.amend(charter.Change{Kind: charter.RevokeClient, Name: u.charter.Member(u.client).Name})
	if held, _ := u.session.Unconfirmed(); held == 0 {
		t.Fatal("no receipt waits")
	}
	u.confirm()
}

// As TestResultWithoutItsValueIsAcceptedOnce, but between the copies the leader says that the call is to be sent again.
func TestRefusalsHaveNoResultWithoutItsValueAcceptedAgain(t *testing.T) {
	t.Parallel()
	u, disk := newUnion(t, longRetention), new(failingSpool)
	u.confirm()
	u.session.Spool = disk
	var parcels uint64
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		p, ok := f.(*frame.Parcel)
		if ok = ok && to == u.client && p.Items[0].Reply.Status.Succeeded(); ok {
			p.Items[0].Values = nil
			refusal := frame.Item{Entry: (&replica.Reply{Request: p.Items[0].Reply.Request, Status: replica.NotLeader, Index: 1}).Append(nil)}
			for range 300 {
				parcels++
				u.deliver(from, to, p)
				u.deliver(from, to, u.forge(0, u.stream(0), 1<<20+parcels, refusal))
			}
		}
		return ok
	})
	if u.expectTruth(); parcels == 0 || disk.records > 4 {
		t.Fatalf("for one read %d records wait for the client's disk, after %d copies", disk.records, parcels)
	}
}
