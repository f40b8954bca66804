// Package disk is an ordered map with atomic, durable batches, on files (filedisk.go) or in memory (memory.go).
//
// Everything that a server did in a moment is one batch with one sync. One goroutine owns the [Disk]; others read a [View].
//
// Some kinds of row, whose keys end in a number that counts up, are bulk rows (pages.go). Their bytes are written once,
// to the log or its annex (annex.go), and stay there until they are deleted or their file is collected. Whoever remembers
// where reads them without the index (hint.go). All other rows are also copied into that index.
package disk

// A Reader reads keys and values.
type Reader interface {
	// Get returns a key's value, which is then the caller's. It is nil if the
	// key is absent, and empty but not nil if the value is empty.
	Get(key []byte) ([]byte, error)
	// Scan calls each for the keys in [lo, hi), ascending, until it returns
	// false. Its arguments are valid only during the call. It may write to the
	// Disk; the scan does not see those writes.
	Scan(lo, hi []byte, each func(key, value []byte) bool) error
}

// A View is a Disk as of one commit. Another goroutine may use it.
type View interface {
	Reader
	Close()
}

// A Disk is an ordered map with atomic, durable batches. Its reads see the
// writes that are not committed yet, and its writes copy their arguments. A key is not
// empty, does not begin with 0xff, and is no longer than bulkLength allows.
type Disk interface {
	Reader
	Set(key, value []byte)
	// Put is Set for a bulk row. It returns where that will be.
	Put(k BulkKey, value []byte, life Life) Hint
	Delete(key []byte)
	// DeleteRange deletes the keys in [lo, hi).
	DeleteRange(lo, hi []byte)
	// Pending returns about how many bytes have been written since the last Commit, which refuses a gigabyte.
	Pending() int
	// Commit applies the pending writes as one batch, without waiting. The
	// batch is durable when synced returns nil. Call each synced once, in order
	// of commit, from any goroutine. After an error from either, the server must
	// stop. With nothing pending there is no I/O.
	Commit() (synced func() error, err error)
	// Tend must be called at least every few seconds, so that a disk without commits frees its garbage too.
	// It returns any failure that was met in the background, after which the server must stop.
	Tend() error
	// View returns all that is committed so far, synced or not.
	View() View
	// Older is a View that costs next to nothing, but may lack the writes from any moment after the last call of View.
	Older() View
	// ReadsWait reports whether reads have lately had to wait for the device.
	ReadsWait() bool
	// IsBehind reports whether writes come faster than the index takes them. If that goes on, syncs will wait.
	IsBehind() bool
	// Close drops the pending writes. Views must be closed, and every synced
	// that was called must have returned.
	Close() error
}

// ReadOnly returns a Disk of which only Get and Scan may be called.
func ReadOnly(r Reader) Disk { return readOnly{Reader: r} }

type readOnly struct {
	Reader
	noDisk
}

// noDisk puts the methods of a Disk one level below those of the Reader beside it.
type noDisk struct{ Disk }

// CommitAndSync commits a batch, and waits until it is durable.
func CommitAndSync(disk Disk) error {
	synced, err := disk.Commit()
	if err != nil {
		return err
	}
	return synced()
}

func nothingToSync() error { return nil }

// owned copies a value and keeps an empty one apart from an absent one.
func owned(value []byte) []byte { return append([]byte{}, value...) }

// EachIn is Scan for a function that can fail.
func EachIn(r Reader, lo, hi []byte, visit func(key, value []byte) error) error {
	var failed error
	err := r.Scan(lo, hi, func(key, value []byte) bool {
		failed = visit(key, value)
		return failed == nil
	})
	if err != nil {
		return err
	}
	return failed
}

// Each calls visit for every row of one kind, in order, until it fails.
func Each(r Reader, kind byte, visit func(key, value []byte) error) error {
	return EachIn(r, []byte{kind}, []byte{kind + 1}, visit)
}
