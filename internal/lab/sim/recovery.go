package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

const (
	// recoveryLimit is how long the union may take to recover, or to prove a rogue guilty.
	recoveryLimit = 60 * sec
	// rescueAfter is how long the firms watch a shard that may wait, before they amend the charter.
	rescueAfter = 10 * sec
	lookEvery   = 500 * ms
)

type phase byte

const (
	settling    phase = iota // every shard must take a write, and the union must come to rest
	readingBack              // every key that was ever written must be read
	proving                  // every anomaly must have its proof, and all in honest hands must be as before the storm
	truncating               // in a run that lingers, old history must be dropped
)

// A recovery is the oracle's watch on a union whose faults have ended. Its rogues may go on.
type recovery struct {
	*world
	phase     phase
	deadline  time.Duration
	settleBy  time.Duration // the deadline, but for what a rogue may add by stalling a move
	heldSince time.Duration // all that the phase demands has held since then, or 0
	unmet     *Breach       // at the present look

	mostStallers int // of any move that has been due since the healing

	moves, proofs int           // as of the last look
	spreadBy      time.Duration // by when the last proof must have reached everyone

	probes    []probe        // by shard
	versions  []versionCheck // by shard
	calmReads []*operation
	anomalies []anomaly
	closed    map[seat]uint64 // where each honest log's last segment began when truncating did
}

// A probe is the steward's dealings with one shard.
type probe struct {
	owed      int // operations
	servedAt  time.Duration
	rescued   bool
	stoppedAt time.Duration // for a copy that a waiver has left out, or 0
	remedies  int           // amendments that were to end such stops
}

type seat struct {
	server *member
	shard  charter.Shard
}

func (w *world) demandRecovery() {
	r := &recovery{world: w, deadline: w.now + recoveryLimit, settleBy: w.now + recoveryLimit, probes: make([]probe, w.shards), versions: make([]versionCheck, w.shards), closed: map[seat]uint64{}}
	w.after(afterglow, func() {
		for shard := range charter.Shard(w.shards) {
			r.ask(session.Op{Kind: replica.Put, Key: w.freshKey(shard)})
		}
		r.look()
	})
}

func (w *world) freshKey(shard charter.Shard) []byte {
	for i := 0; ; i++ {
		if key := fmt.Sprint("probe", i); w.shardOf(key) == shard {
			return []byte(key)
		}
	}
}

// ask has the steward try an operation until it is answered.
func (r *recovery) ask(op session.Op) {
	p, probe := r.steward.process, &r.probes[r.shardOf(string(op.Key))]
	if probe.owed++; probe.owed == 1 {
		probe.servedAt = r.now
	}
	var try func()
	try = func() {
		p.perform(op, 10*sec, func(result *session.Result) {
			if result == nil {
				p.after(100*ms, try)
			} else {
				probe.owed, probe.servedAt = probe.owed-1, r.now
			}
		})
	}
	p.do(try)
}

func (r *recovery) lacks(promise, format string, args ...any) {
	if r.unmet == nil {
		r.unmet = &Breach{Promise: promise, Detail: fmt.Sprintf(format, args...)}
	}
}

// running returns the processes of the honest ones among some members. All run but
// those that an amendment has only just added.
func (r *recovery) running(members []*member) (processes []*process) {
	for _, m := range r.honest(members) {
		if m.process != nil {
			processes = append(processes, m.process)
		} else {
			r.lacks(serves, "%s has not started", m)
		}
	}
	return processes
}

// stallers counts the ways in which rogues can stall the move of a shard's seat, whose stayers are honest. The threat
// model allows ten minutes for each. A successor that is invited before an honest one, and is not proven guilty, can learn
// the records for ever. And a leaver can refuse its consent to another seat's move, whose turn comes first.
func (r *recovery) stallers(shard charter.Shard, seat int) (count int) {
	seats := r.seats(shard)
	alsoDue := func(m *member) bool { return m != seats[seat] && m.standing() != charter.Active }
	if seats[seat].rogue && !seats[seat].proven && slices.ContainsFunc(seats, alsoDue) {
		count++
	}
	for _, id := range r.charter.Successors(shard, seat) {
		if m := r.member(id); !m.rogue {
			break
		} else if !m.proven {
			count++
		}
	}
	return count
}

