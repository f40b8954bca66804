package transfer_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/transfer"
)

func TestOnlyALongHistoryCostsAnExportACallOfItsOwn(t *testing.T) {
	t.Parallel()
	const keys, updates, long = 300, 3, 40
	u, want := start(t, 2), records{}
	for round := range updates + long {
		changes := records{"busy": fmt.Sprint(round)}
		for i := 0; i < keys && round < updates; i++ {
			changes[fmt.Sprint("k", i)] = fmt.Sprint(round)
		}
		u.write(u.c1, changes)
		for key, value := range changes {
			want[key] = value
		}
	}
	for _, mayBring := range []bool{true, false} {
		var histories atomic.Int32
		u.before = func(r *http.Request) {
			if strings.HasPrefix(r.URL.Path, gateway.HistoryPath) {
				histories.Add(1)
			} else if strings.HasSuffix(r.URL.Path, "/page") && !mayBring {
				r.URL.RawQuery = ""
			}
		}
		report := u.holds(u.export(transfer.ExportOptions{}), want)
		if report.Versions != (keys+1)*updates+long || report.Cut != 0 || mayBring && histories.Load() > keys/10 {
			t.Errorf("it has %d versions, with %d histories cut, and asked for %d by themselves", report.Versions, report.Cut, histories.Load())
		}
	}
}
