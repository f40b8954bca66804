package witness

import (
	"cmp"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/wire"
)

// A witness certifies each checkpoint as soon as it has verified it, so that the other can start
// there. Later it releases it, and the server may drop what precedes it once two firms have.

// A checkpointOf is a checkpoint of a stream. The zero value is none.
type checkpointOf struct {
	stream chain.Stream
	chain.Head
}

func (c *checkpointOf) append(b []byte) []byte {
	return append(wire.AppendUint(c.stream.Append(b), c.Position), c.Hash[:]...)
}

func (c *checkpointOf) read(r *wire.Reader) {
	c.stream.Read(r)
	c.Position, c.Hash = r.Uint(), r.Hash()
}

// releases reports whether a release of the checkpoint covers a position.
func (c *checkpointOf) releases(stream chain.Stream, position uint64) bool {
	return (&evidence.Certificate{Stream: c.stream, Checkpoint: c.Head, Release: true}).Releases(stream, position)
}

// A certifier follows an audit's checkpoints from verified to certified to released.
type certifier struct {
	newest    checkpointOf // that is verified
	certified checkpointOf
	aging     []agingCheckpoint // oldest first
	released  checkpointOf
	// spent is the release from which the verified log is kept, and cooling takes its place at cooledAt: see noteSpent.
	spent, cooling checkpointOf
	cooledAt       time.Duration
	// lateUntil is until when clients may come back for what was confirmed only just before its release.
	lateUntil time.Duration
	// keptSince is since when the verified log has been kept beyond a release, for the other witness; or 0.
	keptSince time.Duration
	// thirdMetAt is when the other witness was last in reach, or else when the audit began or was loaded.
	thirdMetAt time.Duration
	// postponedUntil is until when clients may come back with receipts that this witness has put off.
	postponedUntil time.Duration
	// unconfirmedSince is since when receipts in what is released have had to wait for their confirmation, or 0.
	// Their clients have until collectedBy to come back for it.
	unconfirmedSince, collectedBy time.Duration
}

// An agingCheckpoint waits to be released. Its time is on this witness's own clock of presence.
type agingCheckpoint struct {
	checkpointOf
	at time.Duration
}

// presence is a clock that runs only while this server is running and in touch with others. One
// that was paused or cut off must not at once release the history that clients have kept receipts for.
type presence struct{ now, lastTick time.Duration }

func (p *presence) tick(now time.Duration, inTouch bool) {
	if inTouch {
		p.now += min(now-p.lastTick, maxTickGap)
	}
	p.lastTick = now
}

func (w *Witness) inTouch() bool {
	return !slices.ContainsFunc(w.audits, (*audit).present) ||
		slices.ContainsFunc(w.audits, func(a *audit) bool { return a.present() && w.Reachable(a.server) })
}

// maySign reports whether this witness's word counts for the audited server, and is safe to give.
// Until it has joined, it may be replaying a side branch.
func (a *audit) maySign() bool {
	c, self := a.w.charter(), a.w.Signer.Member
	independent := c.Member(self).Firm != c.Member(a.server).Firm && c.MayRelease(a.shard.id, self)
	return independent && (!a.waitsToJoin() || a.signsWhileWaiting())
}

func (a *audit) waitsToJoin() bool { return a.present() && a.own().View().Waiting }

// signsWhileWaiting reports whether a witness that cannot join, as the third replica has been away for grace, may sign all the same.
// That replica can resume only at a checkpoint which this witness has certified, so the server must keep all its log since the last.
//
// The witness must have joined before it restarted, and have replayed every entry since. It is then on the branch that it
// would be following had it never restarted. One that is new, or has skipped, may have been set down on any branch.
// So may one that is on an old disk and does not know it, which is why it drops none of its verified log: see dropReleased.
func (a *audit) signsWhileWaiting() bool {
	if a.w.presence.now-a.certifier.thirdMetAt <= a.w.charter().Limits().Grace {
		return false
	}
	own, runs := a.own(), a.verified.runs
	hadJoined := own.End().Index > 0 && !own.View().Lost && !own.AwaitsEnactment()
	return hadJoined && len(runs) > 0 && !slices.ContainsFunc(runs[1:], func(r *run) bool { return r.origin != joined })
}

