package history

import (
	"errors"
	"testing"

	"quayside.example/ledgerwatch/next/client"
)

func TestKept(t *testing.T) {
	for name, c := range map[string]struct {
		key  string
		read Operation
		lost bool
	}{
		"there":                       {insertMark, Operation{Found: true, Revision: 5, Index: 9, Value: "v"}, false},
		"gone":                        {insertMark, Operation{Index: 9}, true},
		"changed":                     {insertMark, Operation{Found: true, Revision: 5, Index: 9, Value: "w"}, true},
		"overwritten":                 {"k", Operation{Found: true, Revision: 7, Index: 9, Value: "w"}, false},
		"back at an earlier revision": {"k", Operation{Found: true, Revision: 3, Index: 9, Value: "u"}, true},
		"on a shard that went back":   {"k", Operation{Index: 4}, true},
	} {
		c.read.Kind, c.read.Key, c.read.Outcome, c.read.Call = client.Get, c.key, Answered, 2
		h := History{Operations: []Operation{{Kind: client.Put, Key: c.key, Value: "v", Outcome: Answered, Index: 5, Return: 1}, c.read}}
		if n, err := h.Kept(); n != 1 || errors.Is(err, ErrLost) != c.lost || !c.lost && err != nil {
			t.Errorf("%s: %d acknowledged, %v", name, n, err)
		}
		if h.Operations = h.Operations[:1]; func() error { _, err := h.Kept(); return err }() == nil {
			t.Errorf("%s: a write that nobody looked for passed", name)
		}
	}
}
