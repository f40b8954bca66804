package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// A call is one operation as its caller saw it. Values are kept as digests.
type call struct {
	Door           int
	Etcd           bool   `json:",omitempty"`
	Kind, Key      string // get, put or delete
	Shard          int
	Signer         int    `json:",omitempty"` // the server that signed the receipt
	If             bool   `json:",omitempty"`
	Expect         int64  `json:",omitempty"` // with If, the revision; 0 for absence
	Value          string `json:",omitempty"` // sent by a put, or got by a get
	Began, Ended   time.Duration
	Outcome        string // ok, absent, conflict; denied, refused, unsent; unknown; or odd
	Revision       int64  `json:",omitempty"` // written, read, or conflicted with
	Saw, Writer    string `json:",omitempty"` // the value that a failed Txn read; who a get says wrote
	Error, Receipt string `json:",omitempty"`
}

func (c *call) answered() bool {
	return c.Outcome == "ok" || c.Outcome == "absent" || c.Outcome == "conflict"
}
func (c *call) wrote() bool    { return c.Outcome == "ok" && c.Kind != "get" }
func (c *call) doubtful() bool { return c.Outcome == "unknown" && c.Kind != "get" }

// shown returns the value that the answer shows the key to hold, if it shows one.
func (c *call) shown() string {
	if c.Outcome == "ok" {
		return c.Value
	}
	return c.Saw
}

func (c *call) String() string {
	brief := *c
	brief.Receipt = ""
	return string(must(json.Marshal(brief)))
}

func digest(value []byte) string { return fmt.Sprintf("%.10x", sha256.Sum256(value)) }

// A door is one gateway, as its callers reach it.
type door struct {
	client string // as whom it speaks
	url    string
	web    *http.Client
	etcd   *etcd.Client

	confirms bool // its callers wait for confirmation
}

// get returns the body of a successful GET, or else nil.
func (d *door) get(path string) []byte {
	body, _ := d.fetch(path)
	return body
}

// fetch is get for a caller that reports why there is no body.
func (d *door) fetch(path string) ([]byte, error) {
	r, err := d.web.Get(d.url + path)
	if err != nil {
		return nil, err
	}
	defer r.Body.Close()
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return nil, err
	}
	if r.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", r.Status, bytes.TrimSpace(body))
	}
	return body, nil
}

// postCharter returns the status that a charter file gets, or 0 if it gets none.
func (d *door) postCharter(file []byte) int {
	r, err := d.web.Post(d.url+"/v1/charter", "application/json", bytes.NewReader(file))
	if err != nil {
		return 0
	}
	r.Body.Close()
	return r.StatusCode
}

var outcomes = map[int]string{200: "ok", 404: "absent", 412: "conflict", 403: "denied", 503: "refused", 504: "unknown"}

func (d *door) viaHTTP(c *call, value []byte) {
	q := must(http.NewRequest(strings.ToUpper(c.Kind), d.url+"/v1/kv/"+c.Key, bytes.NewReader(value)))
	if c.If && c.Expect == 0 {
		q.Header.Set("If-None-Match", "*")
	} else if c.If {
		q.Header.Set("If-Match", fmt.Sprintf(`"%d"`, c.Expect))
	}
	if d.confirms {
		q.Header.Set("Ledgerwatch-Confirm", "true")
	}
	var body []byte
	r, err := d.web.Do(q)
	if err == nil {
		defer r.Body.Close()
		body, err = io.ReadAll(r.Body)
	}
	if err != nil {
		c.Outcome, c.Error = "unknown", err.Error()
		if failed, ok := errors.AsType[*net.OpError](err); ok && failed.Op == "dial" {
			c.Outcome = "unsent"
		}
		return
	}
	c.Outcome, c.Receipt, c.Writer = outcomes[r.StatusCode], r.Header.Get("Ledgerwatch-Receipt"), r.Header.Get("Ledgerwatch-Writer")
	c.Revision, _ = strconv.ParseInt(strings.Trim(r.Header.Get("ETag"), `"`), 10, 64) // an absent key has none
	var problem struct{ Outcome, Error string }
	var shard int
	switch c.Signer, shard = streamOf(c.Receipt); {
	case c.answered() && (c.Signer == 0 || shard != c.Shard):
		c.Outcome, c.Error = "odd", "no receipt from the key's shard"
	case c.Outcome == "ok" && c.Kind == "get":
		c.Value = digest(body)
	case c.Outcome == "ok":
	case json.Unmarshal(body, &problem) != nil || problem.Outcome != c.Outcome || c.Outcome == "" || c.Outcome == "unknown" && c.Kind == "get":
		c.Outcome, c.Error = "odd", r.Status+string(body)
	case !c.answered():
		c.Error = problem.Error
	}
}

