package session

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

// Two things tell a repeat from a new transaction: its idempotency key, which is stored with one of its keys, and its records.
// Both follow from the caller's own request, and no try or added action changes them.

func isSumOfIssues(key []byte) bool { return bytes.HasPrefix(key, []byte(charter.IssuedPrefix)) }

// Homes returns the key with which a sender stores the transaction's idempotency key. That is its lowest, but one that issues passes over the sums of issues.
// Whether it issues depends on the charter. So if that makes a difference, other is where an earlier copy may have stored it. Otherwise it is nil.
func (t *Txn) Homes(c *charter.Charter, sender charter.ID) (home, other []byte) {
	keys := slices.Collect(t.Keys)
	home = slices.MinFunc(keys, bytes.Compare)
	if keys = slices.DeleteFunc(keys, isSumOfIssues); !isSumOfIssues(home) || len(keys) == 0 {
		return home, nil
	}
	other = slices.MinFunc(keys, bytes.Compare)
	balanced := *t
	if balanced.findIssuesOf(c, sender); len(balanced.issues) > 0 {
		return other, home
	}
	return home, other
}

// BranchHomes returns each key, in order, with which a gateway of ead48d02 may have stored the idempotency key of a transaction that compares values. It is nil if there is only one.
// Each branch is a try of its own there, and one that issues passes over the sums of issues.
func (t *Txn) BranchHomes() [][]byte {
	lowest := slices.MinFunc(slices.Collect(t.Keys), bytes.Compare)
	if !isSumOfIssues(lowest) || !slices.ContainsFunc(t.If, func(c Compare) bool { return c.Target == FieldValue }) {
		return nil
	}
	homes := [][]byte{lowest}
	for _, branch := range [...]Branch{Then, Else} {
		if slices.ContainsFunc(t.Actions(branch), func(a Action) bool { return a.Kind == reference.Add && !isSumOfIssues(a.Key) }) {
			homes = append(homes, t.tryAt(branch).lowestBesideSums())
		}
	}
	if slices.SortFunc(homes, bytes.Compare); len(homes) == 1 {
		return nil
	}
	return slices.CompactFunc(homes, bytes.Equal)
}

func (t *Txn) lowestBesideSums() []byte {
	return slices.MinFunc(slices.DeleteFunc(slices.Collect(t.Keys), isSumOfIssues), bytes.Compare)
}

// tryAt returns what the try that takes a branch names. It leaves out the other branch if that writes.
func (t *Txn) tryAt(branch Branch) *Txn {
	try := &Txn{If: t.If, Then: t.Actions(branch)}
	for _, actions := range [...][]Action{t.Then, t.Else} {
		if !Writes(actions) {
			try.Else = actions
		}
	}
	return try
}

// MayName reports whether a try can name a key, and still have its idempotency key stored with home.
func MayName(home, key []byte) bool {
	return bytes.Compare(key, home) >= 0 || isSumOfIssues(key) && !isSumOfIssues(home)
}

// FiledAt returns a transaction whose idempotency key is stored with one of the request's [Txn.Homes], which it must name. Nil leaves that to the shards.
func FiledAt(home []byte, t Txn) Txn {
	t.home = home
	return t
}

// Home returns the key with which the transaction's idempotency key is stored.
func (t *Txn) Home() []byte {
	if t.home != nil {
		return t.home
	}
	return slices.MinFunc(slices.Collect(t.Keys), bytes.Compare)
}

// TryOf returns a transaction that stands for a request, and so has its home.
func TryOf(request *Txn, try Txn) Txn { return FiledAt(request.home, try) }

// Claim returns a transaction that only stores an idempotency key with some key. Under rules 6 that needs no right.
func Claim(key []byte, idempotencyKey string, body []byte) Txn {
	never := Compare{Key: key, Relation: reference.Less}
	return Txn{If: []Compare{never}, IdempotencyKey: idempotencyKey, IdempotencyBody: body, isClaim: true}
}

