package main

import (
	"cmp"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// searchPatience is how long the search of one key's calls may take. Most take under a millisecond.
const searchPatience = 20 * time.Second

// checkBySearch asks for a second opinion. A search that does not finish leaves the key undecided.
func (k *keyRecord) checkBySearch(patience time.Duration) {
	switch last := k.calls[len(k.calls)-1]; search(k.calls, patience) {
	case porcupine.Illegal:
		k.breaks(linearizable, last, "Porcupine finds no order for the %d calls on this key up to that one", len(k.calls))
	case porcupine.Unknown:
		k.breaks(undecided, last, "Porcupine has not finished with the %d calls on this key up to that one in %v", len(k.calls), patience)
	}
}

// search looks for an order that explains a key's answers, with no use of revisions or histories. It passes over
// the keys on which that would not be cheap, and which are judged by their revisions alone.
//
// Writes that waited through an outage all overlap, and have too many orders. It then tries only that of their revisions.
// An order that is found so explains the answers as well as any other, but finding none decides nothing.
func search(calls []*Call, patience time.Duration) porcupine.CheckResult {
	var ops []porcupine.Operation
	var writes []*Call
	doubts := 0
	for _, c := range calls {
		op := porcupine.Operation{Input: c, Call: int64(c.Start), Return: int64(c.End)}
		switch {
		case c.inDoubt():
			op.Return, doubts = 1<<62, doubts+1
		case !c.answered() || c.Op == "history":
			continue
		case c.Outcome == wrote:
			writes = append(writes, c)
		}
		ops = append(ops, op)
	}
	if ops = withoutImpliedReads(ops); len(ops) > 200 || doubts > 4 {
		return porcupine.Ok
	}
	if result := porcupine.CheckOperationsTimeout(register(nil), ops, patience/10); result != porcupine.Unknown {
		return result
	}
	slices.SortStableFunc(writes, func(a, b *Call) int { return cmp.Compare(a.Rev, b.Rev) })
	if porcupine.CheckOperationsTimeout(register(writes), ops, patience) == porcupine.Ok {
		return porcupine.Ok
	}
	return porcupine.Unknown
}

// register returns the model of one key. It takes the acknowledged writes in the given order, or with nil in any.
func register(order []*Call) porcupine.Model {
	type key struct {
		held    string
		written int // of the order
	}
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{key{}} },
		Step: func(state, input, _ any) []any {
			k, c := state.(key), input.(*Call)
			if c.Outcome == wrote && order != nil {
				if order[k.written] != c {
					return nil
				}
				k.written++
			}
			switch {
			case c.inDoubt():
				return []any{k, key{c.Value, k.written}}
			case c.Outcome == wrote && (c.IfRev == 0) == (k.held == ""), c.Outcome == wrote && c.IfRev == always && c.Op == "put":
				return []any{key{c.Value, k.written}}
			case c.Outcome == absent && k.held == "", c.Outcome == saw && k.held != "" && (c.Got == "" || c.Got == k.held):
				return []any{k}
			}
			return nil
		},
	}
	return model.ToModel()
}

// withoutImpliedReads drops each read that spans another with the same answer, since it can take effect at the same moment.
// Reads that waited through an outage all overlap, and a search would try every subset of them.
func withoutImpliedReads(ops []porcupine.Operation) (rest []porcupine.Operation) {
	type answer struct{ outcome, got string }
	latestStart := map[answer]int64{}
	for _, op := range ops { // in the order in which they ended
		if c := op.Input.(*Call); !c.inDoubt() && c.Outcome != wrote {
			said := answer{c.Outcome, c.Got}
			if start, isSeen := latestStart[said]; isSeen && op.Call <= start {
				continue
			}
			latestStart[said] = op.Call
		}
		rest = append(rest, op)
	}
	return rest
}
