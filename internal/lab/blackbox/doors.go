package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	etcd "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// A gateway is one firm's, with both of its doors.
type gateway struct {
	Firm, Etcd, HTTP, Log string
	web                   *http.Client
	client                *etcd.Client
	kv                    pb.KVClient
	watches               pb.WatchClient
}

type reply struct {
	StatusCode int
	Header     http.Header
}

func (g *gateway) request(ctx context.Context, method, path string, header http.Header, body []byte) (*reply, []byte, error) {
	req, err := http.NewRequestWithContext(ctx, method, "http://"+g.HTTP+path, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	req.Header, req.GetBody = header, nil
	resp, err := g.web.Do(req)
	if err != nil {
		return nil, nil, err
	}
	defer resp.Body.Close()
	body, err = io.ReadAll(resp.Body)
	return &reply{resp.StatusCode, resp.Header}, body, err
}

func (g *gateway) fetch(ctx context.Context, path string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	resp, body, err := g.request(ctx, "GET", path, http.Header{}, nil)
	if err == nil && resp.StatusCode != 200 {
		err = fmt.Errorf("%d: %s", resp.StatusCode, bytes.TrimSpace(body))
	}
	return body, err
}

func (g *gateway) fetchJSON(ctx context.Context, path string, into any) error {
	body, err := g.fetch(ctx, path)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, into)
}

func (g *gateway) byHTTP(ctx context.Context, c *Call, value []byte) {
	header := http.Header{}
	if c.IfRev == 0 {
		header.Set("If-None-Match", "*")
	} else if c.IfRev > 0 {
		header.Set("If-Match", fmt.Sprintf(`"%d"`, c.IfRev))
	}
	resp, body, err := g.request(ctx, strings.ToUpper(c.Op), "/v1/kv/"+url.PathEscape(c.Key), header, value)
	if err != nil {
		c.Outcome, c.Note = unknown, err.Error()
		return
	}
	rev, _ := strconv.ParseInt(strings.Trim(resp.Header.Get("ETag"), `"`), 10, 64)
	c.Receipt = resp.Header.Get("Ledgerwatch-Receipt")
	switch code := resp.StatusCode; {
	case code == 200 && rev > 0 && c.Op == "get":
		c.Outcome, c.Rev, c.Got = saw, rev, digest(body)
	case code == 200 && rev > 0:
		c.Outcome, c.Rev = wrote, rev
	case code == 404 && c.Op != "put":
		c.Outcome = absent
	case code == 412 && rev > 0:
		c.Outcome, c.Conflict, c.Rev = saw, true, rev
	case code == 412:
		c.Outcome, c.Conflict = absent, true
	default:
		c.Outcome, c.Note = cmp.Or(map[int]string{503: refused, 504: unknown}[code], odd), fmt.Sprintf("%d %s", code, bytes.TrimSpace(body))
	}
}

// history reads all of a key's versions. Their digests are salted, so valueOf tells a value by its size.
func (g *gateway) history(ctx context.Context, c *Call, valueOf func(key string, size int) string) {
	c.Salted = map[int64]string{}
	for from := ""; ; {
		var page struct {
			Versions []struct {
				Revision int64 `json:",string"`
				Op, Firm string
				Salted   string `json:"value_sha256"`
				Size     int    `json:"value_bytes"`
			}
			Next string
		}
		if err := g.fetchJSON(ctx, "/v1/history/"+url.PathEscape(c.Key)+"?format=json"+from, &page); err != nil {
			c.Outcome, c.Versions, c.Note = refused, nil, err.Error()
			return
		}
		for _, v := range page.Versions {
			version := Version{Rev: v.Revision, Op: v.Op, Firm: v.Firm}
			if v.Op == "put" {
				version.Value, c.Salted[v.Revision] = valueOf(c.Key, v.Size), v.Salted
			}
			c.Versions = append(c.Versions, version)
		}
		if from = "&from=" + url.QueryEscape(page.Next); page.Next == "" {
			break
		}
	}
	c.Outcome = absent
	if len(c.Versions) > 0 {
		c.Outcome, c.Rev = saw, c.Versions[0].Rev
	}
	slices.Reverse(c.Versions)
	if !c.Final {
		c.Salted = nil
	}
}

