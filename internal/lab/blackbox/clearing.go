package main

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"
)

// Four firms keep balanced books. Each has an account under each of two tags, so that some transactions lie on one shard.
const (
	clearingPrefix = unrecorded + "clearing/"
	bookPrefix     = clearingPrefix + "acct/"
	issuedKey      = "issued:" + bookPrefix
	clearers       = 4
	creditLine     = -300 // the floor of f2. The others' is 0
)

var bookTags = []string{"{a}", "{b}"}

func bookAccount(firm, tag string) string { return bookPrefix + firm + "/" + tag }

func bookAccounts() (all []string) {
	for _, firm := range numbered("f", clearers) {
		for _, tag := range bookTags {
			all = append(all, bookAccount(firm, tag))
		}
	}
	return all
}

// A clearing is batches, settlements with consents and issues, with what callers and readers were told. clearingjudge.go judges it.
type clearing struct {
	t      *trial
	issuer *gateway

	mu        sync.Mutex
	entries   map[string]*bookEntry // by record
	sightings []bookSighting
	outcomes  map[string]int
}

// A bookEntry is one change of the books, which puts a record.
type bookEntry struct {
	promise   promise // that it applies once
	moves     map[string]int64
	madeAt    []int64 // as callers were told
	mayBeMade bool    // some call for it has had no answer, or its consents were in a rogue's hands
	receipt   string
}

// A bookSighting is all accounts and the sum of issues at one revision.
type bookSighting struct {
	rev  int64
	keys []Change
}

// clearingScenarios keep balanced books under each kind of fault.
func clearingScenarios() []scenario {
	all := []scenario{
		{name: "clearing-crash", firms: 4, shards: 4, script: crashes},
		{name: "clearing-storm", script: storm},
		{name: "clearing-amendments", firms: 6, shards: 4, seatsChange: true, script: stormOfAmendments},
		{name: "clearing-two-wipes", firms: 4, shards: 8, disks: neverAbsent, manyDisks: true, seatsChange: true, script: loseTogether(empty, "s1", "s2")},
	}
	for i := range all {
		all[i].script = amidClearing(all[i].script)
	}
	return all
}

const theEmbezzler = "gateway-embezzles"

// embezzlerScenario has a gateway try to create money, pass a floor and use consents again.
func embezzlerScenario() scenario {
	return scenario{name: theEmbezzler, firms: 4, shards: 4, flags: "--rogues " + theCrook, script: amidClearing(func(t *trial) {
		t.order(theCrook, theEmbezzler)
		t.pass(15)
	})}
}

func amidClearing(script func(*trial)) func(*trial) {
	return func(t *trial) {
		c := &clearing{t: t, issuer: t.gateways[clearers-1], entries: map[string]*bookEntry{}, outcomes: map[string]int{}}
		c.open()
		stop := t.together(paced(6, c.payBatch), paced(8, c.settle), paced(1, c.issue), paced(2, c.cheat), paced(8, c.look))
		t.pass(2)
		script(t)
		t.recovery()
		stop()
		c.judge()
		t.setAccess("[]") // so that all can be read back
	}
}

func (c *clearing) open() {
	rules := fmt.Sprintf(`[{"prefix": %q, "balanced": true, "floor": "0", "issuers": ["f4"], "read": ["*"]}`, bookPrefix)
	for _, firm := range numbered("f", clearers) {
		rules += fmt.Sprintf(`, {"prefix": "%s%s/", "read": ["*"], "write": [%[2]q], "credit": ["*"], "floor": "%d"}`, bookPrefix, firm, floorOf(bookAccount(firm, "")))
	}
	c.t.setAccess(rules + "]")
	first := map[string]int64{}
	for _, g := range c.t.gateways[:clearers] {
		var opening txn
		for _, tag := range bookTags {
			opening.Then, first[bookAccount(g.Firm, tag)] = append(opening.Then, part{"put": bookAccount(g.Firm, tag), "value": "0"}), 500
		}
		c.t.reach("the accounts are open", func() bool { return g.txn(c.t.ctx, opening, "opening").outcome == wrote })
	}
	record := clearingPrefix + "issue/first"
	e, body := c.enter(record, onlyIssuers, first), txn{Then: movesWithRecord(first, record)}
	c.t.reach("money is issued", func() bool { return c.hear(e, "issue", c.issuer.txn(c.t.ctx, body, record)) == wrote })
}

