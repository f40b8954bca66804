// Package backup copies the disk of a running server, as of one commit.
//
// The command that wants a copy listens on loopback, and leaves its address in the server's data directory.
// The server looks there every second, connects, and sends its rows. So a server opens no port for this,
// only somebody who can write its directory can ask, and a full backup disk cannot stop it.
package backup

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/durable"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/keys"
)

// The files that a copy has beside those of a data directory.
const (
	ManifestFile = "backup.json"
	CharterFile  = "charter.json"
)

const (
	requestFile = "backup-request"
	// describedFile is in a data directory from when it is described until its server next starts.
	describedFile = "described-for-restore"

	lookEvery = time.Second
	// patience is how long either side waits for the other.
	patience = time.Minute
	// answerWithin is how long a request waits for the server to connect.
	answerWithin = 10 * time.Second

	// chunkBytes is about how much is sent, and then synced, at a time.
	chunkBytes = 4 << 20
)

// A Manifest says what a copy holds. It is the server's own word, and nothing secret.
// It is signed, so that one firm cannot pass for two.
type Manifest struct {
	Union  string    `json:"union"`
	Server string    `json:"server"`
	Time   time.Time `json:"time"` // by the server's clock; the copy has all that it had by then
	Rules  int       `json:"rules"`
	Shards []Shard   `json:"shards"` // in which its replica was taking part, or which it has left and still has
	// Kept says that there is no copy: the server's operator has said that its disk is sound, and that it will keep that.
	Kept      bool   `json:"kept,omitempty"`
	Signature []byte `json:"signature"`
	// Files show whether the copy has been damaged. They are written after the server has signed, and so are not its word.
	Files []File `json:"files,omitempty"`
}

// A Shard is one replica in a copy.
type Shard struct {
	Shard  charter.Shard             `json:"shard"`
	Roster uint64                    `json:"roster"`
	Seats  [charter.Seats]charter.ID `json:"seats"`
	// Leaderless says that the replica had no leader, so its seat may have moved without its knowing.
	// One that knows it has, and keeps its records, is listed so too, under the last roster in which its log took part.
	Leaderless bool `json:"leaderless,omitempty"`
	// Behind says that the replica was still catching up. It is listed under the last roster in which its log took part.
	Behind bool `json:"behind,omitempty"`
}

// A Snapshot is a server's disk as of one commit. Whoever receives it closes the view.
type Snapshot struct {
	View    storage.View
	Charter *charter.Charter
	Shards  []Shard
	// Unjoined are replicas that wait for join grants, or have yet to catch up. Only the server's operator can know that their logs are not old.
	Unjoined []Shard
	Key      *keys.Private // signs the manifest, if set
}

type request struct {
	Address netip.AddrPort
	Secret  string
	Kept    bool // so only the header is wanted
}

// A header comes first, and then chunks, of which only the last has no rows.
type header struct {
	Secret   string
	Manifest Manifest
	Charter  []byte
}

type chunk struct{ Keys, Values [][]byte }

// Serve answers the requests that appear in a server's data directory, until ctx ends. take returns a
// snapshot, or false if the server is stopping.
func Serve(ctx context.Context, dir, server string, take func() (Snapshot, bool), logger *slog.Logger) {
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
		if err := send(ctx, r, server, take); err != nil {
			logger.Warn("a backup has failed", "why", err)
		}
	}
}

