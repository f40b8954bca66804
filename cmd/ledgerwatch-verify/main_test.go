package main

import (
	"encoding/base64"
	"encoding/json"
	"os"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// files writes a file of every sort into a new working directory, and returns
// the name of the server that they are about.
func files(t *testing.T) string {
	t.Chdir(t.TempDir())
	write := func(name string, content []byte) {
		if err := os.WriteFile(name, content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	var draft *charter.Draft
	keep := func(d *charter.Draft) { draft = d }
	chartertest.New(4, 4, 1, 2, keep)
	write("other.json", draft.Encode())
	c, private := chartertest.New(4, 4, 1, 1, keep)
	write("charter.json", draft.Encode())
	draft.Signatures = nil
	write("unsigned.json", draft.Encode())

	signer := func(id charter.ID) chain.Signer { return chain.Signer{Member: id, Union: c.Union(), Key: private[id]} }
	server, client := signer(c.Seats(0)[0]), signer(c.Clients()[0])
	stream := chain.Stream{Server: server.Member, Incarnation: chain.Incarnation{1}, Number: 1}
	first := func(entry []byte) chain.Authenticator {
		return server.Authenticate(stream, 1, wire.Hash{}, wire.Sum(entry))
	}
	file := func(item evidence.Item) []byte { return evidence.Encode(c.Union(), item) }
	segment := func(entry []byte) []byte { return file(&evidence.Segment{Entries: [][]byte{entry}, End: first(entry)}) }

	get := replica.Request{Op: replica.Get, Client: client.Member, Key: []byte("trade/17")}
	reply := (&replica.Reply{Request: get, Status: replica.OK}).Append(nil)
	receipt := file(&evidence.Receipt{Authenticator: first(reply), Entry: reply})
	write("receipt", receipt)
	write("receipt.txt", []byte(base64.StdEncoding.EncodeToString(receipt)+"\r\n"))
	write("receipt.edited", append(receipt, '\n'))
	write("receipt.headers", []byte("\ufeffLedgerwatch-Receipt: "+base64.StdEncoding.EncodeToString(receipt)+"\r\nDate: today\r\n"))
	write("receipt.json", []byte(`{"outcome":"ok","receipt":"`+base64.StdEncoding.EncodeToString(receipt)+`"}`))
	write("receipt.dos", []byte(strings.ReplaceAll(string(receipt), "\n", "\r\n")))
	write("deviation", segment(reply))
	write("honest", segment((&replica.Input{Kind: replica.KindOpen, Stream: stream.ID(), Edition: new(replica.EditionOf(c, 0))}).Append(nil)))
	write("future", segment([]byte{byte(replica.KindOpen), replica.EntryRules + 1}))
	write("loss", file(evidence.NewLoss(server, stream, 0)))

	fork := file(&evidence.Fork{A: evidence.TrailOf(first([]byte("a"))), B: evidence.TrailOf(first([]byte("b")))})
	write("fork", fork)
	write("cut", fork[:len(fork)-1])
	write("huge", append(fork, make([]byte, evidence.MaxFile)...))
	fork[len(fork)-10] ^= 1
	write("forged", fork)
	write("empty", nil)

	input := (&replica.Input{Kind: replica.KindRequests, Requests: []replica.Request{get}}).Append(nil)
	challenge := &evidence.Challenge{Accused: server.Member, Send: &evidence.SendDemand{Entry: input, Values: [][]byte{nil}}}
	challenge.Sign(client)
	write("challenge", file(challenge))
	answer := file(&evidence.Answer{Challenge: challenge.ID(), Logged: new(first(input))})
	write("answer", answer)
	write("answer.txt", base64.StdEncoding.AppendEncode(nil, answer))
	return c.Member(server.Member).Name
}

func TestVerdicts(t *testing.T) {
	server := files(t)
	for _, test := range []struct {
		args          string
		exit          int
		verdict, says string
	}{
		{"--charter charter.json fork", 0, "guilty", "GUILTY: server " + server},
		{"fork --charter=charter.json", 0, "guilty", "two histories"},
		{"--charter charter.json deviation", 0, "guilty", "trade/17"},
		{"--charter charter.json honest", 1, "invalid", "just what the rules require"},
		{"--charter charter.json forged", 1, "invalid", "signature is wrong"},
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
		{"--charter missing fork", 2, "none", "check the path"},
		{"--charter unsigned.json fork", 2, "none", "signatures"},
		{"--charter charter.json receipt", 3, "genuine", "trade/17"},
		{"--charter charter.json receipt.txt", 3, "genuine", "trade/17"},
		{"--charter charter.json receipt.edited", 3, "genuine", "trade/17"},
		{"--charter charter.json receipt.headers", 3, "genuine", "trade/17"},
		{"--charter charter.json receipt.json", 3, "genuine", "trade/17"},
		{"--charter charter.json receipt.dos", 2, "none", "sent as text"},
		{"--charter charter.json challenge answer.txt", 3, "cleared", "CLEARED"},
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
	for _, args := range []string{"", "--help", "-h", "--nonsense", "fork", "--charter", "--charter c", "--charter c a b c", "--charter c a --value=", "--charter c a --key="} {
		var out strings.Builder
		if exit := run(strings.Fields(args), &out, &out); exit != exitNoVerdict || !strings.Contains(out.String(), "Usage:") {
			t.Errorf("%q: exit %d:\n%s", args, exit, &out)
		}
	}
}
