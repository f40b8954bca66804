package witness

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
)

// Whatever stops the compact audit (a gap in the feed, a pointer to a message
// that this witness never saw, a root that it never had, a restart on either
// side, a mismatch), the last remedy is the same: challenge for the full form, which
// needs nothing else, and carry on from its end. spelling.go and stamp.go have cheaper ones.

// stuckFor is longer than an authenticator should wait for its feed, and for the third
// replica's feed that this points into, which is sent lazily.
const stuckFor = time.Second

// pursue asks the server for whatever the track is waiting on.
func (t *track) pursue(now time.Duration) {
	if len(t.claims)+len(t.disputed)+len(t.old)+len(t.owed) == 0 && t.refused == 0 {
		return
	}
	t.accuse(now)
	if t.lost {
		t.excuse()
	}
	if t.askToSpell(now); now < t.fetchAt {
		return
	}
	if t.plead(); t.fetching {
		return
	}
	from := max(t.confirmed.position, t.horizon)
	switch {
	case len(t.disputed) > 0:
		t.fetch(&t.disputed[0], from)
	case t.refused != 0 && t.confirmed.position >= t.refused:
		t.fetch(&t.confirmed, t.refused-1)
	case len(t.claims) > 0 && t.awaitsReturn(now):
		t.spellSince = now
	case len(t.claims) > 0 && t.beyondSpelling(now):
		if !t.dirty && (t.atEnd || !t.retraces(t.claims[len(t.claims)-1].position, from, now)) && !t.awaitsNext(now) { // or the feed may yet do; either way, old claims wait their turn
			// A server that stalls leaves hundreds of tracks stuck at once, and its feed
			// frees them all. Full forms for those would stall the next server.
			last := t.claims[len(t.claims)-1].position
			t.w.Docket.WithdrawIf(t.fetch(&t.claims[len(t.claims)-1], from), func() bool { return t.confirmed.position >= last })
		}
	case len(t.old) > 0:
		t.fetchOld(now)
	}
}

// awaitsReturn reports whether to leave a silent server be. A send challenge, which is soon
// made if its shards are busy, has it suspected just as well. Audit challenges would each
// cost a segment on its return, for all who had taken them up, though its feed may do by then.
// One that has answered anything meanwhile is not silent, whatever its pings say.
func (t *track) awaitsReturn(now time.Duration) bool {
	if t.shard == nil || t.w.Reachable(t.stream.Server) {
		return false
	}
	d, since := t.w.Docket, t.claims[0].at
	return now-since < d.Patience() || d.SilentSince(t.stream.Server, since)
}

// awaitsNext reports whether to let the server's next incarnation be audited first. Its
// first segment holds the end of this stream too (see endsIn).
func (t *track) awaitsNext(now time.Duration) bool {
	if t.shard == nil || t.replica != nil || t.lost || now-t.claims[0].at > 2*t.w.Docket.Patience() {
		return false
	}
	next := t.stream
	next.Incarnation = t.w.Running(next.Server)
	_, seated := t.w.Checker.Charter().SeatOf(next.Shard, next.Server)
	u := t.w.byName[next]
	return seated && next != t.stream && t.w.Reachable(next.Server) && (u == nil || u.confirmed.position == 0)
}

// fetchOld pursues an authenticator from before what is in memory. Anyone can bring
// those by the thousand, so they go slowly unless something rests on them.
func (t *track) fetchOld(now time.Duration) {
	i := slices.IndexFunc(t.old, func(c claim) bool { return c.weighty() })
	if i < 0 && now < t.oldAt {
		return
	} else if i < 0 {
		i, t.oldAt = 0, now+stuckFor
	}
	target, from := &t.old[i], t.old[i].position-1
	if target.shown {
		target, from = &t.confirmed, target.position
	}
	if !t.retraces(target.position, from, now) {
		t.fetch(target, from)
	}
}

func (t *track) fetch(target *claim, from uint64) *evidence.Challenge {
	t.fetching = true
	return t.ask(target, from, nil, func(*evidence.Replay) { t.fetching = false })
}

