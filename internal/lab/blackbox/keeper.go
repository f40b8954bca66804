package main

import (
	"bytes"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"
)

// An ownGateway is one that the lab does not run. Its client is of firm f1.
type ownGateway struct {
	gateway
	t           *trial
	start, kill func()
}

func (t *trial) newGateway(client, charter string, flags ...string) *ownGateway {
	g := &ownGateway{gateway: gateway{Firm: "f1", HTTP: t.newAddress(), web: t.gateways[0].web}, t: t}
	args := append([]string{"gateway", "--charter", charter, "--key", "keys/" + client + ".key", "--http", g.HTTP, "--etcd", t.newAddress()}, flags...)
	g.start = func() {
		g.kill = t.spawn(client, args...)
		t.reach("the gateway of "+client+" runs", func() bool { return g.statusOf("GET", "/v1/openapi.yaml") == http.StatusOK })
	}
	g.start()
	return g
}

func (g *ownGateway) statusOf(method, path string) int { return g.t.statusOf(&g.gateway, method, path) }

// statusOf makes a call that is left out of the record. It returns HTTP's status, or 0 if there was no answer.
func (t *trial) statusOf(g *gateway, method, path string) int {
	var body []byte
	if method == "PUT" {
		body = []byte("1")
	}
	resp, _, err := g.request(t.ctx, method, path, http.Header{}, body)
	if err != nil {
		return 0
	}
	return resp.StatusCode
}

// A keeper is a gateway that keeps its receipts, as the lab's do not.
type keeper struct {
	*ownGateway
	calls []*Call // the writes that it has acknowledged
}

func (t *trial) newKeeper() *keeper {
	return &keeper{ownGateway: t.newGateway("c1", "charter.json", "--keep-receipts", "1d")}
}

// writeAndCrash writes for a few seconds, is killed in the middle of that, and starts again.
func (k *keeper) writeAndCrash() {
	k.writeUntil(func() {
		sleep(k.t.ctx, 2*time.Second)
		k.kill()
	})
	k.start()
}

// writeUntil writes until a fault, which must make its calls fail.
func (k *keeper) writeUntil(fault func()) {
	var wg sync.WaitGroup
	made := make([][]*Call, 4)
	for w := range made {
		wg.Go(func() {
			for i := 0; sleep(k.t.ctx, 20*time.Millisecond); i++ {
				c := k.t.do1(&k.gateway, &Call{Op: []string{"put", "put", "delete"}[i%3], Key: fmt.Sprint(prefix, "kept-", w, "-", i%20), Size: 64})
				if made[w] = append(made[w], c); !c.answered() {
					return
				}
			}
		})
	}
	fault()
	wg.Wait()
	k.calls = append(k.calls, slices.DeleteFunc(slices.Concat(made...), func(c *Call) bool { return c.Outcome != wrote })...)
}

func keptReceipts(t *trial) {
	k := t.newKeeper()
	for range 6 {
		k.writeAndCrash()
	}
	t.rule(receiptsKept, len(k.calls) > 0, "it acknowledged no write")
	type receipt struct {
		Revision int64 `json:",string"`
	}
	for key, calls := range byKey(k.calls) {
		var kept []receipt
		must(k.fetchJSON(t.ctx, "/v1/receipts/"+url.PathEscape(key), &kept))
		for _, c := range calls {
			t.rule(receiptsKept, slices.Contains(kept, receipt{c.Rev}), "%d writes; %v", len(k.calls), c)
		}
	}
}

// checkMissing wants `ledgerwatch missing` to name exactly those of the keeper's writes that the histories lack.
func (k *keeper) checkMissing() {
	t := k.t
	out, _, err := t.run("ledgerwatch", "missing", "--gateway", k.HTTP)
	lost := 0
	for key, calls := range byKey(k.calls) {
		history := t.do1(t.gateways[0], &Call{Op: "history", Key: key})
		for _, c := range calls {
			named := slices.ContainsFunc(strings.Split(string(out), "\n"), func(line string) bool {
				words := strings.Fields(strings.ReplaceAll(line, `"`, " "))
				return slices.Contains(words, key) && slices.Contains(words, fmt.Sprint(c.Rev))
			})
			has := holds(history.Versions, claims(c)[0])
			if !has {
				lost++
			}
			if !history.answered() || named == has {
				t.rule(restored, false, "%v; its history has it: %v; `missing` names it: %v (%v)", c, has, named, err)
			}
		}
	}
	t.rule(restored, true, "%d of %d writes were lost, and `missing` printed %d lines", lost, len(k.calls), bytes.Count(out, []byte("\n")))
}
