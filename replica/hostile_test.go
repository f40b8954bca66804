package replica_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/replica/replicatest"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A challenge can force any input that the gate admits into a server's log. So
// none may make a step fail or produce an entry that others refuse, which the
// harness checks, nor a segment that does not replay.

// An assault reads its choices from bytes, so that a fuzzer can steer it.
type assault struct {
	*replicatest.Shard
	choices []byte
	writes  []replica.Request
	results []wire.Hash // the roots that have been sent, after one that is invented
}

func (a *assault) choose(n int) int {
	if len(a.choices) == 0 {
		return 0
	}
	c := a.choices[0]
	a.choices = a.choices[1:]
	return int(c) % n
}

// near returns a number at or beside one that matters to the receiver.
func (a *assault) near(likely uint64, v *replica.View) uint64 {
	marks := [...]uint64{0, v.Term, v.Base, v.RootIndex, v.RootIndex + replica.RootEvery, v.Commit, v.Last, v.Last / 2,
		replica.MaxHeard - replica.RootEvery, replica.MaxHeard - 1, replica.MaxNumber - 1}
	if c := a.choose(64); c < len(marks) {
		likely = marks[c]
	}
	return min(max(likely+[...]uint64{1, 1, 1, 1, 1, 0, 2, 3}[a.choose(8)], 1)-1, replica.MaxNumber-1)
}

func (a *assault) write() replica.Request {
	if i := a.choose(64); i < len(a.writes) {
		return a.writes[i]
	}
	extremes := [...]uint64{0, 1, 2, 3, 255, 256, 300, replica.MaxNumber - 1}
	q := replica.Request{
		Op: replica.Put + replica.Op(a.choose(2)), Client: a.Client(a.choose(2)), Key: a.Key(a.choose(40), []int{0, 0, replica.MaxKey}[a.choose(3)]),
		Session: extremes[a.choose(8)] &^ uint64(a.choose(16)), Seq: extremes[a.choose(8)], If: a.choose(4) == 0,
	}
	if q.Done = q.Seq - min(q.Seq, uint64(a.choose(256))); q.Op == replica.Put && a.choose(8) == 0 {
		q.Size = replica.MaxValue
	}
	a.writes = append(a.writes, a.Sign(q))
	return a.writes[len(a.writes)-1]
}

// some calls add with as many writes as the gate might admit.
func (a *assault) some(add func(replica.Request)) {
	size, q := 0, a.write()
	for i := range []int{1, 1, 2, 3, 5, 40, replica.MaxRequests}[a.choose(7)] {
		if i < 5 {
			q = a.write()
		}
		if size += int(q.Size); size <= replica.MaxValues {
			add(q)
		}
	}
}

