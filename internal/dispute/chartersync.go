package dispute

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// Amendments and moves spread as evidence does, by pulling. Pings and summaries
// carry a digest of their sender's charter; where two members' differ, each sends
// the other what it lacks. Nothing is believed but the signatures.

const (
	// movesResent is how many of the moves that a member may already know are sent again,
	// since a waiver can leave a gap among its older ones.
	movesResent = frame.MaxMoves / 8
	// charterFileMagic tells the store's files of amendments and moves from its evidence.
	charterFileMagic = "ledgerwatch news 1\n"
)

// savedCharter counts the amendments and moves that are in the store.
type savedCharter struct {
	version int
	moves   map[charter.Shard]int
}

// count takes the changes that were read from the store as saved.
func (s *savedCharter) count(loaded *frame.News) {
	s.version = len(loaded.Amendments)
	for i := range loaded.Moves {
		s.moves[loaded.Moves[i].Shard]++
	}
}

// catchUp stores what the checker's charter has and the store lacks. A server's log names
// those changes, so they must be on the disk by the same commit.
func (s *savedCharter) catchUp(checker *chain.Checker, store Store) {
	c := checker.Charter()
	keep := func(id string, changes *frame.News) {
		encoded, _ := frame.Encode(checker, changes)
		store.Keep(id, slices.Concat([]byte(charterFileMagic+id+"\n"), encoded))
	}
	for _, signed := range c.Amendments(s.version) {
		s.version++
		keep(fmt.Sprintf("amendment-%08d", s.version), &frame.News{Amendments: [][]byte{signed}})
	}
	for _, shard := range c.MovedShards() {
		moves := c.Moves(shard)
		if len(moves) > s.moves[shard] {
			for from := 0; from < len(moves); from += frame.MaxMoves {
				to := min(len(moves), from+frame.MaxMoves)
				keep(fmt.Sprintf("moves-%d-%08d", shard, from), &frame.News{Moves: moves[from:to]})
			}
		}
		s.moves[shard] = len(moves)
	}
}

// charterExchange paces the requests for amendments and moves, and varies the replies.
type charterExchange struct {
	askedAt map[charter.ID]time.Duration
	replies int
}

func (e *charterExchange) mayAsk(member charter.ID, now time.Duration) bool {
	return now-e.askedAt[member] >= askCharterEvery
}

func (e *charterExchange) asked(member charter.ID, now time.Duration) { e.askedAt[member] = now }

// nextReply returns a number that rises with each reply.
func (e *charterExchange) nextReply() int {
	e.replies++
	return e.replies
}

// Notice compares a member's digest of the charter with this member's own.
func (d *Tracker) Notice(from transport.Peer, digest uint64) {
	if digest != d.charter().Digest() {
		d.Inquire(from)
	}
}

// Inquire asks a member for the amendments and moves that this one lacks, and invites it to ask in return.
func (d *Tracker) Inquire(to transport.Peer) {
	if now := d.World.Now(); d.exchange.mayAsk(to.Member, now) {
		d.exchange.asked(to.Member, now)
		ask := d.charterAsk()
		ask.Mutual = true
		d.World.Send(to, ask)
	}
}

// charterAsk says which amendments and moves this member has.
func (d *Tracker) charterAsk() *frame.CharterAsk {
	c, ask := d.charter(), &frame.CharterAsk{Version: uint64(d.saved.version)}
	for _, shard := range c.MovedShards() {
		ask.Moves = append(ask.Moves, frame.MoveCount{Shard: shard, Count: uint32(d.saved.moves[shard]), Newest: c.Roster(shard).Number})
	}
	return ask
}

// sendCharterChanges sends a member the amendments and moves that it lacks, and asks in
// return if it seems to know more.
func (d *Tracker) sendCharterChanges(to transport.Peer, ask *frame.CharterAsk) {
	c, changes := d.charter(), new(frame.News)
	if ask.Version <= uint64(c.Version()) {
		amendments := c.Amendments(int(ask.Version))
		changes.Amendments = amendments[:min(len(amendments), frame.MaxAmendments)]
	}
	theirs := make(map[charter.Shard]frame.MoveCount, len(ask.Moves))
	for _, m := range ask.Moves {
		theirs[m.Shard] = m
	}
	// The shards take turns to come first, as the moves of one with a conflict never fit.
	shards, first := c.MovedShards(), d.exchange.nextReply()
	for i := 0; i < len(shards) && len(changes.Moves) < frame.MaxMoves; i++ {
		shard := shards[(first+i)%len(shards)]
		moves := lackedMoves(c, shard, d.saved.moves[shard], theirs[shard])
		changes.Moves = append(changes.Moves, moves[:min(len(moves), frame.MaxMoves-len(changes.Moves))]...)
	}
	if len(changes.Amendments)+len(changes.Moves) > 0 {
		d.oblige(to, changes)
	}
	if d.isBehind(ask) && ask.Mutual {
		d.World.Send(to, d.charterAsk())
	}
}

