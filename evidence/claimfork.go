package evidence

import (
	"errors"
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/wire"
)

// A ClaimFork proves that a [Claim] names another ledger or state root than its process has vouched for in that epoch.
//
// An honest process claims only at a point that is final in its copy, and with its own root there. If it vouches after that, the epoch
// is open to it: it has set nothing aside, taken no other records, and gone on from that point. An earlier vouch binds it only
// at the very same point, since a member that has stopped may give way to a rival ledger.
//
//	claim fork = (the claim's statement, authenticator) (vouch authenticator) (0 | 1 trail)
type ClaimFork struct {
	Claim epoch.SignedVouch // see [Claim.Head]
	Vouch epoch.SignedVouch
	Trail *Trail // along the longer ledger, from the index of the shorter, if it is those that differ
}

// Kind returns KindFork.
func (*ClaimFork) Kind() Kind { return KindFork }

// Accused implements [Proof].
func (f *ClaimFork) Accused() charter.ID { return f.Claim.By.Seal.Server }

// Conflict returns in words what the two have signed that cannot both be so, or "". It checks no signature.
func (f *ClaimFork) Conflict() string {
	m, v := &f.Claim, &f.Vouch
	isLater := v.By.Seal.Number > m.By.Seal.Number
	shorter, longer := m.Point, v.Point
	if shorter.Index > longer.Index {
		shorter, longer = longer, shorter
	}
	spanOneCheckpoint := max(m.Checkpoint.Index, v.Checkpoint.Index) <= shorter.Index
	switch {
	case m.Claim == nil || v.Claim != nil || !isLater && m.Point != v.Point:
	case f.Trail != nil:
		if f.Trail.avoids(shorter, longer) {
			return fmt.Sprintf("a claim on that ledger, and then a vouch for a rival one, at entry %d", v.Point.Index)
		}
	case v.Point.Index+epoch.Window <= m.Point.Index:
		return fmt.Sprintf("a claim on that ledger, and then a vouch for entry %d, which is far before its end", v.Point.Index)
	case v.HasResults() && m.Checkpoint != v.Checkpoint && (spanOneCheckpoint || m.Point == v.Point):
		return fmt.Sprintf("a claim on the state root %s of entry %d, and a vouch for %s of entry %d",
			m.Checkpoint.Root.Short(), m.Checkpoint.Index, v.Checkpoint.Root.Short(), v.Checkpoint.Index)
	}
	return ""
}

// Convict implements [Proof].
func (f *ClaimFork) Convict(c *charter.Checker) (*Guilt, error) {
	signed := f.Conflict()
	if signed == "" {
		return nil, errors.New("the claim and the vouch are not shown to differ")
	}
	if err := checkBeside(c, &f.Claim, &f.Vouch.Vouch, &f.Vouch.By); err != nil {
		return nil, err
	}
	return guiltAt(&f.Claim, signed, "one history, the same for everyone"), nil
}

// Append appends the proof's encoding.
func (f *ClaimFork) Append(b []byte) []byte {
	return wire.AppendOptional(f.Vouch.Append(f.Claim.Append(b)), f.Trail, (*Trail).append)
}

// Read decodes the proof.
func (f *ClaimFork) Read(r *wire.Reader) {
	readVouchOrClaim(&f.Claim, r)
	f.Vouch.Read(r)
	f.Trail = wire.ReadOptional(r, (*Trail).read)
}
