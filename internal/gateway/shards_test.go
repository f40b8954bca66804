package gateway

import (
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
)

// In a running union the seats are refilled too soon for a test to be sure of seeing this.
func TestAnExposedServersShardsAreShortThoughItAnswers(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 8)
	s1 := c.Named("s1").ID
	counts, troubles := diagnose(c, []client.ServerStatus{{ID: s1, State: "exposed", Reachable: true}})
	if len(troubles) != 1 || troubles[0].Server != "s1" || !slices.Equal(troubles[0].Shards, c.ShardsOf(s1)) || counts[Short] != len(c.ShardsOf(s1)) {
		t.Errorf("counts %v, troubles %v", counts, troubles)
	}
}