func (a *audit) certify(batch *certificateBatch) {
	c := &a.certifier
	if c.certified == c.newest || !a.resident() || !a.maySign() {
		return
	}
	c.certified, a.verified.changed = c.newest, true
	a.save() // whoever skips to the checkpoint counts on this verified log to cover what it skips
	batch.add(evidence.NewCertificate(a.w.Signer, c.newest.stream, c.newest.Head, false))
}

// release releases what was verified long enough ago: retention for a resident witness, and grace
// for an outside one that stands in. It then drops that much of the verified log.
func (a *audit) release(batch *certificateBatch) {
	c, now, limits := &a.certifier, a.w.presence.now, a.w.charter().Limits()
	if !a.maySign() {
		c.collectedBy = now + postponedReturn // it may confirm much as soon as it has joined
		return
	}
	last := agingCheckpoint{c.released, now - limits.Retention}
	if n := len(c.aging); n > 0 {
		last = c.aging[n-1]
	}
	if c.newest != last.checkpointOf && a.shard.id.HadTurn(limits.Retention/releaseSteps, last.at, now) {
		c.aging = append(c.aging, agingCheckpoint{c.newest, now})
	}
	wait, before := limits.Retention, c.released
	if !a.resident() {
		wait = limits.Grace
	} else if now < c.postponedUntil {
		wait += postponedReturn
	}
	for len(c.aging) > 0 && now-c.aging[0].at >= wait && !a.awaitsSkipped(&c.aging[0]) {
		c.released, c.aging = c.aging[0].checkpointOf, c.aging[1:]
	}
	if c.released != before {
		a.verified.changed = true
		batch.add(a.newRelease())
	}
	a.dropReleased()
}

// awaitPostponed delays the release for receipts that were shown in time and put off. Their clients bring them back a slice at a time.
func (a *audit) awaitPostponed() { a.certifier.postponedUntil = a.w.presence.now + postponedReturn }

func (a *audit) newRelease() evidence.Certificate {
	return evidence.NewCertificate(a.w.Signer, a.certifier.released.stream, a.certifier.released.Head, true)
}

// appendRelease appends the audit's release if it covers a signature, and the list has room and lacks it.
func (a *audit) appendRelease(list []evidence.Certificate, signed *chain.Authenticator) []evidence.Certificate {
	released := &a.certifier.released
	if !released.releases(signed.Stream, signed.Position) || len(list) == frame.MaxCertificates || slices.ContainsFunc(list, func(c evidence.Certificate) bool { return c.Stream == released.stream }) {
		return list
	}
	return append(list, a.newRelease())
}

// awaitsSkipped reports whether some history before a checkpoint has yet to be replayed. A resident witness
// gives that up after grace, as the other has verified it. Or else a server that never showed it could make
// the verified log grow for ever.
func (a *audit) awaitsSkipped(c *agingCheckpoint) bool {
	if limits := a.w.charter().Limits(); a.resident() && a.w.presence.now-c.at > limits.Retention+limits.Grace {
		return false
	}
	return slices.ContainsFunc(a.verified.runs, func(r *run) bool { return r.origin == skipped && !r.follows(c.stream, c.Position) })
}

// dropReleased drops the verified log up to a release, once the other witness has no more need of it or has been away for grace.
// A witness that has not joined keeps it all. On an old disk it may have certified a side branch, which the other will skip to,
// and then nothing else could prove the fork.
func (a *audit) dropReleased() {
	c, now := &a.certifier, a.w.presence.now
	if a.waitsToJoin() {
		c.collectedBy = now + postponedReturn // it may confirm much as soon as it has joined
		return
	}
	a.noteSpent()
	r := a.verified.covering(c.spent.stream, c.spent.Position)
	if r == nil || r == a.verified.runs[0] && r.first == c.spent.Position {
		return
	}
	a.noteUnconfirmed(r)
	if unmatched := a.unmatchedBy(r, c.spent.Position); len(unmatched) > 0 {
		c.keptSince = cmp.Or(c.keptSince, now)
		if now-c.keptSince <= a.w.charter().Limits().Grace || slices.ContainsFunc(unmatched, a.hasMet) {
			return
		}
		a.shelve(r, c.spent.Position, unmatched)
		a.forgetFormerWitnesses()
	}
	if now >= max(c.collectedBy, postponedReturn) { // a restart forgets who has yet to come back
		c.keptSince = 0
		a.verified.dropBefore(r, c.spent.Position)
	}
}

