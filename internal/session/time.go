package session

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/internal/clock"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
)

// A session knows the union's time as an interval, from earliest to latest. A write's revision lies above a latest from after it began,
// and no caller hears of a revision until earliest has passed it. So whatever begins after an answer gets a higher revision.

// noTime says why a session does not know the union's time.
const noTime = "too few councillors tell the union's time"

// ErrNoTime is the ErrRefused of a call that has waited in vain for the union's time.
var ErrNoTime = fmt.Errorf("%w: %s; see `ledgerwatch status`", ErrRefused, noTime)

// timeWaits are the calls that wait for the union's time. They are in no shard's queue, so no wait here is taken for overload.
type timeWaits struct {
	reader    *clock.Reader
	floor     reference.Time // a latest from after the newest write began
	forLatest []timeWait     // by round
	forPassed []timeWait     // by revision
}

type timeWait struct {
	until    uint64 // the first round of polls that counts, or the revision that must pass
	deadline time.Duration
	of       *reading // or nil. It may be given up long before its deadline
	then     func(error)
}

// clock returns the reader, under the newest charter.
func (s *Session) clock() *clock.Reader {
	s.time.reader.Follow(s.charter())
	return s.time.reader
}

func (s *Session) earliest() reference.Time { return s.clock().Earliest(s.host.Now()) }

// Earliest returns a time that the union's has reached, or 0.
func (s *Session) Earliest() reference.Time { return s.earliest() }

// RecallEarliest takes what Earliest gave in an earlier run. Old records can then be shown before any councillor answers.
func (s *Session) RecallEarliest(t reference.Time) { s.clock().Recall(t) }

func (s *Session) hasPassed(revision uint64) bool {
	return s.clock().HasPassed(s.host.Now(), reference.Time(revision))
}

// latest returns a time that no answered revision has passed, if the session knows one. It gives none once
// the councillors have fallen silent, since a write that began then might be left half done.
func (s *Session) latest() (reference.Time, bool) {
	now := s.host.Now()
	if s.clock().Silence(now) >= clock.GatewayBears {
		return 0, false
	}
	return s.clock().Latest(now)
}

func (s *Session) knowsTime() bool {
	_, ok := s.latest()
	return ok
}

func (s *Session) addWait(list *[]timeWait, w timeWait) {
	if s.closed {
		w.then(ErrClosed)
		return
	}
	i, _ := slices.BinarySearchFunc(*list, w.until, func(other timeWait, until uint64) int { return cmp.Or(cmp.Compare(other.until, until), -1) })
	*list = slices.Insert(*list, i, w)
	s.underWay++
}

// whenTimeIsKnown calls then once there is a latest, or with an error.
func (s *Session) whenTimeIsKnown(deadline time.Duration, then func(error)) {
	if s.knowsTime() {
		then(nil)
	} else {
		s.addWait(&s.time.forLatest, timeWait{0, deadline, nil, then})
	}
}

// fresh gives a revision that is no lower than any that was answered before the reading began.
// It is a latest from polls that have yet to leave. Earlier ones would give a stale one if this machine's timer has stood still.
// It gives another if a shard of the next round has inherited a higher one, so that round must ask all that are to be read.
func (r *reading) fresh(then func(revision uint64)) {
	s, round := r.s, r.s.clock().Demand()
	r.waits, r.retake = true, func() { r.fresh(then) }
	s.addWait(&s.time.forLatest, r.wait(uint64(round), func() {
		if latest, ok := s.clock().LatestFrom(s.host.Now(), round); ok {
			then(uint64(latest))
		} else { // it has only just lapsed
			r.fresh(then)
		}
	}))
}

func (r *reading) wait(until uint64, then func()) timeWait {
	return timeWait{until, r.deadline, r, func(err error) { r.resume(err, then) }}
}

// whenPassed ends a wait once its revision may be shown. Every answer goes through here.
func (s *Session) whenPassed(w timeWait) {
	if s.hasPassed(w.until) {
		w.then(nil)
	} else {
		s.addWait(&s.time.forPassed, w)
	}
}

// A datedError is a shard's refusal that tells of other writes, as when one has used an idempotency key.
// A caller that has it has seen those, so it waits as a result does.
type datedError struct {
	error
	clock reference.Time // the shard's
}

