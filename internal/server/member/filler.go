package member

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/internal/server/policy"
	"quayside.example/ledgerwatch/internal/storage/fetch"
	"quayside.example/ledgerwatch/reference"
)

// A filler brings a copy up to date, one fetch at a time, and drops what it needs no longer. In order of need:
//
//   - A member fetches the ledger from a peer's newest receipt to the epoch's base. That is all that a stand-in needs.
//   - A server that wants the records bridges the gaps in its ledger, and so replays what it has missed.
//   - If it has no records, or nobody has that ledger any more, it fetches the records under a root that has a receipt.
//   - A home server with no seat keeps asking for the newest receipt, which opens a small gap each time.
//   - Old versions come last.
//
// While the shard lacks its records, a filler that gets no further also gleans (glean.go).
type filler struct {
	m           *Member
	hasVersions bool // beside m, since most steps need only these two
	fetch       *fetch.Fetcher
	portions    portions

	receipts   *fetch.Fetcher // for those that the leader has not passed on
	askedAt    time.Duration
	askedFirst bool // of its two peers

	turn, misses    int
	vain            int        // fetches since the copy last got anything. Unlike misses, these include answers with no news
	sources         int        // how many take turns
	asked, supplier charter.ID // the last source, and the last that had what was wanted
	encores         int        // how many more fetches go to the supplier, out of turn
	notBefore       time.Duration
	isWanted        bool // a stand-in has been found to need the records
	isStuck         bool // it is unproven, and nobody supplies a ledger that leads on from its records
	isOverdue       bool // it has stood in for longer than the absence, and has room for them; the shard can do without
	seatedAt        timer
	denied          denials
	saltSilences    map[charter.ID]int // see salts.go
	sweeping        sweeping           // likewise
	waypoints       []reference.Point  // within the gap, and known by their hashes to lead to its end; the lowest last
	nearest         *epoch.Final       // see orNearest
	strides         strides
	own             foundTail
	salvaged        ranking.Tail
	gleaning        gleaning
	hearing         hearing
	unsupplied      unsupplied
	satIn           *epoch.Certified // see former.go
	searchedTo      uint64           // for that

	followAt      time.Duration   // when it next asks for the newest receipt
	newest        reference.Point // the last answer
	newestAt      time.Duration
	hasMissed     bool // the last fetch since then has failed, so a newer receipt may help
	caughtUpUntil time.Duration
	tidyAt        time.Duration
}

func newFiller(m *Member) *filler {
	return &filler{m: m, fetch: fetch.New(m.srv, m.srv.Fetches, m.shard), receipts: fetch.New(m.srv, m.srv.Fetches, m.shard)}
}

func (f *filler) begin() {
	f.turn, f.misses, f.vain, f.notBefore, f.followAt, f.hasMissed = 0, 0, 0, 0, 0, false
	f.nearest, f.supplier, f.encores, f.gleaning, f.hearing = nil, 0, 0, gleaning{}, hearing{}
	f.isWanted, f.isOverdue = f.isWanted && f.m.seat() >= 0, f.isOverdue && f.m.seat() >= 0
	f.seatedAt.runWhile(f.m.seat() >= 0, f.m.srv.Now())
	f.saltSilences, f.sweeping = nil, sweeping{}
	f.noteSeat(f.m.epoch)
}

// forgetEra drops what it has learnt of a ledger that a new era may have given up.
// Entries beyond a gap stay, and freeze the copy, unless the firms have chosen its records to begin with.
func (f *filler) forgetEra(next *epoch.Epoch) {
	if m := f.m; m.begins(next) {
		m.copy.GiveUpGap()
	} else {
		m.copy.ForgetGap()
	}
	f.newest, f.caughtUpUntil, f.waypoints, f.strides, f.m.kept = reference.Point{}, 0, nil, strides{}, closing.Kept{}
}

// hasCaughtUp reports whether it has the records as of a receipt that was the newest a moment ago.
func (f *filler) hasCaughtUp() bool { return f.m.srv.Now() < f.caughtUpUntil }

