package sim

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
)

func (w *world) exposed(m *member) bool {
	return slices.ContainsFunc(w.honest(w.servers), func(h *member) bool { return h.process != nil && h.process.docket().State(m.ID) == dispute.Exposed })
}

func (w *world) checkNobodyFramed(m *member) {
	for _, s := range w.servers {
		if proof := m.process.docket().Proof(s.ID); proof != nil && !s.rogue {
			guilt, _ := proof.(evidence.Proof).Convict(w.checker)
			w.breach(noFraming, "%s holds a %s against %s: %+v", m, proof.Kind(), s, guilt)
		}
	}
	for _, f := range m.process.docket().Files() {
		if accused := w.member(f.Server); f.Item.Kind() == evidence.KindLoss && !accused.rogue && !accused.lostDisk {
			w.breach(noFraming, "%s holds an admission of loss from %s, which lost nothing", m, accused)
		}
	}
}

// checkTrust demands that no honest member suspects an honest server.
func (r *reckoning) checkTrust() {
	for _, m := range r.members {
		if m.rogue || m.process == nil { // what it held was checked as it ended
			continue
		}
		if r.checkNobodyFramed(m); m.standing() == charter.Revoked { // so its audits go unanswered
			continue
		}
		challenged := map[*member]bool{}
		for _, f := range m.process.docket().Files() {
			accused := r.member(f.Server)
			ch, ok := f.Item.(*evidence.Challenge)
			if !ok || accused.rogue || accused.standing() == charter.Evicted && !r.charter.Retired(accused.ID) {
				continue
			}
			challenged[accused] = true
			if why := r.mustStand(ch); why == "" {
				r.lacks(cleared, "%s still suspects %s, over %s", m, accused, r.describe(ch))
			} else {
				r.standing[seat{accused.ID, ch.Shard}] = true
				r.exceptions["suspected for good: it lost its disk, and of those who acknowledged a reply "+why] = true
			}
		}
		for _, s := range r.honest(r.servers) {
			if m.process.docket().State(s.ID) != dispute.Trusted && !challenged[s] {
				r.lacks(cleared, "%s still suspects %s, with no challenge overdue", m, s)
			}
		}
	}
	for _, a := range r.load.audits {
		if a.Done || a.by.process != a.by || a.by.rogue || a.by.standing() == charter.Revoked {
			continue
		}
		if accused := r.member(a.Waiting.Accused); !accused.rogue && a.by.docket().State(accused.ID) != dispute.Suspected {
			r.lacks(cleared, "an audit by %s still waits on %s", a.by.member, r.describe(a.Waiting))
		}
	}
}

// mustStand says what an honest server owes, if the threat model lets a challenge to it stand.
func (r *reckoning) mustStand(ch *evidence.Challenge) string {
	accused := r.member(ch.Accused)
	if ch.Audit == nil || ch.Audit.Owed == nil || r.charter.Closed(accused.ID, ch.Audit.Target.Stream.Incarnation) || !r.hasLost(accused, &ch.Audit.Owed.Authenticator) && !r.hasLost(accused, &ch.Audit.Target) {
		return ""
	}
	return r.whyNotBorneOut(ch.Audit.Owed)
}

// hasLost reports whether a position is missing from its server's disk for any
// reason but truncation.
func (r *reckoning) hasLost(m *member, a *chain.Authenticator) bool {
	_, last, ok := r.log(m, a.Stream.Shard).Span(a.Stream.Incarnation)
	return m.lostDisk && (!ok || last.Position < a.Position)
}
