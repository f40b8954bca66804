package server

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

func expectOtherRules(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, replica.ErrUnknownRules) || errors.Is(err, storage.ErrDamaged) || !strings.Contains(err.Error(), "keep it, and run a program of the matching") {
		t.Fatalf("the server says: %v", err)
	}
}

func TestADirectoryLabelledWithOtherRulesIsNotOpened(t *testing.T) {
	c, private := chartertest.New(8, 8, 1, 8)
	dir := t.TempDir()
	if err := errors.Join(storage.WriteRulesLabel(dir, replica.NewestRules), storage.CheckRulesLabel(dir)); err != nil {
		t.Fatal(err)
	}
	label := func(version int) string { return filepath.Join(dir, fmt.Sprint("rules-", version)) }
	if err := os.Rename(label(replica.NewestRules), label(replica.NewestRules+1)); err != nil {
		t.Fatal(err)
	}
	expectOtherRules(t, Run(t.Context(), Config{Charter: c, Key: private[c.Servers()[0]], Dir: dir}))
	if files, err := os.ReadDir(dir); err != nil || len(files) != 1 {
		t.Errorf("the directory now holds %v (%v)", files, err)
	}
}

func TestALogUnderOtherRulesIsLeftAsItIs(t *testing.T) {
	c, private := chartertest.New(8, 8, 1, 8)
	server, disk := c.Servers()[0], storage.NewMemory()
	log, shards, err := storage.OpenLog(disk, c.ShardsOf(server))
	if err != nil {
		t.Fatal(err)
	}
	shards[len(shards)-1].AppendOpening(wire.AppendCount([]byte{byte(replica.KindOpen)}, replica.EntryRules+1), chain.StreamID{Number: 99}, true, 0)
	log.EndBatch()
	rows := func() (all []string) {
		if err := disk.Scan([]byte{0}, []byte{0xff}, func(key, value []byte) bool {
			all = append(all, string(key), string(value))
			return true
		}); err != nil {
			t.Fatal(err)
		}
		return all
	}
	before := rows()
	_, err = NewNode(NodeConfig{Checker: chain.NewChecker(c), Key: private[server], Disk: disk, Host: new(union).host(server, 1), Logger: slog.New(slog.DiscardHandler)})
	expectOtherRules(t, err)
	if !slices.Equal(before, rows()) {
		t.Error("the server wrote to the disk")
	}
}
