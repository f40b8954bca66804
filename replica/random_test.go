package replica_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/replica/replicatest"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

func TestFaults(t *testing.T) { faults(t, 0, 12) }

func TestLongFaults(t *testing.T) {
	replicatest.Long(t)
	faults(t, 12, 1500)
}

func faults(t *testing.T, from, to uint64) {
	for seed := from; seed < to; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := newWeather(t, seed)
			for range 4000 {
				w.next()
			}
			w.clear()
			w.Audit()
		})
	}
}

// An oracle checks Raft's safety, and every reply against one sequential history.
type oracle struct {
	*replicatest.Shard
	t *testing.T

	leaders   map[uint64]replica.Seat
	roots     map[uint64]wire.Hash
	tails     map[*replicatest.Server]tail
	committed []replica.LogEntry // index 1 first
	versions  map[string][]version
	decided   map[string]replica.Reply // by a write's body
	asked     map[uint64]uint64        // by nonce: what was committed when the read arrived
	checked   int
}

type version struct {
	index  uint64
	record trie.Record
}

// A tail is the end of a leader's log, as of its last step, that nobody had committed.
type tail struct {
	term, after uint64
	entries     []replica.LogEntry
}

func newOracle(t *testing.T) *oracle {
	o := &oracle{
		Shard: replicatest.NewUnion("test", 1).New(t, 0), t: t, leaders: map[uint64]replica.Seat{}, roots: map[uint64]wire.Hash{}, tails: map[*replicatest.Server]tail{},
		versions: map[string][]version{}, decided: map[string]replica.Reply{}, asked: map[uint64]uint64{},
	}
	o.Observe = o.observe
	return o
}

func (o *oracle) observe(s *replicatest.Server, in *replica.Input, _ []replicatest.Entry) {
	for _, q := range in.Requests {
		o.asked[q.Nonce] = uint64(len(o.committed))
	}
	v := s.View()
	if seat, known := o.leaders[v.Term]; v.Lead != replica.NoSeat {
		if o.leaders[v.Term] = v.Lead; known && seat != v.Lead {
			o.t.Fatalf("term %d has two leaders", v.Term)
		}
	}
	if root, known := o.roots[v.RootIndex]; known && root != v.Root {
		o.t.Fatalf("index %d has two roots", v.RootIndex)
	}
	o.roots[v.RootIndex] = v.Root
	// One step can commit an entry, take a root and drop the entry. A leader's log
	// only grows during its term, so the entry is what it held before that step.
	was := o.tails[s]
	for n := uint64(len(o.committed)); n < v.Base; n++ {
		if v.Lead != s.Seat || v.Term != was.term || n-was.after >= uint64(len(was.entries)) {
			o.t.Fatalf("%s dropped index %d, which it was never seen to hold as leader", s.Name(), n+1)
		}
		o.commit(was.entries[n-was.after])
	}
	for index := v.Base + 1; index <= v.Commit; index++ {
		if e := s.EntryAt(index); index > uint64(len(o.committed)) {
			o.commit(e)
		} else if first := o.committed[index-1]; e.Term != first.Term || !bytes.Equal(e.Write, first.Write) {
			o.t.Fatalf("%s commits another entry at index %d", s.Name(), index)
		}
	}
	was = tail{term: v.Term, after: uint64(len(o.committed)), entries: was.entries[:0]}
	for index := was.after + 1; v.Lead == s.Seat && index <= v.Last; index++ {
		was.entries = append(was.entries, s.EntryAt(index))
	}
	o.tails[s] = was
	for ; o.checked < len(o.Replies); o.checked++ {
		o.check(o.Replies[o.checked].Reply)
	}
}

func (o *oracle) recordAt(key []byte, index uint64) trie.Record {
	for _, v := range slices.Backward(o.versions[string(key)]) {
		if v.index <= index {
			return v.record
		}
	}
	return trie.Record{}
}

// commit applies an entry by the rules as a client would state them. It never
// forgets a write, so the workload keeps its sessions open.
func (o *oracle) commit(e replica.LogEntry) {
	o.committed = append(o.committed, e)
	q, err := replica.ParseWrite(e.Write)
	body, index := string(q.AppendBody(nil)), uint64(len(o.committed))
	if _, again := o.decided[body]; err != nil || again {
		return
	}
	old := o.recordAt(q.Key, index)
	result := replica.Reply{Status: replica.OK, Index: index, Record: trie.Record{Revision: old.Revision}}
	record := trie.Record{Value: q.Value, Revision: index, Created: old.Created, Version: old.Version + 1, Writer: uint32(q.Client)}
	switch {
	case q.If && q.Expect != old.Revision:
		result.Status, record = replica.Conflict, old
	case q.Op == replica.Delete:
		record = trie.Record{}
	case old.Revision == 0:
		record.Created = index
	}
	o.decided[body] = result
	o.versions[string(q.Key)] = append(o.versions[string(q.Key)], version{index, record})
}

