package hostiletest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/keyfile"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// hostileSiege is newSiege with a limit on each server's memory.
func hostileSiege(t *testing.T, servers int, memoryMiB uint32) *siege {
	u := labtest.Stage(t, lab.Config{Terms: lab.Terms{Firms: 4, Servers: servers, Shards: 16, Clients: 2}, Procs: 4, MemoryMiB: memoryMiB})
	s := &siege{Scene: u, checker: chain.NewChecker(u.Charter), victim: u.Charter.Named("s2"), bytes: rand.NewChaCha8(wire.Hash{1})}
	s.Rand = rand.New(s.bytes)
	s.Must(u.Kill("s1"))
	return s
}

func hostileSigner(s *siege, name string) chain.Signer {
	key, err := keyfile.Read(s.KeyFile(name))
	s.Must(err)
	return chain.Signer{Member: s.Charter.Named(name).ID, Union: s.Charter.Union(), Key: key}
}

// A hostileRun is a correct run of s1's that no process has made. Its stream opens blank.
type hostileRun struct {
	*siege
	signer  chain.Signer
	stream  chain.Stream
	state   trie.State
	replica *replica.Replica
	entries [][]byte
	head    chain.Head
	prev    wire.Hash
	heard   uint64
}

func hostileStream(number uint64) chain.StreamID {
	return chain.StreamID{Number: number, Incarnation: chain.Incarnation{9}}
}

func hostileNewRun(s *siege, shard charter.Shard, number uint64, state trie.State) *hostileRun {
	r := &hostileRun{siege: s, signer: hostileSigner(s, "s1"), state: state}
	r.stream = chain.StreamOf(r.signer.Member, shard, hostileStream(number))
	gate, err := replica.NewGate(s.checker, shard, r.signer.Member)
	s.Must(err)
	r.replica = replica.New(gate)
	r.step(&replica.Input{Kind: replica.KindOpen, Stream: r.stream.ID(), Edition: new(replica.EditionOf(s.Charter, shard))})
	return r
}

func (r *hostileRun) step(in *replica.Input) {
	outputs, err := r.replica.Step(r.state, in)
	r.Must(err)
	r.push(in.Append(nil))
	for _, out := range outputs {
		r.push(slices.Clone(out.Entry))
	}
}

func (r *hostileRun) push(entry []byte) {
	r.entries, r.prev, r.head = append(r.entries, entry), r.head.Hash, r.head.Next(wire.Sum(entry))
}

func (r *hostileRun) seat() replica.Seat {
	seat, _ := r.Charter.SeatOf(r.stream.Shard, r.signer.Member)
	return replica.Seat(seat)
}

// hear logs a message that nobody sent. Only a self-contained segment has to show its senders' signatures.
func (r *hostileRun) hear(from replica.Seat, m replica.Message) {
	r.heard++
	m.Seat, m.To = r.seat(), r.stream.ID()
	r.step(&replica.Input{
		Kind: replica.KindReceive, Verified: true, From: r.Charter.Seats(r.stream.Shard)[from], Seat: from,
		Stream: chain.StreamID{Number: 1}, Position: r.heard, Message: &m,
	})
}

func (r *hostileRun) segment() *evidence.Segment {
	return &evidence.Segment{Entries: r.entries, End: r.signer.Authenticate(r.stream, r.head.Position, r.prev, wire.Sum(r.entries[len(r.entries)-1]))}
}

// hostileSlowSegment returns a segment of a correct run with so many signatures in it, the last of them false.
// It claims to follow on from what the witness has verified, so finding that out proves nothing.
func hostileSlowSegment(s *siege, shard charter.Shard, signatures int) *frame.Segment {
	state, err := trie.Open(nil)
	s.Must(err)
	r, writer, key := hostileNewRun(s, shard, 9, state), hostileSigner(s, "c1"), s.key(shard)
	from, full := r.seat().Others()[0], new(evidence.Full)
	accomplice := hostileSigner(s, "s5") // of the same firm as s1
	for seq := uint64(0); seq < uint64(signatures); {
		m := &replica.Message{Type: replica.Append, Seat: r.seat(), Term: 2}
		for range replica.MaxRequests {
			seq++
			q := &replica.Request{Op: replica.Delete, Client: writer.Member, Key: key, Session: 1, Seq: seq, Done: seq}
			replica.SignWrites(writer, []*replica.Request{q})
			m.Entries = append(m.Entries, replica.LogEntry{Term: 2, Write: q.Append(nil)})
		}
		signed := accomplice.Authenticate(chain.StreamOf(accomplice.Member, shard, chain.StreamID{Number: 1}), seq, wire.Hash{}, wire.Sum(m.Append(nil)))
		r.step(&replica.Input{Kind: replica.KindReceive, From: accomplice.Member, Seat: from, Stream: signed.Stream.ID(), Position: seq, Message: m})
		full.Senders = append(full.Senders, *evidence.SenderOf(signed))
	}
	full.Senders[len(full.Senders)-1].Signature[40] ^= 1
	f := &frame.Segment{Segment: r.segment(), After: 1}
	f.Segment.Full = full
	return f
}

