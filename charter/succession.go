package charter

import (
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/wire"
)

// A Succession makes an [Amendment] the founding of a successor union, for when the council is lost.
//
// The successor's file is its predecessor's, with that amendment at its end. So members keep their IDs and versions
// go on counting, and the records and ledgers that name them keep their meaning. But the amendment's hash is a new
// identity, and nothing that is signed in one of the unions counts in the other. The firms sign the hash of
//
//	"ledgerwatch succession 2" previous number, list of changes, predecessor time, list of bases
//
// No council certifies it. It is therefore taken only from a file or by [Charter.Succeed], and has no
// encoding that members could pass on: one that was signed and abandoned cannot touch a union that runs.
type Succession struct {
	Predecessor string   `json:"predecessor"` // its [Charter.Union] in hexadecimal
	Time        string   `json:"time"`        // like 2027-01-31T09:00:00Z; the new era's clock starts there
	Bases       []string `json:"bases"`       // one for each shard, as [FormatBase] writes them
}

var errSuccession = errors.New("it founds a successor union, which no running member takes: stop the old union, and adopt each disk into the new one")

func (s *Succession) append(b []byte) []byte {
	return appendTexts(appendText(&s.Time, appendText(&s.Predecessor, b)), s.Bases)
}

func (s *Succession) clone() *Succession {
	if s == nil {
		return nil
	}
	return &Succession{s.Predecessor, s.Time, slices.Clone(s.Bases)}
}

// Succeed returns the charter of the successor union that the next amendment founds, if the firms have agreed to it.
// Each shard there has a [Recovery] that gives the seats and base of its epoch 0, and never lapses.
func (c *Charter) Succeed(a *Amendment) (*Charter, error) {
	if a.Succession == nil || a.Decision != "" || a.Number != c.Version()+1 {
		return nil, fmt.Errorf("a successor of this charter is founded by an amendment %d that has a succession and no decision", c.Version()+1)
	}
	next, err := c.approve(a)
	if err != nil {
		return nil, fmt.Errorf("amendment %d: %w", a.Number, err)
	}
	return next, nil
}

// Founding returns the first version of this union: version 0, unless the union is a successor.
func (c *Charter) Founding() *Charter { return c.At(c.founded) }

// Predecessor returns the last version of the union that this one succeeds, or nil.
func (c *Charter) Predecessor() *Charter { return c.At(c.founded - 1) }

// Of returns the newest version that c holds of a union, which is its own or one that it succeeds, or else nil.
func (c *Charter) Of(union wire.Hash) *Charter {
	for c != nil && c.union != union {
		c = c.Predecessor()
	}
	return c
}

// succeed makes c, in which the amendment's changes have been made, the first version of a successor.
func (c *Charter) succeed(s *Succession) error {
	at, err := parseTime(s.Time)
	if err != nil {
		return err
	}
	before := c.At(c.Version() - 1)
	fresh := slices.DeleteFunc(slices.Clone(c.councillors), func(id ID) bool { return before.Member(id) != nil })
	switch {
	case s.Predecessor != c.union.String():
		return fmt.Errorf("it succeeds union %.64q, but this is union %s", s.Predecessor, c.union)
	case len(s.Bases) != c.shards:
		return fmt.Errorf("it has %d bases: give one for each of the %d shards", len(s.Bases), c.shards)
	case len(fresh) < c.Quorum():
		// A councillor's key lives and dies with its log, and that log is the predecessor's.
		return fmt.Errorf("it has %d new councillors, and a successor's council needs %d: replace them with rotate-key", len(fresh), c.Quorum())
	}
	c.union, c.founded, c.succession = c.hash, c.Version(), s.clone()
	c.recoveries = make(map[Shard]*Recovery, c.shards)
	for i, base := range s.Bases {
		r := &Recovery{Era: c.founded, Shard: Shard(i), Time: at, Seats: c.Home(Shard(i))}
		if r.BaseIndex, r.BaseHash, err = ParseBase(base); err != nil {
			return fmt.Errorf("shard %d: %w", i, err)
		}
		c.recoveries[r.Shard] = r
	}
	return nil
}
