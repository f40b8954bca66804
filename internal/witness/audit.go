package witness

import (
	"math"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// An audit is a witness's following of one server's log of one shard.
type audit struct {
	w      *Witness
	shard  *shard
	server charter.ID
	seat   replica.Seat // that the server has, or had last
	gate   replica.Gate
	quota  *quota
	// challenges is shared with the other audits of its server.
	challenges *challengeTurns

	// target is a signature on the highest-numbered stream that the server has itself sent. The
	// inbox and the feed are of that stream, and none with a lower number is heard again.
	target signature
	// next is a signature on a later stream, which waits for the end of the target's to be replayed: see finishesFirst.
	next *pendingAuth
	// ended is a stream that the server has admitted losing, or that it has left and that cannot be followed.
	ended chain.Stream
	// losses are its latest admissions, of any stream. What they cover will never be verified.
	losses []evidence.Loss
	// waiver is that of the roster under which the server last joined. A newer one lets it
	// start again from any disk.
	waiver uint64
	// wentBack says that a waiver has let it take back some of what was verified, and that the two have yet to go on together.
	wentBack bool
	// version is that of the charter which the verified part of its stream goes by.
	version uint64

	inbox     inbox
	replay    replay
	verified  verifiedLog
	inherited inheritance
	overflow  verifiedLog // see overflow.go
	catching  catching
	commits   commits
	certifier certifier
	grant     *Message             // that waits for the third replica's stream
	replaced  *chain.Authenticator // the end of a line that another has replaced, until a challenge for it is answered
	strays    strays
	trace     trace
	tracing   tracing

	ready, listed bool // it may be able to replay further; its firm's list has it
	beganAt       time.Duration
	leftAt        time.Duration // when its server lost its seat, or the audit began if that was later
	heardAt       time.Duration
	choresAt      time.Duration
	saveAt        time.Duration
	accuseAt      time.Duration
	forkAt        time.Duration
	remindAt      time.Duration
	showAt        time.Duration
	overdueAt     time.Duration
	straysAt      time.Duration
}

func newAudit(w *Witness, gate replica.Gate) *audit {
	a := &audit{w: w, shard: w.shard(gate.Shard), server: gate.Server, gate: gate, quota: w.quotaOf(gate.Server)}
	a.inbox.quota, a.replay.feed.quota, a.verified = a.quota, a.quota, verifiedLog{w: w, audit: a}
	a.inherited.verifiedLog, a.overflow = verifiedLog{w: w, audit: a}, verifiedLog{w: w, audit: a}
	a.waiver, a.beganAt, a.heardAt = w.charter().Roster(gate.Shard).Waiver(), w.World.Now(), w.World.Now()
	a.leftAt = a.beganAt
	a.choresAt = w.World.Now() + time.Duration(w.World.Random()%uint64(choresEvery)) // to spread the writes to disk
	a.catching.seenAt, a.strays.audit = map[charter.ID]time.Duration{}, a
	a.certifier.thirdMetAt = w.presence.now
	w.challenges.add(a)
	a.reseat()
	return a
}

func (a *audit) reseat() {
	if _, seated := a.w.charter().SeatOf(a.shard.id, a.server); seated && !a.admittedLost(a.ended, chain.MaxPosition) {
		a.ended = chain.Stream{} // it is back, and may go on with the stream that was given up while it was away
	}
	seat, _ := a.w.charter().Held(a.shard.id, a.server)
	if a.waived() {
		a.commits.waiting = nil // the shard may start again from an older log, whose terms say nothing about these
		a.makeRoomUnderWaiver()
	}
	a.verified.changed = a.verified.changed || a.verified.tip() != nil // its server may have left, and will show its commits no more
	if a.seat, a.grant = replica.Seat(seat), nil; !a.resident() {
		a.stop()
	}
	a.beginInheriting()
}

// resident reports whether this server holds one of the other two seats.
func (a *audit) resident() bool { return a.shard.seated && a.shard.seat != a.seat }

// present reports whether this server and the audited one both hold the shard now.
func (a *audit) present() bool { return a.shard.peers[a.seat] == a }

// third returns the audit of the holder of the remaining seat, for a resident witness.
func (a *audit) third() *audit { return a.shard.peers[a.shard.seat.Third(a.seat)] }

// over reports whether there is no more point in the audit. Nobody goes by an exposed server's.
func (a *audit) over() bool {
	return a.w.Disputes.Ended(a.server) || a.w.Disputes.State(a.w.Signer.Member) == dispute.Exposed
}

func (a *audit) own() *replica.Replica { return a.w.Own(a.shard.id) }

// noWaiver differs from the waiver of every roster.
const noWaiver = math.MaxUint64

func (a *audit) waived() bool { return a.waiver != a.w.charter().Roster(a.shard.id).Waiver() }

// mayReturn reports whether a server that has left the shard is still waited for, to show the end of its stream.
func (a *audit) mayReturn(now time.Duration) bool {
	return a.inbox.first() != nil || now-a.heardAt <= replayFor
}

// follows reports whether a stream is the one that the inbox and the feed are for.
func (a *audit) follows(stream chain.Stream) bool {
	return stream == a.target.stream && stream != a.ended
}

// level reports whether the verified log has reached the stream that is followed.
func (a *audit) level() bool {
	tip := a.verified.tip()
	return tip != nil && tip.last.stream == a.target.stream
}

// onItsWayTo reports whether a position is in the stream that is followed, beyond all that is verified.
func (a *audit) onItsWayTo(stream chain.Stream, position uint64) bool {
	return a.follows(stream) && (!a.level() || position > a.verified.tip().last.Position)
}

// current reports whether a stream is the one that a present peer writes, and the verified log has reached it.
func (a *audit) current(stream chain.Stream) bool {
	return a.present() && a.follows(stream) && a.level()
}

// hear takes in a pending authenticator that came from the server itself.
func (a *audit) hear(c pendingAuth) {
	a.heardAt, a.catching.signedAt = c.at, c.at
	if c.message != nil {
		a.shard.noteUrgency(c.message.Input.Message, c.at)
	}
	rejoins := c.message != nil && c.message.joins() && a.waived()
	switch {
	case !a.reads():
		return
	case c.stream == a.target.stream:
	case c.stream.Number > a.target.stream.Number && a.finishesFirst(c.at):
		a.putOff(c.signature, c.at)
		c.message = nil
	case c.stream.Number > a.target.stream.Number || rejoins:
		a.retarget(c.signature, c.at)
	default:
		a.remind(&a.target, c.at)
		c.message = nil // it has no effect, but it may be a lie
	}
	a.compare(c)
}

// finishesFirst reports whether to go on with the stream that is followed, although a later one has opened. A server that has
// left opens blank as soon as it is back in touch, and nothing leads from there to its last replies. No shard waits for it.
func (a *audit) finishesFirst(now time.Duration) bool {
	return a.resident() && !a.present() && a.inbox.first() != nil && (a.next == nil || now-a.next.at < finishWithin)
}

// putOff notes the newest signature of the streams that wait. The wait runs from the first.
func (a *audit) putOff(signed signature, now time.Duration) {
	if a.next == nil {
		a.next = &pendingAuth{at: now, payer: &a.quota.allowance}
	}
	if signed.stream.Number >= a.next.stream.Number {
		a.next.signature = signed
		a.next.detach()
	}
}

// turnToNext follows the stream that has waited, once it need wait no more.
func (a *audit) turnToNext(now time.Duration) {
	if next := a.next; next != nil && !a.finishesFirst(now) {
		a.retarget(next.signature, now)
		a.compare(*next)
	}
}

// retarget turns to another stream. All that the old one signed must still be accounted for.
func (a *audit) retarget(to signature, now time.Duration) {
	a.leaveInbox()
	a.target, a.next, a.grant = to, nil, nil
	a.catching.newStream(now)
}

// remind shows the server a signature of its own. If it has come back with an old or empty disk,
// that is how it finds out.
func (a *audit) remind(signed *signature, now time.Duration) {
	if a.present() && !a.waived() {
		a.showSigned(signed, now)
	}
}

// showSigned shows nothing for the zero signature, which is the target of an audit that follows no stream yet.
func (a *audit) showSigned(signed *signature, now time.Duration) {
	if now >= a.remindAt && *signed != (signature{}) {
		a.remindAt = now + feedAskEvery
		a.w.send(a.server, &frame.Reminder{Roster: a.w.charter().Roster(a.shard.id).Number, Authenticator: signed.authenticator()})
	}
}

// compare sees to it that a pending authenticator meets the log, now or when the audit has come that far.
func (a *audit) compare(c pendingAuth) {
	a.exposeConflict(&c, a.strays.at(c.stream, c.Position))
	a.compareInherited(&c)
	if a.onItsWayTo(c.stream, c.Position) {
		if conflict := a.inbox.add(c); conflict != nil && !a.provingFork() {
			a.proveFork(&evidence.Fork{A: c.trail(), B: conflict.trail()})
		}
		a.w.intake.arrivals = append(a.w.intake.arrivals, arrival{a, c.Position})
		a.wake()
	} else if !a.settle(&c) {
		a.offerStray(&c)
	}
}

// settle compares a pending authenticator with the verified log, and reports whether it could: the verified log had its
// position, and its payer had some allowance left if that was needed.
func (a *audit) settle(c *pendingAuth) bool {
	a.extendEnded(&c.signature)
	r, now := a.verified.covering(c.stream, c.Position), a.w.World.Now()
	if r == nil || !a.verified.atHand(r, c.Position) && !c.payer.has(0, now) {
		return false
	}
	hash, cost, ok := a.verified.hashAt(r, c.Position)
	switch c.payer.spend(cost, now); {
	case ok && hash == c.Hash:
		a.deliver(c)
	case !a.provingFork():
		if trail, ok := a.verified.trail(r, c.Position); ok {
			a.proveFork(&evidence.Fork{A: c.trail(), B: trail})
		}
	}
	return true
}

// provingFork reports whether a fork has just been handed in. One is enough, and a parcel can hold thousands.
func (a *audit) provingFork() bool { return a.w.World.Now() < a.forkAt }

func (a *audit) proveFork(fork *evidence.Fork) {
	a.forkAt = a.w.World.Now() + accuseEvery
	a.w.Disputes.Accuse(fork)
}

// extendEnded verifies the end of a stream that was replayed, but not signed before the next began.
func (a *audit) extendEnded(signed *signature) {
	for _, r := range a.verified.runs {
		if r.last.stream != signed.stream || signed.Position <= r.last.Position {
			continue
		}
		if n := signed.Position - r.last.Position; n <= uint64(len(r.unsigned)) && r.unsigned[n-1].Hash == signed.Hash {
			a.verified.extendEnded(r, r.unsigned[:n], *signed)
			r.unsigned = r.unsigned[n:]
		}
	}
}

func (a *audit) wake() {
	if a.ready = true; !a.listed {
		a.listed, a.quota.ready = true, append(a.quota.ready, a)
	}
}

// advance replays as much of the feed as it can, up to about budget inputs, verifies the pending authenticators
// that the replay reaches, and returns the work spent.
func (a *audit) advance(budget int) (spent int) {
	a.ready = false
	before := a.replay.head.Position
	for a.verify(); (a.replay.mayStep() || a.replay.mayStepOn()) && a.level(); a.verify() {
		if spent >= budget {
			a.wake()
			break
		}
		cost, ok := a.stepFeed()
		if spent += cost; !ok {
			break
		}
	}
	a.catching.noteTry(!a.ready && a.replay.head.Position == before && a.inbox.first() != nil, a.w.World.Now())
	if a.replay.head.Position > before && a.resident() {
		a.noteCommit()
		if third := a.third(); third != nil {
			third.tryGrant()
			if !third.replay.feed.empty() { // it may point to this stream's new messages
				third.wake()
			}
		}
	}
	return max(spent, 1)
}

// verify compares the pending authenticators that the replay has reached.
func (a *audit) verify() {
	for a.level() && a.inbox.first() != nil {
		c, verified := a.inbox.first(), a.verified.tip().last.Position
		switch {
		case c.Position <= verified:
			a.noteCurrent(c.at)
			if passed := a.inbox.pop(); !a.settle(&passed) && a.resident() {
				a.keep(&passed) // it was skipped
			}
		case !a.replay.reached(c.Position):
			return
		case !a.replay.agrees(c.Head):
			a.replay.becomeContradicted()
			return
		default:
			found := a.inbox.pop()
			a.markVerified(found.signature)
			a.deliver(&found)
		}
	}
}

// markVerified moves the replay's links, up to a signature that agrees with them, into the verified log.
func (a *audit) markVerified(to signature) {
	now := a.w.World.Now()
	a.verified.extend(a.replay.unverifiedThrough(to.Position), to, now)
	a.noteCurrent(now)
	a.replay.noteSigned(to.Position)
	a.w.journal.note(a) // it has yet to be compared with the other witness
	if to.Position >= a.replay.editionAt {
		a.version = a.replay.replica.Edition().Version
	}
	if checkpoint, passed := a.replay.verifiedThrough(to.Position, now); passed {
		a.certifier.newest = checkpointOf{to.stream, checkpoint}
	}
	a.catching.progressed(now)
}

// deliver hands the server a verified message, unless it is late.
func (a *audit) deliver(c *pendingAuth) {
	if c.message == nil || !a.current(c.stream) || c.Position <= a.replay.delivered {
		return
	}
	a.replay.delivered = c.Position
	kind := c.message.Input.Message.Type
	// One that was decoded under an earlier roster has no effect, and must not spend the waiver.
	if roster := a.w.charter().Roster(a.shard.id); kind.Joins() && a.waived() && c.message.Input.Message.Roster == roster.Number {
		a.waiver, a.verified.changed = roster.Waiver(), true
		a.save()
	}
	if kind == replica.JoinGrant {
		a.grant = c.message
		a.awaitThird()
		a.tryGrant()
		return
	}
	a.w.journal.note(a)
	a.w.Deliver(a.shard.id, c.message)
}

// A join grant names the third seat's stream that its issuer hears, and comes with the last entry
// that the issuer has verified there. It counts only once this witness's own replay has passed through
// that entry. Otherwise a rogue could start a newcomer on a side branch of the same stream.

// awaitThird has the entry that comes with the grant compared.
func (a *audit) awaitThird() {
	if signed, third := a.grant.third, a.third(); signed != nil && third != nil && third == a.w.find(signed.Stream.Server, signed.Stream.Shard) {
		third.compare(pendingAuth{signature: signatureOf(signed), at: a.w.World.Now(), bringer: a.server})
	}
}

// tryGrant delivers the grant that waits, if it may count now or can never count.
func (a *audit) tryGrant() {
	if a.grant == nil || !a.present() {
		return
	}
	m, third, v := a.grant.Input.Message, a.third(), a.own().View()
	unpaired := !v.Waiting || m.Third == (chain.StreamID{}) || v.Peers[third.seat].Condemned || v.Farewell == a.seat && m.Joined
	grant := a.grant
	if !unpaired {
		if signed := grant.third; signed == nil || signed.Stream.ID() != m.Third || !third.passesThrough(signed) {
			return
		}
		a.w.journal.note(third)
	}
	a.grant = nil
	a.w.journal.note(a)
	a.w.Deliver(a.shard.id, grant)
}

func (a *audit) passesThrough(signed *chain.Authenticator) bool {
	r := a.verified.covering(signed.Stream, signed.Position)
	if r == nil {
		return false
	}
	hash, _, ok := a.verified.hashAt(r, signed.Position)
	return ok && hash == signed.Hash()
}

// stop frees all that waits, and the replay. The verified log and the strays stay.
func (a *audit) stop() {
	a.leaveInbox()
	a.leaveTip()
	a.replay.becomeAbsent()
	a.next, a.grant, a.catching.queued = nil, nil, false
	a.setRequest(idle)
}

// leaveTip is called before the replay is given up. What it had beyond the tip is no longer known to be true.
func (a *audit) leaveTip() {
	if tip := a.verified.tip(); tip != nil {
		a.forgetUnverified(tip)
	}
}

// forgetUnverified gives up all that a feed has said of what follows a run. It must be called before the
// run grows by anything but that feed, or the new entries would pass for committed.
func (a *audit) forgetUnverified(r *run) {
	r.committed, r.unsigned = min(r.committed, r.last.Position), nil
	a.commits.capAt(r)
}

func (a *audit) tick(now time.Duration, certificates *certificateBatch) {
	if a.over() {
		a.inbox.clear()
		a.stop()
		a.strays.drop(func(*stray) bool { return true })
		a.timeTracing(now)
		a.verified.flush() // or it would keep the journal for ever
		return
	}
	a.turnToNext(now)
	a.tryGrant()
	a.accuse(now)
	a.catchUp(now)
	a.certify(certificates)
	a.askForTrail(now)
	if now < a.choresAt {
		return
	}
	a.choresAt = now + choresEvery
	if a.resident() {
		a.keepInbox() // those for which their bringer's share had no room
	}
	a.inbox.expire(now-messageLife, now-a.catching.messageLife(now))
	a.settleStrays(now)
	a.timeTracing(now)
	if a.target.detach(); a.verified.tip() != nil {
		a.verified.tip().last.detach()
	}
	a.release(certificates)
	a.dropInherited()
	a.expireOverflow()
	if a.noteWitnesses(); a.verified.changed || a.overflow.changed || now >= a.saveAt {
		a.save()
	}
	a.verified.trim(now)
	if !a.present() && a.replay.state != absent && !a.mayReturn(now) {
		a.stop()
	}
}

// uncheckedSince returns since when the oldest unchecked part of the log has been waiting.
func (a *audit) uncheckedSince(now time.Duration) time.Duration {
	since := now
	if c := a.inbox.first(); c != nil {
		since = c.at
	}
	if len(a.replay.links) > 0 && now-a.heardAt < outputLife {
		since = min(since, a.replay.aheadSince)
	}
	for i, r := range a.verified.runs {
		if r.origin == skipped && i > 0 {
			since = min(since, r.loggedAt(a.verified.runs[i-1].last.Position))
		}
	}
	return since
}
