package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// agree has three firms sign the pending amendment in turn, and returns the charter.
func (sh shell) agree() *charter.Charter {
	sh.Helper()
	for i := 1; i <= 3; i++ {
		sh.ok("charter sign union.json --key f%d.key", i)
	}
	sh.ok("charter check union.json")
	c, err := readCharter("union.json")
	if err != nil {
		sh.Fatal(err)
	}
	return c
}

func TestEveryChange(t *testing.T) {
	sh := newShell(t)
	founded, file := sh.found(), string(sh.read("union.json"))
	sh.write("rules.json", []byte(`[{"prefix": "f1/", "read": ["*"], "write": ["f1"]}]`))
	sh.write("misspelt.json", []byte(`[{"prefx": "f1/"}]`))
	for line, says := range map[string]string{
		"drain-server s1":                                       "leaves 3 firms",
		"revoke-client s1":                                      "not such a member",
		"set-access misspelt.json":                              "not a list of rules",
		"waive-grant 1 s1 --accept-possible-loss":               "choose from 0 to 0",
		"waive-grant 0 s4 --accept-possible-loss":               "is held by",
		"waive-grant 0 s1 --accept-possible-loss --seats s2,s3": "three servers",
	} {
		sh.want(exitError, "charter amend union.json "+line, says)
	}
	for _, line := range []string{"add-firm f5", "drain-server", "drain-server s1 --firm f1", "waive-grant 0 s1", "waive-grant 0", "waive-grant --accept-possible-loss"} {
		sh.want(exitUsage, "charter amend union.json "+line, "--help")
	}
	if string(sh.read("union.json")) != file {
		t.Fatal("a refused command changed the charter")
	}

	sh.ok("charter amend union.json add-server s5 %s --firm f1 --address s5.example:7400", sh.ok("keygen s5.key"))
	sh.want(0, "charter amend union.json drain-server s1", "1 of the 3 seats would move")
	sh.ok("charter amend union.json add-client c5 %s --firm f2", sh.ok("keygen c5.key"))
	sh.ok("charter amend union.json revoke-client c4")
	sh.ok("charter amend union.json rotate-key s2 %s", sh.ok("keygen s2-next.key"))
	sh.ok("charter amend union.json set-access rules.json")
	sh.want(exitError, "charter check union.json", "0 of the 3 signatures")
	c := sh.agree()
	if c.Home(0) != [3]charter.ID{c.Named("s5").ID, c.Named("s2").ID, 3} || c.May(c.Named("c5").ID, true, []byte("f1/a")) || c.Named("c4").Standing != charter.Revoked {
		t.Errorf("the amendment gave %s", c.File())
	}
	sh.want(exitError, "charter sign union.json --key f4.key", "nothing to sign")

	sh.want(0, "charter amend union.json waive-grant 0 s1 --accept-possible-loss", "MAY BE LOST.\nShard 0 would go on without the copy at s1.\n1 of")
	if c = sh.agree(); c.Seats(0) != [3]charter.ID{c.Named("s5").ID, 2, 3} {
		t.Errorf("the waiver seats %v", c.Seats(0))
	}
	sh.ok("charter amend union.json evict-server s2 --old-key %s", founded.Named("s2").Key)
	if c = sh.agree(); c.Member(2).Standing != charter.Evicted || c.Named("s2").Standing != charter.Active {
		t.Error("the wrong s2 is evicted")
	}
	sh.want(0, "charter show union.json", "Amendment 3:\n  Evict server s2 of firm f2 with the key")
}

func TestFirmsSignAnAmendmentApart(t *testing.T) {
	sh := newShell(t)
	union, founded := sh.found().Union(), sh.read("union.json")
	hash := decode[readiness](sh, sh.ok("charter amend union.json add-client c5 %s --firm f4 --json", sh.ok("keygen c5.key"))).Pending.Hash
	sh.want(0, "charter show union.json --pending", hash)
	sh.want(exitError, "charter sign union.json --key f1.key --amendment 00", "read it again")
	sh.want(exitError, fmt.Sprint("charter sign union.json --key f1.key --union ", union), "read it again")
	sh.want(exitError, "charter sign union.json --key s1.key", "your firm's key")
	for i := 1; i <= 4; i++ {
		sh.write(fmt.Sprintf("f%d.json", i), sh.read("union.json"))
		sh.ok("charter sign f%d.json --key f%d.key --amendment %s", i, i, hash)
	}
	sh.ok("charter sign f1.json --key f1.key")
	sh.want(exitError, "charter amend f1.json revoke-client c1", "--drop-signatures")
	sh.write("forged.json", []byte(strings.Replace(string(sh.read("f4.json")), `"f4": "`, `"f1": "`, 1)))
	sh.want(exitError, "charter merge union.json forged.json", "signature of firm f1")

	// A firm is shown another amendment under the same number.
	sh.write("rival.json", founded)
	sh.ok("charter amend rival.json revoke-client c1")
	if err := os.Symlink("f1.key", "link.key"); err != nil {
		t.Fatal(err)
	}
	sh.want(exitError, "charter sign rival.json --key link.key", "--instead-of "+hash)
	sh.want(exitError, "charter check rival.json", "0 of the 3")
	sh.ok("charter sign rival.json --key f1.key --instead-of %s", hash)
	sh.want(exitError, "charter sign union.json --key f1.key", "signed another amendment 1")
	sh.want(exitError, "charter merge union.json rival.json", "agree on one")

	sh.want(0, "charter merge union.json f1.json f2.json f3.json", "firm f4 must sign it too")
	sh.want(0, "charter merge union.json f4.json f1.json", "up to amendment 1")
	sh.want(exitError, "charter merge union.json rival.json", "another amendment 1")
	sh.ok("charter merge f2.json union.json")
	sh.want(0, "charter check f2.json", "up to amendment 1")
	sh.want(0, "charter merge rival.json union.json", "withdraw this one")
	sh.ok("charter amend rival.json withdraw")
	sh.want(0, "charter check rival.json", "up to amendment 1")
}

