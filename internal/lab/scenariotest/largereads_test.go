package scenariotest

import (
	"errors"
	"fmt"
	"testing"

	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

func TestAFailoverMakesNoLargeReadInvalid(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		var read session.Txn
		for i := range 5 {
			key := fmt.Append(nil, "large", i)
			s.must(alice, session.Op{Kind: reference.Put, Key: key, Value: make([]byte, 900_000)})
			read.Then = append(read.Then, session.Action{Kind: reference.Get, Key: key})
		}
		if _, err := s.compare(read, 1, nil); err != nil {
			s.Fatal("at home it gives", err)
		}
		s.Kill(c)
		s.put(alice, "k", "new")
		if _, err := s.compare(read, 1, nil); err != nil && !errors.Is(err, session.ErrRefused) {
			s.Error("beside a stand-in it gives", err)
		}
	})
}