func (a *assault) forge(s *replicatest.Server) replicatest.Envelope {
	v := s.View()
	m := replica.Message{Type: replica.Round + replica.Type(a.choose(int(replica.JoinGrant))), Seat: s.Seat}
	for _, flag := range []*bool{&m.Heartbeat, &m.Rejected, &m.Forced, &m.Lost, &m.Waives} {
		*flag = a.choose(4) == 0
	}
	m.Term, m.Index, m.Commit, m.Hint = a.near(v.Term, &v), a.near(v.Last, &v), a.near(v.Commit, &v), a.near(v.Commit, &v)
	m.LogTerm = a.near(s.TermAt(min(max(m.Index, v.Base), v.Last)), &v)
	from := s.Seat.Others()[a.choose(2)]
	switch m.Type {
	case replica.Append:
		term, empty := a.near(m.Term, &v), a.choose(4)
		a.some(func(q replica.Request) {
			if e := (replica.LogEntry{Term: term}); empty == 0 {
				m.Entries = append(m.Entries, e)
			} else if e.Write = q.Append(nil); empty == 1 || len(m.Entries) < 8 {
				m.Entries, term = append(m.Entries, e), min(term+uint64(a.choose(16)/15), replica.MaxNumber-1)
			}
		})
	case replica.Offer:
		// A server installs only a state that it holds whole.
		m.Root = []wire.Hash{trie.Empty, a.Servers[from].View().Root}[a.choose(2)]
		m.Index -= m.Index % []uint64{replica.RootEvery, replica.RootEvery, 1}[a.choose(3)]
		m.Index = min(m.Index+uint64(a.choose(2))*replica.RootEvery, replica.MaxNumber-1)
		m.Table = table(a.Client(a.choose(2)), a.choose(3), a.choose(9), a.choose(256), []uint64{0, 250, replica.MaxNumber - 9}[a.choose(3)])
	case replica.JoinGrant:
		m.Third = s.Hears(s.Seat.Third(from))
	}
	if m.LogHash = s.HashAt(m.Index); a.choose(8) == 0 {
		m.LogHash[0]++
	}
	if a.choose(2) == 0 {
		m.Results = a.results[len(a.results)-1-a.choose(min(4, len(a.results)))]
	}
	e := a.Forge(from, m)
	e.Stream, e.Depth = s.Hears(from), a.choose(chain.MaxPath+1)
	switch c := a.choose(32); {
	case c == 1:
		e.Message.To = chain.StreamID{}
	case c == 2:
		e.Message.Answers = a.near(e.Message.Answers, &v)
	case c == 3:
		e.Position = chain.MaxPosition - 1
	case c == 4 || m.Type == replica.JoinRequest && c%2 == 0:
		e.Stream = a.NewStream(e.From)
	case c == 5:
		e.Verified = false
	}
	if e.Stream.Number == 0 {
		e.Stream = a.NewStream(e.From)
	}
	return e
}

// table returns a table of sessions for clients from first on. Its numbers start at base.
func table(first charter.ID, clients, sessions, results int, base uint64) []byte {
	b := wire.AppendCount(nil, clients)
	for c := range clients {
		b = wire.AppendCount(wire.AppendUint(wire.AppendUint(b, first+charter.ID(c)), base), sessions)
		for s := range uint64(sessions) {
			b = wire.AppendCount(wire.AppendUint(wire.AppendUint(b, base+1+s), base), results)
			for seq := range results {
				b = wire.AppendUint(wire.AppendUint(append(append(wire.AppendCount(b, seq), "8 bytes."...), byte(replica.OK)), base), base*4)
			}
		}
	}
	return append(replica.Link{}.Append(b), make([]byte, 32)...)
}

func assail(t *testing.T, choices []byte) {
	a := &assault{Shard: union.Elected(t, 0), choices: choices, results: []wire.Hash{{1}}}
	a.Observe = func(_ *replicatest.Server, _ *replica.Input, logged []replicatest.Entry) {
		for _, e := range logged {
			if m, err := replica.ParseMessage(e.Bytes); err == nil && m.Results != (wire.Hash{}) {
				a.results = append(a.results, m.Results)
			}
		}
	}
	for steps := 0; len(a.choices) > 0 && steps < 1000; steps++ {
		switch s, c := a.Servers[a.choose(3)], a.choose(64); {
		case c < 32:
			a.Deliver(a.forge(s))
		case c < 42:
			// Condemn is for good, and would soon leave nothing else to test.
			if p := replica.Tick + replica.LocalEvent(a.choose(int(replica.Canvass))); p != replica.Condemn || a.choose(8) == 0 {
				s.LogEvent(p, replica.Seat(a.choose(3)))
			}
		case c < 45:
			s.LogEvent([]replica.LocalEvent{replica.Install, replica.Campaign, replica.Depose}[c-42], 0)
		case c < 53:
			batch := []replica.Request{a.Get(a.Key(a.choose(40), 0))}
			a.some(func(q replica.Request) { batch = append(batch[:min(len(batch), replica.MaxRequests-1)], q) })
			s.Serve(batch...)
		case c < 58 && len(a.Flight) > 0:
			a.Deliver(a.Flight[a.choose(len(a.Flight))])
		case c < 63:
			a.Join(replica.Seat(a.choose(6)))
		case a.choose(4) == 0:
			s.OpenBlank(a.choose(2) == 0)
		default:
			s.Restart()
		}
	}
	for _, s := range a.Servers {
		s.LogEvent(replica.Checkpoint, 0)
	}
	a.Audit()
}

