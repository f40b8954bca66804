package gateway

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/feed"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/reference"
)

const (
	// beginning is a revision below that of any write. To package client, 0 would mean now.
	beginning = 1
	// progressEvery spaces out the lines that have no changes.
	progressEvery = 500 * time.Millisecond
)

// A Batch is a line of a watch: all the changes after the line before, through a revision. If a watch fails, its last line is a [Problem].
type Batch struct {
	Revision uint64   `json:"revision,string"`
	Changes  []Record `json:"changes"`
}

// A feedSource is the client, as package feed needs it.
type feedSource struct{ *client.Client }

func (s feedSource) Watch(ctx context.Context, f client.Feed) (feed.Cursor, error) {
	return s.Client.Watch(ctx, f)
}

func parseFeed(r *http.Request) (client.Feed, *Problem) {
	query, problem := front.Query(r, "prefix=", "after")
	prefix, badPrefix := keyIn(query, "prefix")
	after, badAfter := revisionIn(query, "after", 0)
	if query.Has("after") {
		after = max(after, beginning)
	}
	return client.Feed{Span: reference.Prefix(prefix), After: after}, cmp.Or(problem, badPrefix, badAfter)
}

func (g *Gateway) serveWatch(w http.ResponseWriter, r *http.Request) *Problem {
	f, problem := parseFeed(r)
	if problem == nil {
		problem = g.permitRead(front.Account(w), f.Span)
	}
	if problem != nil {
		return problem
	}
	if f.After != 0 { // one shard can tell whether that has expired, before the status is sent
		first := client.Range{Span: reference.Only([]byte(cmp.Or(f.From, "\x00"))), Revision: f.After, KeysOnly: true}
		if _, problem := g.readRange(r.Context(), httpDoor, first); problem != nil && problem.Outcome == Compacted {
			return problem
		}
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	var told time.Time
	err := g.feeds.Watch(ctx, f, front.Account(w), g.cfg.Timeout, func(b client.Batch) error {
		if problem := g.permitRead(front.Account(w), f.Span); problem != nil { // the policy may have changed
			return problem
		} else if len(b.Changes) == 0 && time.Since(told) < progressEvery {
			return nil
		} else if r.Method == http.MethodHead {
			cancel()
		}
		line := Batch{Revision: b.Through, Changes: make([]Record, len(b.Changes))}
		extra := 0
		for i := range b.Changes {
			extra += spellingCost(b.Changes[i].Key) + spellingCost(b.Changes[i].Value)
			line.Changes[i] = SpellRecord(g.charter(), &b.Changes[i].Record, false)
		}
		release, hasRoom := front.Account(w).Hold(extra)
		if !hasRoom {
			return feed.ErrCrowded
		}
		defer release()
		told = time.Now()
		return front.SendLine(w, line)
	})
	if problem = explain(client.Get, false, err); told.IsZero() {
		return problem
	}
	_ = front.SendLine(w, problem) // the caller may have gone
	return nil
}
