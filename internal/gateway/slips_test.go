package gateway_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quayside.example/ledgerwatch/internal/gateway"
)

// Package front tests each rule. This shows that the gateway's routes go by them.
func TestEverydaySlipsAreRefusedAndChangeNothing(t *testing.T) {
	t.Parallel()
	_, g := serving(t, 1)
	d := door{t, g}
	d.want(200, "PUT", "/v1/kv/k", "EUR 100")
	d.want(415, "PUT", "/v1/kv/k", "\x1f\x8b", "Content-Encoding", "gzip")
	d.want(415, "POST", "/v1/charter", "\x1f\x8b", "Content-Encoding", "gzip")
	d.want(400, "PUT", "/v1/kv/k", "", "If-Unmodified-Since", "Fri, 01 Jan 2027 00:00:00 GMT")
	d.want(400, "PUT", "/v1/kv/k", "", gateway.ConfirmHeader, "")
	d.want(400, "DELETE", "/v1/kv/k", "if=17")
	for _, path := range []string{"/v1/history?from=", "/v1/history?form=1", "/v1/history/k?from=", "/v1/history/k?", "/v1/shards/0/heads?prefix="} {
		d.want(400, "GET", path, "")
	}
	for _, name := range []string{gateway.ReceiptMetadata, gateway.ConfirmMetadata} {
		if _, err := dial(t, g, nil).Put(metadata.AppendToOutgoingContext(t.Context(), name, ""), "k", ""); status.Code(err) != codes.InvalidArgument {
			t.Errorf("with an empty %s: %v", name, err)
		}
	}
	if got := d.want(200, "GET", "/v1/kv/k", ""); got.body != "EUR 100" {
		t.Errorf("the value is now %q", got.body)
	}
}

func TestEtcdsHealthFailsOnlyWhileNoShardServes(t *testing.T) {
	t.Parallel()
	u := newUnion(t, 1)
	g := open(t, u.config(t, "c1"))
	says := func(text string) bool {
		got, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(must(http.NewRequest("GET", "http://"+g.EtcdAddress()+"/health", nil)))
		must(0, err)
		defer got.Body.Close()
		return strings.Contains(string(must(io.ReadAll(got.Body))), text)
	}
	if !says(`"health":"false"`) {
		t.Error("a gateway that reaches no server is healthy")
	}
	u.start(t, u.Servers()...)
	eventually(t, "it is healthy", func() bool { return says(`"health":"true"`) })
}
