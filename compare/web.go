package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/gateway/front"
)

// A webDoor calls a gateway over HTTP/1.1, with a kept connection for each call under way. It does not look at receipts.
type webDoor struct {
	address    string
	noReceipts bool
	transport  *http.Transport
	crew
}

func newWebDoor(address string, noReceipts bool) *webDoor {
	const headersAndValue = 16 << 10
	return &webDoor{address: address, noReceipts: noReceipts, transport: &http.Transport{
		MaxIdleConnsPerHost: maxWorkers, DisableCompression: true, ReadBufferSize: headersAndValue, WriteBufferSize: headersAndValue,
	}}
}

// Endpoint names the door in reports.
func (d *webDoor) Endpoint() string { return d.address }

// Start never waits for an earlier call.
func (d *webDoor) Start(op client.Op, timeout time.Duration, done func(*client.Result, error)) {
	d.start(d.do, op, timeout, done)
}

func (d *webDoor) request(ctx context.Context, op client.Op) (*http.Request, error) {
	method, body := http.MethodGet, io.Reader(nil)
	if op.Kind == client.Put {
		method, body = http.MethodPut, bytes.NewReader(op.Value)
	}
	request, err := http.NewRequestWithContext(ctx, method, "http://"+d.address+gateway.KeyURL(gateway.KeyPath, string(op.Key), nil), body)
	if err != nil {
		return nil, err
	}
	if op.If && op.Expect == 0 {
		request.Header.Set("If-None-Match", "*")
	} else if op.If {
		request.Header.Set("If-Match", front.ETag(op.Expect))
	}
	if d.noReceipts {
		request.Header.Set(gateway.ReceiptHeader, "false")
	}
	return request, nil
}

func (d *webDoor) do(ctx context.Context, op client.Op) (*client.Result, error) {
	request, err := d.request(ctx, op)
	if err != nil {
		return nil, err
	}
	response, err := d.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body := make([]byte, max(response.ContentLength, 0))
	if _, err := io.ReadFull(response.Body, body); err != nil {
		return nil, err
	}
	revision, _ := front.ParseETag(response.Header.Get("ETag")) // 0 if the key is absent
	found := &client.Result{Found: revision != 0, Revision: revision, Index: revision}
	switch code := response.StatusCode; {
	case code == http.StatusOK && op.Kind == client.Put:
		return &client.Result{Found: op.Expect != 0, Revision: op.Expect, Index: revision}, nil
	case code == http.StatusOK:
		found.Value = body
	case code == http.StatusPreconditionFailed:
		found.Conflict = true
	case code != http.StatusNotFound:
		return nil, fmt.Errorf("%s: %s", response.Status, bytes.TrimSpace(body))
	}
	return found, nil
}
