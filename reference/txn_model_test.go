package reference_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/internal/storage/triewalk"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

var txnKeys = []string{on(0, "a"), on(0, "b"), on(1, "c"), on(1, "d"), on(2, "e")}

func on(s charter.Shard, name string) string { return referencetest.Key(founded, s, name) }

// A tangle takes the steps of some transactions in any order, and notes all that the shards say.
type tangle struct {
	*rapid.T
	*evidencetest.Union
	client   *referencetest.Client
	attempts []*attempt
	writes   map[uint64]reference.Action // those by themselves, by revision
	settled  [shards]reference.Time
	seen     [shards]int // outcomes
}

type attempt struct {
	*reference.Txn
	receipts []reference.Receipt
	findings reference.Findings
	outcome  reference.Verdict
}

func among[T any](g *tangle, list ...T) T { return rapid.SampledFrom(list).Draw(g.T, "choice") }

func (g *tangle) data() string {
	return among(g, "0", "10", "10", "30", "07", "text", "9223372036854775800")
}

func (g *tangle) begin(*rapid.T) {
	t := reference.Txn{Patient: among(g, false, true) && g.Charter.Rules() < charter.FifthRules}
	for range among(g, 0, 0, 1, 2) {
		t.If = append(t.If, reference.Comparison{
			Key: []byte(among(g, txnKeys...)), Field: among(g, reference.FieldVersion, reference.FieldCreated, reference.FieldRevision),
			Relation: among(g, reference.Greater, reference.Equal, reference.NotEqual, reference.Less), Number: among[uint64](g, 0, 2, uint64(g.Now)),
		})
	}
	for _, isElse := range []bool{false, true}[:1+min(len(t.If), 1)] {
		for _, key := range rapid.Permutation(txnKeys).Draw(g.T, "keys")[:among(g, 2, 1, 3)] {
			add := evidencetest.Add(key, among[int64](g, -3, 5, -8, 0), among[int64](g, reference.NoFloor, 0, 4))
			a := among(g, add, add, add, add, add, add, g.Put(key, g.data()), get(key), reference.Action{Op: reference.Delete, Key: []byte(key)})
			a.Else = isElse
			t.Actions = append(t.Actions, a)
		}
	}
	t.DecidingKey = among(g, t.Actions...).Key
	a := &attempt{Txn: g.Sign("c1", t)}
	g.attempts = append(g.attempts, a)
	for _, s := range a.Shards(founded)[among(g, 0, 0, 1):] {
		g.note(a, g.Prepare(a.Txn, s))
	}
}

func (g *tangle) step(*rapid.T) {
	if len(g.attempts) == 0 {
		return
	}
	a, s := among(g, g.attempts[max(0, len(g.attempts)-6):]...), among[charter.Shard](g, 0, 1, 2)
	receipts := slices.DeleteFunc(slices.Clone(among(g, a, a, a, among(g, g.attempts...)).receipts), func(reference.Receipt) bool { return among(g, false, false, false, true) })
	contest := func(t *reference.Txn, s charter.Shard, receipts ...reference.Receipt) evidencetest.Voted {
		q := t.Ask(t.Client, s, receipts...)
		q.Step.Contested = true
		return g.Step(referencetest.Call{Request: q})
	}
	g.note(a, among(g, g.Prepare, g.Ask, g.Prepare, g.Ask, contest)(a.Txn, s, receipts...))
}

func (g *tangle) note(a *attempt, v evidencetest.Voted) {
	if v.Vote == nil {
		return
	}
	a.receipts, a.findings = append(a.receipts, v.Receipt()), append(a.findings, v.Vote.Findings...)
	if !v.Vote.IsDecided() {
		return
	}
	if was := a.outcome; was.IsDecided() && (was.State != v.Vote.State || was.State == reference.Committed && was != v.Vote.Verdict) {
		g.Fatalf("one transaction has the outcomes %+v and %+v", was, v.Vote.Verdict)
	}
	a.outcome = v.Vote.Verdict
}

func (g *tangle) put(key, data string) {
	w := g.client.Put(key, data)
	if v := g.Step(w); v.Changed() {
		g.writes[v.Revision] = reference.Action{Op: reference.Put, Key: w.Key, Value: w.Value}
	}
}

func (g *tangle) report(*rapid.T) {
	g.Ask(nil, among[charter.Shard](g, 0, 1, 2), g.Ask(nil, among[charter.Shard](g, 0, 1, 2)).Receipt())
}

