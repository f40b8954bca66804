package archive

import (
	"log/slog"
	"math"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/knownbug"
)

// The gateway's clock is a year ahead for one write, and then right again.
func TestBugOneWriteUnderAWrongClockDeletesEveryKeptReceipt(t *testing.T) {
	knownbug.Open(t, "L10", "a receipt that is two seconds old, and was to be kept for")
	a, err := Open(t.TempDir(), 30*day, slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	now := time.Now()
	for i, at := range []time.Time{now, now.Add(time.Second).AddDate(1, 0, 0), now.Add(2 * time.Second)} {
		if err := a.Add([]gateway.KeptReceipt{{Key: []byte{'a' + byte(i)}, Revision: uint64(i + 1), Op: "put", Time: at, Receipt: []byte("receipt")}}); err != nil {
			t.Fatal(err)
		}
	}
	if found, err := a.Find([]byte("a"), math.MaxUint64, 10); err != nil || len(found) != 1 {
		t.Fatalf("a receipt that is two seconds old, and was to be kept for 30 days, is gone (found %d, %v)", len(found), err)
	}
}
