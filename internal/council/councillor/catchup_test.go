package councillor_test

import (
	"testing"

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