// ask challenges the server. It acts on the answer, and passes done its segment, if any.
func (t *track) ask(target *claim, from uint64, owed *evidence.Receipt, done func(*evidence.Replay)) *evidence.Challenge {
	demand := &evidence.AuditDemand{Target: target.authenticator(), From: min(from, target.position-1), Owed: owed}
	ch := &evidence.Challenge{Accused: t.stream.Server, Shard: t.stream.Shard, Audit: demand}
	t.w.Docket.Ask(ch, func(answer *evidence.Answer, outcome evidence.Outcome) {
		if answer == nil {
			done(nil)
			return
		}
		before := t.progress()
		t.answered(demand, answer, outcome.Replay)
		if done(outcome.Replay); t.progress() == before {
			t.fetchAt = t.w.World.Now() + stuckFor // whatever the reason, do not spin
		}
		t.pursue(t.w.World.Now())
	})
	return ch
}

func (t *track) progress() [4]uint64 {
	p := [4]uint64{t.confirmed.position, t.horizon, uint64(len(t.claims) + len(t.disputed) + len(t.old) + len(t.owed))}
	for _, c := range t.old {
		p[3] += c.position
	}
	return p
}

// answered acts on an answer that settled the track's challenge.
func (t *track) answered(demand *evidence.AuditDemand, answer *evidence.Answer, replay *evidence.Replay) {
	if replay != nil {
		entries := replay.Segment.Entries
		t.atEnd = replica.KindOf(entries[len(entries)-1]) != replica.KindCheckpoint
		t.examine(replay, true)
	}
	if len(answer.Releases) == 2 {
		t.noteReleases(answer.Releases)
		// Two rogue firms could release what is yet to be logged, and no message would be heeded again.
		signed := max(demand.Target.Position, t.confirmed.position)
		if n := len(t.claims); n > 0 {
			signed = max(signed, t.claims[n-1].position)
		}
		t.horizon = max(t.horizon, min(answer.Releases[0].Position, answer.Releases[1].Position, signed))
		for _, list := range [...]*[]claim{&t.claims, &t.disputed, &t.old} {
			*list = slices.Delete(*list, 0, findClaim(*list, t.horizon+1))
		}
		t.owed = slices.DeleteFunc(t.owed, func(o owedReply) bool { return o.target.position <= t.horizon })
		t.refused = 0
	}
	if answer.Loss != nil {
		t.admitLoss(answer.Loss.Kept)
	}
	if answer.BorneOut != nil {
		t.borneOut(demand.Owed)
	}
}

// examine acts on a full form that replayed cleanly, or on a segment that is stamped as clean. Its
// first checkpoint is only the server's word, so it clears nothing until it joins the audited chain.
func (t *track) examine(replay *evidence.Replay, firstHand bool) {
	s, audited := replay.Segment, t.confirmed.position
	if t.forks(replay) {
		return
	}
	opens := audited == 0 && replay.Opened != 0
	joined := opens || s.First() <= max(audited, t.horizon)
	if t.linkBack(replay, joined); !joined {
		return
	}
	t.regain(s.End.Position)

	// The segment's end stands for every claim that the segment agrees with. If it is
	// behind what is in memory, it leads to the next segment, and so on until they
	// are seen to meet the audited chain.
	end := claimOf(new(s.End), nil, t.w.World.Now())
	end.shown = true
	for _, list := range [...]*[]claim{&t.claims, &t.disputed, &t.old} {
		from, to := findClaim(*list, s.First()), findClaim(*list, end.position+1)
		for _, c := range (*list)[from:to] {
			end.carry(c)
		}
		*list = slices.Delete(*list, from, to)
	}
	if end.position < audited {
		t.noteOffshoots(replay, end.riders)
	}
	if hash, replayed := t.hashAt(end.position); end.position > audited && (!replayed || hash != end.hash) {
		if !opens {
			t.noteSkip(s)
		}
		t.adopt(replay)
		t.pieces[t.index(s.First())].unstampable = !firstHand
	}
	t.compare(end)
	t.compareReached()
	if end.position > audited {
		t.owed = slices.DeleteFunc(t.owed, func(o owedReply) bool {
			_, shown := replay.Hash(o.receipt.Authenticator.Position)
			return shown && o.receipt.Authenticator.Stream == t.stream
		})
	}
	t.learnFrom(replay, audited, opens, firstHand)
	t.acknowledge()
}

