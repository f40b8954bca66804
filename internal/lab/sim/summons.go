package sim

import (
	"slices"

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
			m.summoned, m.retired, summoned = true, m.retired && m.rogue, true
			m.start()
		}
	}
	return summoned
}

// awaitedAndSilent goes by the status of each honest replica. An arbiter that it names may in turn wait for a holder.
func (r *recovery) awaitedAndSilent() (silent []*member) {
	mayHaveForgotten := func(m *member) bool { return m.lostPower || m.lostDisk }
	for _, p := range r.running(r.servers) {
		for _, wait := range p.status().Arbiters {
			named, holders := r.member(wait.For), r.holders(wait.Shard)
			waived := r.charter.Roster(wait.Shard).Waiver() != 0
			if waived || slices.ContainsFunc(holders, mayHaveForgotten) {
				silent = append(silent, named)
			}
			if !named.rogue && (waived || mayHaveForgotten(named)) {
				silent = append(silent, holders...)
			}
		}
	}
	return slices.DeleteFunc(silent, func(m *member) bool { return m.proven || !m.rogue && !m.retired })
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
