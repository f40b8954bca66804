package session

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

const (
	// lookbackWait is how long a shard has to give the head of a key's history, and again to answer for the versions behind it.
	// If it does not, the next result starts the search again.
	lookbackWait = 3 * time.Second
	// walkFor is how long calls wait for versions that have expired, or are too many. Nothing is then known against the shard.
	walkFor = time.Second
)

// A lookback searches a key's history for the newest change that the client has seen in a shard. Two firms sign the head of
// that history, and each version names the one before by its hash, so no single server can make the change seem lost.
type lookback struct {
	change  *milestone
	shown   *milestone    // by the result that gave the head
	beganAt time.Duration // 0 until the walks begin, one for each holder
	walks   int           // that began
	spent   int           // walks whose holder has no more versions
	passed  int           // versions, in the longest walk
	forgets []func()
}

// mustLookBack reports whether a result comes from streams that are not known to have the shard's newest change.
func (s *Session) mustLookBack(w *highWater, shown *milestone) bool {
	if s.binds(w.reached) && w.reached.sharesStreamWith(shown) {
		return false
	}
	return s.binds(w.changed) && s.mayRead(w.changed.key)
}

// lookBack starts a shard's lookback, unless one is under way.
func (s *Session) lookBack(h *shard) {
	if h.water.lookback != nil {
		return
	}
	l := &lookback{change: h.water.changed}
	h.water.lookback = l
	s.unsettle(h)
	s.begin(h, Op{Kind: replica.Get, Key: l.change.key, Heads: true}, lookbackWait, l, func(r *Result, err error) {
		if err != nil {
			h.water.lookback = nil
			return
		}
		holders := s.Holders(h.id)
		l.walks, l.beganAt = len(holders), s.Host.Now()
		for _, holder := range holders {
			s.walk(h, l, holder, r.Heads.OfKey, 0)
		}
	})
}

// walk follows the key's versions back from a link, as far as one holder supplies them.
func (s *Session) walk(h *shard, l *lookback, holder charter.ID, from replica.Link, passed int) {
	if h.water.lookback != l {
		return
	} else if from.Revision < l.change.revision {
		s.endLookback(h, false)
		return
	}
	l.passed = max(l.passed, passed)
	ask := frame.VersionsAsk{Shard: h.id, From: from, Along: replica.AlongKey, Above: l.change.revision - 1, Limit: frame.MaxVersions}
	forget := s.AskVersions(holder, func(id uint64) frame.Frame { ask.ID = id; return &ask }, func(f *frame.Versions) {
		versions, next := f.Follow(from, ask.Along, ask.Above, frame.MaxVersions)
		if len(versions) == 0 {
			l.spent++
		} else if oldest := versions[len(versions)-1]; oldest.Revision == l.change.revision {
			s.endLookback(h, oldest.Write.Value == l.change.value) // another write may have been given that revision
		} else {
			s.walk(h, l, holder, next, passed+len(versions))
		}
	})
	l.forgets = append(l.forgets, forget)
}

// tickLookback ends a lookback whose walks have found nothing either way. Silence
// says nothing for the shard, and neither does one firm's word that the versions have expired.
func (s *Session) tickLookback(h *shard) {
	l := h.water.lookback
	if l == nil || l.beganAt == 0 {
		return
	}
	waited, outOfReach := s.Host.Now()-l.beganAt, l.spent >= 2 || l.passed >= frame.MaxVersions
	if outOfReach && (l.spent == l.walks || waited >= walkFor) {
		s.endLookback(h, true)
	} else if waited >= lookbackWait {
		h.water.dropLookback()
	}
}

func (w *highWater) dropLookback() {
	for _, forget := range w.lookback.forgets {
		forget()
	}
	w.lookback = nil
}

// endLookback has the client go on with the streams that gave the head, or else refuse the shard.
func (s *Session) endLookback(h *shard, kept bool) {
	l := h.water.lookback
	h.water.dropLookback()
	switch {
	case !s.binds(l.change) || s.goneBack(h):
	case !kept:
		s.noteLost(h, l.change)
	case l.change == h.water.changed:
		s.noteReached(h, l.shown)
	}
}
