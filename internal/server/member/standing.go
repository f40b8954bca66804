package member

import (
	"bytes"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/server/policy"
	"quayside.example/ledgerwatch/internal/transport"
)

// A standing exchanges reports with the other servers that a shard concerns, and makes the policy's view from them.
//
// A report is a server's whole state, and is sent when it changes. So a lost one is made good by the next, and a quiet shard sends next to nothing.
type standing struct {
	m       *Member
	places  []*place
	firms   []charter.Firm // by place
	sites   []string       // likewise
	self    int            // this server's place, or -1
	hasNews bool
	need    Need // see calm.go
	// restores is the `recover` in force that has a base, as of when the places were laid out.
	restores *charter.Recovery

	// These last for one epoch.
	began       time.Duration
	excusedAt   time.Duration // when the leader was last known to have a cause for giving no receipts
	stopped     timer         // runs from when this member has stopped serving, to make a change
	sawStop     bool          // some member has stopped
	isAlone     bool          // this one has, with no peer's wish to show
	consents    bool
	wasTroubled bool  // at the last step: see calm.go
	awaitsBeat  bool  // to make a change that is not urgent
	couldGoHome timer // see homing.go
	clockBehind timer // runs while the shard serves, and its clock is behind
	atFault     timer // runs while this server keeps pausing, and a member complains of it
	awaitsTurn  bool
	wishes      []wish // newest first
	stayedOn    int64  // the last [Beat] in which the policy chose no change
	needsFill   timer  // runs while no line-up will do
	changing    timer  // runs from when the policy first chose a change, while the shard is broken: see deadlock.go
	said        []byte // the encoding of its last report
	saying      repeater
	strangerAt  time.Duration // when a server with no place may next be answered
	complaints  []charter.ID
	reserve     charter.ID // see reserve.go
	// These run from when a `recover` with a base has named this server, and from when that has ended the renewal of leases.
	noticed, unrenewed timer
	census             *census           // nil until then
	toOpen             *charter.Recovery // see opening.go
}

// A place is one of the servers that the shard concerns.
type place struct {
	timeless   timer // runs while it lacks the union's time, and this server has it
	stutters   timer
	id         charter.ID
	peer       *policy.Peer // nil for this server
	mark       policy.Mark
	complained [policy.MaxPlaces]time.Duration // until when its last complaint of each other place counts
	exchange
}

// An exchange is what has passed between this server and another in one epoch.
type exchange struct {
	report    frame.SignedReport // its newest, if any
	heardAt   time.Duration
	relayAt   time.Duration // when that is next passed on
	consent   chain.Authenticator
	asked     timer // for its consent
	owed      timer // its signature on the successor
	full      timer // runs from when it has first said that it is
	seenAlone bool
	isSudden  bool   // it was the first to stop, for no cause that this server can see
	ground    string // of this server's complaint, if it has one
	isTold    bool   // of the epoch
	isCurrent bool   // it was sent this server's newest report
	meetings  int    // at that time
}

// A timer measures for how long something has been so.
type timer struct {
	since     time.Duration
	isRunning bool
}

func (t *timer) runWhile(holds bool, now time.Duration) {
	if holds && !t.isRunning {
		t.since = now
	}
	t.isRunning = holds
}

// knowsOfStop is either flag by which a member shows that some member has stopped. A stop that one has seen is thus seen by all.
const knowsOfStop = closing.Stopped | closing.HasEnd

func (p *place) is(f closing.Flags) bool { return p.report.Report != nil && p.report.Is(f) }

func (s *standing) begin() {
	m := s.m
	*s = standing{m: m, places: s.places, hasNews: true, began: m.srv.Now(), toOpen: m.restoreToOpen()}
	s.isAlone = m.state == Stopped || m.state == Lost
	s.sawStop = s.isAlone
	for _, p := range s.places {
		p.exchange = exchange{}
	}
	s.heedRestore()
	s.layOut()
}

// layOut gives a place to each candidate, to each member, to each server that a `recover` names, and to the reserve.
func (s *standing) layOut() {
	m, union := s.m, s.m.srv.Checker.Charter()
	members := m.epoch.Seats.Servers()
	others := members[:]
	if s.restores = s.restoration(); s.restores != nil {
		others = append(others, s.restores.Seats[:]...)
	}
	ids := slices.Clone(union.Candidates(m.shard))
	for _, id := range append(others, s.reserve) {
		if !slices.Contains(ids, id) && union.Is(id, charter.Server) {
			ids = append(ids, id)
		}
	}
	places, firms, sites := make([]*place, len(ids)), make([]charter.Firm, len(ids)), make([]string, len(ids))
	for i, id := range ids {
		p := &place{id: id}
		if was := s.placeOf(id); was >= 0 {
			old := s.places[was]
			p.mark, p.exchange = old.mark, old.exchange
			for j, other := range ids {
				if was := s.placeOf(other); was >= 0 {
					p.complained[j] = old.complained[was]
				}
			}
		}
		if id != m.srv.Self.Server {
			p.peer = m.srv.Peers.Watch(id, m.srv.Now())
		}
		places[i], firms[i], sites[i] = p, union.Member(id).Firm, union.Member(id).Site
	}
	s.places, s.firms, s.sites, s.hasNews = places, firms, sites, true
	s.self = s.placeOf(m.srv.Self.Server)
}

