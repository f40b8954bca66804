// Package transfer lists, exports and imports a union's records, through a gateway's HTTP door.
//
// Package export says which page of a shard comes next, and checks it. This one fetches the pages, tries
// again, writes the file and resumes. All its state is here and in the file: neither a gateway nor a server keeps any.
package transfer

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"sync"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/wire"
)

// retryPause is the time between two tries of anything.
const retryPause = 200 * time.Millisecond

// A Gateway is where a gateway is, and how to call it.
type Gateway struct {
	URL       string
	Transport http.RoundTripper
	// Patience is how long one step may keep failing before the whole is given up.
	Patience time.Duration
}

// call makes a request, and makes it again while it is refused or unanswered. That is safe even for a write whose outcome
// is unknown, because each has a condition on the key's revision, unless that key may be deleted meanwhile (once.go). Any other outcome but OK is a [gateway.Problem].
func (g *Gateway) call(ctx context.Context, method, path string, header http.Header, body []byte) (got http.Header, answer []byte, err error) {
	err = g.retry(ctx, func(ctx context.Context) (err error) {
		got, answer, err = g.try(ctx, method, path, header, body)
		return err
	})
	return got, answer, err
}

// retry takes a step again while it is refused or unanswered.
func (g *Gateway) retry(ctx context.Context, step func(context.Context) error) error {
	limited, cancel := context.WithTimeout(ctx, g.Patience)
	defer cancel()
	var last error
	for {
		err := step(limited)
		problem, _ := errors.AsType[*gateway.Problem](err)
		if final := problem != nil && problem.Outcome != gateway.Refused && problem.Outcome != gateway.Unknown; err == nil || final || errors.Is(err, errWaived) {
			return err
		}
		if last == nil || limited.Err() == nil {
			last = err
		}
		if pause(limited) == nil {
			continue
		} else if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return &gateway.Problem{Outcome: gateway.Refused, Reason: fmt.Sprintf("gave up after trying for %v: %v", g.Patience, last)}
	}
}

func (g *Gateway) try(ctx context.Context, method, path string, header http.Header, body []byte) (http.Header, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, g.URL+path, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	if header != nil {
		request.Header = header
	}
	response, err := g.Transport.RoundTrip(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	answer := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), export.MaxPage)+bytes.MinRead))
	if _, err := answer.ReadFrom(io.LimitReader(response.Body, charter.MaxFile)); err != nil {
		return nil, nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Header, answer.Bytes(), nil
	}
	problem := new(gateway.Problem)
	if json.Unmarshal(answer.Bytes(), problem) != nil || problem.Outcome == "" {
		return nil, nil, fmt.Errorf("something other than a gateway said %s", response.Status)
	}
	return response.Header, nil, problem
}

