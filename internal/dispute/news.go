package dispute

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// Amendments and moves spread as evidence does, by pulling. Pings and summaries
// carry a digest of what their sender knows; where two members' differ, each sends
// the other what it lacks. Nothing is believed but the signatures.

const (
	askEvery = 250 * time.Millisecond // between asks of one member
	// retold is how many of the moves that a member may know go again, since a waiver
	// can leave a gap among its older ones.
	retold    = frame.MaxMoves / 8
	newsMagic = "ledgerwatch news 1\n"
)

// news is a tracker's dealings in amendments and moves.
type news struct {
	askedAt   map[charter.ID]time.Duration
	newsUntil time.Duration
	amendedAt time.Duration
	told      int                              // answers given
	contested map[charter.Shard][]charter.Firm // see rivals.go
	// What the store holds.
	keptVersion int
	keptMoves   map[charter.Shard]int
}

// Notice compares a member's digest of the charter with this member's own.
func (d *Tracker) Notice(from transport.Peer, digest uint64) {
	if digest != d.Checker.Charter().Digest() {
		d.Inquire(from)
	}
}

// Inquire asks a member for the amendments and moves that this one lacks.
func (d *Tracker) Inquire(to transport.Peer) {
	if now := d.World.Now(); now-d.askedAt[to.Member] >= askEvery {
		d.askedAt[to.Member] = now
		d.askCharter(to, true)
	}
}

func (d *Tracker) askCharter(to transport.Peer, mutual bool) {
	ask := &frame.CharterAsk{Version: uint64(d.keptVersion), Mutual: mutual}
	for _, shard := range d.Checker.Charter().MovedShards() {
		ask.Moves = append(ask.Moves, frame.MoveCount{Shard: shard, Count: uint32(d.keptMoves[shard]), Newest: d.Checker.Charter().Roster(shard).Number})
	}
	d.World.Send(to, ask)
}

// tellNews sends a member the amendments and moves that it lacks, and asks in return if
// it seems to know more.
func (d *Tracker) tellNews(to transport.Peer, ask *frame.CharterAsk) {
	c, f := d.Checker.Charter(), new(frame.News)
	behind := ask.Version > uint64(c.Version())
	if !behind {
		f.Amendments = c.Amendments(int(ask.Version))
		f.Amendments = f.Amendments[:min(len(f.Amendments), frame.MaxAmendments)]
	}
	theirs := make(map[charter.Shard]frame.MoveCount, len(ask.Moves))
	for _, m := range ask.Moves {
		theirs[m.Shard], behind = m, behind || int(m.Count) > d.keptMoves[m.Shard] || m.Newest > c.Roster(m.Shard).Number
	}
	// The shards take turns to come first, as the moves of a contested one never fit.
	shards := c.MovedShards()
	d.told++
	for i := 0; i < len(shards) && len(f.Moves) < frame.MaxMoves; i++ {
		shard := shards[(d.told+i)%len(shards)]
		moves := lacked(c, shard, d.keptMoves[shard], theirs[shard])
		f.Moves = append(f.Moves, moves[:min(len(moves), frame.MaxMoves-len(f.Moves))]...)
	}
	if len(f.Amendments)+len(f.Moves) > 0 {
		d.World.Send(to, f)
	}
	if behind && ask.Mutual {
		d.askCharter(to, false)
	}
}

// lacked returns the moves of a shard that a member may lack. Its count alone does not
// show that, if it has been told a longer lineage than this member from before a waiver.
func lacked(c *charter.Charter, shard charter.Shard, kept int, theirs frame.MoveCount) []charter.Move {
	if theirs.Newest >= c.Roster(shard).Number && int(theirs.Count) >= kept {
		return nil
	}
	moves := c.Moves(shard)
	if from := slices.IndexFunc(moves, func(m charter.Move) bool { return m.From.Number >= theirs.Newest }); from >= 0 {
		return moves[from:]
	}
	return moves[max(0, min(int(theirs.Count), kept)-retold):]
}

func (d *Tracker) hearNews(from transport.Peer, f *frame.News) {
	before := d.Checker.Charter()
	if err := d.Learn(f); err != nil {
		d.Logger.Debug("some news of the charter cannot be used yet", "from", d.name(from.Member), "error", err)
	}
	for i := range f.Moves {
		d.noteRival(&f.Moves[i])
	}
	if d.Checker.Charter() != before && (len(f.Amendments) == frame.MaxAmendments || len(f.Moves) == frame.MaxMoves) {
		d.askCharter(from, false)
	}
}