// moveDelay returns how much longer a move may take, if that is all that is lacking.
func (r *recovery) moveDelay() time.Duration {
	if r.unmet.Promise != refilled {
		return 0
	}
	return r.stallTime()
}

func (r *recovery) stallTime() time.Duration {
	return time.Duration(r.mostStallers) * 10 * time.Minute * 4 / 3 // a server's clock may run a quarter slow
}

func (r *recovery) look() {
	r.unmet = nil
	for _, p := range r.running(r.members) {
		r.checkEvidence(p)
	}
	if r.unmet == nil {
		r.checkAll()
	}
	r.allowForNews()
	if r.unmet != nil && r.now > r.settleBy && r.now < r.settleBy+r.moveDelay() {
		r.deadline = r.now + recoveryLimit // for all that must follow the move
	}
	switch {
	case r.unmet != nil && r.unmet.Promise == spread && r.now <= r.spreadBy:
		r.heldSince = 0
	case r.unmet != nil && r.now > r.deadline, r.unmet != nil && r.unmet.Promise == refilled && r.now > r.settleBy+r.moveDelay():
		if r.summon() {
			r.deadline, r.settleBy = r.now+recoveryLimit, r.now+recoveryLimit
		} else {
			r.fail()
		}
	case r.unmet != nil || r.now < r.net.strayUntil:
		r.heldSince = 0
	case r.heldSince == 0 && r.phase == settling:
		r.heldSince = r.now
	// By then any challenge that was on its way has been answered, or has become a suspicion.
	case r.phase != settling || r.now-r.heldSince > 2*r.limits.Patience:
		r.advance()
	}
	r.after(lookEvery, r.look)
}

// allowForNews starts the time for a move again when a stalled one has been made, as the next may be stalled too.
// And a rogue may lie at any time, so a proof has its own minute to spread in.
func (r *recovery) allowForNews() {
	moves, proofs := len(r.charter.AllMoves()), len(slices.DeleteFunc(slices.Clone(r.servers), func(m *member) bool { return !m.proven }))
	if r.phase == settling && moves > r.moves && r.now > r.settleBy && r.now < r.settleBy+r.stallTime() {
		r.settleBy, r.deadline, r.mostStallers = r.now+recoveryLimit, r.now+recoveryLimit, 0
	}
	if proofs > r.proofs {
		r.spreadBy = r.now + recoveryLimit
	}
	r.moves, r.proofs = moves, proofs
}

func (r *recovery) checkAll() {
	r.checkAnomalies()
	r.checkLastCopies()
	r.checkServing()
	r.checkRollbacks()
	r.checkProofs()
	r.checkTrust()
	if r.phase == settling {
		r.checkLevel()
		r.checkCharters()
		r.checkRefills()
		r.checkConfirm()
		r.checkAudits()
	}
	if r.phase == readingBack {
		r.checkCalmReads()
		r.checkVersions()
	}
	if r.phase == proving {
		r.checkConfirmBesideRogues()
		r.checkLeaders()
		r.checkAuditLag()
	}
	if r.phase == truncating {
		r.checkTruncation()
	}
	r.checkOutnumbered()
}

func (r *recovery) advance() {
	left := max(0, r.deadline-r.heldSince)
	r.deadline = r.now + recoveryLimit
	switch r.phase++; r.phase {
	case readingBack:
		r.deadline = r.now + left // settling and reading back share one limit
		r.result.Recovery = r.heldSince - r.healedAt
		r.readBack()
		r.readInCalm()
	case proving:
		r.anomalies = r.judgeHistories()
		for range r.anomalies {
			r.count("histories with an anomaly")
		}
	case truncating:
		r.deadline += 3*r.limits.Retention + 2*r.limits.Grace
		r.ended = r.ended || !r.linger
	default:
		r.ended = true
	}
}

// fail reports what is unmet, unless the history has graver news, which is often the cause.
func (r *recovery) fail() {
	unmet := r.unmet
	if r.phase < proving {
		r.unmet, r.anomalies = nil, r.judgeHistories()
		if r.checkAnomalies(); r.unmet != nil {
			unmet = r.unmet
		}
	}
	r.logReplicas()
	r.breach(unmet.Promise, "%s", unmet.Detail)
}

func (r *recovery) readBack() {
	written := map[string]bool{}
	for _, o := range r.load.operations {
		if o.Kind != replica.Get {
			written[o.Key] = true
		}
	}
	for _, key := range slices.Sorted(maps.Keys(written)) {
		r.ask(session.Op{Kind: replica.Get, Key: []byte(key)})
	}
}

