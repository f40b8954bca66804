package session

import (
	"fmt"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
)

// A TimeCheck keeps an amendment from starting the union's time below a revision that was answered. It reads every shard's clock.
//
// Earlier rules gave revisions of which the councillors know nothing, and which may be ahead of every wall clock. No shard's clock moves
// while the union awaits its upgrade. So before the switch the councillors are shown the highest receipt, and must have passed it.
//
// A new term "start" lets councillors begin with no handover from those before them, so it must lie above every clock.
// It is also the only word on a shard that is silent, since that one may be any way ahead of the rest.
type TimeCheck struct {
	s    *Session
	next *charter.Charter

	states     []clockState // by shard; nil if the amendment needs no check
	answered   int
	answeredAt time.Duration // when the last did, or the check began
	highest    reference.Time
	receipt    evidence.Receipt // for that
	showAt     time.Duration
}

type clockState uint8

const (
	clockUnknown clockState = iota
	clockAsked
	clockKnown
)

// CheckTime begins the check of the amendment that leads to next. It works only within [TimeCheck.Step].
func (s *Session) CheckTime(next *charter.Charter) *TimeCheck {
	t := &TimeCheck{s: s, next: next, answeredAt: s.host.Now()}
	if t.isSwitch() || t.namesStart() {
		t.states = make([]clockState, len(s.shards))
	}
	return t
}

func (t *TimeCheck) isSwitch() bool { return t.s.charter().AwaitsUpgrade() && !t.next.AwaitsUpgrade() }

func (t *TimeCheck) namesStart() bool {
	return !t.next.StartOfTime().Equal(t.s.charter().StartOfTime())
}

// Step does what is due. If the check is over and there is no error, the amendment may be published. Until then the error says what is awaited.
func (t *TimeCheck) Step() (isOver bool, err error) {
	if t.states == nil || t.s.charter().Version() >= t.next.Version() {
		return true, nil
	}
	t.askShards()
	above, now := t.highest, t.s.host.Now()
	t.showHighest(now)
	if silent := len(t.states) - t.answered; silent > 0 {
		if !t.namesStart() || silent > t.answered || now-t.answeredAt < clocksPatience {
			return false, fmt.Errorf("%w: %d of the %d shards have not told their clocks, above which the union's time must start: start their servers or recover them, see `ledgerwatch status`, and publish again",
				ErrRefused, silent, len(t.states))
		}
		above += reference.Time(clocksApart) // a stopped shard's clock has kept pace with the others' until it stopped
	}
	switch {
	case reference.TimeOf(t.next.StartOfTime()) > above || t.isSwitch() && t.s.earliest() > above:
		t.warnOfSilent()
		return true, nil
	case !t.isSwitch():
		return true, fmt.Errorf("%w: shards may have given revisions up to %s: give a start that is later than that, and than the moment of publishing", ErrRefused, above.Wall().Format(time.RFC3339))
	}
	return false, fmt.Errorf("%w: the union's time has yet to pass %s, which the shards have reached: start the councillors, see `ledgerwatch status`, and publish again",
		ErrRefused, above.Wall().Format(time.RFC3339))
}

// showHighest does not wait for the silent shards. One may be silent just because the union's time has not reached the last entries
// of the earlier program, without which its members cannot close their epoch.
func (t *TimeCheck) showHighest(now time.Duration) {
	if !t.isSwitch() || t.answered == 0 || now < t.showAt {
		return
	}
	t.showAt = now + showClockEvery
	for _, id := range t.s.charter().Councillors() {
		t.s.send(id, &frame.ShardClock{Receipt: t.receipt})
	}
}

func (t *TimeCheck) warnOfSilent() {
	var silent []charter.Shard
	for shard, state := range t.states {
		if state != clockKnown {
			silent = append(silent, charter.Shard(shard))
		}
	}
	if silent != nil {
		t.s.logger.Warn("these shards have not told their clocks; if one is ahead when it serves again, `ledgerwatch status` says so", "shards", silent)
	}
}

func (t *TimeCheck) askShards() {
	for shard, state := range t.states {
		if state == clockUnknown {
			t.states[shard] = clockAsked
			t.s.readClock(charter.Shard(shard), clocksPatience, func(r *Result, err error) { t.take(shard, r, err) })
		}
	}
}

func (t *TimeCheck) take(shard int, r *Result, err error) {
	if err != nil {
		t.states[shard] = clockUnknown
		return
	}
	t.states[shard], t.answered, t.answeredAt = clockKnown, t.answered+1, t.s.host.Now()
	if clock := reference.Time(r.Index); clock >= t.highest {
		t.highest, t.receipt = clock, r.receipt
	}
}
