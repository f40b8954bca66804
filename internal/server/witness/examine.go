package witness

import (
	"cmp"
	"errors"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// An inquiry is into one genuine vouch.
type inquiry struct {
	vouch        epoch.SignedVouch
	step         *step              // of the entry that came with it, if any
	read         *reference.Request // that it is said to answer, if any
	bringer      charter.ID
	mayChallenge bool
	looks        int
	judged       func() // tells whoever keeps the vouch that it need not any more; or nil
}

// conclude is called once the vouch has been found true, its challenge is answered, or its signer is exposed.
func (q *inquiry) conclude() {
	if q.judged != nil {
		q.judged()
		q.judged = nil
	}
}

// isBeforeFill reports whether a vouch that a client keeps, and that this server could not judge, is within `retention` all the same.
// The server has then filled from a later root, and only the signer may still have what a replay needs.
func (q *inquiry) isBeforeFill(c *store.Copy) bool {
	index := q.vouch.Point.Index
	return q.judged != nil && q.mayChallenge && c.Truncated() < index && index <= c.Ran().Index
}

// A step is all that a trail needs of an entry.
type step struct {
	before reference.Point
	digest wire.Hash
}

func (w *Witness) queue(l lane, q *inquiry) {
	v := &q.vouch
	if w.ignores(v.By.Seal.Server) {
		q.conclude()
		return
	}
	r := w.recordOf(&v.Vouch, v.By)
	isBare := l.cause == sighting && q.looks == 0 && q.step == nil && q.read == nil && q.judged == nil
	if isBare && r != nil && r.latest.By.Seal != nil && r.latest.Vouch == v.Vouch && r.latest.By.Seal.Number >= v.By.Seal.Number {
		return // the usual end of a swap
	}
	t := task{id: wire.Sum(v.Append(nil)), do: func() { w.examine(l, q) }}
	if q.looks > 0 {
		t.due, l.isAgain = w.cfg.Now()+lookAgain, true
	}
	w.work.add(l, t)
}

// examine holds a vouch against all else that its process has said in that epoch, and against this server's own results.
func (w *Witness) examine(l lane, q *inquiry) {
	v := &q.vouch
	if w.ignores(v.By.Seal.Server) {
		return
	}
	c, r := w.cfg.Store.Copy(v.Shard), w.recordOf(&v.Vouch, v.By)
	if r != nil {
		defer w.checkRecord(r)
		defer r.note(v)
	}
	isHere := c.Has(v.Point) || store.Bare{Copy: c}.Find(v.Point) != nil
	own := w.ownVouch(c, v)
	if isHere && evidence.IsAnswerTo(&v.Vouch, q.read) {
		w.examineAnswer(c, r, q)
	} else if isHere && !v.HasResults() || own != nil && !v.Contradicts(own) {
		q.conclude()
	}
	hasRival := r != nil && r.highest.By.Seal != nil && isSetAside(c, r.highest.Point)
	if c.Has(v.Point) && !hasRival && (!v.HasResults() || own != nil && !v.Contradicts(own)) {
		return
	}
	if c.Has(v.Point) && !hasRival && !q.mayChallenge && c.Ran().Index == 0 {
		return // a stand-in has nothing to hold the results against
	}
	others := w.othersBy(c, r, v)
	if p := w.forkOf(c, q, others); p != nil {
		w.submit(p, nil)
		return
	}
	if q.looks++; !isHere && r != nil && q.looks == 1 {
		w.noteStray(c, r, v, others)
	}
	start, canReplay := startFor(c, v, others)
	switch {
	case isHere && !v.HasResults():
	case isHere && canReplay:
		w.replay(c, q, start, own != nil)
	case own == nil && q.looks < mostLooks:
		w.queue(l, q)
	case own != nil:
		w.challenge(q, nil)
	case q.mayChallenge && !isHere && v.Point.Index > c.Floor().Index && !c.IsEmpty(), q.isBeforeFill(c):
		w.challengeInTurn(q, w.doubtedRead(c, q))
	}
}

// isSetAside reports whether a copy has had an entry, and has left it for another ledger, as a follower does that gives way in a fork.
func isSetAside(c *store.Copy, p reference.Point) bool {
	return !c.Has(p) && store.Bare{Copy: c}.Find(p) != nil
}

// noteStray keeps a vouch for a ledger that is not here, and shows the third member the nearest that is.
// The swap would not: it passes on only the newest, which may now be the stray itself.
func (w *Witness) noteStray(c *store.Copy, r *record, v *epoch.SignedVouch, others []*epoch.SignedVouch) {
	if slices.ContainsFunc(r.strays, func(o *epoch.SignedVouch) bool { return o.Point == v.Point }) {
		return
	}
	r.strays = append(r.strays[max(0, len(r.strays)+1-keptStrays):], v)
	if i := slices.IndexFunc(others, func(o *epoch.SignedVouch) bool { return c.Has(o.Point) }); i >= 0 {
		w.share(r, frame.Sighting{Said: &others[i].Vouch, By: others[i].By})
	}
}

// ownVouch returns what this server has said of the results of a vouch's entry, or nil. If it has run that entry only to catch up,
// and got the same results, it returns the vouch itself. That spares a replay of all since the last checkpoint.
func (w *Witness) ownVouch(c *store.Copy, v *epoch.SignedVouch) *epoch.Vouch {
	if !c.Has(v.Point) || !v.HasResults() {
		return nil
	}
	if root, checkpoint, isKnown := c.ResultsAt(v.Point); isKnown && root == v.Results && checkpoint == v.Checkpoint {
		return &v.Vouch
	}
	for _, own := range w.cfg.Logged(c.Note(v.Point.Index).Said, v.Shard, v.Point) {
		if own.By.Seal.Server == w.cfg.Self.Server && own.HasResults() {
			return &own.Vouch
		}
	}
	return nil
}

// Refutes reports whether this server has itself worked out another checkpoint for a vouch's ledger.
func (w *Witness) Refutes(v *epoch.Vouch) bool {
	if w.epochs[v.Shard] == nil {
		return false
	}
	c := w.cfg.Store.Copy(v.Shard)
	if !c.Has(v.Point) || c.Ran().Index < v.Point.Index {
		return false
	}
	if own := c.CheckpointOf(v.Point); own.Index <= v.Point.Index {
		return own != v.Checkpoint
	}
	if own := w.ownVouch(c, &epoch.SignedVouch{Vouch: *v}); own != nil {
		return own.Checkpoint != v.Checkpoint
	}
	f, ok := c.FinalAfter(v.Point.Index - 1)
	return ok && f.Checkpoint.Index <= v.Point.Index && hasState(c, f.Checkpoint) && f.Checkpoint != v.Checkpoint
}

// othersBy returns the vouches of the same process and epoch that can be found in memory, in the log and in receipts, nearest first.
func (w *Witness) othersBy(c *store.Copy, r *record, v *epoch.SignedVouch) []*epoch.SignedVouch {
	all, index := r.vouches(), v.Point.Index
	for _, near := range []uint64{index, index - 1} {
		if p, ok := c.PointAt(near); ok {
			all = append(all, w.cfg.Logged(c.Note(near).Heard, v.Shard, p)...)
		}
	}
	next, _ := c.FinalAfter(index - 1)
	for _, kept := range []store.Final{next, c.Final()} {
		if f := receiptOf(kept); f != nil {
			all = append(all, &f.Vouches[0], &f.Vouches[1], &f.Vouches[2])
		}
	}
	all = slices.DeleteFunc(all, func(o *epoch.SignedVouch) bool { return o.By.Seal.Process != v.By.Seal.Process || o.Epoch != v.Epoch })
	slices.SortStableFunc(all, func(a, b *epoch.SignedVouch) int { return cmp.Compare(distance(a, v), distance(b, v)) })
	return all
}

func distance(a, b *epoch.SignedVouch) uint64 {
	return max(a.Point.Index, b.Point.Index) - min(a.Point.Index, b.Point.Index)
}

// receiptOf decodes what the store has kept, or returns nil if that is nothing.
func receiptOf(kept store.Final) *epoch.Final {
	f, r := new(epoch.Final), wire.NewReader(kept.Proof)
	if f.Read(r); r.Done() != nil {
		return nil
	}
	return f
}

// forkOf returns a proof that a vouch and one of the others are for rival ledgers, or nil.
func (w *Witness) forkOf(c *store.Copy, q *inquiry, others []*epoch.SignedVouch) *evidence.LedgerFork {
	v := &q.vouch
	for _, o := range others {
		if s := q.step; s != nil && s.before.Index == o.Point.Index && s.before != o.Point {
			return &evidence.LedgerFork{Shorter: *o, Longer: *v, Trail: evidence.Trail{From: s.before, Digests: []wire.Hash{s.digest}}}
		}
		if distance(o, v) > longestTrail || c.Has(v.Point) && c.Has(o.Point) {
			continue
		}
		if p, err := proving.NewLedgerFork(v, o, w.pastOf(c)); err == nil && p.Trail.From != p.Shorter.Point {
			return p
		}
	}
	return nil
}

// startFor returns the vouch with the newest state root from which this server can replay another's entry. That may be the same one.
func startFor(c *store.Copy, v *epoch.SignedVouch, others []*epoch.SignedVouch) (start *epoch.SignedVouch, ok bool) {
	if v.Point.Index == 1 {
		return v, true
	}
	for _, o := range append([]*epoch.SignedVouch{v}, others...) {
		from := o.Checkpoint
		isNear := from.Index < v.Point.Index && v.Point.Index-from.Index <= evidence.MaxEntries
		if o.HasResults() && isNear && hasState(c, from) && (start == nil || from.Index > start.Checkpoint.Index) {
			start = o
		}
	}
	return start, start != nil
}

func hasState(c *store.Copy, at reference.Checkpoint) bool {
	return at == reference.Checkpoint{} || c.Nodes(at) != nil
}

// replay builds the proof that a vouch's results are wrong. If they are right, it does not convict.
// The vouch is challenged if nothing convicts though it contradicts this server, or if it is too far from a state root.
func (w *Witness) replay(c *store.Copy, q *inquiry, start *epoch.SignedVouch, isDoubted bool) {
	w.prepare(loop.Own, c, start.Checkpoint.Index, q.vouch.Point, func(l past) {
		switch p, err := proving.NewWrongResult(w.cfg.Checker, &q.vouch, start, l, c.Nodes); {
		case err == nil && isDoubted:
			w.submit(p, func() { w.challenge(q, nil) })
		case err == nil:
			w.submit(p, q.conclude)
		case isDoubted || errors.Is(err, evidence.ErrTooLarge):
			w.challenge(q, nil)
		}
	})
}
