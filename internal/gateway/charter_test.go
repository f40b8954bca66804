package gateway_test

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

func TestGatewaysFollowAmendments(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 4)
	d, other := door{t, g}, door{t, open(t, u.config(t, "c2"))}
	restrict := charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: "f1/", Read: []string{"f1"}, Write: []string{"f1"}}}}
	first := chartertest.Amended(u.Charter, restrict)

	t.Log("only the firms' signatures amend")
	unsigned, pending := first.Draft(), u.Draft()
	unsigned.Amendments = []charter.Amendment{{Number: 1, Changes: []charter.Change{restrict}}}
	pending.Pending = &unsigned.Amendments[0]
	foreign, _ := chartertest.New(4, 4, 1, 1)
	for _, file := range [][]byte{nil, unsigned.Encode(), pending.Encode(), foreign.File()} {
		d.want(400, "POST", "/v1/charter", string(file))
	}
	d.want(403, "POST", "/v1/charter", string(first.File()), "Sec-Fetch-Site", "cross-site")
	for range 2 {
		if got := d.want(200, "POST", "/v1/charter", string(first.File())).body; got != `{"charter_version":1}`+"\n" {
			t.Error(got)
		}
	}
	d.want(409, "POST", "/v1/charter", string(chartertest.Amended(u.Charter, chartertest.AddClient("c9", "f1")).File()))

	t.Log("access rules")
	eventually(t, "the other firm is denied", func() bool { return other.send("GET", "/v1/kv/f1/a", nil).code == 403 })
	eventually(t, "and so are its writes", func() bool { return other.send("PUT", "/v1/kv/f1/a", nil).problem().Outcome == gateway.Denied })
	if _, err := dial(t, other.Gateway, nil).Get(t.Context(), "f1/a"); status.Code(err) != codes.PermissionDenied {
		t.Errorf("etcd: %v", err)
	}
	d.want(200, "PUT", "/v1/kv/f1/a", "kept")

	t.Log("a server's key is rotated")
	rotate := chartertest.RotateKey(first, "s1")
	rotate.Address = labtest.Address(t)
	second := chartertest.Amended(first, rotate)
	d.want(200, "POST", "/v1/charter", string(second.File()))
	names := func() (list []string) {
		for _, s := range other.status().Servers {
			list = append(list, fmt.Sprint(s.Name, " ", s.Standing))
		}
		return list
	}
	eventually(t, "both are listed", func() bool {
		return slices.Equal(names(), []string{"s1#1 draining", "s2 active", "s3 active", "s4 active", "s1 active"})
	})
	eventually(t, "seats are moving", func() bool {
		return slices.ContainsFunc(other.status().Troubles, func(t gateway.Trouble) bool { return t.Condition == gateway.Moving })
	})
	u.run(t, server.Config{Charter: second, Key: chartertest.KeyOf(second, second.Named("s1").ID), Dir: t.TempDir(), Logger: logger(t, "s1")})
	eventually(t, "the old one has retired", func() bool {
		s := other.status()
		return len(s.Servers) == 4 && s.Serving == s.Shards && len(s.Troubles) == 0
	})
	served := must(charter.Parse([]byte(other.want(200, "GET", "/v1/charter", "").body)))
	if served.Version() != 2 || !served.Retired(1) || d.want(200, "GET", "/v1/kv/f1/a", "").body != "kept" {
		t.Errorf("the gateway serves version %d, in which s1 held %v", served.Version(), served.ShardsOf(1))
	}
}

// A boaster says in its status that it has some version of the charter.
type boaster struct {
	*server.Node
	claims wire.Hash
}

func (n boaster) Seal() (server.Batch, error) {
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
	t.Parallel()
	u := newUnionOf(t, 4, 2, 1)
	next := chartertest.Amended(u.Charter, charter.Change{Kind: charter.SetTerm, Name: "rules", Term: strconv.Itoa(replica.NewestRules)})
	servers := u.Servers()
	u.start(t, servers[1:3]...)
	u.run(t, server.Config{Charter: u.Charter, Key: chartertest.KeyOf(u.Charter, servers[3]), Dir: u.dirs[servers[3]], Logger: logger(t, "rogue"),
		NewCore: func(c server.NodeConfig) (server.Core, error) {
			node, err := server.NewNode(c)
			return boaster{node, next.Hash()}, err
		},
	})
	d := door{t, open(t, u.config(t, "c1"))}
	eventually(t, "the rogue answers", func() bool { return d.status().Servers[3].Reachable })
	if got := d.send("POST", "/v1/charter", bytes.NewReader(next.File())); got.code != 409 || !strings.Contains(got.body, "s1 does not answer") {
		t.Fatalf("the rules are switched, though s1 has never answered: %s", got.body)
	}
}

// The switch is hidden behind harmless amendments and changes, or the silent server is only drained, and so goes on holding its seats.
func TestNoAmendmentSmugglesASwitchOfRulesPastTheCheck(t *testing.T) {
	t.Parallel()
	u := newUnionOf(t, 5, 2, 1)
	u.start(t, u.Servers()[1:]...)
	d := door{t, open(t, u.config(t, "c1"))}
	toNewest := charter.Change{Kind: charter.SetTerm, Name: "rules", Term: strconv.Itoa(replica.NewestRules)}
	harmless, drain := chartertest.AddClient("c9", "f1"), charter.Change{Kind: charter.DrainServer, Name: "s1"}
	for name, next := range map[string]*charter.Charter{
		"between two others": chartertest.Amended(chartertest.Amended(chartertest.Amended(u.Charter, harmless), toNewest), chartertest.AddClient("c10", "f1")),
		"with a drain":       chartertest.Amended(u.Charter, drain, toNewest),
	} {
		if got := d.send("POST", "/v1/charter", bytes.NewReader(next.File())); got.code != 409 || !strings.Contains(got.body, "s1 does not answer") {
			t.Fatalf("%s, the rules are switched though s1 has never answered: %s", name, got.body)
		}
	}
	if served := must(charter.Parse([]byte(d.want(200, "GET", "/v1/charter", "").body))); served.Version() != 0 {
		t.Errorf("a refused file has left version %d behind", served.Version())
	}
}
