package history

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/anishathalye/porcupine"

	"quayside.example/ledgerwatch/client"
)

// A record is the state of a key.
type record struct {
	exists bool
	value  string
	latest uint64 // the revision of the last put or delete
	// deleted is the revision of the delete that left the key absent, or 0 if it was never written. See someDelete.
	deleted uint64
	ended   bool
	taken   [likenesses]int // how many writes of each likeness have happened
}

// someDelete stands for the revision of a delete whose outcome is unknown.
const someDelete = math.MaxUint64

// stillAbsent plus a revision is the condition that the key has had no write since its delete there, or none at all for 0.
const stillAbsent = 1 << 61

// expectsStillAbsent returns the revision of such a condition.
func (o *Operation) expectsStillAbsent() (since uint64, ok bool) {
	return o.Expect - stillAbsent, o.If && o.Expect/stillAbsent == 1
}

// expectsUntouched reports whether a write has salvage's condition. That holds only of an absent key, and may fail for any.
func (o *Operation) expectsUntouched() bool { return o.If && o.Expect/stillAbsent == 2 }

// meets reports whether a write's condition holds, or may hold after a delete of unknown outcome.
func (r record) meets(o *Operation) bool {
	if since, ok := o.expectsStillAbsent(); ok {
		return !r.exists && (r.deleted == since || r.deleted == someDelete && since != 0)
	}
	return !o.If || o.Expect == r.revision() || o.expectsUntouched() && !r.exists
}

func (r record) revision() uint64 {
	if r.exists {
		return r.latest
	}
	return 0
}

// theEnd comes after every answer. A write of unknown outcome has no return, so
// one that never happened is ordered after this, where anything goes.
var theEnd = new(Operation)

// modelOf returns the model of the key with these operations, as the API
// promises it. It shares no code with the reference.
func modelOf(operations []*Operation) porcupine.Model {
	shown, turns := revisionsIn(operations), turnsOf(operations)
	// A delete of unknown outcome may have come and gone with a put, and left no trace but that a key is not still absent.
	mayHideWrites := slices.ContainsFunc(operations, func(o *Operation) bool { return o.Kind == client.Delete && o.Outcome == Unknown })
	return porcupine.Model{
		Init: func() any { return record{} },
		Step: func(state, input, _ any) (ok bool, next any) {
			switch r, o := state.(record), input.(*Operation); {
			case o == theEnd || r.ended:
				return true, record{ended: true}
			case o.Outcome == Unknown:
				turn, alike := turns[o]
				if alike && turn.number != r.taken[turn.likeness] {
					return false, r
				}
				ok, after := r.stepUnknown(o, shown)
				if after.taken = r.taken; alike {
					after.taken[turn.likeness]++
				}
				return ok, after
			default:
				ok, after := r.step(o, mayHideWrites)
				after.taken = r.taken
				return ok, after
			}
		},
		DescribeOperation: func(input, _ any) string { return input.(*Operation).String() },
		DescribeState:     func(state any) string { return fmt.Sprintf("%+v", state) },
	}
}

func (r record) step(o *Operation, mayHideWrites bool) (bool, record) {
	switch _, ofADelete := o.expectsStillAbsent(); {
	case o.Revision != r.revision() || o.Found != r.exists:
		return false, r
	case o.Kind == client.Get:
		return o.Value == r.value && o.Index >= r.latest, r
	case !r.meets(o), (ofADelete && mayHideWrites || o.expectsUntouched()) && o.Conflict:
		return o.Conflict, r
	case !o.changed():
		return !o.Conflict && o.Index >= r.latest, r
	}
	after := record{exists: o.Kind == client.Put, value: o.Value, latest: o.Index}
	if !after.exists {
		after.deleted = o.Index
	}
	// Revisions only ever rise, across deletes too.
	return o.Index > r.latest, after
}

// stepUnknown lets a write of unknown outcome happen only where an answer could
// show it. Trying every other place would double the search for each such write,
// and refusing an order can never make a bad history pass.
func (r record) stepUnknown(o *Operation, shown []revision) (bool, record) {
	if !r.meets(o) {
		return false, r
	}
	if o.Kind == client.Delete {
		return r.exists || o.expectsUnwritten(), record{latest: r.latest + 1, deleted: someDelete}
	}
	// Every answer gives the key's revision, so a put that left a trace wrote the
	// next revision that was shown.
	i := sort.Search(len(shown), func(i int) bool { return shown[i].number > r.latest })
	if i == len(shown) || shown[i].answered || shown[i].read && shown[i].value != o.Value {
		return false, r
	}
	return true, record{exists: true, value: o.Value, latest: shown[i].number}
}

// Writes of unknown outcome are alike if no answer could tell which of them happened. If one did, it may
// as well be the first that was called, since that could have happened whenever a later one could. So the
// search takes them in that order only. An outage leaves dozens, and it could not try every subset.
const (
	plainDeletes = iota
	unreadPuts
	unreadCreates
	likenesses
)

// A turn is a write's place among those that are like it.
type turn struct{ likeness, number int }

// turnsOf is given operations in the order of their calls.
func turnsOf(operations []*Operation) map[*Operation]turn {
	read := map[string]bool{}
	for _, o := range operations {
		if o.Kind == client.Get && o.Found {
			read[o.Value] = true
		}
	}
	turns := map[*Operation]turn{}
	var counts [likenesses]int
	for _, o := range operations {
		var likeness int
		switch {
		case o.Outcome != Unknown:
			continue
		case o.Kind == client.Delete && !o.If:
			likeness = plainDeletes
		case o.Kind == client.Put && !read[o.Value] && !o.If:
			likeness = unreadPuts
		case o.Kind == client.Put && !read[o.Value] && o.Expect == 0:
			likeness = unreadCreates
		default:
			continue
		}
		turns[o] = turn{likeness, counts[likeness]}
		counts[likeness]++
	}
	return turns
}

// A revision is what a history shows of one write.
type revision struct {
	number   uint64
	answered bool // an answered write says that it made it
	read     bool
	value    string // if it was read
}

// revisionsIn returns, in order, the revisions that operations were given.
func revisionsIn(operations []*Operation) []revision {
	shown := map[uint64]revision{}
	for _, o := range operations {
		found := shown[o.Revision]
		if found.number = o.Revision; o.Kind == client.Get {
			found.read, found.value = true, o.Value
		}
		shown[o.Revision] = found
		if o.changed() {
			made := shown[o.Index]
			made.number, made.answered = o.Index, true
			shown[o.Index] = made
		}
	}
	return slices.SortedFunc(maps.Values(shown), func(a, b revision) int { return cmp.Compare(a.number, b.number) })
}

func (o *Operation) String() string {
	if o == theEnd {
		return "the end"
	}
	text := "get"
	switch o.Kind {
	case client.Put:
		text = fmt.Sprintf("put %q", o.Value)
	case client.Delete:
		text = "delete"
	}
	if o.If {
		text += fmt.Sprint(" if at ", o.Expect)
	}
	switch {
	case o.Outcome != Answered:
		return fmt.Sprint(text, ": ", o.Outcome)
	case o.Kind == client.Get:
		return fmt.Sprintf("%s: %q at %d", text, o.Value, o.Revision)
	case o.Conflict:
		return fmt.Sprint(text, ": conflict with ", o.Revision)
	}
	return fmt.Sprint(text, ": from ", o.Revision, " to ", o.Index)
}
