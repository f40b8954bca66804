package main

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/keyfile"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

func TestAudits(t *testing.T) {
	sh := newShell(t)
	c := sh.found()
	stop := sh.serve()
	const as = " --charter union.json --key c2.key"
	sh.ok("put trade/17 settled")
	got := decode[record](sh, sh.ok("get trade/17 --json --receipt receipt"))
	item, err := evidence.Decode(c.Union(), sh.read("receipt"))
	if err != nil {
		t.Fatal(err)
	}
	receipt := item.(*evidence.Receipt)
	server := c.Member(receipt.Authenticator.Stream.Server)

	// An honest server gets a clean bill.
	sh.write("receipt.txt", base64.StdEncoding.AppendEncode(nil, got.Receipt))
	sh.want(0, "audit receipt"+as, "CLEAN: server "+server.Name)
	sh.want(0, "audit receipt.txt --json"+as, `"verdict":"clean"`)
	sh.want(0, "audit --shard 0 --server "+server.Name+as, "CLEAN")
	sh.want(exitError, "evidence retry receipt"+as, "not a challenge")

	// A trace shows every write that was committed, from the leader's log or another's.
	sh.want(exitConflict, "put trade/17 again --if-absent", "")
	sh.ok("put trade/18 other")
	sh.ok("delete trade/17")
	sh.ok("put trade/17 settled")
	var traced traceReport
	sh.until("trace trade/17 --json"+as, func(out string) bool {
		traced = decode[traceReport](sh, out)
		return len(traced.Writes[len(traced.Writes)-1].AuditedBy) == 2
	})
	// Whether the gateway had to repeat a write is up to chance.
	writes := slices.DeleteFunc(traced.Writes, func(w client.Write) bool { return strings.Contains(w.Outcome, "retry") })
	if len(writes) != 4 || writes[0].Revision != got.Revision || writes[0].Digest != wire.Sum([]byte("settled")).String() || writes[1].Applied ||
		writes[2].Op != "delete" || writes[3].Revision != traced.Now.Revision || writes[3].Client != "c1" || !writes[3].Signed {
		t.Errorf("the trace is %+v", traced)
	}
	sh.want(0, "trace trade/17 --limit 1 --server "+traced.Replicas[2]+as, "Only the newest 1")
	sh.want(0, "trace trade/17"+as, fmt.Sprint(writes[3].Digest, " ("))
	sh.want(0, "trace never"+as, "A read finds it absent")
	sh.want(exitError, "trace never --server s9"+as, "choose from [s")

	// A silent server leaves a challenge open, which anyone can retry once it is back.
	stop[server.Name]()
	sh.want(exitOpen, "audit receipt -o challenge"+as, "OPEN")
	sh.want(exitOpen, "evidence retry challenge --timeout 200ms --json"+as, `"verdict":"open"`)
	sh.want(exitOpen, "evidence show challenge --charter union.json", "OPEN")
	sh.want(0, "trace trade/17"+as, "c1 of f1")
	sh.until("status", func(out string) bool { return strings.Contains(out, "short of the replica on "+server.Name+"  0") })
	var open []gateway.Evidence
	sh.until("evidence --json", func(out string) bool { open = decode[[]gateway.Evidence](sh, out); return len(open) > 0 })
	sh.background("serve --charter union.json --key %s.key --data %[1]s", server.Name)
	sh.want(0, "evidence retry challenge --timeout 1m --charter union.json --key c3.key", "CLEARED")
	if v, err := evidence.Judge(c, sh.read("challenge"), sh.read("challenge.answer")); err != nil || v.Open || v.Guilt != nil {
		t.Fatalf("the saved answer: %v, %v", v, err)
	}

	// A gateway that suspected it keeps the answer.
	sh.until("evidence --cleared", func(out string) bool { return strings.Contains(out, open[0].ID) })
	sh.want(0, "evidence show --charter union.json "+open[0].ID, "CLEARED")
	sh.ok("evidence answer %s -o kept", open[0].ID)
	if v, err := evidence.Judge(c, sh.read("kept.evidence"), sh.read("kept.answer")); err != nil || v.Open || v.Guilt != nil {
		t.Fatalf("the gateway's answer: %v, %v", v, err)
	}

	// One whose key signed another reply at that position is convicted.
	key, err := keyfile.Read(server.Name + ".key")
	if err != nil {
		t.Fatal(err)
	}
	reply, _ := replica.ParseReply(receipt.Entry)
	reply.Record.Value = wire.Sum([]byte("unsettled"))
	a, lie := receipt.Authenticator, reply.Append(nil)
	a = chain.Signer{Member: server.ID, Union: c.Union(), Key: key}.Authenticate(a.Stream, a.Position, a.Prev, wire.Sum(lie))
	sh.write("lie", evidence.Encode(c.Union(), &evidence.Receipt{Authenticator: a, Entry: lie}))
	sh.want(exitProof, "audit lie -o proof"+as, "GUILTY: server "+server.Name)

	// The proof reaches a gateway that had no part in the audit.
	var id string
	sh.until("evidence --json", func(out string) bool {
		list := decode[[]gateway.Evidence](sh, out)
		i := slices.IndexFunc(list, func(e gateway.Evidence) bool { return e.Kind == "fork" || e.Kind == "deviation" })
		if i >= 0 {
			id = list[i].ID
		}
		return i >= 0
	})
	sh.until("status", func(out string) bool { return strings.Contains(out, "exposed") })
	sh.want(exitProof, "evidence show --charter union.json "+id, "Any key of shard 0")
	sh.ok("evidence get %s", id)
	for _, file := range [][]byte{sh.read("proof"), sh.read(id + ".evidence"), []byte(sh.ok("evidence get %s -o -", id))} {
		if v, err := evidence.Judge(c, file, nil); err != nil || v.Guilt == nil || v.Server != server.ID {
			t.Errorf("the saved proof: %v, %v", v, err)
		}
	}
}