func (o *oracle) check(p *replica.Reply) {
	q := &p.Request
	want := o.decided[string(q.AppendBody(nil))]
	switch {
	case p.Status == replica.Expired:
		o.t.Fatalf("a write in an open session is refused: %+v", p)
	case !p.Status.Succeeded():
		return
	case q.Op != replica.Get:
	case p.Index < o.asked[q.Nonce] || p.Index > uint64(len(o.committed)):
		o.t.Fatalf("a read as of index %d arrived when %d was committed", p.Index, o.asked[q.Nonce])
	default:
		want = replica.Reply{Status: replica.OK, Index: p.Index, Record: o.recordAt(q.Key, p.Index)}
	}
	if p.Status != want.Status || p.Index != want.Index || p.Record != want.Record {
		o.t.Fatalf("the reply is %+v, and should be %+v", p, want)
	}
}

// weather is load on a shard under loss, repetition, delay, restarts and lost disks.
type weather struct {
	*oracle
	rand      *rand.Rand
	keySize   int
	reckless  bool // a disk may be lost before the last loss is made good
	lostTwo   bool // and one was
	keepDisks bool // no disk is lost
	// stale is set for a server that runs on an old disk, unknown to anyone, and has not joined since.
	stale   [3]bool
	away    replica.Seat
	late    []replicatest.Envelope
	writes  []replica.Request
	backups [3]replicatest.Log
}

func newWeather(t *testing.T, seed uint64) *weather {
	return &weather{
		oracle: newOracle(t), rand: rand.New(rand.NewPCG(seed, 0)), away: replica.NoSeat,
		keySize: []int{0, 0, 0, replica.MaxKey}[seed%4], reckless: seed >= 1000,
	}
}

func (w *weather) next() {
	for seat, s := range w.Servers {
		w.stale[seat] = w.stale[seat] && s.View().Waiting
	}
	s := w.Servers[w.rand.IntN(3)]
	switch n := w.rand.IntN(1000); {
	case n < 700:
		for range 3 {
			w.carry()
		}
	case n < 720 && len(w.late) > 0:
		w.Deliver(w.late[w.rand.IntN(len(w.late))])
	case n < 860:
		w.load(s)
	case n < 960:
		w.steer(s)
	case n < 985:
		// No honest server is ever proven guilty, so none is condemned.
		if p := replica.Tick + replica.LocalEvent(w.rand.IntN(int(replica.Canvass))); p != replica.Condemn {
			if s.LogEvent(p, replica.Seat(w.rand.IntN(3))); p == replica.Farewell {
				s.Restart()
			}
		}
	case n < 990:
		s.LogEvent(replica.Checkpoint, 0)
	case n < 994:
		w.away = min(replica.NoSeat, replica.Seat(w.rand.IntN(6)))
	case n < 996:
		s.Restart()
	case n < 998:
		w.backups[s.Seat] = s.Log
	default:
		w.loseDisk(s, []replicatest.Log{w.backups[s.Seat], {}}[n%2])
	}
}

// loseDisk puts a server on a backup or an empty disk. Only a minority may be without its data at
// one time (P1). Beyond that the shard stays safe, though perhaps stopped, unless one of the two
// disks is old and nobody knows it.
func (w *weather) loseDisk(s *replicatest.Server, backup replicatest.Log) {
	if w.keepDisks {
		return
	}
	second, stale := false, len(backup.Entries) > 0
	for _, seat := range s.Seat.Others() {
		v := w.Servers[seat].View()
		if w.stale[seat] || stale && v.Lost {
			return
		}
		second = second || v.Lost || v.BelowFloor
	}
	if second && !w.reckless {
		return
	}
	w.lostTwo, w.stale[s.Seat] = w.lostTwo || second, stale
	s.RestartFrom(backup)
}

func (w *weather) carry() {
	if len(w.Flight) == 0 {
		return
	}
	i := 0
	if w.rand.IntN(10) == 0 {
		i = w.rand.IntN(len(w.Flight))
	}
	e := w.Flight[i]
	w.Flight = slices.Delete(w.Flight, i, i+1)
	if w.rand.IntN(10) == 0 {
		w.late = append(w.late, e)
	}
	if w.rand.IntN(20) > 0 && e.Seat != w.away && e.Message.Seat != w.away {
		w.Deliver(e)
	}
}

