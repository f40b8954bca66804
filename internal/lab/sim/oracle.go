package sim

import (
	"bytes"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/history"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// The oracle knows a lie when an honest member accepts one. It reads the rogues'
// own disks, which no witness can, runs the unmodified reference over the inputs
// there, and compares. It shares no code with witnesses or with the verifier.
type oracle struct {
	latest map[seat]*replica.Replica // as at the end of each rogue's log
	// state holds every root that any honest replica, or the oracle, has reached.
	state trie.State
	// logged holds every link found on a rogue's disk, and says whether the reference
	// gives the chain up to there.
	logged map[link]bool
	// outputs holds the digests of the messages and replies that the reference gives.
	outputs  map[wire.Hash]bool
	accepted []*acceptance
	// unread holds the messages that came to a server before it knew of any seat in their shard.
	unread map[arrival][]*acceptance
}

type arrival struct {
	place
	at *process
}

func newOracle() oracle {
	state, _ := trie.Open(nil) // there are no exhibits to be malformed
	return oracle{
		state: state, logged: map[link]bool{}, outputs: map[wire.Hash]bool{}, latest: map[seat]*replica.Replica{},
		unread: map[arrival][]*acceptance{},
	}
}

type link struct {
	seat
	hash wire.Hash
}

// An acceptance is a client's or an honest server's taking a signed entry from a rogue.
type acceptance struct {
	place
	hash      wire.Hash
	entry     []byte
	succeeded bool // it is a reply that says something about its key
	by        *process
	at        time.Duration // when it was sent
}

func (a *acceptance) link() link { return link{seat{a.stream.Server, a.stream.Shard}, a.hash} }

func (w *world) accept(by *member, p *frame.Parcel, sentAt time.Duration) {
	for i, item := range p.Items {
		if point := &p.Seal.Points[i]; item.Entry != nil {
			a := &acceptance{
				place: place{p.Seal.Stream(i), point.Position}, hash: point.Hash(), entry: item.Entry,
				succeeded: item.Reply != nil && item.Reply.Status.Succeeded(), by: by.process, at: sentAt,
			}
			if at := (arrival{a.place, a.by}); by.strangerTo(point.Shard) {
				w.count("rogues' messages to a server that knew of no seat in their shard")
				w.oracle.unread[at] = append(w.oracle.unread[at], a)
			} else {
				w.oracle.accepted = append(w.oracle.accepted, a)
			}
		}
	}
}

// strangerTo reports whether a server has nothing with which to act on a shard's messages:
// it runs no replica of it, and by its own charter has never held a seat there.
func (m *member) strangerTo(shard charter.Shard) bool {
	_, held := m.process.checker.Charter().Held(shard, m.ID)
	return m.Server && !held && m.replicas[shard] == nil
}

// actingOn counts an unread message as accepted after all, if a replica is ever given it.
func (o *oracle) actingOn(p *process, shard charter.Shard, in *replica.Input) {
	if in.Message != nil {
		at := arrival{place{chain.Stream{Server: in.From, Incarnation: in.Incarnation, Shard: shard}, in.Position}, p}
		o.accepted = append(o.accepted, o.unread[at]...)
		delete(o.unread, at)
	}
}

// lies returns what members have accepted and the reference did not give:
// a deviation, all that is signed on top of one, and entries of a second history.
func (w *world) lies() (lies []*acceptance) {
	o := &w.oracle
	for _, m := range w.servers {
		if m.rogue {
			w.readLog(m, m.disk.Clone())
		}
	}
	shown := map[chain.Stream]uint64{}
	for _, a := range o.accepted {
		if _, ok := o.logged[a.link()]; ok && !a.by.rogue {
			shown[a.stream] = max(shown[a.stream], a.position)
		}
	}
	for _, a := range o.accepted {
		// A second history is a lie once the first has been shown as far.
		if truthful, ok := o.logged[a.link()]; !truthful && (ok || a.position <= shown[a.stream] || o.misinforms(a)) {
			lies = append(lies, a)
		}
	}
	return lies
}

// misinforms reports whether a client was told something about a key that the
// reference never said.
func (o *oracle) misinforms(a *acceptance) bool { return a.succeeded && !o.outputs[wire.Sum(a.entry)] }

// readLog judges whatever is new on a copy of a rogue's disk.
func (w *world) readLog(m *member, disk *storage.Memory) {
	if m.process != nil {
		w.learn(m.process)
	}
	shards := w.checker.Charter().EverHeld(m.ID)
	_, logs, err := storage.OpenLog(disk, shards)
	for s := 0; s < len(logs) && err == nil; s++ {
		for _, start := range logs[s].Checkpoints {
			at := seat{m.ID, shards[s]}
			_, end, _ := logs[s].SegmentAt(start.Position)
			if _, known := w.oracle.logged[link{at, end.Hash()}]; known {
				continue
			}
			var entries [][]byte
			if entries, _, err = storage.ReadSegment(disk, at.shard, start, end.Position); err != nil {
				break
			}
			w.replay(at, start.Point, entries)
		}
	}
	if err != nil {
		w.breach(noError, "the oracle cannot read the log of %s: %v", m, err)
	}
}

// replay goes on past a deviation, to learn what the later replies ought to be.
func (w *world) replay(at seat, start chain.Point, entries [][]byte) {
	o := &w.oracle
	gate, _ := replica.NewGate(w.checker, at.shard, at.server) // the server holds the shard
	r, head, truthful := replica.New(gate), chain.Head{}, true
	var due []replica.Output
	var err error
	if start.Position > 1 {
		head, truthful = chain.Head{Position: start.Position, Hash: start.Hash()}, o.logged[link{at, start.Hash()}]
		r, due, err = replica.Restore(o.state, gate, start.Position, entries[0])
		entries = entries[1:]
	}
	for _, entry := range entries {
		in, malformed := replica.ParseInput(entry)
		switch {
		case err != nil:
			truthful = false
		case malformed == nil:
			truthful = truthful && len(due) == 0 && gate.Input(in) == nil
			due, err = r.Step(o.state, in)
			w.replying(r, due)
			for _, out := range due {
				o.outputs[wire.Sum(out.Entry)] = true
			}
		default:
			truthful = truthful && len(due) > 0 && bytes.Equal(entry, due[0].Entry)
			due = due[min(1, len(due)):]
		}
		head = head.Next(wire.Sum(entry))
		o.logged[link{at, head.Hash}] = truthful
	}
	if o.latest[at] = r; truthful {
		w.vacating(r)
	}
}

// A tappedDisk lets the oracle read a rogue's log before any of it is deleted.
type tappedDisk struct {
	*storage.Memory
	m *member
}

func (d *tappedDisk) DeleteRange(lo, hi []byte) {
	d.m.w.readLog(d.m, d.Clone())
	d.Memory.DeleteRange(lo, hi)
}

// A teeState tells the oracle of an honest replica's roots, which a rogue may
// come by in a snapshot.
type teeState struct {
	replica.Keeper
	oracle *oracle
}

func (t teeState) Advance(root wire.Hash, changes []trie.Record) (wire.Hash, error) {
	// This fails only on a state that a rogue made up, which the oracle need not know.
	_, _ = t.oracle.state.Advance(root, slices.Clone(changes))
	return t.Keeper.Advance(root, changes)
}

// liedOn reports whether an honest member accepted a lie on a shard.
func (w *world) liedOn(lies []*acceptance, shard charter.Shard) bool {
	return slices.ContainsFunc(lies, func(a *acceptance) bool { return a.stream.Shard == shard && !a.by.rogue })
}

// liedTo reports whether a lie may be what answered an operation.
func liedTo(lies []*acceptance, op *history.Operation) bool {
	return slices.ContainsFunc(lies, func(a *acceptance) bool {
		reply, err := replica.ParseReply(a.entry)
		return err == nil && int(a.by.ID) == op.Client && string(reply.Request.Key) == op.Key && op.Call <= a.at && a.at <= op.Return
	})
}
