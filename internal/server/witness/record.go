package witness

import (
	"maps"
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/wire"
)

// A sitting is what the members of one epoch have said in it.
type sitting struct {
	epoch   *epoch.Certified
	records [charter.Seats]record
}

// A record is what one process has said in one epoch, as far as a proof may need it. A vouch with no seal stands for none.
type record struct {
	sitting *sitting
	process chain.Process

	highest, latest epoch.SignedVouch    // by index, and by seal
	starts          [2]epoch.SignedVouch // for its last two checkpoints, from which a replay may start
	strays          []*epoch.SignedVouch // for ledgers that are not here
	successors      []successor
	shared          *chain.Seal // that of the last vouch that was passed on
}

type successor struct {
	*epoch.Successor
	by chain.Authenticator
}

func (r *record) note(v *epoch.SignedVouch) {
	if r.highest.By.Seal == nil || v.Point.Index > r.highest.Point.Index {
		r.highest = *v
	}
	if r.latest.By.Seal == nil || v.By.Seal.Number >= r.latest.By.Seal.Number {
		r.latest = *v
	}
	if v.HasResults() && (r.starts[0].By.Seal == nil || v.Checkpoint.Index > r.starts[0].Checkpoint.Index) {
		r.starts = [2]epoch.SignedVouch{*v, r.starts[0]}
	}
}

// noteSuccessor reports whether a successor is news. Of too many, it keeps those with the shortest bases.
func (r *record) noteSuccessor(s *epoch.Successor, by chain.Authenticator) bool {
	isSame := func(o successor) bool { return o.Next.Base == s.Next.Base && (o.Excuse == nil) == (s.Excuse == nil) }
	if slices.ContainsFunc(r.successors, isSame) {
		return false
	}
	if len(r.successors) < keptSuccessors {
		r.successors = append(r.successors, successor{s, by})
		return true
	}
	i := slices.IndexFunc(r.successors, func(o successor) bool { return o.Next.Base.Index > s.Next.Base.Index })
	if i >= 0 {
		r.successors[i] = successor{s, by}
	}
	return i >= 0
}

// vouches returns copies of all that it holds. It may be called on nil.
func (r *record) vouches() (all []*epoch.SignedVouch) {
	if r == nil {
		return nil
	}
	for _, v := range []epoch.SignedVouch{r.highest, r.latest, r.starts[0], r.starts[1]} {
		if v.By.Seal != nil {
			all = append(all, &v)
		}
	}
	return append(all, r.strays...)
}

// recordOf returns that of a statement's maker, or nil if that has no seat in an epoch that is remembered.
func (w *Witness) recordOf(said epoch.Statement, by chain.Authenticator) *record {
	shard, number := said.Within()
	for _, s := range slices.Backward(w.shards[shard]) {
		if seat := slices.Index(s.epoch.Seats[:], by.Seal.Process); s.epoch.Number == number && seat >= 0 {
			return &s.records[seat]
		}
	}
	return nil
}

// Enter takes a shard's newest certified epoch. The members of the one that has ended show each other what the third has said last.
func (w *Witness) Enter(e *epoch.Certified) {
	sittings := w.shards[e.Shard]
	if n := len(sittings); n > 0 && sittings[n-1].epoch == w.epochs[e.Shard] {
		for seat := range sittings[n-1].records {
			r := &sittings[n-1].records[seat]
			w.shareVouches(r)
			w.checkRecord(r)
		}
	}
	if w.epochs[e.Shard] = e; !e.Seats.Has(w.cfg.Self.Server) {
		return
	}
	s := &sitting{epoch: e}
	for seat, process := range e.Seats {
		s.records[seat] = record{sitting: s, process: process}
	}
	if slices.Contains(e.Seats[:], w.cfg.Self) {
		w.keepEpoch(e)
	}
	w.recall(&s.records[0])
	if n := len(sittings); n == 0 || sittings[n-1].epoch.Number+1 < e.Number || !slices.Contains(sittings[n-1].epoch.Seats[:], w.cfg.Self) {
		w.showSetAside(e)
	}
	w.shards[e.Shard] = append(sittings[max(0, len(sittings)+1-keptEpochs):], s)
}

// recall finds the leader's last vouch in the log. A follower that has restarted may hold one side of a fork, and have shown it to nobody.
func (w *Witness) recall(leader *record) {
	e := leader.sitting.epoch
	c := w.cfg.Store.Copy(e.Shard)
	if v := w.lastLed(c, leader, max(e.Base.Index, c.Final().Index, 1)-1); v != nil {
		leader.note(v)
	}
}

