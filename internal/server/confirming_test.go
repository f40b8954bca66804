package server

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// Servers crash and members are cut off for so long that seats move again and again, while a client writes and reads.
// Nobody cheats and no disk is lost, so every receipt must be confirmed in the end.
func TestEveryReceiptIsConfirmedHoweverSeatsMove(t *testing.T) { confirmWhileSeatsMove(t, 0, 4) }

func TestLongEveryReceiptIsConfirmedHoweverSeatsMove(t *testing.T) {
	if os.Getenv("LEDGERWATCH_LONG") != "1" {
		t.Skip("set LEDGERWATCH_LONG=1 to run this")
	}
	confirmWhileSeatsMove(t, 4, 200)
}

func confirmWhileSeatsMove(t *testing.T, firstSeed, endSeed uint64) {
	t.Parallel()
	for seed := firstSeed; seed < endSeed; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			u := bootUnionOf(t, 5, longRetention, firstSeeds, func(d *charter.Draft) { d.Limits.Absence = charter.Duration(4 * time.Second) })
			u.start(u.charter.Outside(0)[1], storage.NewMemory(), firstBoot)
			members, calm := append(u.charter.Servers()[:5:5], u.client), false
			cutUntil, downUntil, disks := map[charter.ID]time.Duration{}, map[charter.ID]time.Duration{}, map[charter.ID]*storage.Memory{}
			u.lose(func(from, to charter.ID, _ frame.Frame) bool { return u.now < max(cutUntil[from], cutUntil[to]) })
			u.every(TickEvery, func() {
				for _, id := range members {
					if disks[id] != nil && u.now >= downUntil[id] {
						u.start(id, disks[id], random.Uint64())
						delete(disks, id)
					}
				}
				for i := 0; i < 2 && !calm; i++ {
					op := session.Op{Kind: replica.Put, Key: fmt.Append(nil, "key ", random.IntN(50)), Value: []byte("v")}
					if random.IntN(2) == 0 {
						op.Kind, op.Value = replica.Get, nil
					}
					u.session.Start(op, time.Second, func(*session.Result, error) {})
				}
			})
			for range 15 {
				id, until := members[random.IntN(len(members))], u.now+time.Duration(random.IntN(12000))*time.Millisecond
				if n := u.nodes[id]; n != nil && random.IntN(2) == 0 {
					disks[id], downUntil[id] = n.Disk.(*storage.Memory).Crash(), until
					delete(u.nodes, id)
				} else {
					cutUntil[id] = until
				}
				u.run(time.Duration(random.IntN(7000)) * time.Millisecond)
			}
			calm = true
			u.run(15 * time.Second)
			if u.awaitVerdicts(); u.missed() > 0 {
				t.Errorf("%d receipts were given up, after %d moves", u.session.Missed(), u.newest().Roster(0).Number)
			}
		})
	}
}

// A witness that is shown a reply confirms it only if its own history of that key says the same.
func TestWitnessConfirmsOnlyAReplyThatItsHistoryAgreesWith(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds)
	key, replies := []byte(theKey), map[string]*replica.Reply{}
	for _, step := range []struct {
		name string
		op   session.Op
	}{
		{"read of nothing", readOfTheKey},
		{"delete of nothing", session.Op{Kind: replica.Delete, Key: key}},
		{"first put", session.Op{Kind: replica.Put, Key: key, Value: []byte("first")}},
		{"read", readOfTheKey},
		{"conflict", session.Op{Kind: replica.Put, Key: key, Value: []byte("never"), If: true}},
		{"delete", session.Op{Kind: replica.Delete, Key: key}},
		{"read after the delete", readOfTheKey},
		{"second put", session.Op{Kind: replica.Put, Key: key, Value: []byte("second"), If: true}},
	} {
		reply, err := replica.ParseReply(u.do(step.op).Signed().Entry)
		u.must(err)
		replies[step.name] = reply
	}
	u.writeMuch()
	verdict := func(reply *replica.Reply) frame.Verdict {
		report := &frame.Report{Streams: []frame.Sighting{{Stream: u.head(0).Stream, Reply: reply.Append(nil)}}}
		return u.node(2).witness.Report(u.client, report).Verdicts[0]
	}
	for name, reply := range replies {
		if got := verdict(reply); got != frame.Confirmed {
			t.Errorf("the %s gets the verdict %d", name, got)
		}
	}
	last := replies["second put"].Index
	for lie, c := range map[string]struct {
		of   string
		edit func(*replica.Reply)
	}{
		"another value":            {"read", func(p *replica.Reply) { p.Record.Value[0]++ }},
		"another writer":           {"read", func(p *replica.Reply) { p.Record.Writer++ }},
		"a replaced value":         {"read", func(p *replica.Reply) { p.Index = last }},
		"a value that is hidden":   {"read of nothing", func(p *replica.Reply) { p.Index = last }},
		"an index not committed":   {"read of nothing", func(p *replica.Reply) { p.Request.Key, p.Index = []byte("unused"), 1<<30 }},
		"a write of another value": {"first put", func(p *replica.Reply) { p.Request.Value[0]++ }},
		"a write at another index": {"first put", func(p *replica.Reply) { p.Index-- }},
		"a write that failed":      {"conflict", func(p *replica.Reply) { p.Status = replica.OK }},
		"a write that applied":     {"second put", func(p *replica.Reply) { p.Status, p.Index, p.Record.Revision = replica.Conflict, last+1, last }},
		"a delete that is dropped": {"delete of nothing", func(p *replica.Reply) { p.Index = last + 1 }},
	} {
		reply := *replies[c.of]
		if c.edit(&reply); verdict(&reply) != frame.Gone {
			t.Errorf("%s gets the verdict %d", lie, verdict(&reply))
		}
	}
}

// An honest replica leads each branch of a fork. After the proof one is offered the other's snapshot, finds that it does
// not continue its own log, and gives that up. What it commits from then on must confirm nothing that it said before.
func TestCommitAfterASnapshotConfirmsNoEarlierReply(t *testing.T) {
	t.Parallel()
	side := func(leader replica.Seat) *union {
		u := bootUnion(t, longRetention, firstSeeds)
		u.put(theKey, truth)
		u.readOften(10)
		u.rogue(0)
		u.switchOff(3 - leader)
		u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[0] && is[*frame.Ping](f) })
		u.shard(0).logEvent(replica.Transfer, leader)
		u.await(patience, "the honest replica leads", func() bool { return u.view(leader).Lead == leader })
		return u
	}
	near, far := side(2), side(1)
	near.writeMuch()
	near.shard(2).logEvent(replica.Checkpoint, 0)
	receipt := far.do(session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte("far")}).Signed()
	if receipt.Authenticator.Stream.Server != far.seats[1] {
		t.Fatal("the rogue has taken the lead back")
	}
	near.takeIn(far, near.seats[1])
	near.switchOff(0)
	near.expectExposure()
	near.expectTruth()
	near.readOften(10)
	if near.shard(1).replica.Installed() == 0 || near.stream(1).Number == 1 {
		t.Fatalf("it must have given way in a new stream, and then installed a snapshot\n%s", near)
	}
	near.session.Hold(receipt)
	near.keep(promised, "the undone write is not confirmed", func() bool { return near.session.Awaits(near.now) || near.session.Missed() > 0 })
}
