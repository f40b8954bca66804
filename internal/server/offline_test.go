package server_test

import (
	"errors"
	"os"
	"testing"

	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
)

// H3443.
func TestNoCommandOpensADiskOfLaterRules(t *testing.T) {
	dir := t.TempDir()
	if err := errors.Join(store.ClaimFolder(dir), store.LabelRules(dir, reference.NewestRules+1)); err != nil {
		t.Fatal(err)
	}
	before, _ := os.ReadDir(dir)
	err := server.WithOffline(dir, func(*server.Offline) error { return nil })
	if after, _ := os.ReadDir(dir); err == nil || len(after) != len(before) {
		t.Errorf("it gives %v, and leaves %v", err, after)
	}
}
