package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/gateway/front"
)

// A remote is the flags of a command that calls a gateway.
type remote struct {
	address, cert, key, ca string
	timeout                time.Duration
}

func remoteFlags(cmd *cobra.Command) *remote {
	r := new(remote)
	cli.WithVariable(cmd, &r.address, "gateway", gateway.DefaultHTTP, "the gateway's HTTP `ADDRESS`")
	cli.WithVariable(cmd, &r.cert, "tls-cert", "", "the `FILE` with your certificate, for a gateway with TLS")
	cli.WithVariable(cmd, &r.key, "tls-key", "", "the `FILE` with that certificate's key")
	cli.WithVariable(cmd, &r.ca, "tls-ca", "", "the `FILE` with the CA that signed the gateway's certificate")
	cmd.Flags().DurationVar(&r.timeout, "timeout", time.Minute, "how long to wait for the gateway")
	return r
}

// An answer is what a gateway said.
type answer struct {
	header  http.Header
	body    []byte
	problem *gateway.Problem // nil if the outcome is OK
}

// call makes one request. A write that may have reached the gateway, and that
// the gateway does not account for, has an unknown outcome.
func (r *remote) call(ctx context.Context, method, path string, header http.Header, body []byte) (*answer, error) {
	base, transport, err := r.connection()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	var connected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }})
	request, err := http.NewRequestWithContext(ctx, method, base+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if header != nil {
		request.Header = header
	}
	a, err := exchange(transport, request)
	switch problem := front.HandshakeProblem(err); {
	case err == nil:
		return a, nil
	case problem != nil:
		return &answer{problem: problem}, nil
	case connected.Load() && method != http.MethodGet:
		return &answer{problem: &gateway.Problem{Outcome: gateway.Unknown, Reason: fmt.Sprintf(
			"outcome unknown: no gateway at %s answered (%v); check the address, and repeat the write only if it had --idempotency-key, or a condition that keeps it from applying twice", r.address, err)}}, nil
	}
	return &answer{problem: &gateway.Problem{Outcome: gateway.Refused, Reason: fmt.Sprintf(
		"no gateway at %s answered (%v): start one with `ledgerwatch gateway`, or give its HTTP address with --gateway", r.address, err)}}, nil
}

// connection returns the gateway's URL and a transport that uses no proxy.
func (r *remote) connection() (base string, transport *http.Transport, err error) {
	scheme, transport := "http", &http.Transport{DisableKeepAlives: true}
	if r.cert+r.key+r.ca != "" {
		scheme = "https"
		if transport.TLSClientConfig, err = front.CallerTLS(r.cert, r.key, r.ca); err != nil {
			return "", nil, err
		}
	}
	base = scheme + "://" + strings.TrimSuffix(strings.TrimPrefix(r.address, scheme+"://"), "/")
	if u, err := url.Parse(base); err != nil || u.Host == "" || base != scheme+"://"+u.Host {
		return "", nil, cli.UsageError(fmt.Sprintf("%q is not a gateway's address: write host:port, and give the --tls flags for https", r.address))
	}
	return base, transport, nil
}

func exchange(transport *http.Transport, request *http.Request) (*answer, error) {
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	a := &answer{header: response.Header}
	if a.body, err = cli.ReadAll("the response", response.Body, evidence.MaxFile); err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		if a.problem = new(gateway.Problem); json.Unmarshal(a.body, a.problem) != nil || a.problem.Outcome == "" {
			return nil, fmt.Errorf("something else said %s", response.Status)
		}
	} else if _, tagged := front.ParseETag(a.header.Get("ETag")); !tagged && strings.HasPrefix(request.URL.Path, gateway.KeyPath) {
		return nil, fmt.Errorf("something else said %s, with no revision", response.Status)
	}
	return a, nil
}

// fetch returns the body at path.
func (r *remote) fetch(ctx context.Context, path string) ([]byte, error) {
	a, err := r.call(ctx, http.MethodGet, path, nil, nil)
	if err != nil {
		return nil, err
	}
	if a.problem != nil {
		return nil, a.problem
	}
	return a.body, nil
}

// fetchJSON decodes the body at path into v.
func (r *remote) fetchJSON(ctx context.Context, path string, v any) error {
	body, err := r.fetch(ctx, path)
	if err == nil && json.Unmarshal(body, v) != nil {
		err = fmt.Errorf("%s does not answer as a gateway does: give a gateway's HTTP address with --gateway", r.address)
	}
	return err
}
