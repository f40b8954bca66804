package charter

import (
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"

	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// MaxAmendment bounds the encoding of an amendment with its signatures.
const MaxAmendment = 256 << 10

// Why an amendment may not fit a charter.
var (
	ErrEarly    = errors.New("an earlier amendment is missing: get the newest charter with `ledgerwatch charter fetch`")
	ErrConflict = errors.New("the firms have signed two amendments with this number: they must settle which stands before any other is made")
)

// An Amendment is a list of changes that take effect together. Firms sign, for
// [keys.ForAmendment], the hash of
//
//	"ledgerwatch amendment 1" previous number
//	list of changes (kind, name, firm, key, address, list of rules, shard, list of seats)
//
// where previous is the [Charter.Hash] of the version before, and all but the
// numbers is text as in the file. It needs a quorum of the firms before it, with their keys
// of then, which must include every firm that it gives a key or a member. Its encoding is
//
//	number, list of changes, list of signatures (firm's name, signature) by name
type Amendment struct {
	Number     int               `json:"number"`
	Changes    []Change          `json:"changes"`
	Signatures map[string]string `json:"signatures,omitempty"` // by firm's name
}

func (a *Amendment) appendTerms(b []byte) []byte {
	return wire.AppendList(wire.AppendCount(b, a.Number), a.Changes, (*Change).append)
}

// Encode returns the amendment in the form that [Charter.Amend] takes.
func (a *Amendment) Encode() []byte {
	return wire.AppendList(a.appendTerms(nil), slices.Sorted(maps.Keys(a.Signatures)), func(firm *string, b []byte) []byte {
		var sig keys.Signature
		unhex(sig[:], a.Signatures[*firm]) // what is no signature will not verify
		return append(appendText(firm, b), sig[:]...)
	})
}

func (a *Amendment) read(r *wire.Reader) {
	a.Number = int(r.UintBelow(1 << 31))
	a.Changes = wire.ReadList(r, MaxServers, (*Change).read)
	a.Signatures = map[string]string{}
	last := ""
	for range r.Count(MaxFirms) {
		var firm string
		if readText(&firm, r); firm <= last {
			r.Fail("signatures out of order")
		}
		a.Signatures[firm], last = hex.EncodeToString(r.Fixed(len(keys.Signature{}))), firm
	}
}

func appendText(s *string, b []byte) []byte { return append(wire.AppendCount(b, len(*s)), *s...) }

func appendTexts(b []byte, list []string) []byte { return wire.AppendList(b, list, appendText) }

func readText(s *string, r *wire.Reader) { *s = string(r.Bytes(MaxPrefix)) }

func readTexts(r *wire.Reader) []string { return wire.ReadList(r, MaxAmendment, readText) }

// Version returns the number of amendments.
func (c *Charter) Version() int { return len(c.past) }

// Hash names this version: it is the hash that the firms signed last.
func (c *Charter) Hash() wire.Hash { return c.hash }

// At returns the charter as of a version, or nil if c does not know it. Ask it
// about members, access and homes, but not about rosters, which have no version.
func (c *Charter) At(version int) *Charter {
	switch {
	case version < 0 || version > len(c.past):
		return nil
	case version == len(c.past):
		return c
	}
	return c.past[version]
}

// Amendments returns the encodings of the amendments after a version, in order.
func (c *Charter) Amendments(after int) [][]byte {
	var list [][]byte
	for v := max(after, 0); v < c.Version(); v++ {
		list = append(list, c.At(v+1).signed)
	}
	return list
}

// Amend is [Charter.Adopt] for an amendment's encoding.
func (c *Charter) Amend(signed []byte) (*Charter, error) {
	if len(signed) > MaxAmendment {
		return nil, fmt.Errorf("%w: an amendment of %d bytes", wire.ErrMalformed, len(signed))
	}
	var a Amendment
	r := wire.NewReader(signed)
	if a.read(r); r.Done() != nil {
		return nil, fmt.Errorf("not an amendment: %w", r.Done())
	}
	return c.Adopt(&a)
}

// Adopt returns the charter with the next amendment, or c if it has that one.
func (c *Charter) Adopt(a *Amendment) (*Charter, error) {
	next, err := c.adopt(a)
	if err != nil {
		return nil, fmt.Errorf("amendment %d: %w", a.Number, err)
	}
	return next, nil
}

// adopt refuses a second amendment with a number that is taken, however well it is
// signed.
func (c *Charter) adopt(a *Amendment) (*Charter, error) {
	before := c.At(a.Number - 1)
	if before == nil {
		return nil, ErrEarly
	}
	hash := before.hashOf(a)
	if held := c.At(a.Number); held != nil && held.hash == hash {
		return c, nil
	}
	// Signatures come first, so that only a quorum can make anyone place shards.
	if err := before.agreed(a.Signatures, keys.ForAmendment, c.union, hash); err != nil {
		return nil, err
	}
	if before != c {
		return nil, ErrConflict
	}
	next, err := c.apply(a)
	if err != nil {
		return nil, err
	}
	if err := c.checkConsent(a, next); err != nil {
		return nil, err
	}
	return next, nil
}

func (c *Charter) hashOf(next *Amendment) wire.Hash {
	return wire.Sum(next.appendTerms(append([]byte("ledgerwatch amendment 1"), c.hash[:]...)))
}

// Preview returns what the next amendment would make of the charter, if its
// changes are valid and such signatures as it has are genuine. The result is
// for a firm to look at before it signs, and has no authority.
func (c *Charter) Preview(a *Amendment) (*Charter, error) {
	if a.Number != c.Version()+1 {
		return nil, fmt.Errorf("the next amendment is number %d, not %d: withdraw this one and propose it again", c.Version()+1, a.Number)
	}
	if _, err := c.unsigned(a.Signatures, keys.ForAmendment, c.union, c.hashOf(a)); err != nil {
		return nil, err
	}
	next, err := c.apply(a)
	if err == nil && slices.ContainsFunc(next.members[len(c.members):], func(m Member) bool { return int(m.Firm) >= len(c.firms) }) {
		return nil, errNewFirm
	}
	return next, err
}

// Sign adds to the next amendment the signatures of the firms that hold the
// given keys, and judges it only by [Charter.CheckSlips].
func (c *Charter) Sign(a *Amendment, firmKeys ...*keys.Private) error {
	if err := c.CheckSlips(a); err != nil {
		return err
	}
	for _, key := range firmKeys {
		i := slices.IndexFunc(c.firms, func(f firm) bool { return !f.left && f.key.Bytes() == key.Public().Bytes() })
		if i < 0 {
			return c.cannotSign(key)
		}
		a.Signatures = withSignature(a.Signatures, c.firms[i].name, key.Sign(keys.ForAmendment, c.union, c.hashOf(a)))
	}
	return nil
}
