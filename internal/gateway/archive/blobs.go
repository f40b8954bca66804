package archive

import (
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// mostChecked bounds the bytes of receipts that a start reads, since an archive can have terabytes. The scrubber reads the rest.
const mostChecked = 256 << 20

// checkBlobs looks at the files that have the receipts themselves, which Pebble opens only when one is asked for.
// It finds any that is missing or cut short, and reads the newest day's receipts first.
func checkBlobs(db *pebble.DB, fs vfs.FS, dir string) (err error) {
	names, err := fs.List(dir)
	if err != nil {
		return err
	}
	lacking := int64(db.Metrics().BlobFiles.LiveSize)
	for _, name := range names {
		if info, err := fs.Stat(fs.PathJoin(dir, name)); err == nil && strings.HasSuffix(name, ".blob") {
			lacking -= info.Size()
		}
	}
	if lacking > 0 {
		return fmt.Errorf("their files lack %d bytes", lacking)
	}
	rows, err := db.NewIter(nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, rows.Close()) }()
	for read, isValid := 0, rows.Last(); isValid && read < mostChecked; isValid = rows.Prev() {
		value, err := rows.ValueAndErr()
		if err != nil {
			return err
		}
		read += len(value)
	}
	return nil
}
