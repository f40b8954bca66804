package archive

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quayside.example/ledgerwatch/internal/gateway/archive/parity"
)

// A receipt has one copy, so each of Pebble's files gets parity once it is finished. For tables and the files of receipts that is
// when Pebble closes them, and for its logs when the archive is closed. A file is repaired only after a read of it has failed.

func isTableOrBlob(name string) bool {
	return strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".blob")
}

func isLogOrManifest(name string) bool {
	return strings.HasSuffix(name, ".log") || strings.HasPrefix(name, "MANIFEST-") || strings.HasPrefix(name, "OPTIONS-")
}

// A repairer is the file system of an archive's folder.
type repairer struct {
	vfs.FS
	dir    string
	logger *slog.Logger

	mu      sync.Mutex // one repair at a time
	repairs atomic.Int64
	excused atomic.Int64 // the repairs before the last failure in the background

	searchedInVain atomic.Pointer[time.Time]
}

func (r *repairer) Unwrap() vfs.FS { return r.FS }

func (r *repairer) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := r.FS.Create(path, category)
	if err == nil && strings.HasPrefix(r.PathBase(path), "MANIFEST-") {
		return &manifestFile{File: file, in: r.FS, path: path}, nil
	}
	if err != nil || !isTableOrBlob(path) {
		return file, err
	}
	return &unfinishedFile{file, r.FS, path}, nil
}

func (r *repairer) Remove(path string) error {
	if err := parity.Remove(r.FS, path); err != nil {
		return err
	}
	return r.FS.Remove(path)
}

type unfinishedFile struct {
	vfs.File
	in   vfs.FS
	path string
}

func (f *unfinishedFile) Close() error {
	if err := f.File.Close(); err != nil {
		return err
	}
	return parity.Write(f.in, f.path)
}

// A manifestFile stays open, and every receipt depends on it. So it gets parity at each sync, from memory: its disk may be damaged by then.
type manifestFile struct {
	vfs.File
	in      vfs.FS
	path    string
	written []byte
}

func (f *manifestFile) Write(b []byte) (int, error) {
	f.written = append(f.written, b...)
	return f.File.Write(b)
}

func (f *manifestFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		return err
	}
	return parity.WriteOf(f.in, f.path, bytes.NewReader(f.written), int64(len(f.written)))
}

// paths returns those of some of the files in the folder.
func (r *repairer) paths(isWanted func(name string) bool) (paths []string, err error) {
	names, err := r.List(r.dir)
	for _, name := range names {
		if isWanted(name) {
			paths = append(paths, r.PathJoin(r.dir, name))
		}
	}
	return paths, err
}

// protect gives parity to those of some finished files that lack it, as after a crash or an older program. Pebble may delete them meanwhile.
func (r *repairer) protect(ctx context.Context, paths []string) (err error) {
	for _, path := range paths {
		if ctx.Err() != nil || parity.Has(r.FS, path) {
			continue
		}
		if failure := parity.Write(r.FS, path); !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, failure)
		}
	}
	return err
}

// finish follows the closing of the database. It also removes the parity of files that have gone.
func (r *repairer) finish() error {
	paths, err := r.paths(isLogOrManifest)
	err = errors.Join(err, r.protect(context.Background(), paths))
	names, failure := r.List(r.PathJoin(r.dir, parity.Folder))
	for _, name := range names {
		if _, gone := r.Stat(r.PathJoin(r.dir, name)); errors.Is(gone, fs.ErrNotExist) {
			err = errors.Join(err, parity.Remove(r.FS, r.PathJoin(r.dir, name)))
		}
	}
	return errors.Join(err, failure)
}

func (r *repairer) repair(path string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if blocks, err := parity.Repair(r.FS, path); err != nil {
		r.logger.Error("cannot repair a file of kept receipts", "file", path, "error", err)
	} else if blocks > 0 {
		r.repairs.Add(1)
		r.logger.Warn("has repaired a damaged file of kept receipts; check the disk", "file", path, "blocks", blocks)
	}
}

// repairAny goes through the files, the logs and manifests first, until it has repaired one. It is for errors that name no file.
func (r *repairer) repairAny() (hasRepaired bool) {
	small, _ := r.paths(isLogOrManifest) // the caller has an error to report already
	large, _ := r.paths(isTableOrBlob)
	slices.Sort(large)
	slices.Reverse(large)
	before := r.repairs.Load()
	return slices.ContainsFunc(append(small, large...), func(path string) bool {
		r.repair(path)
		return r.repairs.Load() != before
	})
}

// retry repeats a read for as long as its failures lead to repairs.
func (r *repairer) retry(read func() error) error {
	for {
		before := r.repairs.Load()
		err := catchFooter(read)
		if err == nil {
			return nil
		}
		if r.repairCause(err); r.repairs.Load() == before {
			return err
		}
	}
}

// blobInError finds the file of receipts that has a wrong checksum. Pebble tells its listener only of tables.
var blobInError = regexp.MustCompile(`pebble: file (\d+): block`)

// searchEvery is the pause after a search through all files that has repaired none.
const searchEvery = time.Hour

func (r *repairer) repairCause(err error) {
	if unread, ok := errors.AsType[*fs.PathError](err); ok {
		r.repair(unread.Path)
	} else if number := blobInError.FindStringSubmatch(err.Error()); number != nil {
		r.repair(r.PathJoin(r.dir, number[1]+".blob"))
	} else if last := r.searchedInVain.Load(); errors.Is(err, errFooter) && (last == nil || time.Since(*last) > searchEvery) && !r.repairAny() {
		r.searchedInVain.Store(new(time.Now()))
	}
}

// excuses reports whether a repair since the last failure in the background may have removed the cause of this one.
func (r *repairer) excuses(err error) bool {
	r.repairCause(err)
	repairs := r.repairs.Load()
	return r.excused.Swap(repairs) != repairs
}

var errFooter = errors.New("the end of a file of receipts is damaged")

// catchFooter turns into an error the panic with which Pebble 2.1 reports a file of receipts that it cannot open.
func catchFooter(read func() error) (err error) {
	defer func() {
		if p := recover(); p == "unknown metadata type: <nil>" {
			err = errFooter
		} else if p != nil {
			panic(p)
		}
	}()
	return read()
}
