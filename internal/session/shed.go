package session

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/replica"
)

// Under overload a call is refused once half its time has gone. Sent at the last moment
// it would cost as much as any, and be in doubt as well. In an outage it waits on.

// steadyAfter is how long a flow must have lasted, and the pause that ends it.
const steadyAfter = time.Second

// A flow is a shard's latest run of being at work. A call that waits through one does so
// for the load alone, though no server need have said Busy: the client's own windows may
// be what holds the excess back. What an outage has piled up gets steadyAfter to drain.
type flow struct{ since, last time.Duration }

func (f *flow) steady(now time.Duration) bool {
	return f.last-f.since >= steadyAfter && now-f.last <= steadyAfter
}

// noteFlow counts a success, or a write for which a shard had no room.
func (s *Session) noteFlow(id charter.Shard, v *server, reply *replica.Reply) {
	atWork := reply.Status.Succeeded() || reply.Status == replica.Busy && reply.Request.Op != replica.Get
	if used := int(id) < len(s.shards) && s.shards[id] != nil; !atWork || !used || !slices.Contains(s.shards[id].seats[:], v.id) {
		return
	}
	f := &s.shards[id].flow
	if f.last == 0 || v.heardAt-f.last > steadyAfter {
		f.since = v.heardAt
	}
	f.last = v.heardAt
}

// shed gives up a call if it waits for an overloaded server, and reports whether it did.
func (s *Session) shed(c *call, now time.Duration) bool {
	if c.at != nil || c.inDoubt() || now < c.shedAt || c.why == whyLookingBack || c.why == whyAwaitsPremises {
		return false
	}
	v := s.server(c.shard.seats[c.shard.leader])
	saidBusy := v.busyAt != 0 && now-v.busyAt <= busyFor
	if v.silent || !saidBusy && !c.shard.flow.steady(now) {
		return false
	}
	c.why = s.name(v) + overloaded
	s.giveUp(c)
	return true
}

// retry has a call sent again, unless it is to be shed, or its condition can no longer be trusted.
func (s *Session) retry(c *call, now time.Duration) {
	if err := s.checkCondition(c); err != nil {
		s.finish(c, nil, err)
		return
	}
	s.relay(c, now)
	if !s.shed(c, now) {
		s.enqueue(c)
	}
}
