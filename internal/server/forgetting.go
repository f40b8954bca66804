package server

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// A server that has lost its disk, or has gone back to an old one, has forgotten which moves it signed.
//
// Attack: a rogue forks while one honest holder is cut off, and that one is replaced. A signer of the move loses its disk,
// and comes back where it reaches only those two. It helps them to confirm results, or to make a rival move.
//
// Defence: a server that cannot show that its disk is current first asks the other honest signer that the move would have had.
// A holder asks the arbiter (doubting.go), and the arbiter asks the holder that is to leave. It waits for `grace` at most,
// since honest servers meet within that time. An old disk looks like any crash, so only a stamp shows that a disk is current.
//
// Limit: a stamp that goes back with the disk, in the memory of a machine, still counts.

// forgetting is what a server has been told since its disk may have lost a move.
type forgetting struct {
	active bool
	fresh  bool // this incarnation began it, so every answer is newer than the disk that it started on
	since  time.Duration
	stamps uint64 // that this incarnation has made
	// answered are the servers that have said that they know of no move, and the shard's roster then. That holds for later
	// rosters too, since whoever had signed a forgotten move from one of those would have known of that roster by then.
	// A holder notes under its own name the last roster for which it has heard all that it had to.
	answered map[check]uint64
	// checks are with the holders of each shard of which this server is, was or may become the arbiter, by the charter plannedBy.
	checks    map[check]bool
	plannedBy *charter.Charter
	// askedBack are the servers that have been asked out of turn since the last round of questions.
	askedBack []charter.ID
}

// A check is one question to one server: whether it knows more of a shard's moves.
type check struct {
	with  charter.ID
	shard charter.Shard
}

func (k check) row(kind byte) []byte {
	return storage.Row(kind, k.shard, binary.BigEndian.AppendUint32(nil, uint32(k.with))...)
}

func shardOfRow(key []byte) charter.Shard { return charter.Shard(binary.BigEndian.Uint32(key[1:])) }

// eachCheck reads the rows of one kind.
func eachCheck(disk storage.Reader, kind byte, visit func(check, *wire.Reader)) error {
	return storage.Each(disk, kind, func(key, value []byte) error {
		visit(check{charter.ID(binary.BigEndian.Uint32(key[5:])), shardOfRow(key)}, wire.NewReader(value))
		return nil
	})
}

var forgotRow, stampRow, lastBatchRow = []byte{storage.RowForgot}, []byte{storage.RowStamp}, []byte{storage.RowStamp, 'b'}

// batchesSkipped are left out of the numbering at each start, so that none is taken for one that an earlier process wrote and never noted.
const batchesSkipped = 1 << 20

// loadForgetting is called at a start, before any shard is opened.
func (n *Node) loadForgetting() error {
	forgot, err := n.Disk.Get(forgotRow)
	stamp, stampErr := n.Disk.Get(stampRow)
	batch, batchErr := n.Disk.Get(lastBatchRow)
	if err := errors.Join(err, stampErr, batchErr); err != nil {
		return err
	}
	onDisk := wire.NewReader(batch).Uint()
	n.lastBatch = onDisk + batchesSkipped
	wentBack := n.SyncedPast != nil && n.SyncedPast(onDisk)
	if stamp == nil || n.HasStamp == nil || !n.HasStamp(bytes.Clone(stamp)) || wentBack {
		n.noteForgetting()
		n.restamp()
		return nil
	}
	n.forgetting = forgetting{active: forgot != nil, since: n.Host.Now(), answered: map[check]uint64{}}
	return eachCheck(n.Disk, storage.RowAnswered, func(k check, r *wire.Reader) { n.forgetting.answered[k] = r.Uint() })
}

// restamp is called in each batch that signs a move, learns an amendment, or gives one of this server's shards another roster. It puts
// a new name on the disk, and in the machine's memory (token.go). So a disk whose stamp is there lacks no such batch.
func (n *Node) restamp() {
	n.forgetting.stamps++
	stamp := wire.AppendUint(append(wire.AppendCount(nil, n.charter().Version()), n.incarnation[:]...), n.forgetting.stamps)
	if n.Disk.Set(stampRow, stamp); n.NoteStamp != nil {
		n.fail(n.NoteStamp(stamp))
	}
}

