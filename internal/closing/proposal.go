package closing

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// RecoveryLapse is how far from its time a `recover` can be acted on. One from the future would take the shard's clock there.
const RecoveryLapse = time.Hour

// ErrNotNext reports a proposal that is for another epoch than the one after the present.
var ErrNotNext = errors.New("it does not succeed the shard's present epoch")

// A Proposal asks the council to certify an epoch. Each of its members has signed either the epoch itself or its consent.
//
//	proposal = epoch, then for each seat: (0 | 1 (0 | 1 excuse)) authenticator
type Proposal struct {
	Next    epoch.Epoch
	Backers [charter.Seats]Backer // by seat of Next
}

// A Backer is one member's signature in a proposal.
type Backer struct {
	Closes bool // it has signed a [epoch.Successor], with this Excuse, and not a [Consent]
	Excuse *epoch.Excuse
	By     chain.Authenticator
}

// Statement returns what the member in a seat has signed.
func (p *Proposal) Statement(seat int) epoch.Statement {
	if b := &p.Backers[seat]; b.Closes {
		return &epoch.Successor{Next: p.Next, Excuse: b.Excuse}
	}
	return &Consent{Shard: p.Next.Shard, Number: p.Next.Number}
}

// CheckSigned returns an error unless each process that the epoch names has signed its part, and each closer has synced.
func (p *Proposal) CheckSigned(c *charter.Checker) error {
	for seat := range p.Backers {
		b := &p.Backers[seat]
		if b.By.Seal.Process != p.Next.Seats[seat] || b.Closes && !b.By.Seal.Synced() {
			return errors.New("a signature is by another process than that in its seat, or lacks its nonce")
		}
		if err := b.By.Check(c, p.Statement(seat).Append(nil)); err != nil {
			return err
		}
	}
	return nil
}

// Check returns an error unless the council may replace the present epoch by the proposed one, under the checker's charter and at the council's time.
func (p *Proposal) Check(c *charter.Checker, present *epoch.Epoch, now time.Time) error {
	next := &p.Next
	if next.Shard != present.Shard || next.Number != present.Number+1 {
		return ErrNotNext
	}
	var err error
	if next.Era == present.Era {
		err = p.CheckClosing(c.Charter(), present)
	} else if err = checkSeats(c.Charter(), &next.Seats); err == nil {
		err = cmp.Or(p.checkRecovery(Recovery(c.Charter(), present, now), present), p.checkNoWatermark(c.Charter()))
	}
	if err != nil {
		return err
	}
	return p.CheckSigned(c)
}

func checkSeats(c *charter.Charter, seats *epoch.Seats) error {
	for i, p := range seats {
		if !c.Is(p.Server, charter.Server) || c.Member(p.Server).Standing == charter.Evicted {
			return errors.New("it seats someone who is no server, or is evicted")
		}
		for _, earlier := range seats[:i] {
			if c.Member(earlier.Server).Firm == c.Member(p.Server).Firm {
				return errors.New("it gives one firm two seats")
			}
		}
	}
	return nil
}

// CheckClosing is [Proposal.Check] for a successor in the same era, less the signatures. A closer proposes nothing that fails it.
func (p *Proposal) CheckClosing(c *charter.Charter, present *epoch.Epoch) error {
	if err := checkSeats(c, &p.Next.Seats); err != nil {
		return err
	}
	closers := 0
	for seat, b := range p.Backers {
		if b.Closes && present.Seats.Has(p.Next.Seats[seat].Server) {
			closers++
		}
	}
	switch {
	case closers < 2:
		return errors.New("fewer than two members of the present epoch have signed it")
	case !MayFollow(present, p.Next.Base):
		return errors.New("its base cannot follow that of the present epoch")
	}
	return nil
}

// MayFollow reports whether the council takes a base for an epoch's successor in the same era. Epoch 0 has no entries, so it ends at its own.
func MayFollow(present *epoch.Epoch, base reference.Point) bool {
	return mayExtend(present.Base, base) && (present.Number != 0 || base == present.Base)
}

func mayExtend(earlier, later reference.Point) bool {
	return later == earlier || later.Index > earlier.Index
}