func send(ctx context.Context, r request, server string, take func() (Snapshot, bool)) error {
	if !r.Address.Addr().IsLoopback() {
		return fmt.Errorf("%s is not on this machine", r.Address)
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", r.Address.String())
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	manifest := Manifest{Server: server, Time: time.Now().UTC(), Kept: r.Kept}
	snapshot, ok := take()
	if !ok {
		return errors.New("the server is stopping")
	}
	defer snapshot.View.Close()
	manifest.Union, manifest.Rules, manifest.Shards = snapshot.Charter.Union().String(), snapshot.Charter.Rules(), snapshot.Shards
	if manifest.Kept {
		manifest.Shards = slices.Concat(snapshot.Shards, snapshot.Unjoined)
	}
	if snapshot.Key != nil {
		manifest.Sign(snapshot.Charter, snapshot.Key)
	}
	encoder := gob.NewEncoder(conn)
	write := func(v any) error {
		return errors.Join(conn.SetWriteDeadline(time.Now().Add(patience)), encoder.Encode(v))
	}
	if err := write(header{r.Secret, manifest, snapshot.Charter.File()}); err != nil || r.Kept {
		return err
	}
	return sendRows(snapshot.View, write)
}

func sendRows(view storage.View, write func(any) error) error {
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
// That directory appears only when the copy is whole and synced. It is a data directory for the same server.
func Take(ctx context.Context, dataDir, to string, bytesPerSecond int) (*Manifest, error) {
	return receive(ctx, dataDir, to, func(dir string, h *header, read func(any) error) error {
		if err := receiveRows(dir, read, bytesPerSecond); err != nil {
			return err
		}
		return storage.WriteRulesLabel(dir, h.Manifest.Rules)
	})
}

// Describe is like [Take], but copies no rows. It is for a restore in which the server keeps its disk.
func Describe(ctx context.Context, dataDir, to string) (*Manifest, error) {
	m, err := receive(ctx, dataDir, to, nil)
	if err != nil {
		return nil, err
	}
	return m, MarkDescribed(dataDir)
}

// MarkDescribed lets the next start in a data directory take an unpublished restore.
func MarkDescribed(dataDir string) error {
	return durable.WriteFile(filepath.Join(dataDir, describedFile), nil, 0o600)
}

// IsDescribed reports whether a data directory has been described since [ForgetDescription].
func IsDescribed(dataDir string) bool { return exists(dataDir, describedFile) }

// ForgetDescription is called when a server has started, with the restore or without.
func ForgetDescription(dataDir string) error {
	if !IsDescribed(dataDir) {
		return nil
	}
	return durable.Remove(filepath.Join(dataDir, describedFile))
}

// receive makes a directory with a server's manifest and charter, and has fill add the rows unless that is nil.
func receive(ctx context.Context, dataDir, to string, fill func(dir string, h *header, read func(any) error) error) (*Manifest, error) {
	to = filepath.Clean(to)
	if _, err := os.Lstat(to); !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is there already: name a new directory for the copy", to)
	}
	conn, secret, err := ask(ctx, dataDir, fill == nil)
	if err != nil {
		return nil, err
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
		return nil, err
	} else if h.Secret != secret {
		return nil, errors.New("something other than the server has connected: try again")
	}
	partial, err := os.MkdirTemp(filepath.Dir(to), filepath.Base(to)+".partial-")
	if err != nil {
		return nil, fmt.Errorf("cannot make the copy's directory: %w", err)
	}
	defer os.RemoveAll(partial)
	if fill != nil {
		if err := fill(partial, &h, read); err != nil {
			return nil, err
		}
	}
	// The charter is not listed: it has signatures of its own, and a restore replaces it.
	if h.Manifest.Files, err = listFiles(partial); err != nil {
		return nil, err
	}
	manifest, _ := json.Marshal(h.Manifest)
	err = errors.Join(
		durable.WriteFile(filepath.Join(partial, ManifestFile), manifest, 0o600),
		durable.WriteFile(filepath.Join(partial, CharterFile), h.Charter, 0o600),
	)
	if err == nil {
		err = durable.Rename(partial, to)
	}
	return &h.Manifest, err
}

// ask leaves a request in a data directory, and returns the connection that the server then makes.
func ask(ctx context.Context, dataDir string, kept bool) (conn net.Conn, secret string, err error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, "", err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	r, path := request{listener.Addr().(*net.TCPAddr).AddrPort(), rand.Text(), kept}, filepath.Join(dataDir, requestFile)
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

func receiveRows(dir string, read func(any) error, bytesPerSecond int) (err error) {
	disk, err := storage.OpenDisk(dir, storage.Options{Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disk.Close()) }()
	for due := time.Now(); ; time.Sleep(time.Until(due)) {
		var next chunk
		if err := read(&next); err != nil {
			return err
		} else if len(next.Keys) == 0 {
			return storage.MarkBackup(disk)
		}
		for i, key := range next.Keys {
			disk.Set(key, next.Values[i])
		}
		if err := storage.CommitAndSync(disk); err != nil {
			return err
		}
		due = due.Add(chunkBytes * time.Second / time.Duration(bytesPerSecond))
	}
}
