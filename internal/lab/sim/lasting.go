package sim

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/replica"
)

// A server tells nobody of what it has done until that is on its disk. So a commit or a proof that a crash
// takes with it before then has never been, and the oracle must not go by it afterwards.

// lasting is how far a process's disk has caught up with it.
type lasting struct {
	commits []*logEntry // that are not on the disk yet, oldest first
	exposed []*member   // those against whom the disk has a proof
}

// noteCommit follows every step of an honest replica.
func (p *process) noteCommit(shard charter.Shard, r *replica.Replica) {
	e := p.w.logs[shard][r.Committed()]
	if e != nil && !e.committed && !slices.Contains(p.lasting.commits, e) {
		p.lasting.commits = append(p.lasting.commits, e)
	}
}

// noteSeal is called when a batch ends. What it returns is called once that is on the disk.
func (p *process) noteSeal() (synced func()) {
	sealed := len(p.lasting.commits)
	exposed := slices.DeleteFunc(slices.Clone(p.w.servers), func(m *member) bool { return !m.rogue || p.disputes().State(m.ID) != dispute.Exposed })
	return func() {
		for _, e := range p.lasting.commits[:sealed] {
			for ; e != nil && !e.committed; e = e.parent {
				e.committed = true
			}
		}
		p.lasting = lasting{p.lasting.commits[sealed:], exposed}
	}
}

// isCommitted reports whether an honest replica has committed an entry, on its disk or in a process that still runs.
func (w *world) isCommitted(e *logEntry) bool {
	covers := func(commit *logEntry) bool { return commit.upTo(e.Index) == e }
	return e.committed || slices.ContainsFunc(w.servers, func(m *member) bool {
		return m.process != nil && slices.ContainsFunc(m.process.lasting.commits, covers)
	})
}

// keepsProof reports whether a process's proof against a server would outlast it.
func (p *process) keepsProof(accused *member) bool {
	return !p.Server || slices.Contains(p.lasting.exposed, accused)
}
