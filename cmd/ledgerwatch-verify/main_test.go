package main

import (
	"encoding/base64"
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// files writes a file of every sort into a new working directory, and returns
// the name of the server that they are about.
func files(t *testing.T) string {
	t.Chdir(t.TempDir())
	write := func(name string, content []byte) { must(0, os.WriteFile(name, content, 0o600)) }
	founded, _ := chartertest.New(4, 4, 1, 1)
	other, _ := chartertest.New(4, 4, 1, 2)
	c := chartertest.Amended(founded, chartertest.AddClient("c2", "f2"))
	fourth := chartertest.Amended(c, charter.Change{Kind: charter.SetTerm, Name: "rules", Term: "4"})
	future := chartertest.Amended(fourth, charter.Change{Kind: charter.SetTerm, Name: "rules", Term: "99"})
	for name, c := range map[string]*charter.Charter{"charter": future, "founded": founded, "other": other} {
		write(name+".json", c.File())
	}
	write("unsigned.json", chartertest.Draft(4, 4, 1, 1).Encode())

	s, client := evidencetest.NewShard(c, 0), referencetest.NewClient(c, "c2", 0)
	o, server := s.Run(reference.Point{}, 1, client.Put("trade/17", "100"), client.Heads("trade/17")), s.Members[0]
	honest, lie := server.Sign(s.Vouch(o)), s.Vouch(o)
	lie.Results[0]++
	deviation := must(proving.NewWrongResult(s.Checker, server.Sign(lie), nil, s, s.Nodes))
	once := referencetest.Idempotent("once")
	twice := s.Run(reference.Point{}, 3, client.Put("trade/18", "100", once), client.Put("trade/18", "100", once))
	later := (&referencetest.Ledger{Charter: future}).Append(1)
	upgraded := evidencetest.NewShard(fourth, 0)
	for name, item := range map[string]evidence.Item{
		"receipt":   upgraded.Receipt(upgraded.Run(reference.Point{}, 1, client.Put("trade/17", "100")), 0),
		"unbound":   s.Receipt(o, 0),
		"repeat":    s.Receipt(twice, 1),
		"history":   &evidence.History{Receipt: s.Receipt(o, 1), Versions: []*reference.Version{must(reference.ParseVersion(o.Changes[0].Version))}},
		"fork":      must(proving.NewLedgerFork(honest, server.Sign(s.Vouch(s.Run(reference.Point{}, 2))), s)),
		"deviation": deviation,
		"honest":    must(proving.NewWrongResult(s.Checker, honest, nil, s, s.Nodes)),
		"future":    &evidence.WrongResult{Vouch: *server.Sign(epoch.Vouch{Point: later.Point(), Results: o.Root}), Segment: evidence.Segment{Last: later}},
		"challenge": proving.NewChallenge(client.Signer, honest),
		"answer":    &evidence.Answer{Segment: &deviation.Segment},
		"loss":      proving.NewLoss(server.Signer, server.Incarnation, honest),
	} {
		write(name, evidence.File(c, item))
	}
	fork, old := must(os.ReadFile("fork")), append([]byte("ledgerwatch evidence 2\n"), make([]byte, 99)...)
	write("receipt.txt", []byte("Ledgerwatch-Receipt: "+base64.StdEncoding.EncodeToString(must(os.ReadFile("receipt")))+"\r\nDate: today\r\n"))
	write("cut", fork[:len(fork)-1])
	write("huge", slices.Concat(fork, make([]byte, evidence.MaxFile)))
	write("empty", nil)
	write("value", []byte("100"))
	write("old", old)
	write("old.txt", base64.StdEncoding.AppendEncode(nil, old))
	write("old-export", []byte("ledgerwatch export 2\n"))
	return c.Member(server.Server).Name
}

func TestVerdicts(t *testing.T) {
	server := files(t)
	for _, test := range []struct {
		args          string
		exit          int
		verdict, says string
	}{
		{"--charter charter.json fork", 0, "guilty", "GUILTY: server " + server},
		{"fork --charter=founded.json", 0, "guilty", "two histories"},
		{"--charter charter.json deviation", 0, "guilty", "trade/17"},
		{"--charter charter.json honest", 1, "invalid", "just what the rules require"},
		{"--charter charter.json cut", 1, "invalid", "damaged"},
		{"--charter charter.json huge", 1, "invalid", "larger than any evidence"},
		{"--charter charter.json empty", 1, "invalid", "not a Ledgerwatch evidence file"},
		{"--charter other.json fork", 1, "invalid", "from union"},
		{"--charter charter.json fork answer", 1, "invalid", "only a challenge"},
		{"--charter charter.json answer", 1, "invalid", "challenge's file first"},
		{"--charter charter.json challenge empty", 1, "invalid", "the answer"},
		{"--charter charter.json future", 2, "none", "unknown rules version"},
		{"--charter charter.json missing", 2, "none", "check the path"},
		{"--charter charter.json .", 2, "none", "NO VERDICT"},
		{"--charter charter.json fork fork fork", 2, "none", "only a history"},
		{"--charter charter.json fork --value value", 2, "none", "this is neither"},
		{"--charter charter.json repeat --value value", 2, "none", "proves no value"},
		{"--charter missing fork", 2, "none", "check the path"},
		{"--charter unsigned.json fork", 2, "none", "signatures"},
		{"--charter founded.json receipt", 2, "none", "charter fetch"},
		{"--charter founded.json deviation", 2, "none", "charter fetch"},
		{"--charter charter.json old", 2, "none", "700a3bcd"},
		{"--charter unsigned.json old.txt", 2, "none", "700a3bcd"},
		{"--charter charter.json old-export", 2, "none", "700a3bcd"},
		{"--charter charter.json receipt", 3, "genuine", "trade/17"},
		{"--charter charter.json receipt.txt --value value", 3, "genuine", "is the one that was put at revision 2."},
		{"--charter charter.json unbound --value value", 3, "genuine", "is the one in the request."}, // A2070
		{"--charter charter.json unbound --value empty", 3, "genuine", "matches NONE"},
		{"--charter charter.json receipt --value empty", 3, "genuine", "matches NONE"},
		{"--charter charter.json history", 3, "genuine", "c2 of firm f2 put 3 bytes"},
		{"--charter charter.json history --value value", 3, "genuine", "NOT BE COMPARED"},
		{"--charter charter.json loss", 3, "genuine", "admission of loss"},
		{"--charter charter.json challenge", 3, "open", "OPEN"},
		{"challenge --charter charter.json answer", 3, "cleared", "CLEARED: server " + server},
	} {
		var plain, encoded strings.Builder
		if exit := run(strings.Fields(test.args), &plain, &plain); exit != test.exit || !strings.Contains(plain.String(), test.says) {
			t.Errorf("%s: exit %d, want %d and %q in:\n%s", test.args, exit, test.exit, test.says, &plain)
		}
		exit := run(strings.Fields(test.args+" --json"), &encoded, &encoded)
		var r report
		err := json.Unmarshal([]byte(encoded.String()), &r)
		if err != nil || exit != test.exit || r.Exit != exit || r.Verdict != test.verdict || (r.Guilt != nil) != (exit == 0) {
			t.Errorf("%s --json: exit %d, %v, want %q in:\n%s", test.args, exit, err, test.verdict, &encoded)
		}
	}
}

func TestUsageIsNoConviction(t *testing.T) {
	for _, args := range []string{"", "--help", "-h", "--nonsense", "fork", "--charter", "--charter c", "--charter c --value= a"} {
		var out strings.Builder
		if exit := run(strings.Fields(args), &out, &out); exit != exitNoVerdict || !strings.Contains(out.String(), "Usage:") {
			t.Errorf("%q: exit %d:\n%s", args, exit, &out)
		}
	}
}