// leftInDoubtBy reports whether an error from etcd's API is one of those that are
// documented to say nothing: the caller's own time-out, a broken connection, or the
// gateway's word on a write.
func (c *call) leftInDoubtBy(err error) bool {
	code := status.Code(err)
	return errors.Is(err, context.DeadlineExceeded) || code == codes.DeadlineExceeded || code == codes.Unavailable ||
		code == codes.Unknown && c.Kind != "get" && strings.Contains(err.Error(), "outcome unknown")
}

func (d *door) viaEtcd(c *call, value []byte, patience time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	op := map[string]etcd.Op{"get": etcd.OpGet(c.Key), "put": etcd.OpPut(c.Key, string(value)), "delete": etcd.OpDelete(c.Key)}[c.Kind]
	if c.If {
		condition := etcd.Compare(etcd.ModRevision(c.Key), "=", c.Expect)
		if c.Expect == 0 {
			condition = etcd.Compare(etcd.CreateRevision(c.Key), "=", 0)
		}
		op = etcd.OpTxn([]etcd.Cmp{condition}, []etcd.Op{op}, []etcd.Op{etcd.OpGet(c.Key)})
	}
	var trailer metadata.MD
	if d.confirms {
		ctx = context.WithValue(ctx, trailerKey{}, &trailer)
	}
	r, err := d.etcd.Do(ctx, op)
	c.Outcome = "ok"
	switch {
	case status.Code(err) == codes.PermissionDenied:
		c.Outcome = "denied"
	case status.Code(err) == codes.Unavailable && strings.Contains(err.Error(), "no effect"): // a broken connection is Unavailable too
		c.Outcome, c.Error = "refused", err.Error()
	case err != nil && c.leftInDoubtBy(err):
		c.Outcome, c.Error = "unknown", err.Error()
	case err != nil:
		c.Outcome, c.Error = "odd", err.Error()
	case c.If && r.Txn().Succeeded:
		c.Revision = r.Txn().Header.Revision
	case c.If:
		c.Outcome = "conflict"
		if found := r.Txn().Responses[0].GetResponseRange().Kvs; len(found) > 0 {
			c.Revision, c.Saw = found[0].ModRevision, digest(found[0].Value)
		}
	case c.Kind == "put":
		c.Revision = r.Put().Header.Revision
	case c.Kind == "delete" && r.Del().Deleted == 1:
		c.Revision = r.Del().Header.Revision
	case c.Kind == "get" && len(r.Get().Kvs) == 1:
		c.Revision, c.Value = r.Get().Kvs[0].ModRevision, digest(r.Get().Kvs[0].Value)
	default:
		c.Outcome = "absent"
	}
	if d.confirms && c.answered() {
		var shard int
		c.Receipt = strings.Join(trailer.Get("ledgerwatch-receipt"), "")
		if c.Signer, shard = streamOf(c.Receipt); c.Signer == 0 || shard != c.Shard {
			c.Outcome, c.Error = "odd", "no receipt from the key's shard"
		}
	}
}
