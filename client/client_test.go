package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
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
	u := ownUnion(t)
	op := client.Op{Kind: client.Put, Key: fresh(t), Value: []byte("v"), IdempotencyKey: "once"}
	first, err := open(t, u.ClientConfig("c1")).Do(ctx, op)
	expect(t, err, nil)
	again, err := open(t, u.ClientConfig("c5")).Do(ctx, op)
	if expect(t, err, nil); !again.Repeated || again.Index != first.Index {
		t.Errorf("%+v, and then %+v", first, again)
	}
}

// Followers pass on calls and epochs. Nobody passes on the union's time, which a write needs.
func TestAClientThatReachesNeitherTheLeaderNorTheCouncil(t *testing.T) {
	u := ownUnion(t)
	c, key := u.Client("c2"), []byte(referencetest.Key(u.Charter, 0, "cut off"))
	leader := awaitStatus(t, c, allServe).Shards[0].Members[0]
	without := func(councillors []charter.ID) *client.Client {
		cfg := u.ClientConfig("c3")
		cfg.Routes = routesWithout(t, u.Charter, append(slices.Clone(councillors), leader)...)
		return open(t, cfg)
	}
	_, err := without(u.Charter.Councillors()[:1]).Put(ctx, key, []byte("first"))
	expect(t, err, nil)

	cutOff := without(u.Charter.Councillors())
	status := awaitStatus(t, cutOff, func(s client.Status) bool { return allServe(s) && s.Voting >= s.Quorum })
	// Start waits for the session's verdict. Put would say "unknown" if a busy machine held that up beyond its context.
	ended := make(chan error, 1)
	cutOff.Start(client.Op{Kind: client.Put, Key: key, Value: []byte("second")}, time.Second, func(_ *client.Result, err error) { ended <- err })
	expect(t, <-ended, client.ErrRefused)
	got, err := c.Get(ctx, key)
	if expect(t, err, nil); string(got.Value) != "first" || status.KnowsTime {
		t.Errorf("the key has %q, and the client knows the time: %v", got.Value, status.KnowsTime)
	}
}

func TestPublishingAnAmendment(t *testing.T) {
	u := ownUnion(t)
	c := u.Client("c2")
	cfg := u.ClientConfig("c3")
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

	cfg.Routes = routesWithout(t, u.Charter, u.Charter.Councillors()...)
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
	u := ownUnion(t)
	c := u.Client("c2")
	members := awaitStatus(t, c, allServe).Shards[0].Members
	var changes []charter.Change
	for _, id := range members[:2] {
		m := u.Charter.Member(id)
		added := chartertest.AddServer(m.Name+"b", u.Charter.FirmName(m.Firm))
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

// H3141. The new councillors would not listen to the old, which alone have the council's last decisions.
func TestCouncillorsThatHandOverMustBeReadyForTheRulesToo(t *testing.T) {
	live := c.Charter()
	for _, replaced := range []int{1, len(live.Councillors())} {
		changes := []charter.Change{{Kind: charter.SetTerm, Name: "rules", Term: fmt.Sprint(reference.NewestRules + 1)}}
		for _, id := range live.Councillors()[:replaced] {
			change := chartertest.RotateKey(live, live.Called(id))
			change.Address = deadEnd(t)
			changes = append(changes, change)
		}
		next, err := live.Preview(&charter.Amendment{Number: live.Version() + 1, Changes: changes})
		expect(t, err, nil)
		unready := len(live.Servers()) + len(live.Councillors())
		if replaced == 1 { // the council can do without that one
			unready--
		}
		if err := c.CheckReady(ctx, next); !strings.Contains(fmt.Sprint(err), fmt.Sprint(" ", unready, " servers or councillors")) {
			t.Errorf("with %d replaced, %d are not ready, and the error is: %v", replaced, unready, err)
		}
	}
}

func TestADirectoryThatCannotBeTrusted(t *testing.T) {
	u := ownUnion(t)
	cfg := u.ClientConfig("c4")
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
	expect(t, os.Truncate(filepath.Join(cfg.Dir, "marks"), 40), nil)
	refused(cfg, "damaged")
}

func TestWhatNeverLeftIsRefused(t *testing.T) {
	u := ownUnion(t)
	c := u.Client("c2")
	closed := open(t, u.ClientConfig("c4"))
	expect(t, closed.Close(), nil)
	_, err := closed.Put(ctx, fresh(t), nil)
	expect(t, err, client.ErrRefused)
	over, cancel := context.WithCancel(ctx)
	cancel()
	_, err = c.Put(over, fresh(t), nil)
	expect(t, err, client.ErrRefused)
}

func TestLosingALeaderAndThenEveryDisk(t *testing.T) {
	u := ownUnion(t)
	c, key := u.Client("c1"), []byte(referencetest.Key(u.Charter, 0, "k"))
	leader := awaitStatus(t, c, allServe).Shards[0].Members[0]

	left := make(chan struct{}, 1)
	go func() { u.Stop(u.Charter.Member(leader).Name); left <- struct{}{} }()
	var revision uint64
	for after := 0; after < 10; after += len(left) {
		result, err := c.CompareAndSwap(ctx, key, revision, nil)
		if expect(t, err, nil); result.Conflict {
			t.Fatalf("revision %d has become %d", revision, result.Revision)
		}
		revision = result.Index
	}

	servers, councillors := []string{"s1", "s2", "s3", "s4"}, []string{"council-f1", "council-f2", "council-f3", "council-f4"}
	u.Stop(slices.Concat(servers, councillors)...)
	for _, name := range servers {
		expect(t, os.RemoveAll(u.DataDir(name)), nil)
	}
	u.Start(slices.Concat(councillors, servers)...)
	awaitStatus(t, c, func(s client.Status) bool { return s.Shards[0].Cause == client.DisksLost })
	brief, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	_, err := c.Get(brief, key)
	expect(t, err, client.ErrRefused)
}

// ownUnion starts a union for one test, in which c1 and c5 are of one firm.
func ownUnion(t *testing.T) *labtest.Local {
	t.Parallel()
	return labtest.InProcess(t, 4, 4, 5, shards)
}

const shards = 4

// deadEnd returns an address at which every connection is dropped.
func deadEnd(t *testing.T) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	expect(t, err, nil)
	t.Cleanup(func() { expect(t, l.Close(), nil) })
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			_ = conn.Close()
		}
	}()
	return l.Addr().String()
}

// routesWithout returns a routes file under which those members cannot be reached.
func routesWithout(t *testing.T, c *charter.Charter, members ...charter.ID) string {
	routes := map[string]string{}
	for _, id := range members {
		routes[c.Member(id).Name] = deadEnd(t)
	}
	file, err := json.Marshal(routes)
	path := filepath.Join(t.TempDir(), "routes.json")
	expect(t, errors.Join(err, os.WriteFile(path, file, 0o600)), nil)
	return path
}

func open(t *testing.T, cfg client.Config) *client.Client {
	t.Helper()
	c, err := client.Open(cfg)
	expect(t, err, nil)
	t.Cleanup(func() { expect(t, c.Close(), nil) })
	return c
}

func expect(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("the error is %v; want %v", err, want)
	}
}

// awaitStatus polls until the status passes a test.
func awaitStatus(t *testing.T, c *client.Client, test func(client.Status) bool) client.Status {
	t.Helper()
	for end := time.Now().Add(time.Minute); ; {
		status := c.Poll(ctx)
		if test(status) {
			return status
		}
		if time.Now().After(end) {
			t.Fatalf("the status stays %+v", status)
		}
	}
}

func allServe(status client.Status) bool { return len(status.Stopped()) == 0 }
