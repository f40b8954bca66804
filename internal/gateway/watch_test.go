package gateway_test

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// lines are those of a watch over HTTP.
type lines struct {
	*testing.T
	*bufio.Scanner
	through uint64
}

// watch returns once the watch has begun.
func (d door) watch(query string) *lines {
	request := must(http.NewRequestWithContext(labtest.Context(d), "GET", "http://"+d.HTTPAddress()+gateway.WatchPath+"?"+query, nil))
	got := must(new(http.Transport).RoundTrip(request)) //nolint:bodyclose // its context does
	l := &lines{T: d.T, Scanner: bufio.NewScanner(got.Body)}
	if first, problem := l.next(); len(first) > 0 || problem != nil {
		d.Fatalf("a watch began with %v, %v", first, problem)
	}
	return l
}

func (l *lines) next() ([]gateway.Record, *gateway.Problem) {
	var line struct {
		gateway.Batch
		gateway.Problem
	}
	var fields any
	if !l.Scan() || json.Unmarshal(l.Bytes(), &line) != nil || json.Unmarshal(l.Bytes(), &fields) != nil {
		l.Fatalf("a watch broke off at %q: %v", l.Text(), l.Err())
	}
	if line.Outcome != "" {
		return nil, &line.Problem
	}
	must(0, described().Components.Schemas["Batch"].Value.VisitJSON(fields))
	for _, change := range line.Changes {
		if change.Revision <= l.through || change.Revision > line.Revision {
			l.Errorf("after revision %d came %s", l.through, l.Text())
		}
	}
	l.through = line.Revision
	return line.Changes, nil
}

func (l *lines) want(changes string) {
	l.Helper()
	for got := ""; got != changes; {
		more, problem := l.next()
		if got += pairs(more); problem != nil || !strings.HasPrefix(changes, got) {
			l.Fatalf("a watch gave %q and %v, want %q", got, problem, changes)
		}
	}
}

func wantEvents(t *testing.T, from etcd.WatchChan, events string) {
	t.Helper()
	for got := ""; got != events; {
		response, isOpen := <-from
		for _, e := range response.Events {
			got += fmt.Sprintf("%s %s=%s was %s;", e.Type, e.Kv.Key, e.Kv.Value, e.PrevKv.GetValue())
		}
		if !isOpen || response.Err() != nil || !strings.HasPrefix(events, got) {
			t.Fatalf("a watch gave %q and %v, want %q", got, response.Err(), events)
		}
	}
}

// inTurn makes writes whose revisions follow their order, in whatever shards they are. An empty value is a delete.
func (d door) inTurn(writes ...string) {
	for _, write := range writes {
		if key, value, _ := strings.Cut(write, "="); value == "" {
			d.want(200, "DELETE", gateway.KeyPath+key, "")
		} else {
			d.put(key, value)
		}
		d.snapshot()
	}
}

func TestWatches(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 4, secrets)
	t.Run("resume through another gateway", func(t *testing.T) { watchesResume(u, door{t, g}) })
	t.Run("share a stream", func(t *testing.T) { watchesShareAStream(door{t, open(t, u.config(t, "c2"))}) })
	t.Run("split no payment", func(t *testing.T) { booksBalance(door{t, g}) })
	t.Run("are told what is too old", func(t *testing.T) { oldRevisionsExpire(u, door{t, g}) })
}

func watchesResume(u union, d door) {
	first, ctx := must(gateway.Open(u.config(d.T, "c5"))), labtest.Context(d)
	running, stop := context.WithCancel(ctx)
	var stopped sync.WaitGroup
	stopped.Go(func() { must(0, first.Run(running)) })
	defer stopped.Wait()
	defer stop()

	d.inTurn("w/early=0")
	c := dial(d.T, first, nil)
	web, events := door{d.T, first}.watch("prefix=w/"), c.Watch(ctx, "w/", etcd.WithPrefix(), etcd.WithPrevKV())
	d.inTurn("w/b=1", "x=2", "w/a=3")
	web.want("w/b=1;w/a=3;")
	wantEvents(d.T, events, "PUT w/b=1 was ;PUT w/a=3 was ;")

	stop()
	stopped.Wait()
	var problem *gateway.Problem
	for problem == nil {
		_, problem = web.next()
	}
	if problem.Outcome != gateway.Refused {
		d.Errorf("a gateway that stops says %v", problem)
	}
	d.inTurn("w/b=", "w/a=4")
	c.SetEndpoints(d.EtcdAddress())
	web = d.watch(fmt.Sprint("prefix=w/&after=", web.through))
	d.inTurn("w/c=5")
	web.want("w/b deleted;w/a=4;w/c=5;")
	wantEvents(d.T, events, "DELETE w/b= was 1;PUT w/a=4 was 3;PUT w/c=5 was ;")
	d.watch("prefix=w/e&after=0").want("w/early=0;")
}

