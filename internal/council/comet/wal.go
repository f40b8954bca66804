package comet

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"reflect"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/types"

	"quayside.example/ledgerwatch/internal/durable"
)

// mendWAL makes sure that the library will replay its write-ahead log from the end of the last decided
// height, and so recall its votes and its lock. It reports whether the log still had that end.
//
// A crash between saving a block and marking the end of its height leaves no mark, and the library
// never adds it. After a second crash, in the next height, it would skip the replay.
func mendWAL(file string, height int64) (kept bool, err error) {
	if err := errors.Join(durable.MkdirAll(filepath.Dir(file), 0o700), cutTornTail(file)); err != nil {
		return false, err
	}
	// On finding its newest file empty, as that is after a rotation, the library marks the end of height 0
	// again, which hides all that came before. This record means nothing, and prevents that.
	if err := appendWAL(file, types.EventDataRoundState{}); err != nil {
		return false, err
	}
	wal, err := consensus.NewWAL(file)
	if err != nil {
		return false, err
	}
	rest, kept, err := wal.SearchForEndHeight(height, &consensus.WALSearchOptions{})
	if kept {
		err = rest.Close()
	}
	if err := errors.Join(err, closeHead(wal)); err != nil {
		return false, err
	}
	if !kept {
		err = appendWAL(file, consensus.EndHeightMessage{Height: height})
	}
	return kept, err
}

// releaseWAL ends two goroutines and a ticker that the library leaves behind when it stops,
// and that would pile up term by term. It offers no way to reach them.
func releaseWAL(core *consensus.State) error {
	field := reflect.ValueOf(core).Elem().FieldByName("wal").Elem()
	if field.Type() != reflect.TypeFor[*consensus.BaseWAL]() {
		return nil // it was never opened
	}
	wal := (*consensus.BaseWAL)(field.UnsafePointer())
	if wal.IsRunning() { // the library has panicked while it started
		_ = wal.Stop() // which fails only if it has stopped
	}
	return closeHead(wal)
}

// closeHead closes a log's newest file. The library closes the channel on which that hears of SIGHUP, but leaves it registered, so the next one would panic.
func closeHead(wal *consensus.BaseWAL) error {
	head := wal.Group().Head
	signal.Stop(*(*chan os.Signal)(reflect.ValueOf(head).Elem().FieldByName("hupc").Addr().UnsafePointer()))
	return head.Close()
}

func appendWAL(file string, record consensus.WALMessage) error {
	wal, err := consensus.NewWAL(file)
	if err != nil {
		return err
	}
	return errors.Join(wal.WriteSync(record), closeHead(wal))
}

// cutTornTail drops a record that a crash left half written. The library would rewrite the whole
// file in place, and a second crash could then lose what had been synced.
func cutTornTail(file string) error {
	content, err := os.ReadFile(file)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if whole := eachRecord(content, func(consensus.WALMessage) {}); whole < len(content) {
		return os.Truncate(file, int64(whole))
	}
	return nil
}

// eachRecord visits the records of a file up to the first that does not decode, and returns their size.
func eachRecord(content []byte, visit func(consensus.WALMessage)) (whole int) {
	unread := bytes.NewReader(content)
	for records := consensus.NewWALDecoder(unread); unread.Len() > 0; whole = len(content) - unread.Len() {
		record, err := records.Decode()
		if err != nil {
			break
		}
		visit(record.Msg)
	}
	return whole
}
