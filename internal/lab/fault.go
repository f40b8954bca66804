package lab

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	startPatience = time.Minute            // for a restarted server to listen
	ordersSettle  = 250 * time.Millisecond // for a rogue to notice new orders
)

var errClosed = errors.New("the union has stopped: start it again with `ledgerwatch-lab up`")

// Kill crashes a server with SIGKILL, and returns once it is gone. Its disk may
// then be wiped or restored with ordinary file commands.
func (u *Union) Kill(server string) error {
	return u.faultOn(server, func(n *node) error {
		n.run.kill()
		return u.setPaused(n, false)
	})
}

// Start starts a server unless it is running, and returns once it listens.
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

// Pause freezes a server with SIGSTOP. Its connections stay open.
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

// Partition cuts the named servers, clients and firms off from the rest, in
// place of any earlier partition. A firm takes its gateway and its load clients
// with it. With several hosts, it cuts only what this host's members dial.
func (u *Union) Partition(names ...string) error { return u.partition(names, false) }

// PartitionOneWay is like Partition, but the named servers still hear the other
// servers: only what they send is lost.
func (u *Union) PartitionOneWay(names ...string) error { return u.partition(names, true) }

// Heal ends the partition.
func (u *Union) Heal() error { return u.partition(nil, false) }

func (u *Union) partition(names []string, oneWay bool) error {
	c, err := newCut(u.Directory, names, oneWay)
	if err != nil {
		return err
	}
	return u.fault(func() error {
		if err := u.network.apply(c); err != nil {
			return err
		}
		return sleep(u.ctx, routesSettle)
	})
}

// Rogue orders one of the configured rogues to take up a behaviour of package
// rogue, or to be "honest" again.
func (u *Union) Rogue(server, behaviour string) error {
	return u.faultOn(server, func(n *node) error {
		if !n.rogue {
			return fmt.Errorf("%s runs the real program, which cannot misbehave: start the union with --rogues %[1]s", server)
		}
		if err := replaceFile(u.OrdersFile(server), []byte(behaviour+"\n"), 0o644); err != nil {
			return err
		}
		return sleep(u.ctx, ordersSettle)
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

// fault makes one fault at a time, and none once Close has begun.
func (u *Union) fault(do func() error) error {
	u.faults.Lock()
	defer u.faults.Unlock()
	if u.ctx.Err() != nil {
		return errClosed
	}
	return do()
}

func (u *Union) faultOn(server string, do func(*node) error) error {
	i := slices.IndexFunc(u.servers, func(n *node) bool { return n.name == server })
	if i >= 0 {
		return u.fault(func() error { return do(u.servers[i]) })
	}
	if m := u.Charter.Named(server); m != nil && m.Server {
		return fmt.Errorf("%s runs on %s: give the command there", server, hostOf(m.Address))
	}
	return fmt.Errorf("the union has no server %q: choose from s1 to s%d", server, len(u.Charter.Servers()))
}