func (g *tangle) checkSettled(*rapid.T) {
	for i, s := range g.Shards {
		for _, o := range s.Outcomes[g.seen[i]:] {
			if slices.ContainsFunc(o.Changes, func(c reference.Change) bool { return c.Record.Revision <= uint64(g.settled[i]) }) {
				g.Fatalf("shard %d leaves a version at a revision that was settled", i)
			}
		}
		if s.Machine.Settled() < g.settled[i] {
			g.Fatalf("the settled revision of shard %d falls", i)
		}
		g.settled[i], g.seen[i] = s.Machine.Settled(), len(s.Outcomes)
	}
}

// replay shows that a proof has all that it takes to run a shard's last entry.
func (g *tangle) replay(*rapid.T) {
	s := among(g, g.Shards...)
	replayLast(g, s)
}

func replayLast(t interface{ Fatalf(string, ...any) }, s *evidencetest.Participant) (size int) {
	o := s.Outcomes[len(s.Outcomes)-1]
	v, decoded := s.Vouch(o), new(evidence.Segment)
	b := must(proving.NewSegment(s.Checker, s.Outcomes[len(s.Outcomes)-2].Checkpoint, &v, s, s.Nodes(o.Checkpoint))).Append(nil)
	r := wire.NewReader(b)
	if decoded.Read(r); r.Done() != nil {
		t.Fatalf("the segment cannot be decoded: %v", r.Err())
	}
	if again, err := decoded.Replay(s.Checker, &v, nil); err != nil || !evidence.Agrees(&v, again) {
		t.Fatalf("the replay of entry %d differs: %v", o.Point.Index, err)
	}
	return len(b)
}

// end does what leaders do, after which nothing may be left of any transaction.
func (g *tangle) end() {
	g.Wait(3 * time.Second)
	for _, a := range g.attempts {
		for _, s := range slices.Repeat(a.Shards(founded), 2) {
			g.note(a, g.Ask(a.Txn, s, a.receipts[max(0, len(a.receipts)-shards):]...))
		}
	}
	for i := range charter.Shard(shards * shards) {
		g.Ask(nil, i/shards, g.Ask(nil, i%shards).Receipt())
	}
	for range 2 + len(g.attempts)/32 {
		g.Wait(time.Minute)
	}
	g.Wait(time.Minute) // for a checkpoint after the step that lets the last ones go
	g.checkSettled(nil)
	for _, s := range g.Shards {
		must(triewalk.From(s.Nodes(reference.Checkpoint{}), trie.Ref{Hash: s.Machine.Checkpoint().Root}, wire.Hash{}, func(item *trie.Item) bool {
			if kind := item.Key[0] >> 4; kind >= 6 && kind <= 10 || kind == 1 && must(reference.ParseKeyState(item.Value)).Mode != reference.Free {
				g.Fatalf("an item of kind %d is left over", kind)
			}
			return true
		}))
	}
}

// A plainStore runs whole transactions one after another.
type plainStore map[string]plainKey

type plainKey struct {
	revision, created, version uint64
	data                       string
}

func (p plainStore) holds(c reference.Comparison) bool {
	k := p[string(c.Key)]
	order := cmp.Compare([]uint64{k.revision, k.created, k.version}[c.Field], c.Number)
	return []bool{order == 0, order != 0, order < 0, order > 0}[c.Relation]
}

func (p plainStore) sum(a reference.Action) (string, reference.Fault) {
	k, exists := p[string(a.Key)]
	n, isNumber := new(big.Int).SetString(k.data, 10)
	switch {
	case !exists:
		return "", reference.Missing
	case !isNumber || n.String() != k.data:
		return "", reference.NotANumber
	case !n.Add(n, big.NewInt(a.By)).IsInt64():
		return "", reference.Overflow
	case n.Int64() < a.Floor:
		return "", reference.Short
	}
	return n.String(), reference.NoFault
}

