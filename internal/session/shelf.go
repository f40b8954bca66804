package session

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/loop"
)

// While a witness is away, every receipt of its shards waits for it, and each takes a kilobyte of memory. So
// those that have waited for some seconds are moved to a shelf on disk, in bundles. Each witness has a line of bundles,
// of which the first few are read back, and their receipts reported like any others. A receipt that is still not
// settled after its turn goes to the back of the queue, so that it holds up no other.
//
// A witness that has come back replays what it missed from the oldest on, and can confirm none of that before it has
// done all. The line follows it: a receipt's turn lasts until the witness has found it, and then ends at once.

const (
	// A new receipt stays in memory for shelveAfter, in which nearly all are confirmed. One that is read back
	// stays for turnLasts, which is long enough for it to be handed over if it gets no verdict.
	shelveAfter, turnLasts = 6 * time.Second, 30 * time.Second
	respoolAfter           = shelveAfter + 2*reportEvery
	// putOffFor is how much longer the turn of a receipt may last that its witness has yet to replay.
	putOffFor = 90 * time.Second
	// The receipts in a bundle. Fewer than minBundle are not worth a file.
	minBundle, maxBundle = 1 << 9, 1 << 12
	// maxReadBack is about how many receipts are back in memory at once, for all the witnesses that answer.
	maxReadBack = 1 << 16
	// maxShelved receipts take about 16 GB. Beyond that they wait only for retention, and not for grace.
	maxShelved = 1 << 25
	// shelfRest is how long the shelf is left alone after it has failed.
	shelfRest = time.Minute
)

// A Shelf keeps bundles of receipts on disk. It is called on workers, and may take its time.
type Shelf interface {
	// Put returns once the bundle would survive a power cut.
	Put(label Label, content []byte) error
	// Get returns nil, and no error, if there is no such bundle.
	Get(label Label) ([]byte, error)
	Delete(label Label)
}

// A Label names a bundle, and says all that must be known of it without reading it.
type Label struct {
	Number   uint64 // later bundles have higher ones
	Witness  charter.ID
	Receipts int
}

// A bundleState says where a bundle's receipts are. They go through these in order.
type bundleState byte

const (
	bundleWriting bundleState = iota
	bundleShelved
	bundleReading
	bundleReadBack // it is in no line, and is deleted when the last of them is settled or shelved again
)

type bundle struct {
	Label
	state          bundleState
	oldest, newest time.Duration // when its receipts came
	uncheckedSince time.Duration // when the oldest came that its line's witness has not found, or 0
	earlier        bool          // an earlier run made it
	toll           toll          // of giving it up
	unsettled      int           // receipts that were read back
	turnBegan      time.Duration
	// reached has the shards of its receipts, each with how far it had got by then. It is nil if an earlier run made the bundle.
	reached     map[charter.Shard]uint64
	lastReading uint64 // the number of the Session's, by then
}

func (b *bundle) mayBeOf(c *charter.Charter, shard charter.Shard) bool {
	if _, has := b.reached[shard]; b.reached != nil {
		return has
	}
	_, held := c.Held(shard, b.Witness)
	return held
}

// shelving is a session's knowledge of its shelf.
type shelving struct {
	nextBundle uint64
	shelved    int           // receipts in the witnesses' lines
	restUntil  time.Duration // after a failure
}

// RecoverBundle takes over a bundle that an earlier run left on the shelf.
func (s *Session) RecoverBundle(label Label) {
	witness, now := label.Witness, s.Host.Now()
	if m := s.charter().Member(witness); m == nil || !m.Server { // any line will do
		witness = s.charter().Servers()[0]
	}
	b := &bundle{Label: label, state: bundleShelved, oldest: now, newest: now, uncheckedSince: now, earlier: true, toll: toll{earlier: label.Receipts}}
	s.joinLine(s.server(witness), b)
}

func (s *Session) joinLine(v *server, b *bundle) {
	v.bundles = append(v.bundles, b)
	s.shelved, s.nextBundle = s.shelved+b.Receipts, max(s.nextBundle, b.Number+1)
}

func (s *Session) leaveLine(v *server, b *bundle) {
	i := slices.Index(v.bundles, b)
	v.bundles, s.shelved = slices.Delete(v.bundles, i, i+1), s.shelved-b.Receipts
}

// Follow keeps a result's receipt in memory for some seconds more, where [Session.Confirmation] can see
// what becomes of it. If it is on the shelf already, it will be compared twice.
func (s *Session) Follow(r *Result) {
	h := r.held
	if h.shelveAt = s.Host.Now() + shelveAfter; h.shelved {
		h.parcel.left++
		s.holdAgain([]*heldReceipt{h})
	}
}

// tendShelf moves the receipts that wait for a witness to the shelf and back.
func (s *Session) tendShelf(v *server, now time.Duration) {
	if s.Shelf == nil {
		return
	}
	s.expireBundles(v, now)
	if s.isAway(v, now) {
		v.renewTurns(now)
	}
	writing := len(v.bundles) > 0 && v.bundles[len(v.bundles)-1].state == bundleWriting
	if overdue := v.overdue(now); len(overdue) >= s.MinBundle && !writing && now >= s.restUntil {
		s.shelve(v, overdue)
	}
	if now >= s.restUntil {
		s.respool(v, now)
	}
	s.readBack(v, now)
}