func TestAmendingARunningUnion(t *testing.T) {
	sh := newShell(t)
	sh.found()
	sh.write("old.json", sh.read("union.json"))
	sh.write("rival.json", sh.read("union.json"))
	sh.want(exitError, "charter fetch old.json --key c2.key --timeout 1ms", "no server answered")
	sh.serve()
	sh.ok("put k v")

	sh.ok("charter amend union.json add-server s5 %s --firm f1 --address %s", sh.ok("keygen s5.key"), labtest.Address(sh))
	sh.ok("charter amend union.json drain-server s1")
	sh.want(exitError, "charter publish union.json --key c2.key", "not in force")
	c := sh.agree()
	sh.background("serve --charter union.json --key s5.key --data s5")
	sh.want(0, "charter publish union.json --key c2.key --timeout 1m", "servers have amendment 1")
	sh.until("charter fetch old.json --key c2.key", func(out string) bool { return strings.Contains(out, "Every seat is at home") })
	if got, err := readCharter("old.json"); err != nil || got.Hash() != c.Hash() || got.Seats(0)[0] != c.Named("s5").ID {
		t.Errorf("fetched another charter, or %v", err)
	}
	sh.want(0, "get k", "v")

	sh.ok("charter amend rival.json revoke-client c4")
	for i := 1; i <= 3; i++ {
		sh.ok("charter sign rival.json --key f%d.key --instead-of %s", i, c.Hash())
	}
	sh.want(exitError, "charter publish rival.json --key c2.key --timeout 1s", "")
}

func TestConfiguration(t *testing.T) {
	sh := newShell(t)
	sh.found()
	for conf, says := range map[string]string{
		"chartr = union.json": `line 1: there is no setting "chartr"`,
		"data":                "line 1: write NAME = VALUE",
		"data = a\ndata = b":  "line 2: data is set on line 1 too",
		"cache-mib = lots":    "line 1: invalid argument",
		"data = s1":           `"charter", "key" not set`,
	} {
		sh.write("conf", []byte(conf))
		sh.want(exitUsage, "serve --config conf", says)
	}
	sh.write("conf", []byte("# a comment\n\ncharter = union.json\r\nkey=c1.key\ndata = s1\n"))
	sh.want(exitError, "serve --config conf", "the key in c1.key")
	sh.want(exitError, "serve --config conf --key c2.key", "the key in c2.key")
	sh.want(0, "completion bash", "__start_ledgerwatch")
	sh.want(0, "__complete charter amend union.json r", "rotate-key")
}

// A shard that has used up its moves has no successors, and only a waiver can help it.
func TestAShardThatHasUsedUpItsMovesCanBeReseated(t *testing.T) {
	sh := newShell(t)
	c, _ := chartertest.New(4, 4, 1, 1)
	for range charter.MaxMoves {
		c = chartertest.Moved(c, 0, 2, c.Successors(0, 2)[0])
	}
	sh.write("union.json", c.File())
	sh.want(0, "charter amend union.json waive-voucher 0 s3 --accept-possible-loss", "Seat s1, s2, s4 in shard 0") // its name in the file
}

// Each old self must stop before its new one starts.
func TestTwoFirmsDoNotChangeServersKeysInPlaceAtOnce(t *testing.T) {
	sh := newShell(t)
	sh.found()
	sh.ok("charter amend union.json rotate-key s1 %s", sh.ok("keygen s1-next.key"))
	second := "charter amend union.json rotate-key s2 " + sh.ok("keygen s2-next.key")
	sh.want(exitError, second, "another --address")
	address := sh.agree().Named("s2").Address
	sh.want(exitError, second, "another --address")
	sh.want(exitError, second+" --address "+address, "another --address")
	sh.ok("%s --address s2-next.example:7400", second)
}
