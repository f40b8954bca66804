package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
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
		for _, o := range withoutUnseen(byKey[key]) {
			returned := int64(o.Return)
			if o.Outcome == Unknown {
				returned = math.MaxInt64
			}
			search = append(search, porcupine.Operation{ClientId: o.Client, Input: o, Call: int64(o.Call), Return: returned})
		}
		if result := porcupine.CheckOperationsTimeout(model, search, patience); result != porcupine.Ok {
			verdict := ErrNotLinearizable
			if result == porcupine.Unknown {
				verdict = ErrUndecided
			}
			_, info := porcupine.CheckOperationsVerbose(model, search, patience)
			return errors.Join(fmt.Errorf("%w at key %q: see history.html and history.json in %s", verdict, key, dir), h.save(dir, info))
		}
	}
	return nil
}

// withoutUnseen drops puts of unknown outcome that left no trace, since each
// doubles the search. Every answer shows the key's revision, so if each revision
// shown is that of an answered write or of a value that was read, the other
// puts explain nothing. Dropping a write that may never have happened cannot
// make a bad history pass.
func withoutUnseen(operations []*Operation) []*Operation {
	explained, read := map[uint64]bool{0: true}, map[string]bool{}
	for _, o := range operations {
		if o.Outcome == Answered && o.Kind == client.Get {
			explained[o.Revision], read[o.Value] = true, true
		} else if o.Outcome == Answered && !o.Conflict {
			explained[o.Index] = true
		}
	}
	if slices.ContainsFunc(operations, func(o *Operation) bool { return !explained[o.Revision] || o.Outcome == Unknown && !explained[o.Expect] }) {
		return operations
	}
	return slices.DeleteFunc(operations, func(o *Operation) bool { return o.Outcome == Unknown && o.Kind == client.Put && !read[o.Value] })
}

func (h History) save(dir string, info porcupine.LinearizationInfo) error {
	for _, n := range h.Notes {
		info.AddAnnotations([]porcupine.Annotation{{Tag: "faults", Start: int64(n.At), Description: n.Text}})
	}
	file, _ := json.MarshalIndent(h, "", " ") // strings and numbers always encode
	return errors.Join(os.WriteFile(filepath.Join(dir, "history.json"), file, 0o644), porcupine.VisualizePath(model, info, filepath.Join(dir, "history.html")))
}
