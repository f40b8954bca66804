package gateway_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quayside.example/ledgerwatch/client/failover"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// A muffler stands before a gateway. While it is on, requests have their effect, and connections stay open, but nothing comes back.
type muffler struct {
	address string
	isOn    atomic.Bool
}

func muffle(t *testing.T, gateway string) *muffler {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	context.AfterFunc(t.Context(), func() { l.Close() })
	m := &muffler{address: l.Addr().String()}
	go func() {
		for caller, err := l.Accept(); err == nil; caller, err = l.Accept() {
			go m.relay(t, caller, gateway)
		}
	}()
	return m
}

func (m *muffler) relay(t *testing.T, caller net.Conn, address string) {
	defer caller.Close()
	gateway, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer context.AfterFunc(t.Context(), func() { gateway.Close() })()
	go func() {
		io.Copy(gateway, caller)
		gateway.Close()
	}()
	hasLost := false
	for b := make([]byte, 32<<10); err == nil; {
		var n int
		n, err = gateway.Read(b)
		if hasLost = hasLost || m.isOn.Load(); !hasLost {
			caller.Write(b[:n])
		}
	}
}

func failingOver(t *testing.T, addresses ...string) *etcd.Client {
	c := must(etcd.New(etcd.Config{Endpoints: addresses, DialOptions: failover.DialOptions(), Logger: zap.NewNop()}))
	t.Cleanup(func() { c.Close() })
	return c
}

func TestEtcdsGoClientGoesRoundAFrozenGatewayAndWritesOnce(t *testing.T) {
	t.Parallel()
	u, first := serving(t, 1)
	mufflers := []*muffler{muffle(t, first.EtcdAddress()), muffle(t, open(t, u.config(t, "c5")).EtcdAddress())}
	c := failingOver(t, mufflers[0].address, mufflers[1].address)
	writeEach := func(want int64) {
		var callers sync.WaitGroup
		for i := range 8 {
			callers.Go(func() {
				key := fmt.Sprint("k", i)
				swap, err := c.Txn(labtest.Context(t)).If(etcd.Compare(etcd.Version(key), "=", want-2)).Then(etcd.OpPut(key, "v")).Commit()
				if err != nil || !swap.Succeeded {
					t.Errorf("a swap gave %v, %v", swap, err)
				}
				if _, err := c.Put(labtest.Context(t), key, "v"); err != nil {
					t.Errorf("a put failed: %v", err)
				}
				if got, err := c.Get(labtest.Context(t), key); err != nil || got.Kvs[0].Version != want {
					t.Errorf("after %d writes there is %v, %v", want, got, err)
				}
			})
		}
		callers.Wait()
	}
	writeEach(2)
	for i, m := range mufflers { // the second shows that the client has gone back to the first
		m.isOn.Store(true)
		writeEach(int64(4 + 2*i))
		m.isOn.Store(false)
	}
}

func TestAWriteThatTakesNoIdempotencyKeyIsSentWithout(t *testing.T) {
	t.Parallel()
	_, g := serving(t, 1)
	c, ctx := failingOver(t, g.EtcdAddress()), labtest.Context(t)
	must(c.Put(ctx, "k", "v", etcd.WithLease(must(c.Grant(ctx, 600)).ID)))
	if deleted := must(c.Delete(ctx, "k", etcd.WithPrefix())).Deleted; deleted != 1 {
		t.Errorf("%d keys were deleted", deleted)
	}
}

func TestAWriteThatALostGatewayHadIsNeverCalledRefused(t *testing.T) {
	t.Parallel()
	_, g := serving(t, 1)
	m := muffle(t, g.EtcdAddress())
	c := failingOver(t, m.address)
	// On a busy machine the connection may be down already, and the put then only waits.
	eventually(t, "a put is called unknown", func() bool {
		m.isOn.Store(false)
		must(c.Put(labtest.Context(t), "k", "v"))
		m.isOn.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := c.Put(ctx, "k", "v")
		if err == nil || status.Code(err) == codes.Unavailable {
			t.Fatalf("a put with no answer gave %v", err)
		}
		return status.Code(err) == codes.Unknown
	})
}

func TestAGatewayThatIsCutOffLetsGoOfTheCallsThatWillBeRepeated(t *testing.T) {
	t.Parallel()
	u, sound := serving(t, 1)
	cfg, cut := u.severable(t, "c5")
	cfg.Timeout = time.Hour // so a call that it holds ends the test
	ailing := door{t, open(t, cfg)}
	ailing.put("k", "v")
	c := failingOver(t, ailing.EtcdAddress(), sound.EtcdAddress())
	var callers sync.WaitGroup
	for i := range 8 {
		callers.Go(func() {
			key := fmt.Sprint("k", i)
			for puts := int64(1); ailing.Handicap() == ""; puts++ {
				_, err := c.Put(labtest.Context(t), key, "v")
				got, getErr := c.Get(labtest.Context(t), key)
				if err != nil || getErr != nil || got.Kvs[0].Version != puts {
					t.Errorf("put %d gave %v, and a get %v, %v", puts, err, got, getErr)
					return
				}
			}
		})
	}
	cut(losses["everybody"](u.Charter))
	callers.Wait()
}

func TestToolsNginxGetsRoundAFrozenGateway(t *testing.T) {
	t.Parallel()
	labtest.Tool(t, "nginx")
	u := union{labtest.InProcess(t, 4, 4, 5, 1)}
	own, caller := certificate(t), certificate(t)
	var mufflers []*muffler
	for _, name := range []string{"c1", "c5"} {
		cfg := u.config(t, name)
		cfg.TLS = must(front.ServerTLS(own, own, caller, cfg.Logger))
		mufflers = append(mufflers, muffle(t, open(t, cfg).HTTPAddress()))
	}
	address := nginx(t, "192.0.2.11:8080", mufflers[0].address, "192.0.2.12:8080", mufflers[1].address,
		"/etc/ledgerwatch/caller.crt", caller, "/etc/ledgerwatch/caller.key", caller, "/etc/ledgerwatch/ca.crt", own)
	const path = "/v1/kv/a//b/%2E/c"
	for range 4 { // so that nginx keeps a connection to each
		eventually(t, "nginx serves", func() bool { return fetch(address, "PUT", path, "v").code == 200 })
	}
	mufflers[0].isOn.Store(true)
	for range 4 {
		if got := fetch(address, "GET", path, ""); got.code != 200 || got.body != "v" {
			t.Errorf("a get gave %v", got)
		}
	}
}
