package session

import (
	"errors"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/clock"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
)

// A direct read leaves no trace, so it is true only at its shard's clock. That may lie below writes which other shards have answered,
// and a rogue leader may land a write in between after the read has missed it. A dated get goes through the ledger, in an entry that is
// dated as a write's would be. So its revision is no lower than any that was answered before it began, and every later write lies above.
//
// No cheaper way is known, since a follower cannot tell an honest entry on its way from one that is kept back (journal/dated-gets.md).

// dating says how much a get's caller depends on its date.
type dating uint8

const (
	undated        dating = iota
	datedIfCheap          // unless this session or the members lack the time, or the leader's program cannot date a get
	datedIfAnyTime        // unless both lack the time. While either has it, others may be writing
)

// Dated returns an operation as a client makes it by default. It changes only a get of a value that is not [Op.Undated].
func Dated(op Op) Op {
	if op.Kind == reference.Get && !op.Heads && !op.Undated {
		op.dating = max(op.dating, datedIfCheap)
	}
	return op
}

// AtPresent returns a dated get for a caller that goes on to read other keys at the result's Index. So it waits if only this session, or only the shard, lacks the time.
func AtPresent(get Op) Op {
	get.dating = datedIfAnyTime
	return get
}

var errTimeLapsed = errors.New("the union's time has lapsed")

// A datedGet is one under way.
type datedGet struct {
	s        *Session
	op       Op
	deadline time.Duration
	done     func(*Result, error)

	patience time.Duration // for the councillors, before it next asks whether the members still hear them
}

func (s *Session) getDated(op Op, timeout time.Duration, done func(*Result, error)) {
	g := &datedGet{s: s, op: op, deadline: s.host.Now() + min(timeout, MaxTimeout), done: done, patience: firstTimePatience}
	g.begin()
}

func (g *datedGet) left() time.Duration { return g.deadline - g.s.host.Now() }

func (g *datedGet) begin() {
	switch latest, knowsTime := g.s.latest(); {
	case g.op.dating == datedIfCheap && (!knowsTime || !g.s.leaderDatesGets(g.op.Key)):
		g.s.start(g.op, g.left(), g.done)
	case knowsTime:
		g.order(latest)
	default:
		g.s.start(g.op, g.left(), g.takeUndated)
	}
}

// leaderDatesGets reports false while the leader of a key's shard has yet to be upgraded. Each get would then take three round trips.
func (s *Session) leaderDatesGets(key []byte) bool {
	if s.buildOf == nil || s.charter().Rules() >= charter.SixthRules {
		return true
	}
	e := s.shards[s.charter().ShardOf(key)].epoch()
	if e == nil {
		return true
	}
	build, isKnown := s.buildOf(e.Leader())
	return !isKnown || build.Protocol >= frame.ProtocolOfFloors
}

// order asks for an entry that is dated at a floor or above.
func (g *datedGet) order(floor reference.Time) {
	op := g.op
	op.floor = floor
	g.s.start(op, g.left(), func(result *Result, err error) {
		switch {
		case errors.Is(err, errTimeLapsed), err == nil && result.Index < uint64(floor) && !g.s.knowsTime():
			g.begin()
		case err != nil, result.Index >= uint64(floor), g.op.dating == datedIfCheap && !result.membersKnowTime():
			g.done(result, err)
		default: // the leader speaks protocol 8, has no time, or dates its entries early
			g.settle(floor)
		}
	})
}

// settle waits for the key's shard to be settled through a floor, as a listing would, and then reads the key again.
func (g *datedGet) settle(floor reference.Time) {
	again := func(_ uint64, err error) {
		if err != nil {
			g.done(nil, err)
			return
		}
		g.s.start(g.op, g.left(), func(result *Result, err error) {
			if err == nil { // every write through the floor had been made before this read
				result.Index = max(result.Index, uint64(floor))
			}
			g.done(result, err)
		})
	}
	readUnbounded(g.s, g.left(), again, func(r *reading, end func(uint64)) error {
		r.waits = true
		r.settle([]charter.Shard{g.s.charter().ShardOf(g.op.Key)}, reference.Spans{reference.Only(g.op.Key)}, uint64(floor), end)
		return nil
	})
}

// takeUndated takes the outcome of a plain get. If the members know the time, others may be writing, so this session must learn it too.
// So it must if the councillors still reply, as they do while they jump.
func (g *datedGet) takeUndated(result *Result, err error) {
	areSilent := g.s.clock().Silence(g.s.host.Now()) >= clock.GatewayBears
	if err != nil || areSilent && !result.membersKnowTime() {
		g.done(result, err)
		return
	}
	until := min(g.s.host.Now()+g.patience, g.deadline)
	g.patience *= 2
	g.s.whenTimeIsKnown(until, func(err error) {
		if err == nil || errors.Is(err, ErrNoTime) && until < g.deadline {
			g.begin()
		} else {
			g.done(nil, err)
		}
	})
}

// membersKnowTime reports whether two of those who signed a result had the union's time.
func (r *Result) membersKnowTime() bool {
	if r.read != nil {
		return r.read.answers().Stamp() != 0
	}
	return r.Vouches().Stamp() != 0
}

// undate has the gets that wait for a dated entry begin again without one, once the time has lapsed. Followers may no longer take that entry.
func (s *Session) undate(h *shard) {
	for c := range h.all {
		if c.floor != 0 {
			s.end(c, nil, errTimeLapsed)
		}
	}
}
