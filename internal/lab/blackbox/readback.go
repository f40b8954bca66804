package main

import (
	"bytes"
	"encoding/json"
	"maps"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// list records a listing as one call for each key. It returns how many keys it had, or -1.
func (t *trial) list(final bool) int {
	g := t.gateways[len(t.gateways)-1]
	start := t.now()
	out, _, err := t.run("ledgerwatch", t.onOwnKeys("list", "--json", "--quiet", "--gateway", g.HTTP, "--timeout", map[bool]string{true: "60s", false: "2s"}[final])...)
	end := t.now()
	if err != nil {
		t.note("no listing: %v", err)
		return -1
	}
	outcomes := map[string]string{}
	for _, c := range t.record() {
		outcomes[c.Key] = absent
	}
	for line := range bytes.Lines(out) {
		var item struct {
			Key []byte `json:"key_base64"`
		}
		must(json.Unmarshal(line, &item))
		if t.elsewhere != "" && outcomes[string(item.Key)] == "" {
			continue // another load's random keys can begin like ours
		}
		t.rule(listingTrue, outcomes[string(item.Key)] != saw, "%q is listed twice", item.Key)
		outcomes[string(item.Key)] = saw
	}
	maps.DeleteFunc(outcomes, func(key, _ string) bool { return strings.HasPrefix(key, unrecorded) || key == issuedKey })
	for key, outcome := range outcomes {
		t.keep(&Call{Firm: g.Firm, Door: "cli", Op: "list", Key: key, IfRev: always, Final: final, Start: start, End: end, Outcome: outcome}, nil)
	}
	return bytes.Count(out, []byte("\n"))
}

// readBack reads every key and its history, lists them, and exports them.
func (t *trial) readBack() {
	keys := slices.Sorted(maps.Keys(byKey(t.record())))
	var wg sync.WaitGroup
	var failed atomic.Pointer[Call]
	for worker := range 64 {
		wg.Go(func() {
			for i := worker; i < len(keys); i += 64 {
				for _, op := range []string{"get", "history"} {
					for try, began := 0, t.now(); failed.Load() == nil; try++ {
						c := t.do1(t.gateways[(i+try)%len(t.gateways)], &Call{Op: op, Key: keys[i], Final: true})
						if c.answered() {
							break
						}
						if !sleep(t.ctx, time.Second) || t.now() > began+minute {
							failed.Store(c)
						}
					}
				}
			}
		})
	}
	wg.Wait()
	must(t.ctx.Err())
	if c := failed.Load(); c != nil {
		t.rule(map[string]promise{"get": servesAgain, "history": historyTrue}[c.Op], false, "after 60 s of trying: %v", c)
		return
	}
	file, err := t.lastGateway().fetch(t.ctx, "/v1/history/"+url.PathEscape(prefix+"hot-1"))
	f := t.verify(file)
	t.rule(historyTrue, err == nil && f.Exit == genuine, "the verifier's status for a history is %d (%v)", f.Exit, err)
	t.checkExport()
}

func (t *trial) checkExport() {
	listed := t.list(true)
	g := t.gateways[len(t.gateways)-1]
	_, _, err := t.run("ledgerwatch", t.onOwnKeys("export", "--quiet", "--gateway", g.HTTP, "--out", "all.export")...)
	f := t.verifyFile("all.export")
	t.rule(listingTrue, err == nil && f.Exit == genuine && len(f.Exports) == 1 && f.Exports[0].Records == listed,
		"%d keys listed; export: %v, verifier's status %d, %+v", listed, err, f.Exit, f.Exports)
}