// learnFrom follows up what a joined segment says of other streams.
func (t *track) learnFrom(replay *evidence.Replay, audited uint64, opens, firstHand bool) {
	w, s := t.w, replay.Segment
	// What was audited before names no sender that was not compared then. Comparing
	// those again would fetch the senders' old segments, and theirs these, without end.
	senders := replay.Senders
	if opens { // what comes before is compared as part of the stream that this continues
		audited = replay.Opened
	}
	if w.Docket.Shunned(w.Signer.Member) { // it is sent no feed, so each fellow's segment would have it fetch the other's
		senders = nil
	}
	for i, entry := range s.Entries {
		if replica.KindOf(entry) == replica.KindReceive && len(senders) > 0 { // whoever stamped a segment compared its senders
			if s.First()+uint64(i) > audited {
				w.Compare(new(senders[0]))
			}
			senders = senders[1:]
		}
	}
	if handover := replay.Handover; handover != nil && opens {
		if parent := w.known(handover.Stream); parent != nil {
			parent.regain(handover.Position)
			parent.endsIn(replay, firstHand)
		}
		t.parent = handover
		t.founded()
	}
	if t.shard != nil {
		w.wake(t)
		t.wakeNeighbours()
	}
}

// endsIn audits the stream's end from the segment in which another continues it. After a
// restart of both sides that saves fetching and replaying the same entries again.
func (t *track) endsIn(child *evidence.Replay, firstHand bool) {
	s, n := child.Segment, child.Opened-child.Segment.First()
	if t.replica != nil || len(t.feed) > 0 || t.refused != 0 || t.confirmed.position < s.First() || t.confirmed.position >= child.Handover.Position {
		return
	}
	end := &evidence.Segment{Prev: s.Prev, Entries: s.Entries[:n], End: *child.Handover}
	if slices.ContainsFunc(end.Entries, func(entry []byte) bool { return replica.KindOf(entry) == replica.KindOpen }) {
		return // no honest segment has two openings
	}
	t.examine(&evidence.Replay{Segment: end, Links: child.Links[:n], Senders: child.Senders}, firstHand)
}

// forks exposes the server if the segment is at odds with any authenticator held.
func (t *track) forks(replay *evidence.Replay) bool {
	held := slices.Concat(t.claims[:findClaim(t.claims, replay.Segment.End.Position+1)], t.disputed, t.old, []claim{t.confirmed})
	for _, o := range t.owed {
		if held = append(held, o.target); o.receipt.Authenticator.Stream == t.stream {
			held = append(held, claimOf(&o.receipt.Authenticator, nil, 0))
		}
	}
	for i := range held {
		if hash, shown := replay.Hash(held[i].position); shown && hash != held[i].hash {
			t.w.Docket.Accuse(replay.Contradicts(new(held[i].authenticator())))
			return true
		}
	}
	return false
}

// adopt replaces the unconfirmed part of the chain by a segment.
func (t *track) adopt(replay *evidence.Replay) {
	s := replay.Segment
	t.restartAt(chain.Head{Position: s.First() - 1, Hash: s.Prev})
	t.outputs.dropFrom(s.First())
	t.dropPrintsFrom(s.First())
	// Entries before the opening are another stream's, and are audited as such.
	t.printed, t.opened = max(t.printed, replay.Opened), max(t.opened, replay.Opened)
	// No feed points into a segment that was stamped and closed.
	recent := replay.Replica != nil || replica.KindOf(s.Entries[len(s.Entries)-1]) != replica.KindCheckpoint
	for i, entry := range s.Entries {
		if t.shard != nil && recent && replica.KindOf(entry) == replica.KindMessage && t.head.Position >= replay.Opened {
			m, _ := replica.ParseMessage(slices.Clone(entry))
			t.remember(t.head, m)
		}
		if t.shard != nil && replay.Replica != nil && replica.KindOf(entry) == replica.KindRequests {
			in, _ := replica.ParseInput(entry) // it has been replayed
			t.keys.Note(in)
		}
		t.push(entry, replay.Links[i].Digest)
	}
	t.replica, t.refused, t.stepped = nil, 0, s.End.Position
	if t.shard != nil && replay.Replica != nil {
		t.replica, t.adoptedAt = replay.Replica, t.w.World.Now()
		t.reachRoot(replay.Advances)
		t.pushOutputs(replay.Due)
		if !slices.Contains(t.shard.live[t.seat], t) {
			t.enliven()
		}
	}
	// What was disputed is beyond the segment, and must be replayed to again.
	disputed := t.disputed
	t.disputed = nil
	for _, c := range disputed {
		if c.position > t.head.Position {
			t.file(&t.claims, c)
		} else {
			t.compare(c)
		}
	}
}
