package lab

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"syscall"
	"time"

	"quayside.example/ledgerwatch/charter"
)

const (
	startPatience = time.Minute            // for a restarted server to listen
	ordersSettle  = 250 * time.Millisecond // for a rogue to notice new orders
)

var errClosed = errors.New("the union has stopped: start it again with `ledgerwatch-lab up`")

// Kill crashes a server, councillor or gateway with SIGKILL, and returns once it is gone. Its disk may
// then be wiped or restored with ordinary file commands.
func (u *Union) Kill(server string) error {
	return u.faultOn(server, func(n *node) error {
		n.run.kill()
		return u.setPaused(n, false)
	})
}

// Wipe kills a server, councillor or gateway, and removes its disk.
func (u *Union) Wipe(server string) error {
	if err := u.Kill(server); err != nil {
		return err
	}
	return os.RemoveAll(u.DataDir(server))
}

// Stop stops a server, councillor or gateway as an operator would, and returns once it is gone.
func (u *Union) Stop(server string) error {
	return u.faultOn(server, func(n *node) error {
		n.run.stop()
		return u.setPaused(n, false)
	})
}

// Start starts a server, councillor or gateway unless it is running, and returns once it listens.
func (u *Union) Start(server string) error {
	return u.faultOn(server, func(n *node) error {
		switch n.state() {
		case "paused":
			return fmt.Errorf("%s is paused: resume it, or kill it first", server)
		case "down":
			if err := u.launch(n); err != nil {
				return err
			}
		}
		return u.awaitListening(n)
	})
}

// RestartOn stops a process as an operator would, and starts it from another `ledgerwatch` from now on.
func (u *Union) RestartOn(name, program string) error {
	err := u.faultOn(name, func(n *node) error {
		n.run.stop()
		n.command[0] = program
		return u.setPaused(n, false)
	})
	if err != nil {
		return err
	}
	return u.Start(name)
}

// KillAll is Kill for many servers.
func (u *Union) KillAll(servers []string) error { return each(servers, u.Kill) }

// StartAll is Start for many servers, which load their disks at the same time.
func (u *Union) StartAll(servers []string) error {
	for i, server := range servers {
		err := u.faultOn(server, func(n *node) error {
			if err := stagger(u.ctx, i); err != nil || n.run.alive() {
				return err
			}
			return u.launch(n)
		})
		if err != nil {
			return err
		}
	}
	return each(servers, u.Start)
}

func each(servers []string, do func(server string) error) error {
	for _, server := range servers {
		if err := do(server); err != nil {
			return err
		}
	}
	return nil
}

// Pause freezes a server, councillor or gateway with SIGSTOP. Its connections stay open.
func (u *Union) Pause(server string) error { return u.freeze(server, true) }

// Resume undoes Pause.
func (u *Union) Resume(server string) error { return u.freeze(server, false) }

func (u *Union) freeze(server string, paused bool) error {
	return u.faultOn(server, func(n *node) error {
		switch {
		case !n.run.alive():
			return fmt.Errorf("%s is down: start it first", server)
		case paused:
			n.run.signal(syscall.SIGSTOP)
			awaitPaused(n.run.cmd.Process.Pid)
		default:
			n.run.signal(syscall.SIGCONT)
		}
		return u.setPaused(n, paused)
	})
}

func (u *Union) setPaused(n *node, paused bool) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	n.paused = paused
	return u.publish()
}

// A Cut cuts the named servers, councillors, clients and firms off from the rest. A firm takes
// its councillor, its gateway and its load clients with it.
type Cut struct {
	Names  []string
	OneWay bool // the named servers still hear the other servers: only what they send is lost
}

// Partition makes one cut, in place of any earlier ones.
func (u *Union) Partition(names ...string) error { return u.SetCuts(Cut{Names: names}) }

// PartitionOneWay is like Partition, but the cut is one-way.
func (u *Union) PartitionOneWay(names ...string) error { return u.SetCuts(Cut{names, true}) }

// Heal ends every partition.
func (u *Union) Heal() error { return u.SetCuts() }

// SetCuts puts these cuts in force together, in place of any earlier ones. With
// several hosts, they cut only what this host's members dial.
func (u *Union) SetCuts(wanted ...Cut) error {
	var cuts []cut
	for _, w := range wanted {
		c, err := newCut(u.Directory, w.Names, w.OneWay)
		if err != nil {
			return err
		}
		cuts = append(cuts, c)
	}
	return u.fault(func() error {
		if err := u.network.apply(cuts...); err != nil {
			return err
		}
		return Sleep(u.ctx, routesSettle)
	})
}

// Rogue orders one of the configured rogues to take up a behaviour of package
// rogue, or to be "honest" again.
func (u *Union) Rogue(server, behaviour string) error {
	if behaviour != "honest" && strings.HasPrefix(server, gatewayPrefix) != strings.HasPrefix(behaviour, gatewayPrefix) {
		return fmt.Errorf("%s cannot take up %s: a gateway's behaviours begin with %q, and a server's do not", server, behaviour, gatewayPrefix)
	}
	return u.order(server, "", behaviour)
}

// order writes one of the files that a rogue obeys.
func (u *Union) order(server, suffix, line string) error {
	return u.faultOn(server, func(n *node) error {
		if !n.rogue {
			return fmt.Errorf("%s runs the real program, which cannot misbehave: start the union with --rogues %[1]s", server)
		}
		if err := replaceFile(u.OrdersFile(server)+suffix, []byte(line+"\n"), 0o644); err != nil {
			return err
		}
		return Sleep(u.ctx, ordersSettle)
	})
}

// Struck returns when a rogue first acted on a behaviour, if it has.
func (d *Directory) Struck(server, behaviour string) (at time.Time, ok bool) {
	file, _ := os.ReadFile(d.OrdersFile(server) + ".struck") // missing until it strikes
	for line := range strings.Lines(string(file)) {
		if when, name, _ := strings.Cut(line, " "); name == behaviour+"\n" {
			at, err := time.Parse(time.RFC3339Nano, when)
			return at, err == nil
		}
	}
	return time.Time{}, false
}

// fault makes a fault, unless Close has begun.
func (u *Union) fault(do func() error) error {
	u.faults.RLock()
	defer u.faults.RUnlock()
	if u.ctx.Err() != nil {
		return errClosed
	}
	return do()
}

func (u *Union) faultOn(server string, do func(*node) error) error {
	u.mu.Lock()
	nodes := u.nodes()
	u.mu.Unlock()
	for _, n := range nodes {
		if n.name == server {
			n.fault.Lock()
			defer n.fault.Unlock()
			return u.fault(func() error { return do(n) })
		}
	}
	if m := u.Charter.Named(server); m != nil && m.Role != charter.Client {
		return fmt.Errorf("%s runs on %s: give the command there", server, hostOf(m.Address))
	}
	return fmt.Errorf("nothing named %q runs here: choose from s1 to s%d, a councillor such as council-f1, or a gateway such as gateway-f1", server, len(u.Charter.Servers()))
}

// awaitListening returns once a node accepts connections.
func (u *Union) awaitListening(n *node) error {
	ctx, cancel := context.WithTimeout(u.ctx, startPatience)
	defer cancel()
	for n.run.alive() {
		c, err := new(net.Dialer).DialContext(ctx, "tcp", n.address)
		if err == nil {
			return c.Close()
		}
		if Sleep(ctx, pollEvery) != nil {
			return fmt.Errorf("%s does not listen yet (%w): see %s", n.name, err, u.LogFile(n.name))
		}
	}
	return fmt.Errorf("%s did not start; %s", n.name, lastWords(u.LogFile(n.name)))
}
