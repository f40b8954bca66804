package main

import (
	"fmt"
	"os"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/keyfile"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// agree has three firms sign the pending amendment in turn.
func (sh shell) agree() {
	sh.Helper()
	for i := 1; i <= 3; i++ {
		sh.ok("charter sign union.json --key f%d.key", i)
	}
	sh.want(exitError, "charter check union.json", "ledgerwatch charter publish")
}

// foundOffline writes union.json and its firms' keys. Its councillors have keys with which a test can certify.
func (sh shell) foundOffline() *charter.Charter {
	c, _ := chartertest.New(4, 4, 4, 1)
	sh.write("union.json", c.File())
	for _, name := range []string{"f1", "f2", "f3", "f4", "s1"} {
		if err := keyfile.Write(name+".key", chartertest.Key(name)); err != nil {
			sh.Fatal(err)
		}
	}
	return c
}

// certify does to a file of such a union what publishing would.
func (sh shell) certify(path string) *charter.Charter {
	sh.Helper()
	d, c, err := readInForce(path)
	if err == nil {
		c, err = c.Amend(charter.Certify(d.Pending.Encode(), chartertest.Decide(c, uint64(d.Pending.Number), c.Leaf(d.Pending))[0]))
	}
	if err != nil {
		sh.Fatal(err)
	}
	sh.write(path, c.File())
	return c
}

func TestEveryChange(t *testing.T) {
	sh := newShell(t)
	founded, file := sh.foundOffline(), string(sh.read("union.json"))
	sh.write("rules.json", []byte(`[{"prefix": "f1/", "read": ["*"], "write": ["f1"]}]`))
	sh.write("starred.json", []byte(`[{"prefix": "f1/*"}]`))
	sh.write("misspelt.json", []byte(`[{"prefx": "f1/"}]`))
	for line, says := range map[string]string{
		"drain-server s1":          "leaves 3 firms",
		"revoke-client s1":         "not a client",
		"set-access misspelt.json": "not a list of rules",
		"set-access starred.json":  "f1/*",
	} {
		sh.want(exitError, "charter amend union.json "+line, says)
	}
	for _, line := range []string{"add-firm f5", "drain-server", "drain-server s1 --firm f1", "nonsense"} {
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
	sh.agree()
	c := sh.certify("union.json")
	if c.Home(0) != [3]charter.ID{c.Named("s5").ID, c.Named("s2").ID, 3} || c.May(c.Named("c5").ID, charter.Write, []byte("f1/a")) || c.Named("c4").Standing != charter.Revoked {
		t.Errorf("the amendment gave %s", c.File())
	}
	sh.want(exitError, "charter sign union.json --key f4.key", "nothing to sign")

	sh.want(0, fmt.Sprintf("charter amend union.json add-firm f5 %s council-f5 %s --address k5.example:7400", sh.ok("keygen f5.key"), chartertest.Key("council-f5").Public()), "Add councillor council-f5")
	sh.ok("charter amend union.json evict-server s2 --old-key %s", founded.Named("s2").Key)
	sh.agree()
	if c = sh.certify("union.json"); len(c.Councillors()) != 5 || c.Member(2).Standing != charter.Evicted || c.Named("s2").Standing != charter.Active {
		t.Error("the new firm has no councillor, or the wrong s2 is evicted")
	}
	sh.want(0, "charter show union.json", "Evict server s2 of firm f2 with the key")
}

func TestFirmsSignAnAmendmentApart(t *testing.T) {
	sh := newShell(t)
	union, founded := sh.foundOffline().Union(), sh.read("union.json")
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
	forged := decode[charter.Draft](sh, string(sh.read("f4.json")))
	forged.Pending.Signatures["f1"] = forged.Pending.Signatures["f4"]
	sh.write("forged.json", forged.Encode())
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
	sh.want(0, "charter merge union.json f4.json f1.json", "ledgerwatch charter publish")
	sh.certify("union.json")
	sh.want(exitError, "charter merge union.json rival.json", "another amendment 1")
	sh.ok("charter merge f2.json union.json")
	sh.want(0, "charter check f2.json", "up to amendment 1")
	sh.want(0, "charter merge rival.json union.json", "withdraw this one")
	sh.ok("charter amend rival.json withdraw")
	sh.want(0, "charter check rival.json", "up to amendment 1")
}

// The new server is started by the shell of the whole test, so that it outlives this part.
func amendWhileServing(sh, whole shell, stop map[string]func()) {
	sh.write("old.json", sh.read("union.json"))
	sh.write("rival.json", sh.read("union.json"))
	sh.write("rules.json", []byte(`[{"prefix": "settled/", "read": ["*"], "create": ["f1"]}]`))
	sh.ok("put k v --receipt k.receipt")
	sh.want(0, "audit --charter union.json --key c2.key k.receipt", "CLEAN")
	sh.want(0, "trace --charter union.json --key c2.key k", "c1 of f1")
	sh.want(exitError, "audit --charter union.json --key c2.key --server s1 --shard 9999", "no shard 9999")

	sh.ok("charter amend union.json add-server s5 %s --firm f1 --address %s", sh.ok("keygen s5.key"), labtest.Address(whole))
	sh.ok("charter amend union.json drain-server s1")
	sh.want(0, "charter amend union.json set-access rules.json", "ONLY CREATE")
	sh.want(exitError, "charter publish union.json --key c2.key", "0 of the 3 signatures")
	sh.agree()
	sh.want(0, "charter fetch union.json --key c2.key", "amendment 1 is not in force")
	sh.write("signed.json", sh.read("union.json"))
	for _, path := range []string{"union.json", "union.json", "signed.json"} { // anyone may publish it again
		sh.want(0, "charter publish "+path+" --key c2.key --timeout 1m", "servers have amendment 1")
		sh.want(0, "charter check "+path, "up to amendment 1")
	}
	sh.until("charter fetch old.json --key c2.key", says("1 of the 3 seats are not at home")) // a stall may have moved another for a while
	stop["s5"] = whole.background("serve --charter old.json --key s5.key --data s5")
	sh.until("charter fetch old.json --key c2.key", says("Every seat is at home"))
	stop["s1"]()
	sh.want(0, "get k", "v")
	sh.ok("put settled/1 paid --if-absent")
	sh.want(exitError, "put settled/1 unpaid --json", `"outcome":"denied"`)
	sh.want(exitError, "delete settled/1 --json", `"outcome":"denied"`)

	hash := decode[readiness](sh, sh.ok("charter check old.json --json")).Hash
	sh.ok("charter amend rival.json revoke-client c4")
	sh.want(exitError, "charter sign rival.json --key f4.key --client-key c4.key", "already has an amendment with this number")
	for i := 1; i <= 3; i++ {
		sh.ok("charter sign rival.json --key f%d.key --instead-of %s", i, hash)
	}
	sh.want(exitError, "charter publish rival.json --key c2.key", "already has an amendment with this number")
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
	sh.want(exitUsage, "serve --config conf --run-dir /run/s1", "run-dir")
	sh.want(0, "completion bash", "__start_ledgerwatch")
	sh.want(0, "__complete charter amend union.json r", "rotate-key")
}

// Each old self must stop before its new one starts.
func TestTwoFirmsDoNotChangeServersKeysInPlaceAtOnce(t *testing.T) {
	sh := newShell(t)
	sh.found()
	sh.ok("charter amend union.json rotate-key s1 %s", sh.ok("keygen s1-next.key"))
	second := "charter amend union.json rotate-key s2 " + sh.ok("keygen s2-next.key")
	sh.want(exitError, second, "another --address")
	sh.ok("%s --address s2-next.example:7400", second)
}
