package archive

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/gateway"
)

func TestReceiptsAreFoundAcrossDaysUntilTheyExpire(t *testing.T) {
	a, err := Open(t.TempDir(), 5*day, slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	receipt := func(revision uint64) []byte { return bytes.Repeat([]byte{byte(revision)}, 900) }
	noon := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	var entries []gateway.KeptReceipt
	for i, days := range []int{0, 0, 3, 3, 1} { // the clock went back
		revision := uint64(i + 1)
		for _, key := range []string{"j", "k", "l"} {
			entries = append(entries, gateway.KeptReceipt{Key: []byte(key), Revision: revision, Time: noon.AddDate(0, 0, days), Receipt: receipt(revision)})
		}
	}
	if err := a.Add(entries); err != nil || a.db.Flush() != nil {
		t.Fatal(err)
	}
	want := func(key string, before uint64, limit int, want string) {
		t.Helper()
		found, err := a.Find([]byte(key), before, limit)
		var got []uint64
		for _, e := range found {
			if got = append(got, e.Revision); !bytes.Equal(e.Receipt, receipt(e.Revision)) {
				t.Errorf("receipt %d changed", e.Revision)
			}
		}
		if err != nil || fmt.Sprint(got) != want {
			t.Errorf("%s before %d: got %v, %v, want %s", key, before, got, err, want)
		}
	}
	want("k", math.MaxUint64, 10, "[5 4 3 2 1]")
	want("k", 5, 3, "[4 3 2]")
	want("k", 0, 3, "[]")
	want("m", math.MaxUint64, 10, "[]")
	if err := a.Add([]gateway.KeptReceipt{{Key: []byte("m"), Revision: 6, Time: noon.Add(6 * day)}}); err != nil {
		t.Fatal(err)
	}
	want("k", math.MaxUint64, 10, "[5 4 3]")
}
