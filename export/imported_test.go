package export_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// busyKey returns so many versions of one key, of two lengths, newest first.
func busyKey(n int) (c *charter.Charter, versions []*replica.Version) {
	c, keys := chartertest.New(4, 4, 1, 1)
	writer := c.Clients()[0]
	signer := chain.Signer{Member: writer, Union: c.Union(), Key: keys[writer]}
	for last := (replica.Link{}); len(versions) < n; {
		v := &replica.Version{Revision: last.Revision + 1, OfKey: last, OfShard: last, Write: replica.Request{Op: replica.Put, Client: writer, Key: []byte("k")}}
		together := []*replica.Request{&v.Write}
		for range 100 * (len(versions) % 2) { // a write that is signed with others has a longer signature
			together = append(together, &replica.Request{Op: replica.Put, Client: writer, Key: []byte("other")})
		}
		replica.SignWrites(signer, together)
		versions, last = append(versions, v), v.Link()
	}
	slices.Reverse(versions)
	return c, versions
}

// signedByTwo returns the receipt of a reply by the first seat, which a second server has acknowledged.
func signedByTwo(c *charter.Charter, second charter.ID, reply *replica.Reply) *evidence.Receipt {
	sign := func(id charter.ID, entry []byte) chain.Authenticator {
		return chain.Signer{Member: id, Union: c.Union(), Key: chartertest.KeyOf(c, id)}.Authenticate(chain.Stream{Server: id}, 9, wire.Hash{}, wire.Sum(entry))
	}
	receipt := &evidence.Receipt{Entry: reply.Append(nil)}
	ack := (&replica.Message{Type: replica.RoundAck, Results: receipt.Path.Root(replica.ResultLeaf(receipt.Entry))}).Append(nil)
	receipt.Authenticator, receipt.Ack = sign(c.Seats(0)[0], receipt.Entry), &evidence.Ack{Entry: ack, Authenticator: sign(second, ack)}
	return receipt
}

// historyOf returns the file of a key's history, as two servers sign for the first of some versions.
func historyOf(c *charter.Charter, second charter.ID, key string, versions ...*replica.Version) []byte {
	read := replica.Request{Op: replica.Get, Heads: true, Client: c.Clients()[0], Key: []byte(key)}
	heads := &replica.Heads{OfKey: versions[0].Link(), OfShard: versions[0].Link()}
	receipt := signedByTwo(c, second, &replica.Reply{Request: read, Status: replica.OK, Heads: heads, Index: versions[0].Revision})
	return evidence.File(c, &evidence.History{Receipt: receipt, Versions: versions})
}

// proven returns versions as an export gives them, with a proof of the newest.
func proven(c *charter.Charter, versions ...*replica.Version) export.Past {
	past := export.PastOf(c, versions...)
	past.Versions[0].Proof, _ = export.NewProof(c, historyOf(c, c.Seats(0)[1], "k", versions[0]), versions[0])
	return past
}

// Whoever holds a history has true proofs, and its firm may have a seat.
func TestEveryImportedVersionNeedsTwoFirmsSignatures(t *testing.T) {
	c, versions := busyKey(6)
	seats, late := c.Seats(0), &replica.Version{Revision: 9, OfKey: versions[0].Link(), OfShard: versions[0].Link(), Write: versions[1].Write}
	cut := func(second charter.ID, key string, newer int) []byte {
		item, _ := evidence.Decode(c.Union(), historyOf(c, second, key, versions...))
		return evidence.File(c, &evidence.History{Receipt: item.(*evidence.History).Receipt, Versions: versions[:newer]})
	}
	moved := *versions[3]
	moved.OfKey = replica.Link{}
	for name, each := range map[string]struct {
		versions []*replica.Version
		proof    []byte
		genuine  bool
	}{
		"all":                       {versions, cut(seats[1], "k", 0), true},
		"older ones":                {versions[2:], cut(seats[1], "k", 2), true},
		"a proof that stops short":  {versions[2:], cut(seats[1], "k", 1), false},
		"one server's signatures":   {versions, cut(seats[0], "k", 0), false},
		"another key's heads":       {versions, cut(seats[1], "other", 0), false},
		"a write left out":          {slices.Concat(versions[:2], versions[3:]), cut(seats[1], "k", 0), false},
		"a write added at the end":  {append([]*replica.Version{late}, versions...), cut(seats[1], "k", 0), false},
		"a write added after a gap": {[]*replica.Version{versions[0], &moved}, cut(seats[1], "k", 0), false},
	} {
		past := export.PastOf(c, each.versions...)
		past.Versions[0].Proof = each.proof
		if _, err := (export.Imported{past}).Check(c); (err == nil) != each.genuine {
			t.Errorf("%s: %v", name, err)
		}
	}
	if proof, err := export.NewProof(c, historyOf(c, seats[1], "k", versions[0]), versions[2]); proof != nil || err != nil {
		t.Errorf("a history that stops short gives a proof of %d bytes: %v", len(proof), err)
	}
}

