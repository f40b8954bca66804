package witness

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/wire"
)

// A signature that has been read is kept until it is compared. The inbox holds it only for a few seconds, in memory, and
// only for one stream. So any that the replay has not reached when the batch ends becomes a stray, which is on disk, and outlasts
// its message, its stream, a skip and a restart. A stray leaves in one of two ways:
//
//   - The verified log comes to cover it, and it agrees or is half of a fork.
//   - Its server has answered a challenge for it (challenges.go), and the other witness has compared it too (swap.go).
//
// None is ever crowded out, or a rogue could bury a lie. A sender whose share is full is not read instead.

// A stray is what stays in memory of such a signature.
type stray struct {
	chain.Head
	stream  chain.Stream
	bringer charter.ID // or 0 for its own server

	at         time.Duration // when it came, or this server started
	triedAt    time.Duration // when it was last challenged for, or else at
	reportedAt time.Duration // to the other witness, last
	answered   bool          // its server has shown that entry, or releases, or has admitted the loss
	untraced   bool          // it has shown that entry only from a checkpoint that nobody vouches for (trace.go)
	matched    bool          // the other witness has verified it, or never will
	spared     bool          // it counts in no share
}

// The shares of an audit's strays.
const (
	// Beyond manyStrays of its own a server is read only while its inbox has fewer than trickle, which is enough
	// for an honest one's shard to go on while a long gap is filled. Beyond maxStrays it is not read at all.
	manyStrays, trickle, maxStrays = 1 << 12, 1 << 8, 1 << 15
	// maxBrought is the share of each firm that passes on the server's signatures. It keeps them, and brings them again.
	maxBrought = 64
	// maxSpared of those that wait only for the other witness count in no share, or that witness could have an
	// honest server go unread by never comparing them. Any more stay in their shares, as one of them may be half of a fork.
	maxSpared = 1 << 12
)

// strays are those of one audit.
type strays struct {
	audit *audit
	all   []*stray // by stream and position

	own, spared int
	brought     charter.PerFirm[int]
}

// compareInLog orders two positions of one server's log, by stream first.
func compareInLog(stream chain.Stream, position uint64, other chain.Stream, otherPosition uint64) int {
	if stream == other {
		return cmp.Compare(position, otherPosition)
	}
	return cmp.Or(cmp.Compare(stream.Number, other.Number), bytes.Compare(stream.Incarnation[:], other.Incarnation[:]))
}

func (k *strays) search(stream chain.Stream, position uint64) (i int, found bool) {
	return slices.BinarySearchFunc(k.all, position, func(s *stray, position uint64) int { return compareInLog(s.stream, s.Position, stream, position) })
}

// at returns the stray at a position of a stream, or nil.
func (k *strays) at(stream chain.Stream, position uint64) *stray {
	if i, found := k.search(stream, position); found {
		return k.all[i]
	}
	return nil
}

// within returns the strays from one position of a stream through another.
func (k *strays) within(stream chain.Stream, from, through uint64) []*stray {
	first, _ := k.search(stream, from)
	end, _ := k.search(stream, through+1)
	return k.all[first:max(first, end)]
}

// shareOf returns the count of the strays that came from a member's firm.
func (k *strays) shareOf(bringer charter.ID) *int {
	if bringer == 0 {
		return &k.own
	}
	return k.brought.Of(frame.ShareOf(k.audit.w.charter(), bringer))
}

func (k *strays) count(s *stray, sign int) {
	if s.spared {
		k.spared += sign
	} else {
		*k.shareOf(s.bringer) += sign
	}
}

func (k *strays) insert(signed *signature, bringer charter.ID, at time.Duration) *stray {
	s := &stray{Head: signed.Head, stream: signed.stream, bringer: bringer, at: at, triedAt: at}
	i, _ := k.search(s.stream, s.Position)
	k.all = slices.Insert(k.all, i, s)
	k.count(s, +1)
	return s
}

// add stores a pending authenticator at a position that has no stray.
func (k *strays) add(c *pendingAuth) {
	s, signed := k.insert(&c.signature, c.bringer, c.at), c.authenticator()
	k.audit.w.Disk.Set(s.row(), signed.Append(wire.AppendUint(nil, s.bringer)))
	k.audit.w.intake.stored = true
}

func (k *strays) markAnswered(s *stray) {
	k.count(s, -1)
	s.answered, s.spared = true, k.spared < maxSpared
	k.count(s, +1)
}

// markSettled is for strays of which their server has nothing more to show.
func (k *strays) markSettled(list ...*stray) {
	for _, s := range list {
		s.untraced = false
		k.markAnswered(s)
	}
}

// drop deletes the strays that match.
func (k *strays) drop(done func(*stray) bool) {
	k.all = slices.DeleteFunc(k.all, func(s *stray) bool {
		if !done(s) {
			return false
		}
		k.count(s, -1)
		k.audit.w.Disk.Delete(s.row())
		return true
	})
}

