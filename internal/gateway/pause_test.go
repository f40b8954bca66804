package gateway_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// L2010: a write that may have waited through a pause is refused, whether its connection had been accepted or was still queued.
func TestAGatewayThatWakesAppliesNoOldWrite(t *testing.T) {
	t.Parallel()
	u, other := serving(t, 1)
	var days atomic.Int64
	cfg := u.config(t, "c5")
	cfg.Now = func() time.Time { return time.Now().AddDate(0, 0, int(days.Load())) }
	g := must(gateway.Open(cfg))
	send := func(conn net.Conn, line, body string) {
		fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", line, len(body), body)
	}
	hear := func(conn net.Conn, code int) {
		t.Helper()
		got, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			t.Fatal(err)
		}
		defer got.Body.Close()
		if body := must(io.ReadAll(got.Body)); got.StatusCode != code || got.Close != (code == 503) {
			t.Errorf("got %d, not %d, and the connection closes: %v; %.200s", got.StatusCode, code, got.Close, body)
		}
	}
	var queued []net.Conn
	for range 10 {
		for line, body := range map[string]string{"PUT /v1/kv/k": "old", "DELETE /v1/kv/k": "", "POST /v1/txn": `{"then": [{"put": "k", "value": "old"}]}`} {
			conn := must(net.Dial("tcp", g.HTTPAddress()))
			defer conn.Close()
			send(conn, line, body)
			queued = append(queued, conn)
		}
	}
	door{t, other}.want(200, "PUT", "/v1/kv/k", "new")
	days.Add(1)
	labtest.Background(t, g.Run)
	for _, conn := range queued {
		hear(conn, 503)
	}

	etcd := dial(t, g, nil)
	servesAgain := func() bool {
		_, err := etcd.Put(t.Context(), "another", "v")
		return err == nil && door{t, g}.send("DELETE", "/v1/kv/another", nil).code == 200
	}
	eventually(t, "it takes writes", servesAgain)
	accepted := must(net.Dial("tcp", g.HTTPAddress()))
	defer accepted.Close()
	for range 2 { // a read may be of any age
		send(accepted, "GET /v1/kv/k", "")
		hear(accepted, 200)
		days.Add(1)
	}
	send(accepted, "PUT /v1/kv/k", "old")
	hear(accepted, 503)
	if _, err := etcd.Put(t.Context(), "k", "old"); status.Code(err) != codes.Unavailable {
		t.Errorf("a put over an old connection to etcd's API gave %v", err)
	}
	eventually(t, "it takes writes again", servesAgain)
	door{t, other}.holds("k", "new")
}

func TestWithPackageFailoverAWriteGoesOnWhenItsGatewayWakes(t *testing.T) {
	t.Parallel()
	u, _ := serving(t, 1)
	var days atomic.Int64
	cfg := u.config(t, "c5")
	cfg.Now = func() time.Time { return time.Now().AddDate(0, 0, int(days.Load())) }
	c := failingOver(t, open(t, cfg).EtcdAddress())
	for range 3 {
		if _, err := c.Put(labtest.Context(t), "k", "v"); err != nil {
			t.Fatal(err)
		}
		days.Add(1)
	}
}
