package disk

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
)

var (
	powerDir    = flag.String("power.dir", "", "for TestRealPowerLoss, a directory on the disk that will lose power")
	powerSynced = flag.Uint64("power.synced", 0, "the last number that it printed before that")
)

// TestRealPowerLoss is run by hand, on a machine whose power can be cut. It checks what the last run
// left, and then writes until it is killed. It prints the number of each batch once that is synced,
// so send its output to another machine or disk.
func TestRealPowerLoss(t *testing.T) {
	if *powerDir == "" {
		t.Skip("it needs -power.dir")
	}
	// Most values die young, so that files are recycled, and some live on, so that survivors are copied.
	const young, old = 300, 20_000
	diesAt := func(n uint64) uint64 { return n + [...]uint64{old, young}[min(1, n%16)] }
	valueOf := func(n uint64) []byte {
		source := rand.NewChaCha8([32]byte(numbered(make([]byte, 24), n)))
		value := make([]byte, rand.New(source).IntN([...]int{2_000, 10_000, 50_000}[n/100%3]))
		_, _ = source.Read(value) // it never fails
		return value
	}
	d := got(Open(*powerDir, Options{FileBytes: 1 << 20, Eager: true}))
	var last uint64
	if b := got(d.Get([]byte("batch"))); b != nil {
		last = lastNumber(b)
	}
	if last < *powerSynced {
		t.Fatalf("batch %d was synced, but the disk holds %d", *powerSynced, last)
	}
	for n := uint64(1); n <= last+young; n++ {
		value, live := got(d.Get(logKey(n))), n <= last && last < diesAt(n)
		if live != (value != nil) || live && !bytes.Equal(value, valueOf(n)) {
			t.Fatalf("the disk is not as batch %d left it: see the value of batch %d", last, n)
		}
	}
	t.Logf("sound, with %d batches, of which %d were known to be synced", last, *powerSynced)
	for n := last + 1; ; n++ {
		d.Set(logKey(n), valueOf(n))
		d.Set([]byte("batch"), numbered(nil, n))
		for _, age := range [...]uint64{young, old} {
			if n > age && diesAt(n-age) == n {
				d.Delete(logKey(n - age))
			}
		}
		flush(d)
		fmt.Println(n)
	}
}
