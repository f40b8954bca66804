package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
)

// restoreAmidPayments restores a union from backups that were taken seconds apart. `ledgerwatch torn` must name just the payments
// of which a part is left, and reversing what it says was kept must balance the books.
func restoreAmidPayments(t *trial) {
	if t.tearPayments("charter.json", restore) == 0 {
		must(errors.New("the restore has torn no payment"))
	}
}

// tearPayments plays a disaster amid payments, and then checks `torn`. It is given the file that has the newest charter then, and returns how many are torn.
func (t *trial) tearPayments(charter string, disaster func(*trial)) int {
	g, opened := t.lastGateway(), t.openAccounts()
	stop := t.together(paced(100, func(n int, rng *rand.Rand) {
		p := drawPayment(n, rng)
		p.Mark, p.Memo = "paid", Change{}
		pick(rng, t.gateways).txn(t.ctx, txn{Then: p.actions()}, "")
	}))
	disaster(t)
	stop()
	if !(&bank{t: t}).expectUnlocked(minute) {
		return -1
	}

	var report struct {
		Torn []struct {
			Revision int64 `json:",string"`
			Kept     []struct {
				Key []byte `json:"key_base64"`
				By  int64  `json:",string"`
			}
		}
	}
	out, exit, err := t.run("ledgerwatch", "torn", "--json", "--charter", charter, "--key", "keys/c2.key")
	t.rule(restored, json.Unmarshal(out, &report) == nil && exit == min(len(report.Torn), 1), "`torn` has status %d: %v", exit, err)
	named, left := map[int64][]string{}, t.partsLeft(opened)
	for _, torn := range report.Torn {
		var reversal txn
		for _, w := range torn.Kept {
			if named[torn.Revision] = append(named[torn.Revision], string(w.Key)); w.By != 0 {
				reversal.Then = append(reversal.Then, part{"add": string(w.Key), "by": fmt.Sprint(-w.By)})
			}
		}
		if reversal.Then != nil && !t.within(minute, func() bool { return g.txn(t.ctx, reversal, fmt.Sprint(torn.Revision)).outcome == wrote }) {
			must(errors.New("a torn payment cannot be reversed"))
		}
	}
	t.rule(restored, maps.EqualFunc(named, left, slices.Equal), "`torn` names %d payments, and %d are torn: %.300s, %.300s", len(named), len(left), fmt.Sprint(named), fmt.Sprint(left))

	_, balances, err := g.rangeByHTTP(t.ctx, accountPrefix, 0, 1000)
	must(err)
	surplus := -int64(len(accounts)) * openingBalance
	for _, c := range balances {
		surplus += c.balance()
	}
	t.rule(restored, surplus == 0, "with %d torn payments reversed, the books are out by %d", len(named), surplus)
	return len(left)
}

// partsLeft returns, by revision, the keys of each payment that has only one or two of its three writes.
func (t *trial) partsLeft(opened int64) map[int64][]string {
	_, writes, err := t.lastGateway().rangeByHTTP(t.ctx, recordPrefix, 0, 1000)
	must(err)
	for _, key := range accounts {
		versions, err := t.lastGateway().statement(t.ctx, key)
		must(err)
		writes = append(writes, versions...)
	}
	left := map[int64][]string{}
	for _, w := range inKeyOrder(writes) {
		left[w.Rev] = append(left[w.Rev], w.Key)
	}
	maps.DeleteFunc(left, func(rev int64, keys []string) bool { return rev == opened || len(keys) == 3 })
	return left
}
