package session

import (
	"maps"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

const (
	// lookbackWait is how long a shard has for each step of a lookback. If it takes longer, the next result starts the search again.
	lookbackWait = 3 * time.Second
	// pointAskEvery is how often a holder is asked that has not answered. It may have yet to commit so far.
	pointAskEvery = 100 * time.Millisecond
	// walkFor is how long calls wait for versions that have expired, or are too many, or for silent holders of a shard that is vouched for. Nothing is then known against the shard.
	walkFor = time.Second
)

// A lookback finds out whether a shard has kept what the client was told, once the streams that signed that have ended.
//
// First it asks the holders whether their log passes through the highest point that the client was shown. The running hash there
// covers every write before it, of any key. Two firms' word decides, either way.
//
// Holders forget old points, and one that was refilled never knew them. The client then searches a key's history for the
// newest change that it has seen. Two firms sign the head of that history, and each version names the one
// before by its hash, so no single server can make the change seem lost.
//
// A rogue can go back and keep its stream. So after a confirmed result, which leaves no receipt to prove that with, the holders are
// also asked if only one signer is new. The old one has then vouched for the shard, and the client goes on unless they say otherwise.
type lookback struct {
	reached, change *milestone // the shard's, when it began
	shown           *milestone // by the result that set it off, and then by the one that gave the head
	vouched         bool       // that result has one signer that is known to have had the log
	forgets         []func()
	beganAt         time.Duration // of the asking, or of the walks; 0 while the head is awaited

	// While the holders are asked:
	id       uint64 // of the asks
	askAt    time.Duration
	findings map[charter.ID]frame.Finding // nil once the history is searched

	walks  int // that began, one for each holder
	spent  int // walks whose holder has no more versions
	passed int // versions, in the longest walk
}

// mustLookBack reports whether a result comes from streams that are not known to have all that the client was told.
func (s *Session) mustLookBack(w *highWater, shown *milestone) bool {
	if s.vouchedFor(w, shown) {
		newSigner := !w.knows(shown.signers[0]) || !w.knows(shown.signers[1])
		// Only once, or a rogue leader could have every retry signed by yet another stream.
		return newSigner && w.reached.confirmed && s.bindsPoint(w.reached) && !w.reached.lookedFor()
	}
	return s.bindsPoint(w.reached) || s.maySearchFor(w.changed)
}

func (s *Session) vouchedFor(w *highWater, shown *milestone) bool {
	return s.binds(w.reached) && w.reached.sharesStreamWith(shown)
}

// knows reports whether a stream has been seen to have the shard's log.
func (w *highWater) knows(stream chain.Stream) bool {
	return stream == w.third || slices.Contains(w.reached.signers[:], stream)
}

func (s *Session) maySearchFor(change *milestone) bool {
	return s.binds(change) && s.mayRead(change.key)
}

// lookBack starts a shard's lookback, unless one is under way.
func (s *Session) lookBack(h *shard, shown *milestone) {
	if h.water.lookback != nil {
		return
	}
	l := &lookback{reached: h.water.reached, change: h.water.changed, shown: shown, vouched: s.vouchedFor(&h.water, shown)}
	h.water.lookback = l
	if s.unsettle(h); !s.bindsPoint(l.reached) {
		s.searchHistory(h, l)
		return
	}
	l.id, l.beganAt, l.findings = s.Host.Random(), s.Host.Now(), map[charter.ID]frame.Finding{}
	for _, holder := range s.Holders(h.id) {
		l.forgets = append(l.forgets, s.findings.await(askKey{holder, l.id}, func(f frame.Finding) { s.heardOfPoint(h, l, holder, f) }))
	}
	s.askOfPoint(h, l)
}

// askOfPoint asks the holders that have yet to answer.
func (s *Session) askOfPoint(h *shard, l *lookback) {
	l.askAt = s.Host.Now() + pointAskEvery
	for _, holder := range s.Holders(h.id) {
		if _, answered := l.findings[holder]; !answered {
			s.send(holder, &frame.PointAsk{ID: l.id, Shard: h.id, Point: l.reached.point})
		}
	}
}

// heardOfPoint counts a holder's finding. While one says that the point is missed, silence says nothing for the shard.
func (s *Session) heardOfPoint(h *shard, l *lookback, from charter.ID, finding frame.Finding) {
	l.findings[from] = finding
	holders, answers, count := s.Holders(h.id), 0, map[frame.Finding]int{}
	for _, holder := range holders {
		if f, answered := l.findings[holder]; answered {
			answers++
			count[f]++
		}
	}
	switch {
	case !s.bindsPoint(l.reached):
		h.water.dropLookback()
	case count[frame.Passes] >= 2:
		s.endLookback(h, l.reached, true)
	case count[frame.Misses] >= 2:
		s.endLookback(h, l.reached.pointAlone(), false)
	case answers == len(holders), answers >= 2 && count[frame.Misses] == 0:
		s.searchHistory(h, l)
	}
}

// searchHistory has the head of the changed key's history read, and then walks back from it.
func (s *Session) searchHistory(h *shard, l *lookback) {
	if l.vouched || !s.maySearchFor(l.change) {
		s.endLookback(h, l.reached, true)
		return
	}
	l.forgetAsks()
	l.beganAt, l.findings = 0, nil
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
		s.endLookback(h, l.change, false)
		return
	}
	l.passed = max(l.passed, passed)
	ask := frame.VersionsAsk{Shard: h.id, From: from, Along: replica.AlongKey, Above: l.change.revision - 1, Limit: frame.MaxVersions}
	forget := s.AskVersions(holder, func(id uint64) frame.Frame { ask.ID = id; return &ask }, func(f *frame.Versions) {
		versions, next := f.Follow(from, ask.Along, ask.Above, frame.MaxVersions)
		if len(versions) == 0 {
			l.spent++
		} else if oldest := versions[len(versions)-1]; oldest.Revision == l.change.revision {
			s.endLookback(h, l.change, oldest.Write.Value == l.change.value) // another write may have been given that revision
		} else {
			s.walk(h, l, holder, next, passed+len(versions))
		}
	})
	l.forgets = append(l.forgets, forget)
}

