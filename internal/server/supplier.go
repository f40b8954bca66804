package server

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/storage/fetch"
	"quayside.example/ledgerwatch/internal/transport"
)

// So many wants are answered at once, which bounds their share of the processors and the disk. So many of a firm's may wait.
const suppliesAtOnce, mostWants = 4, 256

// A supplier answers other servers' wants. Those for records and old entries take hundreds of reads each. So other
// goroutines answer them, for the firms in turn, and a server that is being refilled does not slow those that supply it.
type supplier struct {
	n       *Node
	turns   []firmWants // the next first
	running int
	agedAt  time.Duration // when the disk's older part was last brought up to date
}

type firmWants struct {
	firm  charter.Firm
	wants []wantFrom
}

type wantFrom struct {
	from transport.Peer
	*frame.Want
}

func (s *supplier) take(from transport.Peer, f *frame.Want) {
	w := wantFrom{from, f}
	if f.AsksForEntry() && s.isAllowed(w) {
		s.n.shards.touch(f.Shard)
	}
	if !fetch.IsBulk(f) || !s.isAllowed(w) {
		s.answerNow(w)
		return
	}
	f.Bytes = slices.Clone(f.Bytes) // or it would keep a whole bundle in memory
	firm := s.n.charter().Member(from.Member).Firm
	i := slices.IndexFunc(s.turns, func(t firmWants) bool { return t.firm == firm })
	switch {
	case i < 0:
		s.turns = append(s.turns, firmWants{firm, []wantFrom{w}})
	case len(s.turns[i].wants) < mostWants:
		s.turns[i].wants = append(s.turns[i].wants, w)
	default:
		s.n.batcher.post(from, fetch.Refuse(f))
	}
	s.begin()
}

func (s *supplier) isAllowed(w wantFrom) bool {
	m := s.n.shards.find(w.Shard)
	return m != nil && m.MaySupply(w.from.Member, w.Want)
}

func (s *supplier) answerNow(w wantFrom) {
	if m := s.n.shards.find(w.Shard); m != nil {
		s.n.batcher.post(w.from, m.Supply(w.from.Member, w.Want))
	} else {
		s.n.batcher.post(w.from, fetch.Refuse(w.Want))
	}
}

func (s *supplier) begin() {
	for s.running < suppliesAtOnce && len(s.turns) > 0 {
		turn := s.turns[0]
		w := turn.wants[0]
		if s.turns = slices.Delete(s.turns, 0, 1); len(turn.wants) > 1 {
			s.turns = append(s.turns, firmWants{turn.firm, slices.Delete(turn.wants, 0, 1)})
		}
		if s.isAllowed(w) {
			s.answerLater(w)
		} else {
			s.answerNow(w)
		}
	}
}

func (s *supplier) answerLater(w wantFrom) {
	shadow := s.n.store.Copy(w.Shard).Shadow()
	s.running++
	s.n.setup.Go(loop.Disk, func() func() {
		supply := fetch.SupplyFrom(shadow, w.Want)
		return func() { s.end(w, supply) }
	})
}

// end sends a supply. If there is none, the want may be for something recent. The next will most likely be so too.
func (s *supplier) end(w wantFrom, supply *frame.Supply) {
	if s.running--; supply != nil {
		s.n.batcher.post(w.from, supply)
	} else {
		s.answerNow(w)
		if now := s.n.setup.Now(); now-s.agedAt >= ageEvery {
			s.agedAt = now
			s.n.setup.Disk.View().Close()
		}
	}
	s.begin()
}
