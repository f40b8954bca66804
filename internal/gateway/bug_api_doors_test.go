package gateway_test

import (
	"bytes"
	"strconv"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// An apiBoaster says in its status that it has some version of the charter.
type apiBoaster struct {
	*server.Node
	claims wire.Hash
}

func (n apiBoaster) Seal() (server.Batch, error) {
	batch, err := n.Node.Seal()
	for _, out := range batch.Frames {
		if status, ok := out.Frame.(*frame.Status); ok {
			status.Charter = n.claims
		}
	}
	return batch, err
}

// A switch of the rules is refused while any server is silent, as one that lacks them would stop. The rogue
// needs only the amendment's hash, which every firm is shown before it signs.
func TestBugOneServerDefeatsTheCheckBeforeASwitchOfRules(t *testing.T) {
	knownbug.Open(t, "A12", "the rules are switched, though")
	t.Parallel()
	u := apiStoppedUnion(t, 4)
	next := chartertest.Amended(u.Charter, charter.Change{Kind: charter.SetTerm, Name: "rules", Term: strconv.Itoa(replica.NewestRules)})
	servers := u.Servers()
	u.start(t, servers[1:3]...)
	u.run(t, server.Config{Charter: u.Charter, Key: chartertest.KeyOf(u.Charter, servers[3]), Dir: u.dirs[servers[3]], Logger: logger(t, "rogue"),
		NewCore: func(c server.NodeConfig) (server.Core, error) {
			node, err := server.NewNode(c)
			return apiBoaster{node, next.Hash()}, err
		},
	})
	d := door{t, open(t, u.config(t, "c1"))}
	eventually(t, "the rogue answers", func() bool { return d.status().Servers[3].Reachable })
	if got := d.send("POST", "/v1/charter", bytes.NewReader(next.File())); got.code == 200 {
		t.Fatalf("the rules are switched, though s1 has never answered: %s", got.body)
	}
}