// An import gets a key's versions newest first, and merges them a batch at a time. Here the first batch fills the
// record. Wherever that batch ends, what is kept must verify, and have no gap.
func TestBugImportedHistoryOfABusyKeyGetsAGap(t *testing.T) {
	c, versions := busyKey(4000)
	for newest := range 12 {
		for batch := 3900; batch < 3902; batch++ {
			history, _ := export.Imported{}.Merge(c.Union(), proven(c, versions[newest:batch]...))
			history, _ = history.Merge(c.Union(), export.PastOf(c, versions[batch:]...))
			past, err := history.Check(c)
			if err != nil || len(history.File()) > replica.MaxValue {
				t.Fatalf("a history of true versions, in %d bytes, does not verify: %v", len(history.File()), err)
			}
			for i, v := range past.Versions {
				if v.Version != versions[newest+i] {
					t.Fatalf("revision %d stands where %d must", v.Revision, versions[newest+i].Revision)
				}
			}
		}
	}
}

// A second full export lacks the versions that expired after the first.
func TestImportedHistoryShowsWhereVersionsHadExpired(t *testing.T) {
	c, versions := busyKey(9)
	history, _ := export.Imported{proven(c, versions[6:]...)}.Merge(c.Union(), proven(c, versions[:3]...))
	if past, err := history.Check(c); err != nil || !strings.Contains(past.String(), "MISSING here, the last at revision 6") {
		t.Fatalf("%v\n%v", err, past)
	}
}

// Imports are interrupted and resumed, so batches of any size come again, and a later export brings newer versions to a full record.
func TestNoOrderOfBatchesLeavesAGap(t *testing.T) {
	c, versions := busyKey(4000)
	random := rand.New(rand.NewPCG(1, 2))
	for range 10 {
		var history export.Imported
		later := random.IntN(len(versions))
		for _, file := range [][]*replica.Version{versions[later:], versions[:later]} {
			for from := 0; from < len(file); {
				to := min(len(file), from+1+random.IntN(1500))
				history, _ = history.Merge(c.Union(), export.PastOf(c, file[random.IntN(from+1):to]...))
				from = to
			}
		}
		if kept := history[0].Versions; len(history.File()) > replica.MaxValue || kept[0].Version != versions[0] || kept[len(kept)-1].Version != versions[len(kept)-1] {
			t.Fatalf("%d versions are kept in %d bytes, from revision %d back to %d", len(kept), len(history.File()), kept[0].Revision, kept[len(kept)-1].Revision)
		}
	}
}

// A client that may not write a key plants its history. Its firm has a seat, and it has true receipts of other requests.
func TestNoVoucherIsMadeWithoutTheRightToTheKey(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 1, func(d *charter.Draft) { d.Access = []charter.Rule{{Prefix: "k", Read: []string{"f1"}}} })
	_, versions := busyKey(1)
	writer, seats, h := c.Member(c.Clients()[0]), c.Seats(0), export.Imported{export.PastOf(c, versions...)}
	for name, each := range map[string]struct {
		key      string
		status   replica.Status
		second   charter.ID
		believed bool
	}{
		"from when it had the right":   {"k", replica.Conflict, seats[1], true},
		"of a key that it may write":   {"other", replica.Conflict, seats[1], false},
		"of a denial":                  {"k", replica.Denied, seats[1], false},
		"that one server signs twice":  {"k", replica.Conflict, seats[0], false},
		"of a server that has no seat": {"k", replica.Conflict, c.Outside(0)[0], false},
	} {
		put := replica.Request{Op: replica.Put, Client: writer.ID, Key: []byte(each.key), If: true, Expect: 7, Value: wire.Sum(h.Claim())}
		receipt := signedByTwo(c, each.second, &replica.Reply{Request: put, Status: each.status})
		if h[0].Voucher = evidence.Encode(c.Union(), receipt); h.WrittenByRight(c, writer.Name, export.HistoryKey([]byte("k"))) != each.believed {
			t.Errorf("a voucher %s is believed: %t", name, !each.believed)
		}
	}
}
