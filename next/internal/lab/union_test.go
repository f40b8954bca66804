package lab_test

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"quayside.example/ledgerwatch/next/internal/lab"
	"quayside.example/ledgerwatch/next/internal/lab/labtest"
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