// wantsRecords reports whether it is to have more than a stand-in does.
func (f *filler) wantsRecords() bool {
	return f.isWanted || f.isOverdue || f.m.IsHome() || f.m.standing.namesFirst(f.m.srv.Self.Server) || f.m.copy.Ran().Index > 0 && (f.m.seat() >= 0 || f.m.standing.lacksRecords())
}

// lacksRoom reports whether a server with no seat must fetch nothing. If it has records it goes on
// until the disk is all but full, since only a ledger that moves frees any room.
func (f *filler) lacksRoom() bool {
	return f.m.seat() < 0 && (f.m.srv.IsDiskSpent() || f.m.copy.Ran().Index == 0 && !f.m.srv.HasRoom(f.m.shard))
}

// isUnproven reports whether its records are of an earlier era, and may have writes that a `recover` has lost.
// Until the ledger or two members (eras.go) show that they were kept, they are neither replaced nor deleted.
func (f *filler) isUnproven() bool { return f.m.provenEra < f.m.epoch.Era }

func (f *filler) prove() {
	if f.isUnproven() {
		f.m.provenEra, f.isStuck = f.m.epoch.Era, false
		f.m.save()
	}
}

func (f *filler) tick() {
	m, now := f.m, f.m.srv.Now()
	limits, timeout := m.srv.Checker.Charter().Limits(), m.srv.Peers.Timeout()
	isStalled := m.isSeated() && m.srv.Peers.Waited(m.workedAt(), now) > receiptEvery+8*timeout && m.srv.CouncilIsAlive()
	isHopeless := m.standing.sawStop || isStalled && m.srv.Peers.Waited(m.standing.began, now) > 8*timeout
	if m.state == Joining && f.hasAskedAll() && isHopeless {
		m.standing.stop() // nobody has the base, and a `recover` can keep this ledger only if the epoch will never serve
	}
	if need := m.standing.needsFill; m.isSeated() && !f.isWanted {
		isForGood := slices.ContainsFunc(m.standing.places[:charter.Seats], func(p *place) bool { return p.peer != nil && p.peer.Exposed })
		f.isWanted = isStalled || isForGood || need.isRunning && m.srv.Peers.Waited(need.since, now) > timeout
		f.isOverdue = now-f.seatedAt.since > limits.Absence && (m.copy.Ran().Index > 0 || !m.srv.IsOverfull())
	}
	if now < f.tidyAt {
		return
	}
	f.tidyAt = now + beatEvery
	f.hasVersions = f.hasVersions && m.copy.VersionsWant() == nil // under earlier rules the horizon can fall
	if f.isUnproven() && m.state != Frozen && (m.wasKept() || m.leadsIntoEra()) {
		f.prove()
	}
	if m.isSeated() && m.epoch.Number > 0 && now-m.workedAt() > max(receiptEvery, timeout) && !f.receipts.IsBusy() && m.srv.mayRepeat(f.askedAt) {
		f.askedAt = now
		f.askForReceipt()
	}
	f.askForTestimonies(now)
	f.sweepSalts()
	switch {
	case m.state == Outside && !m.IsHome() && !m.copy.IsEmpty() && !m.standing.consents && !f.isUnproven() && m.standing.areAllWhole() && !f.awaitsArchive():
		m.copy.Delete()
		m.deletedIn = m.epoch
		m.save()
	case m.state != Frozen && !f.isUnproven() && m.copy.Ran().Index > 0: // a ledger grows with no seat too
		m.copy.Truncate(reference.TimeOf(min(m.srv.SteadyTime(), m.copy.Clock()).Wall().Add(-limits.Retention)))
	}
}

func (f *filler) awaitsArchive() bool {
	return f.m.srv.AwaitsArchive != nil && f.m.srv.AwaitsArchive(f.m.shard)
}

// askForReceipt has a member of a stalled shard take the newest receipt of each peer in turn. A peer that has a newer one
// drops the state root that this member would fill from, and may have vouched for more than this one's closer would take.
func (f *filler) askForReceipt() {
	m, seat := f.m, f.m.seat()+1
	if f.askedFirst = !f.askedFirst; !f.askedFirst {
		seat++
	}
	f.receipts.Newest(m.closer.source(seat%charter.Seats), m.srv.Checker, func(final *epoch.Final) {
		if f.fits(final) && m.hasBase() && m.copy.Has(final.Vouches[0].Point) {
			f.jump(final)
		}
	})
}