func (s *standing) placeOf(id charter.ID) int {
	return slices.IndexFunc(s.places, func(p *place) bool { return p.id == id })
}

func (s *standing) recovery() *charter.Recovery {
	union := s.m.srv.Checker.Charter()
	if union.NewestRecovery(s.m.shard) == nil {
		return nil
	}
	return closing.Recovery(union, &s.m.epoch.Epoch, s.m.srv.Wall())
}

// lineup returns the places of some seats, or false if one has none.
func (s *standing) lineup(seats *epoch.Seats) (l policy.Lineup, ok bool) {
	for _, p := range slices.Backward(seats[:]) {
		if l.Leader = s.placeOf(p.Server); l.Leader < 0 {
			return l, false
		}
		l.Seats |= policy.Only(l.Leader)
	}
	return l, true
}

// hear takes a report, unless a newer one is known. Only a server itself can say that it has a new incarnation, while it is heard.
func (s *standing) hear(r frame.SignedReport, isDirect bool) {
	i, now := s.placeOf(r.By.Seal.Server), s.m.srv.Now()
	if i < 0 && isDirect {
		s.answerStranger(r.By.Seal.Server)
	}
	if i < 0 || i == s.self {
		return
	}
	p := s.places[i]
	if known := p.report.By.Seal; known != nil && known.Process == r.By.Seal.Process {
		if r.By.Seal.Number < known.Number {
			return
		} else if r.By.Seal.Number > known.Number {
			p.relayAt = 0
		}
	} else if known == nil || isDirect || p.peer.IsSilent(now) {
		p.isCurrent, p.relayAt = false, 0
	} else {
		return
	}
	if p.consent.Seal != nil && p.consent.Seal.Process != r.By.Seal.Process {
		p.consent = chain.Authenticator{}
	}
	if r.Kept.Index > 0 && s.m.epoch.Seats.Has(p.id) && (p.report.Report == nil || p.report.Kept != r.Kept) {
		s.m.noteTestimony(r)
	}
	p.report, p.heardAt, p.isTold, s.hasNews = r, now, true, true
	p.full.runWhile(p.full.isRunning || r.Is(closing.Full), now)
	s.m.learnKept()
}

// answerStranger reports to a server that holds a copy but is a candidate no longer, so that it learns when it may delete that.
func (s *standing) answerStranger(id charter.ID) {
	if now := s.m.srv.Now(); s.m.seat() >= 0 && now >= s.strangerAt {
		s.strangerAt = now + repeatFirst
		s.m.srv.Out.Say(id, &closing.Report{Shard: s.m.shard, Epoch: s.m.epoch.Number, Flags: s.flags() &^ closing.HasEnd, Kept: s.m.kept})
	}
}

func (s *standing) hearConsent(by chain.Authenticator) {
	if i := s.placeOf(by.Seal.Server); i >= 0 && i != s.self {
		s.places[i].consent, s.hasNews = by, true
	}
}

func (s *standing) consentOf(id charter.ID) (by chain.Authenticator) {
	if i := s.placeOf(id); i >= 0 {
		return s.places[i].consent
	}
	return by
}

// hasConsented reports whether another server's present process has. After a restart it may have given that room to other shards.
func (p *place) hasConsented() bool {
	return p.consent.Seal != nil && p.consent.Seal.Incarnation == p.peer.Incarnation()
}

// isFresh reports whether a place's report still stands: its process is heard, at first or at second hand.
func (p *place) isFresh(now time.Duration) bool {
	if p.report.Report == nil {
		return false
	}
	return now-p.heardAt < policy.FailingFor || !p.peer.IsSilent(now) && p.peer.Incarnation() == p.report.By.Seal.Incarnation
}

