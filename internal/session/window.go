package session

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// A client has only so many calls in flight to one server, retries included, and
// fewer once that server turns some away or lets them time out. The others wait
// here, unsigned, where they cost the union nothing. So the load on a server does
// not grow with the excess.
const (
	minWindow, maxWindow = 8, 4096
	// The window grows by one for each success, but for a while after it has shrunk
	// only for every so many. A mere hiccup must not slow a client for long.
	growEvery, waryFor = 16, 400 * time.Millisecond
	// shardTurn is how many calls of one shard go ahead of another's.
	shardTurn = 16
	// maxBacklog bounds the calls that wait for one shard, so that it leaves room for others.
	maxBacklog = 1 << 14

	// A shard is taken to be down once a call has found no leader so many times. It is
	// then sent one call in downGap, or the retries of all would swamp the client.
	downAfter, downGap = 4, 50 * time.Millisecond

	// lookEvery is how often what waits is considered for another server, or for shedding.
	lookEvery = 250 * time.Millisecond

	// A frame is closed at either size. It is the unit in which firms take turns.
	batchCalls, batchBytes = 256, 1 << 20

	// After a Busy, a server is sent nothing for busyPause, and counts as overloaded for busyFor.
	busyPause, busyFor = 20 * time.Millisecond, 10 * time.Second
	// A server could say Busy to censor. So a call that it turns away this often tries
	// another seat, and becomes a challenge if none has in busyChallengeGap.
	turnedAwayLimit  = 3
	busyChallengeGap = time.Second
)

// backlogs is the calls that wait to be sent.
type backlogs struct {
	backlogged []turn
	rerouteAt  time.Duration
	dormant    []dormantCall
	sendable   bool    // a Flush may find room for some
	sending    []*call // Flush's scratch space
	batches    uint64  // sent so far
}

// A turn is a shard's place among those with a backlog.
type turn struct {
	shard *shard
	full  *server // that had no room for it last time, or nil
}

// A dormantCall has waited to be sent. There can be very many, so Tick seldom looks.
type dormantCall struct {
	call   *call
	lookAt time.Duration
}

// window is a client's flow of calls to one server.
type window struct {
	flying, shrunkBy int // the window is maxWindow less shrunkBy
	successes        int
	shrunkAt         time.Duration
	busyAt           time.Duration // when it last said so
	busy             []uint64      // the batches that it turned away since the last Tick, ascending
	challengeAt      time.Duration

	batch      *frame.Requests // that is being filled
	batchBytes int
	picked     int // calls for it that are in no batch yet
}

func (w *window) open(now time.Duration) bool {
	return w.flying < maxWindow-w.shrunkBy && (w.busyAt == 0 || now-w.busyAt >= busyPause)
}

// shrink answers a sign of overload, once for all that were in flight together.
func (w *window) shrink(sentAt, now time.Duration) {
	if sentAt > w.shrunkAt {
		w.shrunkAt, w.shrunkBy = now, maxWindow-max(minWindow, min(w.flying, maxWindow-w.shrunkBy)*2/3)
	}
}

func (w *window) grow(now time.Duration) {
	if w.successes++; w.shrunkBy > 0 && (w.successes%growEvery == 0 || now-w.shrunkAt > waryFor) {
		w.shrunkBy--
	}
}

// enqueue has a call sent as soon as its server's window allows.
func (s *Session) enqueue(c *call) {
	h := c.shard
	if c.actAt, s.sendable = 0, true; c.queued {
		return
	}
	if c.queued, h.backlog = true, push(h.backlog, c, &h.few.backlog); len(h.backlog) == 1 {
		s.backlogged = append(s.backlogged, turn{shard: h})
	}
}

// land ends a call's attempt, if one is in flight.
func (s *Session) land(c *call) {
	if c.at != nil {
		c.at.flying--
		c.at, s.sendable = nil, s.sendable || len(s.backlogged) > 0
	}
}

// dispatch signs and batches as many waiting calls as the windows allow.
func (s *Session) dispatch() {
	now := s.Host.Now()
	sending := s.pick(now)
	var unsigned []*replica.Request
	for _, c := range sending {
		if c.request.Op != replica.Get && c.request.Signature == nil {
			unsigned = append(unsigned, &c.request)
		}
	}
	replica.SignWrites(s.signer, unsigned)

	for _, c := range sending {
		v := c.at
		if v.batch == nil || len(v.batch.Calls) == batchCalls || v.batchBytes > batchBytes {
			s.batches++
			v.batch, v.batchBytes = &frame.Requests{Batch: s.batches, Calls: make([]frame.Call, 0, min(v.picked, batchCalls))}, 0
			s.send(v.id, v.batch)
		}
		c.batch = v.batch.Batch
		v.batch.Calls = append(v.batch.Calls, frame.Call{Request: c.request, Value: c.value, Shard: c.shard.id})
		v.batchBytes += len(c.value) + len(c.request.Key)
		if v.picked--; v.picked == 0 {
			v.batch = nil
		}
	}
	clear(sending)
	s.sending = sending[:0]
}

