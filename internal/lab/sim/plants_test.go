package sim_test

const (
	member      = "internal/server/member/member.go"
	leader      = "internal/server/member/leader.go"
	follower    = "internal/server/member/follower.go"
	closer      = "internal/server/member/closer.go"
	filler      = "internal/server/member/filler.go"
	statements  = "internal/server/outbox/statements.go"
	answering   = "internal/server/member/direct.go"
	asking      = "internal/session/direct.go"
	answer      = "epoch/answer.go"
	rows        = "internal/server/rows.go"
	vouch       = "epoch/vouch.go"
	successor   = "epoch/successor.go"
	proposal    = "internal/closing/proposal.go"
	salvage     = "internal/server/member/salvage.go"
	clocks      = "internal/server/member/clocks.go"
	sessionTime = "internal/session/time.go"
	returns     = "internal/server/policy/returns.go"
	baseRule    = "internal/closing/base.go"
)

func without(rule string, digit int, edits ...edit) plant {
	return plant{name: rule, digit: digit, edits: edits}
}

func paying(rule string, edits ...edit) plant {
	return plant{name: rule, digit: 1, isPayments: true, edits: edits}
}

// undoing takes out the mend of a bug, which seeds with deals must then meet.
func undoing(bug string, digit int, edits ...edit) plant {
	return plant{name: bug, digit: digit, isDeals: true, edits: edits}
}

// stalling takes out the mend of a way in which one rogue stopped a shard, which the random rogue must then find.
func stalling(bug string, digit int, edits ...edit) plant {
	return plant{name: bug, digit: digit, isRandom: true, edits: edits}
}

func (p plant) alsoIn(outside string) plant {
	p.outside = outside
	return p
}

func aimed(rule, scenario string, edits ...edit) plant {
	return plant{name: rule, scenario: scenario, pkg: "./internal/lab/scenariotest", edits: edits}
}

func (p plant) in(pkg string) plant {
	p.pkg = pkg
	return p
}

// noRefill keeps salvage from mending a copy that a plant has spoilt.
var noRefill = never(salvage, "return «!awaitsOperator» && (m.state == Frozen")

var neverDeadlocked = never("internal/server/member/deadlock.go", "«s.changing.isRunning»")

