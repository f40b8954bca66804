package member

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
)

// A census is how a server that a `recover` names makes sure that the new era overruns no disk within its reach.
// Round after round it asks every server what the commands ask, and judges the answers by their rule, [ranking.Survey.Objections].
//
// A server that is objected for is awaited, also through its restart or this one's.
// What it has may be slow to come, or a rogue may withhold it. Only the firms can decide which, by a `recover` that goes on without it, or by evicting it.
type census struct {
	m        *Member
	restores *charter.Recovery

	isWaitOver timer                  // for leases and old members
	isAsking   bool                   // a round is under way
	askedAt    time.Duration          // in that round, or 0 while it waits its turn
	nextAt     time.Duration          // when it asks again
	accounts   map[charter.ID]account // those that have come since the last round ended
	judged     time.Duration          // when that one had asked

	awaitedUntil map[charter.ID]time.Duration
	awaited      []charter.ID // in order, as the disk has them
}

type account struct {
	ranking.Account
	askedAt time.Duration
}

func newCensus(m *Member) *census {
	c := &census{m: m, accounts: map[charter.ID]account{}, awaitedUntil: map[charter.ID]time.Duration{}, awaited: m.srv.Awaited(&m.epoch.Epoch)}
	for _, id := range c.awaited {
		c.await(id)
	}
	m.srv.canvass.censuses = append(m.srv.canvass.censuses, c)
	return c
}

func (c *census) await(id charter.ID) {
	c.awaitedUntil[id] = c.m.srv.Now() + max(c.m.standing.examined().Lease, survivorReturnsIn)
}

// step reports whether the era may begin: the last round was asked after the wait was over, and nobody is awaited.
func (c *census) step(r *charter.Recovery, isWaitOver bool) (isClear bool) {
	srv, now := c.m.srv, c.m.srv.Now()
	if c.restores != r {
		c.restores, c.isWaitOver = r, timer{}
	}
	c.isWaitOver.runWhile(isWaitOver, now)
	if c.askedAt > 0 && !slices.ContainsFunc(srv.Checker.Charter().Servers(), c.mayYetAnswer) {
		c.judge()
	}
	isCurrent := c.judged > c.isWaitOver.since
	c.isAsking = c.isAsking || now >= c.nextAt || isWaitOver && !isCurrent
	return isWaitOver && isCurrent && c.awaited == nil
}

func (c *census) isUnderWay() bool { return c.isAsking && c.restores == c.m.standing.examined() }

// mayYetAnswer reports whether the round should go on for a server's sake. One that sends no pings may be starting.
func (c *census) mayYetAnswer(id charter.ID) bool {
	srv, now := c.m.srv, c.m.srv.Now()
	if c.accounts[id].askedAt >= c.askedAt || id == srv.Self.Server || !c.heeds(id) {
		return false
	}
	patience := srv.Peers.Timeout()
	if peer := srv.Peers.Find(id); peer == nil || !peer.IsSilent(now) {
		patience += closesOnNotice
	}
	return srv.Peers.Waited(c.askedAt, now) < patience
}

// judge ends a round.
func (c *census) judge() {
	m, union, now := c.m, c.m.srv.Checker.Charter(), c.m.srv.Now()
	var own frame.Status
	m.Describe(&own, true)
	c.hear(m.srv.Self.Server, &own)

	var accounts []ranking.Account
	for _, id := range union.Servers() {
		a, hasAnswered := c.accounts[id]
		switch peer := m.srv.Peers.Find(id); {
		case !c.heeds(id), hasAnswered && m.epoch.Seats.Has(id) && c.isMerelyBehind(a.Seat):
		case hasAnswered:
			accounts = append(accounts, a.Account)
		case peer != nil && !peer.IsSilent(now): // it runs, and its answer is late
			accounts = append(accounts, ranking.Account{Server: id, Starting: true})
		case now < c.awaitedUntil[id]:
			continue
		}
		delete(c.awaitedUntil, id)
	}
	left := ranking.Survey{Shard: m.shard, Epoch: m.epoch.Number, Era: m.epoch.Era, Members: m.epoch.Seats.Servers()}
	left.Rank(m.srv.Checker, accounts)
	for _, id := range c.objectedFor(left) {
		c.await(id)
	}
	if awaited := slices.Sorted(maps.Keys(c.awaitedUntil)); !slices.Equal(awaited, c.awaited) {
		c.awaited = awaited
		m.srv.KeepAwaited(&m.epoch.Epoch, awaited)
	}
	clear(c.accounts)
	c.isAsking, c.askedAt, c.judged = false, 0, c.askedAt
	c.nextAt = now + censusEvery + censusEach*time.Duration(len(union.Servers()))
}

