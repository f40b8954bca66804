package chaos

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/history"
)

// What a trial does when its Load does not say.
const (
	DefaultRate = 600
	// DefaultRecovery is the time that P3 and P4 allow, from connectivity.
	DefaultRecovery = time.Minute
)

const (
	keysPerShard  = 4
	insertPercent = 15
)

// Load describes what clients do in a trial.
type Load struct {
	Seed uint64
	Rate int // calls a second; fewer while earlier ones on the same keys hang
	// Recovery is how long the union gets to be whole again when the faults are over.
	Recovery time.Duration
	// Front, if set, returns what stands between the load and a gateway.
	Front func(lab.Door) history.Door
}

// A Trial is a recorded load on a running union, through every load client and
// every gateway on this host. Whoever holds it makes the faults.
type Trial struct {
	*history.Load
	dir      *lab.Directory
	cfg      Load
	observer *client.Client
	clients  map[string]*client.Client
	gateways []lab.Gateway
	disks    string
	log      *os.File
	// Excused are servers that need not answer or be trusted at the end, and against
	// which there may be a proof.
	Excused []string
	// DisksLost are the servers whose disks have been wiped or rolled back.
	DisksLost []string
}

// Begin starts a trial. The caller closes it.
func Begin(dir *lab.Directory, cfg Load) (_ *Trial, err error) {
	cfg.Rate, cfg.Recovery = cmp.Or(cfg.Rate, DefaultRate), cmp.Or(cfg.Recovery, DefaultRecovery)
	t := &Trial{dir: dir, cfg: cfg, clients: map[string]*client.Client{}}
	defer func() {
		if err != nil {
			t.Close()
		}
	}()
	if t.disks, err = os.MkdirTemp(dir.Path, "clients-"); err != nil {
		return nil, err
	}
	if t.log, err = os.OpenFile(filepath.Join(dir.Path, "clients.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644); err != nil {
		return nil, err
	}
	if t.observer, err = dir.OpenClient(lab.Observer); err != nil {
		return nil, err
	}
	var doors []history.Door
	for _, name := range dir.LoadClients() {
		clientCfg, err := dir.ClientConfig(name)
		if err != nil {
			return nil, err
		}
		clientCfg.Dir, clientCfg.Logger = filepath.Join(t.disks, name), slog.New(slog.NewTextHandler(t.log, nil)).With("client", name)
		c, err := client.Open(clientCfg)
		if err != nil {
			return nil, err
		}
		t.clients[name], doors = c, append(doors, c)
	}
	manifest, _ := dir.ReadManifest() // a host that runs no share has none
	t.gateways = manifest.Gateways
	for _, g := range t.gateways {
		if door := dir.Door(g); cfg.Front == nil {
			doors = append(doors, door)
		} else {
			doors = append(doors, cfg.Front(door))
		}
	}
	t.Load = history.Workload{
		Charter: dir.Charter, Doors: doors, KeysPerShard: keysPerShard, Inserts: insertPercent, Seed: cfg.Seed,
		Prefix: fmt.Sprintf("%08x/", rand.Uint32()), // the union may hold an earlier trial of this seed
		Every:  max(time.Second*time.Duration(len(doors))/time.Duration(cfg.Rate), 1), Timeout: client.DefaultTimeout,
	}.Start()
	return t, nil
}

// Without has the trial judged without a firm that has left the union.
func (t *Trial) Without(firm string, servers []string) {
	t.gateways = slices.DeleteFunc(t.gateways, func(g lab.Gateway) bool { return g.Firm == firm })
	t.Excused = append(t.Excused, servers...)
}

// Close stops the load and its clients.
func (t *Trial) Close() {
	if t.Load != nil {
		t.Stop()
	}
	for _, c := range t.clients {
		_ = c.Close() // their disks go next
	}
	if t.observer != nil {
		_ = t.observer.Close()
	}
	_, _ = t.log.Close(), os.RemoveAll(t.disks) // they are litter at worst
}
