package lab

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"time"
)

// A Fault is an order from another process to a running lab.
type Fault struct {
	Action    string        // kill, stop, start, pause, resume, partition, heal, rogue, clock or timer
	Server    string        // or a councillor or gateway; for all but partition and heal
	Names     []string      // for partition
	OneWay    bool          // for partition
	Behaviour string        // for rogue
	Ahead     time.Duration // for clock
	Rate      float64       // for timer
}

// control says how to reach a running lab. It listens on loopback, since a Unix
// socket's path must be short, and obeys only whoever can read the secret.
type control struct{ Address, Secret string }

type order struct {
	Secret string
	Fault
}

const maxOrder, maxRate = 1 << 20, 10_000

func (d *Directory) controlFile() string { return filepath.Join(d.Path, "control.json") }

// Inflict has the lab that runs in the directory make a fault, and returns once
// it is in force.
func (d *Directory) Inflict(ctx context.Context, f Fault) error {
	var to control
	var c net.Conn
	file, err := os.ReadFile(d.controlFile())
	if err == nil {
		err = json.Unmarshal(file, &to)
	}
	if err == nil {
		c, err = new(net.Dialer).DialContext(ctx, "tcp", to.Address)
	}
	if err != nil {
		return fmt.Errorf("no lab is ready in %s (%w): run `ledgerwatch-lab up --dir %[1]s`, and wait for lab.json", d.Path, err)
	}
	defer c.Close()
	defer context.AfterFunc(ctx, func() { _ = c.Close() })()
	var failure string
	if err = json.NewEncoder(c).Encode(order{to.Secret, f}); err == nil {
		err = json.NewDecoder(io.LimitReader(c, maxOrder)).Decode(&failure)
	}
	if err != nil {
		return fmt.Errorf("the lab in %s did not answer (%w): check that it still runs", d.Path, err)
	}
	if failure != "" {
		return errors.New(failure)
	}
	return nil
}

// acceptFaults serves Inflict until the union closes.
func (u *Union) acceptFaults() error {
	secret := rand.Text()
	address, err := listen(u.ctx, func(c net.Conn) {
		var o order
		_ = c.SetReadDeadline(time.Now().Add(10 * time.Second))
		if json.NewDecoder(io.LimitReader(c, maxOrder)).Decode(&o) != nil || subtle.ConstantTimeCompare([]byte(o.Secret), []byte(secret)) != 1 {
			return
		}
		var failure string
		if err := u.obey(o.Fault); err != nil {
			failure = err.Error()
		}
		_ = json.NewEncoder(c).Encode(failure) // the caller may have gone
	})
	if err != nil {
		return err
	}
	file, _ := json.Marshal(control{address, secret}) // strings always encode
	return replaceFile(u.controlFile(), file, 0o600)
}

func (u *Union) obey(f Fault) error {
	u.log.Info("fault", "order", f)
	switch f.Action {
	case "kill":
		return u.Kill(f.Server)
	case "stop":
		return u.Stop(f.Server)
	case "start":
		return u.Start(f.Server)
	case "pause":
		return u.Pause(f.Server)
	case "resume":
		return u.Resume(f.Server)
	case "partition":
		return u.SetCuts(Cut{f.Names, f.OneWay})
	case "heal":
		return u.Heal()
	case "rogue":
		return u.Rogue(f.Server, f.Behaviour)
	case "clock":
		return u.order(f.Server, ".clock", f.Ahead.String())
	case "timer":
		if !(f.Rate >= 0 && f.Rate <= maxRate) {
			return fmt.Errorf("give a timer a rate from 0 to %d", maxRate)
		}
		return u.order(f.Server, ".timer", fmt.Sprint(f.Rate))
	}
	return fmt.Errorf("there is no fault %q: see `ledgerwatch-lab fault --help`", f.Action)
}
