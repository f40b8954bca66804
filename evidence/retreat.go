package evidence

import (
	"errors"
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/wire"
)

// A Retreat proves that a process has vouched for an entry, and later in that epoch for one that is a whole [epoch.Window] before it.
//
// Attack: a server answers from an invented ledger, so long that the true one never reaches a rival entry.
// Defence: its next vouch for the true ledger convicts it.
//
//	retreat = (vouch authenticator) (vouch authenticator)
type Retreat struct{ Earlier, Later epoch.SignedVouch }

// Kind returns KindDeviation.
func (*Retreat) Kind() Kind { return KindDeviation }

// Accused implements [Proof].
func (p *Retreat) Accused() charter.ID { return p.Earlier.By.Seal.Server }

// Convict implements [Proof].
func (p *Retreat) Convict(c *charter.Checker) (*Guilt, error) {
	if !IsRetreat(&p.Earlier, &p.Later) {
		return nil, errors.New("the second vouch is not a later one of the same process and epoch, for an entry far before the first's")
	}
	if err := errors.Join(p.Earlier.Check(c), p.Later.Check(c)); err != nil {
		return nil, err
	}
	return guiltAt(&p.Later, fmt.Sprintf("a vouch for this entry, though it had vouched for entry %d before", p.Earlier.Point.Index),
		fmt.Sprintf("no vouch for an entry that is %d or more before its highest", epoch.Window)), nil
}

// IsRetreat reports whether two vouches would make a [Retreat], if they are genuine.
func IsRetreat(earlier, later *epoch.SignedVouch) bool {
	a, b := earlier.By.Seal, later.By.Seal
	follows := a.Process == b.Process && a.Number < b.Number && earlier.Shard == later.Shard && earlier.Epoch == later.Epoch
	return follows && earlier.Point.Index > later.Point.Index && earlier.Point.Index-later.Point.Index >= epoch.Window
}

// Append appends the proof's encoding.
func (p *Retreat) Append(b []byte) []byte { return p.Later.Append(p.Earlier.Append(b)) }

// Read decodes the proof.
func (p *Retreat) Read(r *wire.Reader) {
	p.Earlier.Read(r)
	p.Later.Read(r)
}
