package member

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
)

// NoteWait says that a client's call has found no room, at the server's scheduler or in a leader's window.
func (s *Server) NoteWait(client charter.ID) {
	if s.waitedAt == nil {
		s.waitedAt = map[charter.Firm]time.Duration{}
	}
	s.waitedAt[s.Checker.Charter().Member(client).Firm] = s.Now()
}

// GiveCredit sets [frame.Replies.Credit] in the frames that are about to leave, unless one of their firm's calls has lately waited.
func (s *Server) GiveCredit(frames []frame.Outgoing) {
	union, now := s.Checker.Charter(), s.Now()
	hasCredit := func(to charter.ID) bool {
		at, hasWaited := s.waitedAt[union.Member(to).Firm]
		return !hasWaited || now-at >= leaderWindow.Target
	}
	for _, out := range frames {
		switch f := out.Frame.(type) {
		case *frame.Replies:
			f.Credit = hasCredit(out.To.Member)
		case *frame.Answers:
			f.Credit = hasCredit(out.To.Member)
		}
	}
}