// readInCalm has every client read from every shard once a union with no rogue has recovered.
func (r *recovery) readInCalm() {
	for _, p := range r.running(r.clients) {
		if r.rogueFirms > 0 || p.standing() != charter.Active {
			continue
		}
		p.do(func() {
			for shard := range charter.Shard(r.shards) {
				p.perform(session.Op{Kind: replica.Get, Key: r.freshKey(shard)}, recoveryLimit, func(*session.Result) {})
				r.calmReads = append(r.calmReads, r.load.operations[len(r.load.operations)-1])
			}
		})
	}
}

// checkCalmReads demands that those reads pass Confirm. No fault can excuse giving them up.
func (r *recovery) checkCalmReads() {
	for _, o := range r.calmReads {
		if !o.confirmed() {
			r.lacks(confirms, "a read after the recovery is not confirmed: %s", o.describe())
		}
	}
}

// checkServing demands that the steward is answered. Where a shard may wait, the firms step in, once.
func (r *recovery) checkServing() {
	for shard := range charter.Shard(r.shards) {
		probe := &r.probes[shard]
		if probe.owed == 0 {
			continue
		}
		if !r.outnumbered(shard) {
			r.lacksAnswers(shard)
		}
		if r.now-probe.servedAt >= rescueAfter && r.stepIn(shard, r.whyWait(shard)) {
			r.lacksAnswers(shard)
			return // a new server may be yet to start
		}
	}
}

func (r *recovery) lacksAnswers(shard charter.Shard) {
	r.lacks(serves, "shard %d, on %v, owes %d operations", shard, r.seats(shard), r.probes[shard].owed)
}

// checkOutnumbered is checkServing for the shards without two honest replicas, whose rogues may answer just often enough to keep
// the firms away. So those also step in when the time is up. It comes last, since they then do so only if nothing else is lacking.
func (r *recovery) checkOutnumbered() {
	othersMet := r.unmet == nil
	for shard := range charter.Shard(r.shards) {
		if r.probes[shard].owed == 0 || !r.outnumbered(shard) {
			continue
		}
		if r.lacksAnswers(shard); othersMet && r.now > r.deadline && r.stepIn(shard, r.whyWait(shard)) {
			return
		}
	}
}

// checkRollbacks demands that no honest client goes on refusing a shard for having gone back. If two of its
// seats had failed that can be true, and the firms sign the waiver. Some clients are credulous, so that such refusals hide no stale read.
func (r *recovery) checkRollbacks() {
	for _, p := range r.running(r.clients) {
		for _, back := range p.session.Rollbacks() {
			if p.standing() != charter.Active {
				break
			}
			r.lacks(serves, "%s refuses shard %d, which has gone back behind revision %d", p, back.Shard, back.Revision)
			if mayHaveLost := r.damage[back.Shard].unconfirmedUntil > 0; mayHaveLost && r.stepIn(back.Shard, "a client has seen it go back") {
				return
			}
		}
	}
}

// stepIn has the firms rescue a shard, once, if there is a reason why it may wait. It reports whether they did.
func (r *recovery) stepIn(shard charter.Shard, why string) bool {
	if r.probes[shard].rescued || why == "" {
		return false
	}
	r.logf("shard %d waits: %s", shard, why)
	r.logReplicas()
	r.count("shards rescued by an amendment: " + why)
	r.rescue(shard)
	r.probes[shard].rescued, r.deadline, r.settleBy = true, r.now+recoveryLimit, r.now+recoveryLimit
	return true
}

// checkLevel demands that every honest replica has caught up, not only the two that serve, and
// that a server stops recovering if all its shards are in honest hands.
func (r *recovery) checkLevel() {
	for shard := range charter.Shard(r.shards) {
		var commits []uint64
		for _, p := range r.running(r.seats(shard)) {
			var commit, enacted uint64
			if held := p.replicas[shard]; held != nil {
				commit, enacted = held.View().Commit, held.View().Enacted
			}
			if commits = append(commits, commit); int(enacted) != r.charter.Version() && r.whyWait(shard) == "" {
				r.lacks(oneCharter, "%s has enacted amendment %d of %d on shard %d", p, enacted, r.charter.Version(), shard)
			}
		}
		// A checkpoint of the leader's appends one entry, which takes a moment to spread.
		if len(commits) > 0 && slices.Max(commits) > slices.Min(commits)+1 && r.whyWait(shard) == "" {
			r.lacks(level, "the honest replicas of shard %d, on %v, have committed %v", shard, r.seats(shard), commits)
		}
	}
	for _, p := range r.running(r.servers) {
		if r.untroubled(p.member) && p.status().Recovering > 0 {
			r.lacks(level, "%s is still recovering", p)
		}
	}
}

