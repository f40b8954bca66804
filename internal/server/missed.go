package server

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A waiver can miss a move, if the disks that knew of it are lost or out of reach. The shard then goes on from a log that may lack
// what was confirmed after that move. Only the successors have that: the holders from after the move whom a waiver has left out.
//
// A holder that learns of such a move stops: it signs no result until each successor has handed over, is seated, or is exposed or
// evicted. `grace` does not end that. If a waiver seats a successor that has writes which the holder lacks, the holder gives way to it.
//
// Attack: a rogue keeps its approval of a move secret until a waiver has missed that, to stop the shard or to undo what came since.
//
// Defence: a holder that certified the move, and has kept its disk, lacks nothing that was confirmed, and does not stop.
// Nor does one that has once been free of doubt under that waiver. All that would know had handed over, and it may have confirmed writes since.

// missedMoves is what a holder knows of the moves that waivers have missed.
type missedMoves struct {
	cleared uint64 // the last waiver that is known to have missed nothing that matters. It is on the disk
	// certified is the roster whose move it has signed, with no loss of data since. It is on the disk until that roster begins,
	// since a stamp shows no loss of what is written after that.
	certified  uint64
	successors []charter.Former // of later waivers than cleared, that have not handed over
	stoppedAt  time.Duration    // or 0
}

func (s *shard) missedRow() []byte { return storage.Row(storage.RowMissed, s.id) }

func (s *shard) loadMissedMoves() error {
	row, err := s.n.Disk.Get(s.missedRow())
	if row == nil {
		return err
	}
	r := wire.NewReader(row)
	s.missed.cleared, s.missed.certified = r.Uint(), r.Uint()
	if err := r.Done(); err != nil {
		return fmt.Errorf("the note of missed moves is damaged: %w", err)
	}
	if s.n.forgetting.fresh {
		s.noteCertified(0)
	}
	return nil
}

func (s *shard) saveMissedMoves() {
	certified := s.missed.certified
	if certified == s.roster.Number {
		certified = 0
	}
	s.n.Disk.Set(s.missedRow(), wire.AppendUint(wire.AppendUint(nil, s.missed.cleared), certified))
}

func (s *shard) noteCertified(roster uint64) {
	if s.missed.certified != roster {
		s.missed.certified = roster
		s.saveMissedMoves()
	}
}

// noteRoster is called when the shard has a new one.
func (s *shard) noteRoster() {
	if s.missed.certified == s.roster.Number && s.missed.certified != 0 {
		s.saveMissedMoves()
	} else if s.movedSinceWaiver() || !s.seated {
		s.noteCertified(0)
	}
}

// clearWaivers notes that no successor is needed for the waivers up to a version.
func (s *shard) clearWaivers(version uint64) {
	if version = min(version, s.roster.Waiver()); version > s.missed.cleared {
		s.missed.cleared = version
		s.saveMissedMoves()
	}
}

func (s *shard) movedSinceWaiver() bool { return s.roster.Number != s.roster.Waiver()<<32 }

// cleared returns the last waiver for which nobody is awaited. No holder signs a move in doubt, so the log that has made one lacks nothing.
// That says nothing of an older log, from which a later waiver may have the shard go on.
func (s *shard) cleared() uint64 {
	if s.movedSinceWaiver() {
		return s.roster.Waiver()
	}
	return s.missed.cleared
}

// reviewMissedMoves lists the successors, and decides whether to stop.
func (s *shard) reviewMissedMoves() {
	m, c := &s.missed, s.n.charter()
	if s.movedSinceWaiver() && s.enactedWaiver() {
		s.clearWaivers(s.roster.Waiver())
	} else if s.movedSinceWaiver() || (!s.seated || !s.hasCopy()) && !s.wasLeftOut() && len(s.claimants()) == 0 {
		s.clearSettledWaivers()
	}
	if m.successors = nil; s.seated && s.cleared() < s.roster.Waiver() {
		m.successors = slices.DeleteFunc(c.Formers(s.id, int(m.cleared)), func(f charter.Former) bool {
			lacksNothing := m.certified == f.Roster.Number && s.replica.Mark() == f.Roster.Mark || s.wentPast(f.Roster)
			return !f.Successor || lacksNothing || s.n.handovers[check{f.ID, s.id}] >= f.Until || s.n.disputes.Shunned(f.ID)
		})
	}
	s.reviewLastCopies()
	awaited := s.awaitedSuccessors()
	if len(awaited) == 0 {
		if m.stoppedAt = 0; s.enactedWaiver() {
			s.clearSettledWaivers()
		}
		return
	}
	if m.stoppedAt == 0 {
		s.n.Logger.Warn("a waiver has missed a move or a copy, so this replica may lack confirmed writes; it answers no call until the server "+
			"that may have them has handed over, or has a seat: see `ledgerwatch status`", "shard", s.id, "server", c.Member(awaited[0]).Name)
	}
	if m.stoppedAt = cmp.Or(m.stoppedAt, s.n.Host.Now()); s.n.Host.Now()-m.stoppedAt > c.Limits().Patience { // most stops end by themselves before then
		s.warnOfWaiver("a waiver has missed a move or a copy: sign only the one that `ledgerwatch status` names")
	}
}

// wentPast reports whether this log has the mark of a later move than a roster's, with no waiver between. It then has all that was committed under that roster.
func (s *shard) wentPast(roster charter.Roster) bool {
	for number := roster.Number + 1; ; number++ {
		if later, known := s.n.charter().Numbered(s.id, number); !known || later.Mark == s.replica.Mark() {
			return known
		}
	}
}

