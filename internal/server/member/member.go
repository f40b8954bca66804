// Package member is one shard on one server.
//
// A [Member] has a [State] in the newest epoch that it knows, and a few parts, most of which last for one epoch:
//
//   - a leader (leader.go) or a follower (follower.go) vouches for entries while the epoch is open;
//   - the closer (closer.go) stops, agrees on a base, and signs the next epoch;
//   - the crew (watermarks.go), which it shares with the shards that have the same seats, settles them all with no entry;
//   - the standing (standing.go, grounds.go) exchanges reports, and tells the closer which successor to wish for;
//   - the filler (filler.go) fetches whatever ledger and records the server lacks;
//   - the resolver (resolver.go) ends transactions that are overdue, and a leader's lobby (lobby.go) holds the calls that wait for them.
//
// Safety rests on the first three and on this file. The others only decide when.
//
// All of it runs on the server's one goroutine, and sees the world through a [Host] and an [Outbox].
package member

import (
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
)

// A State is a server's part in one epoch. Within an epoch it only moves down this list.
type State uint8

// The states.
const (
	Outside State = iota // it has no seat
	Joining              // this process has a seat, and is fetching the ledger up to the base
	Open                 // it vouches
	Stopped              // it never vouches again, and may sign successors. A member that has restarted begins here
	Lost                 // it has a seat, but its disk is empty or old, so it signs no successor
	Frozen               // its copy has a receipt that a later base lacks. It does nothing until that is salvaged (salvage.go), or a `recover` begins with it
)

func (s State) String() string {
	return [...]string{"outside", "joining", "open", "stopped", "lost", "frozen"}[s]
}

// A Member is a server's part in one shard: as a member of its epoch, or as one that was or may become one.
type Member struct {
	srv   *Server
	shard charter.Shard
	copy  *store.Copy

	epoch *epoch.Certified // epoch 0 has no decision
	state State
	// provenEra is the newest era whose ledger is known to pass through the copy's records.
	provenEra int
	kept      closing.Kept
	beforeEra *epoch.Certified // the last epoch that this process knew of an earlier era, or nil
	deletedIn *epoch.Certified
	receipt   *epoch.Final  // the newest that this process has seen, or nil
	servedAt  time.Duration // when it last saw a receipt, or was given a seat
	restedAt  time.Duration // see [Member.workedAt]
	clocks    clocks
	isPutOff  bool
	hasKept   bool // unless it is set, the filler's fetcher has no answer waiting, and a step need not look

	leader    *leader
	follower  *follower
	closer    *closer
	standing  *standing
	filler    *filler
	resolver  resolver
	tracker   tracker
	intake    intake
	rightless rightless
	holders   holders

	callers []transport.Peer // who are to be told of the next epoch
	early   queue            // calls that have come before the epoch that they name has opened here
	opening *offer           // the epoch's first entry, if that has too

	// See watermarks.go.
	crew, busyIn *crew          // nil if it has no seat; and the one on whose list of the busy it is, or nil
	writes       []write        // that it has vouched for in this epoch, and that may have no receipt
	watermarked  reference.Time // by all three, before the crew's epochs last changed
	rollCheck    rollCheck

	eraSeenAt reference.Time // see oldrestores.go
	hasLapses bool           // see lapses.go
}

// New returns the Member of a server that knows of no epoch but the first.
func New(srv *Server, s charter.Shard, c *store.Copy) *Member {
	m := newMember(srv, s, c)
	m.begin(&epoch.Certified{Epoch: epoch.First(srv.Checker.Charter(), s)})
	return m
}

// Restore returns the Member that has saved a row.
func Restore(srv *Server, s charter.Shard, c *store.Copy, saved []byte) (*Member, error) {
	w, err := decodeRow(s, saved)
	if err != nil {
		return nil, err
	}
	m := newMember(srv, s, c)
	m.filler.satIn = w.satIn
	if m.provenEra, m.kept, m.deletedIn = w.provenEra, w.kept, w.deletedIn; w.isFrozen {
		m.state = Frozen
	}
	if m.begin(w.epoch); w.isLost && m.state == Stopped {
		m.state = Lost
	}
	for m.state != Frozen && m.runNext() { // the records were stored only up to a checkpoint
	}
	if w.isDiscarded() {
		m.salvageAndRefill(true)
	} else if w.epoch.Number == 0 { // `adopt` has no key to sign with, and has only set entries aside
		m.salvageTail(&w.epoch.Epoch)
	}
	return m, nil
}

