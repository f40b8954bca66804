package councillor_test

import (
	"testing"

	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
)

// Each further ask would give the rogue another wait, in which no other councillor is asked.
func TestAnEmptyPageOfTheTableRestartsNoWait(t *testing.T) {
	k := newCouncil(t, 4, 4)
	late := k.seats[0]
	late.crash()
	k.decide(k.atHome(0, 4, 1)...)
	asks := 0
	k.passes = func(m *message) bool {
		switch f := m.frame.(type) {
		case *frame.TableAsk:
			asks++
		case *frame.TablePage:
			f.Rows = frame.Decisions{Height: f.Since}
		}
		return true
	}
	late.start()
	if k.run(2); asks != 1 {
		t.Errorf("it has asked %d times", asks)
	}
}

// It hands over the time only once it knows.
func TestACouncillorThatWasCutOffAsItWasRetiredIsTold(t *testing.T) {
	k := newCouncil(t, 4, 1)
	old := k.seat(k.charter().Named("council-f4").ID)
	old.isCut, k.passes = true, func(m *message) bool { return m.from != old.id && m.to != old.id }
	k.amend(chartertest.RotateKey(k.charter(), "council-f4"))
	k.join(k.charter().Named("council-f4").ID)
	k.run(20)
	old.isCut, k.passes = false, func(*message) bool { return true }
	if k.run(30); len(k.poll(1, &frame.Poll{}, old).Amendments) == 0 {
		t.Error("it has not heard of the amendment")
	}
}