func (f *filler) step() {
	m := f.m
	if m.state == Open && f.hasVersions && !f.isUnproven() && m.copy.Ran() == m.copy.Head() {
		return
	}
	m.catchUp()
	m.noteKept()
	m.noteBaseKept()
	now, ran := m.srv.Now(), m.copy.Ran().Index
	if f.newest.Index > 0 && ran >= f.newest.Index && !m.copy.Diverged() {
		f.caughtUpUntil = f.newestAt + max(caughtUpFor, 2*m.srv.Peers.Timeout())
	}
	if f.isUnproven() && (ran == 0 && !m.hasEarlierReceipt() || m.hasBase() && ran >= m.epoch.Base.Index) {
		f.prove()
	}
	if !f.fetch.IsBusy() && (m.epoch.Number > 0 || m.epoch.Base.Index > 0) {
		f.fetchNext(now)
	}
	if !m.copy.IsFilling() {
		f.portions.drop()
	} else if f.takePortions(); f.fetch.IsLasting() {
		f.fetchPortions()
	}
}

func (f *filler) fetchNext(now time.Duration) {
	m := f.m
	if m.standing.hasSignedBase() || f.glean(now) || now < f.notBefore {
		return
	}
	if m.isSeated() && !m.hasBase() {
		from := f.source(true)
		if f.misses == 0 {
			from.Wait /= 3 // the leader allows one time-out in all, and a rogue that is asked first must not use that up
		}
		if f.misses == 0 && m.state == Joining && f.hasCaughtUp() && !f.isUnproven() {
			f.stepToBase(from)
		} else {
			f.reachBase(from)
		}
		return
	}
	if !f.wantsRecords() || f.lacksRoom() {
		return
	}
	if m.copy.Diverged() {
		f.seekLaterRoot(now)
		return
	}
	after, to, hasGap := m.copy.Gap()
	mayFill := hasGap && m.copy.Final().Checkpoint.Index > after.Index && !f.isUnproven()
	needsFill := mayFill && (after.Index == 0 || f.misses >= missesBeforeFill)
	switch {
	case hasGap && f.hasCaughtUp() && f.misses == 0:
		f.bridge(f.source(true), after, to)
	case !m.isSeated() && now >= f.followAt && (!hasGap || f.hasMissed && !m.cannotProve()): // each receipt would leave one more gap
		f.follow()
	case !m.copy.MayFetch():
	case hasGap && !needsFill && !m.copy.IsFilling() && m.srv.Fetches.HasRoomForEntries(now):
		f.bridge(f.source(false), after, to)
	case !m.srv.Fetches.HasRoom(now):
	case m.copy.IsFilling() && !f.isUnproven(): // it may have begun before the server knew of this era
		f.fill()
	case needsFill && !m.copy.IsFilling():
		f.misses, f.vain, f.turn, f.hasVersions = 0, 0, 0, false
		m.copy.FillTo(m.copy.Final())
		f.fill()
	case hasGap:
		f.bridge(f.source(false), after, to)
	case !f.hasVersions:
		f.fetchVersions()
	}
}

// seekLaterRoot has a copy that was given a malformed state turn to the next root that has a receipt.
// A member that has been full waits for the next epoch, since what it has signed from the old records would convict it.
func (f *filler) seekLaterRoot(now time.Duration) {
	m := f.m
	hasBeenFull := m.isSeated() && m.copy.Ran().Index > 0 && m.copy.HasRun(m.epoch.Base.Index)
	if !m.copy.AwaitsLaterRoot() || f.isUnproven() || hasBeenFull {
		return
	}
	if m.copy.FillTo(m.copy.Final()); m.copy.Diverged() && !m.isSeated() && now >= f.followAt {
		f.follow()
	}
}

