package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// trimEvery is how often each server's files are brought back within [Config.FileCacheMiB].
const trimEvery = 100 * time.Millisecond

// limitFileCache has the kernel forget the servers' files as it would on machines with little memory, until stop is called.
func (b *Bench) limitFileCache(ctx context.Context) (stop func() error) {
	if b.FileCacheMiB == 0 {
		return func() error { return nil }
	}
	ctx, cancel := context.WithCancel(ctx)
	manifest, err := b.dir.ReadManifest()
	errs := make([]error, len(manifest.Servers))
	var trimming sync.WaitGroup
	for i, server := range manifest.Servers {
		t := trimmer{dir: server.Data, limit: int64(b.FileCacheMiB) << 20}
		errs[i] = t.trim()
		trimming.Go(func() {
			for errs[i] == nil && sleepUntil(ctx, time.Now().Add(trimEvery)) {
				errs[i] = t.trim()
			}
		})
	}
	return func() error {
		cancel()
		trimming.Wait()
		return errors.Join(append(errs, err)...)
	}
}

// A trimmer drops the files of a directory from the kernel's cache, in turn. The kernel itself would keep what is used most, so this is harsher.
type trimmer struct {
	dir   string
	limit int64
	last  string // the file that was dropped last
}

func (t *trimmer) trim() error {
	entries, _ := os.ReadDir(t.dir) // the disk may have been wiped
	var paths []string
	for _, e := range entries {
		if e.Type().IsRegular() {
			paths = append(paths, filepath.Join(t.dir, e.Name()))
		}
	}
	// Those that were dropped most recently stay, as far as they fit.
	next, found := slices.BinarySearch(paths, t.last)
	if found {
		next++
	}
	room, hasDropped := t.limit, false
	for _, path := range slices.Backward(slices.Concat(paths[next:], paths[:next])) {
		cached, err := keepCached(path, room)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("cannot limit the cache of files, which needs Linux 6.5: %w", err)
		}
		if room -= cached; room < 0 && !hasDropped {
			t.last, hasDropped = path, true
		}
	}
	return nil
}