// MayClaim reports whether some client of a firm may make a [Claim] with a key.
func MayClaim(c *charter.Charter, firm charter.Firm, key []byte) bool {
	body, _ := new(Claim(key, "", nil)).outline()
	body.Idempotency.Name[0] = 1
	return isAllowedToFirm(&body, c, firm)
}

func isAllowedToFirm(body *reference.Txn, c *charter.Charter, firm charter.Firm) bool {
	return slices.ContainsFunc(c.Clients(), func(id charter.ID) bool { return c.Member(id).Firm == firm && body.IsAllowed(c, id) })
}

// IsClaim reports whether the transaction is from [Claim].
func IsClaim(t *Txn) bool { return t.isClaim }

// Barred returns a transaction that its caller may no longer make. It has no effect, and is denied unless it is the repeat of one that has ended.
func Barred(t Txn) Txn {
	t.isBarred = true
	return t
}

// IsBarred reports whether the transaction is from [Barred].
func IsBarred(t *Txn) bool { return t.isBarred }

// Records returns the keys that the transaction puts only if they are absent: see [reference.Txn.Records].
func (t *Txn) Records() (keys [][]byte) {
	body, _ := t.outline()
	for _, put := range body.Records() {
		keys = append(keys, body.Actions[put].Key)
	}
	return keys
}

// RepeatBranch returns the branch that the transaction takes once its records exist.
func (t *Txn) RepeatBranch() Branch {
	body, _ := t.outline()
	if puts := body.Records(); len(puts) > 0 && body.Actions[puts[0]].Else {
		return Then
	}
	return Else
}

// absenceIsDoubtedFor covers the day for which a repeat is promised its answer, from a payment that was made while the recovery awaited its signatures.
const absenceIsDoubtedFor = 2 * reference.LongestMemo

// MayHaveLost reports whether a recovery may have lost the record of a payment that may still be repeated. That it is absent then does not show "not paid".
// Only the payment's own transaction can, as it meets the marks.
func MayHaveLost(c *charter.Charter, record []byte, now time.Time) bool {
	r := c.NewestRecovery(c.ShardOf(record))
	return r != nil && now.Sub(r.Time) < absenceIsDoubtedFor
}

// WasEverAllowed reports whether some version of the charter has let some client of the sender's firm send the transaction.
func (t *Txn) WasEverAllowed(c *charter.Charter, sender charter.ID) bool {
	body, _ := t.outline()
	firm := c.Member(sender).Firm
	for version := c.Version(); version >= 0; version-- {
		if isAllowedToFirm(&body, c.At(version), firm) {
			return true
		}
	}
	return false
}

// CheckConsenters returns a denial if a client that has consented has been revoked since.
func (t *Txn) CheckConsenters(c *charter.Charter) error {
	if len(t.Consents) == 0 {
		return nil
	}
	body, _ := t.outline()
	if err := body.CheckConsenters(c); err != nil {
		return deniedAs(err)
	}
	return nil
}

// MayHaveHappened begins the reason of each error that is one for the transaction's records, and so perhaps for only some payments of a batch.
const MayHaveHappened = "this copy did nothing, but an earlier one"

// ErrMayHaveHappened is what those errors wrap.
var ErrMayHaveHappened = fmt.Errorf("outcome unknown%.0w: %s", ErrStaysUnknown, MayHaveHappened)

// ErrRecordLost ends a transaction whose record is absent, though another of its shards has a part of a payment with that record.
var ErrRecordLost = fmt.Errorf("%w was paid, and a restore may have lost its record: see `ledgerwatch torn`, and put the record again", ErrMayHaveHappened)

// hasMetMark reports whether a shard has voted that a record is lost.
func (a *txnAttempt) hasMetMark() bool {
	return slices.ContainsFunc(a.votes, func(p *participant) bool { return p.first.answer.Result.Vote.HasMetMark() })
}

// Waiving returns a transaction that says through which revision the history of one of its records reaches: see [reference.Waiver].
func Waiving(t Txn, record []byte, revision uint64) Txn {
	t.waivers = append(slices.Clip(t.waivers), reference.Waiver(record, revision))
	return t
}
