package server

import (
	"errors"
	"fmt"
	"math"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A holder cannot tell a disk that is really old from one that a rogue only calls so, by a signature that it has kept. And
// the only peer that has the records may be that rogue. So a holder that opens blank erases nothing: it keeps its old log
// and records until it has been refilled with as much. So does a leaver that is invited back while it may have the third copy.
//
// They are no part of the new stream, and serve nobody. But if a waiver comes first, the server cuts its chain back to just
// before the blank opening, and goes on from there. To its peers that is an old disk, which a waiver lets it start from.
// So they verify it like any other, and a rogue gains no way to bring back an invented state.

// An oldLog says what a holder had when it opened blank. It is stored with the records, as their fallback.
type oldLog struct {
	pin    storage.Pin
	waiver uint64 // of that time
	// A refill must reach commit, which is 0 if the shard may have gone on without some of it. last is where the log ended.
	commit, last uint64
	certificates []evidence.Certificate // of the chain before the opening
	// gaveWay is the state of a replica that had given way. The records are then those of its fallback, and its log is empty.
	gaveWay []byte
}

func (o *oldLog) append(b []byte) []byte {
	for _, n := range [...]uint64{o.pin.Opening, o.pin.Batch, o.waiver, o.commit, o.last} {
		b = wire.AppendUint(b, n)
	}
	return wire.AppendBytes(wire.AppendList(b, o.certificates, (*evidence.Certificate).Append), o.gaveWay)
}

// loadOldLog is called when the log is recovered. A fallback that the replica does not know of is an old log.
func (s *shard) loadOldLog() error {
	if !s.state.HasFallback() || s.replica.HasFallback() {
		return nil
	}
	row, err := s.state.Fallback()
	if err != nil {
		return err
	}
	r := wire.NewReader(row)
	s.old = &oldLog{pin: storage.Pin{Opening: r.Uint(), Batch: r.Uint()}, waiver: r.Uint(), commit: r.Uint(), last: r.Uint()}
	s.old.certificates = wire.ReadList(r, len(row), (*evidence.Certificate).Read)
	s.old.gaveWay = r.Bytes(len(row))
	if err := r.Done(); err != nil {
		return fmt.Errorf("the note of the log from before a blank opening is damaged: %w", err)
	}
	s.log.SetPin(s.old.pin)
	return nil
}

// keepOldLog is called just before a holder, or such a leaver, opens blank. Of two old logs it keeps the first, as the second is shorter.
func (s *shard) keepOldLog() {
	if s.old != nil || !s.hasCopy() {
		return
	}
	gaveWay := s.replica.HasFallback()
	if gaveWay && !s.empty() { // there is room for one copy, and only the fallback has confirmed anything
		s.open(&replica.Input{Continues: s.replica.Stream(), GivesWay: true})
	}
	v := s.replica.View()
	s.old = &oldLog{pin: s.log.NextPin(), waiver: s.roster.Waiver(), commit: v.Commit, last: v.Last}
	s.log.SetPin(s.old.pin)
	s.old.certificates = append(s.old.certificates, s.certificates.list...)
	if s.anyLengthWillDo(&s.peers[0]) || s.anyLengthWillDo(&s.peers[1]) {
		s.old.commit = 0
	}
	if gaveWay {
		s.n.fail(s.takeOverFallback())
	}
}

// takeOverFallback makes the replica's fallback the old log's records. They are kept until the replica has caught up.
func (s *shard) takeOverFallback() (err error) {
	if s.old.gaveWay, err = s.state.Fallback(); err != nil {
		return err
	}
	s.old.last = math.MaxUint64
	return s.state.Describe(s.old.append(nil))
}

// restoreRecords leaves the records as they were before the blank opening.
func (s *shard) restoreRecords(old *oldLog) error {
	if len(old.gaveWay) == 0 {
		return s.state.FellBack()
	}
	return errors.Join(s.state.Discarded(), s.state.Describe(old.gaveWay))
}

func (s *shard) hasOnlyOldLog() bool { return s.old != nil && s.empty() && !s.replica.HasFallback() }

// giveUpOldLog lets its records be dropped as a spent fallback.
func (s *shard) giveUpOldLog() {
	s.old = nil
	s.log.Unpin()
}

// replacedBy reports whether a replica has been refilled with all that the old log is good for. To have reached its floor is not
// enough. A rogue can refill it in part, and then have that floor waived by a proof against itself.
func (o *oldLog) replacedBy(r *replica.Replica) bool {
	v := r.View()
	return v.Last >= o.last || v.CaughtUp && v.Commit >= o.commit
}

// fallsShort reports whether a log that ends at an index lacks some of what the old log had committed. It gets no vote here.
func (s *shard) fallsShort(end uint64) bool { return s.old != nil && end < s.old.commit }

// resumeOldLog goes back to the old log if the firms have signed a waiver since. It comes before the replica logs that
// waiver, since peers let a server start from any disk only until it has asked to join.
func (s *shard) resumeOldLog() {
	if s.old == nil || s.roster.Waiver() <= s.old.waiver {
		return
	}
	s.n.Logger.Warn("a waiver has come before a replica was refilled, so it goes back to the log that it had before it opened blank", "shard", s.id)
	s.endStream()
	if l := s.n.learning.of[s.id]; l != nil { // what it has learnt goes with the blank log
		l.abandon()
		s.n.learning.forget(l)
	}
	old := s.old
	s.old, s.opening.shown = nil, s.replica.Stream().Number
	s.resumptions++
	s.peers[0].returning, s.peers[1].returning = returning{}, returning{}
	s.certificates.list = old.certificates
	s.saveCertificates()
	err := s.restoreRecords(old)
	if err == nil {
		err = s.log.CutToPin()
	}
	if err == nil {
		err = s.recover()
	}
	if err != nil {
		s.n.fail(fmt.Errorf("shard %d: %w", s.id, err))
		return
	}
	s.openIntact()
}
