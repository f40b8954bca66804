package witness

import (
	"time"

	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
)

// A full form brings its own exhibits, but the feed is replayed on this server's records. A
// witness that was away for a short while makes the stream's root from the last one that it
// had. Otherwise it lacks it until its own replica has caught up. The replay then waits,
// with the feed queued, and takes another full form only for the acknowledgement or the
// snapshot that the catching up needs, or when it has run out of patience.

// reachRoot makes a segment's roots from this server's records, as far as it can.
func (t *track) reachRoot(advances []trie.Advance) {
	if t.shard.state.Has(t.replica.View().Root) {
		return
	}
	for _, a := range advances {
		_, _ = t.shard.state.Advance(a.Root, a.Changes) // rootless finds out what came of it
	}
}

// rootless reports whether the replay is from a full form, and rests on a root that is not here yet.
func (t *track) rootless() bool {
	if t.adoptedAt != 0 && (t.replica == nil || t.shard.state.Has(t.replica.View().Root)) {
		t.adoptedAt = 0
		t.w.wake(t)
	}
	return t.adoptedAt != 0
}

// awaitsRoot reports whether a rootless replay loses nothing by waiting.
func (t *track) awaitsRoot(now time.Duration) bool {
	unaudited := func(m *replica.Input) bool {
		return m != nil && m.From == t.stream.Server && m.Position > t.confirmed.position
	}
	needed := len(t.held) > 0 && t.held[len(t.held)-1].out.Message.Answers > t.confirmed.position || unaudited(t.w.Own(t.stream.Shard).View().Offer)
	fed := len(t.feed) > 0 && !t.gap() || len(t.feed) == 0 && now-t.claims[0].at < stuckFor/2
	return fed && !needed && now-t.adoptedAt < t.w.Docket.Patience()
}
