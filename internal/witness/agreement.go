package witness

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/dispute"
)

// A client adds up two witnesses' confirmations, which may be given far apart.
//
// Attack: one honest replica confirms a write, and loses its disk. The other grants its new stream, and only then
// commits the write and confirms it. Its grant did not name the write, so a rogue refills the first without it.
//
// Defence: a reply that may be older than a peer's present stream is confirmed only once that stream is seen to have
// committed it. A reply that was logged after its server had heard of the stream needs no such wait, as no earlier stream saw it.

// An agreement is what an audit has seen of its server's commits, since this server's own log last began.
type agreement struct {
	// held are committed here, and wait for a peer, the oldest first.
	held []commit
	// through is the last index that the stream by has committed, with the same hash as this server's replica.
	through uint64
	by      chain.StreamID
	// The run fresh has been confirmed up to a point at which it heard the third seat's stream third. That was first so at freshAt.
	fresh   *run
	third   chain.StreamID
	freshAt uint64
}

// ForgetCommits tells the witness that this server's own replica has given up its log. Nothing is confirmed by what that had.
func (w *Witness) ForgetCommits(id charter.Shard) {
	for _, a := range w.shard(id).audits {
		a.commits, a.verified.changed = commits{waiting: a.commits.waiting}, true
	}
}

// committed notes that this server's replica has committed what the audited stream had.
func (a *audit) committed(c *commit) {
	g := &a.commits.agreement
	if stream := c.run.last.stream.ID(); stream == g.by {
		g.through = max(g.through, c.point.Index)
	} else if stream.Number >= g.by.Number || a.follows(c.run.last.stream) { // a waiver lets a server go back to a lower number
		g.through, g.by = c.point.Index, stream
	}
	if a.wentBack && c.run == a.verified.tip() && !a.own().AwaitsEnactment() {
		a.noteWentBack(false)
	}
	g.held = addCommit(g.held, *c)
	for _, each := range a.shard.audits {
		each.passHeld()
	}
}

// agreesThrough reports whether the stream that this replica hears of the audited server has committed its log up to an index.
// So may a later one, which has joined by a farewell to the third seat and need never ask this replica for a grant.
// A server that is proven guilty is not waited for.
func (a *audit) agreesThrough(index uint64) bool {
	g, heard := &a.commits.agreement, a.own().Hears(a.seat)
	return g.through >= index && (g.by == heard || g.by.Number > heard.Number) || a.w.Disputes.State(a.server) == dispute.Exposed
}

// agreedThrough reports whether both peers have committed this replica's log up to an index.
func (s *shard) agreedThrough(index uint64) bool {
	return !slices.ContainsFunc(s.peers[:], func(a *audit) bool { return a != nil && !a.agreesThrough(index) })
}

// Agreed reports whether this witness has seen both peers commit its own replica's log up to an index, and has no reason to hold back a confirmation.
func (w *Witness) Agreed(id charter.Shard, index uint64) bool {
	s := w.shards[id]
	inDoubt := func(a *audit) bool { return a != nil && w.inDoubt(a.server, id) }
	return w.seatedIn(id) && !s.state.HasFallback() && !slices.ContainsFunc(s.peers[:], inDoubt) && s.agreedThrough(index)
}

// passHeld confirms the commits that wait for nothing more.
func (a *audit) passHeld() {
	if len(a.commits.agreement.held) == 0 || !a.resident() {
		return
	}
	g := &a.commits.agreement
	for len(g.held) > 0 && a.mayConfirm(&g.held[0]) {
		c := g.held[0]
		g.held = slices.Delete(g.held, 0, 1)
		if slices.Contains(a.verified.runs, c.run) {
			g.noteHeard(&c)
			a.confirm(&c)
		}
	}
}

// noteHeard notes whom a commit that is being confirmed had heard in the third seat.
func (g *agreement) noteHeard(c *commit) {
	if g.fresh != c.run || g.third != c.third {
		g.fresh, g.third, g.freshAt = c.run, c.third, c.position
	}
}

func (w *Witness) inDoubt(server charter.ID, id charter.Shard) bool {
	return w.InDoubt != nil && w.InDoubt(server, id)
}

// mayConfirm reports whether a commit waits for nothing more. All wait while this server's replica has a fallback,
// since a waiver would take it back to that log, and erase what it has committed since.
func (a *audit) mayConfirm(c *commit) bool {
	if a.shard.state.HasFallback() || a.w.inDoubt(a.server, a.shard.id) {
		return false
	}
	g, third := &a.commits.agreement, a.third()
	newerThanThird := g.fresh == c.run && g.third == c.third && c.third == a.own().Hears(third.seat)
	// A server that has left gave no result beyond the mark of its move, which every later log has.
	return (!a.present() || a.agreesThrough(c.point.Index)) && (newerThanThird || third.agreesThrough(c.point.Index))
}
