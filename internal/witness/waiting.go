package witness

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
)

// Authenticators wait in memory, and must be compared though this server restarts (R9).
// Clients bring their receipts again. The messages that were acted on are in this server's
// own log, and a track's row says how far back to look for them. Of the rest, the row holds a few.

const (
	maxLookBack = 8 // closed segments
	maxSavedOld = 8
)

// Checkpointed tells the witness that this server's log of a shard has closed a segment.
// The rows go into the same batch, so that no crash can part the two.
func (w *Witness) Checkpointed(id charter.Shard) {
	s := w.shards[id]
	if s == nil {
		return
	}
	var waiting []*track
	for _, t := range w.tracks {
		if t.shard == s && len(t.claims)+len(t.disputed) > 0 {
			t.closedOver, waiting = min(t.lookBack()+1, maxLookBack), append(waiting, t)
		}
	}
	s.closedAt = w.World.Now()
	for _, t := range waiting {
		t.save()
	}
}

// lookBack returns how many closed segments of this server's log may hold the message of a claim.
func (t *track) lookBack() uint64 {
	if t.shard == nil || len(t.claims)+len(t.disputed) == 0 || t.shard.closedAt != 0 && t.waitingSince(t.w.World.Now()) > t.shard.closedAt {
		return 0
	}
	return t.closedOver
}

// LookBack returns how many closed segments of this server's log of a shard may hold a message
// whose authenticator is yet to be compared.
func (w *Witness) LookBack(id charter.Shard) (segments int) {
	for _, t := range w.tracks {
		if t.stream.Shard == id {
			segments = max(segments, int(t.lookBack()))
		}
	}
	return segments
}

// Passed reports whether the audit of a stream is beyond a position, or over.
func (w *Witness) Passed(stream chain.Stream, position uint64) bool {
	if w.shards[stream.Shard] == nil || !w.audits(stream) {
		return true
	}
	t := w.known(stream)
	return t != nil && (position <= max(t.confirmed.position, t.releasedTo()) || t.lost && position > t.kept)
}

// longWaiting returns the claims that the row holds: the first few that are old, the first that is
// disputed, and the furthest if some have waited long. A silent server may not have been
// challenged for them yet, and would otherwise never have to show or admit anything.
func (t *track) longWaiting() []claim {
	if t.shard == nil {
		return nil
	}
	list := slices.Concat(t.old[:min(len(t.old), maxSavedOld)], t.disputed[:min(len(t.disputed), 1)])
	if n := len(t.claims); n > 0 && (t.lookBack() > 0 || t.w.World.Now()-t.claims[0].at > stuckFor) {
		list = append(list, t.claims[n-1])
	}
	return list
}

// resume takes up the claims of a row. They count as from before a checkpoint, and so stay in it.
func (t *track) resume(waiting []chain.Authenticator) {
	for i := 0; i < len(waiting) && t.shard != nil; i++ {
		t.closedOver = max(t.closedOver, 1)
		t.expect(claimOf(&waiting[i], nil, t.w.World.Now()))
	}
}