// Learn takes what is genuine and new, keeps it, spreads it, and returns the first error.
func (d *Tracker) Learn(f *frame.News) error {
	before := d.Checker.Charter()
	c, err := extended(before, f)
	if c == before {
		return err
	}
	if d.Checker.Learn(c); c.Version() > before.Version() {
		d.amendedAt = d.World.Now()
		d.Logger.Info("the charter is amended", "version", c.Version(), "hash", c.Hash().Short())
	}
	d.keepNews()
	d.spreadNews()
	for _, s := range d.accused {
		if d.Ended(s.server) {
			d.closeAll(s)
		}
	}
	if d.Amended != nil {
		d.Amended()
	}
	return err
}

func (d *Tracker) spreadNews() {
	d.changed(askEvery)
	d.newsUntil = d.eagerUntil
}

func extended(c *charter.Charter, f *frame.News) (*charter.Charter, error) {
	var failed error
	for _, signed := range f.Amendments {
		next, err := c.Amend(signed)
		if failed = err; err != nil {
			break
		}
		c = next
	}
	c, err := c.Moved(f.Moves...)
	return c, cmp.Or(failed, err)
}

// keepNews shelves what the store lacks. A server's log names it, so it must be
// on the disk by the same commit.
func (d *Tracker) keepNews() {
	c := d.Checker.Charter()
	keep := func(id string, f *frame.News) {
		encoded, _ := frame.Encode(d.Checker, f)
		d.Store.Keep(id, slices.Concat([]byte(newsMagic+id+"\n"), encoded))
	}
	for _, signed := range c.Amendments(d.keptVersion) {
		d.keptVersion++
		keep(fmt.Sprintf("amendment-%08d", d.keptVersion), &frame.News{Amendments: [][]byte{signed}})
	}
	for _, shard := range c.MovedShards() {
		moves := c.Moves(shard)
		for from := 0; from < len(moves) && len(moves) > d.keptMoves[shard]; from += frame.MaxMoves {
			keep(fmt.Sprintf("moves-%d-%08d", shard, from), &frame.News{Moves: moves[from:min(len(moves), from+frame.MaxMoves)]})
		}
		d.keptMoves[shard] = len(moves)
	}
}

// loadNews learns from the store's files of news, and returns the others.
func (d *Tracker) loadNews(files [][]byte) (others [][]byte) {
	d.askedAt, d.keptMoves = map[charter.ID]time.Duration{}, map[charter.Shard]int{}
	d.contested = map[charter.Shard][]charter.Firm{}
	var all frame.News
	// Their names sort into the order in which they can be learnt.
	for _, file := range slices.SortedFunc(slices.Values(files), bytes.Compare) {
		rest, isNews := bytes.CutPrefix(file, []byte(newsMagic))
		if !isNews {
			others = append(others, file)
			continue
		}
		_, encoded, _ := bytes.Cut(rest, []byte("\n"))
		decoded, _ := frame.Decode(d.Checker, d.Signer.Member, d.Signer.Member, encoded)
		if f, ok := decoded.(*frame.News); ok {
			all.Amendments, all.Moves = append(all.Amendments, f.Amendments...), append(all.Moves, f.Moves...)
		}
	}
	c, err := extended(d.Checker.Charter(), &all)
	if d.Checker.Learn(c); err != nil {
		d.Logger.Error("the charter's file and the amendments and moves on disk disagree; check --charter", "error", err)
	} else {
		d.keptVersion = len(all.Amendments)
		for i := range all.Moves {
			d.keptMoves[all.Moves[i].Shard]++
		}
	}
	if d.keptVersion < c.Version() {
		d.spreadNews()
	}
	d.keepNews()
	return others
}

// Shunned reports whether a server is exposed or evicted, so that nobody acts on what it says.
func (d *Tracker) Shunned(server charter.ID) bool {
	return d.State(server) == Exposed || d.Checker.Charter().Member(server).Standing == charter.Evicted
}

// Ended reports whether there is nothing more to ask of a server: it is exposed,
// or evicted and out of its last seat.
func (d *Tracker) Ended(server charter.ID) bool {
	c := d.Checker.Charter()
	return d.State(server) == Exposed || c.Member(server).Standing == charter.Evicted && len(c.ShardsOf(server)) == 0
}
