package witness

import (
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/wire"
)

// A successor may have audited a stream beyond the backup to which its server then returns.
// The handover can no longer be joined to the end of that audit, and the successor has no
// replica to agree with. Had it audited nothing, it would found the new stream by replaying
// up to the handover. It is no worse off for knowing more: it does with a clean segment that
// leads there from a checkpoint which it audited.

// offshoots holds, for such handovers, where that segment begins.
type offshoots map[wire.Hash]uint64

// noteOffshoots is given a segment behind the audit, and the claims that it agrees with.
func (t *track) noteOffshoots(replay *evidence.Replay, agreed []claim) {
	first := replay.Segment.First()
	hash, _ := replay.Hash(first)
	for _, c := range agreed {
		if !c.handover {
			continue
		}
		if p, ok := t.printAt(first); first == 1 || ok && p == frame.PrintOf(hash) {
			if t.offshoots == nil {
				t.offshoots = offshoots{}
			}
			t.offshoots[c.hash] = first
		}
	}
}

// shootsOff reports whether a handover that is lost follows from the audited chain. An
// agreement later than where they may part says nothing of it.
func (t *track) shootsOff(handover wire.Hash) bool {
	first, ok := t.offshoots[handover]
	return ok && first >= t.agreedAt && t.handovers[handover] == handoverLost
}

// onlySource reports whether this server's replica needs a snapshot from the stream's server, and
// the third is shunned. Its own records are then too old to agree with, and as good as none.
func (t *track) onlySource() bool {
	if t.shard == nil || !t.w.Docket.Shunned(t.third()) {
		return false
	}
	offer := t.w.Own(t.stream.Shard).View().Offer
	return offer != nil && offer.From == t.stream.Server
}