func newMember(srv *Server, s charter.Shard, c *store.Copy) *Member {
	m := &Member{srv: srv, shard: s, copy: c}
	m.hasLapses = len(m.srv.Note(m.shard, []byte{noteLeaps})) > 0
	m.standing, m.filler, m.resolver, m.tracker = &standing{m: m}, newFiller(m), resolver{m: m}, tracker{m: m}
	return m
}

func (m *Member) save() {
	m.srv.Save(m.shard, row{m.epoch, m.state == Frozen, m.state == Lost, m.provenEra, m.kept, m.deletedIn, m.filler.seatToSave()}.encode(), m.state == Frozen)
}

// Epoch returns the newest that it knows.
func (m *Member) Epoch() *epoch.Certified { return m.epoch }

// DeletedIn returns the epoch in which it has last deleted its copy, since it had no seat there, or nil.
func (m *Member) DeletedIn() *epoch.Certified { return m.deletedIn }

// Enter moves on to a certified epoch, if that is newer. Whatever is beyond its base is set aside.
func (m *Member) Enter(e *epoch.Certified) {
	if e.Number <= m.epoch.Number {
		return
	}
	m.noteRest()
	m.standing.noteEnd()
	m.leader.end()
	m.tracker.owe(e)
	// Records are checked by their hashes, and may have been long on their way. A member has more urgent things to fetch.
	keepsRecords := e.Era == m.epoch.Era && !e.Seats.Has(m.srv.Self.Server) && !hasReceiptBeyond(m.copy, e.Base)
	for _, f := range m.fetchers() {
		if !keepsRecords || !f.IsLasting() {
			f.Cancel()
		}
	}
	for _, caller := range m.callers {
		m.srv.Out.Tell(caller, e)
	}
	m.callers = nil

	if e.Era > m.epoch.Era {
		m.salvageTail(&e.Epoch)
		m.filler.forgetEra(&e.Epoch)
		m.beforeEra = m.epoch
		if awaited := m.srv.Awaited(&m.epoch.Epoch); len(awaited) > 0 && ranking.RestoreBefore(m.srv.Checker.Charter(), m.shard, e.Era, e.Number) != nil {
			m.srv.KeepAwaited(&e.Epoch, awaited)
		}
	}
	switch base, isLacked := m.lackedBy(&e.Epoch); {
	case m.state == Frozen && m.begins(&e.Epoch):
		m.state = Outside
	case m.state != Frozen && isLacked && !m.begins(&e.Epoch):
		m.state = Frozen
		m.srv.Logger.Error("a shard's new epoch lacks writes that may be final; this server's copy of it is frozen, and will be salvaged once others hold the shard",
			"shard", m.shard, "epoch", e.Number, "base", base.Index, "receipt", m.copy.Fixed().Index)
	}
	if m.state != Frozen && m.copy.Head().Index > e.Base.Index {
		m.copy.SetAside(e.Base.Index)
	}
	m.begin(e)
	m.save()
	m.srv.Logger.Debug("new epoch", "shard", m.shard, "epoch", e.Number, "seats", e.Seats.Servers(), "base", e.Base.Index, "state", m.state)
}

// Renew takes the new councillors' decision for the present epoch, so that others will still believe it.
func (m *Member) Renew(e *epoch.Certified) {
	if e.Epoch == m.epoch.Epoch && m.epoch.IsRetired(m.srv.Checker.Charter()) && e.CheckNew(m.srv.Checker) == nil {
		m.epoch = e
		m.save()
	}
}

