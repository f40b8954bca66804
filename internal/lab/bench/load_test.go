package bench_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab/bench"
)

// A forgetful store takes inserts and gets, and acknowledges one insert that it does not keep.
type forgetful struct {
	records        map[string]*client.Result
	revision, lost uint64
}

func (s *forgetful) Start(op client.Op, _ time.Duration, done func(*client.Result, error)) {
	if op.Kind == client.Put {
		if s.revision++; s.revision != s.lost {
			s.records[string(op.Key)] = &client.Result{Found: true, Revision: s.revision, Index: s.revision, Value: op.Value}
		}
	} else if r := s.records[string(op.Key)]; r != nil {
		done(r, nil)
		return
	}
	done(&client.Result{Index: s.revision}, nil)
}

func TestReadingAllFindsASingleLostWrite(t *testing.T) {
	const keys = 20_000
	store := &forgetful{records: map[string]*client.Result{}, lost: 12_348}
	load, err := bench.NewLoad(bench.Config{Rate: 1, Duration: time.Second, Keys: keys, ReadAll: true}, []bench.Door{store}, false)
	if err != nil {
		t.Fatal(err)
	}
	if err := load.Preload(t.Context()); err != nil {
		t.Fatal(err)
	}
	var r bench.Report
	if load.Verify(&r); r.Wrong != 1 || r.ReadBack != int(store.revision) || r.Unread != 0 {
		t.Errorf("%d keys of %d were read, %d were not, and %d were wrong: %q", r.ReadBack, store.revision, r.Unread, r.Wrong, r.Notes)
	}
}
