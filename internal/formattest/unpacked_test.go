package formattest

import (
	"archive/zip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/council"
	"quayside.example/ledgerwatch/internal/drafting"
	"quayside.example/ledgerwatch/internal/keyfile"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/recovery/backup"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/reference"
)

// A stored union has been unpacked into a folder.
type stored struct {
	t       *testing.T
	dir     string
	charter *charter.Charter
	isLabs  bool // the folder is a lab's. Otherwise the disks are at its top, and the keys are those of chartertest
}

func unpack(t *testing.T, path string) *stored {
	u, zipped := &stored{t: t, dir: labtest.Dir(t)}, must(zip.OpenReader(path))
	must(0, errors.Join(os.CopyFS(u.dir, zipped), zipped.Close()))
	u.charter = must(charter.Parse(u.read("charter.json")))
	_, err := os.Stat(u.path("keys"))
	u.isLabs = err == nil
	return u
}

func (u *stored) path(name string) string { return filepath.Join(u.dir, name) }
func (u *stored) read(name string) []byte { return must(os.ReadFile(u.path(name))) }
func (u *stored) routes() string          { return u.path("routes.json") }

func (u *stored) diskOf(name string) string {
	if u.isLabs {
		return (&lab.Directory{Path: u.dir}).DataDir(name)
	}
	return u.path(name)
}

func (u *stored) keyOf(name string) *keys.Private {
	if !u.isLabs {
		return chartertest.Key(name)
	}
	path := (&lab.Directory{Path: u.dir}).KeyFile(name)
	must(0, os.Chmod(path, 0o600))
	return must(keyfile.Read(path))
}

func (u *stored) logOf(name string) *slog.Logger {
	return slog.New(slog.NewTextHandler(u.t.Output(), nil)).With("member", name)
}

// start runs every member at a new address. They are given the founding charter, so the amendments must come from their folders.
// The councillors go by wall, unless that is nil.
func (u *stored) start(wall func() time.Time) *client.Client {
	founding, addresses := u.charter.At(0), map[string]string{}
	for _, name := range members(founding) {
		addresses[name] = labtest.Address(u.t)
	}
	must(0, os.WriteFile(u.routes(), must(json.Marshal(addresses)), 0o600))
	var running sync.WaitGroup
	u.t.Cleanup(running.Wait)
	run := func(ctx context.Context, name string) error {
		dir, listen, log := u.diskOf(name), addresses[name], u.logOf(name)
		if founding.Named(name).Role == charter.Councillor {
			return council.Run(ctx, council.Config{Charter: founding, Dir: dir, Listen: listen, Routes: u.routes(), Logger: log, Wall: wall})
		}
		return backup.Run(ctx, server.Config{Charter: founding, Key: u.keyOf(name), Dir: dir, Listen: listen, Routes: u.routes(), CacheBytes: 16 << 20, Logger: log})
	}
	for name := range addresses {
		running.Go(func() {
			if err := run(u.t.Context(), name); err != nil {
				u.t.Errorf("%s: %v", name, err)
			}
		})
	}
	c := must(client.Open(client.Config{Charter: founding, Key: u.keyOf("c1"), Routes: u.routes(), Logger: u.logOf("c1")}))
	u.t.Cleanup(func() { _ = c.Close() })
	return c
}

func (u *stored) await(check func(context.Context) error) {
	u.t.Helper()
	ctx := labtest.Context(u.t)
	for err := check(ctx); err != nil; err = check(ctx) {
		if u.t.Failed() || lab.Sleep(ctx, 20*time.Millisecond) != nil {
			u.t.Fatal(err)
		}
	}
}

// upgrade switches the union to the newest rules, once its shards have formed their epochs. Until then it must refuse calls.
func (u *stored) upgrade(c *client.Client) {
	ctx := labtest.Context(u.t)
	u.await(func(ctx context.Context) error { return lab.Serving(c.Charter(), c.Poll(ctx)) })
	if c.CatchUp(ctx); c.Charter().Hash() != u.charter.Hash() {
		u.t.Fatal("an amendment is lost")
	}
	if !u.charter.AwaitsUpgrade() {
		return
	}
	if r, err := c.Get(ctx, []byte("any")); !errors.Is(err, client.ErrRefused) {
		u.t.Errorf("before the switch, a get gives %+v, %v", r, err)
	}
	a := &charter.Amendment{Number: u.charter.Version() + 1, Changes: []charter.Change{{Kind: charter.SetTerm, Name: "rules", Term: fmt.Sprint(reference.NewestRules)}}}
	for f := range charter.Firm(u.charter.Firms()) {
		must(0, drafting.SignAmendment(u.charter, a, u.keyOf(u.charter.FirmName(f))))
	}
	must(0, c.Publish(ctx, a.Encode()))
}
