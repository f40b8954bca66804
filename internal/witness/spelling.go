package witness

import (
	"time"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// A full form starts at a checkpoint, and both sides replay all of it, though a stuck
// witness often lacks only a few inputs. So one that still has its replay first asks to be
// fed again from there, with the inputs spelt out. The server owes no answer to that.
const (
	// MaxSpelt bounds the entries that are fed again.
	MaxSpelt = 4096
	// While an acknowledgement is held the shard may be waiting too, so the witness asks soon and often.
	spellAfter = 20 * time.Millisecond
	spellEvery = 100 * time.Millisecond
	// Signatures are checked together if so many inputs wait, up to so many at once.
	minTogether, maxTogether = 16, 128
)

// spelling is a track's attempt to do without the full form.
type spelling struct {
	spellAt time.Duration
	// The attempt is over once the audit is this far.
	spellThrough uint64
	spellSince   time.Duration
}

// askToSpell is also for a mismatch, which the third replica can cause by a false feed.
func (t *track) askToSpell(now time.Duration) {
	if t.replica == nil || t.rootless() || t.dirty || now < t.spellAt || t.farBehind() {
		return
	}
	switch held := len(t.held) > 0; {
	case held && (len(t.disputed) > 0 || len(t.feed) > 0 && now-t.feed[0].at > spellAfter):
		t.spellAt = now + spellEvery
	case len(t.claims) > 0 && (t.gap() || now-t.claims[0].at > stuckFor/2):
		t.spellAt = now + stuckFor/2
	default:
		return
	}
	if n := len(t.claims); n > 0 && t.spellThrough <= t.confirmed.position {
		t.spellThrough, t.spellSince = t.claims[n-1].position, now
	}
	if t.w.Reachable(t.stream.Server) {
		ask := &frame.SpellAsk{Shard: t.stream.Shard, Incarnation: t.stream.Incarnation, From: t.head.Position + 1}
		t.w.World.Send(transport.Peer{Member: t.stream.Server}, ask)
	}
}

// beyondSpelling reports whether it will take the full form to reach the claims that wait.
func (t *track) beyondSpelling(now time.Duration) bool {
	switch {
	case t.replica == nil:
		return true
	case t.rootless():
		return !t.awaitsRoot(now)
	case t.farBehind():
		return t.gap() || now-t.claims[0].at > stuckFor/2
	}
	// A busy server is slow to feed again, and would be slower with a full form to make as well.
	// But it may have lost a stream that has ended, and the shard may be waiting for this witness.
	wait, third := max(stuckFor, t.w.Docket.Patience()/2), t.w.Checker.Charter().Seats(t.stream.Shard)[t.shard.seat.Third(t.seat)]
	if t.w.Own(t.stream.Shard).Current(t.seat) != t.stream.Incarnation || len(t.held) > 0 && !t.w.Reachable(third) {
		wait = stuckFor
	}
	return t.spellThrough > t.confirmed.position && now-t.spellSince > wait
}

// checkTogether has the signatures of many spelt-out inputs remembered, at half the price
// of checking each as it is replayed. It decides nothing.
func (t *track) checkTogether(items []fed) {
	batch, gate := t.w.Checker.NewBatch(), t.replica.Gate()
	gate.Checker = batch.Checker()
	for i := 0; i < len(items) && batch.Len() < maxTogether; i++ {
		item := &items[i]
		if item.batched = true; item.sender != nil {
			_, _ = gate.Sender(&item.input, item.sender.Path, item.sender.Signature)
		}
		if item.sender != nil || item.form == formRequests && len(item.writes)+len(item.reads) == 0 {
			_ = gate.Input(&item.input)
		}
	}
	batch.Verify()
}

func (t *track) farBehind() bool {
	return len(t.claims) > 0 && t.claims[len(t.claims)-1].position > t.head.Position+MaxSpelt
}

// gap reports whether the feed does not go on where the replay stopped. No waiting
// mends that: a part was lost with its connection, or hides an entry.
func (t *track) gap() bool {
	return t.replica != nil && !t.dirty && len(t.feed) > 0 && t.feed[0].position != t.head.Position+1
}