func randomChoices(seed uint64, n int) []byte {
	choices := make([]byte, n)
	_, _ = rand.NewChaCha8(wire.Sum(wire.AppendUint(nil, seed))).Read(choices)
	return choices
}

func FuzzHostileInputs(f *testing.F) {
	for seed := range uint64(40) {
		f.Add(randomChoices(seed, 2000))
	}
	f.Fuzz(assail)
}

func TestLongHostileInputs(t *testing.T) {
	replicatest.Long(t)
	for seed := range uint64(3000) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			assail(t, randomChoices(seed, 8000))
		})
	}
}

// A leader appends an empty entry whenever it is elected or rebuilt, and a rogue
// can bring about either as often as it likes while it lets nothing commit.
func TestRogueCannotGrowTheLogForEver(t *testing.T) {
	rogues := map[string]func(h *replicatest.Shard, s *replicatest.Server){
		"by joining": func(h *replicatest.Shard, s *replicatest.Server) {
			e := h.Forge(1, replica.Message{Type: replica.JoinRequest})
			e.Stream = h.NewStream(e.From)
			h.Deliver(e)
		},
		"by electing": func(h *replicatest.Shard, s *replicatest.Server) {
			term := s.View().Term
			h.Deliver(h.Forge(1, replica.Message{Type: replica.TakeOver, Term: term + 1}))
			h.Deliver(h.Forge(1, replica.Message{Type: replica.VoteAck, Term: term + 2}))
		},
	}
	for name, strike := range rogues {
		t.Run(name, func(t *testing.T) {
			h := union.Elected(t, 0)
			s := h.Servers[0]
			for range replica.MaxTail + 1 {
				strike(h, s)
				h.Flight = nil
			}
			if v := s.View(); v.Last-v.Commit > replica.MaxTail {
				t.Fatalf("%d entries are uncommitted, more than a follower accepts", v.Last-v.Commit)
			}
			if s.View().Last < replica.MaxTail/4 {
				t.Fatalf("the rogue has added only %d entries, so this shows nothing", s.View().Last)
			}
			s.Restart()
		})
	}
}

// However many clients a snapshot's table names, there is room for every real one.
func TestRogueCannotOverfillTheSessions(t *testing.T) {
	admitted := 0
	for _, clients := range []int{1<<14 - 100, 1<<14 - 1, 1 << 14, 1 << 16} {
		h := union.Elected(t, 0)
		s := h.Servers[1]
		offer := h.Forge(0, replica.Message{
			Type: replica.Offer, Seat: 1, Term: 2, LogTerm: 2, Index: replica.RootEvery, Table: table(h.Client(4)+1, clients, 0, 0, 0),
		})
		if _, err := h.Gate(1).Admit(offer.Append(nil)); err != nil {
			continue
		}
		admitted++
		h.Deliver(offer)
		s.LogEvent(replica.Install, 0)
		m := replica.Message{Type: replica.Append, Seat: 1, Term: 2, LogTerm: 2, Index: replica.RootEvery, Commit: 2 * replica.RootEvery}
		for i := range replica.RootEvery {
			q := h.Sign(replica.Request{Op: replica.Delete, Client: h.Client(i % 5), Key: []byte("a"), Session: 1})
			m.Entries = append(m.Entries, replica.LogEntry{Term: 2, Write: q.Append(nil)})
		}
		if h.Deliver(h.Forge(0, m)); s.View().Commit != m.Commit {
			t.Fatalf("the writes are not applied: %+v", s.View())
		}
		s.Restart()
	}
	if admitted == 0 {
		t.Fatal("no table got through the gate")
	}
}

