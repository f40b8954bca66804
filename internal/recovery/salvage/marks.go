package salvage

import (
	"cmp"
	"fmt"
	"math"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// A write is repeated only if nothing newer is known of its key. Most things that are newer leave a version, which shows. Three do not.
//
// A client's delete of an absent key leaves a trace in the shard: see [reference.Untouched].
//
// A revert may find a key right as it is. It leaves a trace for its prefix.
//
// A run of [Apply] may write nothing, because the lost writes end where they began, or are left to a person. Files that end sooner would then
// repeat an older write. So that run leaves a mark: a record beside the key, under the same access rule, which listings and watches leave out.
// It has the entry of the key's newest lost write, and stops any run whose files do not reach that. It names the era of the lost write,
// since a later restore may lose other writes of the key.

// settled is the reach of a mark that stops every run.
const settled = math.MaxUint64

// reachFormat makes a value that is longer than any amount, as [export.IsBookkeeping] demands.
const reachFormat = "lost writes are known through entry %d"

func markKey(key []byte, era int) []byte {
	return export.BookkeepingKey(key, fmt.Appendf(nil, "salvaged %d", era))
}

// needsMark reports whether a key looks as if this write had never been made, and an earlier one could be repeated.
func (l loss) needsMark(union *charter.Charter, now *reference.Record) bool {
	return now.Index < l.Index && l.isFromBeforeRecovery(union, now) && !union.IsInBooks(l.Request.Key)
}

// mark makes the key's mark reach at least an entry.
func (l loss) mark(reach uint64, call Caller) error {
	key := markKey(l.Request.Key, l.Era)
	for {
		reached, revision, err := readMark(key, call)
		if err != nil || reached >= reach {
			return err
		}
		op := session.Op{Kind: reference.Put, Key: key, Value: fmt.Appendf(nil, reachFormat, reach), If: true, Expect: cmp.Or(revision, reference.StillAbsent)}
		if revision != 0 { // a client overwrites a reserved key only in the manner of an import
			op.IdempotencyKey, op.IdempotencyBody = fmt.Sprintf("mark %d %d", revision, reach), key
		}
		if result, err := call(op); err != nil || !result.Conflict {
			return err
		}
	}
}

// isUnderALaterFence reports whether a prefix of a present key has a trace from after the write was lost. A shard reads traces only for
// an absent key, so this asks by creating a record that has the key as its prefix and lies in the same shard.
func (l loss) isUnderALaterFence(union *charter.Charter, now *reference.Record, call Caller) (bool, error) {
	untouched, isTraced := l.untouched(union, now)
	if !isTraced || !now.Exists() || export.IsReserved(l.Request.Key) {
		return false, nil
	}
	for n, shard := 0, union.ShardOf(l.Request.Key); ; n++ {
		probe := export.BookkeepingKey(fmt.Appendf(nil, "%s\x00%d", l.Request.Key, n), nil)
		if union.ShardOf(probe) != shard {
			continue
		}
		result, err := call(session.Op{Kind: reference.Put, Key: probe, If: true, Expect: untouched})
		if err != nil {
			return false, err
		}
		if isTaken := result.Conflict && result.Found; !isTaken { // by an earlier run
			return result.Conflict, nil
		}
	}
}

// readMark returns zeros if there is none. One that says anything else, or has been deleted, counts as settled.
func readMark(key []byte, call Caller) (reach, revision uint64, err error) {
	record, got, err := read(key, call)
	if err != nil || record.Revision == 0 {
		return 0, 0, err
	}
	if _, malformed := fmt.Sscanf(string(got.Value), reachFormat, &reach); malformed != nil {
		reach = settled
	}
	return reach, record.Revision, nil
}

// isOutdated reports whether another run has known of a lost write of the key beyond the newest that this run knows.
func (l loss) isOutdated(union *charter.Charter, newest loss, call Caller) (bool, error) {
	eras := []int{l.Era}
	for _, r := range l.laterRecoveries(union) {
		eras = append(eras, r.Era)
	}
	for _, era := range eras {
		reach, _, err := readMark(markKey(l.Request.Key, era), call)
		if err != nil {
			return false, err
		}
		if isKnown := era == newest.Era && reach <= max(newest.Index, l.ranThrough()); reach != 0 && !isKnown {
			return true, nil
		}
	}
	return false, nil
}

// ranThrough returns the entry through which the write is known to be its key's newest, or 0. Its file may no longer have the requests since.
func (l loss) ranThrough() uint64 {
	if l.Version == nil {
		return 0
	}
	return l.in.Ran
}