// step works out this server's report afresh, and sends it to those who lack it.
func (s *standing) step() {
	m, now := s.m, s.m.srv.Now()
	if s.restores != s.restoration() { // it has come into force, or lapsed
		s.layOut()
	}
	s.callReserve(now)
	s.hasNews = false
	hadSeenStop := s.sawStop
	s.readReports(now)
	m.closer.fix()
	s.examineEra(now)
	s.complaints = s.complaints[:0]
	if lineup, ok := s.lineup(&m.epoch.Seats); ok && m.isSeated() && !s.isHeldBack() {
		if s.sawStop && !hadSeenStop {
			s.judgeFirstStop(lineup, now)
		}
		s.complain(lineup, now)
		s.choose(s.view(lineup, now), now)
	}
	if s.restores != nil {
		s.restore(s.restores, now)
	}
	m.closer.propose(s.consentOf)
	s.awaitTurn(now)
	s.report(now)
	s.relay(now)
	m.noteRest()
	s.wasTroubled, s.need = s.isTroubled(now), s.findNeed(now)
}

func (s *standing) readReports(now time.Duration) {
	m, consented := s.m, s.consents
	for i, p := range s.places {
		if p.report.Report == nil {
			continue
		}
		isMember := m.epoch.Seats.Has(p.id)
		s.sawStop = s.sawStop || isMember && p.is(knowsOfStop)
		s.consents = s.consents || slices.Contains(p.report.Asks, m.srv.Self.Server) && !m.srv.Leaving && m.srv.HasLease() && m.hasRoomToSit()
		if isMember && len(p.report.Complains) > 0 && p.isFresh(now) {
			s.note(i, p.report.Complains, now)
		}
	}
	if s.consents != consented {
		s.said = nil
	}
}

// note records one member's complaints. Both ends of a pair keep a mark, each by its own clock, unless one is stopping as planned.
func (s *standing) note(by int, complaints []charter.ID, now time.Duration) {
	for _, id := range complaints {
		of := s.placeOf(id)
		if of < 0 || of == by {
			continue
		}
		s.places[by].complained[of] = now + policy.FailingFor
		if by == s.self || of == s.self {
			if other := s.places[by+of-s.self]; !other.peer.IsLeaving() && !s.m.srv.Leaving && s.m.epoch.Number > 0 && !s.startsTogether(now) {
				isAsked := other.asked.isRunning || of == s.self && slices.Contains(other.report.Asks, id)
				other.mark.Strike(now, s.m.epoch.Number, isAsked || s.sawStop || s.m.epoch.Seats.Has(id))
			}
		}
	}
}

func (s *standing) isFailing(a, b int, now time.Duration) bool {
	return now < max(s.places[a].complained[b], s.places[b].complained[a])
}

func (s *standing) view(lineup policy.Lineup, now time.Duration) *policy.View {
	v := &s.m.srv.view
	*v = policy.View{Firms: s.firms, Sites: s.sites, Now: lineup, Stopped: s.sawStop, Closers: lineup.Seats}
	for a, p := range s.places {
		if p.is(closing.Full) || a == s.self && s.m.isFull() {
			v.Full |= policy.Only(a)
		}
		if p.is(closing.Lost) {
			v.Closers &^= policy.Only(a)
		}
		if s.m.isDraining(p.id) {
			v.Draining |= policy.Only(a)
		}
	}
	s.addFailures(v, policy.Only(len(s.places))-1, now)
	if r := s.recovery(); r != nil && r.Survivor == s.m.srv.Self.Server {
		v.Recovering, v.Closers = true, policy.Only(s.self)
	}
	return v
}

// addFailures gives a view this server's marks, and the complaints and marks of the servers in some places.
func (s *standing) addFailures(v *policy.View, by policy.Set, now time.Duration) {
	mark := func(a, b int, epoch uint64) {
		if b >= 0 && epoch > v.Marks[a][b] {
			v.Marks[a][b], v.Marks[b][a] = epoch, epoch
		}
	}
	for a, p := range s.places {
		if mark(s.self, a, p.mark.Epoch(now)); !by.Has(a) {
			continue
		}
		for b := range s.places {
			if now < p.complained[b] {
				v.Failing[a] |= policy.Only(b)
				v.Failing[b] |= policy.Only(a)
			}
		}
		if p.isFresh(now) {
			for _, theirs := range p.report.Marks {
				mark(a, s.placeOf(theirs.Server), theirs.Epoch)
			}
		}
	}
}

func (s *standing) flags() (f closing.Flags) {
	m := s.m
	set := func(flag closing.Flags, holds bool) {
		if holds {
			f |= flag
		}
	}
	isFull := m.isFull()
	set(closing.Full, isFull || m.filler.hasCaughtUp() && !s.awaitsTurn)
	set(closing.Whole, isFull && m.filler.hasVersions)
	set(closing.Stopped, m.state == Stopped || m.state == Lost)
	set(closing.Alone, s.isAlone)
	set(closing.Lost, m.state == Lost)
	set(closing.Stopped|closing.Lost, s.speaksForEarlierKey())
	return f
}

