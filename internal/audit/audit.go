// Package audit replays an excerpt of a ledger for one who has no copy of the shard: a client that audits or traces,
// or an outside witness that makes a spot check. It believes nothing but hashes and signatures, and does no I/O.
package audit

import (
	"errors"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
)

// ErrWrong says that members have vouched for what the reference does not give from a state root with a receipt.
var ErrWrong = errors.New("the vouches are not what the rules give")

// Replay returns nil if an excerpt bears out the agreed one of some genuine vouches. With [ErrWrong] it returns a proof against each
// member that has itself signed the root from which the replay began. Any other error says only that the excerpt is of no use.
func Replay(c *charter.Checker, x *frame.Excerpt, agreed *epoch.Vouch, vouches *epoch.Vouches, visit evidence.Visitor) ([]evidence.Proof, error) {
	var from reference.Checkpoint
	if x.Start != nil {
		if err := CheckReceipt(c, agreed.Shard, x.Start); err != nil {
			return nil, err
		}
		from = x.Start.Vouches.Agreed().Checkpoint
	}
	if x.Segment == nil || x.Segment.From != from {
		return nil, errors.New("no segment starts from a state root with a receipt")
	}
	o, err := x.Segment.Replay(c, agreed, visit)
	if err != nil || evidence.Agrees(agreed, o) {
		return nil, err
	}
	var proofs []evidence.Proof
	for seat, v := range vouches {
		p := &evidence.WrongResult{Vouch: v, Segment: *x.Segment}
		if v.Checkpoint != from && x.Start != nil {
			p.Start = &x.Start.Vouches[seat]
		}
		if _, err := p.Convict(c); err == nil {
			proofs = append(proofs, p)
		}
	}
	return proofs, ErrWrong
}

// CheckReceipt returns an error unless the members of a certified epoch of that shard have made the vouches. They need not have synced them.
func CheckReceipt(c *charter.Checker, shard charter.Shard, f *epoch.Final) error {
	if f.Epoch.Shard != shard || !f.Vouches.Of(&f.Epoch.Epoch) {
		return errors.New("the vouches are not those of the shard's members")
	}
	return errors.Join(f.Epoch.Check(c), f.Vouches.Check(c))
}
