package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

var (
	errOdd       = errors.New("an answer that the API does not allow")
	errCompacted = errors.New("the revision is compacted")
	errDenied    = fmt.Errorf("%w, unless access rules deny the call", errOdd)
)

// A txn is the body of POST /v1/txn, and a part is one of its comparisons or actions.
type (
	txn struct {
		If   []part `json:"if,omitempty"`
		Then []part `json:"then,omitempty"`
		Else []part `json:"else,omitempty"`

		Consents []string `json:"consents,omitempty"`
	}
	part map[string]string
)

// A txnAnswer is a transaction's, by either door.
type txnAnswer struct {
	Rev           int64 `json:"revision,string"`
	Receipt       string
	outcome, note string
	status        int      // HTTP's
	found         []Change // by its gets
}

func (g *gateway) txn(ctx context.Context, body txn, idempotencyKey string) txnAnswer {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	header := http.Header{}
	if idempotencyKey != "" {
		header.Set("Idempotency-Key", idempotencyKey)
	}
	sent, _ := json.Marshal(body) // strings cannot fail
	resp, got, err := g.request(ctx, "POST", "/v1/txn", header, sent)
	if err != nil {
		return txnAnswer{outcome: unknown, note: err.Error()}
	}
	var answer struct {
		txnAnswer
		Branch  string
		Results []struct {
			Key, Value string
			Found      bool
			Rev        int64 `json:"mod_revision,string"`
		}
	}
	err = json.Unmarshal(got, &answer)
	outcomes := map[string]string{"200 then": wrote, "200 else": otherwise, "409 short": short, "503 ": refused, "504 ": unknown}
	answer.status, answer.outcome = resp.StatusCode, outcomes[fmt.Sprint(resp.StatusCode, " ", answer.Branch)]
	if err != nil || answer.outcome == "" {
		answer.outcome = odd
	}
	if answer.Branch == "" {
		answer.note = fmt.Sprintf("%d %s", resp.StatusCode, bytes.TrimSpace(got))
	}
	for _, r := range answer.Results {
		if r.Found {
			answer.found = append(answer.found, Change{Key: r.Key, Value: r.Value, Rev: r.Rev})
		}
	}
	return answer.txnAnswer
}

// readError says what a reader's status means.
func readError(status int, body []byte) error {
	said := fmt.Errorf("%d %s", status, bytes.TrimSpace(body))
	switch status {
	case http.StatusServiceUnavailable:
		return said
	case http.StatusForbidden:
		return errors.Join(errDenied, said)
	case http.StatusGone:
		return errors.Join(errCompacted, said)
	}
	return errors.Join(errOdd, said)
}

func (g *gateway) ask(ctx context.Context, method, path string, into any) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	resp, body, err := g.request(ctx, method, path, http.Header{}, nil)
	if err == nil && (resp.StatusCode != http.StatusOK || json.Unmarshal(body, into) != nil) {
		return readError(resp.StatusCode, body)
	}
	return err
}

// withRevision returns a query that has a revision as one parameter, unless that is 0.
func withRevision(query url.Values, name string, rev int64) string {
	if rev != 0 {
		query.Set(name, fmt.Sprint(rev))
	}
	return strings.TrimSuffix("?"+query.Encode(), "?")
}

// getByHTTP returns a key's record, if it has one, and a revision at which that was so.
func (g *gateway) getByHTTP(ctx context.Context, key string, at int64) (int64, []Change, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	resp, body, err := g.request(ctx, "GET", "/v1/kv/"+url.PathEscape(key)+withRevision(url.Values{}, "revision", at), http.Header{}, nil)
	if err != nil || resp.StatusCode == http.StatusNotFound {
		return at, nil, err
	}
	rev, err := strconv.ParseInt(strings.Trim(resp.Header.Get("ETag"), `"`), 10, 64)
	if err != nil || resp.StatusCode != http.StatusOK {
		return 0, nil, readError(resp.StatusCode, body)
	}
	return cmp.Or(at, rev), []Change{{Key: key, Value: string(body), Rev: rev}}, nil
}

// rangeByHTTP reads all pages of a prefix at a revision, or with 0 at a fresh one, which it returns.
func (g *gateway) rangeByHTTP(ctx context.Context, prefix string, at int64, limit int) (int64, []Change, error) {
	var records []Change
	for query := (url.Values{"prefix": {prefix}, "limit": {fmt.Sprint(limit)}}); ; query.Set("after", records[len(records)-1].Key) {
		var page struct {
			Rev     int64 `json:"revision,string"`
			Records []Change
			More    bool
		}
		if err := g.ask(ctx, "GET", "/v1/range"+withRevision(query, "revision", at), &page); err != nil {
			return 0, nil, err
		}
		if at = cmp.Or(at, page.Rev); page.Rev != at || len(page.Records) > limit || page.More && len(page.Records) == 0 {
			return 0, nil, fmt.Errorf("%w: a page at %d is %+v", errOdd, at, page)
		}
		if records = append(records, page.Records...); !page.More {
			return at, records, nil
		}
	}
}

// statement returns a key's history with its values, oldest first.
func (g *gateway) statement(ctx context.Context, key string) (versions []Change, err error) {
	for query := (url.Values{"format": {"json"}, "values": {"true"}}); ; {
		var page struct {
			Versions []Change
			Next     string
		}
		if err := g.ask(ctx, "GET", "/v1/history/"+url.PathEscape(key)+"?"+query.Encode(), &page); err != nil {
			return nil, err
		}
		for _, v := range page.Versions {
			versions = append(versions, Change{Key: key, Value: v.Value, Rev: v.Rev})
		}
		if query.Set("from", page.Next); page.Next == "" {
			slices.Reverse(versions)
			return versions, nil
		}
	}
}

// watch passes on the batches after a revision, or with 0 from now, until the watch ends.
func (g *gateway) watch(ctx context.Context, door, prefix string, after int64, hear func(Batch)) error {
	if door == "etcd" {
		return g.watchByEtcd(ctx, prefix, after, hear)
	}
	req, err := http.NewRequestWithContext(ctx, "GET", "http://"+g.HTTP+"/v1/watch"+withRevision(url.Values{"prefix": {prefix}}, "after", after), nil)
	if err != nil {
		return err
	}
	resp, err := g.web.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(resp.Body) // the status will do
		return readError(resp.StatusCode, body)
	}
	for lines := json.NewDecoder(resp.Body); ; {
		var line struct {
			Batch
			Outcome, Error string
		}
		if err := lines.Decode(&line); err != nil {
			return err
		}
		if line.Outcome != "" {
			statuses := map[string]int{"refused": http.StatusServiceUnavailable, "compacted": http.StatusGone, "denied": http.StatusForbidden}
			return readError(statuses[line.Outcome], []byte(line.Error))
		}
		hear(Batch{g.Firm, line.Rev, line.Changes})
	}
}
