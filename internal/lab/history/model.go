package history

import (
	"fmt"

	"github.com/anishathalye/porcupine"

	"quayside.example/ledgerwatch/client"
)

// model is one key, as the API promises it. It shares no code with the replica.
var model = porcupine.Model{
	Init: func() any { return record{} },
	Step: func(state, input, _ any) (bool, any) {
		next, ok := state.(record).step(input.(*Operation))
		return ok, next
	},
	DescribeOperation: func(input, _ any) string { return input.(*Operation).String() },
	DescribeState:     func(state any) string { return fmt.Sprintf("%+v", state) },
}

// A record is the state of a key.
type record struct {
	exists bool
	value  string
	// latest is the revision of the last put or delete. If vague, that write's
	// answer was lost, and latest is only the least that it can be.
	latest uint64
	vague  bool
}

// at returns the record with the revision that an answer gave, if it can have it.
func (r record) at(revision uint64) (record, bool) {
	switch {
	case !r.exists:
		return r, revision == 0
	case r.vague && revision >= r.latest:
		r.latest, r.vague = revision, false
	}
	return r, revision == r.latest
}

func (r record) step(o *Operation) (record, bool) {
	if o.Outcome == Unknown {
		// A write that never happened needs no case: it has no return, so it can
		// be ordered after everything else.
		if o.If {
			expected, holds := r.at(o.Expect)
			if !holds {
				return r, true
			}
			r = expected
		}
		return record{exists: o.Kind == client.Put, value: o.Value, latest: r.latest + 1, vague: true}, true
	}
	r, ok := r.at(o.Revision)
	switch {
	case !ok || o.Found != r.exists:
		return r, false
	case o.Kind == client.Get:
		return r, o.Value == r.value && o.Index >= r.latest
	case o.If && o.Expect != o.Revision:
		return r, o.Conflict
	}
	// Revisions only ever rise, across deletes too.
	return record{exists: o.Kind == client.Put, value: o.Value, latest: o.Index}, !o.Conflict && o.Index > r.latest
}

func (o *Operation) String() string {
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
