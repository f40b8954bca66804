package member

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/clock"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/server/policy"
	"quayside.example/ledgerwatch/internal/storage/fetch"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A follower stores the leader's entries, runs them if it has the records, and vouches for them. That one run is also its
// replay of the leader, as a witness. Its step, tick and ran may be called on nil.
type follower struct {
	m      *Member
	leader *policy.Peer

	offers    []offer   // the entries after the ledger's head that cannot be taken yet, in order
	vouched   []vouched // the entries before that with no receipt yet, in order
	bytes     int       // of both
	hasServed bool      // the entry that opens the epoch has its receipt
	storedIn  uint64    // the batch of the last entry that needs a sync

	upgradedAt uint64 // the index of this epoch's first entry under rules that serve, or 0

	checkpoints int  // among the vouched entries, by the leader's word
	isMisled    bool // the leader has signed false results, or has left a state root unsigned

	time      reference.Time // the latest of any entry in this epoch
	timeLag   time.Duration  // how far that was in the past, when an entry with a time last came
	clockLag  time.Duration  // and when the last came, if that had none
	isCurrent bool           // the ledger goes by the newest charter
	currentAt time.Duration  // when that was last so
	askedAt   time.Duration  // when it last repeated a vouch, to be given the receipt
	takenAt   time.Duration  // when any last came
	forwarded []forwarded    // oldest first
	ageWatch  ageWatch
}

// An offer is an entry as the leader has sent it.
type offer struct {
	entry   *reference.Entry
	vouch   epoch.SignedVouch
	heardIn uint64       // the batch
	ticket  store.Ticket // for the records that it needs
}

type vouched struct {
	own     epoch.Vouch
	leaders epoch.SignedVouch
	bytes   int
	at      time.Duration
}

type forwarded struct {
	call
	charged    int // the bytes that its answer was expected to bring
	request    wire.Hash
	isRepeated bool
}

func newFollower(m *Member) *follower {
	now := m.srv.Now()
	return &follower{m: m, leader: m.srv.Peers.Watch(m.epoch.Leader(), now), currentAt: now}
}

func (f *follower) at(index uint64) *vouched {
	if len(f.vouched) == 0 || index-f.vouched[0].own.Point.Index >= uint64(len(f.vouched)) {
		return nil
	}
	return &f.vouched[index-f.vouched[0].own.Point.Index]
}

// hear takes an entry with the leader's vouch.
func (f *follower) hear(o offer) (keeps bool) {
	m, e, head := f.m, o.entry, f.m.copy.Head()
	m.noteRest()
	last := head
	if len(f.offers) > 0 {
		last = f.offers[len(f.offers)-1].entry.Point()
	}
	switch again := f.at(e.Index); {
	case m.state != Open: // the closer may have taken entries that are not the leader's
	case again != nil && again.own.Point != e.Point(), e.Index == head.Index+1 && e.Before() != head:
		m.srv.Contradicted(m.epoch, new(o.vouch))
	case again != nil:
		f.say(again)
	case e.Before() == last && len(f.offers)+len(f.vouched) < unsettledEntries && f.bytes < unsettledBytes:
		o.ticket = m.copy.ExpectEntry(e)
		f.offers, f.bytes = append(f.offers, o), f.bytes+fetch.Weight(e)
		return true
	}
	return false
}

func (f *follower) step() {
	if f == nil {
		return
	}
	taken, room := 0, waitingBytes
	for ; taken < len(f.offers); taken++ {
		e := f.offers[taken].entry
		if wait := f.m.srv.untilTimely(e); wait > 0 {
			f.m.srv.StepAt(f.m.shard, f.m.srv.Now()+wait)
			if f.areDueSoon(f.offers[taken:]) {
				room = unsettledBytes
			}
			break
		}
		opensEpoch := e.Before() == f.m.epoch.Base && len(e.Requests) == 0
		if !f.hasServed && !opensEpoch || !f.isInReach() || !f.m.srv.HasLease() || !f.m.mayTake(e) || f.runsUnderOlderRules(e) {
			break
		}
		if f.waitsForDisk(f.offers[taken:]) {
			f.offers = slices.Delete(f.offers, 0, taken)
			return
		}
		f.take(&f.offers[taken])
	}
	f.offers = slices.Delete(f.offers, 0, taken)

	// An honest leader's entries seldom wait, and it sends them again. A rogue's could wait for ever, in every shard that it leads.
	waiting := 0
	f.offers = slices.DeleteFunc(f.offers, func(o offer) bool {
		if waiting += o.entry.Size(); waiting <= room {
			return false
		}
		f.bytes -= fetch.Weight(o.entry)
		return true
	})
}

