package main

import (
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/reference"
)

// An audit is what some exports show of one book. A number is nil until an export has all the keys for it.
type audit struct {
	charter.Book
	total, issued *big.Int
}

// verifyBooks checks, by some full exports of one revision, that each of the charter's books comes to its opening total and its issues.
func verifyBooks(charterPath string, paths []string) report {
	c, err := readCharter(charterPath)
	if err != nil {
		return noVerdict(err)
	}
	all := report{Verdict: "genuine", Exit: exitGenuine, Kind: "export"}
	var audits []audit
	for _, path := range paths {
		r := verifyExports(charterPath, []string{path}, "", "")
		if len(r.Exports) == 0 {
			return r
		}
		found := r.Exports[0]
		if !found.Part.IsWhole() {
			return noVerdict(fmt.Errorf("--books needs exports of all shards, and %s has only part %s: export the books' prefix without --part", path, found.Part))
		}
		if all.Exports = append(all.Exports, found); found.Since != "" || found.Revision != all.Exports[0].Revision {
			return noVerdict(fmt.Errorf("--books needs full exports of one revision: take %s again with --revision %d", path, all.Exports[0].Revision))
		}
		if found.Keys.Charter > c.Version() {
			return noVerdict(fmt.Errorf("%s goes by amendment %d, and the charter has only %d: the books are checked against the charter's rules, so fetch the newest", path, found.Keys.Charter, c.Version()))
		}
		if audits == nil {
			for _, book := range c.At(found.Keys.Charter).Books() {
				audits = append(audits, audit{Book: book})
			}
		}
		if err := addUp(c, r.parts[0], audits); err != nil {
			return noVerdict(fmt.Errorf("%s: %w", path, err))
		}
	}
	return judgeBooks(all, audits)
}

// addUp fills in the numbers for which one export has all the keys.
func addUp(c *charter.Charter, s *series, audits []audit) error {
	spans := s.found[0].Keys.Spans(c)
	type sum struct {
		of     reference.Spans
		amount *big.Int
	}
	var sums []sum
	count := func(of reference.Span, into **big.Int) {
		if *into == nil && spans.Covers(of) {
			*into = new(big.Int)
			sums = append(sums, sum{reference.Spans{of}, *into})
		}
	}
	for i := range audits {
		count(reference.Prefix(audits[i].Prefix), &audits[i].total)
		count(reference.Only(audits[i].IssuedKey), &audits[i].issued)
	}
	return s.eachRecord(c, func(key []byte, row *export.Row) error {
		if i := slices.IndexFunc(sums, func(s sum) bool { return s.of.Has(key) }); i >= 0 {
			return addAmount(sums[i].amount, key, row)
		}
		return nil
	})
}

// judgeBooks gives a line for each book. A success needs them all.
func judgeBooks(r report, audits []audit) report {
	if len(audits) == 0 {
		return noVerdict(errors.New("the charter has no balanced prefix"))
	}
	revision := r.Exports[0].Revision
	lines, isBalanced, isChecked := []string{fmt.Sprintf("The exports are genuine, and as of revision %d. The books are those of amendment %d, which held when they were taken.", revision, r.Exports[0].Keys.Charter)}, true, true
	for _, a := range audits {
		if err := a.lack(); err != nil {
			lines, isChecked = append(lines, fmt.Sprintf("NOT CHECKED: the book %q, as %v, with --revision %d.", a.Prefix, err, revision)), false
			continue
		}
		excess := new(big.Int).Sub(a.total, a.issued)
		verdict := "BALANCED"
		if excess.Sub(excess, big.NewInt(a.Opening)); excess.Sign() != 0 {
			verdict, isBalanced = fmt.Sprintf("NOT BALANCED, by %v", excess), false
		}
		lines = append(lines, fmt.Sprintf("%s: the accounts under %q hold %v. They opened with %d, and %v has been issued.", verdict, a.Prefix, a.total, a.Opening, a.issued))
	}
	r.Text = strings.Join(lines, "\n")
	switch {
	case !isBalanced:
		r.Verdict, r.Exit = "unbalanced", exitInvalid
	case !isChecked:
		return r.incomplete()
	}
	return r
}

// lack returns an error unless the exports have all that the book's check needs.
func (a *audit) lack() error {
	switch {
	case a.total == nil:
		return errors.New("no export has all the accounts: export them as a client that may read them all")
	case a.issued == nil:
		return fmt.Errorf("no export has the key %q, which sums the issues: export that too", a.IssuedKey)
	}
	return nil
}
