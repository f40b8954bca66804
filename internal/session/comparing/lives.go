package comparing

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// A key that a restore has lost whole counts from 1 again, and nothing tells it from a new one. So a caller's version may be of the lost life.
// A judge reads such a key first, and refuses to say that the version is the same if the key was put since, and has not leapt.
// A transaction that the backup has as prepared even creates its keys again at their old revision.

// doubtsVersionsSince returns the time of the first restore that may have lost a version which a comparison could mistake, or 0.
// A restore is dated by a wall clock, so it needs to know by how much revisions are ahead of those.
func doubtsVersionsSince(union *charter.Charter, txn session.Txn, c session.Compare, ahead reference.Time) (since reference.Time) {
	asksIfAbsent := c.Number <= 0 || c.Relation == reference.Less && c.Number == 1
	if c.Target != reference.FieldVersion || asksIfAbsent || uint64(c.Number) >= reference.FirstCountIn(1) && !isBound(c) {
		return 0
	}
	if isPinned(txn, c.Key, reference.FieldRevision) {
		return 0
	}
	shard := union.ShardOf(c.Key)
	for r := union.NewestRecovery(shard); r != nil; r = union.At(r.Era - 1).NewestRecovery(shard) { // even a whole succession, as old snapshots pass for the last disks
		if at := reference.TimeOf(r.Time); r.Survivor == 0 && !demandsCreationSince(txn, c.Key, at+ahead) {
			since = at
		}
	}
	return since
}

// unknownLead stands for that until a read has shown it.
const unknownLead = reference.EndOfTime

// leadOf returns by how much a read that has just ended is ahead of the wall clock.
func (c Client) leadOf(read *session.TxnResult) reference.Time {
	now := reference.TimeOf(c.Now())
	return max(reference.Time(read.Revision), now) - now
}

func isBound(c session.Compare) bool {
	return c.Relation == reference.Less || c.Relation == reference.Greater
}

func demandsCreationSince(txn session.Txn, key []byte, at reference.Time) bool {
	return slices.ContainsFunc(txn.If, func(c session.Compare) bool {
		return c.Target == reference.FieldCreated && c.Relation == reference.Equal && bytes.Equal(c.Key, key) && c.Number >= int64(at)
	})
}

// judgeVersions is for a transaction that needs a judge only for that. A copy from before the restore has gone without one, and its memo says so.
func (c Client) judgeVersions(txn session.Txn, deadline time.Time, done func(*session.TxnResult, error)) {
	if len(txn.Consents) > 0 {
		c.vetVersions(txn, deadline, done)
		return
	}
	newJudge(c, txn, deadline, func(r *session.TxnResult, err error) {
		if errors.Is(err, session.ErrReused) {
			c.Transact(txn, deadline, done)
		} else {
			done(r, err)
		}
	}).begin()
}

// vetVersions is for a transaction with consents, which goes to the shards as it was signed, or not at all. It goes if no put can bring
// a doubted key to a version of the lost life. That is so once the version has leapt, or if it will at the next put, as the key is from before the restore.
func (c Client) vetVersions(txn session.Txn, deadline time.Time, done func(*session.TxnResult, error)) {
	var look session.Txn
	var doubted []session.Compare
	for _, compare := range txn.If {
		if doubtsVersionsSince(c.Charter(), txn, compare, unknownLead) != 0 {
			look.Then, doubted = append(look.Then, session.Action{Kind: reference.Get, Key: compare.Key}), append(doubted, compare)
		}
	}
	c.Transact(look, deadline, func(r *session.TxnResult, err error) {
		if err != nil && !errors.Is(err, session.ErrDenied) {
			done(nil, err)
			return
		}
		for i, compare := range doubted {
			if err != nil || mayComeAgain(&r.Effects[i], doubtsVersionsSince(c.Charter(), txn, compare, c.leadOf(r))) {
				done(nil, refuseVersion(txn, fmt.Sprintf("a restore may have lost an earlier key named %q with the same version: have the firms consent to a comparison of its mod_revision", compare.Key)))
				return
			}
		}
		c.Transact(txn, deadline, done)
	})
}

func mayComeAgain(now *session.Effect, since reference.Time) bool {
	return since != 0 && (!now.Found || now.Version < reference.FirstCountIn(1) && now.Revision >= uint64(since))
}

// mayBeAnotherLife heeds no restore after the era of the read, as that has not taken effect.
func (j *judge) mayBeAnotherLife(c session.Compare, found *session.Effect, read *session.TxnResult) bool {
	since := doubtsVersionsSince(cmp.Or(j.Charter().At(read.EraOf(c.Key)), j.Charter()), j.txn, c, j.leadOf(read))
	mayMistake := found.Found && found.Version < reference.FirstCountIn(1) && (found.Version == uint64(c.Number) || isBound(c))
	return since != 0 && mayMistake && found.Revision >= uint64(since)
}

func (j *judge) refuseAnotherLife(key []byte) error {
	why := fmt.Sprintf("%q was created after a restore, which may have lost an earlier key of that name with the same version: compare its mod_revision too", key)
	if j.hasOneMemo { // the read would have met it
		return fmt.Errorf("%w: %s", session.ErrInvalid, why)
	}
	return refuseVersion(j.txn, why)
}
