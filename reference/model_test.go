package reference_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/wire"
)

// The model is the rules in plain maps. It has no trie and no checkpoints, and forgets nothing.
type model struct {
	terms  *charter.Charter
	clock  uint64
	era    int
	keys   map[string]seen
	done   map[string]uint64 // by client and session
	writes map[string]first  // by client, session and number
	memos  map[string]first  // by firm, key and idempotency key
}

// seen is what the model and the machine must agree on.
type seen struct {
	status                    reference.Status
	revision, before, created uint64
	version, clock            uint64
	value                     wire.Hash
	repeated                  bool
}

type first struct {
	body string
	seen
}

// A modelCall has in the clear what a request hides.
type modelCall struct {
	referencetest.Call
	idempotencyKey string
	forged         bool
}

func (m *model) answer(c *modelCall) seen {
	mayRead := m.terms.May(c.Client, charter.Read, c.Key)
	switch {
	case m.terms.ShardOf(c.Key) != shard:
		return seen{status: reference.WrongShard}
	case c.IsRead() && !mayRead:
		return seen{status: reference.Denied}
	case c.IsRead():
		s := m.keys[string(c.Key)]
		s.status = reference.OK
		return s
	case c.forged || !m.terms.Is(c.Client, charter.Client):
		return seen{status: reference.Unsigned}
	}
	s := m.once(c)
	if !mayRead {
		s.before = 0
	}
	return s
}

func (m *model) once(c *modelCall) seen {
	session := fmt.Sprint(c.Client, c.Session)
	name, body := fmt.Sprint(session, " ", c.Seq), string(c.AppendBody(nil))
	old, decided := m.writes[name]
	switch {
	case c.Seq < m.done[session], decided && old.body != body:
		return seen{status: reference.Expired}
	case decided:
		return old.seen
	case c.Era < m.era:
		return seen{status: reference.OldEra}
	case c.Era > m.era:
		return seen{status: reference.Busy}
	}
	m.writes[name], m.done[session] = first{body, m.decide(c)}, max(m.done[session], c.Done)
	return m.writes[name].seen
}

func (m *model) decide(c *modelCall) seen {
	mayCreate := c.Op == reference.Put && m.terms.May(c.Client, charter.Create, c.Key)
	if !mayCreate && !m.terms.May(c.Client, charter.Write, c.Key) {
		return seen{status: reference.Denied}
	}
	name := fmt.Sprint(m.terms.Member(c.Client).Firm, c.Key, c.idempotencyKey)
	body := fmt.Sprint(c.Op, c.If, c.Expect, c.Beside.Data())
	if memo, ok := m.memos[name]; ok && memo.body != body {
		return seen{status: reference.Reused}
	} else if ok {
		memo.repeated = true
		return memo.seen
	}
	s := m.apply(c)
	if s.status != reference.Denied {
		s.clock = m.clock
	}
	if c.idempotencyKey != "" && s.status != reference.Denied {
		m.memos[name] = first{body, s}
	}
	return s
}

func (m *model) apply(c *modelCall) seen {
	old, written := m.keys[string(c.Key)]
	s := seen{status: reference.OK}
	if old.version > 0 {
		s.before = old.revision
	}
	stillAbsent := old.version == 0 && c.Expect == reference.StillAbsent+old.revision
	switch {
	case c.If && c.Expect != s.before && !stillAbsent:
		return seen{status: reference.Conflict, before: s.before}
	case written && !m.terms.May(c.Client, charter.Write, c.Key):
		return seen{status: reference.Denied}
	case c.Op == reference.Delete && old.version == 0 && (written || !stillAbsent):
		return s
	}
	m.clock++
	for m.clock%shards != shard {
		m.clock++
	}
	now := seen{revision: m.clock}
	if c.Op == reference.Put {
		now.version, now.created, now.value = old.version+1, old.created, wire.Sum(c.Beside)
	}
	if now.version == 1 {
		now.created = m.clock
	}
	m.keys[string(c.Key)], s.revision = now, m.clock
	return s
}

func see(p *reference.Result) seen {
	c := &p.Record
	return seen{p.Status, p.Revision + c.Revision, p.Before, c.Created, c.Version, uint64(p.Clock), c.Value, p.Repeated}
}

const recoveredAt = 100 * second

// amended opens "own/" to all in version 1, recovers another shard in 2 and this one in 3, and changes clients in 4.
var amended = func() *charter.Charter {
	c := chartertest.Amended(founded, charter.Change{Kind: charter.SetAccess, Rules: founded.Access()[1:]})
	c = chartertest.Amended(chartertest.Amended(c, recovery(shard+1, hour/2)), recovery(shard, recoveredAt))
	return chartertest.Amended(c, chartertest.AddClient("c6", "f1"), charter.Change{Kind: charter.RevokeClient, Name: "c5"})
}()

var modelKeys = []string{keyOf("a"), keyOf("own/a"), keyOf("drop/a"), keyOf("settled/a"), referencetest.Key(founded, shard+1, "a")}

// A drawer makes random calls, good and bad.
type drawer struct {
	*rapid.T
	model   *model
	clients []*referencetest.Client
	past    []modelCall
}

func (d *drawer) oneIn(n int, what string) bool { return rapid.IntRange(1, n).Draw(d.T, what) == n/2+1 }

func pick[T any](d *drawer, what string, from ...T) T { return rapid.SampledFrom(from).Draw(d.T, what) }

