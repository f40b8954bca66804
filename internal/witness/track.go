package witness

import (
	"cmp"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Bounds on what one stream can make a witness hold.
const (
	maxFed         = 1 << 14 // feed items that wait
	maxClaims      = 1 << 15 // authenticators that wait
	maxOld         = 1 << 10 // and those from before what is in memory
	maxUnconfirmed = 12      // pieces replayed beyond the last authenticator
)

// A track is a witness's audit of one stream.
//
// Everything up to confirmed is audited: an authenticator there met a chain that
// the reference reproduced. From there to head is replay on the feed's word alone.
type track struct {
	w      *Witness
	stream chain.Stream
	gate   replica.Gate
	seat   replica.Seat // that its server has, or had last
	shard  *shard       // nil for an outside witness, which has only the full form

	history
	confirmed claim
	replica   *replica.Replica // as at head; nil if the feed cannot be followed from there
	adoptedAt time.Duration    // when that came from a full form, until its root is found here
	outputs   outputs
	keys      RecentKeys
	feed      []fed
	heard     time.Duration // when the server last sent anything of this stream
	ahead     time.Duration // since when head has been beyond confirmed
	dirty     bool

	// Authenticators that have not met the chain, each list in ascending order.
	claims   []claim // beyond head
	disputed []claim // beyond confirmed, and at odds with the replay
	old      []claim // behind what is in memory
	refused  uint64  // the position of an input that the gate refuses, or 0
	accuseAt time.Duration

	fetching bool
	fetchAt  time.Duration
	oldAt    time.Duration
	spelling
	retracing
	deadline
	// horizon is how far two witnesses have released the stream, as far as is known.
	horizon uint64
	ancestry
	consulting
	loss
	pledges
	tenant

	prints  []print // of replies and checkpoints, not yet on disk
	printed uint64  // the position up to which they are
	saved   savedTrack
	saveAt  time.Duration
	// closedOver is how many segments this server's log has closed since the oldest claim came: see waiting.go.
	closedOver uint64

	lately   [2]auditedAt // how far the audit was a little while ago, and a while before that
	audited  []auditedAt  // not yet released, oldest first
	released uint64
	lodged   []evidence.Release // see Lodge
}

// A claim is an authenticator that must be found to lie on the chain.
type claim struct {
	position uint64
	hash     wire.Hash
	at       time.Duration
	entry    []byte           // if it came with one
	message  *replica.Message // that entry, if it is a message

	shown    bool // it ends a full form, and only what follows is in question
	handover bool // another stream continues from it
	// riders are the receipts and handovers that earlier segments, which lead to
	// this claim, agreed with. They are cleared when it is.
	riders []claim

	// Most are never shown to anyone, so they stay inside their parcel until then.
	parcel *chain.Parcel
	index  int
	whole  *chain.Authenticator
}

func claimOf(a *chain.Authenticator, entry []byte, at time.Duration) claim {
	return claim{position: a.Position, hash: a.Hash(), at: at, entry: entry, whole: a}
}

func (c *claim) authenticator() chain.Authenticator {
	if c.whole != nil {
		return *c.whole
	}
	return c.parcel.Authenticator(c.index)
}

// weighty reports whether a reply or another stream rests on the claim.
func (c *claim) weighty() bool {
	return c.handover || replica.KindOf(c.entry) == replica.KindReply || len(c.riders) > 0
}

// carry makes c stand for another claim too.
func (c *claim) carry(other claim) {
	if other.weighty() {
		c.at = min(c.at, other.at)
	}
	c.riders, other.riders = append(c.riders, other.riders...), nil
	if other.weighty() && !slices.ContainsFunc(c.riders, func(r claim) bool { return r.hash == other.hash && r.handover == other.handover }) {
		c.riders = append(c.riders, other)
	}
}

func (c *claim) prev() wire.Hash {
	if c.whole != nil {
		return c.whole.Prev
	}
	return c.parcel.Points[c.index].Prev
}

// findClaim returns where in a list the claims for a position begin.
func findClaim(list []claim, position uint64) int {
	if n := len(list); n == 0 || list[n-1].position < position {
		return n
	}
	i, _ := slices.BinarySearchFunc(list, position, func(c claim, position uint64) int {
		if c.position < position {
			return -1
		}
		return 1
	})
	return i
}

// enliven counts the track among its seat's replays, and ends one of the others
// if there are too many.
func (t *track) enliven() {
	live := &t.shard.live[t.seat]
	if n := len(*live); n > 0 && (*live)[n-1] == t {
		return
	}
	*live = append(slices.DeleteFunc(*live, func(u *track) bool { return u == t }), t)
	if len(*live) <= maxLive {
		return
	}
	// Each server has its own share, or a former holder could crowd out its successor.
	if own := slices.DeleteFunc(slices.Clone(*live), func(u *track) bool { return u.stream.Server != t.stream.Server }); len(own) > maxLive {
		// Not simply the oldest, or a rogue could shed its history by inventing a few.
		slices.MinFunc(own[:maxLive], func(a, b *track) int { return cmp.Compare(a.inMemory(), b.inMemory()) }).sleep()
	}
}

// inMemory returns how many entries of the stream are in memory.
func (t *track) inMemory() uint64 {
	if len(t.pieces) == 0 {
		return 0
	}
	return t.head.Position - t.pieces[0].before.Position
}

// sleep frees the replay. The track can still be audited, from the full form.
func (t *track) sleep() {
	if t.shard != nil {
		live := &t.shard.live[t.seat]
		*live = slices.DeleteFunc(*live, func(u *track) bool { return u == t })
	}
	t.foresee()
	t.held = nil
	t.keys.Forget()
	t.savePrints(t.confirmed.position)
	t.history = history{head: chain.Head{Position: t.confirmed.position, Hash: t.confirmed.hash}}
	t.replica, t.feed, t.outputs, t.prints, t.refused = nil, nil, outputs{}, nil, 0
	disputed := t.disputed
	t.disputed = nil
	for _, c := range disputed {
		t.expect(c)
	}
}

// abandon ends the audit of a server that is exposed.
func (t *track) abandon() {
	t.detain(false)
	t.held = nil
	if t.replica != nil || len(t.pieces)+len(t.feed)+len(t.claims)+len(t.disputed)+len(t.old)+len(t.owed) > 0 {
		t.claims, t.disputed, t.old, t.owed = nil, nil, nil, nil
		t.sleep()
	}
}

// tidy frees the replay of a stream that has ended and has long been quiet.
func (t *track) tidy(now time.Duration) {
	if s := t.shard; s != nil && !s.level {
		s.level = t.w.Own(t.stream.Shard).View().CaughtUp
	}
	t.foundByAgreement()
	if now-t.heard > quietAfter {
		t.foresee()
	}
	if len(t.pieces) == 0 || now-t.heard < pastFor || len(t.disputed) > 0 {
		return
	}
	if t.shard == nil || t.head.Position == t.confirmed.position && t.superseded() {
		t.sleep()
	}
}

func (t *track) superseded() bool {
	live := t.shard.live[t.seat]
	return len(live) == 0 || live[len(live)-1] != t
}

// uncheckedSince returns since when the oldest unchecked part has been waiting.
func (t *track) uncheckedSince(now time.Duration) time.Duration {
	since := now
	for _, list := range [...][]claim{t.claims, t.disputed} {
		if len(list) > 0 {
			since = min(since, list[0].at)
		}
	}
	if t.head.Position > t.confirmed.position && !t.lost && now-t.heard < outputsFor {
		since = min(since, t.ahead)
	}
	return since
}
