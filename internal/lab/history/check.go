package history

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"time"

	"github.com/anishathalye/porcupine"

	"quayside.example/ledgerwatch/client"
)

// The ways in which a check fails.
var (
	ErrNotLinearizable = errors.New("the history is not linearizable")
	ErrUndecided       = errors.New("the history could not be decided in time")
)

// Check returns nil if every key's operations are linearizable, searching for
// up to patience on each. Otherwise it leaves the whole history in dir as JSON,
// beside a page that draws the key at fault.
func (h History) Check(dir string, patience time.Duration) error {
	byKey := map[string][]*Operation{}
	for i := range h.Operations {
		if o := &h.Operations[i]; o.Outcome == Answered || o.Outcome == Unknown && o.Kind != client.Get {
			byKey[o.Key] = append(byKey[o.Key], o)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		var search []porcupine.Operation
		var last int64
		for _, o := range byKey[key] {
			returned := int64(o.Return)
			last = max(last, int64(o.Call), returned)
			if o.Outcome == Unknown {
				returned = math.MaxInt64
			}
			search = append(search, porcupine.Operation{ClientId: o.Client, Input: o, Call: int64(o.Call), Return: returned})
		}
		search = append(search, porcupine.Operation{Input: theEnd, Call: last + 1, Return: last + 2})
		model := modelOf(byKey[key])
		verdicts := map[porcupine.CheckResult]error{porcupine.Illegal: ErrNotLinearizable, porcupine.Unknown: ErrUndecided}
		if verdict := cmp.Or(checkClock(byKey[key]), checkRevisions(byKey[key]), verdicts[porcupine.CheckOperationsTimeout(model, search, patience)]); verdict != nil {
			_, info := porcupine.CheckOperationsVerbose(model, search, patience)
			return errors.Join(fmt.Errorf("%w at key %q: see history.html and history.json in %s", verdict, key, dir), h.save(dir, model, info))
		}
	}
	return nil
}

// checkClock demands that the clock of one key's shard never goes back from an answer to a later call, and that a new revision is above it.
// The model cannot: a write that changes nothing, and is sent twice, gives a later time than that at which it took effect.
// A direct or backdated get gives no clock, but a revision at which it was true. Later calls are held to that too.
func checkClock(operations []*Operation) error {
	calls := slices.DeleteFunc(slices.Clone(operations), func(o *Operation) bool { return o.Outcome != Answered })
	answers := slices.Clone(calls)
	slices.SortFunc(calls, func(a, b *Operation) int { return cmp.Compare(a.Call, b.Call) })
	slices.SortFunc(answers, func(a, b *Operation) int { return cmp.Compare(a.Return, b.Return) })
	var clock uint64
	for _, o := range calls {
		for ; len(answers) > 0 && answers[0].Return < o.Call; answers = answers[1:] {
			clock = max(clock, answers[0].Index)
		}
		if o.Index < clock && !o.Direct && !o.Backdated || o.Index == clock && o.changed() {
			return fmt.Errorf("%w (the call at %v gives the time %d, after an answer with %d)", ErrNotLinearizable, o.Call, o.Index, clock)
		}
	}
	return nil
}

// checkRevisions demands that each get of one key is true at the revision that it gives, even beside a write that is under way.
// A watch from there would otherwise miss that write, and reads of other keys there would make no snapshot.
func checkRevisions(operations []*Operation) error {
	writes := slices.DeleteFunc(slices.Clone(operations), func(o *Operation) bool { return o.Outcome != Answered || !o.changed() })
	slices.SortFunc(writes, func(a, b *Operation) int { return cmp.Compare(a.Index, b.Index) })
	mayBeDeleted := slices.ContainsFunc(operations, func(o *Operation) bool { return o.Kind == client.Delete && o.Outcome == Unknown })
	for _, o := range operations {
		n := sort.Search(len(writes), func(i int) bool { return writes[i].Index > o.Index })
		if o.Kind != client.Get || n == 0 {
			continue
		}
		if last := writes[n-1]; o.Found && o.Revision < last.Index || !o.Found && last.Kind == client.Put && !mayBeDeleted {
			return fmt.Errorf("%w (the get at %v gives the revision %d, and lacks the write at %d)", ErrNotLinearizable, o.Call, o.Index, last.Index)
		}
	}
	return nil
}

func (h History) save(dir string, model porcupine.Model, info porcupine.LinearizationInfo) error {
	for _, n := range h.Notes {
		info.AddAnnotations([]porcupine.Annotation{{Tag: "faults", Start: int64(n.At), Description: n.Text}})
	}
	return errors.Join(h.Save(dir), porcupine.VisualizePath(model, info, filepath.Join(dir, "history.html")))
}

// Save writes history.json into a directory.
func (h History) Save(dir string) error {
	file, _ := json.MarshalIndent(h, "", " ") // strings and numbers always encode
	return os.WriteFile(filepath.Join(dir, "history.json"), file, 0o644)
}

// CheckInOrder is Check for a caller that knows the order in which the operations took effect, and so needs no search.
// They must be listed in that order, and all have answers.
func (h History) CheckInOrder() error {
	records, lastCall := map[string]record{}, map[string]time.Duration{}
	byKey := map[string][]*Operation{}
	for i := range h.Operations {
		o := &h.Operations[i]
		ok, after := records[o.Key].step(o, false)
		if !ok || o.Return < lastCall[o.Key] {
			return fmt.Errorf("%w at key %q, in the call from %v to %v: %.100s", ErrNotLinearizable, o.Key, o.Call, o.Return, o)
		}
		records[o.Key], lastCall[o.Key] = after, max(lastCall[o.Key], o.Call)
		byKey[o.Key] = append(byKey[o.Key], o)
	}
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		if err := checkRevisions(byKey[key]); err != nil {
			return fmt.Errorf("%w at key %q", err, key)
		}
	}
	return nil
}