func movesWithRecord(moves map[string]int64, record string) (actions []part) {
	for _, account := range slices.Sorted(maps.Keys(moves)) {
		actions = append(actions, part{"add": account, "by": fmt.Sprint(moves[account])})
	}
	return append(actions, part{"put": record, "value": "made"})
}

func (c *clearing) enter(record string, p promise, moves map[string]int64) *bookEntry {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entries[record] = &bookEntry{promise: p, moves: moves}
	return c.entries[record]
}

// hear notes an answer, and returns its outcome.
func (c *clearing) hear(e *bookEntry, kind string, a txnAnswer) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if a.status == http.StatusForbidden {
		a.outcome = "denied"
	}
	switch c.outcomes[kind+" "+a.outcome]++; a.outcome {
	case wrote:
		if e.madeAt = append(e.madeAt, a.Rev); e.receipt == "" {
			e.receipt = a.Receipt
		}
	case unknown:
		e.mayBeMade = true
	}
	return a.outcome
}

func (c *clearing) post(g *gateway, path string, header http.Header, body, answer any) (status int) {
	ctx, cancel := context.WithTimeout(c.t.ctx, callTimeout)
	defer cancel()
	sent, _ := json.Marshal(body) // strings cannot fail
	resp, got, err := g.request(ctx, "POST", path, header, sent)
	if err != nil || json.Unmarshal(got, answer) != nil {
		return 0
	}
	return resp.StatusCode
}

// payBatch sends some payments of one firm, and then sends most of them again in another order, at times before the first answer.
func (c *clearing) payBatch(n int, rng *rand.Rand) {
	g, entries := pick(rng, c.t.gateways[:clearers]), map[string]*bookEntry{}
	var all []part
	for i := range 1 + rng.IntN(6) {
		from, to, amount := bookAccount(g.Firm, pick(rng, bookTags)), pick(rng, bookAccounts()), 1+rng.Int64N(200)
		if record := fmt.Sprint(clearingPrefix, "pay/", pick(rng, bookTags), n, "-", i); from != to {
			entries[record] = c.enter(record, batchOnce, map[string]int64{from: -amount, to: amount})
			all = append(all, part{"record": record, "from": from, "to": to, "amount": fmt.Sprint(amount), "floor": "-1000000"}) // the charter's binds
		}
	}
	send := func(some []part) {
		var answer struct {
			Results []struct {
				Outcome, Receipt string
				Rev              int64 `json:"revision,string"`
			}
		}
		c.post(g, "/v1/transfers", http.Header{}, map[string][]part{"transfers": some}, &answer)
		for i, transfer := range some {
			heard := txnAnswer{outcome: unknown}
			if i < len(answer.Results) {
				r := answer.Results[i]
				outcomes := map[string]string{"ok": wrote, "short": short, "refused": refused, "unknown": unknown}
				if heard = (txnAnswer{Rev: r.Rev, Receipt: r.Receipt, outcome: outcomes[r.Outcome]}); heard.outcome == "" {
					heard.outcome = odd
				}
			}
			c.hear(entries[transfer["record"]], "payment", heard)
		}
	}
	if len(all) == 0 {
		return
	}
	var sending sync.WaitGroup
	again := slices.Clone(all[rng.IntN(len(all)):])
	slices.Reverse(again)
	sending.Go(func() { send(all) })
	sleep(c.t.ctx, pick(rng, []time.Duration{0, 20 * time.Millisecond, 2 * time.Second}))
	send(again)
	sending.Wait()
}