func (s *stray) row() []byte {
	key := binary.BigEndian.AppendUint32(storage.Row(storage.RowStray, s.stream.Shard), uint32(s.stream.Server))
	key = append(binary.BigEndian.AppendUint64(key, s.stream.Number), s.stream.Incarnation[:]...)
	return binary.BigEndian.AppendUint64(key, s.Position)
}

func readStray(row []byte) (signed *chain.Authenticator, bringer charter.ID, err error) {
	in := wire.NewReader(row)
	signed, bringer = new(chain.Authenticator), charter.ID(in.Uint32())
	if signed.Read(in); in.Done() != nil {
		return nil, 0, fmt.Errorf("a signature that waits to be compared: %w", storage.ErrDamaged)
	}
	return signed, bringer, nil
}

// authenticatorOf reads a stray's signature from the disk. It returns nil only if the disk fails.
func (w *Witness) authenticatorOf(s *stray) (signed *chain.Authenticator) {
	row, err := w.Disk.Get(s.row())
	if err == nil {
		signed, _, err = readStray(row)
	}
	if err != nil {
		w.Fail(err)
	}
	return signed
}

func (w *Witness) loadStray(_, row []byte) error {
	signed, bringer, err := readStray(row)
	if err != nil {
		return err
	}
	if a := w.auditOf(signed.Stream.Server, signed.Stream.Shard); a != nil {
		a.strays.insert(new(signatureOf(signed)), bringer, w.World.Now())
	}
	return nil
}

// reads reports whether there is room for another of the server's own signatures in the inbox.
func (a *audit) reads() bool {
	return a.strays.own < manyStrays || a.strays.own < maxStrays && len(a.inbox.pending) < trickle
}

// offerStray keeps a signature that has just come and that no replay is on its way to, if its sender's share has room.
func (a *audit) offerStray(c *pendingAuth) {
	if a.resident() && (c.bringer != 0 || a.strays.own < manyStrays) {
		a.keep(c)
	}
}

// compareSenders compares the signatures on the messages that a clean segment has received, the latest first.
func (a *audit) compareSenders(p *evidence.Replay) {
	for i := range slices.Backward(p.Senders) {
		a.compareSender(&p.Senders[i])
	}
}

// compareSender compares another server's signature that has come in this one's log. There can be thousands, which this one has
// compared itself if it is honest. So those that must wait take only a part of its firm's share, and no place in an inbox.
func (a *audit) compareSender(signed *chain.Authenticator) {
	sender := a.w.find(signed.Stream.Server, a.shard.id)
	if sender == nil || sender == a || sender.over() {
		return
	}
	c := &pendingAuth{signature: signatureOf(signed), at: a.w.World.Now(), payer: &a.quota.senders, bringer: a.server}
	sender.exposeConflict(c, sender.strays.at(c.stream, c.Position))
	sender.compareInherited(c)
	if sender.settle(c) || sender.verified.covering(c.stream, c.Position) != nil {
		return // as a stray, one that could not be paid for would be compared at the cost of this server's firm
	}
	if *sender.strays.shareOf(a.server) < maxBrought/4 && !sender.outOfSight(c.stream, c.Position) {
		sender.offerStray(c)
	}
}

// keep makes a stray of a pending authenticator, once. The server's own are always kept, as they have been read.
func (a *audit) keep(c *pendingAuth) {
	switch known := a.strays.at(c.stream, c.Position); {
	case c.kept:
	case known != nil:
		c.kept = !a.exposeConflict(c, known)
	case c.bringer == 0 || *a.strays.shareOf(c.bringer) < maxBrought:
		a.strays.add(c)
		c.kept = true
	}
}

// keepInbox makes strays of all in the inbox, the furthest first.
func (a *audit) keepInbox() {
	for i := range slices.Backward(a.inbox.pending) {
		a.keep(&a.inbox.pending[i])
	}
}

// leaveInbox gives up the messages and the feed that wait, but not the signatures.
func (a *audit) leaveInbox() {
	a.keepInbox()
	a.inbox.clear()
	a.replay.feed.clear()
}

// intake is what a witness has read since the last batch. Nothing leaves the server before that is on its disk,
// so a crash loses only signatures that might as well have been lost on their way.
type intake struct {
	arrivals []arrival // in an inbox
	stored   bool      // a stray
}

type arrival struct {
	audit    *audit
	position uint64
}

// keepArrivals makes strays of the signatures that have just come and still wait, the latest first.
func (w *Witness) keepArrivals() {
	for _, each := range slices.Backward(w.intake.arrivals) {
		a := each.audit
		if i, waits := a.inbox.search(each.position); waits && a.resident() {
			a.keep(&a.inbox.pending[i])
		}
	}
	w.intake.arrivals = w.intake.arrivals[:0]
}

// NeedsBatch reports whether a signature that has been read has yet to reach the disk.
func (w *Witness) NeedsBatch() bool { return w.intake.stored || len(w.journal.due) > 0 }

// exposeConflict reports whether a signature differs from the stray at its position, which may be nil. The two are then
// a fork, wherever they are, and no log is needed to prove it.
func (a *audit) exposeConflict(c *pendingAuth, s *stray) bool {
	if s == nil || s.Hash == c.Hash {
		return false
	}
	a.exposeStray(s, func() (evidence.Trail, bool) { return c.trail(), true })
	return true
}

