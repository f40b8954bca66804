package transfer

import (
	"context"
	"encoding/json"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"quayside.example/ledgerwatch/internal/gateway"
)

// Snapshot returns a fresh revision that is settled in every shard.
func (g *Gateway) Snapshot(ctx context.Context) (cut gateway.Snapshot, err error) {
	body, err := g.call(ctx, g.Patience, gateway.SnapshotPath, []byte{})
	if err == nil {
		err = json.Unmarshal(body, &cut)
	}
	return cut, err
}

// Watch shows the changes to a prefix after a revision, or from now if that is 0, and moves the revision past each batch that is shown.
// It connects again as often as it must, until ctx ends or it has made no progress for its patience.
func (g *Gateway) Watch(ctx context.Context, prefix []byte, after *uint64, show func([]gateway.Record) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stalled := time.AfterFunc(g.Patience, func() {
		cancel(gateway.Refused.Because("the watch has made no progress for %v: see that the gateway runs, and `ledgerwatch status`", g.Patience))
	})
	defer stalled.Stop()
	return retry(ctx, math.MaxInt64, func() error {
		query := url.Values{"prefix": {string(prefix)}}
		if *after != 0 {
			query.Set("after", strconv.FormatUint(*after, 10))
		}
		return g.readBatches(ctx, gateway.WatchPath+"?"+query.Encode(), func(b gateway.Batch) error {
			if b.Revision <= *after {
				return nil
			}
			stalled.Stop() // whoever is shown them may take any time
			defer stalled.Reset(g.Patience)
			err := show(b.Changes)
			if err == nil {
				*after = b.Revision
			}
			return err
		})
	})
}

// readBatches takes the lines of one request, and returns why they have ended.
func (g *Gateway) readBatches(ctx context.Context, path string, take func(gateway.Batch) error) error {
	response, err := g.request(ctx, http.MethodGet, path, nil, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for lines := json.NewDecoder(response.Body); err == nil; {
		var line struct {
			gateway.Batch
			gateway.Problem
		}
		switch {
		case lines.Decode(&line) != nil || line.Outcome == "" && line.Revision == 0:
			return gateway.Refused.Because("the watch was cut off")
		case line.Outcome != "":
			return &line.Problem
		}
		err = take(line.Batch)
	}
	return err
}
