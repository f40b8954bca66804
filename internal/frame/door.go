package frame

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
)

// Revoking a client and evicting a server are the remedies for a stolen key and for a flood. So such a member is
// shown nothing that is written afterwards, and can make no replica log anything. But it may be honest. It must still
// learn that it is out, and of forks, and hand over what only it has: a proof, a receipt, a move that it has approved.
// And a shard needs an evicted server's grants until its seat there has moved.

// PutOut reports whether the firms have revoked a client, or evicted a server that has left its last seat.
func PutOut(c *charter.Charter, member charter.ID) bool {
	standing := c.Member(member).Standing
	return standing == charter.Revoked || standing == charter.Evicted && c.Retired(member)
}

// ShareOf returns the firm whose shares a member uses up. All that are put out count as one more firm.
func ShareOf(c *charter.Charter, member charter.ID) charter.Firm {
	if PutOut(c, member) {
		return charter.MaxFirms
	}
	return c.Member(member).Firm
}

// MayAudit reports whether a member may see a shard's logs and versions, and challenge its replicas.
func MayAudit(c *charter.Charter, member charter.ID, shard charter.Shard) bool {
	if standing := c.Member(member).Standing; standing != charter.Revoked && standing != charter.Evicted {
		return true
	}
	_, seated := c.SeatOf(shard, member)
	return seated
}

// Sendable drops the deviations for revoked clients from some frames that are about to leave. They have
// waited for a sync, and the revocation may have come meanwhile.
func Sendable(c *charter.Charter, frames []Outgoing) []Outgoing {
	return slices.DeleteFunc(frames, func(out Outgoing) bool {
		e, isEvidence := out.Frame.(*Evidence)
		if !isEvidence || e.Item.Kind() != evidence.KindDeviation {
			return false
		}
		to := c.Member(out.To.Member)
		return to != nil && to.Standing == charter.Revoked
	})
}

// Admitted reports whether the standing of a frame's sender lets a member act on it.
func Admitted(c *charter.Charter, from charter.ID, f Frame) bool {
	if standing := c.Member(from).Standing; standing != charter.Revoked && standing != charter.Evicted {
		return true
	}
	switch f := f.(type) {
	case *Ping, *StatusAsk, *Status, *Summary, *Want, *CharterAsk, *News, *ApprovalAsk, *RosterAsk:
		return true
	case *Report, *Verdicts, *Receipts, *Tip, *Certificates: // signatures, and what became of them
		return true
	case *Segment, *Backfill, *SnapshotPart, *Versions, *Value, *Page, *Strides, *Prints, *Holding, *RosterAnswer: // these count only if they were asked for
		return true
	case *Evidence:
		ch, isChallenge := f.Item.(*evidence.Challenge)
		return !isChallenge || MayAudit(c, from, ch.Shard)
	case *SegmentAsk:
		return MayAudit(c, from, f.Stream.Shard)
	case *VersionsAsk:
		return MayAudit(c, from, f.Shard)
	case *DiscardedAsk:
		return MayAudit(c, from, f.Shard)
	}
	return !PutOut(c, from) // the handlers of the rest look at who has a seat
}
