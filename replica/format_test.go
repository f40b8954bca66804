package replica_test

import (
	"fmt"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/program/programtest"
	"quayside.example/ledgerwatch/replica"
)

// Long random runs must give the same streams under each version of the rules, for ever.
func TestStreamsChangeOnlyWithTheRules(t *testing.T) {
	t.Parallel()
	for rules := charter.FirstRules; rules <= replica.NewestRules; rules++ {
		var sample []byte
		for seed := range uint64(3) {
			w := newWeather(t, seed)
			if rules > charter.FirstRules {
				w.Learn(chartertest.Amended(w.Charter(), charter.Change{Kind: charter.SetTerm, Name: "rules", Term: fmt.Sprint(rules)}))
				for _, s := range w.Servers {
					s.Adopt()
				}
			}
			for range 4000 {
				w.next()
			}
			for _, s := range w.Servers {
				sample = append(sample, new(s.Log.Head().Hash)[:]...)
			}
		}
		programtest.Pin(t, "streams", rules, sample)
	}
}
