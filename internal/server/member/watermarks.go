package member

import (
	"cmp"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A reader of many shards needs each to be settled through its revision. An entry in each would do that, at the price of thousands.
// Instead the members exchange one [closing.Watermark] for all the shards that they have together. Once all three have given one,
// no write below it can get a receipt, or get into a base: of any two closers one is honest.
//
// Attack: a leader gives one follower a write, and then a watermark above it. Defence: that follower's own stays below the write.
//
// Attack: two members have gone on to the next epoch in one shard, and the third has not heard. Defence: a watermark counts only for
// a member to which just the same epochs are open. While they differ, or a member is silent, leaders make entries instead.

// A crew is three processes in their seats, as one of them sees it.
type crew struct {
	srv     *Server
	seats   epoch.Seats
	members int       // that have these seats, in any state
	open    []*Member // by shard
	digest  wire.Hash // of their epochs, or zero if that has yet to be worked out
	busy    []*Member // that have vouched for a write since the last look

	own   reference.Time                // the highest that this server has promised. It is on the disk by the time that anyone hears it
	heard [charter.Seats]reference.Time // for the epochs that are open now

	// These are a leader's.
	least, most reference.Time // that readers wait for, or 0
	wantedAt    time.Duration  // since when they have, with no watermark that all three have given
	said        reference.Time // for the epochs that are open now
	saidAt      time.Duration
}

// A write is an entry with any.
type write struct {
	index uint64
	time  reference.Time
}

// joinCrew follows each change of epoch.
func (m *Member) joinCrew() {
	srv, old := m.srv, m.crew
	m.leaveOpenCrew()
	m.crew, m.writes, m.watermarked = nil, nil, 0
	if m.isSeated() && m.epoch.Number > 0 {
		seats := m.epoch.Seats
		if srv.crews[seats] == nil {
			if srv.crews == nil {
				srv.crews = map[epoch.Seats]*crew{}
			}
			srv.crews[seats] = &crew{srv: srv, seats: seats, own: srv.KeptWatermark(&seats)}
		}
		m.crew = srv.crews[seats]
		m.crew.members++
	}
	if old == nil {
		return
	}
	if old.members--; old.members == 0 {
		delete(srv.crews, old.seats)
		srv.KeepWatermark(&old.seats, 0)
	}
}

func (c *crew) find(m *Member) (int, bool) {
	return slices.BinarySearchFunc(c.open, m.shard, func(o *Member, s charter.Shard) int { return cmp.Compare(o.shard, s) })
}

// joinOpenCrew is called as the epoch opens.
func (m *Member) joinOpenCrew() {
	i, _ := m.crew.find(m)
	m.crew.forget()
	m.crew.open = slices.Insert(m.crew.open, i, m)
}

// leaveOpenCrew is called as it stops or ends.
func (m *Member) leaveOpenCrew() {
	if c := m.crew; c != nil {
		if i, isOpen := c.find(m); isOpen {
			c.forget()
			c.open = slices.Delete(c.open, i, i+1)
		}
	}
}

// forget is called before the open epochs change. What was agreed still holds for each.
func (c *crew) forget() {
	if agreed := c.agreed(); agreed != 0 {
		for _, m := range c.open {
			m.watermarked = max(m.watermarked, agreed)
		}
	}
	c.digest, c.heard, c.said = wire.Hash{}, [charter.Seats]reference.Time{}, 0
}

func (c *crew) agreed() reference.Time { return slices.Min(c.heard[:]) }

func (c *crew) epochs() wire.Hash {
	if c.digest == (wire.Hash{}) {
		var b []byte
		for _, m := range c.open {
			b = wire.AppendUint(wire.AppendUint(b, m.shard), m.epoch.Number)
		}
		c.digest = wire.Sum(b)
	}
	return c.digest
}

// watermark returns the time below which this member takes no write.
func (m *Member) watermark() reference.Time {
	if m.crew == nil {
		return m.epoch.Watermark
	}
	return max(m.epoch.Watermark, m.crew.own)
}

// agreedWatermark returns the highest that all three members have given in this epoch.
func (m *Member) agreedWatermark() reference.Time {
	if m.state != Open {
		return m.watermarked
	}
	return max(m.watermarked, m.crew.agreed())
}

// noteVouched is called with each entry that the member vouches for.
func (m *Member) noteVouched(e *reference.Entry) {
	if !e.HasWrites() {
		return
	}
	m.dropFinalWrites()
	if m.writes = append(m.writes, write{e.Index, e.Time}); m.busyIn != m.crew {
		m.busyIn, m.crew.busy = m.crew, append(m.crew.busy, m)
	}
}

func (m *Member) dropFinalWrites() {
	n, final := 0, m.copy.Final().Index
	for n < len(m.writes) && m.writes[n].index <= final {
		n++
	}
	m.writes = slices.Delete(m.writes, 0, n)
}

// limit returns the lower of a time and those of the writes with no receipt. Epochs that have stopped count too, or this
// server's peers would refuse its writes when they close those. A leader first passes its receipts on, so that they find the same.
func (c *crew) limit(t reference.Time) reference.Time {
	c.busy = slices.DeleteFunc(c.busy, func(m *Member) bool {
		if m.busyIn != c {
			return true
		}
		if m.crew == c {
			m.leader.passNewest()
			m.dropFinalWrites()
			for _, w := range m.writes {
				t = min(t, w.time)
			}
		}
		if m.crew != c || len(m.writes) == 0 {
			m.busyIn = nil
		}
		return m.busyIn == nil
	})
	return t
}

// promise gives a watermark. The statement leaves once the batch is synced, and the row with it.
func (c *crew) promise(t reference.Time) {
	if t > c.own {
		c.own = t
		c.srv.KeepWatermark(&c.seats, t)
	}
	w := &closing.Watermark{Shard: c.open[0].shard, Epoch: c.open[0].epoch.Number, Epochs: c.epochs(), Time: t}
	c.srv.Out.Keep(w)
	for _, p := range c.seats {
		if p != c.srv.Self {
			c.srv.Out.Say(p.Server, w)
		}
	}
}

// hearWatermark takes a member's, this server's own included. A follower answers its leader's with one of its own.
func (m *Member) hearWatermark(w *closing.Watermark, by chain.Authenticator) {
	c, seat := m.crew, slices.Index(m.epoch.Seats[:], by.Seal.Process)
	if m.state != Open || seat < 0 || !by.Seal.Synced() || w.Epochs != c.epochs() {
		return
	}
	before := c.agreed()
	if c.heard[seat] = max(c.heard[seat], w.Time); c.agreed() > before {
		c.wantedAt = m.srv.Now()
	}
	if wait, _ := m.srv.untilReached(w.Time); seat == 0 && m.leader == nil && wait == 0 && m.srv.HasLease() {
		c.promise(c.limit(w.Time))
	}
}

// want has a leader give a watermark through a time. It reports false once readers have waited too long for one.
func (c *crew) want(t reference.Time) bool {
	now := c.srv.Now()
	if c.most <= c.agreed() {
		c.wantedAt = now
	}
	if c.most = max(c.most, t); t > c.said && (c.least == 0 || t < c.least) {
		c.least = t
	}
	isLate := now-c.wantedAt > c.srv.Peers.Timeout()/watermarksInTimeout
	if isLate && now-c.saidAt > c.srv.Peers.Timeout() { // it may have been lost
		c.least = cmp.Or(c.least, t)
	}
	if c.least != 0 && !slices.Contains(c.srv.wanting, c) {
		c.srv.wanting = append(c.srv.wanting, c)
	}
	return !isLate
}

// GiveWatermarks gives those that readers wait for, as far as it can. The server calls it after its shards' steps.
//
// None is above this server's earliest. So no honest leader's latest will ever be below it.
func (s *Server) GiveWatermarks() {
	s.wanting = slices.DeleteFunc(s.wanting, func(c *crew) bool {
		now := s.Now()
		if len(c.open) == 0 || !s.HasLease() {
			c.least = 0
			return true
		}
		if wait := s.Clock.UntilPassed(now, c.least); wait > 0 {
			s.StepAt(c.open[0].shard, now+wait)
			return false
		}
		if c.heard[0] < c.said { // its last is still being synced
			return false
		}
		t := c.limit(s.Clock.Earliest(now))
		if t < c.least {
			return false
		}
		c.promise(t)
		if c.said, c.saidAt, c.least = t, now, 0; c.most > t {
			c.least = c.most
			s.StepAt(c.open[0].shard, now+s.Clock.UntilPassed(now, c.least))
		}
		return c.least == 0
	})
}
