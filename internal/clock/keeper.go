package clock

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

// A Keeper keeps one councillor's number. Calls of its methods must not overlap.
//
// It says nothing that its disk does not bear out: [Keeper.Step] returns each record to save, which has force only from [Keeper.Saved] on.
type Keeper struct {
	self    charter.ID
	version int // of the charter that it follows
	start   reference.Time
	lists   []list // oldest first, from one that needs no handover

	record Record
	saving *Record // or nil

	base      reference.Time // its number at baseAt, but for the reserve
	baseAt    time.Duration
	lean      float64       // by how much it outruns the timer
	resumesAt time.Duration // when all that the process before it promised has run out

	asked Ask
	heard map[charter.ID]sample // each colleague's newest reply
}

// NewKeeper returns the keeper that a record describes. The number for its process must be random.
func NewKeeper(c *charter.Charter, self charter.ID, saved Record, process uint64, now time.Duration) *Keeper {
	k := &Keeper{self: self, version: -1, record: saved, resumesAt: now, asked: Ask{Process: process}, heard: map[charter.ID]sample{}}
	if saved.State == Serving || saved == Lost {
		k.resumesAt += Span + Span/margin
	}
	if saved.State == Serving {
		k.record.State = Resuming
	}
	k.base, k.baseAt = saved.Reserve, k.resumesAt
	k.Follow(c)
	return k
}

// Follow takes a newer charter.
func (k *Keeper) Follow(c *charter.Charter) {
	if c.Version() > k.version {
		k.version, k.lists = c.Version(), listsOf(c)
		k.Raise(reference.TimeOf(c.StartOfTime()))
	}
}

// Raise has the number go up to a time, once the present promise has run out. A restart before then forgets it.
func (k *Keeper) Raise(to reference.Time) { k.start = max(k.start, to) }

// State returns the state that the keeper's replies show.
func (k *Keeper) State() State { return k.record.State }

// Answer returns the reply to a poll. The timer must have been read after the poll came.
func (k *Keeper) Answer(now time.Duration, wall time.Time, ask Ask) Reply {
	n := k.number(now)
	return Reply{Ask: ask, State: k.record.State, List: max(k.record.List, 0), Number: n, Reserve: max(k.record.Reserve, n), Wall: reference.TimeOf(wall)}
}

func (k *Keeper) number(now time.Duration) reference.Time {
	if k.record.State == Serving {
		return min(k.unreserved(now), k.record.Reserve)
	}
	return k.unreserved(now)
}

// unreserved returns what the number would be if no reserve stopped it.
func (k *Keeper) unreserved(now time.Duration) reference.Time {
	d := now - k.baseAt
	return reference.Time(max(time.Duration(k.base)+d+time.Duration(float64(d)*k.lean), 0))
}

// Poll returns a poll and the colleagues to send it to, or none if it is not due.
func (k *Keeper) Poll(now time.Duration) (Ask, []charter.ID) {
	if k.asked.Round > 0 && now < k.asked.Sent+GatewayPace {
		return Ask{}, nil
	}
	k.asked.Round++
	k.asked.Sent = now
	var colleagues []charter.ID
	for _, l := range k.listsToHear() {
		colleagues = append(colleagues, l.members...)
	}
	slices.Sort(colleagues)
	return k.asked, slices.DeleteFunc(slices.Compact(colleagues), func(id charter.ID) bool { return id == k.self })
}

// Hear takes a colleague's reply.
func (k *Keeper) Hear(now time.Duration, from charter.ID, reply Reply) {
	if k.asked.covers(reply.Ask) && reply.Ask.Round > k.heard[from].Ask.Round {
		k.heard[from] = sample{reply, now}
	}
}

// lately returns the recent replies of a list's members, and the keeper's own if it is one.
func (k *Keeper) lately(now time.Duration, wall time.Time, l list) []sample {
	var samples []sample
	for _, id := range l.members {
		if s, ok := k.heard[id]; id == k.self {
			samples = append(samples, sample{k.Answer(now, wall, Ask{Sent: now}), now})
		} else if ok && now-s.received < Span {
			samples = append(samples, s)
		}
	}
	return samples
}

// NextStep returns when Poll and Step are next due.
func (k *Keeper) NextStep(now time.Duration) time.Duration {
	next := k.asked.Sent + GatewayPace
	if now < k.resumesAt {
		return min(next, k.resumesAt)
	}
	if k.isBound(now) {
		return min(next, now+timeToRun(k.number(now), k.record.Reserve))
	}
	return next
}

// isBound reports whether a promise holds the number to the timer.
func (k *Keeper) isBound(now time.Duration) bool {
	return k.record.State == Serving && k.number(now) < k.record.Reserve
}

// Step renews the promise, or lets it run out in order to jump, to wait or to leave a list. It may be called at any time.
// If it returns a record, the caller syncs that and then calls Saved. Meanwhile it returns no other.
func (k *Keeper) Step(now time.Duration, wall time.Time) *Record {
	if k.saving != nil || now < k.resumesAt {
		return nil
	}
	n, isBound, course := k.number(now), k.isBound(now), k.steer(now, wall)
	switch {
	case isBound:
	case k.record.State == Serving: // its own timer may be why the promise has run out, so only the others move it on
		n = max(k.record.Reserve, course.target)
	case course.waits:
		n = max(k.base, k.record.Reserve)
	default:
		n = max(k.unreserved(now), course.target)
	}
	k.base, k.baseAt, k.lean = n, now, course.lean

	isOutdated := k.record.List < k.lists[len(k.lists)-1].version
	switch {
	case k.record.State == Joining || k.record.State == Left:
		k.saving = k.join(now, wall)
	case isOutdated && !isBound:
		k.saving = &Record{Left, k.record.List, k.record.Reserve}
	case !isOutdated && k.mayRenew(n, isBound, course):
		k.saving = &Record{Serving, k.record.List, n + span}
	}
	return k.saving
}

func (k *Keeper) mayRenew(n reference.Time, isBound bool, c course) bool {
	// After a start or a lapse it first hears the others, so that it neither promises from an old disk nor follows a timer that races.
	hasCaughtUp := isBound || c.hasQuorum
	isOnCourse := !c.waits && c.target <= n+leap
	return hasCaughtUp && isOnCourse && k.record.Reserve <= n+span-reference.Time(renewAfter)
}

// Saved says that the last record from Step is synced.
func (k *Keeper) Saved() { k.record, k.saving = *k.saving, nil }
