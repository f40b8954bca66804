package ranking

import (
	"errors"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A Tail is what a member's disk holds for the last entry that it has vouched for: the leader's vouch, and then a follower's own.
//
// Members store a receipt only now and then, so the newest acknowledged writes have none on any disk. But a receipt needs all three.
// So within one epoch an honest member's ledger has each such write that was made before its disk was copied, and no rival to a later one.
// Of two members one is honest. Once the epoch has ended that no longer holds, since the next base may have left the entry out.
//
//	tail = list of (vouch authenticator)
type Tail []epoch.SignedVouch

// Point returns the entry. The tail must not be empty.
func (t Tail) Point() reference.Point { return t[0].Point }

// IsSeconded reports whether a follower has vouched too. A leader alone can invent any ledger.
func (t Tail) IsSeconded() bool { return len(t) == 2 }

// Append appends the tail's encoding.
func (t Tail) Append(b []byte) []byte { return wire.AppendList(b, t, (*epoch.SignedVouch).Append) }

// ReadTail decodes a tail, and checks no signature.
func ReadTail(b []byte) (Tail, error) {
	r := wire.NewReader(b)
	t := Tail(wire.ReadList(r, 2, (*epoch.SignedVouch).Read))
	if r.Done() != nil || len(t) == 0 {
		return nil, errors.New("it is not one or two vouches")
	}
	return t, nil
}

// Holder returns the member whose tail it is.
func (t Tail) Holder() charter.ID { return t[len(t)-1].By.Seal.Server }

// OpenTail decodes a tail, and checks that it is of the epoch with that number and those members.
func OpenTail(c *charter.Checker, b []byte, s charter.Shard, number uint64, members [charter.Seats]charter.ID) (Tail, error) {
	t, err := ReadTail(b)
	if err != nil {
		return nil, err
	}
	for i := range t {
		v, by := &t[i], t[i].By.Seal.Server
		isSeated := i == 0 && by == members[0] || i == 1 && (by == members[1] || by == members[2])
		if !isSeated || v.Shard != s || v.Epoch != number || v.Point != t.Point() {
			return nil, errors.New("the vouches are not for one entry, by that epoch's leader and follower")
		}
		if err := v.Check(c); err != nil {
			return nil, err
		}
	}
	return t, nil
}