// Each plant takes out one rule, from every place that enforces it. Most have the names that package model gives them.
var plants = []plant{
	// The ordered path.
	without("new-incarnation", 1, before("internal/server/node.go", "if n.batcher, err = newBatcher(", "process.Incarnation = chain.Incarnation{1}")),
	without("sync-incarnation", 1, before(rows, "r.disk.Set(append([]byte{rowIncarnation}", "return")),
	without("leader-nonce", 1, before(statements, "parcels := b.Parcels",
		"for _, o := range b.own { if _, ok := o.said.(*epoch.Vouch); ok { giveBack(o.said, b.Revealed()[o.list].Authenticator(o.index)) } }")),
	without("follower-nonce", 1, before(statements, "parcels := b.Parcels", `for i, l := range b.lists { if !isSynced && l.when == afterSync && l.statements[0][0] == 'V' {
		out = append(out, frame.Outgoing{To: transport.Peer{Member: l.to}, Frame: &frame.Statements{Parcel: &b.Revealed()[i]}}) } }`)),
	without("read-waits", 1,
		before(leader, "l.pending, l.bytes, m.srv.backlog = append(", "p.own.NeedsNonce = e.NeedsSync()"),
		before(follower, "f.vouched = append(", "own.NeedsNonce = e.NeedsSync()")),
	without("store-vouches", 5, before(follower, "m.copy.Append(", "o.heardIn = 0")),
	without("three-vouches", 1,
		before(leader, "p.vouches[seat] = *v", "if seat == 1 { p.vouches[2] = *v }"),
		before(vouch, "if v[i].Shard != e.Shard", "if i == 2 { continue }")),
	without("two-results", 5, never(vouch, "«ran < 2»"), never("internal/server/policy/decide.go", "«(seats&v.Full).Len() < needed»")),
	without("none-against", 5, before(vouch, "err = v[i].Check(c)", "if i > 0 { continue }")),

	// Direct reads.
	without("three-answers", 1, before(asking, "if r.stage != asking ||", "if r.replies[0].frame != nil && r.replies[1].frame != nil { r.replies[2] = r.replies[1] }")),
	aimed("read-nonce", "TestOldAnswersFitNoLaterRead", before(asking, "r.request.Era = ", "r.request.Nonce = [16]byte{}")),
	aimed("answer-epoch", "TestAnswersCountOnlyInTheClientsEpoch", always(answering, "«number == m.epoch.Number»"), always(asking, "«v.Epoch == r.epoch.Number»")),
	without("answer-synced", 1, never(answering, "«m.copy.Note(key.Index).Said > m.srv.Synced()»")),
	without("answer-index", 1, before(answering, "if key.Index > final {", "v.Point = m.copy.Final().Point")),
	without("answer-full", 1, always(answering, "«m.copy.Ran() == v.Point»")),
	without("stop-answering", 1, always(answering, "«m.state == Open»")),
	paying("answer-pending", never("internal/storage/store/current.go", "«state.IsPending()»")),
	aimed("answer-again", "TestFollowersAreNotAskedForARecordThatTheyHavePassed", always(asking, "«v.Point.Index < longest.Point.Index»"),
		before(asking, "behind := make(", "longest = new(*r.replies[0].said()); longest.Point.Index = r.shown().Record.Index")),
	aimed("answer-entry", "TestAWriteOnBothSidesOfAForkIsNotRead", never(answer, "«entry != a.Entry»")),
	aimed("stand-in-receipt", "TestBesideAStandInOnlyWhatHasAReceiptIsReadDirectly", never(answer, "«receipts < 2»")),

	// Transactions.
	aimed("raise-clock", "TestACommitRaisesTheClockOfEachShard", never("reference/commit.go", "if «t.State == Committed» {")).in("./reference"),
	paying("no-timeout", edit{"reference/commit.go", "if «t.State == Forgotten» {", "(BUG && m.header.clock > t.Txn.Deadline || ", ")"}),
	paying("locks", never("reference/prepare.go", "«!k.state.Mode.Admits(k.Mode)»")),
	paying("reserve", always("reference/adds.go", "«worst+add.By >= floor»")),
	paying("add-order", never("reference/adds.go", "(v.Revision); «i > 0»")),
	paying("fresh-wait", always("internal/session/locks.go", "«p.Ahead == 0»")).alsoIn("mixed-races"), // K6
	aimed("forget-peers", "TestADeciderRemembersACommitUntilItsPeersKnowOfIt", never("reference/forget.go", "«slices.ContainsFunc(k.shards, mayAsk)»")),
	paying("resolve", never("internal/server/member/resolver.go", "«records.HasLocks()»")),
	aimed("lobby", "TestNothingStarvesOnAnAccountThatIsNeverFree",
		always("reference/awaited.go", "if «k.holders == 0» ||"), never("internal/server/member/lobby.go", "«len(y.wanted) > 0»")),

	// The mends of bugs in transactions.
	undoing("W2005", 0, always("reference/adds.go", "«best+add.By <= ceiling»")).alsoIn("mixed-races"),
	undoing("W2011", 1, never("reference/idempotency.go", "«m.terms.Member(client).Standing == charter.Active»")).alsoIn("mixed-races"),
	undoing("W2012", 1, always("internal/session/comparing/memos.go", "«slices.ContainsFunc(slices.Collect(try.Keys), isKey)»")).alsoIn("mixed-races"),
	undoing("L2008", 0, before("reference/idempotency.go", "return made < m.aging().memos", "return m.header.clock.Sub(made) > m.memoLife()")).alsoIn("mixed-time"),
	aimed("L2008-rules-4", "TestALeapIsRememberedAcrossACheckpoint", never("reference/idempotency.go", "«h.clock.Sub(from) > longestStep»")).in("./reference"),
	aimed("L2004", "TestARecoveryTearsNoPaymentBetweenOtherShards/paid1/the_lost_shard_decides", never("reference/doubt.go", "«v.State == Forgotten && era != 0»")),
	aimed("H2001", "TestTheCostOfEndingATransactionGrowsLinearlyWithItsShards", never("internal/server/member/ending.go", "if «e.txn.HasDecider()» {")),
	aimed("H2002", "TestAnUndecidedAddEndsThoughManyOlderOnesWaitForIt", before("internal/server/member/resolver.go", "r.endings = nil", "list = list[:min(len(list), 256)]")),
	aimed("H2003", "TestLocksEndWhileNoMemberOfAShardIsAmongItsCandidates", before("internal/server/member/errands.go", "members := c.lane(shard).members", "return union.Candidates(shard)")),

	// Closing an epoch.
	without("stop-vouching", 5,
		never(follower, "case «m.state != Open»:"), always(follower, "must(«f.m.state == Open»"),
		before(member, "m.filler.step()", "if m.state == Stopped && m.copy.Head() == m.closer.vouched { m.follower.step() }")),
	without("two-closers", 8, never(proposal, "«closers < 2»"), before("internal/server/member/wishes.go", "s.meetWishes()",
		"if len(s.wishes) > 0 { s.stop(); m.closer.closeAlone(&charter.Recovery{Era: m.epoch.Era}, s.wishes[0].seats) }")),
	without("hold-base", 5, always(baseRule, "«l.Has(base)»")),
	without("extend-base", 8,
		never(closer, "m.state != Stopped || «!m.hasBase()»"), never(closer, "«!closing.MayFollow(&m.epoch.Epoch, theirs)»"),
		always(baseRule, "«e.Base.Index <= vouched.Index»"), always(baseRule, "«l.Has(e.Base)»"), always(proposal, "«later == earlier»")),
	without("keep-vouched", 1, always(closer, "«m.copy.Note(last.Index).Said == 0»")),
	without("excuse", 5, never(baseRule, "return «x != nil» && x.Fits")),
	without("sync-epoch", 1, before(member, "m.srv.Save(", "if m.epoch.Number > 2 { return }")),
	without("drop-beyond", 1, never(member, "«m.copy.Head().Index > e.Base.Index»")),

	// Watermarks.
	aimed("below-watermark", "TestNoWriteIsSmuggledBelowAWatermark/(as_an_entry|at_a_closing)", never("internal/server/member/ledger.go", "«e.Time < m.watermark()»")),
	aimed("sync-watermark", "TestNoWriteIsSmuggledBelowAWatermark/to_members_that_have_restarted", before("internal/server/watermarks.go", "if t == 0 {", "return")),
	aimed("inherit-watermark", "TestNoWriteIsSmuggledBelowAWatermark", before(closer, "next := epoch.Epoch{", "watermark = 0")),
	aimed("on-roll", "TestAMemberRestsOnAWatermarkOnlyIfItsLedgerNamesIt/with_none", always("internal/server/member/claims.go", "«m.isOnRoll()»")),
	aimed("true-roll", "TestAFollowerTakesNoRollButItsEpochs", always("internal/server/member/ledger.go", "«!hasFalseRoll»")),
	aimed("waive-led", "TestNoRogueCloserHasAWatermarkWaived/it_follows.*", always(closer, "«c.peers[seat].hasShown(entries[len(entries)-1].Point())»")),
	aimed("waive-inherited", "TestNoCloserHasAnInheritedWatermarkWaived/inherited", never("internal/server/member/ledger.go", "«e.Time < m.epoch.Watermark»")),
	aimed("same-base", "TestAShardIsFoundedThoughARogueSignsALongerFirstBase", edit{closer, "h.by.Seal.Process == signer && «h.Next == *next»", "(BUG && h.Next.Seats == next.Seats && h.Next.Era == next.Era || ", ")"}),

	// The mends of stalls.
	stalling("decoy-vouch", 4, always("internal/server/log.go", "«v.Epoch == e.Number»")),
	stalling("split-watermark", 5, never(closer, "isWaived := «c.areFollowers(seat)»")),
	stalling("fresh-pings", 6, never(returns, "«p.met.before > since»"), never(returns, "«p.restarted.before != 0»")),
	stalling("ghost-consents", 3, before("internal/server/member/standing.go", "p.consent = chain.Authenticator{}", "p.asked.since = now")),
	stalling("two-stories", 3, neverDeadlocked),
	aimed("two-stories-scripted", "TestTwoMembersCloseThoughTheThirdTellsEachAnotherStory/3_true", neverDeadlocked),

	// Old disks.
	without("knows-empty", 8, always(member, "case «m.srv.IsHeirOf(e.Seats[seat].Incarnation)»")),
	without("knows-old", 8, never(rows, "«s.Number > r.newest[s.Incarnation]»")),
	without("seal-of-seat", 2, before("internal/server/liaison.go", "if h.Seal.Server == n.shared.Self.Server &&",
		"for i, newest := range n.rows.newest { if h.Seal.Number > newest && !n.shards.haveStarted() { n.disinherit(i) } }")),
	without("seal-says-synced", 1,
		before("internal/server/pinger.go", "seldom := often", "if b := n.batcher; len(b.waiting) == 0 && b.syncing == nil { often.Newest = b.last.Revealed()[0].Head() }")),
	without("seal-with-nonce", 1, always(rows, "«s.Synced()»"),
		before("internal/server/pinger.go", "seldom := often", "often.Newest = n.batcher.last.Parcels[0].Head()")),

	// Stand-ins, filling and deleting.
	without("stand-in-tail", 9, before(filler, "f.reachBase(from)", "if m.copy.Head().Index < m.epoch.Base.Index { m.copy.Skip(m.epoch.Base); return }")),
	without("tail-from-synced", 1, never(leader, "«!p.vouches.Synced()»"), always(member, "«v.Synced()»")),
	without("stand-in-keeps", 1, before(member, "m.begin(e)", "if m.copy.Ran().Index == 0 { m.copy.Delete() }")),
	without("gap-keeps", 1, before(filler, "m.copy.Skip(point)", "if m.isSeated() { m.copy.Delete() }")),
	without("gap-undoes", 1, before(filler, "if m.copy.Head().Index > own {",
		"if kept := m.copy.Final(); own < m.copy.Head().Index && m.copy.Head().Index < point.Index { kept.Point = m.copy.Head(); m.copy.Settle(kept); own = kept.Index }")),
	without("delete-all-full", 1, always(filler, "«m.standing.areAllWhole()»")),
	aimed("delete-later", "TestAStandInKeepsItsLedgerUntilAnOldCopyHasReachedTheBase",
		edit{filler, "type filler struct {«»", "wereWhole bool", ""}, before(filler, "f.tidyAt = now + beatEvery",
			"if f.wereWhole = f.wereWhole || m.standing.areAllWhole(); f.wereWhole && m.state == Outside && !m.IsHome() { m.copy.Delete() }")),

	// Proofs.
	without("same-epoch", 1, never("evidence/proof.go", "«number != v.Epoch»")),
	without("sign-as-self", 2, never("evidence/proof.go", "«by.Seal.Process != v.By.Seal.Process»")),

	// Recovery.
	without("recover-once", 1, never(proposal, "«r.Epoch != e.Number»")),
	without("request-era", 9, never("reference/sessions.go", "«w.Era < m.header.era»")),
	without("admit-base", 5, never(closer, "«!m.mayTake(e)»")),
	without("freeze", 9, never(member, "m.state != Frozen && «isLacked»")),

	// Storms seldom or never meet these attacks, so each has a script.
	aimed("reach-base", "TestAStandInKeepsItsLedgerUntilAnOldCopyHasReachedTheBase",
		always("internal/server/member/ledger.go", "m.isSeated() && «m.copy.Ran().Index >= m.epoch.Base.Index && m.hasBase()»")),
	aimed("third-consents", "TestARogueCannotSeatAProcessThatNeverRan",
		before(proposal, "if b.By.Seal.Process != p.Next.Seats[seat]", "if !b.Closes { continue }")),
	aimed("excuse-needs-fork", "TestARoguesOwnVouchExcusesNoFollower",
		before(successor, "if v := &x[i]; v.Shard != e.Shard", "if i == 0 { continue }")),
	aimed("take-led", "TestARogueCannotBindARestartedMemberToARivalLedger", never(closer, "case «!p.hasShown(report.End)»")),
	aimed("taken-yields", "TestARogueCannotOutbidTheThirdMemberAtAnOldDisk/it_leads", never(closer, "«c.areFollowers(seat) && p.hasShown(to)»")),
	aimed("two-words", "TestARoguesWordHasNoCopyOfALostWriteReplaced",
		before("internal/server/member/eras.go", "words = append(words, p.report.Kept)", "m.kept = p.report.Kept"),
		always(salvage, "«m.copy.HeldIndex() > e.Base.Index»")),
	aimed("stands-aside", "TestACopyThatCanNeverFillGivesItsSeatUp", never(member, "«m.standsAside()»"), noRefill),
	aimed("keep-each", "TestACloserKeepsTheLedgerOfEachBaseThatItHasSigned",
		edit{"internal/storage/store/entries.go", "Copy) Find(p reference.Point) *reference.Entry {«»", "if BUG && !c.Has(p) { return nil };", ""}),
	aimed("keep-number", "TestAServerThatHasDeletedItsCopyOpensNoOldEpochAgain",
		before(filler, "m.copy.Delete()", "m.copy.Delete(); m.begin(&epoch.Certified{Epoch: epoch.First(m.srv.Checker.Charter(), m.shard)}); m.save(); return")),
	aimed("root-receipt", "TestARogueCannotFillAServerWithFalseRecords",
		edit{"epoch/vouch.go", "func (f *Final) Check(c *charter.Checker) error {«»", "if BUG { return f.Epoch.Check(c) }", ""}),
	aimed("root-on-ledger", "TestARogueCannotFillAServerFromALostBranch",
		always(filler, "«point == m.epoch.Base»"), never(filler, "«final.Epoch.Era != m.epoch.Era»"),
		never("internal/server/member/ledger.go", "«m.state == Frozen» && w.Need"), noRefill),
	aimed("full-truncates", "TestAnAbsentMemberAndItsStandInHaveEveryWriteBetweenThem",
		before(filler, "f.tidyAt = now + beatEvery", "m.copy.Truncate(reference.TimeOf(m.srv.Wall().Add(-limits.Retention)))"),
		before("internal/storage/store/roots.go", "limit := min(c.stored.Index,", "if c.stored.Index == 0 && c.final.Index > c.top().after.Index { c.top().after = c.final.Point; c.touch() }")),

	// The union's time.
	aimed("own-number", "TestNoRevisionComesAgainThoughEveryDiskAndClockHasGoneBack", before("internal/clock/keeper.go", "return Reply{Ask: ask, State: k.record.State",
		"at := reference.TimeOf(wall); return Reply{Ask: ask, State: k.record.State, List: max(k.record.List, 0), Number: at, Reserve: at + reference.Time(Span), Wall: at}")),
	aimed("floor", "TestALeaderThatDatesEntriesEarlyBackdatesNoWrite",
		before("reference/floors.go", "return q.Time", "return 0"), before(clocks, "if latest != 0 && highest <= latest {", "highest = 0")),
	aimed("fresh-polls", "TestAThawedSessionTakesNoStaleSnapshot",
		before(sessionTime, "s.addWait(&s.time.forLatest, r.wait(", "if latest, ok := s.latest(); ok { then(uint64(latest)); return }")).in("./internal/session"),
	aimed("answer-waits", "TestWideIntervalsOnOneShardReorderNoWrite", always(sessionTime, "if «s.hasPassed(w.until)» {")),
	aimed("leader-waits", "TestAFloorInTheFutureDelaysNoOtherClient", always(clocks, "«latest != 0 && highest <= latest»")),
	aimed("follower-waits", "TestALeaderThatDatesEntriesAheadTakesNoShardThere", always(clocks, "«highest <= timeless»")),
	aimed("inherited", "TestASnapshotMissesNoWriteOfAShardThatWasAhead", never("internal/server/claims.go", "«a.Fresh»"),
		never("internal/server/claims.go", "«q.Oldest() < max(c.Compacted(), m.ReadableFrom())»")),
}
