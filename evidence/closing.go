package evidence

import (
	"errors"
	"fmt"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A Closing is a process's vouch in an epoch, and its signature on a successor of that epoch.
// It is what the two deviations from the rule for closing have in common.
//
//	closing = (vouch authenticator) (successor authenticator)
type Closing struct {
	Vouch     epoch.SignedVouch
	Successor epoch.Successor
	By        chain.Authenticator // of the successor
}

// Kind returns KindDeviation.
func (*Closing) Kind() Kind { return KindDeviation }

// Accused implements [Proof].
func (p *Closing) Accused() charter.ID { return p.By.Seal.Server }

// Append appends the closing's encoding.
func (p *Closing) Append(b []byte) []byte {
	return p.By.Append(p.Successor.Append(p.Vouch.Append(b)), nil)
}

// Read decodes the closing.
func (p *Closing) Read(r *wire.Reader) {
	p.Vouch.Read(r)
	p.Successor.Read(r)
	p.By.Read(r, nil)
}

// A LateVouch proves that a process has vouched in an epoch after it had signed a successor. Its encoding is the closing's.
type LateVouch struct{ Closing }

// Convict implements [Proof].
func (p *LateVouch) Convict(c *charter.Checker) (*Guilt, error) {
	vouched, closed := p.Vouch.By.Seal.Number, p.By.Seal.Number
	if vouched <= closed {
		return nil, errors.New("the vouch is not under a later seal than the successor")
	}
	if err := checkBeside(c, &p.Vouch, &p.Successor, &p.By); err != nil {
		return nil, err
	}
	return guiltAt(&p.Vouch, fmt.Sprintf("a vouch under its seal %d, though it had closed the epoch under its seal %d", vouched, closed),
		"no vouch in an epoch after signing its successor"), nil
}

// A ShortBase proves that a process has signed a successor whose base lacks an entry that it had vouched for, with no excuse.
//
//	short base = closing trail (0 | 1 trail)
type ShortBase struct {
	Closing
	Trail Trail // to the base, from the index of the vouch if the base is above that
	// Refutation leads from the entry of the successor's excuse to the vouch. So that entry is no rival of the process's own.
	Refutation *Trail
}

// Convict implements [Proof].
func (p *ShortBase) Convict(c *charter.Checker) (*Guilt, error) {
	base := p.Successor.Next.Base
	if !p.Trail.avoids(p.Vouch.Point, base) {
		return nil, errors.New("the base is not shown to lack the entry")
	}
	if err := checkBeside(c, &p.Vouch, &p.Successor, &p.By); err != nil {
		return nil, err
	}
	if err := p.checkNotOrdered(c.Charter()); err != nil {
		return nil, err
	}
	if err := p.checkNotExcused(c); err != nil {
		return nil, err
	}
	signed := fmt.Sprintf("a vouch for that entry, with the hash %s, and a successor whose base lacks it: entry %d, with the hash %s",
		p.Vouch.Point.Hash.Short(), base.Index, base.Hash.Short())
	return guiltAt(&p.Vouch, signed, "a base with every entry that it had vouched for, or the two other members' vouches for a rival"), nil
}

// checkNotOrdered returns an error if the firms have named this base themselves, in a `recover` with no survivor, or may have.
func (p *ShortBase) checkNotOrdered(c *charter.Charter) error {
	next := &p.Successor.Next
	if c.At(next.Era) == nil {
		return fmt.Errorf("the successor goes by amendment %d: %w", next.Era, charter.ErrEarly)
	}
	r := c.Recovery(next.Shard, next.Era)
	if r != nil && r.Epoch == p.Vouch.Epoch && r.Survivor == 0 && next.Base == (reference.Point{Index: r.BaseIndex, Hash: r.BaseHash}) {
		return errors.New("the firms have named that base in an amendment")
	}
	return nil
}

// checkNotExcused returns an error if the successor's excuse may cover the vouch.
//
// It does not ask whether the excuse's signers sat in the epoch, but only that they are of two other firms.
// Otherwise a council that had failed could convict an honest member, by certifying a second epoch of that number.
func (p *ShortBase) checkNotExcused(c *charter.Checker) error {
	v, x := &p.Vouch, p.Successor.Excuse
	if t := p.Refutation; t != nil {
		if x == nil || t.From != x.Point() || !t.leadsTo(v.Point) {
			return errors.New("the trail does not refute the excuse")
		}
		return nil
	}
	if x == nil || x.Point().Index > v.Point.Index {
		return nil
	}
	firms := map[charter.Firm]bool{c.Charter().Member(p.Accused()).Firm: true}
	for i := range x {
		w := &x[i]
		err := w.Check(c)
		if errors.Is(err, charter.ErrEarly) {
			return err
		}
		if err == nil && w.Shard == v.Shard && w.Epoch == v.Epoch && w.Point == x.Point() {
			firms[c.Charter().Member(w.By.Seal.Server).Firm] = true
		}
	}
	if len(firms) == charter.Seats {
		return errors.New("the successor carries two other firms' vouches for a rival entry, which excuse it")
	}
	return nil
}

// Append appends the proof's encoding.
func (p *ShortBase) Append(b []byte) []byte {
	return wire.AppendOptional(p.Trail.append(p.Closing.Append(b)), p.Refutation, (*Trail).append)
}

// Read decodes the proof.
func (p *ShortBase) Read(r *wire.Reader) {
	p.Closing.Read(r)
	p.Trail.read(r)
	p.Refutation = wire.ReadOptional(r, (*Trail).read)
}
