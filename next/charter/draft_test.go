package charter_test

import (
	"runtime"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/next/charter"
)

// An export brings a charter that anybody can make up. Whatever stands in a list takes the room of an element, even if it is of the wrong type.
// This test measures the whole process, so it must run alone.
func TestNoListMakesADraftTakeGigabytes(t *testing.T) {
	const size, allowed = 8 << 20, 256 << 20
	for _, list := range []struct{ opens, element, closes string }{
		{`{"amendments": [{"changes": [`, `null`, `]}]}`},
		{`{"amendments": [{"changes": [`, `0`, `]}]}`},
		{`{"servers": [`, `""`, `]}`},
		{`{"access": [`, `[]`, `]}`},
		{`{"access": [{"read": [`, `""`, `]}]}`},
	} {
		file := []byte(list.opens + strings.Repeat(list.element+",", size/(len(list.element)+1)) + list.element + list.closes)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := charter.Parse(file)
		if runtime.ReadMemStats(&after); err == nil || after.Sys > before.Sys+allowed {
			t.Errorf("%s%s, in %d MiB, took %d MiB (%.60v)", list.opens, list.element, size>>20, (after.Sys-before.Sys)>>20, err)
		}
	}
}