func (d *drawer) call() modelCall {
	if len(d.past) > 0 && d.oneIn(4, "again") {
		return d.past[rapid.IntRange(0, len(d.past)-1).Draw(d.T, "which")]
	}
	client, key := d.clients[rapid.IntRange(0, len(d.clients)-1).Draw(d.T, "client")], pick(d, "key", modelKeys...)
	client.Era = pick(d, "era", d.model.era, d.model.era, d.model.era, 0, 3, d.model.era)
	c := modelCall{idempotencyKey: pick(d, "idempotency key", "", "x", "", "y")}
	switch pick(d, "op", reference.Put, reference.Get, reference.Put, reference.Delete) {
	case reference.Put:
		c.Call = client.Put(key, pick(d, "data", "", "1"), d.edits(key, c.idempotencyKey)...)
	case reference.Delete:
		c.Call = client.Delete(key, d.edits(key, c.idempotencyKey)...)
	default:
		return modelCall{Call: client.Get(key)}
	}
	d.past = append(d.past, c)
	if c.forged = d.oneIn(8, "forged"); c.forged {
		c.Signature = slices.Clone(c.Signature)
		c.Signature[10] ^= 1
	}
	return c
}

func (d *drawer) edits(key, idempotencyKey string) (edits []referencetest.Edit) {
	if revision := d.model.keys[key].revision; d.oneIn(3, "conditional") {
		edits = append(edits, referencetest.If(pick(d, "expect", 0, revision, reference.StillAbsent+revision, reference.StillAbsent, 7)))
	}
	if idempotencyKey != "" {
		edits = append(edits, referencetest.Idempotent(idempotencyKey))
	}
	jump := pick[uint64](d, "jump", 0, 0, 0, 0, 1, reference.Window-2, reference.Window, 0)
	open := pick[uint64](d, "open", reference.Window-1, 0, 2)
	return append(edits, func(w *referencetest.Call) {
		w.Seq += jump
		w.Done = w.Seq - min(w.Seq, open)
	})
}

func (m *model) begin(e *reference.Entry) {
	m.clock, m.terms = max(m.clock, uint64(e.Time)), amended.At(max(m.terms.Version(), e.Charter))
	if e.Era == 3 && m.terms.Version() >= 3 && m.era == 0 {
		m.era, m.clock = 3, max(m.clock, uint64(recoveredAt))
	}
}

func TestTheMachineAgreesWithAPlainModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{terms: founded, keys: map[string]seen{}, done: map[string]uint64{}, writes: map[string]first{}, memos: map[string]first{}}
		r, d := newRig(amended), &drawer{T: t, model: m}
		for i, name := range []string{"c1", "c2", "c5", "c6", "s1", "c1"} {
			d.clients = append(d.clients, referencetest.NewClient(amended, name, uint64(i/5)))
		}
		var segment []*reference.Entry
		for step := range 30 {
			var drawn []modelCall
			var calls []referencetest.Call
			for range rapid.IntRange(0, 5).Draw(t, "calls") {
				drawn = append(drawn, d.call())
				calls = append(calls, drawn[len(calls)].Call)
			}
			r.ledger.Charter, r.ledger.Era = amended.At(rapid.IntRange(0, step/6).Draw(t, "charter")), pick(d, "ledger's era", 3, 0, 2, 9)
			e := r.ledger.Append(pick(d, "time", 0, r.Clock()+4*second, 1, r.Clock()+20*second), calls...)
			from, o := r.Checkpoint(), must(r.Run(e))
			m.begin(e)
			for i := range drawn {
				p := &o.Results[i]
				want := m.answer(&drawn[i])
				if want.clock = cmp.Or(want.clock, m.clock); see(p) != want || p.Era != m.era || p.Request != calls[i].Digest() {
					t.Fatalf("entry %d, request %d: got %+v, want %+v at %d in era %d", e.Index, i, p, want, m.clock, m.era)
				}
			}
			checkCommitments(t, e, o)
			checkReplay(t, r.open(r.state, from), segment, e, o)
			if segment = append(segment, e); o.IsCheckpoint() {
				segment = nil
			}
		}
	})
}

func checkCommitments(t *rapid.T, e *reference.Entry, o *reference.Outcome) {
	for i := range o.Results {
		if path := o.Path(i); path.Root(merkle.Leaf(o.Encoded(i))) != o.Root || *must(reference.ParseResult(o.Encoded(i))) != o.Results[i] {
			t.Fatalf("the root does not commit to result %d", i)
		}
	}
	for i, c := range o.Changes {
		v, path := must(c.Record.Link().Open(c.Version)), o.VersionPath(i)
		if path.Root(c.Record.History) != o.Root || v.Record() != c.Record || v.OfKey != c.Old.Link() {
			t.Fatalf("version %d is not that of its change", i)
		}
		if v.Index != e.Index || v.Transaction() != e.RequestDigest(int(v.Position)) || c.Record.Holds(e.Values[v.Position]) != c.Record.Exists() {
			t.Fatalf("version %d does not name its request", i)
		}
	}
	if o.IsCheckpoint() && !e.NeedsSync() {
		t.Fatal("a checkpoint that needs no sync")
	}
}

func abridge(e *reference.Entry) *reference.Entry {
	short, r := new(reference.Entry), wire.NewReader(e.AppendAbridged(nil))
	short.ReadAbridged(r)
	return must(short, r.Done())
}

// checkReplay does what a restarted server or a verifier does.
func checkReplay(t rapid.TB, m *reference.Machine, before []*reference.Entry, e *reference.Entry, want *reference.Outcome) {
	for _, e := range before {
		if err := m.Pass(abridge(e)); err != nil {
			t.Fatal(err)
		}
	}
	if got := must(m.Run(e)); got.Root != want.Root {
		t.Fatalf("from the checkpoint, entry %d gives %+v and not %+v", e.Index, got, want)
	}
}
