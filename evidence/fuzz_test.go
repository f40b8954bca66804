package evidence_test

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/replica/replicatest"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// frugally judges a file, and fails if that allocates out of proportion to it. The
// dearest input is an empty Raft entry: two bytes, for about a kilobyte.
func frugally(t *testing.T, file, answer []byte) (*evidence.Verdict, error) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	v, err := evidence.Judge(union.Charter(), file, answer)
	runtime.ReadMemStats(&after)
	if size, used := len(file)+len(answer), after.TotalAlloc-before.TotalAlloc; used > uint64(1<<20+1500*size) {
		t.Fatalf("judging %d bytes allocates %d", size, used)
	}
	return v, err
}

// A hoard is all that a framer could collect from honest servers: in two shards,
// in another union with the same keys, and before and after lost disks. Each
// shard's streams have incarnations of their own, as real ones would.
type hoard struct {
	*history
	logs       []replicatest.Log
	segments   [][]byte // files, in self-contained form
	seals      []chain.Authenticator
	entries    [][]byte
	proofNodes [][]byte
}

func newHoard(t testing.TB) *hoard {
	d := &hoard{history: newHistory(t, union, 0)}
	for _, h := range []*history{d.history, newHistory(t, union, 1), newHistory(t, replicatest.NewUnion("other", 4), 0)} {
		h.Servers[0].RestartFrom(h.log.Branch(h.read - 1))
		h.Settle()
		h.Servers[2].RestartFrom(replicatest.Log{})
		h.Settle()
		h.Servers[1].OpenBlank(false)
		h.Settle()
		for _, l := range append(h.Logs, h.Servers[0].Log, h.Servers[1].Log, h.Servers[2].Log) {
			d.logs = append(d.logs, l)
			bounds := append(l.Starts(), l.Head().Position)
			for i, first := range bounds[:len(bounds)-1] {
				if s := l.Full(first, bounds[i+1]); len(s.Entries) < 100 {
					d.segments, d.proofNodes = append(d.segments, encode(union, s)), append(d.proofNodes, s.ProofNodes...)
					for j, entry := range s.Entries {
						d.entries, d.seals = append(d.entries, entry), append(d.seals, l.Authenticator(first+uint64(j)))
					}
				}
			}
		}
	}
	return d
}

// choices are bytes that a fuzzer steers.
type choices []byte

func (c *choices) below(n int) (v int) {
	for width := 1; width < n && len(*c) > 0; width <<= 8 {
		v, *c = v<<8|int((*c)[0]), (*c)[1:]
	}
	return v % max(n, 1)
}

func pick[T any](c *choices, list []T) T { return list[c.below(len(list))] }

func (d *hoard) segment(c *choices) *evidence.Segment {
	return must(evidence.Decode(union.Charter().Union(), bytes.Clone(pick(c, d.segments)))).(*evidence.Segment)
}

// doctor changes a segment in one way, with genuine parts wherever it can.
func (d *hoard) doctor(c *choices, s *evidence.Segment) {
	head := chain.Head{Position: s.First() - 1, Hash: s.Prev}
	i, j := c.below(len(s.Entries)+1), c.below(len(s.Entries)+1)
	i, j = min(i, j), max(i, j)
	switch c.below(13) {
	case 0: // cut the front, which keeps it genuine
		for _, entry := range s.Entries[:i] {
			head = head.Next(wire.Sum(entry))
		}
		s.Prev, s.Entries = head.Hash, s.Entries[i:]
		return
	case 1:
		s.Entries = s.Entries[:j]
	case 2:
		s.Entries = slices.Delete(s.Entries, i, j)
	case 3:
		slices.Reverse(s.Entries[i:j])
	case 4:
		s.Entries = slices.Insert(s.Entries, i, pick(c, d.entries))
	case 5:
		other := d.segment(c)
		s.Entries, s.ProofNodes = append(s.Entries[:j], other.Entries[c.below(2):]...), append(s.ProofNodes, other.ProofNodes...)
	case 6:
		s.End = pick(c, d.seals)
		return
	case 7:
		s.End.Stream = pick(c, d.seals).Stream
		return
	case 8:
		s.Full = d.segment(c).Full
	case 9:
		s.Full = nil
	case 10:
		s.ProofNodes = append(s.ProofNodes[:c.below(len(s.ProofNodes)+1)], pick(c, d.proofNodes))
	case 11:
		if other := d.segment(c).Full; s.Full != nil {
			s.Full.Senders, s.Full.Handover = append(s.Full.Senders[:c.below(len(s.Full.Senders)+1)], other.Senders...), other.Handover
		}
	case 12:
		s.Prev, head = wire.Hash{}, chain.Head{}
	}
	// Find a genuine seal on the result, or else the nearest thing to one.
	for _, entry := range s.Entries {
		s.End.Prev, s.End.Digest = head.Hash, wire.Sum(entry)
		head = head.Next(s.End.Digest)
	}
	s.End.Position = max(1, head.Position%chain.MaxPosition)
	var genuine []chain.Authenticator
	for _, a := range d.seals {
		if a.Position == s.End.Position && a.Hash() == head.Hash {
			genuine = append(genuine, a)
		}
	}
	if len(genuine) > 0 {
		s.End = pick(c, genuine)
	}
}

