package salvage

import (
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// A repeated write changes its key, which keeps any other file from repeating an older one. But lost writes may also end where they
// began, as when a record is made and deleted. There is then nothing to write, and the key looks untouched since the base.
// A file that ends sooner would bring the record back. So such a key gets a mark: an empty record beside it, under the same access rule,
// which listings and watches leave out. It names the era of the lost write, since a later restore may lose other writes of the key.
// A key with a lost transaction or add, which is left to a person, gets one too.

func markKey(key []byte, era int) []byte {
	return export.BookkeepingKey(key, fmt.Appendf(nil, "salvaged %d", era))
}

// needsMark reports whether a key looks as if this write had never been made, and an earlier one could be repeated.
func (l loss) needsMark(union *charter.Charter, now *reference.Record) bool {
	return now.Index < l.Index && l.isFromBeforeRecovery(union, now) && !union.IsInBooks(l.Request.Key)
}

func (l loss) mark(call Caller) error {
	_, err := call(session.Op{Kind: reference.Put, Key: markKey(l.Request.Key, l.Era), If: true, Expect: reference.StillAbsent})
	return err // after a conflict the mark is there
}

// isMarked reports whether another file has settled the key, with writes of this one's era or a later one.
func (l loss) isMarked(union *charter.Charter, call Caller) (bool, error) {
	eras := []int{l.Era}
	for r := union.NewestRecovery(l.in.Shard); r != nil && r.Era > l.Era; r = union.At(r.Era - 1).NewestRecovery(l.in.Shard) {
		eras = append(eras, r.Era)
	}
	for _, era := range eras {
		if mark, _, err := read(markKey(l.Request.Key, era), call); err != nil || mark.Revision != 0 {
			return err == nil, err
		}
	}
	return false, nil
}