// inHonestHands reports whether all three holders of a shard keep the rules and are listened to.
func (w *world) inHonestHands(shard charter.Shard) bool {
	return len(w.honest(w.seats(shard))) == charter.Seats
}

// untroubled reports whether all the shards that a server has held are in honest hands.
func (w *world) untroubled(m *member) bool {
	return !slices.ContainsFunc(w.charter.EverHeld(m.ID), func(shard charter.Shard) bool { return !w.inHonestHands(shard) })
}

// checkLeaders demands that the lead goes back to seat 0, which spreads the work evenly.
func (r *recovery) checkLeaders() {
	for shard := range charter.Shard(r.shards) {
		first := r.seats(shard)[0]
		// A stand-in gives up the lead whenever the seat's home server says that it is ready, which a rogue can do for ever.
		mayYield := first.standing() != charter.Active || r.member(r.charter.Home(shard)[0]).rogue
		if p := first.process; p != nil && r.untroubled(first) && !mayYield {
			if held := p.replicas[shard]; held == nil || held.Leader() != 0 {
				r.lacks(leadsReturn, "%s does not lead shard %d, on %v", p, shard, r.seats(shard))
			}
		}
	}
}

// maxAuditLag is for a union at rest.
const maxAuditLag = 5 * sec

// checkAuditLag demands that witnesses have checked all that their honest peers have logged.
func (r *recovery) checkAuditLag() {
	for _, p := range r.running(r.servers) {
		if lag := p.status().AuditLag; lag > maxAuditLag && r.untroubled(p.member) {
			r.lacks(auditEnds, "the audit of %s lags by %v", p, lag)
		}
	}
}

func (r *recovery) checkAnomalies() {
	for _, a := range r.anomalies {
		if !r.convicted(a.shard) {
			r.lacks(linearizable, "shard %d: %s", a.shard, a.detail)
		}
	}
}

// checkProofs demands a proof for each anomaly, and that a proof which one honest
// server holds reaches all who ask for evidence. A revoked client is owed forks alone, and may be sent no log ([world.checkSent]).
func (r *recovery) checkProofs() {
	r.checkAnomalies()
	for _, accused := range r.servers {
		holds := func(p *process) bool { return p.disputes().State(accused.ID) == dispute.Exposed }
		if !slices.ContainsFunc(r.running(r.servers), holds) {
			continue
		}
		holdsDeviation := func(p *process) bool {
			return slices.ContainsFunc(p.disputes().Files(), func(f dispute.File) bool { return f.Server == accused.ID && f.Kind == evidence.KindDeviation })
		}
		holdsFork := func(p *process) bool { return holds(p) && !holdsDeviation(p) }
		for _, p := range r.running(r.members) {
			owed := p.standing() != charter.Revoked || slices.ContainsFunc(r.running(r.servers), holdsFork)
			if owed && !holds(p) && (p.Server || p.watches()) {
				r.lacks(spread, "%s lacks the proof against %s", p, accused)
			}
		}
	}
}

// checkTrust demands that no honest member suspects an honest server.
func (r *recovery) checkTrust() {
	servers := r.honest(r.servers)
	for _, p := range r.running(r.members) {
		if p.standing() == charter.Revoked { // so its challenges go unanswered
			continue
		}
		for _, accused := range servers {
			if p.disputes().State(accused.ID) != dispute.Trusted {
				r.lacks(cleared, "%s still suspects %s%s", p, accused, r.describeFiles(p, accused))
			}
		}
	}
}

// checkAudits demands that an honest client's audit of an honest server ends.
func (r *recovery) checkAudits() {
	for _, a := range r.load.audits {
		if a.Done || a.by.ended || a.by.rogue || a.by.standing() == charter.Revoked {
			continue
		}
		if accused := r.member(a.Waiting.Accused); !accused.rogue && a.by.disputes().State(accused.ID) != dispute.Suspected {
			r.lacks(cleared, "an audit by %s still waits for %s", a.by, accused)
		}
	}
}

