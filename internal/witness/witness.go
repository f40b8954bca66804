// Package witness audits other servers and keeps track of who is trusted.
//
// A [Witness] follows the streams of the servers with which it shares a shard. It
// replays each from its compact feed (feed.go, replay.go), compares every
// authenticator that it hears of with the chain that results (compare.go,
// report.go), and releases what it has audited (release.go). It holds its own server's
// acknowledgements until it could bear out the replies that they let go (pledge.go).
// When it is stuck it asks to be fed again (spelling.go), or for stamped segments
// (stamp.go), and as a last remedy challenges for the full form (fetch.go).
//
// That is the usual way, and track.go has its state. The other files are for when a
// server restarts (ancestry.go, founding.go, opinion.go, waiting.go), loses its log (loss.go, bearout.go, testimony.go),
// drags out an audit (deadline.go), floods its witnesses (room.go) or changes seats (seats.go).
//
// Challenges, suspicion and gossip are in package dispute.
//
// Nothing here has a clock, a socket or a goroutine: the [dispute.World] is passed in, and
// one goroutine makes every call. Nothing here convicts, either. It only collects
// what package evidence then judges.
package witness

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Config is what a Witness shares with the rest of its server.
type Config struct {
	World       dispute.World
	Checker     *chain.Checker
	Signer      chain.Signer
	Incarnation chain.Incarnation
	Disk        storage.Disk
	Store       *storage.Store
	Docket      *dispute.Tracker
	// Own returns this server's own replica of a shard.
	Own func(charter.Shard) *replica.Replica
	// Reachable reports whether a server that shares a shard is answering pings.
	Reachable func(charter.ID) bool
	// Running returns the incarnation that such a server's pings last named.
	Running func(charter.ID) chain.Incarnation
	// Acknowledge sends an acknowledgement that was held, in the batch being built.
	Acknowledge func(*chain.Point, *replica.Output)
	// Fail is told of a disk error, after which the server must stop.
	Fail func(error)
}

// A Witness audits the streams of other servers.
type Witness struct {
	Config
	shards map[charter.Shard]*shard
	tracks []*track // in order of creation, so that a simulation repeats
	byName map[chain.Stream]*track
	rooms  map[charter.ID]*room
	dirty  []*track // those that may be able to replay further

	steps replica.Scratch
	entry []byte // the input being replayed

	holding     []*track // those that hold acknowledgements, or lately did
	pledgeLog   pledgeLog
	testimonies testimonies
	stamps      []dueStamp
	presence

	past      []pastPiece // audited pieces that are still in memory, oldest first
	pastLinks int
	spot      spotCheck

	// The row of prints that was last read, from a position on.
	row     []print
	rowOf   *track
	rowFrom uint64
}

// shard is what a resident witness has of one shard beyond its tracks.
type shard struct {
	seat  replica.Seat // this server's
	state *storage.State
	own   outputs // the messages of this server's replica
	// closedAt is when this server's log last closed a segment, or 0 if not in this run.
	closedAt time.Duration
	// live holds each other seat's tracks that have a replay, the most recently
	// heard last. There is more than one around a restart.
	live [charter.Seats][]*track
	// caughtUp is when any of each seat's tracks last was; a new one starts from there.
	caughtUp [charter.Seats]time.Duration
	heard    [charter.Seats]bool
	blank    bool // this server's replica was empty when it first heard from a fellow
	level    bool // it has caught up with a leader, in this run
}

// maxLive bounds the replays of one server in a shard, however many incarnations it invents.
const maxLive = 3

// New returns a server's witness, as far along as its disk says.
func New(cfg Config) (*Witness, error) {
	w := &Witness{Config: cfg, shards: map[charter.Shard]*shard{}, byName: map[chain.Stream]*track{}, rooms: map[charter.ID]*room{}}
	for _, id := range w.Checker.Charter().ShardsOf(w.Signer.Member) {
		if err := w.Reseat(id); err != nil {
			return nil, err
		}
	}
	if err := storage.Each(w.Disk, storage.RowTrack, w.loadEarly); err != nil {
		return nil, err
	}
	w.testimonies.byShard = map[charter.Shard][]filed{}
	if err := storage.Each(w.Disk, storage.RowTestimony, w.loadTestimony); err != nil {
		return nil, err
	}
	return w, storage.Each(w.Disk, storage.RowPledges, w.loadPledgeLog)
}

