// Package backup copies the disk of a running server, as of one commit.
//
// The command that wants a copy listens on loopback, and leaves its address in the server's data directory.
// The server looks there every second, connects, and sends its rows. So a server opens no port for this,
// only somebody who can write its directory can ask, and a full backup disk cannot stop it.
package backup

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/durable"
	"quayside.example/ledgerwatch/internal/recovery/salvage"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/storage/store"
)

// The files that a copy has beside those of a data directory.
const (
	ManifestFile = "backup.json"
	CharterFile  = "charter.json"
)

const (
	requestFile = "backup-request"

	lookEvery = time.Second
	// patience is how long either side waits for the other.
	patience = time.Minute
	// answerWithin is how long a request waits for the server to connect.
	answerWithin = 10 * time.Second

	// chunkBytes is about how much is sent, and then synced, at a time.
	chunkBytes = 4 << 20
)

type request struct {
	Address netip.AddrPort
	Secret  string
}

// A header comes first, and then chunks, of which only the last has no rows.
type header struct {
	Secret      string
	Server      string
	Time        time.Time
	Charter     []byte
	Unreceipted []charter.Shard
}

type chunk struct{ Keys, Values [][]byte }

// Run is [server.Run] for a server that can be backed up, and that refuses to start from a damaged copy.
func Run(ctx context.Context, cfg server.Config) error {
	if err := BeginUse(cfg.Dir); err != nil {
		return err
	}
	cfg.Beside = func(ctx context.Context, take func() (server.Snapshot, bool)) {
		serve(ctx, cfg.Dir, cfg.Charter.Owner(cfg.Key).Name, take, cmp.Or(cfg.Logger, slog.Default()))
	}
	return server.Run(ctx, cfg)
}

// serve answers the requests that appear in a server's data directory, until ctx ends. take returns a
// snapshot, or false if the server is stopping.
func serve(ctx context.Context, dir, name string, take func() (server.Snapshot, bool), logger *slog.Logger) {
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	for path := filepath.Join(dir, requestFile); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		var r request
		if file, err := os.ReadFile(path); err != nil || json.Unmarshal(file, &r) != nil || os.Remove(path) != nil {
			continue
		}
		if err := send(ctx, r, dir, name, take); err != nil {
			logger.Warn("a backup has failed", "why", err)
		}
	}
}

func send(ctx context.Context, r request, dir, name string, take func() (server.Snapshot, bool)) error {
	if !r.Address.Addr().IsLoopback() {
		return fmt.Errorf("%s is not on this machine", r.Address)
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", r.Address.String())
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	asked := time.Now().UTC()
	snapshot, ok := take()
	if !ok {
		return errors.New("the server is stopping")
	}
	defer snapshot.View.Close()
	encoder := gob.NewEncoder(conn)
	freeBefore, _ := disk.Space(dir)
	write := func(v any) error {
		if free, size := disk.Space(dir); free < min(disk.EnoughFree(size), freeBefore/2) {
			return errors.New("the server's disk is filling up with the files that the backup keeps: free some space, or copy faster")
		}
		return errors.Join(conn.SetWriteDeadline(time.Now().Add(patience)), encoder.Encode(v))
	}
	if err := write(header{r.Secret, name, asked, snapshot.Charter.File(), snapshot.Unreceipted}); err != nil {
		return err
	}
	return sendRows(snapshot.View, write)
}

func sendRows(view disk.View, write func(any) error) error {
	var next chunk
	var size int
	var failed error
	err := view.Scan([]byte{0}, []byte{0xff}, func(key, value []byte) bool {
		next.Keys, next.Values = append(next.Keys, slices.Clone(key)), append(next.Values, slices.Clone(value))
		if size += len(key) + len(value); size >= chunkBytes {
			failed, next, size = write(next), chunk{}, 0
		}
		return failed == nil
	})
	if err = errors.Join(err, failed); err == nil && len(next.Keys) > 0 {
		err = write(next)
	}
	if err != nil {
		return err
	}
	return write(chunk{})
}

// Take copies the disk of the server that runs in a data directory to a new directory, at up to so many bytes a second.
// That directory appears only when the copy is whole and synced. It is a data directory for the same server, and is marked as old.
func Take(ctx context.Context, dataDir, to string, bytesPerSecond int) (*Manifest, error) {
	return create(to, func(dir string, m *Manifest) error {
		conn, secret, err := ask(ctx, dataDir)
		if err != nil {
			return err
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
		decoder := gob.NewDecoder(bufio.NewReader(conn))
		read := func(v any) error {
			if err := errors.Join(conn.SetReadDeadline(time.Now().Add(patience)), decoder.Decode(v)); err != nil {
				return fmt.Errorf("the server stopped sending (%w): see its log, and try again", err)
			}
			return nil
		}
		var h header
		if err := read(&h); err != nil {
			return err
		} else if h.Secret != secret {
			return errors.New("something other than the server has connected: try again")
		}
		m.Server, m.Time, m.Unreceipted = h.Server, h.Time, h.Unreceipted
		if err := fillDisk(dir, m, func(d disk.Disk) error { return receiveRows(d, read, bytesPerSecond) }); err != nil {
			return err
		}
		// A server syncs a salvage file before it drops the writes. So each is in the rows that have come, or in a file by now.
		if err := salvage.Dir(filepath.Join(dataDir, salvage.FolderName)).CopyTo(salvage.Dir(filepath.Join(dir, salvage.FolderName))); err != nil {
			return fmt.Errorf("cannot copy the salvage files: %w", err)
		}
		c, err := charter.Parse(h.Charter)
		if err != nil {
			return err
		}
		return m.finishCopy(dir, c)
	})
}

// finishCopy adds what a copy has beside its disk.
func (m *Manifest) finishCopy(dir string, c *charter.Charter) (err error) {
	if err := store.LabelRules(dir, c.Rules()); err != nil { // or an older program would change the copy before it refused it
		return err
	}
	if err := errors.Join(durable.WriteFile(filepath.Join(dir, copyFile), nil, 0o600), store.LabelCopy(dir, true)); err != nil {
		return err
	}
	// The charter is not listed: it has signatures of its own, and an operator may amend it.
	if m.Files, err = listFiles(dir); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, CharterFile), c.File(), 0o600)
}

