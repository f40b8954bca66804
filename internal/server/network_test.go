package server

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// Ways to lose, delay and count frames. Each adds to the union's intercept, and lasts until that is cleared.

func is[T frame.Frame](f frame.Frame) bool { _, ok := f.(T); return ok }

// carries reports whether a frame has a message of some type.
func carries(f frame.Frame, kind replica.Type) bool {
	p, ok := f.(*frame.Parcel)
	return ok && slices.ContainsFunc(p.Items, func(item frame.Item) bool { return item.Message != nil && item.Message.Type == kind })
}

// challengeIn returns the challenge that a frame carries, or nil.
func challengeIn(f frame.Frame) (ch *evidence.Challenge) {
	if e, ok := f.(*frame.Evidence); ok {
		ch, _ = e.Item.(*evidence.Challenge)
	}
	return ch
}

// segmentIn returns the self-contained segment that a frame carries, or nil.
func segmentIn(f frame.Frame) *evidence.Segment {
	switch f := f.(type) {
	case *frame.Segment:
		return f.Segment
	case *frame.Evidence:
		if answer, ok := f.Item.(*evidence.Answer); ok {
			return answer.Segment
		}
	}
	return nil
}

// lose swallows the frames that match, of those that are not lost already.
func (u *union) lose(match func(from, to charter.ID, f frame.Frame) bool) {
	before := u.intercept
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		return before != nil && before(from, to, f) || match(from, to, f)
	}
}

// observe shows a function the frames that are not lost already.
func (u *union) observe(see func(from, to charter.ID, f frame.Frame)) {
	u.lose(func(from, to charter.ID, f frame.Frame) bool { see(from, to, f); return false })
}

func loseAll[T frame.Frame](u *union) {
	u.lose(func(_, _ charter.ID, f frame.Frame) bool { return is[T](f) })
}

// part loses all frames between two seats.
func (u *union) part(a, b replica.Seat) {
	u.lose(func(from, to charter.ID, _ frame.Frame) bool {
		return from == u.seats[a] && to == u.seats[b] || from == u.seats[b] && to == u.seats[a]
	})
}

func (u *union) cutOff(seat replica.Seat) {
	u.lose(func(from, to charter.ID, _ frame.Frame) bool { return from == u.seats[seat] || to == u.seats[seat] })
}

// every adds to what is done as time passes.
func (u *union) every(d time.Duration, do func()) {
	before := u.everyMoment
	u.everyMoment = func() {
		if before != nil {
			before()
		}
		if u.now%d == 0 {
			do()
		}
	}
}

// delay holds up the frames that match.
func (u *union) delay(d time.Duration, match func(from, to charter.ID, f frame.Frame) bool) {
	underWay := map[time.Duration][]func(){}
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if !match(from, to, f) {
			return false
		}
		underWay[u.now+d] = append(underWay[u.now+d], func() { u.deliver(from, to, f) })
		return true
	})
	u.every(moment, func() {
		for _, deliver := range underWay[u.now] {
			deliver()
		}
		delete(underWay, u.now)
	})
}

// answer delivers a frame at the end of the moment, when its receiver has finished asking for it.
func (u *union) answer(from, to charter.ID, f frame.Frame) {
	u.jobs = append(u.jobs, func() func() { return func() { u.deliver(from, to, f) } })
}

// watchSegments lists the first positions of the segments that one server sends another.
func (u *union) watchSegments(from, to charter.ID) *[]uint64 {
	firsts := new([]uint64)
	u.observe(func(sender, receiver charter.ID, f frame.Frame) {
		if s := segmentIn(f); s != nil && sender == from && receiver == to {
			*firsts = append(*firsts, s.First())
		}
	})
	return firsts
}
