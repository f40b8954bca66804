package session

import (
	"maps"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
)

// A server chooses the position at which it signs a reply. If it chose one that its
// witnesses have released, nothing could ever be proven. So before a client accepts
// a stream's replies it asks the witnesses how much of the stream is old. Their
// word holds for a quarter of the retention, and is renewed in the background.

const (
	// ageWait is how long a reply is held for a witness's word. One that is away
	// must not stop the shard; it reports TooLate when it is back.
	ageWait = 250 * time.Millisecond
	// renewals is in how many parts of the retention the word is asked for again.
	renewals = 8
	maxAges  = 1 << 16
)

// age is what a stream's witnesses have said of it.
type age struct {
	stream     chain.Stream
	words      map[charter.ID]word
	askedAt    time.Duration
	validUntil time.Duration
	awaited    []charter.ID
	parked     []parkedReply
	doubted    bool // a reply was refused, so the next has the witnesses asked again
}

type word struct {
	old uint64
	at  time.Duration
}

// A clearance repeats a witness's word for as long as that is sure to suffice.
type clearance struct {
	stream chain.Stream
	by     charter.ID
	old    uint64
	until  time.Duration
}

type parkedReply struct {
	parcel  *frame.Parcel
	receipt *held
}

// vetted reports whether a reply in a parcel may be accepted now. If it is too soon
// to say, replied is called for it again later.
func (s *Session) vetted(p *frame.Parcel, h *held, c *call) bool {
	stream, now := p.Seal.Stream(h.point), s.Host.Now()
	cleared := &c.shard.cleared
	if cleared.stream == stream && h.position > cleared.old && now < cleared.until && !s.shunned(cleared.by) {
		return true
	}
	*cleared = clearance{}
	a := s.ages[stream]
	if a == nil {
		if len(s.ages) == maxAges {
			clear(s.ages)
		}
		a = &age{stream: stream, words: map[charter.ID]word{}}
		s.ages[stream] = a
	}
	if a.doubted && now-a.askedAt > 2*ageWait {
		a.askedAt, a.validUntil, a.doubted = 0, 0, false
	}
	if a.askedAt == 0 || now-a.askedAt > s.renewEvery() {
		s.askAge(a, now)
	}
	if now >= a.validUntil && len(a.awaited) > 0 {
		a.parked = append(a.parked, parkedReply{p, h})
		return false
	}
	// One witness's doubt does not outweigh the other's word, or a rogue follower
	// could stop the shard.
	maps.DeleteFunc(a.words, func(id charter.ID, w word) bool { return now-w.at > 2*s.renewEvery() || s.shunned(id) })
	for id, w := range a.words {
		if h.position > w.old {
			if !a.doubted {
				*cleared = clearance{stream, id, w.old, min(a.validUntil, a.askedAt+s.renewEvery(), w.at+2*s.renewEvery())}
			}
			return true
		}
	}
	if len(a.words) > 0 {
		// The witnesses may only have been slow to learn of a new incarnation.
		c.why, a.doubted = "the reply was signed at a position too old to audit", true
	}
	return len(a.words) == 0
}

func (s *Session) renewEvery() time.Duration {
	return max(s.charter().Limits().Retention/renewals, 2*ageWait)
}

func (s *Session) askAge(a *age, now time.Duration) {
	a.askedAt, a.awaited = now, nil
	for _, id := range s.charter().Residents(a.stream.Shard, a.stream.Server) {
		if s.shunned(id) {
			continue
		}
		if s.send(id, &frame.AgeAsk{Stream: a.stream}); !s.server(id).silent {
			a.awaited = append(a.awaited, id)
		}
	}
	s.asking = append(s.asking, a)
}

// aged acts on a witness's word.
func (s *Session) aged(v *server, f *frame.Age) {
	s.strikeReleased(v, f)
	if f.Roster > s.charter().Roster(f.Stream.Shard).Number { // a former witness that goes on confirming would never say so
		s.inquire(v)
	}
	a := s.ages[f.Stream]
	if a == nil {
		return
	}
	if residents := s.charter().Residents(f.Stream.Shard, f.Stream.Server); !slices.Contains(residents[:], v.id) || s.shunned(v.id) {
		return
	}
	a.words[v.id] = word{f.Old, s.Host.Now()}
	s.shards[f.Stream.Shard].cleared = clearance{} // a call made the shard before its stream had an age
	if a.awaited = slices.DeleteFunc(a.awaited, func(id charter.ID) bool { return id == v.id }); len(a.awaited) == 0 {
		s.unpark(a)
	}
}

func (s *Session) unpark(a *age) {
	parked := a.parked
	a.parked, a.awaited, a.validUntil = nil, nil, a.askedAt+2*s.renewEvery()
	for _, r := range parked {
		s.replied(r.parcel, r.receipt)
	}
}

// tickAges stops waiting for witnesses that have not answered.
func (s *Session) tickAges(now time.Duration) {
	for len(s.asking) > 0 && (len(s.asking[0].awaited) == 0 || now-s.asking[0].askedAt >= ageWait) {
		a := s.asking[0]
		s.asking[0], s.asking = nil, s.asking[1:]
		for _, id := range a.awaited {
			if v := s.server(id); v.heardAt < a.askedAt {
				v.silent = true
			}
		}
		s.unpark(a)
	}
}