// showSetAside has a process that takes a seat afresh show its peers what leaders have signed for entries that it has had to set aside.
// Those may be one side of a fork, which it could not show at the time.
func (w *Witness) showSetAside(e *epoch.Certified) {
	for entry, note := range w.cfg.Store.Copy(e.Shard).LastAside {
		for _, v := range w.cfg.Logged(note.Heard, e.Shard, entry) {
			w.show(e, frame.Sighting{Said: &v.Vouch, By: v.By})
		}
	}
}

// Settled takes a genuine receipt, which is all that a follower sees of the other's vouches.
func (w *Witness) Settled(vouches *epoch.Vouches) {
	for i := range vouches {
		if r := w.recordOf(&vouches[i].Vouch, vouches[i].By); r != nil {
			r.note(&vouches[i])
			w.checkRecord(r)
		}
	}
}

// checkRecord holds a process's latest vouch against its highest. It holds its successors against both, now and once more when their bases may have come.
func (w *Witness) checkRecord(r *record) {
	if r.highest.By.Seal != nil && evidence.IsRetreat(&r.highest, &r.latest) && !w.ignores(r.process.Server) {
		p := &evidence.Retreat{Earlier: r.highest, Later: r.latest}
		w.work.add(lane{member: r.process.Server, cause: closing}, task{id: r.highest.Point.Hash, do: func() { w.submit(p, nil) }})
	}
	if len(r.successors) == 0 || w.ignores(r.process.Server) {
		return
	}
	check := func() {
		if r.highest.By.Seal == nil || w.ignores(r.process.Server) {
			return
		}
		for _, s := range r.successors {
			w.checkSuccessor(r, s)
		}
	}
	l, id := lane{member: r.process.Server, cause: closing}, r.sitting.epoch.Leaf()
	w.work.add(l, task{id: id, do: check})
	w.work.add(l, task{id: wire.Sum(id[:]), due: w.cfg.Now() + lookAgain, do: check})
}

// checkSuccessor submits what looks like a proof against a successor. It reads no entry for one whose base has the vouch.
// An excuse may be forged, and name any entry, so the ledger is walked back to that only once the verdict shows that the excuse counts.
func (w *Witness) checkSuccessor(r *record, s successor) {
	if r.latest.By.Seal.Number > s.by.Seal.Number {
		w.submit(&evidence.LateVouch{Closing: evidence.Closing{Vouch: r.latest, Successor: *s.Successor, By: s.by}}, nil)
		return
	}
	c, base, vouched := w.cfg.Store.Copy(s.Next.Shard), s.Next.Base, r.highest.Point
	isSound := base.Index >= vouched.Index && c.Has(base) && c.Has(vouched)
	if isSound || base.Index > vouched.Index+longestTrail {
		return
	}
	p, err := proving.NewUnrefutedBase(evidence.Closing{Vouch: r.highest, Successor: *s.Successor, By: s.by}, w.pastOf(c))
	if err != nil || p.Trail.From == vouched {
		return
	}
	w.submit(p, func() {
		if proving.Refute(p, w.pastOf(c)) {
			w.submit(p, nil)
		}
	})
}

// shareLeaders shows the other follower of each shard what their leader has said last.
func (w *Witness) shareLeaders() {
	for _, sittings := range w.shards {
		if len(sittings) > 0 {
			w.shareVouches(&sittings[len(sittings)-1].records[0])
		}
	}
}

func (w *Witness) shareVouches(r *record) {
	if r.latest.By.Seal == r.shared {
		return
	}
	latest, highest := r.latest, r.highest
	r.shared = latest.By.Seal
	if w.share(r, frame.Sighting{Said: &latest.Vouch, By: latest.By}); highest.Point != latest.Point {
		w.share(r, frame.Sighting{Said: &highest.Vouch, By: highest.By})
	}
}

// share passes one member's statement on to the third.
func (w *Witness) share(r *record, s frame.Sighting) { w.show(r.sitting.epoch, s) }

// show passes another server's statement on to the other members of an epoch.
func (w *Witness) show(e *epoch.Certified, s frame.Sighting) {
	for _, id := range e.Seats.Servers() {
		if signer := s.By.Seal.Server; id != signer && !w.ignores(id) && !w.ignores(signer) {
			w.swap[id] = append(w.swap[id], s)
		}
	}
}

// A swap is what waits to be passed on at the next tick, by receiver.
type swap map[charter.ID][]frame.Sighting

func (s swap) flush(send func(charter.ID, frame.Frame)) {
	for _, to := range slices.Sorted(maps.Keys(s)) {
		for some := range slices.Chunk(s[to], frame.MaxSightings) {
			send(to, &frame.Sightings{Statements: some})
		}
	}
	clear(s)
}
