package hostiletest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// slowSegment returns a segment of a correct run with so many signatures in it, the last of them false.
// It claims to follow on from what the witness has verified, so finding that out proves nothing.
func (s *siege) slowSegment(shard charter.Shard, signatures int) *frame.Segment {
	state, err := trie.Open(nil)
	s.Must(err)
	r, writer, key := s.newRun(shard, 9, state), s.signer("c1"), s.key(shard)
	from, full := r.seat().Others()[0], new(evidence.Full)
	accomplice := s.signer("s5") // of the same firm as s1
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
	s := newSiegeOf(t, 5, 0)
	if s.Charter.Named("s5").Firm != s.Charter.Named("s1").Firm {
		t.Fatal("s1 and s5 are of two firms")
	}
	var mu sync.Mutex
	answers := map[charter.Shard][]byte{}
	for _, shard := range s.shards(true)[:3] {
		answers[shard], _ = frame.Encode(s.checker, s.slowSegment(shard, 180_000))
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

	stream := inventedStream(9)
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

// A client keeps its receipts in a file for each second, which stays until every one in it is settled, or for a day. The
// rogue sends two marks a second that no witness can ever compare. All the honest servers' receipts stay with them,
// though they are confirmed, and the next start reads them all into memory.
func TestLongBugTwoMarksASecondKeepAllOfAClientsReceipts(t *testing.T) {
	labtest.Long(t)
	s := newSiegeOf(t, 4, 0)
	rogue := &attacker{siege: s, Signer: s.signer("s1")}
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
		rogue.net.Send(*caller.Load(), transport.Fast, rogue.encode(rogue.parcel(inventedStream(9), uint64(marks), nil, s.shards(true)[0])), transport.Tally{})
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
