package evidence

import (
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// An Opening settles a [Challenge] of the vouch for an epoch's first entry, which has no request, and so no result.
//
// Attack: a rogue closes an epoch on a base that is further from any receipt than a [Segment] can reach, and challenges an honest
// member's vouch for the entry after that. Defence: this answer. It leaves the vouch's state root unproven, so a member that has
// worked out another does not take it. Every later entry must be borne out from a root that has a receipt.
//
//	opening = certified epoch, entry
type Opening struct {
	Epoch epoch.Certified
	Entry reference.Entry
}

// Kind returns KindAnswer.
func (*Opening) Kind() Kind { return KindAnswer }

// Settle returns an error unless the answer settles a valid challenge.
func (a *Opening) Settle(c *charter.Checker, ch *Challenge) (Settlement, error) {
	v, e := &ch.Vouch, &a.Entry
	isFirst := a.Epoch.Shard == v.Shard && a.Epoch.Number == v.Epoch && e.Before() == a.Epoch.Base && e.Point() == v.Point
	if !isFirst || len(e.Requests) > 0 || v.Answer != nil || v.Claim != nil {
		return Settlement{}, errNoAnswer
	}
	return Settlement{Means: fmt.Sprintf("the empty entry that opens epoch %d", v.Epoch), AssumesRoot: true}, a.Epoch.Check(c)
}

// Append appends the answer's encoding.
func (a *Opening) Append(b []byte) []byte { return a.Entry.Append(a.Epoch.Append(b)) }

// Read decodes the answer.
func (a *Opening) Read(r *wire.Reader) {
	a.Epoch.Read(r)
	a.Entry.Read(r)
}