// commitNumbered commits a batch under the next number, and notes that in the machine's memory once it is synced. So a disk that
// ends before the noted number has gone back, and one that does not has all that this server has told anybody. A crash leaves it so.
func (n *Node) commitNumbered() (synced func() error, err error) {
	if n.NoteSynced == nil || n.Disk.Pending() == 0 {
		return n.Disk.Commit()
	}
	n.lastBatch++
	number := n.lastBatch
	n.Disk.Set(lastBatchRow, wire.AppendUint(nil, number))
	onDisk, err := n.Disk.Commit()
	return func() error {
		if err := onDisk(); err != nil {
			return err
		}
		return n.NoteSynced(number)
	}, err
}

// stampAmendments keeps a server from going back unseen to an office that it has handed over.
func (n *Node) stampAmendments() {
	stamp, err := n.Disk.Get(stampRow)
	if n.fail(err); !bytes.HasPrefix(stamp, wire.AppendCount(nil, n.charter().Version())) {
		n.restamp()
	}
}

// noteForgetting notes that the disk may lack a move which this server has signed.
func (n *Node) noteForgetting() {
	if !n.forgetting.fresh {
		n.resetForgetting(true)
		n.Disk.Set(forgotRow, []byte{1})
	}
}

func (n *Node) resetForgetting(active bool) {
	n.forgetting = forgetting{active: active, fresh: active, since: n.Host.Now(), stamps: n.forgetting.stamps, answered: map[check]uint64{}}
	n.Disk.Delete(forgotRow)
	n.Disk.DeleteRange([]byte{storage.RowAnswered}, []byte{storage.RowAnswered + 1})
}

// knowsNoMove reports whether a server has said that it knows of no move from a shard's roster, or need not be asked.
func (n *Node) knowsNoMove(with charter.ID, id charter.Shard) bool {
	_, answered := n.forgetting.answered[check{with, id}]
	return answered || !n.forgetting.active
}

// forgotNoRival reports whether an arbiter is sure that it has approved no rival of a move. The leaver would know of one.
// And if all three holders of an earlier roster have said that they had certified no move, the later rosters are newer than all that it has forgotten.
// That says nothing of a waiver's roster, which needs no holder's signature.
func (n *Node) forgotNoRival(move *charter.Move) bool {
	return n.knowsNoMove(move.Leaver(), move.Shard) || slices.ContainsFunc(n.charter().Moves(move.Shard), func(earlier charter.Move) bool {
		unheard := func(holder charter.ID) bool {
			number, answered := n.forgetting.answered[check{holder, move.Shard}]
			return !answered || number > earlier.From.Number
		}
		return earlier.From.Waiver() == move.From.Waiver() && !slices.ContainsFunc(earlier.From.Seats[:], unheard)
	})
}

func (n *Node) noteAnswer(k check, number uint64) {
	n.forgetting.answered[k] = number
	n.Disk.Set(k.row(storage.RowAnswered), wire.AppendUint(nil, number))
}

// bothPeers stands in a check for the two other holders of a shard, whoever they were.
const bothPeers charter.ID = 0

// noteHeardPeers notes the first roster under which this holder has had the word of both its peers.
func (n *Node) noteHeardPeers(id charter.Shard, roster charter.Roster) {
	if !n.knowsNoMove(bothPeers, id) {
		n.noteAnswer(check{bothPeers, id}, roster.Number)
	}
}

// heardPeersBy reports whether that was no later than some roster. Those whom a later waiver seats would know of no move from it.
func (n *Node) heardPeersBy(id charter.Shard, roster charter.Roster) bool {
	number, heard := n.forgetting.answered[check{bothPeers, id}]
	return heard && number <= roster.Number
}