// awaitedSuccessors returns those for which this holder stops. Once the shard has gone on from a move, and with one of them or the server
// that the move seated, another must say that it has more, unless it is of a later move. Otherwise a rogue could keep the shard stopped by its silence.
// It also stops for one that may have the last copy of a write (lastcopy.go).
func (s *shard) awaitedSuccessors() (ids []charter.ID) {
	wentOnFrom := slices.IndexFunc(s.missed.successors, func(f charter.Former) bool {
		before, _ := s.n.charter().Numbered(s.id, f.Roster.Number-1)
		seatsNewcomer := slices.ContainsFunc(f.Roster.Seats[:], func(id charter.ID) bool { return s.heldBy(id) && !slices.Contains(before.Seats[:], id) })
		return (s.heldBy(f.ID) || seatsNewcomer) && s.replica.Mark() == f.Roster.Mark && s.enactedWaiver()
	})
	for _, f := range s.missed.successors {
		mustSay := wentOnFrom >= 0 && f.Roster.Number <= s.missed.successors[wentOnFrom].Roster.Number
		if hasMore := slices.Contains(s.doubt.words[f.ID].awaits, f.ID); !s.heldBy(f.ID) && (hasMore || !mustSay) {
			ids = append(ids, f.ID)
		}
	}
	if s.seated {
		ids = append(ids, s.claimants()...)
	}
	return ids
}

// enactedWaiver reports whether this log has gone on under the last waiver. The replica may have yet to log that there is one.
func (s *shard) enactedWaiver() bool { return s.replica.CommittedUnder()>>32 == s.roster.Waiver() }

func (s *shard) stopped() bool { return s.missed.stoppedAt != 0 }

// dropsCalls reports whether this is a stopped leader, which could only keep them waiting.
func (s *shard) dropsCalls() bool { return s.stopped() && s.replica.Leader() == s.seat }

// stoppedFor reports whether a stopped holder ignores a message. It signs no result, and completes no receipt.
// After `grace` a new holder would not stop by itself, so none may join until a successor has a seat too.
func (s *shard) stoppedFor(m *replica.Message) bool {
	if !s.stopped() || !m.Type.Joins() {
		return s.stopped() && m.Results != wire.Hash{}
	}
	awaited := slices.Concat(s.missed.successors, s.lastCopies.awaited)
	lapsed := slices.ContainsFunc(awaited, func(f charter.Former) bool { return f.Until <= s.n.settled.version })
	return lapsed && !slices.ContainsFunc(awaited, func(f charter.Former) bool { return s.heldBy(f.ID) })
}

// leadsInVain reports whether this holder had better not lead, so that calls are refused at once. Until the waiver is enacted it still
// refills its peers, as a successor hands over only to two.
func (s *shard) leadsInVain() bool {
	return s.stopped() && s.enactedWaiver() && s.n.Host.Now()-s.missed.stoppedAt > s.n.charter().Limits().Patience
}

// peersWouldKnow reports whether the peers' word will do for a former's. After `grace` one that is new or empty knows nothing of a successor.
func (s *shard) peersWouldKnow(former charter.ID) bool {
	wentOn := func(peer *peerReplica) bool {
		theirs := s.presentReplay(peer)
		return theirs != nil && !theirs.AwaitsEnactment()
	}
	isSuccessor := slices.ContainsFunc(s.missed.successors, func(f charter.Former) bool { return f.ID == former })
	hasMore := slices.Contains(s.claimants(), former)
	return !isSuccessor && !hasMore || wentOn(&s.peers[0]) && wentOn(&s.peers[1])
}

// wentOnWithout reports whether this log has gone on under a waiver that missed a move, and lacks a write that a peer has from after
// that move. This holder has been in doubt ever since, so the peer's writes may be confirmed, and its own later ones are not.
func (s *shard) wentOnWithout(peer *peerReplica, theirs *replica.Replica) bool {
	return slices.ContainsFunc(s.missed.successors, func(f charter.Former) bool {
		wentOn := f.Roster.Waiver() < s.replica.EndsUnder() && s.replica.EndsUnder() < s.roster.Waiver()
		return f.ID == peer.server.id && wentOn && theirs.CommittedUnder() == f.Roster.Number
	}) && !s.wasMissed() && !s.hasVersion(theirs.NewestVersion())
}

// wasMissed reports whether this is a successor's log, from before the waiver that has missed its move. It may then have confirmed writes,
// while one that has gone on under that waiver has none since: its holders have waited for this server. If the log shows the move, that never lapses.
func (s *shard) wasMissed() bool {
	if s.enactedWaiver() {
		return false
	}
	under, recent := s.replica.CommittedUnder(), s.n.ownOffices(s.id)
	return slices.ContainsFunc(s.n.charter().Formers(s.id, int(under>>32)), func(f charter.Former) bool {
		isOwn := f.Successor && f.ID == s.n.signer.Member && under>>32 == f.Roster.Waiver()
		return isOwn && (under == f.Roster.Number || slices.Contains(recent, f))
	})
}

// keepsMissedWrites reports whether this server has such a log, and the shard has yet to go on with its writes.
func (s *shard) keepsMissedWrites() bool {
	return s.hasCopy() && s.wasMissed() && (s.seated || s.holdersThat(s.supersedes) < 2)
}
