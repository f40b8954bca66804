package lab

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"syscall"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A Door does operations through a gateway's HTTP API, as a [client.Client] does
// them directly.
type Door struct {
	Gateway
	Union wire.Hash
}

// Door returns the door that a gateway of this union is.
func (d *Directory) Door(g Gateway) Door { return Door{g, d.Charter.Union()} }

var doors = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256, IdleConnTimeout: time.Minute}}

var methods = map[client.Kind]string{client.Get: http.MethodGet, client.Put: http.MethodPut, client.Delete: http.MethodDelete}

// Start begins an operation, and calls done when it ends.
func (d Door) Start(op client.Op, timeout time.Duration, done func(*client.Result, error)) {
	go func() {
		// The gateway should get to say whether it refused the operation.
		ctx, cancel := context.WithTimeout(context.Background(), timeout+time.Second)
		defer cancel()
		done(d.do(ctx, op))
	}()
}

func (d Door) do(ctx context.Context, op client.Op) (*client.Result, error) {
	request, err := http.NewRequestWithContext(ctx, methods[op.Kind], "http://"+d.HTTP+"/v1/kv/"+string(op.Key), bytes.NewReader(op.Value))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrInvalid, err)
	}
	if op.If && op.Expect == 0 {
		request.Header.Set("If-None-Match", "*")
	} else if op.If {
		request.Header.Set("If-Match", fmt.Sprintf(`"%d"`, op.Expect))
	}
	response, err := doors.Do(request)
	if errors.Is(err, syscall.ECONNREFUSED) { // net/http sends a write again only if no byte of it had left
		return nil, fmt.Errorf("%w: %w", client.ErrRefused, err)
	} else if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	switch response.StatusCode {
	case http.StatusOK, http.StatusNotFound, http.StatusPreconditionFailed:
		return d.result(op, response, body)
	case http.StatusServiceUnavailable:
		return nil, fmt.Errorf("%w: %s", client.ErrRefused, bytes.TrimSpace(body))
	}
	return nil, fmt.Errorf("%s: %s", response.Status, bytes.TrimSpace(body))
}

// result believes the response, and takes from the receipt only what HTTP leaves
// out: the revision that a write found, and the one as of which a get was answered.
func (d Door) result(op client.Op, response *http.Response, body []byte) (*client.Result, error) {
	file, _ := base64.StdEncoding.DecodeString(response.Header.Get("Ledgerwatch-Receipt")) // a bad one fails in Decode
	item, err := evidence.Decode(d.Union, file)
	receipt, ok := item.(*evidence.Receipt)
	if !ok {
		return nil, errors.Join(errors.New("the response has no receipt"), err)
	}
	reply, err := reference.ParseResult(receipt.Result)
	if err != nil {
		return nil, err
	}
	tag, _ := strconv.ParseUint(strings.Trim(response.Header.Get("ETag"), `"`), 10, 64) // 0 if absent
	r := &client.Result{Conflict: response.StatusCode == http.StatusPreconditionFailed, Revision: tag, Index: uint64(reply.Clock), Direct: receipt.Direct}
	switch done := response.StatusCode == http.StatusOK; {
	case done && op.Kind == client.Get:
		r.Value = body
	case done:
		r.Revision, r.Changed = reply.Before, reply.Changed()
		if r.Changed {
			r.Index = tag
		}
	}
	r.Found = r.Revision != 0
	return r, nil
}
