package salvage

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const mirrorEvery = 2 * time.Second

// Mirror copies each new file to a second folder, until ctx ends. A file may be the last trace of its writes, and must outlive the server's disk.
// It needs a goroutine for which nothing waits, since the other folder may hang.
func (d Dir) Mirror(ctx context.Context, to Dir, logger *slog.Logger) {
	hasFailed := false
	for ticks := time.Tick(mirrorEvery); ; {
		err := d.CopyNew(to)
		if err != nil && !hasFailed {
			logger.Warn("cannot copy a salvage file to the archive, and will try again", "why", err)
		}
		hasFailed = err != nil
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

// CopyNew copies the files that another folder lacks, also those that are signed off. It looks each time, as a device may have been mounted there since.
func (d Dir) CopyNew(to Dir) error {
	names, err := d.names()
	for _, present := range names {
		name := strings.TrimSuffix(present, signedOff)
		if strings.HasSuffix(name, Extension) && !to.has(name) {
			err = errors.Join(err, to.Keep(name, d.copying(present)))
		}
	}
	return err
}

func (d Dir) has(name string) bool {
	_, err := os.Stat(filepath.Join(string(d), name))
	return err == nil
}

// CopyTo copies every file under its present name, so that one which is signed off stays so.
func (d Dir) CopyTo(to Dir) error {
	names, err := d.names()
	for _, name := range names {
		if err == nil && strings.HasSuffix(strings.TrimSuffix(name, signedOff), Extension) {
			err = to.Keep(name, d.copying(name))
		}
	}
	return err
}

func (d Dir) copying(name string) func(io.Writer) error {
	return func(w io.Writer) error {
		f, err := os.Open(filepath.Join(string(d), name))
		if err != nil {
			return err
		}
		_, err = io.Copy(w, f)
		return errors.Join(err, f.Close())
	}
}
