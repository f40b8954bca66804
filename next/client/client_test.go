package client_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/next/charter"
	"quayside.example/ledgerwatch/next/charter/chartertest"
	"quayside.example/ledgerwatch/next/client"
	"quayside.example/ledgerwatch/next/evidence"
	"quayside.example/ledgerwatch/next/reference"
	"quayside.example/ledgerwatch/next/reference/referencetest"
)

// fresh returns a key that no earlier run of a test has used.
func fresh(t *testing.T) []byte { return fmt.Append(nil, t.Name(), time.Now().UnixNano()) }

// putAll starts many puts at once, and waits for them.
func putAll(t *testing.T, key, value []byte, n int) {
	ended := make(chan error, n)
	for range n {
		c.Start(client.Op{Kind: client.Put, Key: key, Value: value}, 3*time.Minute, func(_ *client.Result, err error) { ended <- err })
	}
	for range n {
		expect(t, <-ended, nil)
	}
}

func TestManyOfTheLargestValues(t *testing.T) {
	key, value := fresh(t), bytes.Repeat([]byte("v"), reference.MaxValue)
	putAll(t, key, value, 20)
	got, err := c.Get(ctx, key)
	if expect(t, err, nil); got.Version != 20 || !bytes.Equal(got.Value, value) {
		t.Errorf("version %d, of %d bytes", got.Version, len(got.Value))
	}
}

func TestHistoryInPages(t *testing.T) {
	const writes, first = 1100, 1050
	key := fresh(t)
	putAll(t, key, nil, writes)
	page, err := c.History(ctx, key, client.HistoryOptions{Limit: first})
	expect(t, err, nil)
	rest, err := c.History(ctx, key, client.HistoryOptions{From: page.Next()})
	expect(t, err, nil)
	verdict, err := evidence.Judge(c.Charter(), evidence.File(c.Charter(), page), evidence.File(c.Charter(), rest))
	if expect(t, err, nil); len(page.Versions) != first || len(verdict.Timeline.Writes) != writes {
		t.Errorf("pages of %d and %d versions", len(page.Versions), len(rest.Versions))
	}
	_, err = c.History(ctx, fmt.Appendf(nil, "{%s}", key), client.HistoryOptions{From: page.Next()}) // another key of that shard
	expect(t, err, client.ErrNotKept)
}

func TestARepeatThroughAnotherClientOfTheFirm(t *testing.T) {
	op := client.Op{Kind: client.Put, Key: fresh(t), Value: []byte("v"), IdempotencyKey: "once"}
	first, err := open(t, shared.config("c1")).Do(ctx, op)
	expect(t, err, nil)
	again, err := open(t, shared.config("c5")).Do(ctx, op)
	if expect(t, err, nil); !again.Repeated || again.Index != first.Index {
		t.Errorf("%+v, and then %+v", first, again)
	}
}

func TestAClientThatReachesNeitherTheLeaderNorTheCouncil(t *testing.T) {
	cfg := shared.config("c3")
	cfg.Routes = shared.routesWithout(t, append(shared.charter.Councillors(), awaitStatus(t, c, allServe).Shards[0].Members[0])...)
	cutOff := open(t, cfg)
	_, err := cutOff.Put(ctx, []byte(referencetest.Key(shared.charter, 0, "cut off")), nil)
	expect(t, err, nil)
	awaitStatus(t, cutOff, func(s client.Status) bool { return allServe(s) && s.Voting >= s.Quorum })
}

func TestPublishingAnAmendment(t *testing.T) {
	cfg := shared.config("c3")
	cfg.Dir = t.TempDir()
	publisher := open(t, cfg)
	publisher.CatchUp(ctx)
	before := publisher.Charter()
	name := fmt.Sprint("new", before.Version())
	signed := chartertest.Propose(before, chartertest.AddClient(name, "f1"))
	expect(t, publisher.Publish(ctx, signed[1:]), client.ErrInvalid)
	expect(t, publisher.Publish(ctx, signed), nil)
	expect(t, c.Publish(ctx, signed), nil)
	expect(t, c.Publish(ctx, chartertest.Propose(before, chartertest.AddClient("rival", "f1"))), charter.ErrLate)
	expect(t, publisher.Close(), nil)

	cfg.Routes = shared.routesWithout(t, shared.charter.Councillors()...)
	kept := open(t, cfg).Charter()
	added := open(t, client.Config{Charter: kept, Key: chartertest.Key(name)})
	_, err := added.Put(ctx, fresh(t), nil)
	expect(t, err, nil)

	expect(t, c.Publish(ctx, chartertest.Propose(kept, charter.Change{Kind: charter.RevokeClient, Name: name})), nil)
	for err == nil {
		_, err = added.Get(ctx, fresh(t))
	}
	expect(t, err, client.ErrDenied)
}