func (w *Witness) audits(stream chain.Stream) bool {
	return chain.Accountable && stream.Server != w.Signer.Member && !w.Docket.Ended(stream.Server)
}

// track returns the track of a stream that a genuine authenticator names, or nil
// if there is no call to audit it, or no room.
func (w *Witness) track(stream chain.Stream) *track {
	if !w.audits(stream) {
		return nil
	}
	if w.byName[stream] == nil && w.room(stream.Server).busy[stream.Shard] >= maxTracks {
		w.crowded(stream)
		return nil
	}
	if t := w.known(stream); t != nil {
		return t
	}
	return w.newTrack(stream)
}

// resident is track for streams of which this server is a resident witness.
func (w *Witness) resident(stream chain.Stream) *track {
	if w.shards[stream.Shard] == nil {
		return nil
	}
	if t := w.track(stream); t != nil && t.shard != nil {
		return t
	}
	return nil
}

// Hear takes in a parcel from another server. It clears the Input of any message
// that the server must not act on, because its authenticator could never be compared.
func (w *Witness) Hear(p *frame.Parcel) {
	if !chain.Accountable {
		return
	}
	now := w.World.Now()
	for i := range p.Items {
		item, point := &p.Items[i], &p.Seal.Points[i]
		t := w.resident(p.Seal.Stream(i))
		if t == nil {
			item.Input = nil
			continue
		}
		if t.firstHeard == 0 {
			t.firstHeard = point.Position
		}
		if seat := t.seat; !t.shard.heard[seat] {
			t.shard.heard[seat], t.predates, t.firstHeard = true, true, point.Position
			t.shard.blank = t.shard.blank || w.Own(t.stream.Shard).View().Last == 0
		}
		t.heard = now
		t.enliven()
		c := claim{position: point.Position, hash: p.Seal.Hash(i), at: now, entry: item.Entry, message: item.Message, parcel: p.Seal, index: i}
		if !t.heeds(c) {
			item.Input = nil
		} else if item.Input != nil && w.Docket.Shunned(w.Signer.Member) {
			// Nobody feeds this witness now, and it may be switched off before it has fetched the log.
			w.Docket.ToResidents(t.stream, &frame.Tip{Why: frame.ToCompare, Authenticator: c.authenticator()})
		}
	}
	for _, feed := range p.Feeds {
		stream := chain.Stream{Server: p.Seal.Server, Incarnation: p.Seal.Incarnation, Shard: feed.Shard}
		if t := w.byName[stream]; t != nil && t.shard != nil && !t.lost && w.Docket.State(stream.Server) != dispute.Exposed {
			t.hearFeed(feed.Run, now)
		}
	}
}

// Heeds is Hear for a message that came with its own genuine authenticator, and
// reports whether the server may act on it.
func (w *Witness) Heeds(a *chain.Authenticator) bool {
	t := w.resident(a.Stream)
	return t != nil && t.heeds(claimOf(a, nil, w.World.Now()))
}

// Backs reports whether the offer of a snapshot is on the audited chain.
// If the stream is not founded, the third replica must have the same snapshot.
func (w *Witness) Backs(stream chain.Stream, offer *replica.Input) bool {
	if !chain.Accountable {
		return true
	}
	t, position := w.byName[stream], offer.Position
	if t == nil || t.shard == nil || position <= t.opened || position > t.confirmed.position || len(t.disputed) > 0 {
		return false
	}
	if hash, ok := t.hashAt(position); !ok || hash != chain.Link(offer.Prev, position, wire.Sum(offer.Message.Append(nil))) {
		return false
	}
	third := t.shard.seat.Third(t.seat)
	holder := w.Checker.Charter().Seats(stream.Shard)[third] // a former one may be of the offerer's firm
	return position > t.agreedAt && t.founded() || slices.ContainsFunc(t.shard.live[third], func(u *track) bool {
		return u.stream.Server == holder && u.replica != nil && u.replica.WouldOffer(offer.Message)
	})
}