// apply returns the version that a write leaves, if any.
func (g *tangle) apply(p plainStore, a reference.Action, revision uint64) []string {
	k, exists := p[string(a.Key)]
	k = plainKey{revision, cmp.Or(k.created, revision), k.version + 1, string(g.Values[a.Value].Data())}
	switch sum, fault := p.sum(a); {
	case a.Op == reference.Get, a.Op == reference.Delete && !exists:
		return nil
	case a.Op == reference.Delete:
		delete(p, string(a.Key))
		return []string{fmt.Sprint(revision, string(a.Key), plainKey{})}
	case a.Op == reference.Add && fault != reference.NoFault:
		g.Fatalf("the add %+v took effect, and is %s", a, fault)
	case a.Op == reference.Add:
		k.data = sum
	}
	p[string(a.Key)] = k
	return []string{fmt.Sprint(revision, string(a.Key), k)}
}

func (g *tangle) plain(r reference.Record) plainKey {
	if !r.Exists() {
		return plainKey{}
	}
	return plainKey{r.Revision, r.Created, r.Version, string(g.Values[r.Value].Data())}
}

func (g *tangle) commit(p plainStore, a *attempt) (versions []string) {
	if isElse := slices.ContainsFunc(a.If, func(c reference.Comparison) bool { return !p.holds(c) }); isElse != a.outcome.Else {
		g.Fatalf("%+v took the wrong branch", a.If)
	}
	for _, f := range a.findings {
		if k, exists := p[string(f.Key)]; exists != f.Exists || f.Record.Revision != 0 && g.plain(f.Record) != k {
			g.Fatalf("it found %+v, where the key was %+v", f, k)
		}
	}
	// Short and Overflow say only that it was so at some moment, or might have been.
	if f := a.outcome.Refusal(); f.Fault == reference.Missing || f.Fault == reference.NotANumber {
		if _, fault := p.sum(a.Actions[f.Action]); fault != f.Fault {
			g.Fatalf("an add was refused as %s, and its fault is %s", f.Fault, fault)
		}
	}
	for _, action := range a.Actions {
		if a.outcome.Takes(&action) {
			versions = append(versions, g.apply(p, action, a.outcome.Revision)...)
		}
	}
	return versions
}

func (g *tangle) checkSerial() {
	byRevision := map[uint64]*attempt{}
	for revision, w := range g.writes {
		byRevision[revision] = &attempt{Txn: &reference.Txn{Actions: []reference.Action{w}}, outcome: reference.Verdict{State: reference.Committed, Revision: revision}}
	}
	for _, a := range g.attempts {
		if a.outcome.State == reference.Committed {
			byRevision[a.outcome.Revision] = a
		}
	}
	var want, got []string
	p := plainStore{}
	for _, revision := range slices.Sorted(maps.Keys(byRevision)) {
		want = append(want, g.commit(p, byRevision[revision])...)
	}
	for _, s := range g.Shards {
		for _, o := range s.Outcomes {
			for _, c := range o.Changes {
				got = append(got, fmt.Sprint(c.Record.Revision, string(c.Key), g.plain(c.Record)))
				if v := must(c.Record.Link().Open(c.Version)); v.Record() != c.Record || !v.Signed(s.Checker) || v.Part != nil && v.Transaction() != byRevision[v.Revision].ID() {
					g.Fatalf("the version %+v is not its record's, or not its transaction's", v)
				}
			}
		}
	}
	slices.Sort(want)
	if slices.Sort(got); !slices.Equal(got, want) {
		g.Fatalf("the versions are\n%q, and should be\n%q", got, want)
	}
}

func TestTransactionsAreSerialInOrderOfRevision(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := &tangle{T: t, Union: evidencetest.NewUnion(founded), client: referencetest.NewClient(founded, "c1", 1), writes: map[uint64]reference.Action{}}
		g.Wait(time.Second)
		for _, key := range txnKeys {
			g.put(key, "10")
		}
		actions := map[string]func(*rapid.T){
			"": g.checkSettled, "begin": g.begin, "begin too": g.begin, "step": g.step, "step too": g.step, "step again": g.step, "report": g.report, "replay": g.replay,
			"put":  func(*rapid.T) { g.put(among(g, txnKeys...), g.data()) },
			"time": func(*rapid.T) { g.Now += among(g, 1000, second/4, second/4, 11*second) },
			"age":  func(*rapid.T) { g.Wait(11 * time.Second) },
		}
		switchesBefore := among(g, 0, 1, 2, 3) // so that some transactions are prepared under the first rules, and end under the newest
		for part := range 3 {
			if part == switchesBefore {
				g.Amend(chartertest.Amended(founded, setRules(reference.NewestRules)))
			}
			t.Repeat(actions)
		}
		g.end()
		g.checkSerial()
	})
}
