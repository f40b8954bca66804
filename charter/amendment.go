package charter

import (
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"

	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/wire"
)

// MaxAmendment bounds the encoding of an amendment with its signatures.
const MaxAmendment = 256 << 10

// MaxCertified bounds the encoding of an amendment with its decision.
const MaxCertified = MaxAmendment + MaxDecision

// Why an amendment may not fit a charter.
var (
	ErrEarly    = errors.New("an earlier amendment is missing: get the newest charter with `ledgerwatch charter fetch`")
	ErrLate     = errors.New("the union already has an amendment with this number: get the newest charter with `ledgerwatch charter fetch`, and propose the changes again if it lacks them")
	ErrConflict = errors.New("the council has certified two amendments with this number, so a third of it or more is faulty: stop the union, and compare the firms' charters")
)

// An Amendment is a list of changes that take effect together. Firms sign, for
// [keys.ForAmendment], the hash of
//
//	"ledgerwatch amendment 2" previous number
//	list of changes (kind, name, firm, key, address, term, base, list of rules, shard, epoch, list of seats, and any extras)
//
// where previous is the [Charter.Hash] of the version before, and all but the
// numbers is text as in the file. It needs a quorum of the firms before it, with their keys
// of then, which must include every firm that it gives a key or a member. Its encoding is
//
//	number, list of changes, list of signatures (firm's name, signature) by name
//
// It has force only with a [Decision] for the Merkle leaf of 'M' and the hash that the firms signed.
// A certified amendment is the encoding above, and then that of the decision.
type Amendment struct {
	Number     int               `json:"number"`
	Changes    []Change          `json:"changes"`
	Signatures map[string]string `json:"signatures,omitempty"` // by firm's name
	Decision   string            `json:"decision,omitempty"`   // its encoding in hexadecimal, once there is one
	Succession *Succession       `json:"succession,omitempty"` // only if it founds a successor union
}

func (a *Amendment) appendTerms(b []byte) []byte {
	return wire.AppendList(wire.AppendCount(b, a.Number), a.Changes, (*Change).append)
}

// Encode returns the amendment without its decision, in the form that [Charter.Approved] and [Certify] take.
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

// ParseAmendment undoes [Amendment.Encode].
func ParseAmendment(signed []byte) (*Amendment, error) {
	if len(signed) > MaxAmendment {
		return nil, fmt.Errorf("%w: an amendment of %d bytes", wire.ErrMalformed, len(signed))
	}
	a, r := new(Amendment), wire.NewReader(signed)
	if a.read(r); r.Done() != nil {
		return nil, fmt.Errorf("not an amendment: %w", r.Done())
	}
	return a, nil
}

// Certify joins a signed amendment and the council's decision on it, for [Charter.Amend].
func Certify(signed []byte, d Decision) []byte { return d.Append(slices.Clip(signed)) }

// NumberOf returns the number of an amendment that is well formed, whether it is certified or not.
func NumberOf(amendment []byte) int { return int(wire.NewReader(amendment).UintBelow(1 << 31)) }

// readCertified undoes [Certify]. It leaves the decision to be decoded when it is checked.
func (a *Amendment) readCertified(certified []byte) error {
	r := wire.NewReader(certified)
	a.read(r)
	a.Decision = hex.EncodeToString(r.Rest())
	return r.Err()
}

func appendText(s *string, b []byte) []byte { return append(wire.AppendCount(b, len(*s)), *s...) }

func appendTexts(b []byte, list []string) []byte { return wire.AppendList(b, list, appendText) }

func readText(s *string, r *wire.Reader) { *s = string(r.Bytes(MaxPrefix)) }

func readTexts(r *wire.Reader) []string { return wire.ReadList(r, MaxAmendment, readText) }

// Version returns the number of amendments.
func (c *Charter) Version() int { return len(c.past) }

// Hash names this version: it is the hash that the firms signed last.
func (c *Charter) Hash() wire.Hash { return c.hash }

// At returns the charter as of a version, or nil if c does not know it.
func (c *Charter) At(version int) *Charter {
	switch {
	case version < 0 || version > len(c.past):
		return nil
	case version == len(c.past):
		return c
	}
	return c.past[version]
}

// Amendments returns the certified amendments after a version, in order, as [Charter.Amend] takes them.
// Those up to the founding of a successor are left out, since each of its members has them.
func (c *Charter) Amendments(after int) [][]byte {
	var list [][]byte
	for v := max(after, c.founded); v < c.Version(); v++ {
		list = append(list, c.At(v+1).certified)
	}
	return list
}

// Certificate returns the one that gave this version its force, or nil if the version founded a union.
func (c *Charter) Certificate() *Certificate {
	if c.Version() == c.founded {
		return nil
	}
	var d Decision
	r := wire.NewReader(c.certified)
	new(Amendment).read(r)
	d.Read(r)
	return d.Certificate
}