// isMerelyBehind reports whether a member has yet to hear that the era is certified, and says that its ledger is no longer than the base.
func (c *census) isMerelyBehind(seat *frame.SeatStatus) bool {
	return c.restores.Era == c.m.epoch.Era && seat != nil && seat.Epoch == c.restores.Epoch && seat.End <= c.restores.BaseIndex
}

func (c *census) objectedFor(left ranking.Survey) (servers []charter.ID) {
	if c.restores.Era == left.Era {
		return left.AwaitedToOpen()
	}
	for _, o := range left.Objections(c.m.srv.Checker.Charter(), reference.Point{Index: c.restores.BaseIndex, Hash: c.restores.BaseHash}) {
		servers = append(servers, o.Server)
	}
	return servers
}

// hear takes an answer, even one that is late for its round.
func (c *census) hear(from charter.ID, f *frame.Status) {
	a := account{ranking.Account{Server: from, Starting: f.Starting}, time.Duration(f.Asked)}
	if i := slices.IndexFunc(f.Seats, func(seat frame.SeatStatus) bool { return seat.Shard == c.m.shard }); i >= 0 {
		a.Seat = new(f.Seats[i])
		a.Seat.Complains, a.Seat.Awaits = nil, nil
		if len(a.Seat.State)+len(a.Seat.Receipt)+len(a.Seat.Tail)+len(a.Seat.Trail)+16*(len(a.Seat.Exhausted)+len(a.Seat.AskedInVain)) > accountBytes {
			return
		}
	}
	c.accounts[from] = a
}

// heeds reports whether a server's word can hold this `recover` up.
func (c *census) heeds(id charter.ID) bool {
	return c.m.srv.heeds(id) && !slices.Contains(c.restores.Without, id)
}

// heeds reports whether a server's word counts for any.
func (s *Server) heeds(id charter.ID) bool {
	return !s.Peers.IsExposed(id) && s.Checker.Charter().Member(id).Standing != charter.Evicted
}

// A canvass asks for all of a server's censuses together.
type canvass struct {
	censuses []*census // those that have waited longest first
}

// TickCensuses asks for some of the rounds that wait their turn.
func (s *Server) TickCensuses() {
	s.askForHolders()
	v, now := &s.canvass, s.Now()
	ask := &frame.StatusAsk{Remains: true, Clock: reference.Time(now)} // which the answers repeat
	var asking []*census
	v.censuses = slices.DeleteFunc(v.censuses, func(c *census) bool {
		if c.m.standing.census != c { // its epoch has ended
			return true
		}
		hasTurn := c.isUnderWay() && (c.askedAt == 0 || now >= c.nextAt) && len(asking) < frame.MaxAsked
		if hasTurn {
			c.askedAt, c.nextAt = cmp.Or(c.askedAt, now), now+askAgainAfter
			asking, ask.Shards = append(asking, c), append(ask.Shards, c.m.shard)
		}
		return hasTurn
	})
	v.censuses = append(v.censuses, asking...)
	if asking == nil {
		return
	}
	for _, id := range s.Checker.Charter().Servers() {
		if id != s.Self.Server && s.heeds(id) {
			s.Send(transport.Peer{Member: id}, ask)
		}
	}
}

// HearStatus takes another server's answer.
func (s *Server) HearStatus(from charter.ID, f *frame.Status) {
	if len(f.Only) > frame.MaxAsked || len(f.Seats) > s.Checker.Charter().Shards() {
		return
	}
	if f.Asked == 0 && f.Only != nil {
		s.hearHolder(from, f)
		return
	}
	for _, c := range s.canvass.censuses {
		if f.Only == nil || slices.Contains(f.Only, c.m.shard) {
			c.hear(from, f)
		}
	}
}
