package tuning

import (
	"testing"
	"time"
)

// Two timers race for each sleep, and the one that loses must not cut the next short.
func TestAnAlarmNeverWakesEarly(t *testing.T) {
	alarm := NewAlarm()
	defer alarm.Close()
	for i := range 100 {
		d, began := time.Duration(i%5-1)*300*time.Microsecond, time.Now()
		alarm.Set(d)
		alarm.Wait()
		if slept := time.Since(began); slept < d {
			t.Fatalf("a sleep of %v took %v", d, slept)
		}
	}
}

func TestAnotherGoroutineCanBringAnAlarmForward(t *testing.T) {
	alarm := NewAlarm()
	defer alarm.Close()
	alarm.Set(time.Hour)
	go alarm.Set(time.Millisecond)
	alarm.Wait()
}
