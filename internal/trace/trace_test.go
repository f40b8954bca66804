package trace

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/replica/replicatest"
	"quayside.example/ledgerwatch/wire"
)

var union = replicatest.NewUnion("test", 2)

// add gives a history a chain's segments, newest first, as an audit does with incarnations.
func add(t *testing.T, h *History, log replicatest.Log) (fork *evidence.Fork) {
	bounds := append(log.Starts(), log.Head().Position)
	for i := len(bounds) - 2; i >= 0 && fork == nil; i-- {
		replay, err := log.Full(bounds[i], bounds[i+1]).Replay(h.Checker)
		if err == nil {
			fork, err = h.Add(replay)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return fork
}

func TestAHistoryListsEachCommittedWriteOnce(t *testing.T) {
	shard := union.Elected(t, 0)
	leader, key := shard.Servers[0], shard.Key(0, 0)
	serve := func(q replica.Request) { leader.Serve(q); shard.Settle() }
	first := shard.Put(key, "one")
	serve(first)
	serve(first)
	leader.LogEvent(replica.Checkpoint, 0)
	for i := range replica.RootEvery {
		serve(shard.Put(shard.Key(1+i, 0), "other"))
	}
	swap := shard.Put(key, "two")
	swap.If, swap.Expect = true, 99
	serve(union.Sign(swap))
	audited := leader.Authenticator(leader.Head().Position)
	leader.LogEvent(replica.Checkpoint, 0)
	serve(union.Sign(replica.Request{Op: replica.Delete, Client: union.Client(1), Key: key, Session: 1}))
	leader.Serve(shard.Put(key, "never committed"))

	witness := shard.Servers[1]
	shown := map[charter.ID]chain.Authenticator{witness.Member: audited, leader.Member: leader.Authenticator(leader.Head().Position)}
	h := &History{Checker: union.Checker, Key: key, Limit: 10, Shown: shown}
	if add(t, h, leader.Log) != nil {
		t.Fatal("an honest chain forks")
	}
	var got []string
	for _, w := range h.Writes() {
		got = append(got, fmt.Sprintf("%s by %s, signed %v: %v, %s", w.Op, w.Client, w.Signed, w.Applied, w.Outcome))
	}
	want := []string{
		"put by c1, signed true: true, applied",
		"put by c1, signed true: false, a retry of the write at revision 2",
		"put by c1, signed true: false, the key was at revision 2",
		"delete by c2, signed true: true, applied",
	}
	if !slices.Equal(got, want) || !slices.Equal(h.Seen, []Span{{1, leader.View().Commit}}) {
		t.Fatalf("revisions %v hold %q", h.Seen, got)
	}
	for i, w := range h.Writes() {
		if slices.Equal(w.AuditedBy, []string{witness.Name()}) != (i < 3) {
			t.Errorf("write %d is audited by %v", i, w.AuditedBy)
		}
	}

	h = &History{Checker: union.Checker, Key: key, Limit: 1}
	if add(t, h, leader.Log); h.Count != 4 || len(h.Writes()) != 1 || h.Writes()[0].Op != "delete" {
		t.Errorf("of %d writes, the newest is %+v", h.Count, h.Writes())
	}

	shown[witness.Member] = leader.Branch(9, []byte("another history")).Authenticator(10)
	if fork := add(t, &History{Checker: union.Checker, Shown: shown}, leader.Log); fork == nil {
		t.Error("a witness was shown another history, unnoticed")
	} else if _, err := fork.Convict(union.Checker); err != nil {
		t.Error(err)
	}
}

func TestSpansJoinInAnyOrder(t *testing.T) {
	seed := rand.Uint64()
	h, seen, random := new(History), map[uint64]bool{}, rand.New(rand.NewPCG(seed, 0))
	for range 200 {
		revision := 1 + random.Uint64N(80)
		if h.see(revision) == seen[revision] {
			t.Fatalf("seed %d: revision %d is misjudged in %v", seed, revision, h.Seen)
		}
		seen[revision] = true
		for i := 1; i < len(h.Seen); i++ {
			if h.Seen[i].First <= h.Seen[i-1].Last+1 {
				t.Fatalf("seed %d: the spans %v touch", seed, h.Seen)
			}
		}
	}
}

func TestWhatAProofTouches(t *testing.T) {
	shard := union.Elected(t, 0)
	leader, read, other := shard.Servers[0], shard.Get(shard.Key(0, 0)), shard.Get(shard.Key(1, 0))
	other.Client = union.Client(1)
	arrival := leader.Head().Position + 1
	leader.Serve(read, other)
	shard.Settle()
	reply := shard.Replies[0]
	lie := *reply.Reply
	lie.Index++
	forged := shard.Put(shard.Key(2, 0), "forged")
	forged.Client = 99
	forgery := (&replica.Input{Kind: replica.KindRequests, Requests: []replica.Request{forged}}).Append(nil)
	deviate := func(position uint64, entries ...[]byte) *evidence.Segment {
		return leader.Branch(position-1, entries...).Segment(1, position-1+uint64(len(entries)))
	}
	fork := &evidence.Fork{A: evidence.TrailOf(leader.Authenticator(arrival)), B: evidence.TrailOf(deviate(arrival, forgery).End)}
	touch := func(q replica.Request, client, firm string, place Place) string {
		return fmt.Sprint(Touch{q.Key, client, firm, q.Op.String(), place})
	}

	for name, c := range map[string]struct {
		proof evidence.Proof
		want  []string
		whole bool
	}{
		"a false reply": {deviate(reply.Position, lie.Append(nil), forgery),
			[]string{touch(read, "c1", "f1", Signed), touch(other, "c2", "f2", Required), touch(forged, "unknown member 99", "", Later)}, false},
		"a forged write":     {deviate(arrival, forgery), []string{touch(forged, "unknown member 99", "", Signed)}, false},
		"no round":           {deviate(arrival+1, []byte("junk")), []string{touch(read, "c1", "f1", Cause), touch(other, "c2", "f2", Cause)}, false},
		"a false checkpoint": {deviate(2, []byte{byte(replica.KindCheckpoint)}), nil, true},
		"a fork":             {fork, nil, true},
	} {
		d, err := Touched(union.Charter(), evidence.Encode(union.Charter().Union(), c.proof))
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		var got []string
		for _, touch := range d.Touches {
			got = append(got, fmt.Sprint(touch))
		}
		if !slices.Equal(got, c.want) || d.WholeShard != c.whole || len(d.Clients) != len(c.want) {
			t.Errorf("%s touches %+v, want %v", name, d, c.want)
		}
	}
	fork.B.To.Digest = wire.Hash{}
	for _, item := range []evidence.Item{fork, leader.Segment(1, reply.Position), leader.Receipt(reply.Position)} {
		if _, err := Touched(union.Charter(), evidence.Encode(union.Charter().Union(), item)); err == nil {
			t.Errorf("a %s that proves nothing touches something", item.Kind())
		}
	}
}