func watchesShareAStream(d door) {
	c, ctx := dial(d.T, d.Gateway, nil), labtest.Context(d)
	brief, cancel := context.WithCancel(ctx)
	one, deletes := c.Watch(brief, "s/a"), c.Watch(ctx, "s/", etcd.WithPrefix(), etcd.WithFilterPut())
	if refused := <-c.Watch(ctx, "h/", etcd.WithPrefix()); refused.Err() == nil || !strings.Contains(refused.Err().Error(), "access rules") {
		d.Errorf("a watch of keys that may not be read: %v", refused.Err())
	}
	d.want(403, "GET", "/v1/watch?prefix=h/", "")
	first := d.put("s/a", "1")
	d.inTurn("s/ab=2", "s/a=")
	wantEvents(d.T, one, "PUT s/a=1 was ;DELETE s/a= was ;")
	cancel()
	eventually(d.T, "one watch is left", func() bool {
		return strings.Contains(d.want(200, "GET", "/metrics", "").body, "\nledgerwatch_watchers 1\n")
	})
	d.inTurn("s/ab=")
	wantEvents(d.T, deletes, "DELETE s/a= was ;DELETE s/ab= was ;")
	for elsewhere, told := d.put("t", "1"), int64(0); told < int64(elsewhere); {
		must(0, c.RequestProgress(ctx))
		progress := <-deletes
		if !progress.IsProgressNotify() {
			d.Fatalf("asked for its progress, a watch gave %+v", progress)
		}
		told = progress.Header.Revision
	}
	wantEvents(d.T, c.Watch(ctx, "s/a", etcd.WithRev(int64(first))), "PUT s/a=1 was ;DELETE s/a= was ;")
	wantEvents(d.T, c.Watch(ctx, "s/a", etcd.WithRev(int64(first)+1)), "DELETE s/a= was ;")
	if notice := <-c.Watch(ctx, "s/quiet", etcd.WithProgressNotify()); !notice.IsProgressNotify() {
		d.Errorf("a quiet watch that wants notices of its progress gave %+v", notice)
	}
}

func oldRevisionsExpire(u union, d door) {
	c, ctx, old := dial(d.T, d.Gateway, nil), labtest.Context(d), d.put("o", "1")
	d.put("o", "2")
	// A value outlasts the window while a ledger that is kept needs it.
	u.Amend(charter.Change{Kind: charter.SetTerm, Name: "history-window", Term: "1s"}, charter.Change{Kind: charter.SetTerm, Name: "retention", Term: "1s"})
	// Each member lets it go in its own time. Until all have, a read may still get the right answer.
	for path, right := range map[string]string{"/v1/kv/o?revision=": "1", "/v1/range?prefix=o&revision=": `"value":"1"`} {
		eventually(d.T, path+" is too old", func() bool {
			got := d.send("GET", fmt.Sprint(path, old), nil)
			if got.code == http.StatusNotFound || got.code == http.StatusOK && !strings.Contains(strings.ReplaceAll(got.body, " ", ""), right) {
				d.Errorf("%s gives %d: %s", path, got.code, got.body)
			}
			return got.code == http.StatusGone
		})
	}
	for _, after := range []uint64{old, 0} {
		path := fmt.Sprint("/v1/watch?prefix=o&after=", after)
		eventually(d.T, path+" is too old", func() bool { return d.send("HEAD", path, nil).code == http.StatusGone })
	}
	eventually(d.T, "etcd's get is too old", func() bool {
		got, err := c.Get(ctx, "o", etcd.WithRev(int64(old)))
		if err == nil && (len(got.Kvs) != 1 || string(got.Kvs[0].Value) != "1") {
			d.Errorf("etcd's get: %v", got)
		}
		return errors.Is(err, rpctypes.ErrCompacted)
	})
	eventually(d.T, "etcd's watch is too old", func() bool {
		told := <-c.Watch(ctx, "o", etcd.WithRev(int64(old)))
		if told.Err() == nil && (len(told.Events) == 0 || string(told.Events[0].Kv.Value) != "1") {
			d.Errorf("etcd's watch: %+v", told)
		}
		return errors.Is(told.Err(), rpctypes.ErrCompacted) && told.CompactRevision > int64(old)
	})
}

// booksBalance adds up every listing that is taken during payments, and a copy that follows each line of a watch.
func booksBalance(d door) {
	const accounts, each = 6, 10
	account := func(i int) string { return fmt.Sprint("acct/", i%accounts) }
	for i := range accounts {
		d.put(account(i), "1000")
	}
	apply := func(books map[string]int, records []gateway.Record) {
		for _, r := range records {
			books[string(r.Key())] = must(strconv.Atoi(string(r.Bytes())))
		}
		sum := 0
		for _, balance := range books {
			sum += balance
		}
		if sum != accounts*1000 {
			d.Errorf("the books are %v", books)
		}
	}
	opening, copied := d.listing("prefix=acct/"), map[string]int{}
	apply(copied, opening.Records)
	watch := d.watch(fmt.Sprint("prefix=acct/&after=", opening.Revision))
	var payers sync.WaitGroup
	defer payers.Wait()
	for i := range accounts {
		payers.Go(func() {
			for j := range each {
				d.txn("then", payment(fmt.Sprint("pay/", i, j), account(i), account(i+1), 1+i+j))
				apply(map[string]int{}, d.listing("prefix=acct/").Records)
			}
		})
	}
	for heard := 0; heard < 2*accounts*each; {
		changes, problem := watch.next()
		if problem != nil {
			d.Fatal(problem)
		}
		apply(copied, changes)
		heard += len(changes)
	}
}
