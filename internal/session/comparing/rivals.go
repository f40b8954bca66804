package comparing

import (
	"slices"
	"sync"
	"time"

	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// Rivals keeps one client's transactions from sending their values in vain.
//
// Of the tries that compare a key and write it, only one can win. But the ledger keeps the values of all, and under a quota it takes only so many from a firm.
// So a try with values stands back while another may write a key that it compares, and then reads again. Only time depends on that.
type Rivals struct {
	// After calls a function later, on any goroutine.
	After func(time.Duration, func())

	mu      sync.Mutex
	writers map[string]*writer // by key, the last to begin
}

// A writer is a try that is under way.
type writer struct{ waiting []*judge }

// enter notes a try with some actions, until the function that it returns is called.
func (v *Rivals) enter(actions []session.Action) (leave func()) {
	w := new(writer)
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.writers == nil {
		v.writers = map[string]*writer{}
	}
	for _, a := range actions {
		if a.Kind != reference.Get {
			v.writers[string(a.Key)] = w
		}
	}
	return func() {
		for _, j := range v.remove(w, actions) {
			j.readAgain()
		}
	}
}

func (v *Rivals) remove(w *writer, actions []session.Action) (waiting []*judge) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, a := range actions {
		if v.writers[string(a.Key)] == w {
			delete(v.writers, string(a.Key))
		}
	}
	waiting, w.waiting = w.waiting, nil
	return waiting
}

// join has a judge wait for a writer of one of the keys that it compares, and returns that or nil.
func (v *Rivals) join(j *judge) *writer {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, c := range j.txn.If {
		if w := v.writers[string(c.Key)]; w != nil {
			w.waiting = append(w.waiting, j)
			return w
		}
	}
	return nil
}

// withdraw reports whether the judge was still waiting.
func (v *Rivals) withdraw(j *judge, w *writer) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	i := slices.Index(w.waiting, j)
	if i >= 0 {
		w.waiting = slices.Delete(w.waiting, i, i+1)
	}
	return i >= 0
}

func (j *judge) mindsRivals() bool { return j.Rivals != nil && j.Charter().Limits().Quota != 0 }

// standBack has the judge read again later in place of a try, if a rival is likely to make that fail. It never does so twice for the same revisions,
// since the rival may have stalled or written nothing. Nor does it in a chain, whose tries are fixed.
func (j *judge) standBack(unchanged []session.Compare, actions []session.Action) (waits bool) {
	hasValues := slices.ContainsFunc(actions, func(a session.Action) bool { return a.Kind == reference.Put })
	wasInVain := slices.EqualFunc(unchanged, j.stoodBackAt, func(a, b session.Compare) bool { return a.Number == b.Number })
	if !j.mindsRivals() || !hasValues || wasInVain || j.isInChain() {
		return false
	}
	j.stoodBackAt = unchanged
	w := j.Rivals.join(j) // from here on, another goroutine may carry the judge on
	if w != nil {
		j.Rivals.After(min(j.deadline.Sub(j.Now())/4, reference.MaxLife), func() {
			if j.Rivals.withdraw(j, w) {
				j.readAgain()
			}
		})
	}
	return w != nil
}