func (s *standing) report(now time.Duration) {
	m := s.m
	if m.state == Outside && !m.IsHome() && !s.consents && m.copy.IsEmpty() && s.recovery() == nil {
		return
	}
	r := closing.Report{Shard: m.shard, Epoch: m.epoch.Number, Flags: s.flags(), Complains: s.complaints, Kept: m.kept}
	if s.sawStop && m.seat() >= 0 {
		if end, ok := m.closer.ledgerEnd(); ok {
			r.End, r.Watermark, r.Flags = end, m.closer.watermark, r.Flags|closing.HasEnd
		}
	}
	for _, p := range s.places {
		if p.asked.isRunning {
			r.Asks = append(r.Asks, p.id)
		}
		if marked := p.mark.Epoch(now); marked != 0 {
			r.Marks = append(r.Marks, closing.Mark{Server: p.id, Epoch: marked})
		}
	}
	for _, w := range s.wishes {
		r.Wishes = append(r.Wishes, w.seats)
	}
	var buf [128]byte
	if encoded := r.Append(buf[:0]); !bytes.Equal(encoded, s.said) {
		s.said, s.saying = bytes.Clone(encoded), repeater{}
	}
	isDue := s.saying.isDue(now-s.respite()) && (s.saying.every == 0 || m.srv.mayRepeat(s.saying.at-s.saying.every))
	if isDue {
		if s.saying.every > 0 {
			m.closer.repeat()
		}
		s.saying.sent(now)
	}
	for i, p := range s.places {
		if i != s.self && (isDue || !p.isCurrent || p.meetings != p.peer.Meetings()) && s.concerns(i) {
			s.send(p, r)
		}
	}
}

// respite returns how much later than otherwise a report is repeated, once all is quiet.
func (s *standing) respite() time.Duration {
	if s.need == Asleep && s.saying.every == repeatLast {
		return longestPulse
	}
	return 0
}

// concerns reports whether the server in a place is sent this one's reports.
func (s *standing) concerns(i int) bool {
	p := s.places[i]
	return s.m.epoch.Seats.Has(p.id) || p.asked.isRunning || p.report.Report != nil || s.m.isSeated() && policy.Home.Has(i) ||
		s.restores != nil && slices.Contains(s.restores.Seats[:], p.id)
}

func (s *standing) send(p *place, r closing.Report) {
	m := s.m
	if (!p.isTold || p.meetings != p.peer.Meetings()) && m.epoch.Number > 0 {
		m.srv.Out.Tell(transport.Peer{Member: p.id}, m.epoch)
	}
	p.isTold, p.isCurrent, p.meetings = true, true, p.peer.Meetings()
	r.Complains = slices.Clone(r.Complains)
	if m.srv.Out.Say(p.id, &r); s.consents {
		m.srv.Out.Say(p.id, &closing.Consent{Shard: m.shard, Number: m.epoch.Number + 1})
	}
}

// relay passes on the reports that a member cannot hear for itself, so that all choose from the same facts.
// That of a member which has stopped alone goes to the third in any case, since it may have been hidden from that one.
func (s *standing) relay(now time.Duration) {
	if !s.m.isSeated() {
		return
	}
	for a, p := range s.places {
		if p.report.Report == nil || now < p.relayAt || p.peer.IsSilent(now) {
			continue
		}
		for _, member := range s.m.epoch.Seats {
			if b := s.placeOf(member.Server); b >= 0 && b != s.self && b != a && (p.seenAlone || s.isFailing(a, b, now)) {
				s.m.srv.Out.Relay(member.Server, p.report)
				p.relayAt = now + relayEvery
			}
		}
	}
}

// lacksRecords reports whether two members are silent, or say that they are not full. One that is lost is not, whatever it has caught up with.
// A former member may then have the last records, and only they the ledger since.
func (s *standing) lacksRecords() bool {
	lacking := 0
	for i, p := range s.places {
		isNotFull := i == s.self && !s.m.isFull() || p.report.Report != nil && !p.is(closing.Full) || p.is(closing.Lost)
		if s.m.epoch.Seats.Has(p.id) && (isNotFull || i != s.self && p.peer.IsSilent(s.m.srv.Now())) {
			lacking++
		}
	}
	return lacking >= 2
}

// areAllWhole reports whether each of the epoch's three processes has signed that it is full, old versions included.
func (s *standing) areAllWhole() bool {
	for _, member := range s.m.epoch.Seats {
		i := s.placeOf(member.Server)
		if i < 0 || !s.places[i].is(closing.Whole) || s.places[i].report.By.Seal.Process != member {
			return false
		}
	}
	return true
}
