package sim

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// After a power cut, a lost disk or a waiver, a shard must not confirm or move until it has heard from those who would know of
// a move that it has missed. One that is silent cannot be told from one that is cut off (journal/doubts.md). So the oracle
// demands that the shard serves, that its status says whom it waits for, and that all else follows once those speak.

// summon has the silent servers speak that some shard waits for, and reports whether there were any.
func (r *recovery) summon() (summoned bool) {
	if !slices.Contains([]string{confirms, refilled, level}, r.unmet.Promise) {
		return false
	}
	for _, m := range r.awaitedAndSilent() {
		if !m.summoned {
			r.logf("%s is made to answer", m)
			r.count("silent servers that a doubt has waited for")
			if r.firms > charter.MinFirms {
				r.count("silent servers that a doubt has waited for, among more than four firms (H66)")
			}
			m.summoned, m.retired, summoned = true, m.retired && m.rogue, true
			m.start()
		}
	}
	return summoned
}

// A question is to one server about one shard's moves.
type question struct {
	to    charter.ID
	shard charter.Shard
}

// noteAnswers notes under which past a server has last been told that there is no other move.
func (p *process) noteAnswers(from charter.ID, f frame.Frame) {
	if answer, ok := f.(*frame.RosterAnswer); ok && p.node != nil && answer.Asker == p.node.Incarnation() {
		for _, r := range answer.Rosters {
			p.told[question{from, r.Shard}] = r.Past
		}
	}
}

// awaitedAndSilent goes by the status of each honest replica, as far as the run bears that out. An arbiter that it names may in turn wait for a holder.
func (r *recovery) awaitedAndSilent() (silent []*member) {
	for _, p := range r.running(r.servers) {
		for _, wait := range p.status().Arbiters {
			named, shard := r.member(wait.For), wait.Shard
			if !r.wouldKnow(named, shard) {
				continue
			}
			if slices.ContainsFunc(r.honest(r.holders(shard)), func(m *member) bool { return r.lacksWord(m, named, shard) }) {
				silent = append(silent, named)
			}
			for _, holder := range r.holders(shard) {
				if !named.rogue && r.lacksWord(named, holder, shard) {
					silent = append(silent, holder)
				}
			}
		}
	}
	return slices.DeleteFunc(silent, func(m *member) bool { return m.proven || !m.rogue && !m.retired })
}

// wouldKnow reports whether a server is a shard's arbiter, or had an office there until an amendment.
func (r *recovery) wouldKnow(m *member, shard charter.Shard) bool {
	return slices.Contains(r.charter.Arbiters(shard, r.charter.Roster(shard)), m.ID) ||
		slices.ContainsFunc(r.charter.Formers(shard, 0), func(f charter.Former) bool { return f.ID == m.ID || slices.Contains(f.Roster.Seats[:], m.ID) })
}

// lacksWord reports whether one server has cause to wait for another: it has lost its stamp, or there has been a waiver, and
// since then it has had no answer about the shard as it now is.
func (r *recovery) lacksWord(m, of *member, shard charter.Shard) bool {
	hasCause := m.lostPower || m.lostDisk || r.charter.Roster(shard).Waiver() != 0
	return hasCause && m != of && m.told[question{of.ID, shard}] != r.charter.PastOf(shard)
}

// answerIfSummoned speaks for a rogue that has been summoned. It says that it knows of no move, whatever it knows.
func (p *process) answerIfSummoned(out frame.Outgoing) {
	ask, asks := out.Frame.(*frame.RosterAsk)
	if !asks || p.rogue {
		return
	}
	if m := p.w.member(out.To.Member); m.summoned && m.rogue {
		p.after(ms, func() { p.core.Handle(transport.Peer{Member: m.ID}, (*frame.RosterAnswer)(ask)) })
	}
}
