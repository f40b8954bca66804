package loop

import (
	"testing"
	"testing/synctest"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

func newAdmission() *Loop {
	return &Loop{timer: since(time.Now()), admission: admissionQueue{knock: make(chan struct{}, 1), queues: map[charter.Firm]*firmQueue{}}}
}

// fill has a firm's batches join its queue until one is turned away.
func fill(l *Loop, firm charter.Firm, calls int) (joined int) {
	for ; ; joined++ {
		queue := l.admission.reserve(firm, calls, 0)
		if queue == nil {
			return joined
		}
		from := transport.Peer{Member: charter.ID(firm)}
		l.admission.join(queue, waiter{Event: Event{From: from, Frame: new(frame.Requests)}, weight: calls})
	}
}

// The time is simulated, since a firm is charged for any pause of the process during its turn.
func TestFirmsGetEqualSharesWhateverTheSizeOfTheirBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, sizes := newAdmission(), []int{1, 50, frame.MaxCalls}
		var served [3]int
		for range 2000 {
			for firm, calls := range sizes {
				fill(l, charter.Firm(firm), calls)
			}
			l.Admit(100, func(from transport.Peer, _ frame.Frame) { served[from.Member] += sizes[from.Member] })
		}
		for _, n := range served {
			if n == 0 || max(n-served[0], served[0]-n) > frame.MaxCalls+quantum {
				t.Fatalf("served %v", served)
			}
		}
	})
}

func TestALongLineTurnsAwayItsOwnFirmOnly(t *testing.T) {
	l := newAdmission()
	if joined := fill(l, 0, 64); joined != maxQueueWeight/64 {
		t.Errorf("%d batches joined", joined)
	}
	queue := l.admission.reserve(1, 1, 0)
	if queue == nil {
		t.Fatal("another firm was turned away")
	}
	l.admission.join(queue, waiter{weight: 1}) // a bad frame
	if l.admission.reserve(1, 1, 2*maxQueueWait) != nil {
		t.Error("a batch joined a queue that is not moving")
	}
	filled := l.Admit(2*maxQueueWeight, func(transport.Peer, frame.Frame) {})
	if filled || l.admission.reserve(0, 1, 2*maxQueueWait) == nil || l.admission.reserve(1, 1, 2*maxQueueWait) == nil {
		t.Error("the queues did not empty")
	}
}

func TestFirmsGetEqualTimeWhateverTheirRequestsCost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, costs := newAdmission(), []time.Duration{20 * time.Microsecond, 2 * time.Millisecond}
		var spent [2]time.Duration
		for range 500 {
			fill(l, 0, 1)
			fill(l, 1, 1)
			l.Admit(100, func(from transport.Peer, _ frame.Frame) {
				time.Sleep(costs[from.Member])
				spent[from.Member] += costs[from.Member]
			})
		}
		if (spent[0] - spent[1]).Abs() > 2*costs[1] {
			t.Errorf("the firms had %v", spent)
		}
	})
}
