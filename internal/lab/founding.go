package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
)

// foundedFile exists once a server's disk has been initialised. It is outside that disk, so one that is wiped stays as it is.
func (d *Directory) foundedFile(name string) string { return filepath.Join(d.Path, "founded", name) }

// initialise runs `ledgerwatch init` for each of this host's servers that has never run.
func (u *Union) initialise(ctx context.Context, program string) error {
	var all sync.WaitGroup
	room, errs := make(chan struct{}, 2*runtime.GOMAXPROCS(0)), make([]error, len(u.servers))
	for i, n := range u.servers {
		if _, err := os.Stat(u.foundedFile(n.name)); err == nil || u.Charter.At(0).Named(n.name) == nil {
			continue
		}
		room <- struct{}{}
		all.Go(func() {
			errs[i] = u.initialiseServer(ctx, program, n.name)
			<-room
		})
	}
	all.Wait()
	return errors.Join(errs...)
}

// FoundAgain runs `ledgerwatch init` on a disk that was wiped, as no operator should.
func (u *Union) FoundAgain(ctx context.Context, server string) error {
	program, err := u.Program(ctx, "ledgerwatch")
	if err != nil {
		return err
	}
	return u.initialiseServer(ctx, program, server)
}

func (d *Directory) initialiseServer(ctx context.Context, program, name string) error {
	cmd := exec.CommandContext(ctx, program, "init", "--charter", d.CharterFile(), "--key", d.KeyFile(name), "--data", d.DataDir(name))
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("cannot initialise %s (%w): %s", name, err, out)
	}
	return replaceFile(d.foundedFile(name), nil, 0o644)
}
