package server

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/replica"
)

// A farewell says that a disk lacks nothing. But every copy of that disk says so too, however old it has become,
// and a rogue that it names could serve stale reads with it. So a farewell counts only with a token: the
// incarnation that said it, in a file that is not on the disk, and that the next start deletes.
//
// The stamp that shows a disk to be current (forgetting.go) is in a second file there, and the number of the last synced batch in a third.
//
// Attack: a server runs once without keeping those files up to date. Its disk later goes back to an image from before that run, and they vouch for it.
//
// Defence: a server does not start unless it can keep them, and has deleted those in the directory that its disk last ran with, if that is another.
//
// Limit: files that were out of its sight for a run, and come back together with the old disk, still count.

// lastRunDirFile is in the data directory, and names the run directory of the last start.
const lastRunDirFile = "run-dir"

// DefaultRunDir returns a directory for the token that is in memory, if the system has one, and so in no image of its disks.
func DefaultRunDir() string {
	if dirs := filepath.SplitList(os.Getenv("RUNTIME_DIRECTORY")); len(dirs) > 0 { // systemd's
		return dirs[0]
	}
	parent := "/dev/shm"
	if _, err := os.Stat(parent); err != nil {
		parent = os.TempDir()
	}
	return filepath.Join(parent, fmt.Sprint("ledgerwatch-", os.Getuid()))
}

// useToken takes the token of the last stop, and has a Node leave that of the next. Call release once the Node has stopped.
func (cfg *Config) useToken(node *NodeConfig) (release func(), err error) {
	if cfg.RunDir == "" {
		return func() {}, cfg.switchRunDir("")
	}
	unusable := func(err error) error {
		return fmt.Errorf("cannot use --run-dir: empty %s and make it this user's alone, or name another directory in memory: %w", cfg.RunDir, err)
	}
	warn := func(err error) {
		cfg.Logger.Warn("after any stop this server will need join grants from both peers, and will confirm nothing until its arbiters answer: mend --run-dir", "why", err)
	}
	if err := checkRunDir(cfg.RunDir, cfg.Dir); err != nil {
		return nil, unusable(err)
	}
	if err := cfg.switchRunDir(realPath(cfg.RunDir)); err != nil {
		return nil, err
	}
	path := cfg.tokenPath(cfg.RunDir)
	token, err := takeFile(path)
	if err != nil {
		return nil, unusable(err)
	}
	if release, err = useBatchNote(node, path+".synced", warn); err != nil {
		return nil, unusable(err)
	}
	write := func(path string, content []byte) {
		err := checkRunDir(cfg.RunDir, cfg.Dir) // it may have been cleaned away since
		if err == nil {
			err = os.WriteFile(path, content, 0o600)
		}
		if err != nil {
			warn(err)
		}
	}
	stamp, _ := os.ReadFile(path + ".stamp") // without it the server asks its arbiters
	node.HasStamp = func(onDisk []byte) bool { return bytes.Equal(stamp, onDisk) }
	node.NoteStamp = func(next []byte) error {
		if err := removeOutdated(path + ".stamp"); err != nil { // it must not outlive this batch
			return err
		}
		write(path+".stamp", next)
		return nil
	}
	node.StoppedHere = func(last chain.Incarnation) bool { return bytes.Equal(token, last[:]) }
	node.NoteStop = func(this chain.Incarnation) { write(path, this[:]) }
	return release, nil
}

func (cfg *Config) tokenPath(runDir string) string {
	return filepath.Join(runDir, fmt.Sprintf("%s-%.16s", cfg.Charter.Union().Short(), cfg.Key.Public()))
}

// switchRunDir notes this start's run directory. If the last start had another, it first deletes the token and the stamp there.
// The note needs no sync, since a machine that loses it loses its run directories too.
func (cfg *Config) switchRunDir(next string) error {
	note := filepath.Join(cfg.Dir, lastRunDirFile)
	last, err := os.ReadFile(note)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("cannot tell the last --run-dir: %w", err)
	}
	if string(last) == next {
		return nil
	}
	if len(last) > 0 {
		path := cfg.tokenPath(string(last))
		if err := errors.Join(ensureAbsent(path), ensureAbsent(path+".stamp")); err != nil {
			return fmt.Errorf("the last --run-dir may hold a stamp that would vouch for an old disk: delete %s, or empty it and delete %s: %w", last, note, err)
		}
	}
	if err := os.WriteFile(note, []byte(next), 0o600); err != nil {
		return fmt.Errorf("cannot note --run-dir in the data directory: %w", err)
	}
	return nil
}

// ensureAbsent deletes a file. It looks first, as a read-only file system refuses to delete even one that is not there.
func ensureAbsent(path string) error {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return os.Remove(path)
}

// useBatchNote has a Node keep the number of its last synced batch in a file. Without that number any disk may have gone back.
func useBatchNote(node *NodeConfig, path string, warn func(error)) (release func(), err error) {
	noted, _ := os.ReadFile(path)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	var number [8]byte
	removed := false
	node.SyncedPast = func(batch uint64) bool { return len(noted) != len(number) || binary.BigEndian.Uint64(noted) > batch }
	node.NoteSynced = func(batch uint64) error {
		binary.BigEndian.PutUint64(number[:], batch)
		if _, err := file.WriteAt(number[:], 0); err != nil && !removed {
			warn(err)
			removed = true
			return removeOutdated(path)
		}
		return nil
	}
	return func() { _ = file.Close() }, nil
}

// removeOutdated deletes a file that would vouch for an old image of the disk.
func removeOutdated(path string) error {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("mend --run-dir: %w", err)
	}
	return nil
}

// checkRunDir makes the directory if need be. It refuses one that another user could plant a token in, or that is copied with the data.
func checkRunDir(dir, dataDir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	info, err := os.Stat(dir)
	if err != nil {
		return err
	}
	if !private(info) {
		return fmt.Errorf("another user can write to %s", dir)
	}
	if inside, err := filepath.Rel(realPath(dataDir), realPath(dir)); err == nil && filepath.IsLocal(inside) {
		return fmt.Errorf("%s is inside the data directory", dir)
	}
	return nil
}

// realPath returns a path from the root and through no link, or "" if there is none.
func realPath(path string) string {
	path, _ = filepath.Abs(path)
	path, _ = filepath.EvalSymlinks(path)
	return path
}

// takeFile reads a file and deletes it. One that is absent is empty.
func takeFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return content, errors.Join(err, os.Remove(path))
}

// hasStaleFarewell reports whether the log, as recovered, ends in a farewell for which this machine has no token.
func (s *shard) hasStaleFarewell() bool {
	saidFarewell := s.replica.View().Farewell != replica.NoSeat
	return saidFarewell && (s.n.StoppedHere == nil || !s.n.StoppedHere(s.replica.Stream().Incarnation))
}
