// Package outage takes a large part of a union away under load, has a rogue fork
// meanwhile, and measures how the union finds its way back to trust.
package outage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/bench"
)

// Rogue is the server that forks. The union must list it among its rogues.
const Rogue = "s1"

const behaviour = "fork"

// Config describes an outage.
type Config struct {
	// Load is measured on the calm union for its Duration, and then runs again from
	// the start of the outage until all is clear.
	Load  bench.Config
	Down  int
	Crash bool          // kill the servers, and do not just cut them off
	For   time.Duration // the fork is ordered half way
	// Patience is how long the union gets to clear, after the servers return.
	Patience time.Duration
	Seed     uint64 // chooses the servers
}

// A Report is what an outage came to. Times are in seconds.
type Report struct {
	Servers int    `json:"servers"`
	Shards  int    `json:"shards"`
	Down    int    `json:"down"`
	Rate    int    `json:"rate"`
	Seed    uint64 `json:"seed"`

	// When the outage ended: the most servers that a gateway suspected, and how many
	// shards did not serve.
	Suspected int `json:"suspected"`
	Stopped   int `json:"stopped"`
	// Clear is from the return until every shard served, and no gateway suspected any server.
	Clear   float64 `json:"all_clear_s"`
	ClearAt int64   `json:"all_clear_unix"`
	Framed  int     `json:"framed"` // honest servers that were exposed
	// Proof is from the fork until a gateway held its proof, and Spread until every gateway did.
	Proof  float64 `json:"proof_s"`
	Spread float64 `json:"proof_everywhere_s"`
	Wrong  int     `json:"wrong"`

	// In the calm union.
	ServerCPU  float64 `json:"server_cpu_us_per_op"`
	AuditBytes float64 `json:"audit_bytes_s_per_server"`
	AuditRatio float64 `json:"audit_ratio"`
	ReadP99    float64 `json:"read_p99_ms"`
	WriteP99   float64 `json:"write_p99_ms"`
	// From the outage until all is clear. Operations fail on shards that lose two seats.
	OutageCPU        float64 `json:"outage_server_cpu_us_per_op"`
	OutageAuditBytes float64 `json:"outage_audit_bytes_s_per_server"`
	OutageAuditRatio float64 `json:"outage_audit_ratio"`
	OutageFailed     int     `json:"outage_failed"`
	ServerMemory     float64 `json:"server_rss_mib"`

	// Broken says which promises were not kept, if any.
	Broken error `json:"-"`
}

// String returns the report for people.
func (r *Report) String() string {
	return fmt.Sprintf(`outage       %d of %d servers; a gateway suspected %d, and %d shards stopped
return       all clear after %.1f s; %d honest servers exposed, %d wrong answers
fork         proven after %.1f s, and known everywhere after %.1f s
calm         %.0f µs an operation; audit %.0f bytes/s a server, adding %.1f%%
meanwhile    %.0f µs an operation; audit %.0f bytes/s a server, adding %.1f%%; %d operations failed`,
		r.Down, r.Servers, r.Suspected, r.Stopped, r.Clear, r.Framed, r.Wrong, r.Proof, r.Spread,
		r.ServerCPU, r.AuditBytes, 100*r.AuditRatio, r.OutageCPU, r.OutageAuditBytes, 100*r.OutageAuditRatio, r.OutageFailed)
}

// Run measures an outage of a running union.
func Run(ctx context.Context, u *lab.Union, cfg Config) (*Report, error) {
	down, err := choose(u.Charter, cfg.Down, cfg.Seed)
	if err != nil {
		return nil, err
	}
	return measure(ctx, &watch{Directory: u.Directory, Config: cfg, stage: &made{u, cfg, down}})
}

// Await measures an outage that the caller makes, in a union that may span hosts. The
// rogue must run on this host, whose gateways are the only ones that it looks at.
func Await(ctx context.Context, dir *lab.Directory, cfg Config) (*Report, error) {
	w := &watch{Directory: dir, Config: cfg}
	w.stage = awaited{w}
	return measure(ctx, w)
}

func measure(ctx context.Context, w *watch) (*Report, error) {
	manifest, err := w.ReadManifest()
	if err != nil || !slices.ContainsFunc(manifest.Servers, func(s lab.Server) bool { return s.Name == Rogue && s.Rogue }) {
		return nil, fmt.Errorf("no rogue runs here: on the host of %s run `ledgerwatch-lab up --dir %s --rogues %[1]s`, and wait for lab.json", Rogue, w.Path)
	}
	if w.observer, err = w.OpenClient(lab.Observer); err != nil {
		return nil, err
	}
	defer w.observer.Close()
	b, err := bench.Open(ctx, w.Directory, w.Load)
	if err != nil {
		return nil, err
	}
	defer b.Close()
	calm, err := b.Measure(ctx)
	if err != nil {
		return nil, err
	}
	r := &Report{
		Servers: calm.Servers, Shards: calm.Shards, Rate: calm.Rate, Seed: w.Seed,
		ServerCPU: calm.ServerCPU, AuditBytes: calm.AuditBytes, AuditRatio: calm.AuditRatio, ReadP99: calm.ReadP99, WriteP99: calm.WriteP99,
	}

	w.report, w.log, w.gateways, w.framed = r, b.Logger, manifest.Gateways, map[string]bool{}
	var watching sync.WaitGroup
	var failure error
	over := make(chan struct{})
	b.Duration, b.Stop = 2*w.For+4*w.Patience, over
	b.Began = func() {
		watching.Go(func() {
			defer close(over)
			failure = w.run(ctx)
		})
	}
	meanwhile, err := b.Measure(ctx)
	watching.Wait()
	if err = cmp.Or(failure, err); err != nil {
		return nil, err
	}
	r.OutageCPU, r.OutageAuditBytes, r.OutageAuditRatio = meanwhile.ServerCPU, meanwhile.AuditBytes, meanwhile.AuditRatio
	r.OutageFailed, r.ServerMemory = meanwhile.Failed, meanwhile.ServerMemory
	if r.Wrong = meanwhile.Wrong; r.Wrong > 0 {
		r.Broken = errors.Join(r.Broken, fmt.Errorf("%d answers were wrong: %q", r.Wrong, meanwhile.Notes))
	}
	return r, nil
}
