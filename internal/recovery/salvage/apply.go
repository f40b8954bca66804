package salvage

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// A Verdict says what became of a key's last lost write.
type Verdict string

// The verdicts. All but the first four need a person.
const (
	Repeated    Verdict = "repeated"
	Served      Verdict = "served"      // the key has that value already, or a later one that the recovery kept
	NoEffect    Verdict = "no effect"   // the server had run the key's requests, and none changed it
	Lease       Verdict = "lease"       // a lost lease stays ended, since gateways have deleted its keys
	Conflict    Verdict = "conflict"    // the key has changed since the base, a client may have deleted it, or another file knows more
	Add         Verdict = "add"         // an add was lost
	Transaction Verdict = "transaction" // a part of a transaction was lost
	Doubtful    Verdict = "doubtful"    // the server had not run the request, which may have been refused or a repeat; or nothing can show that the key was not deleted or reverted
	Denied      Verdict = "denied"      // its writer, or the client that would repeat it, may not write the key
)

// NeedsPerson reports whether somebody must decide what the key should hold.
func (v Verdict) NeedsPerson() bool {
	return v != Repeated && v != Served && v != NoEffect && v != Lease
}

// An Outcome is a key's last lost write, and its verdict.
type Outcome struct {
	Lost
	Verdict Verdict
}

// A Caller does one operation as a client of the union.
type Caller func(session.Op) (*session.Result, error)