// respool writes again the records of the few receipts that are neither settled nor shelved in the usual time. The spool drops only
// whole files, so with one such receipt a second a rogue could keep all others on the disk, for the next start to load.
func (s *Session) respool(v *server, now time.Duration) {
	for _, q := range v.queues {
		if now-q.oldest < respoolAfter {
			continue
		}
		for _, h := range q.held {
			if p := h.parcel; p.spooled && now-p.spooledAt >= respoolAfter {
				s.spool(p)
			}
		}
	}
}

// renewTurns keeps in memory what was read back from a witness's line, which thus stays in the order of time.
func (v *server) renewTurns(now time.Duration) {
	for _, q := range v.queues {
		for _, h := range q.held {
			if b := h.parcel.bundle; b != nil && b.Witness == v.id {
				h.shelveAt, b.turnBegan = now+turnLasts, now
			}
		}
	}
}

// overdue returns the receipts that have had their time in memory. Only accepted results count: the
// others are bounded by maxUnaccepted, and a rogue must not be able to fill the disk with them.
func (v *server) overdue(now time.Duration) (list []*heldReceipt) {
	for _, q := range v.queues {
		if now-q.oldest < shelveAfter {
			continue
		}
		for _, h := range q.held {
			if now >= h.shelveAt && h.accepted && !q.leavesToOther(h) {
				list = append(list, h)
			}
		}
	}
	return list
}

// leavesToOther reports whether a receipt that both witnesses have yet to confirm belongs in the other's line. A line moves
// only as its own witness answers. And the one that countersigned cannot show that the result was false, or on a fork.
func (q *queue) leavesToOther(h *heldReceipt) bool {
	other := &q.sighted.queues[1-q.which]
	switch {
	case h.left < 2:
		return false
	case h.parcel.bundle != nil: // it stays in the line that it came from
		return h.parcel.bundle.Witness == other.witness.id
	}
	return h.countersigner == q.witness.id
}

// prolongTurn keeps a receipt in memory while its witness is on its way to it, within a bound.
func (h *heldReceipt) prolongTurn(now time.Duration) {
	if b := h.parcel.bundle; b != nil {
		h.shelveAt = max(h.shelveAt, min(now, b.turnBegan+putOffFor)+turnLasts)
	}
}

// shelve takes receipts out of their queues, the other witness's too, and has them written.
func (s *Session) shelve(v *server, list []*heldReceipt) {
	for _, h := range list {
		h.shelved, h.awaits = true, [2]bool{}
	}
	for _, q := range v.queues {
		for which := range q.sighted.queues {
			q.sighted.queues[which].remove(func(h *heldReceipt) bool {
				h.awaits[which] = true
				return h.shelved
			})
		}
	}
	s.ledger.count -= len(list)
	slices.SortStableFunc(list, func(a, b *heldReceipt) int { return cmp.Compare(a.at, b.at) })
	for chunk := range slices.Chunk(list, maxBundle) {
		s.writeBundle(v, chunk)
	}
}

// writeBundle puts receipts on the shelf. Only then may the spool, or their last bundle, let go of them.
func (s *Session) writeBundle(v *server, list []*heldReceipt) {
	b := &bundle{Label: Label{Number: s.nextBundle, Witness: v.id, Receipts: len(list)}, oldest: list[0].at, newest: list[len(list)-1].at}
	b.reached, b.lastReading = map[charter.Shard]uint64{}, s.readings.last
	s.joinLine(v, b)
	copies := make([]heldReceipt, len(list)) // for the worker
	for i, h := range list {
		shard := h.parcel.seal.Points[h.point].Shard
		copies[i], b.reached[shard] = *h, s.highestShown(shard)
		b.toll.add(new(*h))
		if b.uncheckedSince == 0 && s.awaitsCheck(h, v) {
			b.uncheckedSince = h.at
		}
	}
	s.Host.Go(loop.Own, func() func() {
		err := s.Shelf.Put(b.Label, appendBundle(make([]byte, 0, len(copies)*receiptBytes), copies))
		return func() {
			var unwritten []*heldReceipt
			for _, h := range list {
				if err != nil && h.shelved {
					unwritten = append(unwritten, h)
				} else {
					s.release(h.parcel)
				}
			}
			if b.state = bundleShelved; err != nil {
				s.shelfFailed(err)
				s.leaveLine(v, b)
				s.holdAgain(unwritten)
			}
		}
	})
}

// awaitsCheck reports whether a shelved receipt counts towards a witness's lag.
func (s *Session) awaitsCheck(h *heldReceipt, witness *server) bool {
	stream := h.parcel.seal.Stream(h.point)
	for which, q := range &s.sighted(stream).queues {
		if q.witness == witness && h.awaits[which] && !h.foundBy(which) {
			return s.disputes.State(stream.Server) == dispute.Trusted
		}
	}
	return false
}

