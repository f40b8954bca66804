package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
)

func floorOf(account string) int64 {
	if strings.HasPrefix(account, bookPrefix+"f2/") {
		return creditLine
	}
	return 0
}

// judge works the books out from the records, and holds against them all that was told and read.
func (c *clearing) judge() {
	t := c.t
	var cut int64
	var records []Change
	t.reach("the clearing's records are read back", func() bool {
		var err error
		cut, records, err = c.issuer.rangeByHTTP(t.ctx, clearingPrefix, 0, 1000)
		return err == nil
	})
	records = slices.DeleteFunc(records, func(r Change) bool { return strings.HasPrefix(r.Key, bookPrefix) })
	slices.SortFunc(records, func(a, b Change) int { return cmp.Compare(a.Rev, b.Rev) })
	c.judgeOutcomes(records)
	for _, seen := range c.sightings {
		c.judgeSighting(seen, records)
	}
	for _, account := range bookAccounts() {
		versions, err := c.issuer.statement(t.ctx, account)
		must(err)
		for _, v := range versions {
			t.rule(charterFloor, v.balance() >= floorOf(account), "%s has held %s", account, v.Value)
			t.rule(onlyIssuers, v.Rev > cut || v.balance() == c.booksAt(v.Rev, records)[account], "the history of %s has %s at %d", account, v.Value, v.Rev)
		}
	}
	c.judgeReceipts()
	c.audit(cut)
	t.note("clearing: %d records, %d readings of the total, %v", len(records), len(c.sightings), c.outcomes)
	for _, needed := range []string{"payment " + wrote, "settlement " + wrote, "settlement denied", "issue " + wrote, "cheat denied", "reading " + wrote} {
		if c.outcomes[needed] == 0 {
			must(fmt.Errorf("the clearing shows too little, as it has no %s: %v", needed, c.outcomes))
		}
	}
}

func (c *clearing) judgeOutcomes(records []Change) {
	madeAt := map[string]int64{}
	for _, r := range records {
		if madeAt[r.Key] = r.Rev; c.entries[r.Key] == nil {
			must(fmt.Errorf("nobody has sent the record %s", r.Key))
		}
	}
	for record, e := range c.entries {
		isAsTold := !slices.ContainsFunc(e.madeAt, func(rev int64) bool { return rev != madeAt[record] })
		c.t.rule(e.promise, isAsTold && (madeAt[record] == 0 || len(e.madeAt) > 0 || e.mayBeMade), "%s is of revision %d, and callers were told %v", record, madeAt[record], e.madeAt)
	}
	for outcome, count := range c.outcomes {
		c.t.rule(outcomeTrue, !strings.HasSuffix(outcome, " "+odd) && outcome != "cheat "+wrote, "%d times: %s", count, outcome)
	}
}

// booksAt returns what each account, and the sum of issues, must hold at a revision.
func (c *clearing) booksAt(rev int64, records []Change) map[string]int64 {
	books := map[string]int64{}
	for _, r := range records {
		if r.Rev > rev {
			break
		}
		for account, by := range c.entries[r.Key].moves {
			books[account] += by
			books[issuedKey] += by
		}
	}
	return books
}

func (c *clearing) judgeSighting(seen bookSighting, records []Change) {
	found, total := map[string]int64{}, int64(0)
	for _, k := range seen.keys {
		if found[k.Key] = k.balance(); k.Key != issuedKey {
			total += k.balance()
		}
	}
	c.t.rule(onlyIssuers, total == found[issuedKey], "at %d the accounts hold %d, and %d is issued", seen.rev, total, found[issuedKey])
	want := c.booksAt(seen.rev, records)
	c.t.rule(snapshotTrue, maps.Equal(found, want), "at %d a reader found %v, and the records make %v", seen.rev, found, want)
}

// judgeReceipts gives the verifier some of each kind.
func (c *clearing) judgeReceipts() {
	verified := map[promise]int{}
	for record, e := range c.entries {
		if verified[e.promise] == 8 || e.receipt == "" {
			continue
		}
		verified[e.promise]++
		f := c.t.verify([]byte(e.receipt))
		text := strings.Join(strings.Fields(f.Text), " ")
		isTold := f.Exit == genuine && strings.Contains(text, record) && strings.Contains(text, fmt.Sprint(e.madeAt[0]))
		switch {
		case e.promise == batchOnce:
			isTold = isTold && strings.Count(text, clearingPrefix+"pay/") == strings.Count(text, `"`+record+`"`)
		case e.promise == consentOnce && !strings.Contains(text, "but repeats"):
			isTold = isTold && strings.Count(text, "consent: ") == 2
		}
		c.t.rule(e.promise, isTold, "the receipt of %s says: %s", record, text)
	}
}

// audit checks the total offline.
func (c *clearing) audit(cut int64) {
	t := c.t
	for name, prefix := range map[string]string{"accounts.export": bookPrefix, "issued.export": issuedKey} {
		t.say("export", "--quiet", "--gateway", c.issuer.HTTP, "--prefix", prefix, "--revision", fmt.Sprint(cut), "--out", name)
	}
	charter, err := c.issuer.fetch(t.ctx, "/v1/charter")
	must(cmp.Or(err, os.WriteFile(t.path("newest.json"), charter, 0o644)))
	_, exit, err := t.run("ledgerwatch-verify", "--charter", "newest.json", "--books", "accounts.export", "issued.export")
	t.rule(onlyIssuers, exit == genuine, "the audit: %v", err)
}
