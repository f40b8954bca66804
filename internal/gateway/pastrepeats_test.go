package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	etcd "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// booker returns a function that reads a rate as it was now, and books a trade, always with one idempotency key.
func booker(d door) func(rate string) (*etcd.TxnResponse, error) {
	d.put("trade", "open")
	d.put("eur", "1.10")
	at, c := int64(d.put("gbp", "1.30")), dial(d.T, d.Gateway, nil)
	return func(rate string) (*etcd.TxnResponse, error) {
		return c.Txn(named(d.T, "once")).Then(etcd.OpGet(rate, etcd.WithRev(at)), etcd.OpPut("trade", "booked")).Commit()
	}
}

// W2704.
func TestATxnWithOtherReadsOfThePastIsNoRepeat(t *testing.T) {
	t.Parallel()
	_, g := serving(t, 1)
	book := booker(door{t, g})
	if first, again := must(book("eur")), must(book("eur")); again.Header.Revision != first.Header.Revision {
		t.Error("the repeat has applied")
	}
	if _, err := book("gbp"); status.Code(err) != codes.InvalidArgument {
		t.Error("another Txn ends with", err)
	}
}

// W2702.
func TestARepeatIsNotToldThatItsRevisionIsCompacted(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1)
	book := booker(door{t, g})
	door{t, g}.expire(u, uint64(must(book("eur")).Header.Revision))
	if _, err := book("eur"); !strings.Contains(fmt.Sprint(err), "may have applied") {
		t.Error("the repeat ends with", err)
	}
}

// W3100.
func TestARepeatIsNotToldThatItsReadOfThePastIsDenied(t *testing.T) {
	t.Parallel()
	closed := func(prefix string) charter.Rule {
		return charter.Rule{Prefix: prefix, Read: []string{"f2"}, Write: []string{"f2"}}
	}
	u, g := serving(t, 1, func(d *charter.Draft) { d.Access = []charter.Rule{closed("chf")} })
	book := booker(door{t, g})
	must(book("eur"))
	u.Amend(charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{closed("chf"), closed("eur")}})
	(&labtest.Scene{T: t}).Eventually("the gateway has heard of it", func() error {
		if got := (door{t, g}).send("GET", "/v1/kv/eur?revision=1", nil); got.code != 403 {
			return fmt.Errorf("a read gets %d", got.code)
		}
		return nil
	})
	if _, err := book("eur"); !strings.Contains(fmt.Sprint(err), "may have applied") {
		t.Error("the repeat ends with", err)
	}
	if _, err := book("chf"); status.Code(err) != codes.PermissionDenied {
		t.Error("a Txn that was never allowed ends with", err)
	}
}

// W3124.
func TestATxnOfOneWriteIsRepeatedAtTheOtherDoor(t *testing.T) {
	t.Parallel()
	_, g := serving(t, 1)
	c := dial(t, g, nil)
	byEtcd := func(key string) string {
		return fmt.Sprint(must(c.Txn(named(t, "once")).Then(etcd.OpPut(key, "v")).Commit()).Header.Revision)
	}
	byHTTP := func(code int, key, value string) string {
		return door{t, g}.want(code, "POST", gateway.TxnPath, fmt.Sprintf(`{"then": [{"put": %q, "value": %q}]}`, key, value), gateway.IdempotencyHeader, "once").body
	}
	if first, again := byEtcd("a"), byHTTP(200, "a", "v"); !strings.Contains(again, first) {
		t.Errorf("the repeat of revision %s gets %.200s", first, again)
	}
	if first, again := byHTTP(200, "b", "v"), byEtcd("b"); !strings.Contains(first, again) {
		t.Errorf("the repeat of %.200s gets revision %s", first, again)
	}
	byHTTP(422, "a", "other")
}
