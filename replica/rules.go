package replica

import (
	"errors"
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// The rules have versions (R2). Anything that changes an output needs a new one, the Raft library's version
// included, and the code for every earlier one stays, so that old evidence verifies for ever.
//
// A union goes by [charter.FirstRules] until an amendment names later ones. Each replica logs that amendment in an
// edition. A leader then enacts it by an order, so the switch is at one index of the Raft log on every replica,
// and at a logged point of every stream.

// What each later version changes.
const (
	// rulesNamingDeleters has a tombstone name the client that deleted the key, as a record names its writer.
	rulesNamingDeleters = 11
)

// EntryRules is the oldest version of the rules that can read the entries which this package writes.
// Every opening and every checkpoint begins with it.
const EntryRules = charter.FirstRules

// ErrUnknownRules reports an entry or an amendment that names rules which this program lacks.
var ErrUnknownRules = errors.New("unknown rules version")

// Knows returns an error that wraps ErrUnknownRules unless this program has that version of the rules.
func Knows(rules int) error {
	if rules < charter.FirstRules || rules > NewestRules {
		return fmt.Errorf("%w %d: this program knows versions %d to %d; use one that knows version %[2]d", ErrUnknownRules, rules, charter.FirstRules, NewestRules)
	}
	return nil
}

// CheckRules returns an error that wraps ErrUnknownRules if this program cannot read the entry.
func CheckRules(entry []byte) error {
	if kind := KindOf(entry); kind != KindOpen && kind != KindCheckpoint {
		return nil
	}
	r := wire.NewReader(entry[1:])
	if version := r.Uint(); r.Err() == nil && version != EntryRules {
		return fmt.Errorf("%w %d: this program reads the entries of version %d; use one that knows version %[2]d", ErrUnknownRules, version, EntryRules)
	}
	return nil
}
