package disk

import (
	"cmp"
	"flag"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

var breakdownFile = flag.String("breakdown", "", "for TestBreakdown, a `file` of a server's log")

// TestBreakdown is run by hand, with -v. It lists the bytes in a file of the log by the first byte
// of their keys, and for each value that was written.
func TestBreakdown(t *testing.T) {
	if *breakdownFile == "" {
		t.Skip("it needs -breakdown")
	}
	number, isOurs := parseFileName(filepath.Base(*breakdownFile))
	rest := got(os.ReadFile(*breakdownFile))
	if !isOurs || len(rest) < headerSize {
		t.Fatal("that is no file of the log")
	}
	sizes, values, batches := map[string]int{}, 0, 0
	for s, at := salt(rest), startOf(number); ; batches++ {
		b := parseBatch(s, at, rest)
		if b == nil || b.bytes == nil || b.isEndMark() {
			break
		}
		l := newLayer()
		b.replay(l)
		sizes["all"] += len(b.bytes)
		for _, rows := range l.rows {
			for i := 0; rows != nil && i < len(rows.list); i++ {
				w := rows.list[i]
				sizes[string(w.key[:1])] += len(w.key) + len(w.value)
			}
		}
		for _, kind := range bulkKinds {
			for _, w := range l.ofKind(kind).loose {
				if w.size == deleted {
					continue
				}
				if sizes[string(kind)] += int(w.size); kind == rowValue {
					values++
				}
			}
		}
		at, rest = b.end(), rest[len(b.bytes):]
	}
	t.Logf("%d batches, %d values", batches, values)
	for _, kind := range slices.SortedFunc(maps.Keys(sizes), func(a, b string) int { return cmp.Compare(sizes[b], sizes[a]) }) {
		t.Logf("%3s %10d bytes, %5d for each value", kind, sizes[kind], sizes[kind]/max(1, values))
	}
}
