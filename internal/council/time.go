package council

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"time"

	"quayside.example/ledgerwatch/internal/clock"
	"quayside.example/ledgerwatch/internal/council/councillor"
	"quayside.example/ledgerwatch/internal/durable"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/transport"
)

// A timeService runs a timekeeper. It has a lock and a file of its own, and holds the lock during no sync.
type timeService struct {
	path    string
	unsaved chan clock.Record // a timekeeper saves one at a time

	mu     sync.Mutex // held in each call of the timekeeper
	keeper *councillor.Timekeeper
}

// openTime completes a timekeeper's setup from its file.
func openTime(path string, table disk.Disk, setup councillor.TimeSetup) (s *timeService, err error) {
	if setup.Saved, err = loadRecord(path, table, setup.Logger); err != nil {
		return nil, err
	}
	var process [8]byte
	_, _ = rand.Read(process[:]) // it never fails
	s = &timeService{path: path, unsaved: make(chan clock.Record, 1)}
	setup.Process, setup.Save = binary.BigEndian.Uint64(process[:]), func(r clock.Record) { s.unsaved <- r }
	s.keeper = councillor.NewTimekeeper(setup)
	return s, nil
}

// loadRecord makes the file at a councillor's first start. The table notes that, so that a lost file is not taken for a new councillor's.
func loadRecord(path string, table disk.Disk, logger *slog.Logger) (record clock.Record, err error) {
	made, err := table.Get(timeRow)
	if err != nil {
		return record, err
	}
	if made == nil {
		if err := durable.WriteFile(path, record.Encode(), 0o600); err != nil {
			return record, err
		}
		table.Set(timeRow, []byte{1})
		return record, disk.CommitAndSync(table)
	}
	b, err := os.ReadFile(path)
	if err == nil {
		record, err = clock.ParseRecord(b)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return record, err
	}
	if err != nil {
		logger.Warn("the record of the union's time is lost, so this councillor takes the time from a quorum of the others", "file", path, "error", err)
		return clock.Lost, nil
	}
	return record, nil
}

func (s *timeService) handle(from transport.Peer, f frame.Frame) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keeper.Handle(from, f)
}

// run returns nil when ctx ends, or an error if the disk fails.
func (s *timeService) run(ctx context.Context) error {
	for {
		s.mu.Lock()
		wait := s.keeper.Tick()
		s.mu.Unlock()
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(wait):
		case record := <-s.unsaved:
			if err := durable.WriteFile(s.path, record.Encode(), 0o600); err != nil {
				return fmt.Errorf("the councillor's disk has failed: %w", err)
			}
			s.mu.Lock()
			s.keeper.Saved()
			s.mu.Unlock()
		}
	}
}