func (s *Session) shelfFailed(err error) {
	if now := s.Host.Now(); now >= s.restUntil {
		s.restUntil = now + shelfRest
		s.Logger.Error("cannot move unconfirmed receipts to or from the disk; trying again in a minute", "error", err)
	}
}

// readBack has the first of a witness's bundles read, as many as there is room for.
func (s *Session) readBack(v *server, now time.Duration) {
	if len(v.bundles) == 0 || now < s.restUntil {
		return
	}
	room := s.readBackEach(v, now)
	for _, q := range v.queues {
		for _, h := range q.held {
			if h.parcel.bundle != nil && now < h.shelveAt {
				room--
			}
		}
	}
	for _, b := range v.bundles {
		if room <= 0 || b.state == bundleWriting {
			return
		}
		if room -= b.Receipts; b.state == bundleShelved {
			s.readBundle(v, b)
		}
	}
}

func (s *Session) isAway(v *server, now time.Duration) bool {
	return now-v.judgedAt >= 2*reportEvery && len(v.queues) > 0 && !s.shunned(v.id)
}

// readBackEach divides maxReadBack among the witnesses. One that is away has a single bundle back, by which
// the client finds out when it has returned, or when its seats have moved.
func (s *Session) readBackEach(v *server, now time.Duration) int {
	if s.isAway(v, now) {
		return 1
	}
	lines := 0
	for _, other := range s.servers {
		lines += min(1, len(other.bundles))
	}
	return maxReadBack / lines
}

var errUnknownHolder = errors.New("an earlier run has left receipts of a server that this run's charter has never seated in their shard")

func (h *heldReceipt) ofHolderIn(c *charter.Charter) (held bool) {
	if stream := h.parcel.seal.Stream(h.point); int(stream.Shard) < c.Shards() {
		_, held = c.Held(stream.Shard, stream.Server)
	}
	return held
}

func (s *Session) readBundle(v *server, b *bundle) {
	b.state = bundleReading
	c := s.charter()
	s.Host.Go(loop.Own, func() func() {
		content, err := s.Shelf.Get(b.Label)
		list := parseBundle(content, b)
		if slices.ContainsFunc(list, func(h *heldReceipt) bool { return !h.ofHolderIn(c) }) {
			err = errUnknownHolder
		}
		return func() {
			switch {
			case err != nil:
				s.shelfFailed(err)
				s.leaveLine(v, b)
				s.joinLine(v, b)
				b.state = bundleShelved
			case list == nil:
				s.giveUpBundle(v, b, "giving up unconfirmed receipts, as their file is missing or damaged")
			default:
				s.leaveLine(v, b)
				b.state, b.unsettled, b.turnBegan = bundleReadBack, len(list), s.Host.Now()
				for _, h := range list {
					h.shelveAt = s.Host.Now() + turnLasts
				}
				s.holdAgain(list)
			}
		}
	})
}

// holdAgain puts shelved receipts back in their queues, whose witnesses may have changed meanwhile.
func (s *Session) holdAgain(list []*heldReceipt) {
	var touched []*queue
	for _, h := range list {
		sighted := s.sighted(h.parcel.seal.Stream(h.point))
		h.shelved, h.by[0].state, h.by[1].state = false, min(h.by[0].state, found), min(h.by[1].state, found)
		h.by[0].lastWord, h.by[1].lastWord = false, false
		s.ledger.count++
		for which, awaits := range h.awaits {
			if !awaits {
				continue
			}
			q := &sighted.queues[which]
			if h.confirmedBy != 0 && s.sameFirm(h.confirmedBy, s.witnessOf(q).id) { // see reroute
				q, h.by[0].state, h.by[1].state = &sighted.queues[1-which], unchecked, unchecked
			}
			if !slices.Contains(touched, q) {
				touched = append(touched, q)
			}
			s.join(q, h)
		}
	}
	for _, q := range touched {
		slices.SortStableFunc(q.held, byPosition)
		q.later.draining = true // they are old, and so are reported a slice at a time
		q.noteUnchecked(s.Host.Now())
	}
}

// expireBundles gives up those whose every receipt has waited too long.
func (s *Session) expireBundles(v *server, now time.Duration) {
	var expired []*bundle
	wait := s.longestWait()
	for _, b := range v.bundles {
		if b.state == bundleShelved && now-b.newest > wait {
			expired = append(expired, b)
		}
	}
	for _, b := range expired {
		s.giveUpBundle(v, b, "giving up receipts that a witness has not confirmed")
	}
}

func (s *Session) giveUpBundle(v *server, b *bundle, why string) {
	s.leaveLine(v, b)
	s.deleteBundle(b)
	s.noteBundleGivenUp(b)
	s.ledger.missed = s.ledger.missed.plus(b.toll)
	s.Logger.Warn(why, "witness", s.name(v), "receipts", b.Receipts)
}

func (s *Session) deleteBundle(b *bundle) {
	s.Host.Go(loop.Own, func() func() {
		s.Shelf.Delete(b.Label)
		return nil
	})
}
