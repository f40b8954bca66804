package store

import (
	"bytes"
	"slices"

	"quayside.example/ledgerwatch/reference"
)

// No hash covers the salt of a version once its value has expired, and a client believes a salt on which two firms agree.
//
// Attack: a rogue supplies false salts, and later agrees with the server that it has misled.
// Defence: such versions are taken with a second firm's reply beside the first. Where the two differ, the copy stores zeros, which say that the salt is unknown,
// and asks again later (unknownsalts.go).
// Limit: if no second firm gives a version, the first one's word is all that there is.

// A SecondOpinion is another firm's reply to [Copy.SaltsWant], or says that none can be had.
type SecondOpinion struct{ pieces *pieces }

// NoSecondOpinion has the copy take the salts on its supplier's word.
var NoSecondOpinion = &SecondOpinion{new(pieces)}

// SaltsWant returns what to ask a second firm for before the reply to [Copy.VersionsWant] is taken, or nil if that needs none.
func (c *Copy) SaltsWant() []byte {
	w := c.versionsWant()
	if !w.isOpen() || w.from.Revision >= w.Values {
		return nil
	}
	w.Values = reference.EndOfTime - 1
	return w.append(nil)
}

// OpenSecondOpinion returns nil unless a reply has the version from which the copy asks.
func (c *Copy) OpenSecondOpinion(reply []byte) *SecondOpinion {
	p, err := readReply(reply)
	if err != nil || p.versions[c.missing.from.Hash] == nil {
		return nil
	}
	return &SecondOpinion{p}
}

// covers reports whether the step of a stint that replaces a version can be taken. An honest supplier that has the chain gives maxWanted steps.
// If this one has stopped sooner, it has no more to say.
func (o *SecondOpinion) covers(l reference.Link, s stint) bool {
	return l.Revision == 0 || o != nil && (o == NoSecondOpinion || s.steps < maxWanted || o.pieces.versions[l.Hash] != nil)
}

// judge returns the row to store for a version whose salt cannot be checked.
func (o *SecondOpinion) judge(f fetched) versionRow {
	if other := o.pieces.versions[f.link.Hash]; other != nil && !bytes.Equal(other, f.row) {
		return slices.Concat(make([]byte, reference.SaltSize), f.row.encoded())
	}
	return f.row
}
