package lab_test

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

func TestEachHostStartsItsShare(t *testing.T) {
	hosts := []string{"127.0.0.1", "localhost"}
	root := labtest.Dir(t)
	prepared, err := lab.Prepare(filepath.Join(root, "prepared"), lab.Terms{Servers: 4, Shards: 4, Hosts: hosts})
	if err != nil {
		t.Fatal(err)
	}
	ctx, giveUp := context.WithTimeout(t.Context(), 3*labtest.Patience)
	defer giveUp()
	unions := make(chan *lab.Union)
	for _, host := range hosts {
		go func() {
			var u *lab.Union
			dir := filepath.Join(root, host)
			err := os.CopyFS(dir, os.DirFS(prepared.Path))
			if err == nil {
				u, err = lab.Up(ctx, lab.Config{Dir: dir, Host: host})
			}
			if err != nil {
				t.Error(err)
				giveUp()
			}
			unions <- u
		}()
	}
	for range hosts {
		if u := <-unions; u != nil {
			defer u.Close()
			if m := u.Manifest(); len(m.Servers) != 2 || len(m.Councillors) != 2 || len(m.Gateways) != 2 {
				t.Errorf("one of two hosts runs %+v", m)
			}
		}
	}
}

func TestACrashIsReported(t *testing.T) {
	u, err := lab.Up(labtest.Context(t), lab.Config{Dir: labtest.Dir(t), Terms: lab.Terms{Servers: 4, Shards: 4}})
	if err != nil {
		t.Fatal(err)
	}
	defer u.Close()
	if err := errors.Join(u.Kill("s1"), u.Crashes(), syscall.Kill(u.Manifest().Servers[1].PID, syscall.SIGKILL)); err != nil {
		t.Fatal(err)
	}
	for _, err := range []error{u.AwaitServing(labtest.Context(t)), u.Close()} {
		if err == nil || !strings.HasPrefix(err.Error(), "s2 ended by itself") {
			t.Errorf("got %v", err)
		}
	}
	if _, err := os.Stat(u.ManifestFile()); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("lab.json outlived the lab: %v", err)
	}
}

func TestLongEnrolledMembersTakeOver(t *testing.T) {
	labtest.Long(t)
	u, ctx := labtest.Stage(t, lab.Config{Terms: lab.Terms{Servers: 4, Shards: 4}}), labtest.Context(t)
	_, err := u.Client("c1").Put(ctx, []byte("k"), []byte("v"))
	u.Must(err)
	for _, change := range []charter.Change{
		{Kind: charter.RotateKey, Name: "council-f2"}, {Kind: charter.RotateKey, Name: "s1"}, {Kind: charter.AddServer, Name: "s5", Firm: "f3"},
	} {
		_, err := u.Enrol(ctx, change)
		u.Must(err, u.AwaitServing(ctx), u.AwaitHome(ctx))
	}
	// The next amendment needs the new councillor's vote, and the read cannot rest on the old s1.
	u.Must(u.AwaitVacated(ctx, 1), u.KillAll([]string{"s1", "council-f2", "council-f3"}))
	reader, err := u.Enrol(ctx, charter.Change{Kind: charter.AddClient, Name: "reader", Firm: "f4"})
	u.Must(err)
	amended, err := lab.OpenDirectory(u.Path)
	u.Must(err)
	c, err := amended.OpenClient(reader)
	u.Must(err)
	defer c.Close()
	if r, err := c.Get(ctx, []byte("k")); err != nil || string(r.Value) != "v" {
		t.Errorf("got %+v, %v", r, err)
	}
}

func TestUpSwitchesTheRulesWithoutAnAbsentFirm(t *testing.T) {
	ctx, dir := labtest.Context(t), labtest.Dir(t)
	put := func(g lab.Gateway) error {
		_, err := g.Call(ctx, http.MethodPut, "/v1/kv/trade", nil)
		return err
	}
	before := labtest.Up(t, lab.Config{Dir: dir, Terms: lab.Terms{Servers: 5, Shards: 5, Rules: charter.FourthRules}})
	if err := put(before.Manifest().Gateways[0]); err == nil || !strings.Contains(err.Error(), "set-term rules 5") {
		t.Fatal("before the switch, a put gives", err)
	}
	if err := before.Close(); err != nil {
		t.Fatal(err)
	}
	u := labtest.Up(t, lab.Config{Dir: dir, Terms: lab.Terms{Rules: charter.FifthRules}, Absent: []string{"f5"}})
	if m := u.Manifest(); len(m.Servers) != 4 || put(m.Gateways[0]) != nil {
		t.Fatalf("after the switch a put fails, or the absent firm runs: %+v", m)
	}
	err := errors.Join(u.StartAll([]string{"council-f5", "s5", "gateway-f5"}), u.AwaitUpgraded(ctx))
	if err := errors.Join(err, put(u.Manifest().Gateways[4])); err != nil {
		t.Fatal(err)
	}
}