// Describe is like [Take] for a server that is stopped, but writes only the manifest.
// That is dated by when the server stopped, which is what shows how far the union's time was ahead: see [Manifest.lead].
func Describe(dataDir, to string) (*Manifest, error) {
	if err := BeginUse(dataDir); err != nil {
		return nil, err
	}
	stoppedAt, keepDate := disk.LastWritten(dataDir)
	defer keepDate()
	return create(to, func(_ string, m *Manifest) error {
		return server.WithOffline(dataDir, func(o *server.Offline) error {
			m.Server, m.Time, m.Kept = fmt.Sprint("member ", o.Server), stoppedAt.UTC(), true
			return m.describe(o)
		})
	})
}

// create makes a directory with a manifest, both of which fill completes.
func create(to string, fill func(dir string, m *Manifest) error) (*Manifest, error) {
	to = filepath.Clean(to)
	if _, err := os.Lstat(to); err == nil {
		return nil, fmt.Errorf("%s is there already: name a new directory for the copy", to)
	}
	partial, err := os.MkdirTemp(filepath.Dir(to), filepath.Base(to)+".partial-")
	if err != nil {
		return nil, fmt.Errorf("cannot make the copy's directory: %w", err)
	}
	defer os.RemoveAll(partial)
	m := new(Manifest)
	if err := fill(partial, m); err != nil {
		return nil, err
	}
	manifest, _ := json.Marshal(m) // it holds nothing that JSON cannot
	if err := os.WriteFile(filepath.Join(partial, ManifestFile), manifest, 0o600); err != nil {
		return nil, err
	}
	if err := syncTree(partial); err != nil { // a disk leaves some files unsynced, and the manifest has the hash of each
		return nil, err
	}
	return m, durable.Rename(partial, to)
}

// ask leaves a request in a data directory, and returns the connection that the server then makes.
func ask(ctx context.Context, dataDir string) (conn net.Conn, secret string, err error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, "", err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	r, path := request{listener.Addr().(*net.TCPAddr).AddrPort(), rand.Text()}, filepath.Join(dataDir, requestFile)
	file, _ := json.Marshal(r)
	if err := os.WriteFile(path, file, 0o600); err != nil {
		return nil, "", fmt.Errorf("cannot ask the server for a copy (%w): check --data, and run this as the server's user", err)
	}
	if err = listener.SetDeadline(time.Now().Add(answerWithin)); err == nil {
		conn, err = listener.Accept()
	}
	if err != nil {
		_ = os.Remove(path) // if it stays, a server finds nobody listening
		return nil, "", fmt.Errorf("no server in %s has answered: it must run on this machine as this user, and send no other copy just now", dataDir)
	}
	return conn, r.Secret, nil
}

// fillDisk makes a copy's disk, has fill write it, and describes it.
func fillDisk(dir string, m *Manifest, fill func(disk.Disk) error) (err error) {
	if err := store.ClaimFolder(dir); err != nil {
		return err
	}
	d, err := disk.Open(dir, disk.Options{Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.Close()) }()
	if err := fill(d); err != nil {
		return err
	}
	return server.WithOfflineDisk(d, func(o *server.Offline) error {
		defer o.MarkOld() // an old disk shows no tails
		return m.describe(o)
	})
}

func receiveRows(d disk.Disk, read func(any) error, bytesPerSecond int) error {
	for due := time.Now(); ; time.Sleep(time.Until(due)) {
		var next chunk
		if err := read(&next); err != nil || len(next.Keys) == 0 {
			return err
		}
		for i, key := range next.Keys {
			d.Set(key, next.Values[i])
		}
		synced, err := d.Commit()
		if err == nil {
			err = synced()
		}
		if err != nil {
			return err
		}
		due = due.Add(chunkBytes * time.Second / time.Duration(bytesPerSecond))
	}
}