// begin works out the state in an epoch. Only the process that the epoch names ever vouches in it.
func (m *Member) begin(e *epoch.Certified) {
	if !m.isSeated() {
		m.servedAt = m.srv.Now()
	}
	switch seat := e.Seats.Of(m.srv.Self.Server); {
	case m.state == Frozen:
	case seat < 0:
		m.state = Outside
	case e.Number == 0:
		m.state = Stopped
	case e.Seats[seat] == m.srv.Self:
		m.state = Joining
	case m.srv.IsHeirOf(e.Seats[seat].Incarnation):
		m.state = Stopped
	default:
		m.state = Lost
	}
	isNewEra := m.epoch != nil && m.epoch.Era != e.Era
	m.epoch, m.leader, m.follower, m.opening = e, nil, nil, nil
	if isNewEra {
		m.eraSeenAt = 0
	}
	m.srv.courier.redirect(&e.Epoch)
	if !m.isSeated() || isNewEra {
		m.resolver.end()
	}
	m.joinCrew()
	m.closer, m.clocks = newCloser(m), clocks{}
	m.standing.begin()
	m.filler.begin()
}

// Disinherited is called when the server has been shown that its disk is old for some incarnation.
func (m *Member) Disinherited() {
	if m.state == Stopped && m.hasRestarted() && !m.srv.IsHeirOf(m.epoch.Seats[m.seat()].Incarnation) {
		m.state = Lost
	}
}

// Amended is called when the server has learnt a new version of the charter.
func (m *Member) Amended() {
	m.follower.amended()
	m.standing.heedRestore()
	m.standing.layOut()
}

func (m *Member) open() {
	m.must(m.state == Joining && m.copy.Head() == m.epoch.Base, "an epoch opens once, at its base")
	m.joinOpenCrew()
	if m.state = Open; m.seat() == 0 {
		m.leader = newLeader(m)
	} else {
		m.follower = newFollower(m)
	}
	if m.opening != nil {
		m.hearEntry(*m.opening)
	}
	for _, c := range m.early.takeAll(m.srv) {
		m.Call(c.from, c.Call)
	}
}

func (m *Member) stop() {
	if m.noteRest(); m.state == Joining || m.state == Open {
		m.leaveOpenCrew()
		m.state = Stopped
	}
}

// must ends the process if an invariant fails. To the union that is a crash, which costs less than a wrong signature.
func (m *Member) must(holds bool, invariant string) {
	if !holds {
		panic(fmt.Sprintf("shard %d, epoch %d, %s: broken invariant: %s", m.shard, m.epoch.Number, m.state, invariant))
	}
}

func (m *Member) seat() int { return m.epoch.Seats.Of(m.srv.Self.Server) }

// isSeated reports whether it has a seat, and the disk that belongs to that.
func (m *Member) isSeated() bool { return m.state == Joining || m.state == Open || m.state == Stopped }

func (m *Member) hasRestarted() bool {
	return m.epoch.Number != 0 && m.seat() >= 0 && m.epoch.Seats[m.seat()] != m.srv.Self
}

// IsHome reports whether the charter deals the server a seat in this shard.
func (m *Member) IsHome() bool {
	home := m.srv.Checker.Charter().Home(m.shard)
	return slices.Contains(home[:], m.srv.Self.Server)
}

func (m *Member) isDraining(id charter.ID) bool {
	return m.srv.Checker.Charter().Member(id).Standing == charter.Draining
}

// Step acts on all that has come since the last one. The server calls it before it seals a batch.
func (m *Member) Step() {
	if m.isPutOff = false; m.state == Frozen {
		if m.standing.hasNews && m.isNamedFirst() {
			m.standing.step()
		}
		return
	}
	if m.declinesSeat() {
		return
	}
	// Entries that were fetched faster than they are run would load their sources for nothing, and fall out of the caches.
	if m.hasKept = m.hasKept && m.filler.fetch.HasKept(); m.hasKept && m.catchUp() {
		m.workOffArrears(m.takeKept)
	}
	m.filler.step()
	if m.standsAside() {
		return
	}
	if m.state == Joining && m.hasBase() && !m.standing.isHeldBack() {
		m.open()
	}
	if m.standing.hasNews {
		m.standing.step()
	}
	if m.state == Open {
		m.leader.step()
		m.follower.step()
	}
}

