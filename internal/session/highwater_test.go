package session

import (
	"errors"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/chain"
)

// The earlier run had a newer charter, with servers that this one has yet to hear of.
func TestARefusalOutlastsARestartWithAnOlderCharter(t *testing.T) {
	w := newWatcher(t, 8)
	w.noteLost(w.shard(1), &milestone{revision: 17, signers: [...]chain.Stream{{Server: 900, Shard: 1}, {Server: 901, Shard: 1}}})
	cfg := w.Config
	cfg.HighWater = w.TakeHighWater()
	later, err := New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	if later.Tick(); len(later.Rollbacks()) != 1 || !slices.Equal(later.Rollbacks(), w.Rollbacks()) {
		t.Fatalf("it refused %v, and now refuses %v", w.Rollbacks(), later.Rollbacks())
	}
}

func TestDamagedHighWaterIsNotUsed(t *testing.T) {
	w := newWatcher(t, 8)
	w.noteReached(w.shard(0), &milestone{revision: 17})
	saved, cfg := w.TakeHighWater(), w.Config
	for i := range saved {
		flipped := slices.Clone(saved)
		flipped[i] ^= 1
		for _, damaged := range [][]byte{flipped, saved[:i]} {
			cfg.HighWater = damaged
			if _, err := New(cfg); !errors.Is(err, ErrHighWater) {
				t.Fatalf("with damage at byte %d: %v", i, err)
			}
		}
	}
}