// source returns the server whose turn it is: first the members that are full, then the others, and then any that may once have been one.
func (f *filler) source(urgent bool) fetch.Source {
	m, now := f.m, f.m.srv.Now()
	var full, members, others []charter.ID
	for _, p := range m.standing.places {
		switch isMember := m.epoch.Seats.Has(p.id); {
		case p.peer == nil || p.peer.IsSilent(now):
		case isMember && p.is(closing.Full) && !p.peer.Exposed:
			full = append(full, p.id)
		case isMember:
			members = append(members, p.id)
		default:
			others = append(others, p.id)
		}
	}
	if m.epoch.Number == 0 || f.misses > 2*missesBeforeFill { // the last copy may be on an adopted disk, or on a server that has been drained
		others = append(others, slices.DeleteFunc(slices.Clone(m.srv.Checker.Charter().Servers()), func(id charter.ID) bool { return m.standing.placeOf(id) >= 0 })...)
	}
	order := append(append(full, members...), others...)
	if len(order) == 0 {
		order = append(order, m.epoch.Seats[(m.seat()+1)%charter.Seats].Server)
	}
	f.sources = len(order)
	s := fetch.Source{Server: order[f.turn/turnLength%len(order)], Urgent: urgent, Wait: m.srv.Peers.Timeout()}
	if !urgent {
		s.Wait += bulkWait
	}
	if p := m.standing.placeOf(f.supplier); p >= 0 && !slices.Contains(order, f.supplier) { // it has fallen silent
		f.supplier, f.encores = 0, 0
	}
	if f.encores > 0 {
		s.Server = f.supplier
	} else if f.misses == 0 && f.turn+1 == len(full)*turnLength {
		f.turn = -1 // while the full members supply, the turns stay among them
	}
	f.asked, s.Firm = s.Server, m.srv.Checker.Charter().Member(s.Server).Firm
	return s
}

func (f *filler) nextTurn() int { return (max(f.turn, 0)/turnLength + 1) * turnLength }

// isFirstTry reports whether it may take a short cut, which would not get all that a source has.
func (f *filler) isFirstTry() bool { return f.misses == 0 && f.gleaning.from == 0 }

// hasAskedAll reports whether each of the likely sources has been asked in vain since it last got anything.
func (f *filler) hasAskedAll() bool {
	return max(f.misses, f.vain) >= max(2, min(f.sources, policy.MaxPlaces))
}

// ended moves on to the next source after a miss. But first the last server that has supplied gets another turn, since it may be the only one that can.
func (f *filler) ended(succeeded bool) {
	if f.hasMissed = !succeeded; succeeded {
		f.vain = 0
	} else if f.gleaning.from == 0 && f.encores == 0 {
		f.vain++
	}
	switch {
	case f.gleaning.from != 0:
		f.gleaned(succeeded)
		return
	case succeeded && f.encores > 0:
		f.encores, f.misses = f.encores-1, 0
	case succeeded:
		f.turn, f.misses, f.supplier = f.turn+1, 0, f.asked
	case f.encores > 0:
		f.supplier, f.encores, f.misses = 0, 0, max(f.misses, 1)
	default:
		f.turn, f.misses = f.nextTurn(), f.misses+1
		if f.supplier == f.asked {
			f.supplier = 0
		} else if f.supplier != 0 {
			f.encores = turnLength
		}
	}
	f.isStuck = f.isStuck || f.isUnproven() && f.misses > 4*missesBeforeFill
	if f.misses > 1 {
		f.notBefore = f.m.srv.Now() + min(retryFirst<<min(f.misses, 10), retryLast)
	}
}

// fits reports whether a receipt is of the ledger that the present epoch has, or will have.
// Within one era all receipts are of one ledger. One from an earlier era must be shown to lead to the base.
func (f *filler) fits(final *epoch.Final) bool {
	m := f.m
	if final == nil {
		return false
	}
	isOwn := !final.IsInherited(m.srv.Checker.Charter())
	if isOwn && final.Epoch.Number > m.epoch.Number {
		return false
	}
	point := final.Vouches[0].Point
	return isOwn && final.Epoch.Number == m.epoch.Number || point.Index < m.epoch.Base.Index || point == m.epoch.Base
}