func TestAnAuditOfLostHistoryGivesNoVerdict(t *testing.T) {
	sh := newShell(t)
	c := sh.found()
	stop := sh.serve()
	const as = " --charter union.json --key c2.key"
	sh.ok("put trade/17 settled --receipt receipt")
	item, err := evidence.Decode(c.Union(), sh.read("receipt"))
	if err != nil {
		t.Fatal(err)
	}
	server := c.Member(item.(*evidence.Receipt).Authenticator.Stream.Server).Name
	sh.want(0, "audit receipt"+as, "CLEAN")

	stop[server]()
	sh.background("serve --charter union.json --key %s.key --data empty", server)
	sh.until("evidence --json", func(out string) bool { return strings.Contains(out, `"loss"`) })
	if out := sh.want(exitNoVerdict, "audit receipt"+as, "NO VERDICT"); strings.Contains(out, "CLEAN") || !strings.Contains(out, "lost it") {
		t.Errorf("the audit says:\n%s", out)
	}
	sh.want(exitNoVerdict, "audit receipt --json"+as, `"verdict":"none"`)
}

func TestATraceNeedsNoNewCharter(t *testing.T) {
	sh := newShell(t)
	sh.found()
	sh.write("old.json", sh.read("union.json"))
	sh.write("rules.json", []byte(`[{"prefix": "trade/", "read": ["f1"], "write": ["f1"]}]`))
	sh.ok("charter amend union.json set-access rules.json")
	sh.agree()
	sh.serve()
	sh.ok("put trade/17 settled")
	// This client may not read the key, and the log holds no value.
	if out := sh.want(0, "trace trade/17 --charter old.json --key c2.key", "charter fetch"); strings.Contains(out, "A read finds") {
		t.Errorf("the trace has read the key:\n%s", out)
	}
	sh.until("trace trade/17 --charter old.json --key c2.key", func(out string) bool { return strings.Contains(out, "c1 of f1") })
}
