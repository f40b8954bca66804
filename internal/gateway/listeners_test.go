package gateway_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"quayside.example/ledgerwatch/internal/gateway"
)

// A listener is one watcher of a crowd.
type listener struct {
	name, prefix string

	mu     sync.Mutex
	after  uint64 // 0 until a watch from the present has begun
	heard  []change
	ending string
}

// A listening follows a watch as the manual says, until it is told to stop or ctx ends.
type listening func(ctx context.Context, l *listener) (ending string)

func (l *listener) hear(through uint64, changes ...change) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.heard = append(l.heard, changes...); l.after == 0 {
		l.after = through
	}
}

// join adds a watcher of a key, a tag, a prefix or everything, from the present, the beginning or an earlier write.
func (c *crowd) join(listen listening) {
	l := &listener{prefix: []string{c.anyKey(), c.anyKey(), c.anyTag(), c.anyTag(), c.anyTag(), "pay/", "pay/", "desk/", ""}[c.random.IntN(9)]}
	if l.after = []uint64{0, c.base}[c.random.IntN(2)]; len(c.written) > 0 && c.random.IntN(3) == 0 {
		l.after = c.written[c.random.IntN(len(c.written))].revision
	}
	l.name = fmt.Sprintf("watcher %d, of %q after %d,", len(c.listeners), l.prefix, l.after)
	c.listeners = append(c.listeners, l)
	c.alive.Go(func() {
		ending := listen(c.ctx, l)
		l.mu.Lock()
		defer l.mu.Unlock()
		l.ending = ending
	})
}

// addGreedyNeighbours adds watchers that wait for the future, that never read, and that keep coming and going on ever higher keys.
func (c *crowd) addGreedyNeighbours(kinds []listening) {
	for i := range 5 {
		c.alive.Go(func() { kinds[i%len(kinds)](c.ctx, &listener{prefix: "pay/", after: c.base + uint64(time.Hour)}) })
		frozen := must(new(net.Dialer).DialContext(c.ctx, "tcp", c.web))
		must(0, frozen.(*net.TCPConn).SetReadBuffer(1))
		fmt.Fprintf(frozen, "GET /v1/watch?prefix=pay/&after=%d HTTP/1.1\r\nHost: localhost\r\n\r\n", c.base)
		context.AfterFunc(c.ctx, func() { frozen.Close() })
	}
	listen := kinds[c.random.IntN(len(kinds))]
	c.alive.Go(func() {
		for c.ctx.Err() == nil {
			ctx, cancel := context.WithTimeout(c.ctx, 200*time.Millisecond)
			listen(ctx, &listener{prefix: fmt.Sprint("rising/", time.Now().UnixNano(), "/"), after: c.base})
			cancel()
		}
	})
}

func (c *crowd) overHTTP(ctx context.Context, l *listener) (ending string) {
	query := url.Values{"prefix": {l.prefix}}
	if l.after != 0 {
		query.Set("after", fmt.Sprint(l.after))
	}
	for ; ending == "" && ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		request := must(http.NewRequestWithContext(ctx, "GET", "http://"+c.web+gateway.WatchPath+"?"+query.Encode(), nil))
		if got, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request); err == nil {
			ending = l.readLines(json.NewDecoder(got.Body), query)
			got.Body.Close()
		}
	}
	return ending
}

// readLines keeps a query at the place from which the watch would resume.
func (l *listener) readLines(lines *json.Decoder, query url.Values) (ending string) {
	for {
		var line struct {
			gateway.Batch
			gateway.Problem
		}
		if lines.Decode(&line) != nil || line.Outcome == gateway.Refused || line.Outcome == gateway.Unknown {
			return ""
		} else if line.Outcome != "" {
			return line.Reason
		}
		var changes []change
		for _, r := range line.Changes {
			changes = append(changes, change{r.Revision, string(r.Key()), string(r.Bytes())})
		}
		l.hear(line.Revision, changes...)
		query.Set("after", fmt.Sprint(line.Revision))
	}
}

// overEtcd has all its watchers share one stream, which the library resumes.
func overEtcd(c *etcd.Client, hasEveryOption bool) listening {
	return func(ctx context.Context, l *listener) string {
		options := []etcd.OpOption{etcd.WithCreatedNotify()}
		if l.prefix == "" || strings.HasSuffix(l.prefix, "/") {
			options = append(options, etcd.WithPrefix())
		}
		if l.after != 0 {
			options = append(options, etcd.WithRev(int64(l.after)+1))
		}
		if hasEveryOption {
			options = append(options, etcd.WithPrevKV(), etcd.WithFragment(), etcd.WithProgressNotify())
		}
		isFromThePresent := l.after == 0
		for got := range c.Watch(ctx, l.prefix, options...) {
			if err := got.Err(); err != nil {
				return err.Error()
			}
			var changes []change
			for _, e := range got.Events {
				if isFromThePresent && len(l.heard) == 0 && uint64(e.Kv.ModRevision) == l.after {
					continue // until it has had an event, the library resumes such a watch at its first revision, and not after it
				}
				changes = append(changes, change{uint64(e.Kv.ModRevision), string(e.Kv.Key), string(e.Kv.Value)})
			}
			l.hear(uint64(got.Header.Revision), changes...)
		}
		return "its channel was closed with no error"
	}
}
