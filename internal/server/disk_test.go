package server

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

// onFiles restarts the leader on a real Disk, and returns a way to close that.
func (u *union) onFiles(dir string, fs vfs.FS, seed uint64) (stop func()) {
	disk, err := storage.OpenDisk(dir, storage.Options{FS: fs, Logger: slog.New(slog.DiscardHandler)})
	u.must(err)
	u.start(u.seats[0], disk, seed)
	u.await(promised, "seat 0 leads again", func() bool { return u.view(0).Lead == 0 && u.view(0).Commit == u.view(1).Commit })
	return func() { u.must(disk.Close()) }
}

// runToFailure has the leader serve a read, and returns the error that stops it.
// It demands that the leader then seals nothing more.
func (u *union) runToFailure(key string) (err error) {
	n := u.node(0)
	delete(u.nodes, u.seats[0])
	ask := &frame.Requests{Calls: []frame.Call{{Request: replica.Request{Op: replica.Get, Client: u.client, Key: []byte(key), Nonce: 1}}}}
	n.Handle(transport.Peer{Member: u.client, Conn: 1}, ask)
	for range 10 {
		var batch Batch
		if batch, err = n.Seal(); err == nil {
			err = batch.Synced()
		}
		if err != nil {
			break
		}
		u.nodes[u.seats[0]] = n
		u.send(u.seats[0], batch.Frames)
		for _, id := range u.seats[1:] {
			for u.nodes[id].Audit() {
			}
			answer, err := u.nodes[id].Seal()
			u.must(errors.Join(err, answer.Synced()))
			u.send(id, answer.Frames)
		}
		delete(u.nodes, u.seats[0])
	}
	n.Handle(transport.Peer{Member: u.client, Conn: 1}, ask)
	if batch, again := n.Seal(); err == nil || again == nil || len(batch.Frames) > 0 {
		u.t.Fatalf("after the error %v, a seal gave %d frames and the error %v", err, len(batch.Frames), again)
	}
	return err
}

func TestFullDiskOrFailedSyncStopsSigning(t *testing.T) {
	t.Parallel()
	for kind, cause := range map[errorfs.OpKind]error{errorfs.OpFileWriteAt: syscall.ENOSPC, errorfs.OpFileSyncData: syscall.EIO} {
		t.Run(cause.Error(), func(t *testing.T) {
			u, fs := bootUnion(t, longRetention, firstSeeds), vfs.NewCrashableMem()
			var failing atomic.Bool
			stop := u.onFiles("data", errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == kind && failing.Swap(false) {
					return cause
				}
				return nil
			})), 2)
			u.put(theKey, truth)
			failing.Store(true)
			if err := u.runToFailure(theKey); !errors.Is(err, cause) || !strings.Contains(err.Error(), "check the disk and its free space") {
				t.Fatalf("it stopped with: %v", err)
			}
			left := fs.CrashClone(vfs.CrashCloneCfg{})
			stop()
			defer u.onFiles("data", left, 3)()
			u.expectHealth()
		})
	}
}

func TestDamagedValueIsNotServed(t *testing.T) {
	t.Parallel()
	const key, value = "rotting", "a value that will rot on the disk"
	u, dir := bootUnion(t, longRetention, firstSeeds), t.TempDir()
	defer u.onFiles(dir, nil, 2)()
	u.put(theKey, truth)
	u.put(key, value)
	name := filepath.Join(dir, "00000002.batches")
	log, err := os.ReadFile(name)
	u.must(err)
	u.must(os.WriteFile(name, bytes.ReplaceAll(log, []byte(value), bytes.ToUpper([]byte(value))), 0o600))
	if err := u.runToFailure(key); !errors.Is(err, storage.ErrDamaged) {
		t.Fatalf("it stopped with: %v", err)
	}
	u.start(u.seats[0], storage.NewMemory(), 3) // as docs/operations.md says
	u.expectHealth()
}
