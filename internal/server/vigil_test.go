package server_test

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/recovery/salvage"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/transport"
)

// A lone server runs by itself, the same each time. So one that has run for less long is a snapshot of another.
type lone struct {
	loop.Host
	node   *server.Node
	union  *charter.Charter
	random *rand.ChaCha8
	now    time.Duration
	wait   func() error

	signed int // frames with statements
	newest chain.Head
	asked  chain.Incarnation
}

func (l *lone) Now() time.Duration            { return l.now }
func (l *lone) Wall() time.Time               { return time.Unix(1_800_000_000, 0).Add(l.now) }
func (l *lone) Random(b []byte)               { _, _ = l.random.Read(b) }
func (l *lone) Congested(transport.Peer) bool { return false }
func (l *lone) Sent() transport.Tally         { return transport.Tally{} }

func (l *lone) Send(_ transport.Peer, f frame.Frame) {
	switch f := f.(type) {
	case *frame.Statements:
		l.signed, l.newest = l.signed+1, f.Parcel.Head()
	case *frame.SealsAsk:
		l.asked = f.Incarnation
	}
}

func (l *lone) SendAll(frames []frame.Outgoing) {
	for _, f := range frames {
		l.Send(f.To, f.Frame)
	}
}

func startLone(t *testing.T, runFor time.Duration) *lone {
	union, keys := chartertest.New(4, 4, 1, 1)
	l := &lone{union: union, random: rand.NewChaCha8([32]byte{})}
	var err error
	l.node, err = server.NewNode(server.Setup{
		Salvage: salvage.Memory{},
		Host:    l, Checker: charter.NewChecker(union), Key: keys[union.Home(0)[0]], Disk: disk.NewMemory(),
		Logger: slog.New(slog.DiscardHandler), Sync: func(wait func() error) { l.wait = wait },
	})
	if err != nil {
		t.Fatal(err)
	}
	l.node.Tick()
	for _, id := range union.Councillors() {
		l.show(id, l.asked)
	}
	if err := l.run(runFor); err != nil || l.signed == 0 {
		t.Fatalf("it signed %d frames, and ended with %v", l.signed, err)
	}
	l.signed = 0
	return l
}

func (l *lone) show(from charter.ID, nonce chain.Incarnation, heads ...chain.Head) {
	l.node.Handle(transport.Peer{Member: from}, &frame.Seals{Incarnation: nonce, Heads: heads})
}

func (l *lone) run(d time.Duration) error {
	for end := l.now + d; l.now < end; l.now += server.TickEvery {
		for _, id := range l.union.Servers() {
			seal := &chain.Seal{Process: chain.Process{Server: id, Incarnation: chain.Incarnation{1}}}
			l.node.Handle(transport.Peer{Member: id}, &frame.Ping{Newest: chain.Head{Seal: seal}})
		}
		if wait := l.wait; wait != nil {
			l.wait = nil
			l.node.Synced(wait())
		}
		l.node.Tick()
		if err := l.node.Flush(); err != nil {
			return err
		}
	}
	return nil
}

func TestAResumedServerSignsNothingUntilTwoOtherFirmsHaveShownItsSeals(t *testing.T) {
	t.Parallel()
	for name, resume := range map[string]func(*lone){
		"its clock has moved on": func(l *lone) { l.now += time.Minute },
		"its connections are gone": func(l *lone) {
			for _, id := range l.union.Servers()[1:] {
				l.node.Closed(transport.Peer{Member: id})
			}
		},
	} {
		for _, ranOn := range []time.Duration{0, 20 * time.Second} {
			original, l := startLone(t, time.Second+ranOn), startLone(t, time.Second)
			home, old := l.union.Home(0), l.asked
			resume(l)
			err := l.run(time.Second)
			l.show(home[1], l.asked)
			l.show(home[1], l.asked)
			l.show(home[2], old)
			if err := errors.Join(err, l.run(20*time.Second)); err != nil || l.signed > 0 {
				t.Fatalf("%s: with one firm's answer it signed %d frames, and ended with %v", name, l.signed, err)
			}
			l.show(home[2], l.asked, original.newest)
			err = l.run(20 * time.Second)
			if wentBack := ranOn > 0; errors.Is(err, server.ErrResumed) != wentBack || (l.signed == 0) != wentBack {
				t.Errorf("%s, and its memory went back by %v: it signed %d frames, and ended with %v", name, ranOn, l.signed, err)
			}
		}
	}
}

func TestANewGenerationBeginsANewIncarnation(t *testing.T) {
	t.Parallel()
	c, keys := chartertest.New(4, 4, 1, 1)
	file, began := filepath.Join(t.TempDir(), "generation"), make(chan struct{}, 8)
	cfg := server.Config{
		Charter: c, Key: keys[c.Servers()[0]], Dir: t.TempDir(), Listen: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler), Generation: file,
		NewCore: func(setup server.Setup) (server.Core, error) {
			began <- struct{}{}
			return server.NewNode(setup)
		},
	}
	if err := server.Run(t.Context(), cfg); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("with no such file: %v", err)
	}
	for generation := range byte(2) {
		if err := os.WriteFile(file, []byte{generation}, 0o600); err != nil {
			t.Fatal(err)
		}
		if generation == 0 {
			labtest.Background(t, func(ctx context.Context) error { return server.Run(ctx, cfg) })
		}
		select {
		case <-began:
		case <-labtest.Context(t).Done():
			t.Fatalf("no incarnation began in generation %d", generation)
		}
	}
}