// jump makes the ledger final through a receipt. If it does not pass through there, that leaves a gap.
func (f *filler) jump(final *epoch.Final) {
	m, point := f.m, final.Vouches[0].Point
	own := max(m.copy.Final().Index, m.copy.Floor().Index)
	if point.Index <= own {
		return
	}
	var vouched ranking.Tail
	if !m.copy.Has(point) {
		if m.standing.lacksRecords() {
			vouched = m.ownTail()
		}
		if m.copy.Head().Index > own {
			m.copy.SetAside(own)
		}
		m.copy.Skip(point)
	}
	m.settle(final)

	// The receipt has this server's own vouch, so its earlier ones in that epoch are final too. Nobody else may have those entries.
	if after, to, _ := m.copy.Gap(); vouched != nil && vouched[0].Epoch == final.Epoch.Number && vouched[0].By.Seal.Process == final.Epoch.Seats[0] && vouched.Point().Index < to.Index {
		if f.takeBack(after, vouched.Point()) {
			f.salvaged = vouched
		}
	}
}

func (f *filler) reachBase(from fetch.Source) {
	m := f.m
	f.fetch.Newest(from, m.srv.Checker, func(final *epoch.Final) {
		start, shown := m.copy.Final().Point, final
		// An epoch with no receipt adds one entry. So if the ledger is longer, the first source is more likely slow than without one.
		if final == nil && f.isFirstTry() && m.epoch.Base.Index >= m.epoch.Number {
			f.ended(false)
			return
		}
		if f.fits(final) && final.Vouches[0].Point.Index > start.Index {
			start = final.Vouches[0].Point
		} else {
			final = nil
		}
		if start.Index > m.epoch.Base.Index { // this server has vouched for that entry, and its disk has gone back since
			m.srv.Disinherit(m.epoch.Seats[m.seat()].Incarnation)
			f.ended(false)
			return
		}
		stretch := fetch.Stretch{To: m.epoch.Base, Floor: start.Index, Likely: m.copy.Head().Index, Own: m.copy}
		f.fetch.Entries(from, stretch, func(entries []*reference.Entry, ok bool) {
			before := m.epoch.Base
			if len(entries) > 0 {
				before = entries[0].Before()
			}
			if ok && final != nil && before == start {
				f.jump(final)
				if final.Epoch.Era == m.provenEra { // a later receipt of the records' own era leads to the base
					f.prove()
				}
			}
			if ok && m.copy.Has(before) {
				m.splice(entries)
				f.ended(true)
			} else {
				f.gather(from, shown)
			}
		})
	})
}

// follow asks for the newest receipt.
func (f *filler) follow() {
	m, askedAt, from := f.m, f.m.srv.Now(), f.source(true)
	f.followAt = askedAt + followEvery
	f.fetch.Newest(from, m.srv.Checker, func(final *epoch.Final) {
		if f.mayRewindTo(final) {
			f.rewind(from, final)
			return
		}
		if !f.fits(final) || final.Epoch.Era != m.epoch.Era || final.Vouches[0].Point.Index < m.copy.Final().Index {
			f.noteNoNews(from.Server)
			f.bridgeInstead(from)
			return
		}
		f.jump(final)
		isNews, vain := f.newest != final.Vouches[0].Point, f.vain
		if f.newest, f.newestAt, f.hasMissed = final.Vouches[0].Point, askedAt, false; m.copy.Ran().Index < f.newest.Index {
			return
		}
		if f.ended(true); !isNews {
			f.vain = vain + 1
		}
	})
}

func (f *filler) fill() {
	m := f.m
	if f.misses > 0 {
		m.copy.FillTo(m.copy.Final()) // the root may have been truncated, and a newer one shares most of it
		f.portions.barred = nil
	}
	if want := m.copy.FillWant(); want != nil {
		from := f.source(false)
		lasting := from
		lasting.Lasting = true
		f.fetch.Records(lasting, want, func(reply []byte) {
			if m.copy.FillTake(reply) == nil {
				f.gleaning.dueAt, f.unsupplied = m.srv.Now()+gleanEvery, unsupplied{}
				f.ended(true)
			} else {
				f.noteVain(from.Server)
				f.bridgeInstead(from)
			}
		})
	}
}