func TestTableHasRoomForTheLargestUnion(t *testing.T) {
	// Every client has closed sessions, and a few fill the table with results.
	full, closed := table(charter.MaxServers+1, 4, 8, replica.MaxTable/32-1, 1<<61), table(charter.MaxServers+5, charter.MaxClients-4, 0, 0, 1<<61)
	sessions := append(append(wire.AppendCount(nil, charter.MaxClients), full[1:len(full)-33]...), closed[len(wire.AppendCount(nil, charter.MaxClients-4)):]...)
	if _, err := replica.ParseMessage((&replica.Message{Type: replica.Offer, Table: sessions}).Append(nil)); err != nil {
		t.Fatal(err)
	}
}

// A flood of sessions closes the flooder's own, and never lets a write apply twice.
func TestFloodOfSessions(t *testing.T) {
	h := union.Elected(t, 0)
	s := h.Servers[0]
	modest := h.Put([]byte("a"), "one")
	s.Serve(modest)
	var flood []*replica.Request
	for i := range 4 * 8 * replica.Window {
		flood = append(flood, &replica.Request{
			Op: replica.Delete, Client: h.Client(1 + i/2048), Key: []byte("a"), Session: uint64(1 + i/replica.Window), Seq: uint64(i % replica.Window),
		})
	}
	for i := 0; i < len(flood); i += replica.MaxRequests {
		replica.SignWrites(h.Signer(flood[i].Client), flood[i:i+replica.MaxRequests])
		var batch []replica.Request
		for _, q := range flood[i : i+replica.MaxRequests] {
			batch = append(batch, *q)
		}
		s.Serve(batch...)
		h.Settle()
	}
	s.LogEvent(replica.Checkpoint, 0)
	h.Settle()
	h.Replies = nil
	s.Serve(modest, *flood[0])
	if h.Settle(); len(h.Replies) != 2 || h.Replies[0].Index != 2 || h.Replies[1].Status != replica.Expired {
		t.Fatalf("the replies are %+v and %+v", h.Replies[0].Reply, h.Replies[1].Reply)
	}
}

// A rogue leader has the other two commit different entries. They can then never
// agree, but must not go on trying at the speed of the network.
func TestDivergedReplicasFallSilent(t *testing.T) {
	h := union.Elected(t, 0)
	for seat := range replica.Seat(2) {
		term := 3 + uint64(seat)
		h.Deliver(h.Forge(0, replica.Message{
			Type: replica.Append, Seat: 1 + seat, Term: 4, LogTerm: 2, Index: 1, LogHash: h.Servers[0].HashAt(1), Commit: 1 + uint64(seat),
			Entries: []replica.LogEntry{{Term: term}},
		}))
	}
	h.Deliver(h.Forge(0, replica.Message{Type: replica.TakeOver, Seat: 1, Term: 4}))
	h.Deliver(h.Forge(0, replica.Message{Type: replica.VoteAck, Seat: 1, Term: 5}))
	steps := 0
	h.Observe = func(*replicatest.Server, *replica.Input, []replicatest.Entry) {
		if steps++; steps > 200 {
			t.Fatal("the replicas never stop talking")
		}
	}
	for range 5 {
		h.Servers[1].Serve(h.Put([]byte("a"), "one"))
		h.Settle(0)
	}
}

// A witness may replay a replica whose checkpoint is a rogue's invention.
func TestUnknownAmendmentGivesNoResult(t *testing.T) {
	h := union.Elected(t, 0)
	s := h.Servers[0]
	s.Enact(99)
	out, err := s.Step(h.State, &replica.Input{Kind: replica.KindRequests, Requests: []replica.Request{h.Put(h.Key(0, 8), "one")}})
	if !errors.Is(err, replica.ErrUnknownCharter) {
		t.Fatalf("under rules that nobody has, a write gives %v, %v", out, err)
	}
}
