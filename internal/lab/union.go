// Package lab runs a union of real processes on one machine, or one machine's
// share of a larger union, and makes things go wrong in it.
package lab

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/reference"
)

// Config says which union to run, and how.
type Config struct {
	Dir string
	Terms
	// Host says whose share to start, if the union has several hosts. The default
	// is this machine's name.
	Host string
	// RTT is added to round trips between firms.
	RTT time.Duration
	// Rogues are servers and gateways that run the lab's own program. They behave until told
	// otherwise.
	Rogues []string
	// Absent are firms whose processes are not started, and which sign nothing. [Union.Start] brings each process back.
	Absent []string
	// Program, if set, is the `ledgerwatch` that the honest processes run at first, such as an earlier release's.
	Program string
	// GatewayFlags are added to each gateway's command.
	GatewayFlags []string
	// Procs is each server's and gateway's GOMAXPROCS. The default shares out this machine.
	Procs int
	// CacheMiB and MemoryMiB are each honest server's --cache-mib and --memory-mib, unless zero.
	CacheMiB, MemoryMiB uint32
	// Archive has each honest server keep one, in [Directory.ArchiveDir].
	Archive bool
	// Pprof has each honest server serve Go's profiles on loopback.
	Pprof bool
	// LogLevel, if set, is that of each honest server.
	LogLevel string
	// Logger is optional.
	Logger *slog.Logger
}

// A Union is a running union. It is safe for concurrent use.
type Union struct {
	*Directory
	log      *slog.Logger
	held     *os.File // the directory's lock
	ports    ports
	network  *network
	observer *client.Client

	servers, councillors, gateways []*node // this host's

	ctx            context.Context // ends when Close begins
	cancel         context.CancelFunc
	closed         func() error
	dismissCleaner func()

	faults sync.RWMutex // shared while a fault is made, and held alone while closing

	mu        sync.Mutex // guards what follows, and the nodes' runs
	published bool       // lab.json exists
	crashes   []error
}

// Up starts a union, preparing its directory if need be, and returns once every
// shard serves. ctx bounds only that wait; the union runs until Close. One that goes by older rules
// is upgraded if cfg asks for the newest, and otherwise forms its epochs but refuses every call.
func Up(ctx context.Context, cfg Config) (*Union, error) {
	held, err := lock(cfg.Dir, false)
	if err != nil {
		return nil, err
	}
	u := &Union{held: held, dismissCleaner: func() {}, log: cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))}
	u.ctx, u.cancel = context.WithCancel(context.Background())
	u.closed = sync.OnceValue(u.close)
	if err := u.up(ctx, cfg); err != nil {
		// A crash explains whatever else went wrong.
		return nil, cmp.Or(u.Close(), err)
	}
	return u, nil
}

func (u *Union) up(ctx context.Context, cfg Config) (err error) {
	if u.Directory, err = prepare(cfg.Dir, cfg.Terms, &u.ports); err != nil {
		return err
	}
	// A lab that was killed leaves its files, and old orders would start a rogue lying.
	u.removeRunningFiles()
	if u.network, err = newNetwork(u.ctx, u.Directory, cfg.RTT); err != nil {
		return err
	}
	if err := u.plan(ctx, cfg); err != nil {
		return err
	}
	for i, n := range u.nodes() {
		if slices.Contains(cfg.Absent, n.firm) {
			continue
		}
		if err := cmp.Or(stagger(ctx, i), u.launch(n)); err != nil {
			return err
		}
	}
	if u.observer, err = u.OpenClient(Observer); err != nil {
		return err
	}
	if err := u.AwaitServing(ctx); err != nil {
		return err
	}
	if reference.Serves(int(cfg.Rules)) == nil {
		if err := u.upgrade(ctx, int(cfg.Rules)); err != nil {
			return err
		}
	}
	if err := u.awaitGateways(ctx); err != nil {
		return err
	}
	if err := u.acceptFaults(); err != nil {
		return err
	}
	if dismiss, err := u.cleanUpAfterDeath(); err == nil {
		u.dismissCleaner = dismiss
	} else {
		u.log.Warn("lab.json will stay behind if the lab is killed", "why", err)
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.published = true
	return u.publish()
}

func (u *Union) nodes() []*node { return slices.Concat(u.councillors, u.servers, u.gateways) }

// Close stops every process and waits for it. It returns what Crashes does.
func (u *Union) Close() error { return u.closed() }

func (u *Union) close() error {
	u.cancel()
	u.faults.Lock()
	defer u.faults.Unlock()
	u.mu.Lock()
	u.published = false
	u.mu.Unlock()
	if u.observer != nil {
		_ = u.observer.Close() // it keeps nothing
	}
	// Gateways go first, while there are still servers to answer their last calls.
	for _, nodes := range [][]*node{u.gateways, u.councillors, u.servers} {
		var stopping sync.WaitGroup
		for _, n := range nodes {
			stopping.Go(n.run.stop)
		}
		stopping.Wait()
	}
	if u.Directory != nil {
		u.removeRunningFiles()
	}
	u.dismissCleaner()
	u.ports.free()
	return errors.Join(u.Crashes(), u.held.Close())
}

// removeRunningFiles removes what is true only while one lab runs.
func (u *Union) removeRunningFiles() {
	for _, path := range []string{u.ManifestFile(), u.controlFile(), filepath.Dir(u.RoutesFile(Observer)), filepath.Dir(u.OrdersFile(Observer))} {
		if err := os.RemoveAll(path); err != nil {
			u.log.Warn("cannot remove a file that is out of date", "why", err)
		}
	}
}

// Crashes returns an error for every process that ended without being told to,
// with its last words, or nil.
func (u *Union) Crashes() error {
	u.mu.Lock()
	defer u.mu.Unlock()
	return errors.Join(u.crashes...)
}