// tickLookback asks again, and ends a lookback whose walks have found nothing either way. Silence
// says nothing for the shard, and neither does one firm's word that the versions have expired.
func (s *Session) tickLookback(h *shard) {
	l := h.water.lookback
	if l == nil || l.beganAt == 0 {
		return
	}
	waited, outOfReach := s.Host.Now()-l.beganAt, l.spent >= 2 || l.passed >= frame.MaxVersions
	switch {
	case outOfReach && (l.spent == l.walks || waited >= walkFor):
		s.endLookback(h, l.change, true)
	case l.vouched && waited >= walkFor && !l.denied():
		s.endLookback(h, l.reached, true)
	case waited >= lookbackWait:
		h.water.dropLookback()
	case l.findings != nil && s.Host.Now() >= l.askAt:
		s.askOfPoint(h, l)
	}
}

// denied reports whether a holder has said that its log misses the point.
func (l *lookback) denied() bool {
	return slices.Contains(slices.Collect(maps.Values(l.findings)), frame.Misses)
}

func (l *lookback) forgetAsks() {
	for _, forget := range l.forgets {
		forget()
	}
	l.forgets = nil
}

func (w *highWater) dropLookback() {
	w.lookback.forgetAsks()
	w.lookback = nil
}

// endLookback has the client go on with the streams that it was shown, or else refuse the shard for lack of what it sought.
func (s *Session) endLookback(h *shard, sought *milestone, kept bool) {
	w, l := &h.water, h.water.lookback
	w.dropLookback()
	switch {
	case !s.binds(sought) || s.goneBack(h):
	case !kept:
		s.noteLost(h, sought)
	case l.reached != w.reached || l.change != w.changed: // it has been told more meanwhile
	case s.binds(w.reached):
		w.reached.heirs = l.shown.signers
	default:
		s.noteReached(h, l.shown)
	}
}
