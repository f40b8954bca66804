package gateway_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// copyDisks restarts every server, and returns a function that does so again with the disks as they were.
func (u *union) copyDisks(t *testing.T) (goBack func()) {
	restart := func(meanwhile func(id charter.ID)) {
		for _, id := range u.Servers() {
			u.stop[id]()
			meanwhile(id)
		}
		u.start(t, u.Servers()...)
	}
	copies := map[charter.ID]string{}
	restart(func(id charter.ID) {
		copies[id] = t.TempDir()
		must(0, os.CopyFS(copies[id], os.DirFS(u.dirs[id])))
	})
	return func() { restart(func(id charter.ID) { u.dirs[id] = copies[id] }) }
}

// Every server goes back to an earlier disk while the gateway is stopped.
func TestARestartedGatewayRefusesAShardThatWentBack(t *testing.T) {
	t.Parallel()
	u := newUnion(t, 1)
	u.start(t, u.Servers()...)
	cfg := u.config(t, "c1")
	first := door{t, must(gateway.Open(cfg))}
	stopFirst := labtest.Background(t, first.Gateway.Run)
	first.want(200, "PUT", "/v1/kv/k", "old", gateway.ConfirmHeader, "true")
	goBack := u.copyDisks(t)
	first.want(200, "PUT", "/v1/kv/k", "new")
	stopFirst()
	goBack()

	d := door{t, open(t, cfg)}
	answers := make(chan response, 1)
	go func() { answers <- d.send("GET", "/v1/kv/k", nil) }()
	eventually(t, "the status names a waiver", func() bool {
		if len(answers) > 0 {
			t.Fatalf("before any waiver, the read is answered: %s", (<-answers).body)
		}
		return strings.HasPrefix(d.status().Amendment, "waive-grant 0 ")
	})
	d.want(200, "POST", "/v1/charter", string(chartertest.Amended(u.Charter, u.Waiver(0, u.Seats(0))).File()))
	if got := <-answers; got.body != "old" || d.status().Amendment != "" {
		t.Fatalf("after the waiver the read gives %s, and the status is %+v", got.body, d.status())
	}
}

// The client crashes at the very moment at which its caller hears of the write, and then the servers lose that write.
func TestACrashForgetsNoHighWaterMark(t *testing.T) {
	t.Parallel()
	u := newUnion(t, 1)
	u.start(t, u.Servers()...)
	cfg := client.Config{Charter: u.Charter, Key: chartertest.Key("c1"), Dir: t.TempDir(), Logger: logger(t, "c1")}
	earlier := must(client.Open(cfg))
	eventually(t, "the shard serves", func() bool { _, err := earlier.Put(t.Context(), []byte("k"), []byte("old")); return err == nil })
	goBack := u.copyDisks(t)
	cfg.Dir = putAndCrash(t, earlier, cfg.Dir, "k", "new")
	goBack()

	later, answers := must(client.Open(cfg)), make(chan *client.Result, 1)
	defer later.Close()
	later.Start(client.Op{Kind: client.Get, Key: []byte("k")}, time.Hour, func(r *client.Result, _ error) { answers <- r })
	eventually(t, "the client refuses the shard", func() bool {
		if len(answers) > 0 {
			t.Fatalf("the client was told of a later write, and reads %q", (<-answers).Value)
		}
		return len(later.Status().Rollbacks) == 1
	})
}

func TestNoResultIsGivenWhileItsReceiptCannotBeKept(t *testing.T) {
	t.Parallel()
	u := newUnion(t, 1)
	u.start(t, u.Servers()...)
	cfg := client.Config{Charter: u.Charter, Key: chartertest.Key("c1"), Dir: t.TempDir(), Logger: logger(t, "c1")}
	c, folder, first := must(client.Open(cfg)), filepath.Join(cfg.Dir, "receipts"), make(chan error, 1)
	defer c.Close()
	must(0, os.Remove(folder))
	c.Start(client.Op{Kind: client.Put, Key: []byte("k"), Value: []byte("v")}, time.Hour, func(_ *client.Result, err error) { first <- err })
	eventually(t, "calls are refused, with the reason", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := c.Put(ctx, []byte("other"), nil)
		if err == nil || len(first) > 0 {
			t.Fatal("a result is given whose receipt is not on the disk")
		}
		return errors.Is(err, client.ErrRefused) && errors.Is(err, os.ErrNotExist)
	})
	must(0, os.Mkdir(folder, 0o700))
	if err := <-first; err != nil || string(must(c.Get(t.Context(), []byte("k"))).Value) != "v" {
		t.Fatalf("once the disk works again, the write that waited ends with: %v", err)
	}
}
