package session

import (
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
)

// A rogue can sign a false result at a position that its witnesses have released, or in a stream below theirs. They have
// nothing left to compare it with, and the releases would answer any challenge. Nothing dates a signature, so only
// the client can tell: it made the request a moment ago, and a position is released only after retention.
//
// So when witnesses of two firms show it releases that cover such a result, the client makes a challenge that it lets only
// an admission of loss settle. That rests on its own word, so the suspicion stays its own.

// freshPart is for how much of retention a request counts as fresh. The rest allows for clocks that run at different rates.
const freshPart = 4

// An unsignedResult answers one of this client's calls, and no second firm has signed it.
type unsignedResult struct {
	signed     chain.Authenticator
	calledAt   time.Duration
	releasedBy charter.ID // the first witness to show a release of it, or 0
}

// isFresh reports whether no witness can have released a true result of the call yet, under any terms that it may go by.
func (s *Session) isFresh(r *unsignedResult) bool {
	c := s.charter()
	for version := range c.Version() + 1 {
		if s.Host.Now()-r.calledAt >= c.At(version).Limits().Retention/freshPart {
			return false
		}
	}
	return true
}

// noteUnsigned keeps the earliest in a server's log of its fresh results that lack a second signature. If any is released, that one is.
func (s *Session) noteUnsigned(v *server, c *call, p *frame.Parcel, i int) {
	point, known := &p.Seal.Points[i], v.unsigned[c.shard.id]
	if known != nil && s.isFresh(known) {
		kept := &known.signed
		if kept.Stream.Number < point.Number || kept.Stream.Number == point.Number && kept.Position <= point.Position {
			return
		}
	}
	if v.unsigned == nil {
		v.unsigned = map[charter.Shard]*unsignedResult{}
	}
	v.unsigned[c.shard.id] = &unsignedResult{signed: p.Seal.Authenticator(i), calledAt: c.startedAt}
}

// shownRelease takes in a release with which a witness answers a receipt that it can no longer compare.
func (s *Session) shownRelease(release *evidence.Certificate) {
	v := s.server(release.Stream.Server)
	r := v.unsigned[release.Stream.Shard]
	switch {
	case r == nil || v.backdated || !release.Releases(r.signed.Stream, r.signed.Position) || !s.isFresh(r):
	case r.releasedBy == 0:
		r.releasedBy = release.Member
	case !s.sameFirm(r.releasedBy, release.Member):
		s.Logger.Error("a server has signed a new result into history that was already released; it is suspected unless it admits a loss",
			"server", s.name(v), "stream", r.signed.Stream.Describe(s.charter()), "position", r.signed.Position)
		v.backdated = true
		demand := &evidence.AuditDemand{Target: r.signed, From: r.signed.Position - 1, Backdated: true}
		s.disputes.Ask(&evidence.Challenge{Accused: v.id, Shard: release.Stream.Shard, Audit: demand}, func(*evidence.Answer, evidence.Outcome) {
			v.backdated = false
		})
	}
}