func (g *gateway) byEtcd(ctx context.Context, c *Call, value, ifValue []byte) {
	ctx = metadata.AppendToOutgoingContext(ctx, "ledgerwatch-receipt", "true")
	var trailer metadata.MD
	err := g.etcdCall(ctx, c, value, ifValue, grpc.Trailer(&trailer), grpc.MaxCallSendMsgSize(2<<20))
	c.Receipt = strings.Join(trailer.Get("ledgerwatch-receipt"), "")
	if err != nil {
		c.Outcome, c.Note = etcdFailure(err), err.Error()
	} else if c.Outcome != absent && c.Rev <= 0 {
		c.Outcome, c.Note = odd, "no revision"
	}
}

// etcdFailure says what an error tells the caller.
func etcdFailure(err error) string {
	switch code := status.Code(err); {
	case code == codes.Unavailable && strings.Contains(err.Error(), "no effect"):
		return refused
	case code == codes.Unavailable, code == codes.Unknown, code == codes.DeadlineExceeded, code == codes.Canceled:
		return unknown
	}
	return odd
}

func (g *gateway) etcdCall(ctx context.Context, c *Call, value, ifValue []byte, options ...grpc.CallOption) error {
	key := []byte(c.Key)
	get, put := &pb.RangeRequest{Key: key}, &pb.PutRequest{Key: key, Value: value, PrevKv: c.WantPrev}
	del := &pb.DeleteRangeRequest{Key: key}
	read := func(kvs []*mvccpb.KeyValue) {
		c.Outcome = absent
		for _, kv := range kvs {
			c.Outcome, c.Rev, c.Got, c.Created, c.Nth = saw, kv.ModRevision, digest(kv.Value), kv.CreateRevision, kv.Version
		}
	}
	switch conditional := c.IfRev != always || c.IfValue != ""; {
	case c.Op == "get":
		get.Serializable = c.ID%2 == 0 // its value must be as fresh, though it is read another way
		resp, err := g.kv.Range(ctx, get, options...)
		read(resp.GetKvs())
		return err
	case c.Op == "put" && !conditional:
		resp, err := g.kv.Put(ctx, put, options...)
		c.Outcome, c.Rev, c.Prev = wrote, resp.GetHeader().GetRevision(), resp.GetPrevKv().GetModRevision()
		return err
	case !conditional:
		resp, err := g.kv.DeleteRange(ctx, del, options...)
		if c.Outcome = absent; resp.GetDeleted() > 0 {
			c.Outcome, c.Rev = wrote, resp.GetHeader().GetRevision()
		}
		return err
	}
	compare := &pb.Compare{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: c.IfRev}}
	if c.IfValue != "" {
		compare.Target, compare.TargetUnion = pb.Compare_VALUE, &pb.Compare_Value{Value: ifValue}
	} else if c.IfRev == 0 {
		compare.Target, compare.TargetUnion = pb.Compare_CREATE, &pb.Compare_CreateRevision{}
	}
	then := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}}
	if c.Op == "delete" {
		then.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: del}
	}
	otherwise := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: get}}
	resp, err := g.kv.Txn(ctx, &pb.TxnRequest{Compare: []*pb.Compare{compare}, Success: []*pb.RequestOp{then}, Failure: []*pb.RequestOp{otherwise}}, options...)
	switch {
	case err != nil:
	case resp.Succeeded:
		c.Outcome, c.Rev = wrote, resp.GetHeader().GetRevision()
	case len(resp.Responses) == 1:
		c.Conflict = true
		read(resp.Responses[0].GetResponseRange().GetKvs())
	}
	return err
}
