package charter

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"quayside.example/ledgerwatch/wire"
)

// A Succession makes an [Amendment] the founding of a successor union, for when the council is lost.
//
// The successor's file is its predecessor's, with that amendment at its end. So members keep their IDs and versions
// go on counting, and the records and ledgers that name them keep their meaning. But the amendment's hash is a new
// identity, and nothing that is signed in one of the unions counts in the other. The firms sign the hash of
//
//	"ledgerwatch succession 2" previous number, list of changes, predecessor time, list of bases, list of origins unless that is empty
//
// No council certifies it. It is therefore taken only from a file or by [Charter.Succeed], and has no
// encoding that members could pass on: one that was signed and abandoned cannot touch a union that runs.
type Succession struct {
	Predecessor string   `json:"predecessor"` // its [Charter.Union] in hexadecimal
	Time        string   `json:"time"`        // like 2027-01-31T09:00:00Z; the new era's clock starts there
	Bases       []string `json:"bases"`       // one for each shard, as [FormatBase] writes them
	// Origins has one for each base, as [Origin.String] writes them. The first release gave none.
	Origins []string `json:"origins,omitempty"`
}

// An Origin says where a successor's base was found. By that a disk can tell whether the base has its writes, though it may not hold the base.
type Origin struct {
	Era   int
	Epoch uint64 // the last that is known to have the base on its ledger
	// TrimsLeader says that the disk of that epoch's leader went further, and that a follower's surviving disk showed that to be unacknowledged.
	TrimsLeader bool
	// IsWhole says that the base has every acknowledged write.
	IsWhole bool
}

const trimmedMark, wholeMark = "/trimmed", "/whole"

// String gives the era and the epoch, and then any marks, like "3/12" or "3/12/trimmed/whole".
func (o Origin) String() string {
	text := fmt.Sprintf("%d/%d", o.Era, o.Epoch)
	if o.TrimsLeader {
		text += trimmedMark
	}
	if o.IsWhole {
		text += wholeMark
	}
	return text
}

// Compare is positive if o is of the later epoch. A successor counts epochs afresh, in a later era.
func (o Origin) Compare(other Origin) int {
	return cmp.Or(cmp.Compare(o.Era, other.Era), cmp.Compare(o.Epoch, other.Epoch))
}

func parseOrigin(text string) (o Origin, ok bool) {
	_, _ = fmt.Sscanf(text, "%d/%d", &o.Era, &o.Epoch) // a failure shows in the comparison
	o.TrimsLeader, o.IsWhole = strings.Contains(text, trimmedMark), strings.Contains(text, wholeMark)
	return o, o.Era >= 0 && o.String() == text
}

// Origin returns that of a shard's base in this union's founding, if that gives one.
func (c *Charter) Origin(s Shard) (Origin, bool) {
	if founding := c.Founding().succession; founding != nil && len(founding.Origins) > 0 {
		return parseOrigin(founding.Origins[s])
	}
	return Origin{}, false
}

var errSuccession = errors.New("it founds a successor union, which no running member takes: stop the old union, and adopt each disk into the new one")

func (s *Succession) append(b []byte) []byte {
	b = appendTexts(appendText(&s.Time, appendText(&s.Predecessor, b)), s.Bases)
	if len(s.Origins) > 0 {
		b = appendTexts(b, s.Origins)
	}
	return b
}

func (s *Succession) clone() *Succession {
	if s == nil {
		return nil
	}
	return &Succession{s.Predecessor, s.Time, slices.Clone(s.Bases), slices.Clone(s.Origins)}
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
	isMalformed := func(origin string) bool {
		_, ok := parseOrigin(origin)
		return !ok
	}
	switch {
	case s.Predecessor != c.union.String():
		return fmt.Errorf("it succeeds union %.64q, but this is union %s", s.Predecessor, c.union)
	case len(s.Bases) != c.shards:
		return fmt.Errorf("it has %d bases: give one for each of the %d shards", len(s.Bases), c.shards)
	case len(s.Origins) > 0 && len(s.Origins) != c.shards || slices.ContainsFunc(s.Origins, isMalformed):
		return errors.New("its origins are not one era and epoch for each base: propose it again with `ledgerwatch charter succeed`")
	case len(fresh) < c.Quorum():
		// A councillor's key lives and dies with its log, and that log is the predecessor's.
		return fmt.Errorf("it has %d new councillors, and a successor's council needs %d: replace them with rotate-key", len(fresh), c.Quorum())
	}
	c.union, c.founded, c.succession = c.hash, c.Version(), s.clone()
	if at.After(c.start) {
		c.start = at
	}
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