// areDueSoon reports whether some offers are only as far ahead of this server's latest as an honest leader's often are.
func (f *follower) areDueSoon(offers []offer) bool {
	return !slices.ContainsFunc(offers, func(o offer) bool { return f.m.srv.untilTimely(o.entry) >= clock.GatewayPace })
}

// isInReach reports whether a replay from a checkpoint with a receipt would reach the next entry, within the bounds on evidence.
//
// Attack: the leader passes on no receipts for a heavy ledger, and challenges this member's vouch for its end. Defence: there is no such vouch.
//
// Attack: it signs no results for such a ledger, and then false ones, too far from any state root of its own. Defence: it must sign the root of
// the entry that opens the epoch, and of each checkpoint.
func (f *follower) isInReach() bool { return f.checkpoints < evidence.Reach && !f.isMisled }

// waitsForDisk reports whether the first of some offers needs records that are being read, and there is room for all to wait.
func (f *follower) waitsForDisk(offers []offer) bool {
	if f.m.copy.HasRead(offers[0].ticket) {
		return false
	}
	bytes := 0
	for i := range offers {
		bytes += offers[i].entry.Size()
	}
	return bytes <= readingBytes
}

func (f *follower) take(o *offer) {
	m, e, now := f.m, o.entry, f.m.srv.Now()
	isFull := m.copy.Ran() == m.copy.Head()
	m.copy.Append(e, store.Note{Heard: o.heardIn, Said: m.srv.Batch()})
	m.noteVouched(e)
	if e.NeedsSync() {
		f.storedIn = m.srv.Batch()
	}
	f.takenAt = now
	f.noteUpgrade(e)
	m.srv.Pacer.NoteFollowed(m.srv.Checker.Charter(), e, now)
	if f.time = max(f.time, e.Time); e.Time != 0 && e.Charter == m.srv.Checker.Charter().Version() {
		f.isCurrent = true
	}
	if f.clockLag = 0; e.Time <= timeless {
		f.clockLag = m.srv.lastLatest.Sub(f.time)
	}
	if f.isCurrent {
		f.currentAt = now
	}
	if e.Time > timeless {
		f.timeLag = m.srv.Clock.Earliest(now).Sub(f.time)
	}
	own := epoch.Vouch{Shard: m.shard, Epoch: m.epoch.Number, Point: e.Point(), NeedsNonce: f.storedIn > m.srv.Synced()}
	f.vouched = append(f.vouched, vouched{own: own, leaders: o.vouch, bytes: fetch.Weight(e), at: now})
	if o.vouch.IsCheckpoint() {
		f.checkpoints++
	}
	if !isFull || !m.runNext() {
		f.say(f.at(e.Index))
	}
}

// ran vouches for an entry's results. A stand-in that has filled does so for the entries that it had vouched for without them.
func (f *follower) ran(o *reference.Outcome) {
	if f == nil {
		return
	}
	v := f.at(o.Point.Index)
	if v == nil || v.own.HasResults() || f.isMisled {
		return
	}
	truth := v.own
	if truth.Results, truth.Checkpoint = o.Root, o.Checkpoint; f.m.mayVouchFor(o) {
		v.own = truth
	}
	f.isMisled = !v.leaders.HasResults() && (o.IsCheckpoint() || o.Point.Index == f.m.epoch.Base.Index+1)
	if f.say(v); v.leaders.Contradicts(&truth) {
		leaders := v.leaders
		f.isMisled = true
		f.m.srv.Contradicted(f.m.epoch, &leaders)
	}
}

func (f *follower) say(v *vouched) {
	f.m.must(f.m.state == Open, "only an open member vouches")
	f.m.srv.vouch = v.own
	f.m.srv.Out.Say(f.leader.ID, &f.m.srv.vouch)
}

// settle takes a receipt that the leader has passed on.
func (f *follower) settle(vouches *epoch.Vouches) {
	m, point, now := f.m, vouches[0].Point, f.m.srv.Now()
	v := f.at(point.Index)
	if v == nil || !m.copy.Has(point) {
		return
	}
	if f.hasServed {
		f.leader.Settled(now, m.srv.Peers.Waited(v.at, now))
	}
	for i := range vouches { // two colluders can differ from it, if it first vouched as a stand-in
		if vouches[i].Contradicts(&v.own) {
			m.srv.Contradicted(m.epoch, &vouches[i])
		}
	}
	m.settle(&epoch.Final{Epoch: m.epoch, Vouches: *vouches})
	n := int(point.Index-f.vouched[0].own.Point.Index) + 1
	for i := range n {
		if f.bytes -= f.vouched[i].bytes; f.vouched[i].leaders.IsCheckpoint() {
			f.checkpoints--
		}
	}
	f.vouched, f.hasServed, m.servedAt = slices.Delete(f.vouched, 0, n), true, now
}