func (e datedError) Unwrap() error { return e.error }

// oncePassed returns a done that holds each outcome until its revisions may be shown.
func oncePassed[T interface{ highestRevision() uint64 }](s *Session, timeout time.Duration, mayWrite bool, done func(T, error)) func(T, error) {
	deadline := s.host.Now() + min(timeout, MaxTimeout)
	return func(result T, refusal error) {
		var revision uint64
		if refusal == nil {
			revision = result.highestRevision()
		} else if dated, ok := errors.AsType[datedError](refusal); ok {
			revision, refusal = uint64(dated.clock), dated.error
		}
		s.whenPassed(timeWait{revision, max(deadline, s.host.Now()+TickEvery), nil, func(err error) {
			var none T
			switch {
			case err == nil:
				done(result, refusal)
			case mayWrite:
				done(none, fmt.Errorf("%w (%s)", ErrUnknown, s.whyNotPassed()))
			default:
				done(none, err)
			}
		}})
	}
}

func (r *Result) highestRevision() uint64    { return max(r.Index, r.Revision) }
func (r *TxnResult) highestRevision() uint64 { return r.Revision }

func (s *Session) whyNotPassed() string {
	switch {
	case s.closed:
		return "the client was closed"
	case s.knowsTime():
		return "the union's time has yet to pass the answer's revision; see `ledgerwatch status`"
	}
	return noTime + "; see `ledgerwatch status`"
}

func (s *Session) takeTime(from *peer, f *frame.Time, now time.Duration) {
	s.clock().Hear(now, from.id, f.Reply)
	if isPromise := f.Reply.State == clock.Serving && f.Reply.Number < f.Reply.Reserve; isPromise {
		from.timelessSince = 0
	} else {
		from.timelessSince = cmp.Or(from.timelessSince, now)
	}
	s.releaseWaits()
}

func (s *Session) releaseWaits() {
	s.releaseWhile(&s.time.forPassed, func(revision uint64) bool { return revision <= uint64(s.earliest()) })
	s.releaseWhile(&s.time.forLatest, func(round uint64) bool {
		_, ok := s.clock().LatestFrom(s.host.Now(), clock.Round(round))
		return ok && s.knowsTime()
	})
}

func (s *Session) releaseWhile(list *[]timeWait, isOver func(until uint64) bool) {
	for len(*list) > 0 && isOver((*list)[0].until) {
		then := (*list)[0].then
		(*list)[0] = timeWait{}
		*list = (*list)[1:]
		s.underWay--
		then(nil)
	}
}

// expireWaits fails the waits whose time is over, or all if the session can do no more.
func (s *Session) expireWaits(now time.Duration) {
	err := s.exclusion()
	if s.closed {
		err = ErrClosed
	}
	var over []timeWait
	for _, list := range [...]*[]timeWait{&s.time.forLatest, &s.time.forPassed} {
		*list = slices.DeleteFunc(*list, func(w timeWait) bool {
			isOver := err != nil || now >= w.deadline || w.of != nil && w.of.hasEnded()
			if isOver {
				over = append(over, w)
			}
			return isOver
		})
	}
	if len(over) > 0 && err == nil && s.knowsTime() {
		err = fmt.Errorf("%w: %s", ErrRefused, s.whyNotPassed())
	}
	s.underWay -= len(over)
	for _, w := range over {
		w.then(cmp.Or(err, ErrNoTime))
	}
}

// KeepTime gives the answers whose revisions have passed, and polls the councillors if that is due. Flush and Tick do so too.
func (s *Session) KeepTime() {
	s.releaseWaits()
	frame.PollTime(s.clock(), s.host.Now(), s.host.Send)
}

// UntilTimeIsDue returns how soon a call needs [Session.KeepTime], if any does.
func (s *Session) UntilTimeIsDue() (wait time.Duration, ok bool) {
	t := &s.time
	if len(t.forLatest)+len(t.forPassed) == 0 {
		return 0, false
	}
	now := s.host.Now()
	wait = max(s.clock().NextPoll(now)-now, 0)
	if len(t.forPassed) > 0 {
		wait = min(wait, s.clock().UntilPassed(now, reference.Time(t.forPassed[0].until)))
	}
	return wait, true
}
