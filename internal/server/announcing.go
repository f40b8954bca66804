package server

import (
	"fmt"
	"maps"
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// An arbiter notes a second process when that asks in doubt (displaced.go). The arbiter of a later roster is never asked.
//
// Attack: a rogue keeps the first process level with the log while the second helps to move a seat. It then has the first certify the next move.
//
// Defence: a holder that may have displaced another process announces its stream to every server that may become the arbiter, as soon as it has joined.
// Each names the highest such stream when it asks about a move. Under a roster whose arbiter has not been told, the holder is in doubt.
// To have asked that arbiter is not enough: the first process may ask later, and only stream numbers say which is the second.
// Its peers are told too, since with four firms a leaver is the next arbiter, and may be dead by then.

// announcing is a holder's record of who has noted its process. It counts until `grace` after the start without a stamp.
type announcing struct {
	due  bool // the disk has been in doubt, so another process may still run
	told []charter.ID
}

func (s *shard) announcingRow() []byte { return storage.Row(storage.RowForgot, s.id, 't') }

func (s *shard) loadAnnouncing() error {
	row, err := s.n.Disk.Get(s.announcingRow())
	if row == nil {
		return err
	} else if s.n.forgetting.fresh {
		s.n.Disk.Delete(s.announcingRow())
		return nil
	}
	a, r := &s.announcing, wire.NewReader(row)
	a.due = r.Bool()
	a.told = wire.ReadList(r, len(row), func(id *charter.ID, r *wire.Reader) { *id = charter.ID(r.Uint32()) })
	if err := r.Done(); err != nil {
		return fmt.Errorf("the note of who has heard of this process is damaged: %w", err)
	}
	return nil
}

func (s *shard) saveAnnouncing() {
	a := &s.announcing
	row := wire.AppendBool(nil, a.due)
	s.n.Disk.Set(s.announcingRow(), wire.AppendList(row, a.told, func(id *charter.ID, b []byte) []byte { return wire.AppendUint(b, *id) }))
}

// beginAnnouncing is called when a doubt of the disk begins.
func (s *shard) beginAnnouncing() {
	s.announcing.due, s.announcing.told = true, nil
	s.saveAnnouncing()
}

// announceAgain is called at a waiver, under which every process numbers its streams above all that was noted.
func (s *shard) announceAgain() {
	if s.announcing.due {
		s.announcing.told = nil
		s.saveAnnouncing()
	}
}

// endAnnouncing is called while a server has no seat. It gets one again only as a newcomer.
func (s *shard) endAnnouncing() {
	if s.announcing.due {
		s.announcing = announcing{}
		s.n.Disk.Delete(s.announcingRow())
	}
}

func (s *shard) announces() bool { return s.seated && s.announcing.due && s.n.forgetting.active }

// unknownToArbiter reports whether a server that could approve a move from this roster may know only an earlier process of this holder's.
func (s *shard) unknownToArbiter() bool {
	if !s.announces() || s.hasGuiltyArbiter(s.roster) {
		return false
	}
	untold := func(id charter.ID) bool { return !slices.Contains(s.announcing.told, id) }
	return untold(s.n.charter().Arbiter(s.id, s.roster)) || slices.ContainsFunc(s.doubt.formers, func(f charter.Former) bool {
		return !f.Waived && untold(f.ID) && f.ID != s.n.signer.Member
	})
}

// toTell returns who has yet to note the stream in which this holder has joined.
func (s *shard) toTell() []charter.ID {
	if !s.announces() || s.replica.View().Waiting || s.replica.Outside() {
		return nil
	}
	c := s.n.charter()
	ids := slices.Concat(s.roster.Seats[:], c.Outside(s.id), []charter.ID{c.Arbiter(s.id, s.roster)})
	for _, f := range s.doubt.formers {
		ids = append(ids, f.ID)
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id charter.ID) bool {
		return id == s.n.signer.Member || slices.Contains(s.announcing.told, id)
	})
}

// announce is called every second or so.
func (n *Node) announce() {
	notices := map[charter.ID][]frame.RosterNumber{}
	for _, s := range n.shards {
		for _, id := range s.toTell() {
			notices[id] = append(notices[id], frame.RosterNumber{Shard: s.id, Joined: s.replica.Stream()})
		}
	}
	for _, id := range slices.Sorted(maps.Keys(notices)) {
		slices.SortFunc(notices[id], func(a, b frame.RosterNumber) int { return int(a.Shard) - int(b.Shard) })
		n.send(transport.Peer{Member: id}, &frame.RosterAsk{Asker: n.incarnation, Rosters: notices[id]})
	}
}

func (n *Node) heardOfNotice(from charter.ID, r *frame.RosterNumber) {
	if s := n.byShard[r.Shard]; s != nil && r.Joined == s.replica.Stream() && slices.Contains(s.toTell(), from) {
		s.announcing.told = append(s.announcing.told, from)
		s.saveAnnouncing()
		s.reviewDoubts()
		n.witness.Stepped(s.id)
	}
}

func announcedRow(holder charter.ID, id charter.Shard) []byte {
	return wire.AppendUint(storage.Row(storage.RowForgot, id, 'j'), holder)
}

// announced returns the highest stream that a holder has announced to this server, or zero if that note has lapsed.
func (n *Node) announced(holder charter.ID, id charter.Shard) (stream chain.StreamID) {
	row, err := n.Disk.Get(announcedRow(holder, id))
	if n.fail(err); row != nil && n.Host.Now()-max(n.startedAt, n.announcedAt[check{holder, id}]) < n.charter().Limits().Grace {
		r := wire.NewReader(row)
		stream.Number = r.Uint()
		r.Fill(stream.Incarnation[:])
	}
	return stream
}

// takeNotice reports whether a notice is from a holder, and has been noted. A rogue that names a false stream only keeps itself from speaking.
func (n *Node) takeNotice(from charter.ID, r *frame.RosterNumber) bool {
	_, seated := n.charter().SeatOf(r.Shard, from)
	if seated && r.Joined.Number > n.announced(from, r.Shard).Number {
		n.announcedAt[check{from, r.Shard}] = n.Host.Now()
		n.Disk.Set(announcedRow(from, r.Shard), append(wire.AppendUint(nil, r.Joined.Number), r.Joined.Incarnation[:]...))
	}
	return seated
}
