package client

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/durable"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

const saveEvery = time.Second

// The files of a dir. The marks are, in the shapes of package wire, the union's hash, a list of marks, and the hash of those two.
const lockName, charterName, marksName = "lock", "charter.json", "marks"

// A dir is where a client keeps the newest charter that it has heard of, and its marks.
type dir struct {
	path string
	lock *flock.Flock

	// These need no saving.
	charter  *charter.Charter
	marks    []session.Mark
	earliest reference.Time
}

// openDir locks a directory, and reads what an earlier run has left there.
func openDir(path string, c *charter.Charter) (*dir, []session.Mark, error) {
	d := &dir{path: path, lock: flock.New(filepath.Join(path, lockName)), charter: c}
	if err := durable.MkdirAll(path, 0o700); err != nil {
		return nil, nil, fmt.Errorf("the client's directory: %w", err)
	}
	switch locked, err := d.lock.TryLock(); {
	case err != nil:
		return nil, nil, fmt.Errorf("the client's directory: %w", err)
	case !locked:
		return nil, nil, fmt.Errorf("%s is in use by another client; give each its own directory", path)
	}
	if err := errors.Join(d.read(charterName, d.takeCharter), d.read(marksName, d.takeMarks), d.read(earliestName, d.takeEarliest)); err != nil {
		return nil, nil, errors.Join(err, d.close())
	}
	return d, d.marks, nil
}

// read has a file taken, if it exists.
func (d *dir) read(name string, take func([]byte) error) error {
	path := filepath.Join(d.path, name)
	file, err := os.ReadFile(path)
	if err == nil {
		err = take(file)
	}
	if err == nil || durable.IsAbsent(path) {
		return nil
	}
	return fmt.Errorf("%s: %w: check the directory and the charter, or delete that file to go on without it", path, err)
}

// leaveBehind passes over a file of a union that the client's succeeds, and refuses that of any other.
func (d *dir) leaveBehind(union wire.Hash) error {
	if d.charter.Of(union) == nil {
		return errors.New("it is of another union")
	}
	return nil
}

func (d *dir) takeCharter(file []byte) error {
	kept, err := charter.Parse(file)
	if err != nil {
		return err
	}
	if kept.Union() != d.charter.Union() {
		return d.leaveBehind(kept.Union())
	}
	for _, amendment := range kept.Amendments(0) {
		next, err := d.charter.Amend(amendment)
		if err != nil {
			return err
		}
		d.charter = next
	}
	return nil
}

func (d *dir) takeMarks(file []byte) error {
	r := wire.NewReader(file)
	union := r.Hash()
	d.marks = wire.ReadList(r, charter.MaxShards, (*session.Mark).Read)
	switch sum := r.Hash(); {
	case r.Done() != nil || sum != wire.Sum(file[:len(file)-len(sum)]):
		return errors.New("it is damaged")
	case union != d.charter.Union():
		d.marks = nil
		return d.leaveBehind(union)
	}
	return nil
}

// save writes whatever has changed.
func (d *dir) save(c *charter.Charter, marks []session.Mark) error {
	if c != d.charter {
		if err := durable.WriteFile(filepath.Join(d.path, charterName), c.File(), 0o600); err != nil {
			return err
		}
		d.charter = c
	}
	if slices.Equal(marks, d.marks) {
		return nil
	}
	union := c.Union()
	file := wire.AppendList(union[:], marks, (*session.Mark).Append)
	sum := wire.Sum(file)
	if err := durable.WriteFile(filepath.Join(d.path, marksName), append(file, sum[:]...), 0o600); err != nil {
		return err
	}
	d.marks = marks
	return nil
}

func (d *dir) close() error {
	if d == nil {
		return nil
	}
	return d.lock.Unlock()
}

// keepSaving owns the directory until the client stops. No result depends on it, so a failure is only logged.
func (c *Client) keepSaving(logger *slog.Logger) {
	ticker := time.NewTicker(saveEvery)
	defer ticker.Stop()
	for failing := false; ; {
		select {
		case <-ticker.C:
		case <-c.stopped:
			return
		}
		c.shelf.save()
		var marks []session.Mark
		var earliest reference.Time
		if !c.call(func() { marks, earliest = c.session.Marks(), c.session.Earliest() }) {
			return
		}
		err := errors.Join(c.dir.save(c.Charter(), marks), c.dir.saveEarliest(earliest, keepEarliestEvery))
		if err != nil && !failing {
			logger.Error("cannot save to the client's directory; will keep trying", "error", err)
		}
		failing = err != nil
	}
}
