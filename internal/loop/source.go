package loop

import (
	"runtime"
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/server/admission"
	"quayside.example/ledgerwatch/internal/transport"
)

// Frames other than requests cannot be turned away: a shard waits for each of its
// members, however busy that is. They are held back instead, by source.
const (
	// placesEach is how many of the queued events may be one source's.
	placesEach = 16
	// Only so many of those may be large, or a server that catches up would hold hundreds of MiB.
	largeEach, largeFrame = 2, 256 << 10
	// The places of a firm would hold four of the largest frames, and what is decoded from them. So a huge one also stays in
	// the transport's account until it has been handled.
	hugeFrame = transport.HugeFrame
	// A source's other frames are decoded on one part in processorShare of the processors.
	processorShare = 4
	// At a server a firm's clients get one part in timeShare of the owner's time for them, and so do
	// its servers at a client. They may save up that share for timeSaved.
	timeShare = 8
	timeSaved = 2 * time.Second
	// No frame takes longer than maxCharged to handle. If one seems to, the whole process was
	// stopped meanwhile, and to charge for that would shut a firm out for many times the pause. What it has saved covers one.
	maxCharged = timeSaved / timeShare
)

// A source is a firm's servers, or its clients, or its pings and its councillor, or its councillor's replies about the time,
// or all the members that are revoked or evicted.
type source struct {
	loop          *Loop
	events        chan<- Event
	metered       bool
	places, large chan struct{}
	// A frame may hold a signature in every hundred bytes, so decoding one can take a second or more. A source
	// gets one processor for its large frames, and a part of all for the others, however many connections it has.
	decoding, decodingLarge chan struct{}
	paidAt                  atomic.Int64 // when its share will have paid for the time that it has taken
}

type sourceKind uint8

const (
	fromServers sourceKind = iota
	fromClients
	urgent
	unionTime
	fromPutOut
)

type sourceName struct {
	firm charter.Firm
	kind sourceKind
}

func (l *Loop) sourceOf(sender *charter.Member, b []byte) *source {
	name := sourceName{firm: sender.Firm}
	switch {
	case admission.IsPutOut(sender):
		name = sourceName{kind: fromPutOut}
	case sender.Role == charter.Client:
		name.kind = fromClients
	case sender.Role == charter.Councillor && frame.IsTime(b):
		name.kind = unionTime
	case l.isServer() && (sender.Role == charter.Councillor || frame.IsPing(b)):
		name.kind = urgent
	}
	s, ok := l.sources.Load(name)
	if !ok {
		s, _ = l.sources.LoadOrStore(name, l.newSource(name.kind))
	}
	return s.(*source)
}

func (l *Loop) newSource(kind sourceKind) *source {
	s := &source{
		loop: l, events: l.Events, metered: !l.isServer() || kind != fromServers && kind != urgent,
		places: make(chan struct{}, placesEach), large: make(chan struct{}, largeEach),
		decoding: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/processorShare)), decodingLarge: make(chan struct{}, 1),
	}
	if kind == urgent || kind == unionTime {
		s.events = l.Urgent
	}
	return s
}

// inTurn runs the decoding of a frame once the source has a processor for it.
func (s *source) inTurn(large bool, decode func()) {
	turns := s.decoding
	if large {
		turns = s.decodingLarge
	}
	turns <- struct{}{}
	decode()
	<-turns
}

// enter waits for a place, and reports whether the loop is still open.
func (s *source) enter(large bool) bool {
	if large {
		select {
		case s.large <- struct{}{}:
		case <-s.loop.stop:
			return false
		}
	}
	select {
	case s.places <- struct{}{}:
	case <-s.loop.stop:
		return false
	}
	if wait := time.Duration(s.paidAt.Load()) - s.loop.Now() - timeSaved; wait > 0 {
		select {
		case <-time.After(wait):
		case <-s.loop.stop:
			return false
		}
	}
	return true
}

// enterNow is enter if that needs no waiting.
func (s *source) enterNow() bool {
	if time.Duration(s.paidAt.Load()) > s.loop.Now()+timeSaved {
		return false
	}
	select {
	case s.places <- struct{}{}:
		return true
	default:
		return false
	}
}

// charge counts the time that a frame has just taken.
func (s *source) charge(took time.Duration) {
	if s.metered {
		s.paidAt.Store(max(s.paidAt.Load(), int64(s.loop.Now()-took)) + int64(timeShare*min(took, maxCharged)))
	}
}

func (s *source) giveUp(large bool) {
	if <-s.places; large {
		<-s.large
	}
}