// noteSpent gives clients several rounds of reports between a confirmation and the loss of the verified log. That goes with
// the release, unless retention is too short for those rounds, or the confirmation has come late. Then it stays behind.
func (a *audit) noteSpent() {
	c, now, retention := &a.certifier, a.w.presence.now, a.w.charter().Limits().Retention
	late := func(next agingCheckpoint) bool {
		return now-next.at > retention-postponedReturn && a.verified.uncommitted(next.stream, next.Position)
	}
	if a.present() && slices.ContainsFunc(c.aging, late) {
		c.lateUntil = now + postponedReturn
	}
	switch {
	case retention >= postponedReturn && now >= c.lateUntil:
		c.spent, c.cooling = c.released, c.released
	case now >= c.cooledAt:
		c.spent, c.cooling, c.cooledAt = c.cooling, c.released, now+postponedReturn
	}
}

// noteUnconfirmed keeps the released part of a run for as long as this witness cannot yet confirm it, as when it waits for
// a peer (agreement.go). Clients keep their receipts for grace, and without the verified log those could only be given up.
func (a *audit) noteUnconfirmed(r *run) {
	c, now := &a.certifier, a.w.presence.now
	if !a.present() || r.committed >= c.spent.Position {
		c.unconfirmedSince = 0
		return
	}
	c.unconfirmedSince = cmp.Or(c.unconfirmedSince, now)
	if now-c.unconfirmedSince <= a.w.charter().Limits().Grace {
		c.collectedBy = now + postponedReturn
	}
}

// askedToRelease answers a server whose releases are overdue. A resident has perhaps missed the end
// of the log, or its release was lost. An outside witness replays all that is retained, and will release
// it after grace, so that no single firm can fill an honest server's disk.
func (w *Witness) askedToRelease(signed *chain.Authenticator) {
	id := signed.Stream.Shard
	a := w.residentAudit(signed.Stream)
	if a == nil && (w.isOutside(id) || w.seatedIn(id)) {
		a = w.auditOf(signed.Stream.Server, id)
	}
	if a == nil || a.over() {
		return
	}
	a.hear(pendingAuth{signature: signatureOf(signed), at: w.World.Now(), payer: &a.quota.allowance})
	switch tip := a.verified.tip(); {
	case !a.resident() || a.present():
	case a.target.stream != signed.Stream && a.target.stream.Number != 0:
		a.showSigned(&a.target, a.w.World.Now()) // it has lost a disk since it left, and must open above that stream
	case tip != nil && !a.level():
		a.showSigned(&tip.last, a.w.World.Now()) // or it may have gone on from an old disk, and must open blank
	}
	if a.certifier.released.Position != 0 {
		w.send(a.server, &frame.Certificates{Certificates: []evidence.Certificate{a.newRelease()}})
	}
}

func (w *Witness) isOutside(id charter.Shard) bool {
	return slices.Contains(w.charter().Outside(id), w.Signer.Member)
}

// A certificateBatch is the certificates of one tick.
type certificateBatch struct{ list []evidence.Certificate }

func (b *certificateBatch) add(c evidence.Certificate) { b.list = append(b.list, c) }

func (b *certificateBatch) send(w *Witness) {
	slices.SortStableFunc(b.list, func(x, y evidence.Certificate) int { return cmp.Compare(x.Stream.Server, y.Stream.Server) })
	for rest := b.list; len(rest) > 0; {
		n := 1
		for n < min(len(rest), frame.MaxCertificates) && rest[n].Stream.Server == rest[0].Stream.Server {
			n++
		}
		w.send(rest[0].Stream.Server, &frame.Certificates{Certificates: rest[:n]})
		rest = rest[n:]
	}
}