// Apply repeats the last put or delete of each key in some files, if the key is unchanged since the base. Each write is
// conditional on the revision that it has just read, so it overwrites nothing newer, and Apply is safe to run again.
// After an error it returns the outcomes so far.
func Apply(union *charter.Charter, files []*File, call Caller) (outcomes []Outcome, err error) {
	all := lossesByKey(files)
	for _, key := range slices.Sorted(maps.Keys(all)) {
		outcome, err := settle(union, all[key], call)
		if err == nil && (outcome.Verdict.NeedsPerson() || outcome.Verdict == NoEffect && slices.ContainsFunc(all[key], loss.mayHaveLeftTrace)) {
			err = leaveToPerson(union, all[key], outcome.Verdict, call)
		}
		if isRefusal(err) {
			outcome.Verdict = Denied
		} else if err != nil {
			return outcomes, fmt.Errorf("key %q: %w", key, err)
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes, nil
}

// A loss is a write, and the file that has it.
type loss struct {
	*Lost
	in *File
}

// lossesByKey returns each key's writes, oldest first.
func lossesByKey(files []*File) map[string][]loss {
	all := map[string][]loss{}
	for _, f := range files {
		for i := range f.Writes {
			key := string(f.Writes[i].Request.Key)
			all[key] = append(all[key], loss{&f.Writes[i], f})
		}
	}
	for _, losses := range all {
		slices.SortStableFunc(losses, func(a, b loss) int {
			return cmp.Or(cmp.Compare(a.Era, b.Era), cmp.Compare(a.Index, b.Index), cmp.Compare(a.in.Ran, b.in.Ran))
		})
	}
	return all
}

func settle(union *charter.Charter, losses []loss, call Caller) (Outcome, error) {
	if last := losses[len(losses)-1]; union.IsLeaseRecord(last.Request.Key) {
		return Outcome{*last.Lost, Lease}, nil
	}
	if i := slices.IndexFunc(losses, func(l loss) bool { return l.Request.Op == reference.Add }); i >= 0 {
		return nameUnlessServed(losses, Outcome{*losses[i].Lost, Add}, call)
	}
	if i := slices.IndexFunc(losses, loss.IsInTxn); i >= 0 {
		return nameUnlessServed(losses, Outcome{*losses[i].Lost, Transaction}, call)
	}
	for _, last := range slices.Backward(losses) {
		if !last.mayBeNewest() {
			continue
		}
		if slices.ContainsFunc(losses, func(l loss) bool { return l.mayHaveLeftTrace() && l.Era > last.Era }) {
			return Outcome{*last.Lost, Conflict}, nil
		}
		verdict, err := last.repeat(union, losses, call)
		return Outcome{*last.Lost, verdict}, err
	}
	return Outcome{*losses[len(losses)-1].Lost, NoEffect}, nil
}

// leaveToPerson marks a key whose lost writes this run does not repeat. The person may find it right as it is, and write nothing.
// A client that may not write the key can leave no mark, and its verdict stands.
func leaveToPerson(union *charter.Charter, losses []loss, verdict Verdict, call Caller) error {
	last := losses[len(losses)-1]
	reach := last.Index // a file that has run these requests may yet show which of them applied
	if verdict == Add || verdict == Transaction {
		reach = settled
	}
	now, _, err := read(last.Request.Key, call)
	if err == nil && last.needsMark(union, &now) {
		err = last.mark(reach, call)
	}
	if isRefusal(err) {
		return nil
	}
	return err
}

// isRefusal also holds for a key that no client can write, such as an import's bookmark.
func isRefusal(err error) bool {
	return errors.Is(err, session.ErrDenied) || errors.Is(err, session.ErrInvalid)
}

// nameUnlessServed returns an outcome for a person, unless the key has the very version that its last write left.
func nameUnlessServed(losses []loss, named Outcome, call Caller) (Outcome, error) {
	last := slices.MaxFunc(losses, func(a, b loss) int { return cmp.Compare(a.Index, b.Index) })
	if last.Version == nil {
		return named, nil
	}
	now, _, err := read(last.Request.Key, call)
	if err == nil && now.Link() == last.Version.Link() {
		return Outcome{*last.Lost, Served}, nil
	}
	return named, err
}

// mayBeNewest is false for a request that is known to have been refused or overwritten.
func (l loss) mayBeNewest() bool { return l.Version != nil || l.Index > l.in.Ran }

// mayHaveLeftTrace reports whether it is a delete that may have found nothing after an earlier recovery. Its trace was lost with it.
func (l loss) mayHaveLeftTrace() bool {
	return l.Request.Op == reference.Delete && l.Era != 0 && l.Version == nil
}

// read returns a key's record, which may be a tombstone, and the get's result.
func read(key []byte, call Caller) (reference.Record, *session.Result, error) {
	got, err := call(session.Op{Kind: reference.Get, Key: key, Ordered: true})
	if err != nil {
		return reference.Record{}, nil, err
	}
	result, err := reference.ParseResult(got.Signed().Result)
	if err != nil {
		return reference.Record{}, nil, err
	}
	return result.Record, got, nil
}

func (l loss) repeat(union *charter.Charter, ofKey []loss, call Caller) (Verdict, error) {
	q := &l.Request
	now, got, err := read(q.Key, call)
	switch {
	case err != nil:
		return "", err
	case now.Exists() == (q.Op == reference.Put) && got.Holds(l.Value):
		return l.confirm(union, &now, call)
	case !l.isFromBeforeRecovery(union, &now):
		return Conflict, nil
	case now.Index >= l.Index && l.Version != nil && now.Revision > l.Version.Revision:
		return Served, nil
	case now.Index >= l.Index:
		return Conflict, nil
	case l.Version == nil && l.isDoubtful(ofKey, &now):
		return Doubtful, nil
	case l.Version == nil && !union.May(q.Client, charter.Write, q.Key):
		return Denied, nil
	case l.Version == nil && l.mayHaveBeenDenied(union):
		return Doubtful, nil
	}
	expect, isKnown := l.condition(union, &now)
	if !isKnown {
		return Doubtful, nil
	}
	newest := ofKey[len(ofKey)-1]
	if isOutdated, err := l.isOutdated(union, newest, call); err != nil || isOutdated {
		return Conflict, err
	}
	if isCovered, err := l.isUnderALaterFence(union, &now, call); err != nil || isCovered {
		return Conflict, err
	}
	result, err := call(session.Op{Kind: q.Op, Key: q.Key, Value: l.Value, If: true, Expect: expect})
	if err != nil || result.Conflict {
		return Conflict, err
	}
	if isOutdated, err := l.isOutdated(union, newest, call); err != nil || isOutdated { // by a firm that runs at the same time
		return Conflict, err
	}
	return Repeated, nil
}

// condition returns one that holds while a key is as it has just been read, and no client has deleted it in vain since the write was lost.
// It is not known to be enough if the shard was recovered under rules that keep no trace of such deletes, or of a revert.
func (l loss) condition(union *charter.Charter, now *reference.Record) (expect uint64, isKnown bool) {
	untouched, isTraced := l.untouched(union, now)
	isOwn := export.IsReserved(l.Request.Key) // only the product writes those
	switch isKnown = isTraced || isOwn || l.in.IsUndeleted || len(l.laterRecoveries(union)) == 0; {
	case now.Exists():
		return now.Revision, isKnown
	case isTraced && !isOwn:
		return untouched, true
	}
	return reference.StillAbsent + now.Revision, isKnown
}

// untouched returns the condition that the shard has no trace from after the write was lost, if each recovery since has kept traces.
func (l loss) untouched(union *charter.Charter, now *reference.Record) (expect uint64, isTraced bool) {
	lowestBase, recoveries := l.Index, l.laterRecoveries(union)
	for _, r := range recoveries {
		if union.At(r.Era).Rules() < charter.SixthRules {
			return 0, false
		}
		if r.Survivor == 0 {
			lowestBase = min(lowestBase, r.BaseIndex)
		} else {
			lowestBase = min(lowestBase, l.in.Kept)
		}
	}
	return reference.Untouched + max(lowestBase, now.Index), len(recoveries) > 0
}

// laterRecoveries returns those of the shard that may have lost the write, the newest first.
func (l loss) laterRecoveries(union *charter.Charter) (list []*charter.Recovery) {
	for r := union.NewestRecovery(l.in.Shard); r != nil && r.Era > l.Era; r = union.At(r.Era - 1).NewestRecovery(l.in.Shard) {
		list = append(list, r)
	}
	return list
}

// confirm settles a key that is as the write left it. If it is so only because it is as it was at the base, it gets a mark.
func (l loss) confirm(union *charter.Charter, now *reference.Record, call Caller) (Verdict, error) {
	if !l.needsMark(union, now) {
		return Served, nil
	}
	if err := l.mark(settled, call); err != nil {
		return "", err
	}
	if after, _, err := read(l.Request.Key, call); err != nil || after.Revision != now.Revision { // by a firm that has not seen the mark
		return Conflict, err
	}
	return Served, nil
}

// clockLag bounds how far a revision is beyond the last time that an entry names.
const clockLag = reference.Time(2 * time.Second)

// isFromBeforeRecovery reports whether a key's present record was written before the shard gave the write up.
//
// Whatever is written after a restore has an index above its base, which settles it if there was one restore. The charter does not
// say which of several took effect, so the record must also be older than them all, or than the end of the lost ledger.
func (l loss) isFromBeforeRecovery(union *charter.Charter, now *reference.Record) bool {
	highestBase, earliest := l.in.Kept, uint64(math.MaxUint64)
	for _, r := range l.laterRecoveries(union) {
		highestBase, earliest = max(highestBase, r.BaseIndex), min(earliest, reference.Recovered(union, l.in.Shard, r.Era))
	}
	return now.Index <= highestBase && now.Revision < max(earliest, uint64(l.in.End+clockLag))
}

// A request that the server had not run is repeated only if its client cannot have been told that it was refused. Three statuses say
// that ([reference.Status.Decides]): isDoubtful rules out Conflict and Reused, and mayHaveBeenDenied the third. After any other, such as
// Locked, the client's outcome is unknown, and its write may still take effect.

// mayHaveBeenDenied reports whether any charter that the lost ledger may have gone by forbids the write, or has a quota.
func (l loss) mayHaveBeenDenied(union *charter.Charter) bool {
	q := &l.Request
	for version := min(l.Charter, union.Version()); version <= min(max(l.Charter, l.in.Era), union.Version()); version++ {
		then := union.At(version)
		if takesRoom := q.Op == reference.Put || q.If; takesRoom && then.Limits().Quota > 0 || !then.May(q.Client, charter.Write, q.Key) {
			return true
		}
	}
	return false
}

// isDoubtful reports whether a request that the server had not run may have had no effect: its condition may have
// failed, or it may repeat one that had been applied and overwritten, in this ledger or before the base.
func (l loss) isDoubtful(ofKey []loss, now *reference.Record) bool {
	q, digest := &l.Request, l.Request.Digest()
	hasAppeared, isFirst := false, l.in.IsWhole
	for _, earlier := range ofKey {
		switch {
		case earlier.in != l.in:
		case earlier.Request.Digest() == digest:
			hasAppeared = true
		case hasAppeared:
			return true
		default:
			isFirst = false
		}
	}
	switch {
	case q.Idempotency.IsSet(): // even a key that was never written may have an idempotency record
		return true
	case q.If:
		return !isFirst || !q.MayFollow(now.Revision, now.Exists())
	}
	return now.Revision != 0 && uint64(q.Time) < now.Revision
}
