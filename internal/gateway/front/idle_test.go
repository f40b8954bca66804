package front_test

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// outlast checks that idle connections still serve once the doors have given up on a later request, which stops halfway.
func outlast(t *testing.T, halfway string) {
	t.Parallel()
	f := start(t, nil)
	call := func(what string, conn net.Conn) {
		conn.SetDeadline(time.Now().Add(patience))
		io.WriteString(conn, "GET /livez HTTP/1.1\r\nHost: localhost\r\n\r\n")
		if got := answer(http.ReadResponse(bufio.NewReader(conn), nil)); !strings.HasPrefix(got, "200") {
			t.Errorf("a call on %s: %s", what, got)
		}
	}
	idle := map[string]net.Conn{
		"an unused connection":               send(t, f.HTTPAddress(), ""),
		"an unused connection to etcd's API": send(t, f.EtcdAddress(), ""),
		"a used connection":                  send(t, f.HTTPAddress(), ""),
	}
	call("a new connection", idle["a used connection"])
	stalled := send(t, f.HTTPAddress(), halfway)
	stalled.SetDeadline(time.Now().Add(3 * patience))
	if _, err := io.Copy(io.Discard, stalled); err != nil {
		t.Fatalf("a request that stopped halfway was not ended: %v", err)
	}
	for what, conn := range idle {
		call(what, conn)
	}
}

func TestAConnectionThatWasNeverUsedStaysOpen(t *testing.T) { outlast(t, "GET /k HTTP/1.1\r\n") }

func TestLongAnIdleConnectionStaysOpen(t *testing.T) {
	labtest.Long(t)
	outlast(t, "PUT /k HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\nx")
}