// A server has two workers, for all firms. A rogue shows a new stream in three shards, and answers each request for a
// segment with one that takes many seconds to replay. The honest server must still answer a challenge in time.
func TestLongBugOneFirmsSegmentsKeepAnHonestServerFromAnswering(t *testing.T) {
	labtest.Long(t)
	s := hostileSiege(t, 5, 0)
	if s.Charter.Named("s5").Firm != s.Charter.Named("s1").Firm {
		t.Fatal("s1 and s5 are of two firms")
	}
	var mu sync.Mutex
	answers := map[charter.Shard][]byte{}
	for _, shard := range s.shards(true)[:3] {
		answers[shard], _ = frame.Encode(s.checker, hostileSlowSegment(s, shard, 180_000))
	}
	var answered atomic.Int32
	a := s.as("s1", func(a *attacker, f frame.Frame) {
		mu.Lock()
		defer mu.Unlock()
		if ask, ok := f.(*frame.SegmentAsk); ok && answers[ask.Stream.Shard] != nil && a.offer(answers[ask.Stream.Shard]) {
			delete(answers, ask.Stream.Shard)
			answered.Add(1)
		}
	})
	auditor, elsewhere := s.Client("c2"), s.shards(false)[0]
	audit := func() (verdict string, took time.Duration) {
		began := time.Now()
		report, err := auditor.AuditShard(labtest.Context(s), s.victim.Name, elsewhere, nil)
		s.Must(err)
		return report.Verdict, time.Since(began)
	}
	if verdict, _ := audit(); verdict != "clean" {
		t.Fatalf("before the attack the audit's verdict is %q", verdict)
	}
	_, err := auditor.Put(labtest.Context(s), s.key(elsewhere), []byte("v"))
	s.Must(err)

	stream := hostileStream(9)
	s.Eventually("the victim's requests for segments", func() error {
		a.send(&frame.Ping{Incarnation: stream.Incarnation, Hears: true})
		a.send(a.parcel(stream, 1<<20, nil, s.shards(true)[:3]...))
		if answered.Load() < 3 {
			return errors.New("it has not asked for all")
		}
		return nil
	})
	sentAt := time.Now()
	a.barrier()
	t.Logf("the server has taken in the three frames after %v", time.Since(sentAt))
	verdict, took := audit()
	t.Logf("the audit has taken %v", took)
	began := time.Now()
	a.barrier()
	if verdict != "clean" {
		t.Errorf("after three frames from a rogue, an audit of an honest server in a shard where that rogue has no seat ends %q after %v; "+
			"the server tells its status in %v", verdict, took.Round(time.Second), time.Since(began).Round(time.Millisecond))
	}
}

// To judge a sighting a witness goes through all the runs of its verified log, several times, and a server's reports
// are not metered. The rogue shows two honest servers 256 streams in one shard, and then keeps sending them reports.
// The same reports do no harm before that. The shard that is watched has no seat of the rogue's.
func TestLongBugReportsOfOneServerStopAShardOfThreeOthers(t *testing.T) {
	labtest.Long(t)
	const streams, inFlight = 256, 20
	s := hostileSiege(t, 4, 0)
	rogue, victims := hostileSigner(s, "s1"), []charter.ID{s.victim.ID, s.Charter.Named("s3").ID}
	shared := s.shards(true)[slices.IndexFunc(s.shards(true), func(id charter.Shard) bool { _, ok := s.Charter.SeatOf(id, victims[1]); return ok })]
	var segments []*frame.Segment
	for i := range uint64(streams) {
		state, err := trie.Open(nil)
		s.Must(err)
		segment := hostileNewRun(s, shared, 10+i, state).segment()
		segment.Full = new(evidence.Full)
		segment.SignFull(rogue)
		segments = append(segments, &frame.Segment{Segment: segment})
	}
	last := segments[streams-1].Segment.End
	positions := make([]uint64, frame.MaxReported/frame.MaxSightings)
	for i := range positions {
		positions[i] = 100 + uint64(i)
	}
	report, _ := frame.Encode(s.checker, &frame.Report{Streams: slices.Repeat([]frame.Sighting{{Stream: last.Stream, Positions: positions}}, frame.MaxSightings)})

	var net atomic.Pointer[transport.Transport]
	var flooding atomic.Bool
	var shown atomic.Int32
	send := func(to charter.ID, f frame.Frame) {
		b, _ := frame.Encode(s.checker, f)
		net.Load().Send(transport.Peer{Member: to}, transport.Fast, b, transport.Tally{})
	}
	opened, err := transport.Open(transport.Config{Charter: s.Charter, Key: rogue.Key, Receive: func(from transport.Peer, _ transport.Lane, b []byte) {
		if net.Load() == nil || !slices.Contains(victims, from.Member) {
			return
		}
		switch f, _ := frame.Decode(s.checker, from.Member, rogue.Member, b); f := f.(type) {
		case *frame.SegmentAsk:
			if next := max(f.HaveStream.Number+1, 10) - 10; f.Stream == last.Stream && next < streams {
				if send(from.Member, segments[next]); next == streams-1 {
					shown.Add(1)
				}
			}
		case *frame.Verdicts:
			if flooding.Load() {
				net.Load().Send(from, transport.Fast, report, transport.Tally{})
			}
		}
	}})
	s.Must(err)
	defer opened.Close()
	net.Store(opened)

	c, key := s.Client("c2"), s.key(s.shards(false)[0])
	flood := func(lasts time.Duration) (done int, longest time.Duration) {
		flooding.Store(true)
		defer flooding.Store(false)
		for i := range 2 * inFlight {
			opened.Send(transport.Peer{Member: victims[i%2]}, transport.Fast, report, transport.Tally{})
		}
		time.Sleep(2 * time.Second)
		servedAt := time.Now()
		for end := servedAt.Add(lasts); time.Now().Before(end); longest = max(longest, time.Since(servedAt)) {
			ctx, cancel := context.WithTimeout(s.Context(), 10*time.Second)
			_, err := c.Put(ctx, key, []byte("v"))
			if cancel(); err == nil {
				done, longest, servedAt = done+1, max(longest, time.Since(servedAt)), time.Now()
			}
		}
		return done, longest
	}
	doneBefore, longest := flood(10 * time.Second)
	if t.Logf("at first %d writes are done in 10 s of the flood, and the longest takes %v", doneBefore, longest); longest > 3*time.Second {
		t.Skip("this machine is too slow to tell")
	}
	s.Eventually("both servers to take in the streams", func() error {
		for _, id := range victims {
			send(id, &frame.Ping{Incarnation: last.Stream.Incarnation, Hears: true})
			send(id, &frame.Parcel{Seal: last.Parcel(), Items: []frame.Item{{}}})
		}
		if shown.Load() < 2 {
			return errors.New("they have not asked for all")
		}
		return nil
	})
	if done, longest := flood(65 * time.Second); longest > 10*time.Second {
		t.Errorf("in 65 s of the flood a shard of three honest servers has done %d writes, and none for %v", done, longest.Round(time.Second))
	} else {
		t.Logf("then %d are done in 65 s, and the longest takes %v", done, longest)
	}
}

