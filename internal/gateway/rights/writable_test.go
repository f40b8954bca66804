package rights

import (
	"slices"
	"testing"

	"quayside.example/ledgerwatch/reference"
)

func TestOnlyWhatACallerMayWriteIsWritable(t *testing.T) {
	of := func(prefix string) reference.Span { return reference.Prefix([]byte(prefix)) }
	c := &Caller{write: reference.Spans{of("a/"), of("b/own/")}}
	for prefix, want := range map[string]reference.Spans{"a/1/": {of("a/1/")}, "b/": {of("b/own/")}, "c/": nil} {
		if got := c.Writable(of(prefix)); !slices.Equal(got, want) {
			t.Errorf("of %q it may write %v", prefix, got)
		}
	}
}