// declinesSeat reports whether it has a seat by an earlier process's consent, with no copy yet and no room for one.
// It then says nothing, and the other two replace it. If one of those cannot close, the shard needs it after all.
func (m *Member) declinesSeat() bool {
	if m.state != Stopped || !m.hasRestarted() || m.epoch.Base.Index == 0 || !m.copy.IsEmpty() || !m.srv.IsOverfull() {
		return false
	}
	return !slices.ContainsFunc(m.standing.places, func(p *place) bool {
		return p.peer != nil && m.epoch.Seats.Has(p.id) && (p.peer.IsSilent(m.srv.Now()) || p.peer.Exposed || p.is(closing.Lost))
	})
}

// Tick lets time pass. A Step must follow.
func (m *Member) Tick() {
	m.noteRest()
	m.standing.hasNews = true
	for _, f := range m.fetchers() {
		f.Shorten(mostUrgentWait * m.srv.Peers.Timeout())
		f.Tick()
	}
	if why := m.copy.TakeDivergence(); why != nil && (m.copy.AwaitsLaterRoot() || !m.copy.Diverged()) {
		m.srv.Logger.Error("this server's copy of a shard has diverged, as it was given a malformed state; it fills again from a later one", "shard", m.shard, "reason", why)
	} else if why != nil && m.isToBeSalvaged() {
		m.srv.Logger.Error("this server's copy of a shard does not fit its new era; it is frozen, and will be salvaged once others hold the shard", "shard", m.shard, "reason", why)
	} else if why != nil {
		m.srv.Logger.Error("this server's copy of a shard has diverged; it is frozen, and is kept until you discard it", "shard", m.shard, "reason", why)
	}
	m.filler.tick()
	m.tickSalvage()
	m.tracker.tick(m.srv.Now())
	m.early.expire(m.srv)
	m.dropLapses()
	if m.state == Open {
		m.leader.tick()
		m.follower.tick()
		m.resolver.tick()
	}
}

// Hear takes a genuine statement about the present epoch, and the entry that came with it, if any.
// It reports whether it keeps that entry, in which case the server must log the statement in this batch.
func (m *Member) Hear(said epoch.Statement, by chain.Authenticator, e *reference.Entry) (keeps bool) {
	if _, number := said.Within(); number != m.epoch.Number {
		return false
	}
	switch s := said.(type) {
	case *epoch.Vouch:
		seat := slices.Index(m.epoch.Seats[:], by.Seal.Process)
		if m.leader != nil && seat >= 0 {
			m.leader.hear(seat, &epoch.SignedVouch{Vouch: *s, By: by})
		} else if seat == 0 && e != nil {
			return m.hearEntry(offer{entry: e, vouch: epoch.SignedVouch{Vouch: *s, By: by}, heardIn: m.srv.Batch()})
		}
	case *closing.Report:
		m.standing.hear(frame.SignedReport{Report: s, By: by}, true)
	case *closing.Watermark:
		m.hearWatermark(s, by)
	case *closing.Consent:
		m.standing.hearConsent(by)
	case *epoch.Successor:
		m.closer.hear(s, by)
		m.standing.hasNews = true
	}
	return false
}

func (m *Member) hearEntry(o offer) (keeps bool) {
	if m.state == Joining && m.opening == nil && len(o.entry.Requests) == 0 {
		opening := o
		m.opening = &opening
		return true
	}
	return m.follower != nil && m.follower.hear(o)
}

// HearRelayed takes a genuine report that a third server has passed on.
func (m *Member) HearRelayed(r frame.SignedReport) {
	if r.Epoch == m.epoch.Number {
		m.standing.hear(r, false)
	}
}

// HearReceipt takes genuine vouches that agree.
func (m *Member) HearReceipt(v *epoch.Vouches) {
	if m.follower != nil && v.Of(&m.epoch.Epoch) && v.Synced() {
		m.follower.settle(v)
	}
}