// A client keeps its receipts in a file for each second, which stays until every one in it is settled, or for a day. The
// rogue sends two marks a second that no witness can ever compare. All the honest servers' receipts stay with them,
// though they are confirmed, and the next start reads them all into memory.
func TestLongBugTwoMarksASecondKeepAllOfAClientsReceipts(t *testing.T) {
	labtest.Long(t)
	s := hostileSiege(t, 4, 0)
	rogue := &attacker{siege: s, Signer: hostileSigner(s, "s1")}
	var caller atomic.Pointer[transport.Peer]
	var err error
	rogue.net, err = transport.Open(transport.Config{Charter: s.Charter, Key: rogue.Key, Receive: func(from transport.Peer, lane transport.Lane, _ []byte) {
		if from.Member == s.Charter.Named("c2").ID && lane == transport.Fast {
			caller.Store(&from)
		}
	}})
	s.Must(err)
	defer rogue.net.Close()
	cfg, err := s.ClientConfig("c2")
	s.Must(err)
	cfg.Dir, cfg.Watch = t.TempDir(), true
	c, err := client.Open(cfg)
	s.Must(err)
	defer c.Close()
	s.Eventually("the client to poll the rogue", func() error {
		if caller.Load() == nil {
			return errors.New("it has not")
		}
		return nil
	})

	marks, key := 0, s.key(s.shards(false)[0])
	var reads atomic.Int64
	var reading sync.WaitGroup
	end := time.Now().Add(10 * time.Second)
	for range 64 {
		reading.Go(func() {
			for time.Now().Before(end) {
				if _, err := c.Get(labtest.Context(s), key); err == nil {
					reads.Add(1)
				}
			}
		})
	}
	for ; time.Now().Before(end); time.Sleep(500 * time.Millisecond) {
		marks++
		rogue.net.Send(*caller.Load(), transport.Fast, rogue.encode(rogue.parcel(hostileStream(9), uint64(marks), nil, s.shards(true)[0])), transport.Tally{})
	}
	reading.Wait()
	s.Eventually("the honest receipts to be confirmed", func() error {
		if waiting := c.Status().Receipts; waiting > marks {
			return fmt.Errorf("%d wait", waiting)
		}
		return nil
	})
	kept := func() (bytes int64) {
		files, _ := filepath.Glob(filepath.Join(cfg.Dir, "receipts", "*"))
		for _, file := range files {
			if info, err := os.Stat(file); err == nil {
				bytes += info.Size()
			}
		}
		return bytes
	}
	for end := time.Now().Add(90 * time.Second); kept() > 64<<10 && time.Now().Before(end); {
		time.Sleep(time.Second)
	}
	bytes := kept()
	s.Must(c.Close())
	c, err = client.Open(cfg)
	s.Must(err)
	defer c.Close()
	if again := c.Status().Receipts; again > int(reads.Load())/10 {
		t.Errorf("90 s after all of %d reads were confirmed, %d marks keep %d KiB of receipts on disk, and the next start holds %d receipts", reads.Load(), marks, bytes>>10, again)
	}
}
