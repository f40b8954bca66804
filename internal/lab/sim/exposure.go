package sim

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/replica"
)

const (
	caught = "P3: every accepted lie is proven, or a challenge stands"
	spread = "P3: a proof reaches everyone"
	silent = "R12: a server that does not answer is suspected"
)

// checkRogue demands that a rogue has got what it deserves.
func (r *reckoning) checkRogue(m *member) {
	var convinced, unaware []*member
	for _, h := range r.honest(r.members) {
		if h.process.docket().State(m.ID) == dispute.Exposed {
			convinced = append(convinced, h)
		} else if h.Server || h.watches() {
			unaware = append(unaware, h)
		}
	}
	// Suspicion is not enough: there must be a file to show to others.
	challenged := r.onFile(r.members, m, evidence.KindChallenge)
	if len(convinced) > 0 {
		if len(unaware) > 0 {
			r.lacks(spread, "%v hold a proof against %s, but not %v", convinced, m, unaware)
		}
		proof := convinced[0].process.docket().Proof(m.ID)
		r.outcomes = append(r.outcomes, func() { r.verify(m, proof) })
		return
	}
	if m.acting && m.standing() != charter.Evicted && (m.order.Name == "silent" || m.order.Name == "slow-feed") && !challenged && len(r.charter.ShardsOf(m.ID)) > 0 {
		r.lacks(silent, "nobody suspects %s, which is %s", m, m.order.Name)
	}
	lied := false
	for _, a := range r.lies {
		if a.stream.Server != m.ID || a.by.rogue {
			continue
		}
		if lied = true; challenged && m.withholds() {
			r.outcomes = append(r.outcomes, func() { r.count("liars left under a standing challenge") })
			return
		}
		if excuse := r.excuse(m, a); excuse != "" {
			r.exceptions["lie unproven: "+excuse] = true
		} else {
			r.lacks(caught, "%s (challenged: %t) signed, and %s accepted at %v, position %d of %v: %s",
				m, challenged, a.by.member, a.at, a.position, a.stream, replica.Describe(r.charter, a.stream.Shard, a.entry))
		}
	}
	if !lied && len(m.struck) > 0 {
		r.outcomes = append(r.outcomes, func() { r.count("rogues that struck, but had no lie accepted") })
	}
}

// onFile reports whether an honest one of holders has evidence of a kind about a server.
func (w *world) onFile(holders []*member, m *member, kind evidence.Kind) bool {
	return slices.ContainsFunc(w.honest(holders), func(h *member) bool {
		return slices.ContainsFunc(h.process.docket().Files(), func(f dispute.File) bool { return f.Server == m.ID && f.Item.Kind() == kind })
	})
}

// excuse names the limit of P3 that a lie is beyond, if there is one.
func (r *reckoning) excuse(m *member, a *acceptance) string {
	_, logged := r.oracle.logged[a.link()]
	switch {
	case m.standing() == charter.Evicted:
		return "the liar was evicted first, which ends its audit"
	case !logged && a.by.Server && a.by.lostAt > a.at:
		return "the one replica that was shown a second history lost its disk"
	case m.lostDisk && r.onFile(r.servers, m, evidence.KindLoss) && !r.oracle.misinforms(a):
		return "it was no false reply, and an admission of loss settles it"
	case !a.by.Server && r.now-a.at > r.limits.Retention && r.troubledAfter(a.at) && !r.handedInTime(a):
		return "the receipt's retention ended before the union had recovered"
	}
	return ""
}

// handedInTime reports whether a witness that is still running was given a receipt
// before it could have released that part of the stream.
func (r *reckoning) handedInTime(a *acceptance) bool {
	return slices.ContainsFunc(r.seen.handed[a.place], func(h handing) bool {
		return h.to.process == h.to && h.at-a.at < r.limits.Retention
	})
}

// verify has the standalone verifier judge a proof, from its file alone.
func (w *world) verify(m *member, proof evidence.Item) {
	c := w.founding // the verifier is given the amendments, but no move
	for _, amendment := range w.charter.Amendments(0) {
		c, _ = c.Amend(amendment)
	}
	verdict, err := evidence.Judge(c, evidence.File(w.charter, proof), nil)
	if err != nil || verdict.Guilt == nil || verdict.Server != m.ID {
		w.breach(caught, "the verifier does not convict %s on the proof that members hold: %v", m, err)
	}
	w.count("liars proven by a " + proof.Kind().String())
}
