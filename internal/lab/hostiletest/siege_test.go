package hostiletest

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/keyfile"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// An attack must leave its victim with no more than maxLive bytes in use, and never
// make its heap larger than maxPeak. Each is sized to go well beyond these if what
// it sends, or asks for, were kept. Nor may it fill the operator's log.
const maxLive, maxPeak, maxLog = 256 << 20, 1 << 30, 32 << 10

// A siege is a union of four in which s2 is attacked. s1 is down, so that an
// attacker can take its place.
type siege struct {
	*labtest.Scene
	*rand.Rand
	checker *chain.Checker
	victim  *charter.Member
	bytes   *rand.ChaCha8
	number  uint64 // counts the numbers of invented streams
}

func newSiege(t *testing.T) *siege {
	t.Parallel()
	seed := labtest.Seed(t)
	u := labtest.Stage(t, lab.Config{Terms: lab.Terms{Servers: 4, Shards: 16, Clients: 2}, Pprof: true, Procs: 2})
	s := &siege{Scene: u, checker: chain.NewChecker(u.Charter), victim: u.Charter.Named("s2")}
	s.bytes = rand.NewChaCha8(wire.Sum(wire.AppendUint(nil, seed)))
	s.Rand = rand.New(s.bytes)
	s.Must(u.Kill("s1"))
	return s
}

func (s *siege) noise(n int) []byte {
	b := make([]byte, n)
	_, _ = s.bytes.Read(b)
	return b
}

// shards returns the victim's shards that s1 also holds, or else the others.
func (s *siege) shards(withS1 bool) []charter.Shard {
	c := s.Charter
	return slices.DeleteFunc(slices.Clone(c.ShardsOf(s.victim.ID)), func(shard charter.Shard) bool {
		_, holds := c.SeatOf(shard, c.Named("s1").ID)
		return holds != withS1
	})
}

func (s *siege) key(shard charter.Shard) []byte {
	for {
		if key := s.noise(8); s.Charter.ShardOf(wire.Sum(key)) == shard {
			return key
		}
	}
}

// withstood checks the victim's memory, and that it answers and all its shards serve,
// even those in which the attacker has a seat.
func (s *siege) withstood(attack string) {
	s.Helper()
	response, err := http.Get("http://" + s.Manifest().Servers[1].Pprof + "/debug/pprof/heap?gc=1&debug=1")
	s.Must(err)
	defer response.Body.Close()
	profile, err := io.ReadAll(response.Body)
	s.Must(err)
	figure := func(name string) int {
		n, err := strconv.Atoi(string(regexp.MustCompile("# " + name + ` = (\d+)`).FindSubmatch(profile)[1]))
		s.Must(err)
		return n
	}
	live, peak := figure("HeapAlloc"), figure("HeapSys")
	if s.Logf("after %s: %d MiB in use, %d MiB at most so far", attack, live>>20, peak>>20); live > maxLive || peak > maxPeak {
		s.Must(os.WriteFile(s.Path+"/heap.txt", profile, 0o644))
		s.Fatalf("that is more than %d and %d MiB: see heap.txt", maxLive>>20, maxPeak>>20)
	}
	if log, err := os.Stat(s.LogFile(s.victim.Name)); err != nil || log.Size() > maxLog {
		s.Fatalf("the victim's log has more than %d bytes (%v)", maxLog, err)
	}
	c, err := s.OpenClient("c2")
	s.Must(err)
	defer c.Close()
	for _, shard := range s.Charter.ShardsOf(s.victim.ID) {
		_, err := c.Put(labtest.Context(s), s.key(shard), []byte(attack))
		s.Must(err)
	}
	s.as("c2", nil) // which waits for an answer
	s.Must(s.Crashes())
}

// An attacker has a member's key.
type attacker struct {
	*siege
	chain.Signer
	net      *transport.Transport
	asked    uint64
	answered atomic.Uint64
}

// as connects with a member's key. hear, if not nil, is given the victim's frames.
func (s *siege) as(name string, hear func(*attacker, frame.Frame)) *attacker {
	a, opened := &attacker{siege: s, Signer: s.signer(name)}, make(chan struct{})
	var err error
	a.net, err = transport.Open(transport.Config{Charter: s.Charter, Key: a.Key, Receive: func(from transport.Peer, _ transport.Lane, b []byte) {
		if <-opened; from.Member != s.victim.ID {
			return
		}
		f, _ := frame.Decode(s.checker, from.Member, a.Member, b)
		if status, ok := f.(*frame.Status); ok && status.Round > a.answered.Load() {
			a.answered.Store(status.Round)
		} else if f != nil && hear != nil {
			hear(a, f)
		}
	}})
	close(opened)
	s.Must(err)
	s.Cleanup(func() { _ = a.net.Close() })
	a.barrier()
	return a
}

func (a *attacker) encode(f frame.Frame) []byte {
	b, _ := frame.Encode(a.checker, f)
	return b
}

// offer sends a frame unless the queue is full. All take one lane, so they stay in order.
func (a *attacker) offer(b []byte) bool {
	return a.net.Send(transport.Peer{Member: a.victim.ID}, transport.Fast, b, transport.Tally{})
}

func (a *attacker) sendBytes(b []byte) {
	if !a.offer(b) {
		a.Eventually("room in the queue", func() error {
			if !a.offer(b) {
				return errors.New("the victim does not read")
			}
			return nil
		})
	}
}

func (a *attacker) send(f frame.Frame) { a.sendBytes(a.encode(f)) }

// barrier returns once the victim has handled all that was sent.
func (a *attacker) barrier() {
	a.asked += 1 << 32 // above any that a damaged frame is likely to ask for
	var askedAt time.Time
	a.Eventually("the victim's status", func() error {
		if time.Since(askedAt) > time.Second { // the answer may find its queue full
			askedAt = time.Now()
			a.offer(a.encode(&frame.StatusAsk{Round: a.asked}))
		}
		if a.answered.Load() < a.asked {
			return fmt.Errorf("the victim has not answered %s", a.Charter.Member(a.Member).Name)
		}
		return nil
	})
}

// newSiegeOf is newSiege with a limit on each server's memory.
func newSiegeOf(t *testing.T, servers int, memoryMiB uint32) *siege {
	return newSiegeWith(t, lab.Terms{Firms: 4, Servers: servers, Shards: 16, Clients: 2}, memoryMiB)
}

func newSiegeWith(t *testing.T, terms lab.Terms, memoryMiB uint32) *siege {
	u := labtest.Stage(t, lab.Config{Terms: terms, Procs: 4, MemoryMiB: memoryMiB})
	s := &siege{Scene: u, checker: chain.NewChecker(u.Charter), victim: u.Charter.Named("s2"), bytes: rand.NewChaCha8(wire.Hash{1})}
	s.Rand = rand.New(s.bytes)
	s.Must(u.Kill("s1"))
	return s
}

func (s *siege) signer(name string) chain.Signer {
	key, err := keyfile.Read(s.KeyFile(name))
	s.Must(err)
	return chain.Signer{Member: s.Charter.Named(name).ID, Union: s.Charter.Union(), Key: key}
}
