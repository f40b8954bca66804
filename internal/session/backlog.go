package session

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// A call waits in its shard's backlog, unsigned, where it costs the union nothing, until
// a Flush finds room for it in its server's window.
const (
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
)

// backlogs is the calls that wait to be sent.
type backlogs struct {
	backlogged []backlogPlace
	rerouteAt  time.Duration
	dormant    []dormantCall
	sendable   bool    // a Flush may find room for some
	sending    []*call // Flush's scratch space
	batches    uint64  // sent so far
}

// A backlogPlace is a shard's place among those with a backlog.
type backlogPlace struct {
	shard *shard
	full  *server // that had no room for it last time, or nil
}

// A dormantCall has waited to be sent. There can be very many, so Tick seldom looks.
type dormantCall struct {
	call   *call
	lookAt time.Duration
}

// enqueue has a call sent as soon as its server's window allows.
func (s *Session) enqueue(c *call) {
	h := c.shard
	if c.actAt, s.sendable = 0, true; c.queued {
		return
	}
	h.backlog = push(h.backlog, c, &h.few.backlog)
	if c.queued = true; len(h.backlog) == 1 {
		s.backlogged = append(s.backlogged, backlogPlace{shard: h})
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
	sending, places := s.sending, s.backlogged
	s.backlogged, s.sendable = s.backlogged[:0], false // it never overtakes places
	for ; len(places) > 0; places = places[1:] {
		h := places[0].shard
		s.watchStopped(h, now)
		if s.survey(h, now); s.goneBack(h) || h.awaitsSurvey(now) || s.stopped(h, now) {
			s.withhold(h)
			continue
		}
		full := places[0].full
		if stillFull := full != nil && !full.silent && !full.open(now); stillFull || h.down && now < h.tryAt {
			s.backlogged = append(s.backlogged, places[0])
			continue
		}
		v, before, most := s.route(h, h.leader, now), len(sending), shardTurn
		if h.down {
			h.tryAt, most = now+downGap, 1
		}
		h.putHopefulFirst(now)
		for len(h.backlog) > 0 && len(sending)-before < most {
			c := h.backlog[0]
			if c.done != nil && !v.open(now) {
				break
			}
			if h.backlog[0], h.backlog, c.queued = nil, h.backlog[1:], false; c.done != nil && c.at == nil {
				if s.checkCondition(c) != nil {
					c.actAt = now + 1 // Tick ends it, since to end a call may start others
					s.activate(c)
					continue
				}
				if !c.sent {
					c.landmarks, c.sighting = h.landmarks, h.sighting()
				}
				c.at, c.sent, c.sentAt, c.actAt = v, true, now, now+c.attemptWait(now)
				if s.activate(c); c.detour {
					c.at, c.detour = s.route(h, h.leader+1, now), false
				}
				c.at.flying, c.at.picked, sending = c.at.flying+1, c.at.picked+1, append(sending, c)
			}
		}
		switch {
		case len(h.backlog) == 0:
		case len(sending) > before:
			places = append(places, backlogPlace{shard: h})
		default:
			s.backlogged = append(s.backlogged, backlogPlace{h, v})
		}
	}
	return sending
}

// putHopefulFirst lets a shard's newest call go first, if its oldest is about to run out of time. That is so at every
// turn once calls have piled up, and a call that ends before its reply or its time-out does not show which server leads.
func (h *shard) putHopefulFirst(now time.Duration) {
	if h.dropEnded(); len(h.backlog) < 2 {
		return
	}
	oldest, newest := &h.backlog[0], &h.backlog[len(h.backlog)-1]
	if c := *oldest; now >= c.shedAt && c.deadline-now < c.attemptWait(now) && (*newest).deadline > c.deadline {
		*oldest, *newest = *newest, c
	}
}

// dropEnded takes the calls that are over off the front of a shard's backlog.
func (h *shard) dropEnded() {
	for len(h.backlog) > 0 && h.backlog[0].done == nil {
		h.backlog[0], h.backlog = nil, h.backlog[1:]
	}
}

// withhold keeps back the calls of a shard that has gone back, or stopped. A write that is never sent can be refused, and lifts no revision.
func (s *Session) withhold(h *shard) {
	if h.dropEnded(); len(h.backlog) > 0 {
		s.backlogged = append(s.backlogged, backlogPlace{shard: h})
	}
}

// tickBacklogs gives up the calls that have waited too long.
func (s *Session) tickBacklogs(now time.Duration) {
	for i := range s.dormant {
		d := &s.dormant[i]
		if now < d.lookAt {
			continue
		}
		c := d.call
		if c.done != nil && now >= c.deadline {
			s.giveUp(c)
		} else if c.done != nil {
			s.shed(c, now)
		}
		if d.lookAt = min(c.deadline, now+lookEvery); now < c.shedAt {
			d.lookAt = c.shedAt
		}
		if c.done == nil {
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