func TestTheCouncilRefusesToEvictTwoMembers(t *testing.T) {
	members := awaitStatus(t, c, allServe).Shards[0].Members
	var changes []charter.Change
	for _, id := range members[:2] {
		m := shared.charter.Member(id)
		added := chartertest.AddServer(m.Name+"b", shared.charter.FirmName(m.Firm))
		added.Address = deadEnd(t)
		changes = append(changes, added, charter.Change{Kind: charter.EvictServer, Name: m.Name})
	}
	expect(t, c.Publish(ctx, chartertest.Propose(c.Charter(), changes...)), client.ErrRefused)
}

func TestRulesThatTheServersLackAreNotReady(t *testing.T) {
	live, change := c.Charter(), charter.Change{Kind: charter.SetTerm, Name: "rules", Term: fmt.Sprint(reference.NewestRules + 1)}
	next, err := live.Preview(&charter.Amendment{Number: live.Version() + 1, Changes: []charter.Change{change}})
	expect(t, err, nil)
	expect(t, c.CheckReady(ctx, next), client.ErrRefused)
}

func TestADirectoryThatCannotBeTrusted(t *testing.T) {
	cfg := shared.config("c4")
	cfg.Dir = t.TempDir()
	refused := func(cfg client.Config, why string) {
		t.Helper()
		if _, err := client.Open(cfg); err == nil || !strings.Contains(err.Error(), why) {
			t.Fatalf("the error is %v; want %q", err, why)
		}
	}
	first := open(t, cfg)
	_, err := first.Put(ctx, fresh(t), nil)
	expect(t, err, nil)
	refused(cfg, "in use")
	expect(t, first.Close(), nil)

	other := cfg
	other.Charter, _ = chartertest.New(4, 4, 4, shards)
	refused(other, "another union")
	must(os.Truncate(filepath.Join(cfg.Dir, "marks"), 40))
	refused(cfg, "damaged")
}

func TestWhatNeverLeftIsRefused(t *testing.T) {
	closed := open(t, shared.config("c4"))
	expect(t, closed.Close(), nil)
	_, err := closed.Put(ctx, fresh(t), nil)
	expect(t, err, client.ErrRefused)
	over, cancel := context.WithCancel(ctx)
	cancel()
	_, err = c.Put(over, fresh(t), nil)
	expect(t, err, client.ErrRefused)
}

func TestLosingALeaderAndThenEveryDisk(t *testing.T) {
	u := found(t.TempDir())
	defer u.close()
	cfg := u.config("c1")
	cfg.Dir = t.TempDir()
	c, key := open(t, cfg), []byte(referencetest.Key(u.charter, 0, "k"))
	leader := awaitStatus(t, c, allServe).Shards[0].Members[0]

	left := make(chan struct{}, 1)
	go func() { u.stop(leader); left <- struct{}{} }()
	var revision uint64
	for after := 0; after < 10; after += len(left) {
		result, err := c.CompareAndSwap(ctx, key, revision, nil)
		if expect(t, err, nil); result.Conflict {
			t.Fatalf("revision %d has become %d", revision, result.Revision)
		}
		revision = result.Index
	}

	u.close()
	for _, id := range u.charter.Servers() {
		must(os.RemoveAll(u.data(id)))
	}
	u.start(append(u.charter.Councillors(), u.charter.Servers()...)...)
	awaitStatus(t, c, func(s client.Status) bool { return s.Shards[0].Cause == client.DisksLost })
	brief, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	_, err := c.Get(brief, key)
	expect(t, err, client.ErrRefused)
}
