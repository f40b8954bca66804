package member

import (
	"slices"

	"quayside.example/ledgerwatch/reference"
)

// Before rules 4 nothing in the ledger keeps a credit from overtaking an undecided add that was judged short, which makes that false.
// So a leader notes such adds, and its lobby holds credits back where it may. Package client refuses the false verdicts that remain.
type shortfalls struct {
	keys     map[uint64][]string // by proposal
	count    map[string]int
	gathered []string // the accounts that patient transactions debit in the entry that is being gathered
}

// credits reports whether a step prepares a credit to an account of some kind.
func credits(s *reference.Step, isOfKind func(key string) bool) bool {
	return s != nil && s.Prepare && s.Txn != nil && slices.ContainsFunc(s.Txn.Actions, func(a reference.Action) bool {
		return a.By > 0 && isOfKind(string(a.Key))
	})
}

// holdsBack reports whether a step could make a shortfall false.
func (f *shortfalls) holdsBack(s *reference.Step) bool {
	return len(f.count) > 0 && credits(s, func(key string) bool { return f.count[key] > 0 })
}

// needsNextEntry reports whether that is not known until the entry that is being gathered has run.
func (f *shortfalls) needsNextEntry(s *reference.Step) bool {
	return len(f.gathered) > 0 && credits(s, func(key string) bool { return slices.Contains(f.gathered, key) })
}

// gather takes a patient step that goes into the entry. No other is likely to reach its other shards after the credit.
func (f *shortfalls) gather(s *reference.Step) {
	for _, a := range s.Txn.Actions {
		if s.Prepare && a.Op == reference.Add && a.Floor != reference.NoFloor {
			f.gathered = append(f.gathered, string(a.Key))
		}
	}
}

// note takes the shortfalls of an entry that has run.
func (f *shortfalls) note(p *pending) {
	for _, prepared := range p.outcome.Prepared {
		actions := p.entry.Requests[prepared.Position].Step.Txn.Actions
		for _, refusal := range p.outcome.Results[prepared.Position].Vote.Refusals {
			if refusal.Fault == reference.Short && refusal.Action < len(actions) {
				key := string(actions[refusal.Action].Key)
				f.keys[prepared.Proposal] = append(f.keys[prepared.Proposal], key)
				f.count[key]++
			}
		}
	}
}

// release forgets those of the transactions that an entry has finished.
func (f *shortfalls) release(o *reference.Outcome) {
	f.gathered = nil
	for _, proposal := range o.Finished {
		for _, key := range f.keys[proposal] {
			if f.count[key]--; f.count[key] == 0 {
				delete(f.count, key)
			}
		}
		delete(f.keys, proposal)
	}
}
