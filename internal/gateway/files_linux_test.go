package gateway_test

import (
	"io"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// openWithFiles lowers the limit only meanwhile, as the callers are in the same process.
func openWithFiles(cfg gateway.Config, files uint64) (*gateway.Gateway, error) {
	var usual syscall.Rlimit
	must(0, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	must(0, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: usual.Max}))
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)
	return gateway.Open(cfg)
}

// H2982. It runs alone, as it changes a limit of the process.
func TestIdleConnectionsLeaveAGatewayTheFilesThatItNeeds(t *testing.T) {
	const servers, files, callers = 120, 320, 100
	c, _ := chartertest.New(4, servers, 1, 1, func(d *charter.Draft) {
		for i := range d.Servers {
			d.Servers[i].Address = labtest.Address(t)
		}
		for i := range d.Councillors {
			d.Councillors[i].Address = labtest.Address(t)
		}
	})
	cfg := union{&labtest.Local{Charter: c}}.config(t, "c1")
	if _, err := openWithFiles(cfg, 2*servers); err == nil || !strings.Contains(err.Error(), "ulimit") {
		t.Fatalf("with files only for its connections to servers, it gives %v", err)
	}
	g := must(openWithFiles(cfg, files))
	labtest.Background(t, g.Run)
	var closed atomic.Int32
	for range callers {
		conn := must(net.Dial("tcp", g.HTTPAddress()))
		defer conn.Close()
		go func() {
			io.Copy(io.Discard, conn)
			closed.Add(1)
		}()
	}
	eventually(t, "the callers leave two files for each server", func() bool { return callers-closed.Load() < files-2*servers })
}
