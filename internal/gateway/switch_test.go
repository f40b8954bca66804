package gateway_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	etcd "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/wire"
)

// These tests are about copies of one call that take different forms.

// guarded is [guardedPayment].
var guarded = client.Txn{
	If:   []client.Compare{{Key: []byte("day"), Target: client.Value, Value: []byte("open")}},
	Then: []client.Action{{Kind: client.Add, Key: []byte("acct/a"), By: -1}, {Kind: client.Add, Key: []byte("acct/b"), By: 1, Floor: client.NoFloor}},
}

// W2501 and W2502.
func TestARepeatFindsItsChainWhateverTheRightsHaveBecome(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 4)
	d := door{t, g}
	d.openTheDay()
	paid := d.txn("then", guardedPayment, gateway.IdempotencyHeader, "one")
	u.Amend(charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: "acct/b", Read: []string{charter.Everyone}}}})
	d = door{t, open(t, u.config(t, "c1"))}
	d.repeats(paid.Revision, guardedPayment, "one")
	d.want(403, "POST", gateway.TxnPath, guardedPayment, gateway.IdempotencyHeader, "two")
	d.holds("acct/b", "1")
}

// W2503. The memo is left by a client, as a gateway would leave it.
func TestAGatewayFindsTheOneMemo(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 4)
	d, terms := door{t, g}, wire.Sum(guarded.Terms())
	d.openTheDay()
	paid := must(u.Client("c5").Txn(labtest.Context(t), client.Txn{Then: guarded.Then, IdempotencyKey: "one", IdempotencyBody: append(terms[:], byte(client.Then))}))
	d.repeats(paid.Revision, guardedPayment, "one")
	d.holds("acct/a", "99")
}

// W2507. The transaction is the one that a gateway makes of a blank put.
func TestAGatewayFindsTheMemoOfABlankPut(t *testing.T) {
	t.Parallel()
	_, g := serving(t, 1)
	d := door{t, g}
	d.txn("then", `{"if": [{"key": "k", "create_revision": "0"}], "then": [{"put": "k", "value": ""}]}`, gateway.IdempotencyHeader, "one")
	if got := d.want(200, "PUT", "/v1/kv/k", "", gateway.IdempotencyHeader, "one", "Content-Type", "application/json"); got.header.Get(gateway.RepeatedHeader) != "true" {
		t.Errorf("the repeat has %v", got.header)
	}
}

// W3421. The idempotency key is also used for the compared key, which is another record.
func TestARepeatThatReadsThePastIgnoresAnotherRecordsMemo(t *testing.T) {
	t.Parallel()
	_, g := serving(t, 4)
	d := door{t, g}
	c := dial(t, d.Gateway, nil)
	for _, expected := range []string{"open", "closed"} {
		past := etcd.OpGet("day", etcd.WithRev(int64(d.put("day", "open"))))
		book := func() *etcd.TxnResponse {
			txn := c.Txn(named(t, expected)).If(etcd.Compare(etcd.Value("day"), "=", expected))
			return must(txn.Then(past, etcd.OpPut("booked", "yes")).Else(etcd.OpPut("booked", "no")).Commit())
		}
		first := book()
		must(c.Put(named(t, expected), "day", "over"))
		if again := book(); again.Header.Revision != first.Header.Revision || again.Succeeded != first.Succeeded {
			t.Errorf("the first gave %v, and its repeat %v", first, again)
		}
	}
}

// W3425. The gateway has two forms for each of these calls, and the first copy went by the other.
func TestARepeatInAnotherFormGetsItsOutcomeWithoutRights(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 4)
	d, c := door{t, g}, dial(t, g, nil)
	byEtcd := func(key string) uint64 {
		return uint64(must(c.Txn(named(t, key)).Then(etcd.OpPut(key, "paid")).Commit()).Header.Revision)
	}
	asWrite := byEtcd("a")
	asTxn := must(u.Client("c5").Txn(labtest.Context(t), client.Txn{Then: []client.Action{{Kind: client.Put, Key: []byte("b"), Value: []byte("paid")}}, IdempotencyKey: "b"})).Revision
	u.Amend(charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Read: []string{charter.Everyone}}}})
	for _, key := range []string{"a", "b"} {
		eventually(t, "the right is gone", func() bool {
			_, err := c.Put(labtest.Context(t), key, "paid")
			return status.Code(err) == codes.PermissionDenied
		})
	}
	d.repeats(asWrite, `{"then": [{"put": "a", "value": "paid"}]}`, "a")
	if again := byEtcd("b"); again != asTxn {
		t.Errorf("the repeat has revision %d, and the first had %d", again, asTxn)
	}
}

// W3422.
func TestATxnThatReadsThePastPutsNoReservedKey(t *testing.T) {
	t.Parallel()
	_, g := serving(t, 4)
	key, at := "trade"+gateway.BookmarkInfix+strings.Repeat("0", 64), int64(door{t, g}.put("day", "open"))
	txn := dial(t, g, nil).Txn(named(t, "once")).If(etcd.Compare(etcd.CreateRevision(key), "=", 0))
	if _, err := txn.Then(etcd.OpGet("day", etcd.WithRev(at)), etcd.OpPut(key, "hidden")).Commit(); err == nil || !strings.Contains(err.Error(), "reserved") {
		t.Error("the put of a reserved key gives:", err)
	}
}

func TestAKeyThatIsOnlyComparedKeepsNoMemo(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 4)
	door{t, g}.put("day", "open")
	c := u.Client("c5")
	for _, key := range []string{"b", "c"} {
		booking := client.Txn{If: guarded.If, Then: []client.Action{{Kind: client.Put, Key: []byte(key)}}, IdempotencyKey: "once"}
		if _, err := c.Txn(labtest.Context(t), booking); errors.Is(err, client.ErrReused) {
			t.Error("another record's write gives:", err)
		}
	}
}

func TestAnIdempotencyKeyTakesNoRoomFromCompares(t *testing.T) {
	t.Parallel()
	u, _ := serving(t, 4)
	txn := client.Txn{Else: []client.Action{{Kind: client.Put, Key: []byte("{a}")}}, IdempotencyKey: "once"}
	for i := range 100 {
		txn.If = append(txn.If, client.Compare{Key: fmt.Appendf(nil, "{a}%400d", i), Target: client.Value})
	}
	if _, err := u.Client("c5").Txn(labtest.Context(t), txn); errors.Is(err, client.ErrInvalid) {
		t.Error("a transaction within the limits gives:", err)
	}
}

// W3426. Both c1 and c5 are the first firm's.
func TestAClientWithoutRightsDeniesNoWriteOfItsFirm(t *testing.T) {
	t.Parallel()
	u, _ := serving(t, 4, func(d *charter.Draft) {
		d.Access = []charter.Rule{{Prefix: "desk", Read: []string{charter.Everyone}, Write: []string{"c1"}}}
	})
	txn := client.Txn{Then: []client.Action{{Kind: client.Put, Key: []byte("desk")}}, IdempotencyKey: "once"}
	first := must(u.Client("c1").Txn(labtest.Context(t), txn))
	if again, err := u.Client("c5").Txn(labtest.Context(t), txn); err != nil || again.Revision != first.Revision {
		t.Errorf("its own firm hears %+v, %v", again, err)
	}
	if _, err := u.Client("c2").Txn(labtest.Context(t), txn); !errors.Is(err, client.ErrDenied) {
		t.Error("another firm hears", err)
	}
}
