package window

import "time"

// An Overdraft is room that a sender's windows share: as much as those that are not full have had answered in the last overdraftTime.
//
// On a machine with no processor to spare every answer is late, however few calls are under way, and each window closes to its
// spare few. That is enough for most, but the busiest would refuse calls that cost next to nothing more. In a real overload
// all are full, and there is no overdraft.
type Overdraft struct {
	used            int
	period          int64
	earned, earning int // in the period before, and in this one
}

const overdraftTime = 250 * time.Millisecond

// New returns a window that counts towards the overdraft.
func (o *Overdraft) New(limits Limits) Window {
	w := New(limits)
	w.overdraft = o
	return w
}

// MayOverdraw reports whether a weight may leave though the window, which is from [Overdraft.New], is full.
// It may at most double, so that no long queue leaves at once for one quick answer.
func (w *Window) MayOverdraw(weight int, now time.Duration) bool {
	o := w.overdraft
	return w.overdrawn < w.size && int64(now/overdraftTime) <= o.period+1 && o.used+weight <= max(o.earned, o.earning)
}

func (o *Overdraft) earn(weight int, now time.Duration) {
	if period := int64(now / overdraftTime); period != o.period {
		o.period, o.earned, o.earning = period, o.earning, 0
	}
	o.earning += weight
}

func (w *Window) account() {
	if over := max(0, -w.Room()); w.overdraft != nil {
		w.overdraft.used, w.overdrawn = w.overdraft.used+over-w.overdrawn, over
	}
}