// pick takes calls from the shards' backlogs in turn, and gives each its server. A
// shard that finds no room keeps its place, ahead of those that did.
func (s *Session) pick(now time.Duration) []*call {
	sending, turns := s.sending, s.backlogged
	s.backlogged, s.sendable = s.backlogged[:0], false // it never overtakes turns
	for ; len(turns) > 0; turns = turns[1:] {
		h := turns[0].shard
		if v := turns[0].full; v != nil && !v.silent && !v.open(now) || h.down && now < h.tryAt {
			s.backlogged = append(s.backlogged, turns[0])
			continue
		}
		v, before, most := s.route(h, h.leader, now), len(sending), shardTurn
		if h.down {
			h.tryAt, most = now+downGap, 1
		}
		for len(h.backlog) > 0 && len(sending)-before < most && (h.backlog[0].done == nil || v.open(now)) {
			c := h.backlog[0]
			if h.backlog[0], h.backlog, c.queued = nil, h.backlog[1:], false; c.done != nil && c.at == nil {
				c.at, c.sentAt, c.actAt = v, now, now+firstWait<<min(c.timeouts, 3)
				if s.activate(c); c.detour {
					c.at, c.detour = s.route(h, h.leader+1, now), false
				}
				c.at.flying, c.at.picked, sending = c.at.flying+1, c.at.picked+1, append(sending, c)
			}
		}
		switch {
		case len(h.backlog) == 0:
		case len(sending) > before:
			turns = append(turns, turn{shard: h})
		default:
			s.backlogged = append(s.backlogged, turn{h, v})
		}
	}
	return sending
}

// tickBacklogs gives up the calls that have waited too long.
func (s *Session) tickBacklogs(now time.Duration) {
	for i := range s.dormant {
		d := &s.dormant[i]
		if now < d.lookAt {
			continue
		}
		c := d.call
		if c.done != nil && (now >= c.deadline || s.shed(c, now)) {
			s.giveUp(c)
		}
		if d.lookAt = min(c.deadline, now+lookEvery); c.done == nil {
			d.call = nil
		}
	}
	s.dormant = slices.DeleteFunc(s.dormant, func(d dormantCall) bool { return d.call == nil })
	if now >= s.rerouteAt {
		s.rerouteAt = now + lookEvery
		for i := range s.backlogged {
			s.backlogged[i].full = nil
		}
	}
	s.sendable = len(s.backlogged) > 0 // a pause may be over
}

// shed reports whether to give up a call that waits for an overloaded server. Sent
// at the last moment it would cost as much as any, and be in doubt as well.
func (s *Session) shed(c *call, now time.Duration) bool {
	if c.at != nil || c.doubt || now < c.shedAt {
		return false
	}
	v := s.server(c.shard.seats[c.shard.leader])
	if v.busyAt == 0 || v.silent || now-v.busyAt > busyFor {
		return false
	}
	c.why = s.charter().Member(v.id).Name + " is overloaded; send fewer operations"
	return true
}

// turnedAway ends a call's attempt if its server has said Busy of it. That leaves
// no doubt: an honest server has logged nothing, and a rogue could as well apply a
// write after signing its refusal.
func (s *Session) turnedAway(c *call, now time.Duration) bool {
	v := c.at
	if v == nil || len(v.busy) == 0 {
		return false
	}
	if _, found := slices.BinarySearch(v.busy, c.batch); !found {
		return false
	}
	v.shrink(c.sentAt, now)
	s.land(c)
	c.why = s.charter().Member(v.id).Name + " is overloaded; send fewer operations"
	c.turnedAway++
	if c.detour = c.turnedAway%turnedAwayLimit == 0; c.detour && now >= v.challengeAt {
		v.challengeAt = now + busyChallengeGap
		s.challenge(v, c, false)
	}
	return true
}

// heardBusy notes a batch that a server turned away.
func (v *server) heardBusy(batch uint64, now time.Duration) {
	if i, found := slices.BinarySearch(v.busy, batch); !found && len(v.busy) < v.flying {
		v.busy, v.busyAt = slices.Insert(v.busy, i, batch), now
	}
}
