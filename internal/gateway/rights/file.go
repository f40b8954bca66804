package rights

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync/atomic"
	"time"
)

// reloadEvery is how often the file is read.
const reloadEvery = time.Second

// A File is the newest policy that a file has held. The nil File is no policy.
type File struct {
	path   string
	policy atomic.Pointer[Policy]
	fault  atomic.Pointer[string] // why the file cannot be used now

	text []byte // from which the policy was made
}

// Open reads a policy, which must be good.
func Open(path string) (*File, error) {
	f := &File{path: path}
	if _, err := f.load(); err != nil {
		return nil, err
	}
	return f, nil
}

// Of returns a caller's rights at present.
func (f *File) Of(name string) *Caller {
	if f == nil {
		return nil
	}
	return f.policy.Load().Of(name)
}

// Fault says why the policy in force is not the one in the file, if it is not.
func (f *File) Fault() string {
	if f == nil || f.fault.Load() == nil {
		return ""
	}
	return *f.fault.Load()
}

// Follow takes each good change of the file, until ctx ends. If the disk hangs, only this waits.
func (f *File) Follow(ctx context.Context, logger *slog.Logger) {
	for ticks := time.Tick(reloadEvery); f != nil; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		hasChanged, err := f.load()
		fault := ""
		if err != nil {
			fault = fmt.Sprint("the last good policy stays in force, as its file cannot be used: ", err)
		}
		if fault != "" && fault != f.Fault() {
			logger.Warn(fault)
		} else if hasChanged {
			logger.Info("the policy has changed", "callers", len(*f.policy.Load()))
		}
		f.fault.Store(&fault)
	}
}

func (f *File) load() (hasChanged bool, err error) {
	text, err := readBounded(f.path)
	if err != nil || f.policy.Load() != nil && bytes.Equal(text, f.text) {
		return false, err
	}
	p, err := Parse(text)
	if err != nil {
		return false, fmt.Errorf("%s: %w", f.path, err)
	}
	f.text = text
	f.policy.Store(&p)
	return true, nil
}

func readBounded(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read the policy: %w", err)
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, MaxFile+1))
	if len(text) > MaxFile {
		return nil, fmt.Errorf("%s: a policy may have %d MiB", path, MaxFile>>20)
	}
	return text, err
}