func (p *Proposal) checkRecovery(r *charter.Recovery, present *epoch.Epoch) error {
	next := &p.Next
	if r == nil || r.Era != next.Era {
		return errors.New("no `recover` in force begins its era")
	}
	if r.Survivor != 0 {
		if next.Leader() != r.Survivor || !p.Backers[0].Closes || !present.Seats.Has(r.Survivor) || !mayExtend(present.Base, next.Base) {
			return errors.New("it is not led and signed by the survivor, with a base that can follow the present one")
		}
		return nil
	}
	if next.Seats.Servers() != r.Seats || next.Base != (reference.Point{Index: r.BaseIndex, Hash: r.BaseHash}) || !p.Backers[0].Closes {
		return errors.New("it does not have the seats and the base that the `recover` names, signed by the first")
	}
	// The signatures say that the named servers have waited, and one of them may be a rogue.
	if r.Lease > 0 && !p.Backers[1].Closes && !p.Backers[2].Closes {
		return errors.New("only one of the servers that the `recover` names has signed it")
	}
	return nil
}

// checkNoWatermark refuses one in the first epoch of an era. Under earlier rules all councillors must decide as older programs do.
//
// Attack: a survivor signs alone, and names a watermark far ahead. Later epochs inherit that, so the shard takes no write even once the rogue has gone.
func (p *Proposal) checkNoWatermark(c *charter.Charter) error {
	if p.Next.Watermark != 0 && c.Rules() >= charter.SixthRules {
		return errors.New("it begins an era with a watermark")
	}
	return nil
}

// Recovery returns the `recover` under which an epoch may be ended now, or nil. Only a shard's newest counts. The wait for leases does not use up its hour.
func Recovery(c *charter.Charter, e *epoch.Epoch, now time.Time) *charter.Recovery {
	r := c.NewestRecovery(e.Shard)
	if r == nil || r.Epoch != e.Number || r.Era <= e.Era || r.Time.Sub(now) > RecoveryLapse || now.Sub(r.Time) > RecoveryLapse+r.Lease {
		return nil
	}
	return r
}

// SilencesMembers reports whether the amendment of a `recover` with a base also evicts some of the epoch's members, as it can before version 4 of the rules.
//
// Attack: the firms abandon it, and a rogue publishes it. The members can no longer void it.
// Defence: servers leave it unused. The firms then sign it again, or name a survivor.
func SilencesMembers(c *charter.Charter, r *charter.Recovery, members [charter.Seats]charter.ID) bool {
	isEvicted := func(version int, id charter.ID) bool {
		m := c.At(version).Member(id)
		return m != nil && m.Standing == charter.Evicted
	}
	return slices.ContainsFunc(members[:], func(id charter.ID) bool { return isEvicted(r.Era, id) && !isEvicted(r.Era-1, id) })
}

// FirstRestore returns the earliest `recover` with a base that the firms have signed for an epoch, in force or not, or nil.
func FirstRestore(c *charter.Charter, e *epoch.Epoch) (first *charter.Recovery) {
	for r := c.NewestRecovery(e.Shard); r != nil && r.Era > e.Era; r = c.At(r.Era - 1).NewestRecovery(e.Shard) {
		if r.Epoch == e.Number && r.Survivor == 0 {
			first = r
		}
	}
	return first
}

// Append appends the proposal's encoding.
func (p *Proposal) Append(b []byte, t *chain.Table) []byte {
	b = p.Next.Append(b)
	for i := range p.Backers {
		backer := &p.Backers[i]
		if b = wire.AppendBool(b, backer.Closes); backer.Closes {
			b = epoch.AppendExcuse(b, backer.Excuse)
		}
		b = backer.By.Append(b, t)
	}
	return b
}

// Read decodes the proposal.
func (p *Proposal) Read(r *wire.Reader, t *chain.Table) {
	p.Next.Read(r)
	for i := range p.Backers {
		backer := &p.Backers[i]
		if backer.Closes = r.Bool(); backer.Closes {
			backer.Excuse = epoch.ReadExcuse(r)
		}
		backer.By.Read(r, t)
	}
}
