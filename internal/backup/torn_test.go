package backup_test

import (
	"fmt"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

func TestTheTransactionsThatARecoverTearsAreListed(t *testing.T) {
	t.Parallel()
	u := labtest.InProcess(t, 4, 8, 2, 2)
	name := func(seat int) string { return u.Charter.Member(u.Charter.Home(0)[seat]).Name }
	s := &scene{u, t, u.Client("c2"), name(0), name(1), name(2), 0}
	keyOn := func(shard charter.Shard, name string) (key []byte) {
		for n := 0; key == nil || u.Charter.ShardOf(key) != shard; n++ {
			key = fmt.Appendf(nil, "{%d}%s", n, name)
		}
		return key
	}
	doomed, safe := keyOn(0, "a"), keyOn(1, "a")
	put := func(key []byte) client.Action { return client.Action{Kind: client.Put, Key: key, Value: []byte("9")} }
	add := func(key []byte, by int64) client.Action { return client.Action{Kind: client.Add, Key: key, By: by} }
	do := func(actions ...client.Action) uint64 {
		t.Helper()
		r, err := s.caller.Txn(labtest.Context(t), client.Txn{Then: actions})
		s.must(err)
		return r.Revision
	}
	expect := func(after uint64, checked int, want string) {
		t.Helper()
		search, err := s.caller.Torn(labtest.Context(t), after)
		s.must(err)
		got := ""
		for _, tear := range search.Tears {
			got += fmt.Sprintln(tear.Revision, len(tear.Kept), tear.Kept[0].Part.Action.By, tear.Lost, tear.Unsure)
		}
		if got != want || search.Checked != checked {
			t.Errorf("of %d transactions these are torn:\n%sand of %d these should be:\n%s", search.Checked, got, checked, want)
		}
	}

	opened := do(put(doomed), put(safe))
	paid := do(add(doomed, -2), add(safe, 2), put(keyOn(1, "record")))
	do(client.Action{Kind: client.Get, Key: doomed}, add(safe, 3))
	deleted := do(client.Action{Kind: client.Delete, Key: keyOn(0, "absent")}, add(safe, 4))
	for range 6 { // so that the payment lies deep in the history
		do(add(safe, 1))
	}
	expect(0, 3, "")

	s.lose(s.a, s.b, s.c)
	s.follow(s.advice("/empty", s.a, s.b, s.c))
	s.do(client.Op{Kind: client.Get, Key: doomed})
	do(put(doomed), add(safe, 5))
	later := fmt.Sprintf("%d 2 2 [0] []\n%d 1 4 [] [0]\n", paid, deleted)
	expect(0, 4, fmt.Sprintf("%d 1 0 [0] []\n", opened)+later)
	expect(opened, 3, later)
}
