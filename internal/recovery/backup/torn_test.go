package backup_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/reference/referencetest"
)

func TestTheTransactionsThatARecoverTearsAreListed(t *testing.T) {
	t.Parallel()
	u := labtest.InProcess(t, 4, 8, 2, 2, shortenLease)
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

// H2036: the term has been made longer, so the search reaches back to a version that has expired.
func TestASearchForTearsGoesOnBeyondAnExpiredVersion(t *testing.T) {
	t.Parallel()
	u := labtest.InProcess(t, 4, 4, 1, 2, func(d *charter.Draft) {
		d.Rules, d.Limits.Retention, d.Limits.History = charter.FifthRules, charter.Duration(time.Second), charter.Duration(time.Second)
	})
	caller, busy := u.Client("c1"), []byte(referencetest.Key(u.Charter, 0, "busy"))
	paid, err := caller.Txn(labtest.Context(t), client.Txn{Then: []client.Action{
		{Kind: client.Put, Key: busy}, {Kind: client.Put, Key: []byte(referencetest.Key(u.Charter, 1, "quiet"))},
	}})
	if err == nil {
		_, err = caller.Do(labtest.Context(t), client.Op{Kind: client.Put, Key: busy})
	}
	if err != nil {
		t.Fatal(err)
	}
	u.Await(func(client.Status) error {
		page, err := caller.History(labtest.Context(t), busy, client.HistoryOptions{})
		if err == nil && len(page.Versions) > 1 {
			return errors.New("the version has not expired")
		}
		return err
	})
	u.Amend(charter.Change{Kind: charter.SetTerm, Name: "history", Term: "1h"})
	u.Await(func(client.Status) error { // until the caller has the amendment, and the third member has dropped the version too
		search, err := caller.Torn(labtest.Context(t), 0)
		if errors.Is(err, client.ErrNotKept) || err == nil && len(search.Tears) > 0 {
			t.Fatalf("the search gives %+v, and %v", search, err)
		}
		if err == nil && search.Unchecked[0] != paid.Revision {
			return fmt.Errorf("the search does not say what it has left out: %+v", search)
		}
		return err
	})
}

// A key's newest version is kept for ever, so the term of histories does not say how far back a tear can be found.
func TestASearchForTearsGoesBackBeyondTheTermOfHistories(t *testing.T) {
	t.Parallel()
	u := labtest.InProcess(t, 4, 4, 1, 2, func(d *charter.Draft) {
		d.Limits.Retention, d.Limits.History = charter.Duration(time.Second), charter.Duration(time.Second)
	})
	caller := u.Client("c1")
	paid, err := caller.Txn(labtest.Context(t), client.Txn{Then: []client.Action{
		{Kind: client.Put, Key: []byte(referencetest.Key(u.Charter, 0, "a"))}, {Kind: client.Put, Key: []byte(referencetest.Key(u.Charter, 1, "b"))},
	}})
	if err != nil {
		t.Fatal(err)
	}
	u.Await(func(client.Status) error {
		search, err := caller.Torn(labtest.Context(t), paid.Revision-1)
		if err != nil || search.Through-paid.Revision < uint64(2*time.Second) {
			return errors.Join(err, errors.New("the term has not passed"))
		} else if search.Checked != 1 || len(search.Tears) > 0 {
			t.Fatalf("the search gives %+v", search)
		}
		return nil
	})
}
