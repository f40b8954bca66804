package session

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
)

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
			s.admitWrite(c)
		case now-c.startedAt >= forbiddenFor || now >= c.deadline || s.agreeing(c) >= 2:
			s.finish(c, nil, s.denial())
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

// revoked reports whether this client knows that its key no longer counts. Servers then answer none of its calls.
func (s *Session) revoked() bool { return frame.PutOut(s.charter(), s.signer.Member) }

func (s *Session) endRevoked(c *call) {
	if c.why = "this client's key is revoked"; c.inDoubt() {
		s.giveUp(c)
	} else {
		s.finish(c, nil, s.denial())
	}
}

// A revocation is the ErrDenied of a client whose key no longer counts.
type revocation string

func (r revocation) Error() string { return ErrRefused.Error() + ": " + string(r) }
func (revocation) Unwrap() error   { return ErrDenied }

// denial says why the charter forbids this client an operation.
func (s *Session) denial() error {
	c := s.charter()
	switch self := c.Member(s.signer.Member); {
	case self.Standing == charter.Active:
		return ErrDenied
	case c.FirmKey(self.Firm) == nil:
		return revocation("firm " + c.FirmName(self.Firm) + " has left the union, and its clients with it")
	case c.Named(self.Name).ID != self.ID:
		return revocation("an amendment has given client " + self.Name + " a new key: use that one")
	default:
		return revocation("an amendment has revoked client " + self.Name + ": have the firms add another")
	}
}
