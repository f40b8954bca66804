package hostiletest

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/wire"
)

// Each server is given memoryMiB, and no attack may make it use more. Each is sized to go well beyond
// that if what it sends, or asks for, were kept. Nor may it fill the operator's log.
const memoryMiB, maxLog = 512, 32 << 10

// villain is the server whose key an attacker has.
const villain = "s1"

// A siege is a union of four firms, of which the first is hostile.
type siege struct {
	*labtest.Scene
	*rand.Rand
	bytes  *rand.ChaCha8
	victim *charter.Member
	honest *client.Client
}

func newSiege(t *testing.T) *siege { return newSiegeOf(t, villain) }

// newSiegeOf names the hostile firm's servers.
func newSiegeOf(t *testing.T, hostile ...string) *siege {
	s := &siege{bytes: rand.NewChaCha8(wire.Sum(wire.AppendUint(nil, labtest.Seed(t))))}
	terms := lab.Terms{Firms: 4, Servers: 3 + len(hostile), Shards: 48, Clients: 2}
	s.Scene = labtest.Stage(t, lab.Config{Terms: terms, Rogues: hostile, Procs: 2, MemoryMiB: memoryMiB})
	s.Rand, s.victim, s.honest = rand.New(s.bytes), s.Charter.Named("s2"), s.Client("c2")
	return s
}

func (s *siege) noise(n int) []byte {
	b := make([]byte, n)
	_, _ = s.bytes.Read(b)
	return b
}

func (s *siege) key(shard charter.Shard) []byte {
	for {
		if key := s.noise(8); s.Charter.ShardOf(key) == shard {
			return key
		}
	}
}

// write puts a value in each shard, and returns the keys by shard.
func (s *siege) write(value []byte) (written [][]byte) {
	s.Helper()
	for shard := range charter.Shard(s.Charter.Shards()) {
		written = append(written, s.key(shard))
		_, err := s.honest.Put(labtest.Context(s), written[shard], value)
		s.Must(err)
	}
	return written
}

// poll does not wait long for a villain that is down.
func (s *siege) poll() client.Status {
	ctx, cancel := context.WithTimeout(s.Context(), time.Second)
	defer cancel()
	return s.honest.Poll(ctx)
}

// withstood checks that every shard serves, and each honest server's memory and log.
func (s *siege) withstood(attack string) {
	s.Helper()
	s.write([]byte(attack))
	var servers []client.ServerStatus
	s.Eventually("the honest servers' figures", func() error {
		servers = slices.DeleteFunc(s.poll().Servers, func(m client.ServerStatus) bool { return m.Name == villain })
		if slices.ContainsFunc(servers, func(m client.ServerStatus) bool { return !m.Reachable }) {
			return errors.New("one does not answer")
		}
		return nil
	})
	for _, m := range servers {
		if s.Logf("after %s, %s has used %d MiB at most", attack, m.Name, m.PeakMemory>>20); m.PeakMemory > memoryMiB<<20 {
			s.Errorf("that is more than the %d MiB that it was given", memoryMiB)
		}
		if log, err := os.Stat(s.LogFile(m.Name)); err != nil || log.Size() > maxLog {
			s.Errorf("the log of %s has more than %d bytes (%v)", m.Name, maxLog, err)
		}
	}
	s.Must(s.Crashes())
}

// flood connects with a member's key, and calls send again and again for a while. It reads nothing. The union must serve meanwhile.
func (s *siege) flood(name string, send func(*loop.Loop)) (perWrite time.Duration) {
	s.Helper()
	attacker := s.Bare(name)
	stop := labtest.Background(s, func(ctx context.Context) error {
		for lab.Sleep(ctx, 20*time.Millisecond) == nil {
			send(attacker)
		}
		return nil
	})
	defer stop()
	return s.serveFor(5 * time.Second)
}

func (s *siege) serveFor(d time.Duration) (perWrite time.Duration) {
	s.Helper()
	began, rounds := time.Now(), 0
	for ; time.Since(began) < d; rounds++ {
		s.write([]byte("meanwhile"))
	}
	perWrite = time.Since(began) / time.Duration(rounds*s.Charter.Shards())
	s.Logf("a write took %v meanwhile, on average", perWrite)
	return perWrite
}