// exposeStray proves the fork between a stray and a trail that has another hash at its position.
func (a *audit) exposeStray(s *stray, other func() (evidence.Trail, bool)) {
	if a.provingFork() {
		return
	}
	trail, ok := other()
	if signed := a.w.authenticatorOf(s); ok && signed != nil {
		a.proveFork(&evidence.Fork{A: evidence.TrailOf(*signed), B: trail})
	}
}

// settleStrays drops the strays that have been compared. One that is half of a fork stays until its server is exposed.
func (a *audit) settleStrays(now time.Duration) {
	if len(a.strays.all) == 0 {
		return
	}
	agrees := map[*stray]bool{}
	for _, r := range a.verified.runs {
		a.extendByStrays(r)
		for _, s := range a.strays.within(r.last.stream, r.first, r.last.Position) {
			payer := a.w.allowanceOf(cmp.Or(s.bringer, a.server))
			if !a.verified.atHand(r, s.Position) && !payer.has(0, now) {
				continue
			}
			hash, cost, ok := a.verified.hashAt(r, s.Position)
			payer.spend(cost, now)
			if agrees[s] = ok && hash == s.Hash; !agrees[s] {
				a.exposeStray(s, func() (evidence.Trail, bool) { return a.verified.trail(r, s.Position) })
			}
		}
	}
	a.exposeContradiction()
	grace := a.w.charter().Limits().Grace
	a.strays.drop(func(s *stray) bool {
		spent := s.matched && !s.untraced && now-s.at > postponedReturn // by then whoever brought it has reported again
		return agrees[s] || s.answered && (spent || now-s.at > grace)
	})
}

// exposeContradiction proves a fork if the replay differs from one stray, and agrees with a later one.
func (a *audit) exposeContradiction() {
	if a.replay.state != contradicted {
		return
	}
	last := a.verified.tip().last
	var differs *stray
	for _, s := range a.strays.within(last.stream, last.Position+1, a.replay.head.Position) {
		if hash, _ := a.replayedHash(s.Position); hash != s.Hash {
			differs = s
		} else if differs != nil {
			signed := stretch{first: last.Position + 1, links: a.replay.unverifiedThrough(s.Position), end: a.w.authenticatorOf(s)}
			if signed.end != nil {
				a.exposeStray(differs, func() (evidence.Trail, bool) { return *signed.from(differs.Position), true })
			}
			return
		}
	}
}

// extendByStrays verifies as much of a run's unsigned end as the strays have signatures for.
func (a *audit) extendByStrays(r *run) {
	for _, s := range slices.Backward(a.strays.within(r.last.stream, r.last.Position+1, r.last.Position+uint64(len(r.unsigned)))) {
		if r.unsigned[s.Position-r.last.Position-1].Hash != s.Hash {
			continue
		}
		if signed := a.w.authenticatorOf(s); signed != nil {
			a.extendEnded(new(signatureOf(signed)))
		}
		return
	}
}

// compareStrays compares the strays with what the server has signed of its log, and returns those that agree.
func (a *audit) compareStrays(stretches []stretch) (agreed []*stray) {
	for _, shown := range stretches {
		for _, s := range a.strays.within(shown.end.Stream, shown.first, shown.end.Position) {
			if shown.links[s.Position-shown.first].Hash == s.Hash {
				agreed = append(agreed, s)
			} else {
				a.exposeStray(s, func() (evidence.Trail, bool) { return *shown.from(s.Position), true })
			}
		}
	}
	return agreed
}

// noteAnswer marks the strays that the answer to a challenge for a stream accounts for.
func (a *audit) noteAnswer(stream chain.Stream, answer *evidence.Answer, p *evidence.Replay) {
	k := &a.strays
	if p != nil {
		a.noteShown(p)
		a.compareSenders(p)
	}
	if answer.Loss != nil {
		k.markSettled(k.within(stream, answer.Loss.Kept+1, chain.MaxPosition)...)
	}
	if len(answer.Releases) > 0 {
		k.markSettled(k.within(stream, 0, min(releasedThrough(&answer.Releases[0], stream), releasedThrough(&answer.Releases[1], stream)))...)
	}
}

// releasedThrough returns the last position that a release answers for, in a stream of which it covers any.
func releasedThrough(release *evidence.Certificate, stream chain.Stream) uint64 {
	if release.Stream == stream {
		return release.Checkpoint.Position
	}
	return chain.MaxPosition
}

// waitingAt returns the hash of the signature that waits to be compared at a position, if there is one.
func (a *audit) waitingAt(stream chain.Stream, position uint64) (hash wire.Hash, waits bool) {
	if s := a.strays.at(stream, position); s != nil {
		return s.Hash, true
	}
	if i, found := a.inbox.search(position); found && a.inbox.pending[i].stream == stream {
		return a.inbox.pending[i].Hash, true
	}
	return hash, false
}