// Sent tells the witness of a message that this server's own replica has logged,
// which other streams' feeds will point to.
func (w *Witness) Sent(point *chain.Point, m *replica.Message) {
	if !chain.Accountable {
		return
	}
	s := w.shards[point.Shard]
	if s == nil {
		return
	}
	out := output{position: point.Position, prev: point.Prev, message: m, at: w.World.Now()}
	s.own.add(out)
	s.acknowledged(w.Signer.Member, s.seat, w.Incarnation, nil, out)
}

// Compare checks a genuine authenticator against its stream, if this server is a
// resident witness of it.
func (w *Witness) Compare(a *chain.Authenticator) {
	if t := w.resident(a.Stream); t != nil {
		t.expect(claimOf(a, nil, w.World.Now()))
	}
}

// Tip acts on an authenticator that a member passed on.
func (w *Witness) Tip(from charter.ID, tip *frame.Tip) {
	switch a := &tip.Authenticator; {
	case tip.Why == frame.ToRelease && from == a.Stream.Server:
		w.standIn(a)
	case tip.Why == frame.ToSpot:
		w.spotCheck(from, a)
	default:
		w.Compare(a)
	}
}

// Latest returns the newest authenticator that this witness has confirmed for a
// server's shard, or nil.
func (w *Witness) Latest(server charter.ID, id charter.Shard) *chain.Authenticator {
	var latest *track
	for _, t := range w.tracks {
		if t.stream.Server == server && t.stream.Shard == id && t.confirmed.position > 0 && (latest == nil || t.heard >= latest.heard) {
			latest = t
		}
	}
	if latest == nil {
		return nil
	}
	return new(latest.confirmed.authenticator())
}

func (w *Witness) wake(t *track) {
	if !t.dirty {
		t.dirty, w.dirty = true, append(w.dirty, t)
	}
}

// Replay audits what has arrived, up to about budget inputs, and reports whether
// more is waiting.
func (w *Witness) Replay(budget int) (more bool) {
	done := 0
	for ; done < len(w.dirty) && budget > 0; done++ {
		if t := w.dirty[done]; t.dirty {
			t.dirty = false
			budget -= t.advance(budget)
		}
	}
	w.dirty = w.dirty[:copy(w.dirty, w.dirty[done:])]
	return len(w.dirty) > 0
}

// Tick does whatever has become due. Call it every few tens of milliseconds.
func (w *Witness) Tick() {
	now := w.World.Now()
	w.notePresence(now)
	releases, unloaded := releaseBatch{}, false
	// Nobody goes by an exposed server's audit, and its fellows have a successor to serve.
	exposed := w.Docket.State(w.Signer.Member) == dispute.Exposed
	for _, t := range w.tracks {
		if t.watchRetrace(now); exposed || w.Docket.Ended(t.stream.Server) {
			t.abandon()
			continue
		}
		t.consult(now)
		t.retryHeld(now)
		t.pursue(now)
		if now >= t.saveAt {
			t.saveAt = now + saveEvery
			t.tidy(now)
			t.watchDeadline(now)
			t.age(now)
			t.release(now, &releases)
			t.save()
			t.recount(now)
			unloaded = t.unload(now) || unloaded
		}
	}
	if unloaded {
		w.tracks = slices.DeleteFunc(w.tracks, func(t *track) bool { return w.byName[t.stream] != t })
	}
	releases.send(w.World)
	w.sendStamps()
	w.trimPledgeLog(now)
	w.sweepTestimonies(now)
	w.forgetPast(now)
}

// Lag returns the age of the oldest thing that is not yet checked, in the streams
// of the servers that counts accepts.
func (w *Witness) Lag(counts func(charter.ID) bool) (lag time.Duration) {
	now := w.World.Now()
	for _, t := range w.tracks {
		if since := t.uncheckedSince(now); now-since > lag && t.shard != nil && counts(t.stream.Server) {
			lag = now - since
		}
	}
	return lag
}
