package clock_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/clock"
	"quayside.example/ledgerwatch/reference"
)

func TestNoLatestFallsBelowAnEarliestAndTimeReturns(t *testing.T) {
	seeds := uint64(60)
	if os.Getenv("LEDGERWATCH_LONG") == "1" {
		seeds = 1500
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, seed, 4+int(seed%6))
			u.keepers[0].isRogue = u.IntN(3) > 0
			for range 40 {
				u.trouble()
				u.play(u.upTo(clock.Span))
			}
			u.heal()
			u.play(3 * clock.Span)
			u.awaitTime(20 * time.Second)
			if u.ahead() > 100*day {
				t.Errorf("a rogue has moved the time by %v", u.ahead())
			}
		})
	}
}

// trouble does one random harm.
func (u *union) trouble() {
	k := u.keepers[u.IntN(len(u.keepers))]
	m := []*machine{&k.machine, &u.readers[u.IntN(len(u.readers))].machine}[u.IntN(2)]
	switch n := u.IntN(24); {
	case n < 1:
		for _, k := range u.keepers {
			k.start()
		}
	case n < 4:
		k.kill()
		u.after(u.upTo(clock.Span), k.start)
	case n < 7:
		by := []time.Duration{-day, -time.Second, 100 * ms, time.Second, day}[u.IntN(5)]
		for _, k := range u.keepers {
			k.skew += by
		}
	case n < 9:
		u.amendAtRandom()
	case n < 11:
		k.sync = u.upTo(clock.Span)
	case n < 16:
		m.out, m.back = time.Duration(u.IntN(2))*u.upTo(time.Second), time.Duration(u.IntN(2))*u.upTo(time.Second)
	case n < 22:
		for _, k := range u.keepers {
			m.isCutFrom[k.id] = u.IntN(3) == 0
		}
	default:
		u.heal()
	}
}

// amendAtRandom changes the councillors, whether or not the last change is over.
func (u *union) amendAtRandom() {
	var changes []charter.Change
	for _, id := range u.charter.Councillors() {
		if u.IntN(3) == 0 {
			changes = append(changes, u.rotation(id))
		}
	}
	if firm := fmt.Sprint("f", u.charter.Firms()+1); changes == nil {
		changes = append(changes, chartertest.AddFirm(firm), chartertest.AddCouncillor(firm))
	}
	u.amend(2*clock.Span, changes...)
}

func (u *union) heal() {
	for _, k := range u.keepers {
		k.out, k.back, k.sync = 0, 0, ms
		clear(k.isCutFrom)
	}
	for _, r := range u.readers {
		r.out, r.back = 0, 0
		clear(r.isCutFrom)
	}
}

// settled returns eight councillors that have kept time for a while.
func settled(t *testing.T) *union {
	u := newUnion(t, 1, 8)
	u.play(5 * time.Second)
	return u
}

func (u *union) mustBeAhead(by time.Duration) {
	u.t.Helper()
	u.awaitTime(0)
	if (u.ahead() - by).Abs() > 60*ms {
		u.t.Errorf("the time is %v ahead, and should be %v", u.ahead(), by)
	}
}

func TestANewUnionHasTimeAtOnceAndKeepsIt(t *testing.T) {
	u := newUnion(t, 1, 8)
	u.awaitTime(3 * clock.GatewayPace)
	for range 3000 {
		u.play(7 * ms)
		u.mustBeAhead(0)
		r := u.readers[0]
		if latest, _ := r.Latest(r.timer()); latest.Sub(r.Earliest(r.timer())) > 4*ms {
			t.Fatalf("at %v the interval is %v wide", u.now, latest.Sub(r.Earliest(r.timer())))
		}
	}
}

func TestTimeNeedsFiveOfEight(t *testing.T) {
	u := settled(t)
	for down, k := range u.keepers[:4] {
		k.kill()
		if u.play(2 * clock.Span); u.hasTime() != (down < 3) {
			t.Errorf("with %d down, having a latest is %t", down+1, u.hasTime())
		}
	}
}

func TestOnlyFiveWallClocksMoveTheTimeAndOnlyForward(t *testing.T) {
	u := settled(t)
	for _, k := range u.keepers[:5] {
		u.mustBeAhead(0)
		k.skew = day
		u.play(2 * clock.Span)
	}
	u.mustBeAhead(day)
	for _, k := range u.keepers {
		k.skew = -day
		k.start()
	}
	u.play(clock.Span + 500*ms)
	if u.awaitTime(0); u.ahead() < day-time.Second {
		t.Errorf("after a restart the time is only %v ahead", u.ahead())
	}
}

func TestARestartOfAllGainsNoTime(t *testing.T) {
	u := settled(t)
	for range 10 {
		for _, k := range u.keepers {
			k.start()
		}
		u.play(clock.Span + 400*ms)
		u.mustBeAhead(0)
	}
}

func TestACouncillorWithAnOldOrLostRecordCatchesUpBeforeItPromises(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		u := settled(t)
		k, record := u.keepers[0], u.keepers[0].disk
		for _, skew := range []time.Duration{day, 0} {
			for _, k := range u.keepers {
				k.skew = skew
			}
			u.play(2 * clock.Span)
		}
		if k.disk = record; isLost {
			k.disk = clock.Lost
		}
		passed := u.passed
		for k.start(); k.State() != clock.Serving && u.now < time.Minute; {
			u.play(ms)
		}
		if reply := k.answer(clock.Ask{}); reply.State != clock.Serving || reply.Number < passed {
			t.Errorf("lost=%t: it answers %+v, though %d had passed", isLost, reply, passed)
		}
	}
}