// trail returns a genuine trail from a position of any log, perhaps under another's name.
func (d *hoard) trail(c *choices, position int, stream *chain.Stream) evidence.Trail {
	l := pick(c, d.logs)
	position = min(position, len(l.Entries))
	last := min(position+c.below(8), len(l.Entries))
	t := evidence.Trail{From: chain.Head{Position: uint64(position), Hash: l.Entries[position-1].Hash}, To: l.Authenticator(uint64(last))}
	for _, e := range l.Entries[position:last] {
		t.Digests = append(t.Digests, wire.Sum(e.Bytes))
	}
	if stream != nil && c.below(4) == 0 {
		t.To.Stream = *stream
	}
	return t
}

func addChoices(f *testing.F, seeds, size int) {
	for seed := range seeds {
		b := make([]byte, size)
		_, _ = rand.NewChaCha8(wire.Sum(wire.AppendCount(nil, seed))).Read(b)
		f.Add(b)
	}
}

// FuzzFraming tries to convict an honest server with what it really signed (P4).
func FuzzFraming(f *testing.F) {
	d := newHoard(f)
	addChoices(f, 300, 64)
	f.Fuzz(func(t *testing.T, b []byte) {
		c := (*choices)(&b)
		s := d.segment(c)
		for range 1 + c.below(4) {
			d.doctor(c, s)
		}
		position := 1 + c.below(200)
		fork := &evidence.Fork{A: d.trail(c, position, nil)}
		fork.B = d.trail(c, position, &fork.A.To.Stream)

		target := pick(c, []chain.Authenticator{s.End, pick(c, d.seals), fork.A.To})
		ch := &evidence.Challenge{Accused: target.Stream.Server, Shard: target.Stream.Shard, Audit: &evidence.AuditDemand{Target: target, From: uint64(c.below(int(target.Position)))}}
		ch.Sign(union.Signer(union.Client(0)))
		answer := encode(union, &evidence.Answer{Challenge: ch.ID(), Segment: s})

		for _, files := range [][2][]byte{{encode(union, s)}, {encode(union, fork)}, {encode(union, ch), answer}} {
			if v, err := frugally(t, files[0], files[1]); err == nil && v.Guilt != nil {
				t.Fatalf("an honest server is framed:\n%s", v.Text)
			}
		}
	})
}

// FuzzJudge mutates files byte by byte. Each has one accepted encoding (R6), and
// none of the signatures at hand is on a lie.
func FuzzJudge(f *testing.F) {
	h := newHistory(f, union, 0)
	audit, send := h.audit(h.reply, h.start), h.sendMessage()
	send.Tried = []evidence.Word{h.tried(send, 2)}
	fork := &evidence.Fork{A: evidence.TrailOf(h.log.Authenticator(h.put)), B: must(h.log.Full(h.start, h.end).Replay(h.Checker)).Trail(h.put)}
	for _, item := range []evidence.Item{h.log.Segment(h.start, h.reply), h.log.Full(h.end, h.opening+1), fork, h.log.Receipt(h.reply), h.loss(3), h.sendWrite()} {
		f.Add(encode(union, item), []byte{})
	}
	add := func(ch *evidence.Challenge, a evidence.Answer) {
		a.Challenge = ch.ID()
		f.Add(encode(union, ch), encode(union, &a))
	}
	add(audit, evidence.Answer{Segment: h.log.Full(h.start, h.read), Loss: h.loss(h.read)})
	add(audit, evidence.Answer{Releases: h.releases(h.end, h.Servers[1].Member, h.Servers[2].Member)})
	add(h.byClient(), evidence.Answer{Loss: h.loss(0)})
	s := h.Servers[0]
	h.Deliver(replicatest.Envelope{Input: must(replica.ParseInput(send.Send.Entry))})
	add(send, evidence.Answer{Logged: new(s.Authenticator(s.Head().Position - 1))})

	f.Fuzz(func(t *testing.T, file, answer []byte) {
		for _, b := range [][]byte{file, answer} {
			if item, err := evidence.Decode(union.Charter().Union(), b); err == nil && !bytes.Equal(encode(union, item), b) {
				t.Fatalf("a %s has two encodings", item.Kind())
			}
		}
		if len(answer) == 0 {
			answer = nil
		}
		if v, err := frugally(t, file, answer); err == nil && v.Guilt != nil {
			t.Fatalf("an honest server is framed:\n%s", v.Text)
		}
	})
}

