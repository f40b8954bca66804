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
// side, a mismatch), the remedy is the same: challenge for the full form, which
// needs nothing else, and carry on from its end.

// stuckFor is how long an authenticator may wait for its feed, and for the third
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
	if t.fetching || now < t.fetchAt {
		return
	}
	from := max(t.confirmed.position, t.floor)
	switch {
	case len(t.disputed) > 0:
		t.fetch(&t.disputed[0], from, nil)
	case t.refused != 0 && t.confirmed.position >= t.refused:
		t.fetch(&t.confirmed, t.refused-1, nil)
	case len(t.claims) > 0 && (t.replica == nil || now-t.claims[0].at > stuckFor):
		if !t.dirty { // or the feed may yet do; either way, old claims wait their turn
			t.fetch(&t.claims[len(t.claims)-1], from, nil)
		}
	case len(t.old) > 0 && t.old[0].shown:
		t.fetch(&t.confirmed, t.old[0].position, nil)
	case len(t.old) > 0:
		t.fetch(&t.old[0], t.old[0].position-1, nil)
	case len(t.owed) > 0:
		t.plead()
	}
}

func (t *track) fetch(target *claim, from uint64, owed *evidence.Receipt) {
	t.fetching = t.fetching || owed == nil
	demand := &evidence.AuditDemand{Target: target.authenticator(), From: min(from, target.position-1), Owed: owed}
	ch := &evidence.Challenge{Accused: t.stream.Server, Shard: t.stream.Shard, Audit: demand}
	t.w.Docket.Ask(ch, func(answer *evidence.Answer, outcome evidence.Outcome) {
		if owed == nil {
			t.fetching = false
		} else if i := slices.IndexFunc(t.owed, func(o owedReply) bool { return o.receipt == owed }); i >= 0 {
			t.owed[i].asked = false
		}
		if answer != nil {
			before := t.progress()
			t.answered(demand, answer, outcome.Replay)
			if t.progress() == before {
				t.fetchAt = t.w.World.Now() + stuckFor // whatever the reason, do not spin
			}
			t.pursue(t.w.World.Now())
		}
	})
	// A server could hold the audit back for ever by answering each challenge just in
	// time. Once far behind, the witness waits less, and such a server is suspected.
	if now := t.w.World.Now(); now-t.uncheckedSince(now) > 4*t.w.Docket.patience {
		t.w.Docket.hurry(ch)
	}
}

func (t *track) progress() [4]uint64 {
	p := [4]uint64{t.confirmed.position, t.floor, uint64(len(t.claims) + len(t.disputed) + len(t.old) + len(t.owed))}
	if len(t.old) > 0 {
		p[3] = t.old[0].position
	}
	return p
}

// answered acts on an answer that settled the track's challenge.
func (t *track) answered(demand *evidence.AuditDemand, answer *evidence.Answer, replay *evidence.Replay) {
	if replay != nil {
		t.examine(replay)
	}
	if len(answer.Releases) == 2 {
		t.floor = max(t.floor, min(answer.Releases[0].Position, answer.Releases[1].Position))
		for _, list := range [...]*[]claim{&t.claims, &t.disputed, &t.old} {
			*list = slices.Delete(*list, 0, findClaim(*list, t.floor+1))
		}
		t.owed = slices.DeleteFunc(t.owed, func(o owedReply) bool { return o.target.position <= t.floor })
		t.refused = 0
	}
	if answer.Loss != nil {
		t.admitLoss(answer.Loss.Kept)
	}
	if answer.BorneOut != nil {
		t.borneOut(demand.Owed)
	}
}

// examine acts on a full form that replayed cleanly.
func (t *track) examine(replay *evidence.Replay) {
	w, s, now, audited := t.w, replay.Segment, t.w.World.Now(), t.confirmed.position
	if t.forks(replay) {
		return
	}
	t.regain(s.End.Position)
	for _, list := range [...]*[]claim{&t.claims, &t.disputed, &t.old} {
		*list = slices.Delete(*list, findClaim(*list, s.First()), findClaim(*list, s.End.Position+1))
	}
	t.owed = slices.DeleteFunc(t.owed, func(o owedReply) bool { _, shown := replay.Hash(o.target.position); return shown })

	end := s.End // a copy, so that the track does not keep the segment alive
	hash, replayed := t.hashAt(end.Position)
	if end.Position > t.confirmed.position && (!replayed || hash != end.Hash()) {
		t.adopt(replay)
	}
	// If the segment is behind what is in memory, this leads to the next one, and so
	// on until the segments are seen to join the chain that was audited.
	onward := claimOf(&end, nil, now)
	onward.shown = true
	t.compare(onward)
	t.compareReached()

	// What was audited before names no sender that was not compared then. Comparing
	// those again would fetch the senders' old segments, and theirs these, without end.
	senders := replay.Senders
	for i, entry := range s.Entries {
		if replica.KindOf(entry) == replica.KindReceive {
			if s.First()+uint64(i) > audited {
				w.Compare(new(senders[0]))
			}
			senders = senders[1:]
		}
	}
	if handover := s.Full.Handover; handover != nil {
		if parent := w.byName[handover.Stream]; parent != nil {
			parent.regain(handover.Position)
		}
		t.parent = handover
		t.founded()
	}
	if t.shard != nil {
		w.wake(t)
		t.wakeNeighbours()
	}
}

// forks exposes the server if the segment is at odds with any authenticator held.
func (t *track) forks(replay *evidence.Replay) bool {
	held := slices.Concat(t.claims[:findClaim(t.claims, replay.Segment.End.Position+1)], t.disputed, t.old, []claim{t.confirmed})
	for _, o := range t.owed {
		held = append(held, o.target)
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
	t.printed = max(t.printed, replay.Opened)
	for _, entry := range s.Entries {
		if t.shard != nil && replica.KindOf(entry) == replica.KindMessage && t.head.Position >= replay.Opened {
			m, _ := replica.ParseMessage(slices.Clone(entry))
			t.remember(t.head, m)
		}
		t.push(entry)
	}
	t.replica, t.refused = nil, 0
	if t.shard != nil {
		t.replica = replay.Replica
		t.pushOutputs(replay.Due)
		if !slices.Contains(t.shard.live[t.gate.Seat], t) {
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