func TestAWhollyNewCouncilStartsAboveTheOld(t *testing.T) {
	u := settled(t)
	var changes []charter.Change
	for _, k := range u.keepers {
		k.skew, changes = day, append(changes, u.rotation(k.id))
	}
	u.play(2 * clock.Span)
	u.amend(0, changes...)
	u.play(clock.Span + 500*ms)
	if u.awaitTime(0); u.ahead() < day-time.Second {
		t.Errorf("the new councillors are only %v ahead", u.ahead())
	}
}

func TestAThawedReaderIsRightByThePollsThatItDemands(t *testing.T) {
	u := settled(t)
	r := u.readers[1]
	r.out = day
	u.play(time.Second)
	r.began, r.out = time.Second, 0 // so its timer has missed that second
	if stale, ok := r.Latest(r.timer()); !ok || stale >= u.passed {
		t.Fatal("the reader was not misled")
	}
	round, passed := r.Demand(), u.passed
	if _, ok := r.LatestFrom(r.timer(), round); ok {
		t.Error("it has a latest before it has polled")
	}
	for end := u.now + clock.Span; u.now < end; u.play(ms) {
		if latest, ok := r.LatestFrom(r.timer(), round); ok && latest < passed {
			t.Fatalf("its latest is %v too low", passed.Sub(latest))
		} else if ok {
			return
		}
	}
	t.Error("it gets no latest")
}

func TestWaitsAndRefusals(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 1)
	r, n := clock.NewReader(c, clock.ServerPace, 7), reference.TimeOf(dawn)
	ask, councillors := r.Poll(0)
	for _, process := range []uint64{8, 7} {
		if wait, ok := r.UntilReached(0, n); wait == 0 || !ok {
			t.Errorf("with no replies to its own polls it gives %v, %t", wait, ok)
		}
		ask.Process = process
		for _, id := range councillors {
			r.Hear(0, id, clock.Exactly(ask, c, n))
		}
	}
	soon := n + reference.Time(30*ms)
	if wait, ok := r.UntilReached(0, soon); wait == 0 || !ok {
		t.Errorf("for a time just ahead it gives %v, %t", wait, ok)
	}
	if _, ok := r.UntilReached(0, n+reference.Time(clock.Span)+1); ok {
		t.Error("it waits for a time that no honest machine has")
	}
	if wait := r.UntilPassed(0, soon); wait < 30*ms || r.UntilPassed(wait, soon) != 0 {
		t.Errorf("a wait of %v is not enough", wait)
	}
	if next := r.NextPoll(0); next != clock.ServerPace {
		t.Errorf("its next poll is at %v", next)
	}
}

func TestADamagedRecordIsRefused(t *testing.T) {
	record := clock.Record{State: clock.Left, List: 3, Reserve: reference.TimeOf(dawn)}
	b := record.Encode()
	if got, err := clock.ParseRecord(b); got != record || err != nil {
		t.Fatal(got, err)
	}
	for i := range b {
		_, cut := clock.ParseRecord(b[:i])
		b[i]++
		if _, changed := clock.ParseRecord(b); cut == nil || changed == nil {
			t.Errorf("damage at byte %d goes unseen", i)
		}
		b[i]--
	}
}

func startAt(t time.Time) charter.Change {
	return charter.Change{Kind: charter.SetTerm, Name: "start", Term: t.Format(time.RFC3339)}
}

func TestNoLatestIsBelowTheChartersStart(t *testing.T) {
	u := settled(t)
	u.amend(0, startAt(dawn.Add(day)))
	u.play(ms)
	u.awaitTime(clock.Span + 500*ms)
	if u.passed < reference.TimeOf(dawn.Add(day)) {
		t.Errorf("there is a latest while the time is only %v ahead", u.ahead())
	}
}

func TestANewStartEndsAHandoverThatLacksItsQuorum(t *testing.T) {
	u := settled(t)
	var changes []charter.Change
	for _, k := range u.keepers[:4] {
		k.kill()
		changes = append(changes, u.rotation(k.id))
	}
	u.amend(0, changes...)
	if u.play(5 * clock.Span); u.hasTime() {
		t.Fatal("four of eight have handed over")
	}
	u.amend(0, startAt(dawn.Add(u.now)))
	u.awaitTime(time.Second)
}

func TestACouncillorWhoseTimerHasRacedSoonCountsAgain(t *testing.T) {
	u := settled(t)
	k := u.keepers[0]
	setRate := func(rate float64) { k.began, k.rate = u.now-time.Duration(float64(k.timer())/rate), rate }
	k.out, k.sync = 3*ms, 3*ms
	setRate(1000)
	u.play(5 * time.Second)
	setRate(1)
	for _, other := range u.keepers[1:4] {
		other.kill()
	}
	u.play(10 * time.Second)
	u.mustBeAhead(0)
}

func TestNobodySpinsForATimeJustAboveTheReserve(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 1)
	r, n := clock.NewReader(c, clock.GatewayPace, 7), reference.TimeOf(dawn)
	ask, councillors := r.Poll(0)
	for _, id := range councillors {
		r.Hear(0, id, clock.Exactly(ask, c, n))
	}
	if wait := r.UntilPassed(2*clock.Span, n+reference.Time(clock.Span)+1); wait != clock.GatewayPace {
		t.Errorf("it asks again after %v", wait)
	}
}