// FuzzHostileSegment is a rogue that signs any checkpoint and any proof nodes, and
// then follows the reference from there for as long as it can, to take the
// verifier as deep as possible.
func FuzzHostileSegment(f *testing.F) {
	h := newHistory(f, union, 0)
	s := h.Servers[0]
	s.LogEvent(replica.Campaign, 0)
	h.Settle()
	s.Serve(h.Put(h.Key(2, 0), "pending"), h.Get(h.Key(3, 0)))
	h.Deliver(h.Forge(1, replica.Message{Type: replica.Offer, Term: s.View().Term, LogTerm: 2, Index: 2 * replica.RootEvery, Table: make([]byte, 34)}))
	s.LogEvent(replica.Checkpoint, 0)
	h.Settle()
	var inputs []*replica.Input
	for _, e := range s.Entries[h.start:] {
		if in, err := replica.ParseInput(e.Bytes); err == nil {
			inputs = append(inputs, in)
		}
	}
	for p := replica.Tick; p <= replica.Canvass; p++ {
		inputs = append(inputs, &replica.Input{Kind: replica.KindLocalEvent, Event: p, Seat: 1})
	}
	root, proofNodes := s.View().Root, h.log.Segment(h.start, h.end).ProofNodes
	for _, start := range s.Starts()[1:] {
		script := make([]byte, len(inputs))
		for i := range script {
			script[i] = byte(len(inputs) - 1 - i)
		}
		f.Add(s.Entries[start-1].Bytes, proofNodes[0], start, script)
		slices.Reverse(script)
		f.Add(s.Entries[start-1].Bytes, proofNodes[0], start, script)
	}

	f.Fuzz(func(t *testing.T, checkpoint, top []byte, position uint64, script []byte) {
		position = 1 + (position-1)%(chain.MaxPosition-1<<20)
		hash := wire.Sum(top)
		checkpoint = bytes.ReplaceAll(checkpoint, root[:], hash[:])
		segment := &evidence.Segment{Entries: [][]byte{checkpoint}, ProofNodes: append([][]byte{top}, proofNodes[1:]...)}
		stream := h.stream()
		if state, err := trie.Open(segment.ProofNodes); err == nil {
			r, out, err := replica.Restore(state, h.Gate(0), position, checkpoint)
			for _, i := range append(script[:min(len(script), 100):min(len(script), 100)], 0) {
				if err != nil {
					break
				}
				for _, o := range out {
					segment.Entries = append(segment.Entries, o.Entry)
				}
				in := inputs[int(i)%len(inputs)]
				segment.Entries = append(segment.Entries, in.Append(nil))
				out, err = r.Step(state, in)
				stream = chain.StreamOf(stream.Server, stream.Shard, r.Stream())
			}
		}
		head := chain.Head{Position: position - 1}
		last := len(segment.Entries) - 1
		for _, entry := range segment.Entries[:last] {
			head = head.Next(wire.Sum(entry))
		}
		segment.End = h.Signer(stream.Server).Authenticate(stream, head.Position+1, head.Hash, wire.Sum(segment.Entries[last]))
		if v, err := frugally(t, encode(union, segment), nil); err == nil && v.Server != stream.Server {
			t.Fatalf("a rogue's segment convicts another:\n%s", v.Text)
		}
	})
}

// A claimed length, or a flood of the smallest elements, buys no memory.
func TestFloodsOfNothing(t *testing.T) {
	h := newHistory(t, union, 0)
	leaf := (&trie.Node{Records: []trie.Record{{Revision: 1}}}).Append(nil)
	for _, n := range []int{1 << 10, 1 << 16, 1 << 20} {
		for _, item := range []evidence.Item{
			&evidence.Segment{Entries: make([][]byte, n), End: h.log.Authenticator(1)},
			h.lie(h.put, make([][]byte, min(n, 1<<16-100))...),
			&evidence.Segment{Entries: [][]byte{nil}, ProofNodes: slices.Repeat([][]byte{leaf}, min(n, 1<<17)), End: h.log.Authenticator(1)},
		} {
			file := encode(union, item)
			_, _ = frugally(t, file, nil)
			_, _ = frugally(t, file[:200], nil)
		}
	}
}