func pause(ctx context.Context) error {
	select {
	case <-time.After(retryPause):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func is(err error, outcome gateway.Outcome) bool {
	problem, ok := errors.AsType[*gateway.Problem](err)
	return ok && problem.Outcome == outcome
}

func (g *Gateway) charter(ctx context.Context) (*charter.Charter, error) {
	_, file, err := g.call(ctx, http.MethodGet, "/v1/charter", nil, nil)
	if err != nil {
		return nil, err
	}
	return charter.Parse(file)
}

// settle waits until all the results that the gateway has given are confirmed or given up.
func (g *Gateway) settle(ctx context.Context) (settled gateway.Settled, err error) {
	_, body, err := g.call(ctx, http.MethodGet, gateway.SettledPath, nil, nil)
	if err == nil {
		err = json.Unmarshal(body, &settled)
	}
	return settled, err
}

// identify returns the gateway's charter and its client. It tries only once, so that a wrong address is told at once.
func (g *Gateway) identify(ctx context.Context) (*charter.Charter, *charter.Member, error) {
	limited, cancel := context.WithTimeout(ctx, g.Patience)
	defer cancel()
	var status gateway.Status
	_, body, err := g.try(limited, http.MethodGet, "/v1/status", nil, nil)
	if err == nil {
		err = json.Unmarshal(body, &status)
	}
	if err != nil {
		return nil, nil, &gateway.Problem{Outcome: gateway.Refused, Reason: fmt.Sprintf("no gateway at %s answered (%v): give its HTTP address with --gateway", g.URL, err)}
	}
	c, err := g.charter(ctx)
	if err != nil {
		return nil, nil, err
	} else if c.Named(status.Client) == nil {
		return nil, nil, fmt.Errorf("the gateway's client %q is not in its charter", status.Client)
	}
	return c, c.Named(status.Client), nil
}

// scope returns the gateway's charter, and the keys with a prefix that it may read.
func (g *Gateway) scope(ctx context.Context, prefix []byte) (*charter.Charter, export.Scope, error) {
	c, self, err := g.identify(ctx)
	if err != nil {
		return nil, export.Scope{}, err
	}
	scope, ok := export.ScopeOf(c, self.ID, prefix)
	if !ok {
		return nil, scope, &gateway.Problem{Outcome: gateway.Denied, Reason: fmt.Sprintf(
			"the charter's access rules do not let %s read keys that begin with %q: give a prefix that it may read, or ask the firms for an amendment", self.Name, prefix)}
	}
	return c, scope, nil
}

func (g *Gateway) heads(ctx context.Context, shard charter.Shard, prefix []byte) ([]byte, error) {
	path := fmt.Sprintf("/v1/shards/%d/heads", shard)
	if len(prefix) > 0 {
		path += "?prefix=" + url.QueryEscape(string(prefix))
	}
	_, file, err := g.call(ctx, http.MethodGet, path, nil, nil)
	return file, err
}

// page returns a page and its encoding. Its outcome is Absent if no replica has it.
func (g *Gateway) page(ctx context.Context, shard charter.Shard, ask *export.Ask) (*export.Page, []byte, error) {
	_, encoded, err := g.call(ctx, http.MethodPost, fmt.Sprintf("/v1/shards/%d/page", shard), nil, ask.Append(nil))
	if err != nil {
		return nil, nil, err
	}
	page, fields := new(export.Page), wire.NewReader(encoded)
	page.Read(fields)
	return page, encoded, fields.Done()
}

// stored is what a key holds. Its revision is 0 if it is absent.
type stored struct {
	value    []byte
	revision uint64
	writer   string
}

func (g *Gateway) read(ctx context.Context, key []byte) (stored, error) {
	header, value, err := g.call(ctx, http.MethodGet, gateway.KeyPath+url.PathEscape(string(key)), nil, nil)
	if is(err, gateway.Absent) {
		return stored{}, nil
	}
	revision, _ := gateway.ParseETag(header.Get("ETag"))
	return stored{value, revision, header.Get(gateway.WriterHeader)}, err
}

// get returns a key's value and revision, which is 0 if it is absent.
func (g *Gateway) get(ctx context.Context, key []byte) (value []byte, revision uint64, err error) {
	held, err := g.read(ctx, key)
	return held.value, held.revision, err
}

// revisionOf is get without the value, and so lets no caller's condition pass: see [mustReadAgain].
func (g *Gateway) revisionOf(ctx context.Context, key []byte) (uint64, error) {
	header, _, err := g.call(ctx, http.MethodGet, gateway.KeyPath+url.PathEscape(string(key)), http.Header{"If-None-Match": {"*"}}, nil)
	if is(err, gateway.Absent) || is(err, gateway.Conflict) {
		err = nil
	}
	revision, _ := gateway.ParseETag(header.Get("ETag"))
	return revision, err
}

// mustReadAgain reports whether the gateway takes a write's condition only after it has shown the key's value.
func mustReadAgain(err error) bool {
	problem, ok := errors.AsType[*gateway.Problem](err)
	return ok && problem.Reason == client.ErrReadAgain.Error()
}

// swap puts or deletes a key if it is at a revision, and reports whether it is known to have done so.
func (g *Gateway) swap(ctx context.Context, method string, key, value []byte, revision uint64) (bool, error) {
	_, _, err := g.call(ctx, method, gateway.KeyPath+url.PathEscape(string(key)), http.Header{"If-Match": {gateway.ETag(revision)}}, value)
	if is(err, gateway.Conflict) {
		return false, nil
	}
	return err == nil, err
}

// voucher has two firms sign that the gateway, which may write a key at this moment, stands by a history of it. The write that it makes for that always conflicts.
func (g *Gateway) voucher(ctx context.Context, c *charter.Charter, history export.Imported) ([]byte, error) {
	key, _ := history.Key()
	header, _, err := g.call(ctx, http.MethodPut, gateway.KeyPath+url.PathEscape(string(key)), http.Header{"If-Match": {gateway.ETag(export.NoRevision)}}, history.Claim())
	if is(err, gateway.Denied) { // the history was carried over for a key that is not in the export
		return nil, nil
	} else if !is(err, gateway.Conflict) {
		return nil, cmp.Or(err, errors.New("the gateway has ignored a write's condition"))
	}
	file, err := base64.StdEncoding.DecodeString(header.Get(gateway.ReceiptHeader))
	if err != nil {
		return nil, err
	}
	receipt, err := evidence.Decode(c.Union(), file)
	if err != nil {
		return nil, err
	}
	return evidence.Encode(c.Union(), receipt), nil // without the shard's moves, which the charter has
}

// A pool runs a bounded number of jobs at once, until one fails.
type pool struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	tokens chan struct{}
	jobs   sync.WaitGroup
}

func newPool(ctx context.Context, size int) *pool {
	p := &pool{tokens: make(chan struct{}, max(size, 1))}
	p.ctx, p.cancel = context.WithCancelCause(ctx)
	return p
}

// run waits for room, and starts a job.
func (p *pool) run(job func(context.Context) error) {
	if p.tokens <- struct{}{}; p.ctx.Err() != nil {
		<-p.tokens
		return
	}
	p.jobs.Go(func() {
		if err := job(p.ctx); err != nil {
			p.cancel(err)
		}
		<-p.tokens
	})
}

// wait returns the first failure. If there is none, every job has run.
func (p *pool) wait() error {
	p.jobs.Wait()
	defer p.cancel(nil)
	return context.Cause(p.ctx)
}

// Progress is how far a listing, an export or an import has come.
type Progress struct {
	Stage       string // what Done and Total count
	Done, Total int64
	Records     int64
}

// A Meter holds the progress of work under way, for another goroutine to show.
type Meter struct {
	mu       sync.Mutex
	progress Progress
}

// Read returns the progress so far.
func (m *Meter) Read() Progress {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.progress
}

func (m *Meter) begin(stage string, total int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.progress = Progress{Stage: stage, Total: total}
}

func (m *Meter) add(done, records int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.progress.Done += done
	m.progress.Records += records
}

// metered counts the bytes that are read from a file, and stops when it is told to.
type metered struct {
	ctx   context.Context
	from  io.Reader
	meter *Meter
}

func (m metered) Read(b []byte) (int, error) {
	if m.ctx.Err() != nil {
		return 0, context.Cause(m.ctx)
	}
	n, err := m.from.Read(b)
	m.meter.add(int64(n), 0)
	return n, err
}

// readExport opens an export from its beginning, and counts its bytes under the name of a stage.
func readExport(ctx context.Context, file *os.File, trusted *charter.Charter, meter *Meter, stage string) (*export.Reader, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	meter.begin(stage, info.Size())
	return export.Open(bufio.NewReader(metered{ctx, io.NewSectionReader(file, 0, info.Size()), meter}), trusted)
}