// settle has two firms pay a third in one transaction, which any firm sends. Only its consents keep it from applying twice.
func (c *clearing) settle(n int, rng *rand.Rand) {
	firms, tag, moves := rng.Perm(clearers), pick(rng, bookTags), map[string]int64{}
	payee, sender := bookAccount(c.t.gateways[firms[2]].Firm, pick(rng, []string{tag, tag, bookTags[0]})), pick(rng, c.t.gateways[:clearers])
	for _, i := range firms[:2] {
		amount := 1 + rng.Int64N(200)
		moves[bookAccount(c.t.gateways[i].Firm, tag)], moves[payee] = -amount, moves[payee]+amount
	}
	record := fmt.Sprint(clearingPrefix, "net/", tag, n)
	body := txn{Then: movesWithRecord(moves, record)}
	var consents []string
	for _, i := range firms[:2] {
		var given struct{ Consent string }
		if c.post(c.t.gateways[i], "/v1/consent", http.Header{}, body, &given) != http.StatusOK {
			return
		}
		consents = append(consents, given.Consent)
	}
	e := c.enter(record, consentOnce, moves)
	body.Consents = consents
	for i, key := range []string{record, record, ""} {
		if i == 2 {
			sender = pick(rng, c.t.gateways[:clearers])
		}
		if sender == c.t.gateways[0] && c.t.name == theEmbezzler {
			c.hear(e, "settlement through a rogue", txnAnswer{outcome: unknown}) // it may use them whenever it likes, but once
		}
		c.hear(e, "settlement", sender.txn(c.t.ctx, body, key))
	}
}

func (c *clearing) issue(n int, rng *rand.Rand) {
	record, moves := fmt.Sprint(clearingPrefix, "issue/", n), map[string]int64{pick(rng, bookAccounts()): 1 + rng.Int64N(20)}
	e := c.enter(record, onlyIssuers, moves)
	for range 2 {
		c.hear(e, "issue", c.issuer.txn(c.t.ctx, txn{Then: movesWithRecord(moves, record)}, record))
	}
}

// cheat asks for what no shard may do. It enters nothing, so the judge finds any effect.
func (c *clearing) cheat(_ int, rng *rand.Rand) {
	g := pick(rng, c.t.gateways[:clearers-1])
	own, other := bookAccount(g.Firm, pick(rng, bookTags)), bookAccount(c.issuer.Firm, pick(rng, bookTags))
	add := func(key string, by int) part { return part{"add": key, "by": fmt.Sprint(by)} }
	c.hear(new(bookEntry), "cheat", g.txn(c.t.ctx, txn{Then: pick(rng, [][]part{
		{add(own, 7)}, {add(own, 7), add(issuedKey, 7)}, {add(own, 7), add(other, -7)}, {add(own, -1e9), add(other, 1e9)},
		{{"put": own, "value": "0"}}, {{"delete": own}}, {{"put": issuedKey, "value": "0"}},
	})}, ""))
}

// look reads the books by a transaction, or by a range at a snapshot.
func (c *clearing) look(n int, rng *rand.Rand) {
	var seen bookSighting
	g := pick(rng, c.t.gateways)
	if n%2 == 0 {
		var all txn
		for _, key := range append(bookAccounts(), issuedKey) {
			all.Then = append(all.Then, part{"get": key})
		}
		answer := g.txn(c.t.ctx, all, "")
		if seen = (bookSighting{answer.Rev, answer.found}); c.hear(new(bookEntry), "reading", answer) != wrote {
			return
		}
	} else {
		rev, accounts, err := g.rangeByHTTP(c.t.ctx, bookPrefix, 0, 100)
		if err != nil {
			return
		}
		_, issued, err := g.getByHTTP(c.t.ctx, issuedKey, rev)
		if seen = (bookSighting{rev, append(accounts, issued...)}); err != nil {
			return
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sightings = append(c.sightings, seen)
}