// planChecks lists the checks that the charter calls for. Any outside witness may become the arbiter,
// and asks at once, as a holder may be dead by the time that its seat is to move.
func (n *Node) planChecks() {
	g, c, self := &n.forgetting, n.charter(), n.signer.Member
	g.checks, g.plannedBy = map[check]bool{}, c
	for id := range charter.Shard(c.Shards()) {
		var holders []charter.ID
		if roster := c.Roster(id); slices.Contains(c.Outside(id), self) || slices.Contains(c.Arbiters(id, roster), self) {
			holders = roster.Seats[:]
		}
		for _, f := range n.ownOffices(id) {
			if !f.Leaver {
				holders = append(holders, f.Roster.Seats[:]...)
			}
		}
		for _, with := range holders {
			g.checks[check{with, id}] = true
		}
	}
}

// ownOffices returns what this server has to hand over in a shard, or may yet have to.
func (n *Node) ownOffices(id charter.Shard) []charter.Former {
	c, offices := n.charter(), n.charter().Formers(id, n.settled.version)
	if c.Member(n.signer.Member).Standing != charter.Active {
		offices = append(offices, c.Prospects(id, n.settled.version)...)
	}
	return slices.DeleteFunc(offices, func(f charter.Former) bool { return f.ID != n.signer.Member })
}