// isBehind reports whether another member seems to know amendments or moves that this one does not.
func (d *Tracker) isBehind(theirs *frame.CharterAsk) bool {
	c := d.charter()
	return theirs.Version > uint64(c.Version()) || slices.ContainsFunc(theirs.Moves, func(m frame.MoveCount) bool {
		return int(m.Count) > d.saved.moves[m.Shard] || m.Newest > c.Roster(m.Shard).Number
	})
}

// lackedMoves returns the moves of a shard that a member may lack. Its count alone does not
// show that, because it may know more of the moves before a waiver than this member does.
func lackedMoves(c *charter.Charter, shard charter.Shard, saved int, theirs frame.MoveCount) []charter.Move {
	if theirs.Newest >= c.Roster(shard).Number && int(theirs.Count) >= saved {
		return nil
	}
	moves := c.Moves(shard)
	if from := slices.IndexFunc(moves, func(m charter.Move) bool { return m.From.Number >= theirs.Newest }); from >= 0 {
		return moves[from:]
	}
	return moves[max(0, min(int(theirs.Count), saved)-movesResent):]
}

func (d *Tracker) receiveCharterChanges(from transport.Peer, changes *frame.News) {
	before := d.charter()
	if err := d.Learn(changes); err != nil {
		d.Logger.Debug("some changes to the charter cannot be used yet", "from", d.name(from.Member), "error", err)
	}
	for i := range changes.Moves {
		d.noteConflict(&changes.Moves[i])
	}
	mayHaveMore := len(changes.Amendments) == frame.MaxAmendments || len(changes.Moves) == frame.MaxMoves
	if d.charter() != before && mayHaveMore {
		d.World.Send(from, d.charterAsk())
	}
}

// Learn takes the amendments and moves that are genuine and new, keeps them, spreads them, and
// returns the first error.
func (d *Tracker) Learn(changes *frame.News) error {
	before := d.charter()
	c, err := applyChanges(before, changes)
	if c == before {
		return err
	}
	d.Checker.Learn(c)
	if c.Version() > before.Version() {
		d.amendedAt, d.timeouts = d.World.Now(), newTimeouts(c.Limits().Patience)
		d.Logger.Info("the charter is amended", "version", c.Version(), "hash", c.Hash().Short())
	}
	d.saved.catchUp(d.Checker, d.Store)
	d.gossipTimer.charterChanged(d.World.Now())
	for _, s := range d.servers.sorted {
		if d.Ended(s.id) {
			d.closeAll(s)
		}
	}
	if d.Amended != nil {
		d.Amended()
	}
	return err
}

// applyChanges returns the charter with all the changes that apply to it, and the first error.
func applyChanges(c *charter.Charter, changes *frame.News) (*charter.Charter, error) {
	var amendErr error
	for _, signed := range changes.Amendments {
		next, err := c.Amend(signed)
		if err != nil {
			amendErr = err
			break
		}
		c = next
	}
	c, moveErr := c.Moved(changes.Moves...)
	return c, cmp.Or(amendErr, moveErr)
}

// loadCharterChanges learns from the store's files of amendments and moves, and returns the others.
func (d *Tracker) loadCharterChanges(files [][]byte) (others [][]byte) {
	var all frame.News
	// Their names sort into the order in which they can be learnt.
	for _, file := range slices.SortedFunc(slices.Values(files), bytes.Compare) {
		rest, isChange := bytes.CutPrefix(file, []byte(charterFileMagic))
		if !isChange {
			others = append(others, file)
			continue
		}
		_, encoded, _ := bytes.Cut(rest, []byte("\n"))
		decoded, _ := frame.Decode(d.Checker, d.Signer.Member, d.Signer.Member, encoded)
		if changes, ok := decoded.(*frame.News); ok {
			all.Amendments = append(all.Amendments, changes.Amendments...)
			all.Moves = append(all.Moves, changes.Moves...)
		}
	}
	c, err := applyChanges(d.charter(), &all)
	d.Checker.Learn(c)
	if d.timeouts = newTimeouts(c.Limits().Patience); err != nil {
		d.Logger.Error("the charter's file and the amendments and moves on disk disagree; check --charter", "error", err)
	} else {
		d.saved.count(&all)
	}
	if d.saved.version < c.Version() {
		d.gossipTimer.charterChanged(d.World.Now())
	}
	d.saved.catchUp(d.Checker, d.Store)
	return others
}

// Outdated reports whether a server that goes by a version of the charter has had time to learn a newer one.
func (d *Tracker) Outdated(version uint64) bool {
	return version < uint64(d.charter().Version()) && d.World.Now()-d.amendedAt > d.timeouts.patience
}
