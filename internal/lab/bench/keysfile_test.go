package bench

import (
	"path/filepath"
	"testing"
	"time"

	"quayside.example/ledgerwatch/client"
)

func TestALaterRunChecksItsReadsAgainstAnEarlierOnesWrites(t *testing.T) {
	cfg := Config{Rate: 10, Duration: time.Second, KeysFile: filepath.Join(t.TempDir(), "keys")}
	open := func() *Load {
		l, err := NewLoad(cfg, nil, false)
		if err == nil {
			err = l.Preload(t.Context())
		}
		if err != nil {
			t.Fatal(err)
		}
		return l
	}
	earlier := open()
	began, op := earlier.checker.begin(insert, 3)
	earlier.checker.finish(began, &client.Result{Index: 7}, nil, nil)
	if err := earlier.keepKeys(); err != nil {
		t.Fatal(err)
	}
	later := open().checker
	for wrong, answer := range []client.Result{{Found: true, Revision: 7, Index: 9, Value: op.Value}, {Index: 9}} {
		began, _ = later.begin(get, 3)
		if later.finish(began, &answer, nil, nil); later.wrong != wrong {
			t.Errorf("after an answer with revision %d, the checker says %q", answer.Revision, later.examples)
		}
	}
}