// awaitedToHandOver returns who keeps this server from saying, as a former, that it knows no more than its charter does. An arbiter or
// a holder may have forgotten what it signed, until it has heard each holder. A successor names itself while it may have writes that the shard lacks.
// A holder must also answer for the writes of its roster (lastcopy.go).
func (n *Node) awaitedToHandOver(id charter.Shard) (ids []charter.ID) {
	for _, f := range n.ownOffices(id) {
		heard := func(holder charter.ID) bool {
			return n.knowsNoMove(holder, id) || f.Holder && (holder == n.signer.Member || n.heardPeersBy(id, f.Roster))
		}
		if !f.Successor && !f.Leaver {
			ids = append(ids, slices.DeleteFunc(f.Roster.Seats[:], heard)...)
		}
	}
	if s := n.byShard[id]; s != nil {
		if ids = append(ids, s.awaitedForWrites()...); s.keepsMissedWrites() {
			ids = append(ids, n.signer.Member)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// haste is the time just after a change of the charter.
type haste struct {
	charter      *charter.Charter
	next, expiry time.Duration
}

// hastenHandovers asks often just then. A server that is drained or evicted can become a former by the very move that
// takes its last seat, and is switched off as soon as it has none. It has to hear the holders first, and they it.
func (n *Node) hastenHandovers(now time.Duration) {
	h, c := &n.haste, n.charter()
	if h.charter != nil && h.charter != c {
		h.expiry = now + hasteLasts
	}
	if h.charter = c; now >= h.expiry || now < h.next {
		return
	}
	awaitsFormer := func(s *shard) bool { return len(s.doubt.formers) > 0 }
	if c.Member(n.signer.Member).Standing != charter.Active || slices.ContainsFunc(n.shards, awaitsFormer) {
		h.next, n.wrote = now+hastyAskEvery, true
		n.checkRosters(now)
	}
}

// checkRosters is called every second or so.
func (n *Node) checkRosters(now time.Duration) {
	g, c := &n.forgetting, n.charter()
	if g.active && now-g.since >= c.Limits().Grace {
		n.resetForgetting(false)
		for _, s := range n.shards {
			s.noteForgettingLapsed()
		}
	} else if g.active && g.plannedBy != c {
		n.planChecks()
	}
	g.askedBack = nil
	asks := n.openChecks()
	for _, s := range n.shards {
		s.reviewDoubts()
		n.witness.Stepped(s.id)
		for _, with := range s.toAsk() {
			asks[with] = append(asks[with], s.id)
		}
	}
	delete(asks, n.signer.Member)
	for _, with := range slices.Sorted(maps.Keys(asks)) {
		n.askOfRosters(with, asks[with], now)
	}
	n.announce()
}

// openChecks returns the shards about which each server has yet to answer.
func (n *Node) openChecks() map[charter.ID][]charter.Shard {
	open := map[charter.ID][]charter.Shard{}
	for k := range n.forgetting.checks {
		if !n.knowsNoMove(k.with, k.shard) {
			open[k.with] = append(open[k.with], k.shard)
		}
	}
	return open
}

func (n *Node) askOfRosters(with charter.ID, shards []charter.Shard, now time.Duration) {
	c, ask := n.charter(), &frame.RosterAsk{Asker: n.incarnation, At: now}
	slices.Sort(shards)
	for _, id := range slices.Compact(shards) {
		r := frame.RosterNumber{Shard: id, Number: c.Roster(id).Number, Past: c.PastOf(id)}
		if s := n.byShard[id]; s != nil && s.seated && with == c.Arbiter(id, s.roster) {
			s.nameDoubts(&r)
		}
		ask.Rosters = append(ask.Rosters, r)
	}
	n.send(transport.Peer{Member: with}, ask)
}

// askBack puts any open checks to a server that has just asked something itself. It is within reach now, and may be gone
// for good by the next round. That is done once in a round, or two that cannot answer each other would never stop.
func (n *Node) askBack(with charter.ID) {
	g := &n.forgetting
	if slices.Contains(g.askedBack, with) {
		return
	}
	g.askedBack = append(g.askedBack, with)
	if shards := n.openChecks()[with]; len(shards) > 0 {
		n.askOfRosters(with, shards, n.Host.Now())
	}
}

// answerRosters answers for the shards of which the asker knows just what this server does. One that lacked
// an amendment might take this server for the arbiter when it no longer is.
func (n *Node) answerRosters(to transport.Peer, ask *frame.RosterAsk) {
	c, answer := n.charter(), &frame.RosterAnswer{Asker: ask.Asker, At: ask.At, Settled: uint32(n.settled.version)}
	for _, r := range ask.Rosters {
		if r.Joined.Number != 0 {
			if n.takeNotice(to.Member, &r) {
				answer.Rosters = append(answer.Rosters, frame.RosterNumber{Shard: r.Shard, Joined: r.Joined})
			}
			continue
		}
		if r.Number != c.Roster(r.Shard).Number || r.Past != c.PastOf(r.Shard) {
			n.disputes.Inquire(to)
			continue
		}
		n.noteVouchedFor(to.Member, ask.Asker, &r)
		r.InDoubt, r.Doubted, r.InAdvance = false, nil, nil
		s := n.byShard[r.Shard]
		if s != nil && s.wasLeftOut() {
			s.noteAsker(to.Member, ask.Asker)
		}
		if r.HasMore = s != nil && s.hasLastCopy(); s != nil && s.seated {
			r.Certified, r.HandedOver, r.InAdvance = s.replica.Marked(), uint64(s.handedOver()), s.handedOverInAdvance()
		}
		r.Awaits, r.Noted = n.awaitedToHandOver(r.Shard), n.notedOf(to.Member, r.Shard)
		answer.Rosters = append(answer.Rosters, r)
	}
	n.send(to, answer)
}

func (n *Node) heardOfRosters(from charter.ID, f *frame.RosterAnswer) {
	if f.Asker != n.incarnation {
		return
	}
	n.settled.heard(n.Disk, n.charter(), from, int(f.Settled))
	for _, r := range f.Rosters {
		if r.Joined.Number != 0 {
			n.heardOfNotice(from, &r)
			continue
		}
		// A move that it has certified may have been approved.
		k, s := check{from, r.Shard}, n.byShard[r.Shard]
		current := s != nil && r.Past == n.charter().PastOf(s.id)
		if current {
			s.heardOfLastCopy(from, &r)
		}
		holds := current && s.seated
		if (holds || n.forgetting.checks[k]) && !r.Certified && !n.knowsNoMove(from, r.Shard) {
			n.noteAnswer(k, n.charter().Roster(r.Shard).Number)
		}
		if holds {
			s.heardOfRoster(from, &r, f.At)
			n.witness.Stepped(s.id)
		}
	}
}
