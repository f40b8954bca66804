package client

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/wire"
)

func reopen(t *testing.T, path string) (d *dir, records []string) {
	t.Helper()
	d, _, err := openDir(path, time.Hour, slog.New(slog.NewTextHandler(t.Output(), nil)))
	if err == nil {
		err = d.recover(func(record []byte, _ uint64) { records = append(records, string(record)) })
	}
	if err != nil {
		t.Fatal(err)
	}
	return d, records
}

// settle waits for the directory's goroutines.
func (d *dir) settle() {
	for _, busy := range []chan struct{}{d.writing, d.syncing} {
		busy <- struct{}{}
		<-busy
	}
}

func TestReceiptsStayOnDiskUntilTheyAreDone(t *testing.T) {
	path := t.TempDir()
	d, _ := reopen(t, path)
	keep := func(record string) uint64 {
		b := []byte(record)
		defer clear(b)
		return spooler{d}.Keep(b)
	}
	nextSecond := func() {
		d.opened = time.Time{}
		d.tick()
		d.settle()
	}
	first := keep("confirmed")
	nextSecond()
	second := keep("written")
	spooler{d}.Done(first)

	// A sync that takes long holds up no write, so a kill loses only what came since the last tick.
	d.syncing <- struct{}{}
	d.opened = time.Time{}
	d.tick()
	d.writing <- struct{}{}
	if b, err := os.ReadFile(d.spoolPath(second)); string(b) != "\x07written" {
		t.Errorf("during a sync the file holds %q (%v)", b, err)
	}
	// And a write that takes long holds up no tick.
	<-d.syncing
	keep("gathered")
	d.tick()
	<-d.writing
	nextSecond()
	keep("at the close")
	if err := d.close(); err != nil {
		t.Fatal(err)
	}

	d, records := reopen(t, path)
	defer d.close()
	files, _ := os.ReadDir(filepath.Join(path, "receipts"))
	if want := []string{"written", "gathered", "at the close"}; !slices.Equal(records, want) || len(files) != 2 {
		t.Errorf("recovered %q from %d files, want %q from 2", records, len(files), want)
	}
}

// A witness that is away is awaited for grace, which is longer than retention.
func TestAReceiptThatIsStillAwaitedOutlastsItsClient(t *testing.T) {
	union, keys := chartertest.New(4, 4, 1, 1) // none of its servers runs
	server, limits := union.Seats(0)[0], union.Limits()
	signer := chain.Signer{Member: server, Union: union.Union(), Key: keys[server]}
	entry := []byte("a reply")
	receipt := &evidence.Receipt{Entry: entry, Authenticator: signer.Authenticate(chain.Stream{Server: server}, 5, wire.Hash{}, wire.Sum(entry))}

	for age, want := range map[time.Duration]int{limits.Retention + time.Minute: 1, limits.Grace - time.Minute: 1, 2 * limits.Grace: 0} {
		cfg := Config{Charter: union, Key: keys[union.Clients()[0]], Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
		run := func(act func(*Client)) {
			c, err := Open(cfg)
			if err == nil {
				c.call(func() { act(c) })
				err = c.Close()
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		run(func(c *Client) {
			c.session.Hold(receipt)
			c.dir.spools[c.dir.number].written = time.Now().Add(-age)
		})
		run(func(c *Client) {
			if got, _ := c.session.Unconfirmed(); got != want {
				t.Errorf("after %v the next run holds %d receipts, want %d", age, got, want)
			}
		})
	}
}

func TestTheShelfKeepsWholeBundlesInOrder(t *testing.T) {
	d, _ := reopen(t, t.TempDir())
	defer d.close()
	s, want := shelf{d}, []session.Label{{Number: 9, Witness: 3, Receipts: 600}, {Number: 10, Witness: 2, Receipts: 512}}
	gone, torn := session.Label{Number: 11, Witness: 1, Receipts: 1}, s.pathOf(session.Label{Number: 12, Witness: 1, Receipts: 1})+unfinished
	if err := errors.Join(s.Put(want[0], []byte("nine")), s.Put(want[1], nil), s.Put(gone, nil), os.WriteFile(torn, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	s.Delete(gone)
	if labels, err := s.labels(); err != nil || !slices.Equal(labels, want) {
		t.Errorf("the shelf has %v (%v)", labels, err)
	}
	if content, err := s.Get(want[0]); err != nil || string(content) != "nine" {
		t.Errorf("a bundle holds %q (%v)", content, err)
	}
	if content, err := s.Get(gone); err != nil || content != nil {
		t.Errorf("a deleted bundle holds %q (%v)", content, err)
	}
	if _, err := os.Stat(torn); err == nil {
		t.Error("an unfinished bundle is still there")
	}
}

// A receipt that waits long is written again, and its first record is then done with. The disk fails just then, and the client is closed.
func TestAFailingDiskLosesNoReceiptThatWasSynced(t *testing.T) {
	for name, beforeClose := range map[string]func(*dir){"at the close": func(*dir) {}, "in the background": (*dir).nextFile} {
		t.Run(name, func(t *testing.T) {
			path := t.TempDir()
			d, _ := reopen(t, path)
			first := spooler{d}.Keep([]byte("unconfirmed"))
			d.nextFile()
			d.settle()

			obstacle := d.spoolPath(d.number)
			if err := os.Mkdir(obstacle, 0o700); err != nil {
				t.Fatal(err)
			}
			spooler{d}.Keep([]byte("unconfirmed"))
			spooler{d}.Done(first)
			if beforeClose(d); d.close() == nil {
				t.Error("the close does not tell of the disk")
			}

			_ = os.Remove(obstacle) // if it is still there
			d, records := reopen(t, path)
			defer d.close()
			if !slices.Equal(records, []string{"unconfirmed"}) {
				t.Errorf("the next run has %q", records)
			}
		})
	}
}

// nextFile ends the current file, as a tick does once a second.
func (d *dir) nextFile() {
	d.opened = time.Time{}
	d.tick()
}
