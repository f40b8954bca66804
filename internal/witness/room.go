package witness

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// A server can invent incarnations, and sign what can never be compared, at little
// cost. So each has only so much room at a witness. Nothing is forgotten to make
// more, or a rogue could shed its history by flooding: a track leaves memory only
// when its row says all that matters, and comes back when it is next named. What
// finds no room is not acted on, and its server is suspected meanwhile.

const (
	fewTracks = 16 // of one server and shard; these many always stay in memory
	// maxTracks bounds those that cannot leave it. A witness that was away may need
	// a whole line of ancestors at once.
	maxTracks = maxAncestors + 64
	// maxBacklog bounds the bytes of one server that wait to be compared or replayed.
	maxBacklog = 96 << 20
)

// A room is what one server takes up at this witness.
type room struct {
	tracks, busy map[charter.Shard]int
	backlog
	crowdedAt time.Duration // when something that matters last found no room
	detained  bool

	retracing     int // requests for stamped segments that are out
	unheededUntil time.Duration

	overlaysPaidAt time.Duration // see paysForOverlay
}

// A backlog is in bytes, roughly. Anyone can bring old authenticators, so those are
// counted apart and cannot keep out the server's own messages.
type backlog struct{ ahead, behind int }

// A tenant is a track's share of its server's room.
type tenant struct {
	room            *room
	share           backlog
	busy            bool
	namedAt, seenAt time.Duration // by anyone; and as the ancestor of a stream in doubt
}

func (w *Witness) room(server charter.ID) *room {
	if w.rooms[server] == nil {
		w.rooms[server] = &room{tracks: map[charter.Shard]int{}, busy: map[charter.Shard]int{}}
	}
	return w.rooms[server]
}

func (c *claim) weight() int {
	n := 512 + len(c.entry)
	if c.message != nil {
		n += 32 * len(c.message.Entries)
	}
	return n
}

// hasRoomFor reports whether the track may keep a claim beyond its audit waiting.
func (t *track) hasRoomFor(c *claim) bool {
	if !c.weighty() {
		return t.room.ahead < maxBacklog
	}
	if t.room.ahead >= maxBacklog*3/2 {
		t.w.crowded(t.stream)
		return false
	}
	return true
}

// crowded suspects a server until it has left room for a while. Clearing what waits
// makes room, and an honest server can always do that.
func (w *Witness) crowded(stream chain.Stream) {
	if s, _ := w.placeOf(stream); s == nil {
		return
	}
	r := w.room(stream.Server)
	if r.crowdedAt = w.World.Now(); !r.detained {
		r.detained = true
		w.Docket.Detain(stream.Server)
		w.Docket.Logger.Warn("a server has signed more than can wait to be audited, and is suspected until it answers", "server", w.Checker.Charter().Member(stream.Server).Name)
	}
}

// occupy counts what the track has just taken on, until the next recount.
func (t *track) occupy(more backlog) {
	t.setShare(backlog{t.share.ahead + more.ahead, t.share.behind + more.behind}, true)
}

func (t *track) setShare(now backlog, busy bool) {
	r := t.room
	r.backlog = backlog{r.ahead + now.ahead - t.share.ahead, r.behind + now.behind - t.share.behind}
	if busy && !t.busy {
		r.busy[t.stream.Shard]++
	} else if t.busy && !busy {
		r.busy[t.stream.Shard]--
	}
	t.share, t.busy = now, busy
}

// recount works out the track's share afresh. A claim that has waited lets go of its
// parcel, which may be far larger.
func (t *track) recount(now time.Duration) {
	weigh := func(list []claim) (n int) {
		for i := range list {
			if n += list[i].weight(); now-list[i].at > stuckFor {
				list[i].detach()
			}
		}
		return n
	}
	share := backlog{weigh(t.claims) + weigh(t.disputed), weigh(t.old) + 2048*len(t.owed)}
	for i := range t.feed {
		share.ahead += t.feed[i].weight
	}
	if now-t.confirmed.at > stuckFor {
		t.confirmed.detach()
	}
	busy := share != backlog{} || !t.dormant(now)
	if t.room.behind >= maxBacklog {
		t.excused = nil // clients bring those receipts again
	}
	share.behind += 64 * len(t.excused)
	t.setShare(share, busy)
	if r := t.room; r.detained && now-r.crowdedAt > t.w.Docket.Patience() {
		r.detained = false
		t.w.Docket.Undetain(t.stream.Server)
	}
}

func (c *claim) detach() {
	if c.parcel != nil {
		c.whole, c.parcel = new(c.authenticator()), nil
	}
}

// dormant reports whether a track with no backlog could be made again from its row
// with no gain to its server.
func (t *track) dormant(now time.Duration) bool {
	if t.shard != nil && (slices.Contains(t.shard.live[t.seat], t) || t.current()) {
		return false
	}
	working := t.dirty || t.holding || t.fetching || t.retraceAt != 0 || t.probing || t.detained || len(t.pieces) > 0 || now-t.seenAt < 2*saveEvery && t.seenAt != 0
	damning := t.refused != 0 || t.contradicted || t.agreedAt > t.releasedTo()
	return !working && !damning
}

// unload reports whether a track that was just counted and saved leaves memory.
// One with history to release stays as long as it can, since the wait would start again.
func (t *track) unload(now time.Duration) bool {
	w, n := t.w, t.room.tracks[t.stream.Shard]
	spent := now-t.namedAt > pastFor && len(t.audited) == 0
	if t.busy || n <= fewTracks || n <= maxTracks && !spent {
		return false
	}
	if (t.saved == savedTrack{lost: t.lost, kept: t.kept, founded: true}) {
		w.Disk.Delete(t.row(storage.RowTrack)) // it has no history
	}
	t.room.tracks[t.stream.Shard]--
	delete(w.byName, t.stream)
	return true
}

// known returns a stream's track if there is one, in memory or on disk.
func (w *Witness) known(stream chain.Stream) *track {
	if t := w.byName[stream]; t != nil {
		t.namedAt = w.World.Now()
		return t
	}
	row, err := w.Disk.Get(rowOf(storage.RowTrack, stream))
	if err == nil && row != nil {
		err = w.loadTrack(row)
	}
	if err != nil {
		w.Fail(err)
	}
	return w.byName[stream]
}

// newTrack returns nil if there is no call to audit the stream.
func (w *Witness) newTrack(stream chain.Stream) *track {
	gate, err := replica.NewGate(w.Checker, stream.Shard, stream.Server)
	if err != nil || !w.audits(stream) {
		return nil
	}
	now := w.World.Now()
	t := &track{w: w, stream: stream, gate: gate, tenant: tenant{room: w.room(stream.Server), namedAt: now}}
	if t.shard, t.seat = w.placeOf(stream); t.shard != nil {
		t.caughtUp = t.shard.caughtUp[t.seat]
	}
	// Spread the tracks' writes to disk over time.
	t.saveAt = now + time.Duration(w.World.Random()%uint64(saveEvery))
	t.room.tracks[stream.Shard]++
	w.byName[stream], w.tracks = t, append(w.tracks, t)
	return t
}
