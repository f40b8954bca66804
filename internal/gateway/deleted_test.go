package gateway_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/transfer"
)

// K26. No page that begins before the tenth of a run of deleted keys has the time to go on from beyond it.
// Each claim has time for one key. The keys have been written again since the revision, so no member can leap over them.
func TestAPrefixIsListedBehindMoreDeletedKeysThanThereIsTimeFor(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1)
	var again [][]etcd.Op
	for _, run := range []string{"a", "c"} {
		var puts, deletes []etcd.Op
		for i := range 120 {
			key := fmt.Sprintf("q/%s%03d", run, i)
			puts, deletes = append(puts, etcd.OpPut(key, "v")), append(deletes, etcd.OpDelete(key))
		}
		must(dial(t, g, nil).Txn(t.Context()).Then(puts...).Commit())
		must(dial(t, g, nil).Txn(t.Context()).Then(deletes...).Commit())
		again = append(again, puts)
	}
	revision := must(dial(t, g, nil).Put(t.Context(), "q/b", "live")).Header.Revision
	for _, puts := range again {
		must(dial(t, g, nil).Txn(t.Context()).Then(puts...).Commit())
	}
	u.Lose(func(_ string, f frame.Frame) bool {
		ask, ok := f.(*frame.ClaimsAsk)
		if !ok || len(ask.Query.Spans) == 0 {
			return false
		}
		ask.Parts[0].Lines = 0
		passes := func(key string) bool { return ask.Query.Spans[0].From < key && ask.Parts[0].Start > key }
		return passes("q/a010") || passes("q/c010")
	})
	cfg := u.config(t, "c5")
	cfg.Timeout = 500 * time.Millisecond
	d := door{t, open(t, cfg)}

	var callers sync.WaitGroup
	callers.Go(func() {
		if got, err := dial(t, d.Gateway, nil).Get(t.Context(), "q/", etcd.WithPrefix(), etcd.WithLimit(1), etcd.WithRev(revision)); err != nil || len(got.Kvs) != 1 || got.More || got.Count != 1 {
			t.Errorf("etcd's API gave %v, %v", got, err)
		}
	})
	callers.Go(func() {
		commands, listed := &transfer.Gateway{URL: "http://" + d.HTTPAddress(), Transport: oneAtATime{}, Patience: patience}, ""
		must(0, commands.Connect(t.Context()))
		_, err := commands.List(t.Context(), &transfer.Listing{Prefix: []byte("q/"), Values: true, Revision: uint64(revision)}, func(page []gateway.Record) error {
			listed += pairs(page)
			return nil
		})
		if err != nil || listed != "q/b=live;" {
			t.Errorf("the command listed %q, %v", listed, err)
		}
	})
	defer callers.Wait()
	eventually(t, "HTTP sends its caller on", func() bool {
		got := d.send("GET", fmt.Sprint(gateway.RangePath, "?prefix=q/&limit=1&revision=", revision), nil)
		return got.code == http.StatusTemporaryRedirect && strings.Contains(got.header.Get("Location"), "after=q")
	})
}

// The first claim ends among deleted keys, and no further one arrives.
func TestAFreshListingIsSentOnAtItsRevision(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1)
	door{t, g}.put("q/a", "deleted")
	door{t, g}.put("q/c", "live")
	deleted := must(dial(t, g, nil).Delete(t.Context(), "q/a")).Header.Revision
	u.Lose(func(_ string, f frame.Frame) bool {
		ask, ok := f.(*frame.ClaimsAsk)
		if !ok || len(ask.Query.Spans) == 0 {
			return false
		}
		ask.Stop = "q/b"
		return ask.Parts[0].Start >= ask.Stop
	})
	cfg := u.config(t, "c5")
	cfg.Timeout = 500 * time.Millisecond
	d := door{t, open(t, cfg)}
	eventually(t, "HTTP sends its caller on, at a revision that has the delete", func() bool {
		got := d.send("GET", gateway.RangePath+"?prefix=q/&limit=1", nil)
		query := must(url.Parse(got.header.Get("Location"))).Query()
		revision, _ := strconv.ParseInt(query.Get("revision"), 10, 64) // 0 if it names none
		return got.code == http.StatusTemporaryRedirect && query.Has("after") && revision >= deleted
	})
}

// oneAtATime asks for pages of one record.
type oneAtATime struct{}

func (oneAtATime) RoundTrip(r *http.Request) (*http.Response, error) {
	r.URL.RawQuery = strings.Replace(r.URL.RawQuery, "limit=10000", "limit=1", 1)
	return (&http.Transport{DisableKeepAlives: true}).RoundTrip(r)
}
