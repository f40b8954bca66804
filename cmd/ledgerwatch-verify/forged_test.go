package main

import (
	"bytes"
	"encoding/hex"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// verifyFile runs the verifier on one file.
func verifyFile(t *testing.T, c *charter.Charter, file []byte) (exit int, said string) {
	t.Chdir(t.TempDir())
	for name, content := range map[string][]byte{"charter.json": c.File(), "file": file} {
		if err := os.WriteFile(name, content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	var out strings.Builder
	exit = run([]string{"--charter", "charter.json", "file"}, &out, &out)
	return exit, out.String()
}

// A writer signs neither its write's revision nor the link to the one before. So but for its
// proofs, whoever holds an imported history could leave writes out, and change their order, with no key at all.
func TestBugImportedHistoryWithAWriteLeftOutHasNoneMissing(t *testing.T) {
	c, private := chartertest.New(4, 4, 1, 1)
	client := chain.Signer{Member: c.Clients()[0], Union: c.Union(), Key: private[c.Clients()[0]]}
	var writes []replica.Request
	for seq, value := range []string{"f2 owes 100", "f2 owes 900", "f2 owes 0"} {
		q := replica.Request{Op: replica.Put, Client: client.Member, Key: []byte("trade-1"), Session: 1, Seq: uint64(seq), Value: wire.Sum([]byte(value)), Size: uint32(len(value))}
		replica.SignWrites(client, []*replica.Request{&q})
		writes = append(writes, q)
	}
	first := &replica.Version{Revision: 10, Write: writes[0]}
	last := &replica.Version{Revision: 30, OfKey: first.Link(), OfShard: first.Link(), Write: writes[2]}
	exit, said := verifyFile(t, c, export.Imported{export.PastOf(c, last, first)}.File())
	if exit != exitInvalid || strings.Contains(said, "none missing") || !strings.Contains(said, "no server has signed") {
		t.Fatalf("the second of three writes was cut out, but the verifier says:\n%s", said)
	}
}

// An export brings a charter, which anybody can make up. It must not be built before it is found to be another union's,
// nor by an import that is given no charter to compare it with.
// This test counts what the whole process allocates, so it must run alone.
func TestBugSmallExportTakesGigabytesToRefuse(t *testing.T) {
	const amendments, allowed = 8, 256 << 20
	c, _ := chartertest.New(4, 4, 1, 1)
	strangers := chartertest.Draft(4, 4, 1, charter.MaxShards)
	if err := chartertest.Sign(strangers); err != nil {
		t.Fatal(err)
	}
	union, _ := strangers.Union()
	previous := union
	for n := 1; n <= amendments; n++ {
		a := charter.Amendment{Number: n, Changes: []charter.Change{{Kind: charter.Restore, Term: "2027-01-01T00:00:00Z"}}}
		unsigned := a.Encode()
		previous = wire.Sum(bytes.Join([][]byte{[]byte("ledgerwatch amendment 1"), previous[:], unsigned[:len(unsigned)-1]}, nil))
		a.Signatures = map[string]string{}
		for _, firm := range strangers.Firms {
			signature := chartertest.Key(firm.Name).Sign(keys.ForAmendment, union, previous)
			a.Signatures[firm.Name] = hex.EncodeToString(signature[:])
		}
		strangers.Amendments = append(strangers.Amendments, a)
	}
	var file bytes.Buffer
	var at export.Position
	for _, b := range []export.Block{{Kind: export.KindHeader, Body: new(export.Header).Append(nil)}, {Kind: export.KindCharter, Body: strangers.Encode()}} {
		if err := at.Write(&file, b); err != nil {
			t.Fatal(err)
		}
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	exit, said := verifyFile(t, c, file.Bytes())
	if _, err := export.Open(bytes.NewReader(file.Bytes()), nil); err == nil || !strings.Contains(err.Error(), "--charter") {
		t.Errorf("with no charter to compare: %v", err)
	}
	if _, err := charter.Parse([]byte(`{"amendments": [{"changes": [` + strings.Repeat("{},", 2<<20) + `{}]}]}`)); err == nil {
		t.Error("empty changes make a charter")
	}
	if runtime.ReadMemStats(&after); exit != exitInvalid || after.TotalAlloc > before.TotalAlloc+allowed {
		t.Fatalf("a file of %d KiB took %d MiB; the verdict is %s", file.Len()>>10, (after.TotalAlloc-before.TotalAlloc)>>20, said)
	}
}

// One firm can make up a signed reply, so a script must be able to tell it from a receipt.
func TestOneFirmsReplyIsNotOfTheKindReceipt(t *testing.T) {
	for name, want := range map[string]string{"receipt": "signed reply", "receipt-acknowledged": "receipt"} {
		if got := verify(filepath.Join(vectorsDir, founding), []string{filepath.Join(vectorsDir, name+".evidence")}, ""); got.Kind != want {
			t.Errorf("%s is of the kind %q", name, got.Kind)
		}
	}
}

// It took eight minutes to find two payments whose digests start with the same 16 digits.
func TestReceiptGivesTheWholeDigestOfItsValue(t *testing.T) {
	c, private := chartertest.New(4, 4, 1, 1)
	server := chain.Signer{Member: c.Seats(0)[0], Union: c.Union(), Key: private[c.Seats(0)[0]]}
	stream := chain.Stream{Server: server.Member, Incarnation: chain.Incarnation{1}, Number: 1}
	digest, key := wire.Sum([]byte("f2 pays f3 EUR 10")), []byte("k")
	for _, reply := range []replica.Reply{
		{Request: replica.Request{Op: replica.Put, Client: c.Clients()[0], Key: key, Value: digest}, Status: replica.OK, Index: 2},
		{Request: replica.Request{Op: replica.Get, Client: c.Clients()[0], Key: key}, Status: replica.OK, Index: 2, Record: trie.Record{Key: wire.Sum(key), Revision: 2, Version: 1, Value: digest}},
	} {
		entry := reply.Append(nil)
		receipt := &evidence.Receipt{Authenticator: server.Authenticate(stream, 1, wire.Hash{}, wire.Sum(entry)), Entry: entry}
		if exit, said := verifyFile(t, c, evidence.Encode(c.Union(), receipt)); exit != exitGenuine || !strings.Contains(said, hex.EncodeToString(digest[:])) {
			t.Errorf("exit %d and %s", exit, said)
		}
	}
}
