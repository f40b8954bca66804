package session

import "time"

// A write is said to have had no effect only if it never left the client: a server could sign a
// refusal and apply it all the same. So the client checks the access rules itself. Its charter may be
// out of date, and so it first gives the shard's replicas a moment to bring a newer one.
const forbiddenFor = time.Second

// holdForbidden keeps back a write that this client's charter forbids.
func (s *Session) holdForbidden(c *call) {
	c.why = "the access rules forbid it"
	s.forbidden = append(s.forbidden, c)
	for _, id := range c.shard.seats {
		if v := s.server(id); v.askedAt < c.startedAt {
			s.ask(v, c.startedAt)
		}
	}
}

// tickForbidden lets go the writes that an amendment has allowed, and ends those that none will.
func (s *Session) tickForbidden(now time.Duration) {
	calls := s.forbidden
	s.forbidden = nil
	for _, c := range calls {
		switch {
		case c.done == nil:
		case s.charter().May(s.signer.Member, true, c.request.Key):
			s.queueWrite(c)
		case now-c.startedAt >= forbiddenFor || now >= c.deadline || s.agreeing(c) >= 2:
			s.finish(c, nil, ErrDenied)
		default:
			s.forbidden = append(s.forbidden, c)
		}
	}
}

// agreeing counts the replicas of a call's shard that have said, since it began, that they have this client's charter.
func (s *Session) agreeing(c *call) (n int) {
	for _, id := range c.shard.seats {
		if v := s.server(id); v.status != nil && v.statusAt >= c.startedAt && v.status.Charter == s.charter().Hash() {
			n++
		}
	}
	return n
}