// checkCharters demands that amendments and moves have reached every honest server.
func (r *recovery) checkCharters() {
	for _, p := range r.running(r.servers) {
		c := p.checker.Charter()
		if c.Version() != r.charter.Version() {
			r.lacks(oneCharter, "%s has version %d of %d", p, c.Version(), r.charter.Version())
		}
		for shard := range charter.Shard(r.shards) {
			if c.Roster(shard) != r.charter.Roster(shard) && !r.damage[shard].contested {
				r.lacks(oneCharter, "%s has shard %d on %v, not %v", p, shard, c.Roster(shard), r.charter.Roster(shard))
			}
		}
	}
}

// checkRefills demands that a seat moves if it should, if the two that stay are
// honest, and if an honest server could take it.
func (r *recovery) checkRefills() {
	for shard := range charter.Shard(r.shards) {
		seats := r.seats(shard)
		for i, holder := range seats {
			stayers := r.running(slices.Delete(slices.Clone(seats), i, i+1))
			if len(stayers) < 2 || r.damage[shard].contested {
				continue
			}
			due := holder.standing() != charter.Active || stayers[0].disputes().State(holder.ID) == dispute.Exposed
			for _, m := range r.honest(r.servers) {
				fits := m.Firm != stayers[0].Firm && m.Firm != stayers[1].Firm && m != holder && m.standing() == charter.Active
				home := m.ID == r.charter.Home(shard)[i] && !holder.rogue
				if fits && (due || home) {
					if due { // only the home server is invited otherwise
						r.mostStallers = max(r.mostStallers, r.stallers(shard, i))
					}
					r.lacks(refilled, "%s, which is %s, keeps seat %d of shard %d, on %v, though %s could take it", holder, holder.standing(), i, shard, seats, m)
					// A shard that may wait makes no move, whether or not a rogue helps it to serve meanwhile.
					if r.now > r.settleBy-rescueAfter && r.stepIn(shard, r.whyNoMove(shard)) {
						return
					}
				}
			}
		}
	}
}

// checkTruncation demands that honest servers drop the segments which they had closed
// at its first call, if they have honest witnesses of two other firms.
func (r *recovery) checkTruncation() {
	for _, p := range r.running(r.servers) {
		shards := r.charter.EverHeld(p.ID)
		_, logs, err := storage.OpenLog(p.disk.Clone(), shards)
		if err != nil {
			r.breach(noError, "the log of %s cannot be read: %v", p, err)
			return
		}
		for i, log := range logs {
			at, checkpoints := seat{p.member, shards[i]}, log.Checkpoints
			if len(checkpoints) == 0 || r.honestWitnesses(at) < 2 {
				continue
			}
			if r.closed[at] == 0 {
				r.closed[at] = checkpoints[len(checkpoints)-1].Position
			}
			// A server that comes back empty and has no seat opens a stream that nobody audits, and adds nothing to it.
			onlyOpened := p.lostDisk && !p.seated(at.shard) && r.closed[at] <= 2
			if held := p.replicas[at.shard]; p.lostDisk && p.seated(at.shard) && held != nil && !held.View().CaughtUp {
				checkpoints = afterOldLog(log)
			}
			if checkpoints[0].Position < r.closed[at] && !onlyOpened {
				r.lacks(truncated, "%s still keeps shard %d from position %d, not %d", p, at.shard, checkpoints[0].Position, r.closed[at])
			}
		}
	}
}

// afterOldLog leaves out the segments from before a blank opening whose own segment is dropped. They are the log
// of an old disk, which does not grow, and which its holder must keep until it is refilled.
func afterOldLog(log *storage.ShardLog) []storage.Checkpoint {
	for _, o := range log.Openings {
		next := slices.IndexFunc(log.Checkpoints, func(c storage.Checkpoint) bool { return c.Position >= o.Position() })
		if o.Blank && next > 0 && log.Checkpoints[next].Position > o.Position() {
			return log.Checkpoints[next:]
		}
	}
	return log.Checkpoints
}

func (w *world) honestWitnesses(of seat) int {
	witnesses := w.seats(of.shard)
	for _, id := range w.charter.Outside(of.shard) {
		witnesses = append(witnesses, w.member(id))
	}
	return len(slices.DeleteFunc(w.honest(witnesses), func(m *member) bool { return m.Firm == of.server.Firm }))
}
