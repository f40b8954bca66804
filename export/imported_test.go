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

// An import gets a key's versions newest first, and merges them a batch at a time. Here the first batch fills the
// record. Wherever that batch ends, what is kept must verify, and have no gap.
func TestBugImportedHistoryOfABusyKeyGetsAGap(t *testing.T) {
	c, versions := busyKey(4000)
	for newest := range 12 {
		for batch := 3900; batch < 3902; batch++ {
			history, _ := export.Imported{}.Merge(c.Union(), export.PastOf(c, versions[newest:batch]...))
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
	history, _ := export.Imported{export.PastOf(c, versions[6:]...)}.Merge(c.Union(), export.PastOf(c, versions[:3]...))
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
	c, keys := chartertest.New(4, 4, 1, 1, func(d *charter.Draft) { d.Access = []charter.Rule{{Prefix: "k", Read: []string{"f1"}}} })
	_, versions := busyKey(1)
	writer, seats, h := c.Member(c.Clients()[0]), c.Seats(0), export.Imported{export.PastOf(c, versions...)}
	sign := func(id charter.ID, entry []byte) chain.Authenticator {
		return chain.Signer{Member: id, Union: c.Union(), Key: keys[id]}.Authenticate(chain.Stream{Server: id}, 9, wire.Hash{}, wire.Sum(entry))
	}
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
		receipt := &evidence.Receipt{Entry: (&replica.Reply{Request: put, Status: each.status}).Append(nil)}
		ack := (&replica.Message{Type: replica.RoundAck, Results: receipt.Path.Root(replica.ResultLeaf(receipt.Entry))}).Append(nil)
		receipt.Authenticator, receipt.Ack = sign(seats[0], receipt.Entry), &evidence.Ack{Entry: ack, Authenticator: sign(each.second, ack)}
		if h[0].Voucher = evidence.Encode(c.Union(), receipt); h.WrittenByRight(c, writer.Name, export.HistoryKey([]byte("k"))) != each.believed {
			t.Errorf("a voucher %s is believed: %t", name, !each.believed)
		}
	}
}
