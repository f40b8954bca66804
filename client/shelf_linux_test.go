package client

import (
	"log/slog"
	"os"
	"syscall"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/docket"
)

func TestEvidenceWaitsInMemoryWhileTheDiskHangs(t *testing.T) {
	s, released := newShelf(t.TempDir(), slog.New(slog.DiscardHandler)), make(chan struct{})
	s.readPatience = time.Millisecond
	hung := s.saving.Do(0, func() { <-released })
	if s.Keep(docket.Label{Name: "new", Since: time.Now()}, []byte("proof")); string(s.Load("new")) != "proof" {
		t.Error("what is not saved yet cannot be had")
	}
	if err := syscall.Mkfifo(s.path("old"), 0o600); err != nil {
		t.Fatal(err)
	}
	pipe, _ := os.OpenFile(s.path("old"), os.O_RDWR, 0)
	defer pipe.Close()
	if s.Load("old") != nil {
		t.Error("a read that hangs gives something")
	}
	close(released)
	<-hung
	<-s.save()
	if file, err := os.ReadFile(s.path("new")); string(file) != "proof" {
		t.Errorf("the disk has %q: %v", file, err)
	}
}