func (w *weather) load(s *replicatest.Server) {
	if lead := s.View().Lead; lead != replica.NoSeat {
		s = w.Servers[lead]
	}
	var batch []replica.Request
	for range 1 + w.rand.IntN(1+w.rand.IntN(16)) {
		key, n := w.Key(w.rand.IntN(60), w.keySize), uint64(len(w.writes))
		switch kind := w.rand.IntN(8); {
		case kind < 3 || n == 1800:
			batch = append(batch, w.Get(key))
		case kind == 3 && n > 0:
			batch = append(batch, w.writes[w.rand.Uint64N(n)])
		default:
			q := replica.Request{Op: replica.Delete, Client: w.Client(int(n % 2)), Key: key, Session: 1 + n/replica.Window, Seq: n % replica.Window}
			if kind > 4 {
				q.Op, q.Value, q.Size = replica.Put, wire.Sum(wire.AppendUint(nil, n)), uint32(1<<w.rand.IntN(18))
			}
			if w.rand.IntN(3) == 0 {
				q.If, q.Expect = true, w.recordAt(key, uint64(len(w.committed))).Revision
			}
			w.writes = append(w.writes, w.Sign(q))
			batch = append(batch, w.writes[n])
		}
	}
	s.Serve(batch...)
}

// steer gives the local events that a server would.
func (w *weather) steer(s *replicatest.Server) {
	switch v, other := s.View(), s.Seat.Others()[w.rand.IntN(2)]; {
	case v.Waiting:
		s.LogEvent(replica.Rejoin, other)
	case v.Offer != nil:
		s.LogEvent(replica.Install, 0)
	case v.Lead == s.Seat:
		s.LogEvent(replica.Tick, 0)
		s.LogEvent(replica.Reoffer, other)
	case v.Lead == replica.NoSeat:
		s.LogEvent(replica.Campaign, 0)
	case v.Lead == w.away || w.Servers[v.Lead].View().Lead != v.Lead:
		s.LogEvent(replica.Forget, 0)
	}
}

// clear ends every fault, and demands that all three replicas apply one more write. If two
// disks were lost together, that may take a waiver.
func (w *weather) clear() {
	w.away = replica.NoSeat
	if w.recovers() {
		w.t.Logf("%d entries committed in %d terms", len(w.committed), len(w.leaders))
		return
	}
	if w.lostTwo && w.mustWait() {
		w.Observe = nil // a waiver may give up writes, so the one history ends here
		w.Learn(chartertest.Amended(w.Charter(), w.Charter().Waiver(w.ID, w.Charter().Seats(w.ID))))
		for _, s := range w.Servers {
			s.Adopt()
		}
		if w.recovers() {
			return
		}
	}
	w.t.Fatalf("no progress after the faults ended:\n%+v\n%+v\n%+v", w.Servers[0].View(), w.Servers[1].View(), w.Servers[2].View())
}

// mustWait reports whether to go on could lose a write: two replicas have lost their data, or no
// disk reaches some replica's floor.
func (w *weather) mustWait() bool {
	lost := 0
	for _, s := range w.Servers {
		if !slices.ContainsFunc(w.Servers[:], func(o *replicatest.Server) bool { return o.Reaches(s.Replica) }) {
			return true
		}
		if s.View().Lost {
			lost++
		}
	}
	return lost > 1
}

// recovers runs the shard until all three replicas have applied a last write, and no result is pending.
func (w *weather) recovers() bool {
	first := replica.FirstSeq(w.Charter().Roster(w.ID))
	last := w.Sign(replica.Request{Op: replica.Delete, Client: w.Client(2), Key: []byte("last"), Session: 1, Seq: first, Done: first})
	w.Replies, w.checked = nil, 0
	for round := range 300 {
		s := w.Servers[round%3]
		w.steer(s)
		w.Settle()
		i := slices.IndexFunc(w.Replies, func(p replicatest.Reply) bool { return p.Request.Client == last.Client && p.Status.Succeeded() })
		if i < 0 {
			s.Serve(last)
		} else if !slices.ContainsFunc(w.Servers[:], func(s *replicatest.Server) bool { return s.View().Commit < w.Replies[i].Index || s.View().Owed != 0 }) {
			return true
		}
	}
	return false
}