// Amend is [Charter.Adopt] for what [Certify] returns.
func (c *Charter) Amend(certified []byte) (*Charter, error) {
	if len(certified) > MaxCertified {
		return nil, fmt.Errorf("%w: an amendment of %d bytes", wire.ErrMalformed, len(certified))
	}
	var a Amendment
	if err := a.readCertified(certified); err != nil {
		return nil, fmt.Errorf("not an amendment: %w", err)
	}
	return c.Adopt(&a)
}

// Adopt returns the charter with the next amendment, which must have its decision, or c if it has that one.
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
	switch {
	case a.Succession != nil:
		return nil, errSuccession
	case a.Number <= c.founded:
		return nil, errors.New("it is from before this union was founded")
	case before == nil:
		return nil, ErrEarly
	}
	hash := before.HashOf(a)
	if held := c.At(a.Number); held != nil && held.hash == hash {
		return c, nil
	}
	decision, err := before.decided(a.Decision, hash)
	if err != nil {
		return nil, err
	}
	next, err := before.approve(a)
	if err != nil {
		return nil, err
	}
	if before != c {
		return nil, ErrConflict
	}
	next.certified = Certify(next.certified, decision)
	return next, nil
}

// decided decodes a decision, and checks that c's councillors took it on the amendment with that hash.
func (c *Charter) decided(text string, hash wire.Hash) (d Decision, err error) {
	if text == "" {
		return d, errors.New("the council has not certified it: get the union's charter with `ledgerwatch charter fetch`")
	}
	b := make([]byte, len(text)/2)
	r, spelt := wire.NewReader(b), unhex(b, text)
	if d.Read(r); !spelt || r.Done() != nil {
		return d, fmt.Errorf("%w: its decision is damaged: get a whole copy with `ledgerwatch charter fetch`", wire.ErrMalformed)
	}
	// Councillors who have been replaced certify nothing more, so a block holds one amendment at most.
	if d.Certificate.Version != c.Version() {
		return d, fmt.Errorf("%w: it is from the councillors of version %d, not %d", ErrUncertified, d.Certificate.Version, c.Version())
	}
	return d, d.Check(NewChecker(c), amendmentLeaf(hash))
}

func amendmentLeaf(hash wire.Hash) wire.Hash { return merkle.Leaf(append([]byte{'M'}, hash[:]...)) }

// Leaf returns the leaf by which the council would decide on the next amendment. It judges nothing.
func (c *Charter) Leaf(next *Amendment) wire.Hash { return amendmentLeaf(c.HashOf(next)) }

// Approved checks that an encoded amendment is the next one, is valid, and has the signatures that it
// needs, so that the council may take it. It returns the leaf for the council's decision.
func (c *Charter) Approved(signed []byte) (leaf wire.Hash, err error) {
	a, err := ParseAmendment(signed)
	switch {
	case err != nil:
		return leaf, err
	case a.Number <= c.Version():
		err = ErrLate
	case a.Number > c.Version()+1:
		err = ErrEarly
	default:
		_, err = c.approve(a)
	}
	if err != nil {
		return leaf, fmt.Errorf("amendment %d: %w", a.Number, err)
	}
	return c.Leaf(a), nil
}

// approve applies the next amendment, if the firms have agreed to it.
func (c *Charter) approve(a *Amendment) (*Charter, error) {
	// Signatures come first, so that only a quorum can make anyone place shards.
	if err := c.agreed(a.Signatures, keys.ForAmendment, c.union, c.HashOf(a)); err != nil {
		return nil, err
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

// HashOf returns what the firms sign of the next amendment. It judges nothing.
func (c *Charter) HashOf(next *Amendment) wire.Hash {
	if next.Succession != nil {
		return wire.Sum(next.Succession.append(next.appendTerms(append([]byte("ledgerwatch succession 2"), c.hash[:]...))))
	}
	return wire.Sum(next.appendTerms(append([]byte("ledgerwatch amendment 2"), c.hash[:]...)))
}

// Preview returns what the next amendment would make of the charter, if its
// changes are valid and such signatures as it has are genuine. The result is
// for a firm to look at before it signs, and has no authority.
func (c *Charter) Preview(a *Amendment) (*Charter, error) {
	if a.Number != c.Version()+1 {
		return nil, fmt.Errorf("the next amendment is number %d, not %d: withdraw this one and propose it again", c.Version()+1, a.Number)
	}
	if _, err := c.unsigned(a.Signatures, keys.ForAmendment, c.union, c.HashOf(a)); err != nil {
		return nil, err
	}
	next, err := c.apply(a)
	if err == nil && slices.ContainsFunc(next.members[len(c.members):], c.isPremature) {
		return nil, errNewFirm
	}
	return next, err
}