// forward passes on the call of a client that the leader has not served. If the leader does not serve this server either, that is a ground.
//
// Attack: a client has many reads of a small value forwarded, and then enlarges it. Defence: it has few of one key under way,
// and its firm pays afterwards for what they have brought.
func (f *follower) forward(c call) {
	request, bytes, alike := c.Request.Digest(), 0, 0
	for _, earlier := range f.forwarded {
		if bytes += earlier.Size(); earlier.request == request && earlier.from == c.from {
			return
		}
		if getSameKey(&earlier.Request, &c.Request) {
			alike++
		}
	}
	hasRoom := len(f.forwarded) < forwardedCalls && bytes < forwardedBytes && alike < forwardedAlike && !f.m.srv.Congested(c.from)
	charged, goes := 0, hasRoom && f.m.mayOrder(&c.Request, nil)
	if goes {
		charged, goes = f.m.chargeRelay(&c.Request)
	}
	if !goes {
		f.m.srv.Out.Shed(c.from, request, frame.NotNow)
		return
	}
	c.Call = &frame.Call{Epoch: f.m.epoch.Number, Floor: c.Floor, Request: c.Request, Value: c.Value}
	f.forwarded = append(f.forwarded, forwarded{call: c, request: request, charged: charged})
	f.m.srv.Out.Forward(f.leader.ID, c.Call)
}

func getSameKey(a, b *reference.Request) bool {
	return a.Op == reference.Get && b.Op == reference.Get && a.Client == b.Client && string(a.Key) == string(b.Key)
}

// passBack gives clients the answers to the calls that were forwarded for them.
func (f *follower) passBack(r *frame.Reply) {
	for _, a := range r.Answers {
		f.forwarded = slices.DeleteFunc(f.forwarded, func(w forwarded) bool {
			if w.request != a.Result.Request {
				return false
			}
			if excess := len(a.Value) - reference.SaltSize - w.charged; excess > 0 && w.Request.Op == reference.Get {
				f.m.srv.countRelayed(w.Request.Client, excess)
			}
			f.m.answer(w.from, &w.Request, r.Vouches, a, nil)
			return f.isServed(&w.Request, a.Result.Status)
		})
	}
}

// isServed reports whether a result is all that the leader could do for a request that this server has checked.
//
// Attack: it orders each write without its signature, or last in an entry that is full, and all three vouch that this copy did nothing.
// Defence: such a call still waits, and so becomes a ground.
func (f *follower) isServed(q *reference.Request, s reference.Status) bool {
	return s != reference.Unsigned && (s != reference.Busy || q.Step == nil && q.Era > f.m.epoch.Era)
}

// amended starts the time in which the leader must go by the new charter.
func (f *follower) amended() {
	if f != nil && f.isCurrent {
		f.m.noteRest()
		f.isCurrent, f.currentAt = false, f.m.srv.Now()
	}
}

// askForReceipt repeats the last vouch if its receipt is overdue. That may have been lost, and no other follows in a shard with no calls.
func (f *follower) askForReceipt() {
	if len(f.vouched) == 0 {
		return
	}
	last, now, wait := &f.vouched[len(f.vouched)-1], f.m.srv.Now(), f.m.srv.Peers.Timeout()/2
	isOverdue := now-last.at > beatEvery+tickGrace || !f.hasServed && now-last.at > wait
	if isOverdue && now-f.askedAt > wait && f.m.srv.mayRepeat(max(last.at, f.askedAt)) {
		f.askedAt = now
		f.say(last)
	}
}

func (f *follower) tick() {
	if f == nil {
		return
	}
	f.ageWatch.tick(f.m)
	f.askForReceipt()
	if len(f.forwarded) == 0 {
		return
	}
	now, timeout := f.m.srv.Now(), f.m.srv.Peers.Timeout()
	f.forwarded = slices.DeleteFunc(f.forwarded, func(w forwarded) bool { return now-w.at > 2*f.m.srv.Peers.MostPatience()+timeout })
	for i := range f.forwarded {
		if w := &f.forwarded[i]; now-w.at > timeout && !w.isRepeated { // so that one lost frame is no ground
			w.isRepeated = true
			f.m.srv.Out.Forward(f.leader.ID, w.Call)
		}
	}
}

// HasCompared reports whether this very vouch has come from the leader with its entry, and running that has given the same.
// It knows only the entries that have no receipt yet.
func (m *Member) HasCompared(v *epoch.SignedVouch) bool {
	if m == nil || m.follower == nil {
		return false
	}
	known := m.follower.at(v.Point.Index)
	if known == nil || known.leaders.Vouch != v.Vouch || !known.own.HasResults() || v.Contradicts(&known.own) {
		return false
	}
	seal := known.leaders.By.Seal
	return seal.Process == v.By.Seal.Process && seal.Number == v.By.Seal.Number
}
