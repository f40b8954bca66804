package sim_test

const (
	member     = "internal/member/member.go"
	leader     = "internal/member/leader.go"
	follower   = "internal/member/follower.go"
	closer     = "internal/member/closer.go"
	filler     = "internal/member/filler.go"
	statements = "internal/outbox/statements.go"
	rows       = "internal/server/rows.go"
	vouch      = "epoch/vouch.go"
	successor  = "epoch/successor.go"
	proposal   = "epoch/proposal.go"
)

func without(rule string, edits ...edit) plant { return plant{rule, edits} }

// Each plant takes out one rule, from every place that enforces it. Most have the names that package model gives them.
var plants = []plant{
	// The ordered path.
	without("new-incarnation", before("internal/server/node.go", "if n.batcher, err = newBatcher(", "process.Incarnation = chain.Incarnation{1}")),
	without("sync-incarnation", before(rows, "r.disk.Set(append([]byte{rowIncarnation}", "if s.Number < r.nextSeal+4 { return }")),
	without("leader-nonce", before(statements, "parcels := b.Parcels",
		"for _, o := range b.own { if _, ok := o.said.(*epoch.Vouch); ok { giveBack(o.said, b.Revealed()[o.list].Authenticator(o.index)) } }")),
	without("follower-nonce", before(statements, "parcels := b.Parcels", `for i, l := range b.lists { if !isSynced && l.when == afterSync && l.statements[0][0] == 'V' {
		out = append(out, frame.Outgoing{To: transport.Peer{Member: l.to}, Frame: &frame.Statements{Parcel: &b.Revealed()[i]}}) } }`)),
	without("read-waits",
		before(leader, "l.pending, l.bytes, m.srv.backlog = append(", "p.own.NeedsNonce = e.NeedsSync()"),
		before(follower, "f.vouched = append(", "own.NeedsNonce = e.NeedsSync()")),
	without("store-vouches", before(follower, "m.copy.Append(", "o.heardIn = 0")),
	without("three-vouches",
		before(leader, "p.vouches[seat] = *v", "if seat == 1 { p.vouches[2] = *v }"),
		before(vouch, "if v[i].Shard != e.Shard", "if i == 2 { continue }")),
	without("two-results", never(vouch, "«ran < 2»"), never("internal/policy/decide.go", "«(seats&v.Full).Len() < needed»")),
	without("none-against", before(vouch, "err = v[i].Check(c)", "if i > 0 { continue }")),
	without("reach-base", always("internal/member/ledger.go", "m.isSeated() && «m.copy.Ran().Index >= m.epoch.Base.Index && m.hasBase()»")),

	// Closing an epoch.
	without("stop-vouching",
		never(follower, "case «m.state != Open»:"), always(follower, "must(«f.m.state == Open»"),
		before(member, "m.filler.step()", "if m.state == Stopped && m.copy.Head() == m.closer.vouched { m.follower.step() }")),
	without("two-closers", never(proposal, "«closers < 2»")),
	without("third-consents", before(proposal, "if b.By.Seal.Process != p.Next.Seats[seat]", "if !b.Closes { continue }")),
	without("hold-base", always(successor, "«l.Has(base)»")),
	without("extend-base",
		never(closer, "m.state != Stopped || «!m.hasBase()»"), never(closer, "«theirs.Index < m.epoch.Base.Index»"),
		always(successor, "«e.Base.Index <= vouched.Index»"), always(successor, "«l.Has(e.Base)»"), always(proposal, "«later == earlier»")),
	without("keep-vouched", always(closer, "«m.copy.Note(last.Index).Said == 0»")),
	without("excuse", never(successor, "return «x != nil» && x.Fits")),
	without("excuse-needs-fork", before(successor, "if v := &x[i]; v.Shard != e.Shard", "if i == 0 { continue }")),
	without("keep-each", edit{"internal/store/entries.go", "Find(p reference.Point) *reference.Entry {«»", "if BUG && !c.Has(p) { return nil }", ""}),
	without("sync-epoch", before(member, "m.srv.Save(", "if m.epoch.Number > 2 { return }")),
	without("keep-number", before(filler, "m.copy.Delete()", "m.begin(&epoch.Certified{Epoch: epoch.First(m.srv.Checker.Charter(), m.shard)}); m.save()")),
	without("drop-beyond", never(member, "«m.copy.Head().Index > e.Base.Index»")),

	// Old disks.
	without("knows-empty", always(member, "case «m.srv.IsHeirOf(e.Seats[seat].Incarnation)»")),
	without("knows-old", never(rows, "«s.Number > r.newest[s.Incarnation]»")),
	without("seal-of-seat", before("internal/server/liaison.go", "if h.Seal.Server == n.shared.Self.Server &&",
		"for i, newest := range n.rows.newest { if h.Seal.Number > newest && !n.shards.haveStarted() { n.disinherit(i) } }")),
	without("seal-with-nonce", always(rows, "«s.Synced()»"),
		before("internal/server/pinger.go", "var out []frame.Outgoing", "ping.Newest = n.batcher.last.Parcels[0].Head()")),

	// Stand-ins, filling and deleting.
	without("stand-in-tail", before(filler, "f.reachBase()", "if m.copy.Head().Index < m.epoch.Base.Index { m.copy.Skip(m.epoch.Base); return }")),
	without("tail-from-synced", never(leader, "«!p.vouches.Synced()»"), always(member, "«v.Synced()»")),
	without("stand-in-keeps", before(member, "m.begin(e)", "if m.copy.Ran().Index == 0 { m.copy.Delete() }")),
	without("gap-keeps", before(filler, "m.copy.Skip(point)", "if m.isSeated() { m.copy.Delete() }")),
	without("gap-undoes", before(filler, "if m.copy.Head().Index > own {",
		"if kept := m.copy.Final(); own < m.copy.Head().Index && m.copy.Head().Index < point.Index { kept.Point = m.copy.Head(); m.copy.Settle(kept); own = kept.Index }")),
	without("root-receipt", edit{"epoch/vouch.go", "func (f *Final) Check(c *charter.Checker) error {«»", "if BUG { return f.Epoch.Check(c) }", ""}),
	without("root-on-ledger", always(filler, "«point == m.epoch.Base»"), never(filler, "«final.Epoch.Era != m.epoch.Era»"),
		never("internal/member/ledger.go", "«m.state == Frozen»")),
	without("full-truncates", before(filler, "f.tidyAt = now + tickEvery", "m.copy.Truncate(reference.TimeOf(m.srv.Wall().Add(-limits.Retention)))")),
	without("delete-all-full", always(filler, "«m.standing.areAllWhole()»")),
	without("delete-later", edit{filler, "type filler struct {«»", "wereWhole bool", ""}, before(filler, "f.tidyAt = now + tickEvery",
		"if f.wereWhole = f.wereWhole || m.standing.areAllWhole(); f.wereWhole && m.state == Outside && !m.isHome() { m.copy.Delete() }")),

	// Proofs.
	without("same-epoch", never("evidence/proof.go", "«number != v.Epoch»")),
	without("sign-as-self", never("evidence/proof.go", "«by.Seal.Process != v.By.Seal.Process»")),

	// Recovery.
	without("recover-once", never(proposal, "«r.Epoch != e.Number»")),
	without("era-entry", before("reference/machine.go", "h.era, h.clock = era,", "h.era = era; return")),
	without("request-era", never("reference/sessions.go", "«w.Era < m.header.era»")),
	without("admit-base", never(closer, "«!m.mayTake(e)»")),
	without("freeze", never(member, "«hasReceiptBeyond(m.copy, e.Base)»")),
}

// No seed is known to notice these. journal/third-simulator.md says why.
var unnoticed = []plant{}
