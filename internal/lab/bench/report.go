package bench

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// A Report is what a run measured.
type Report struct {
	// OpsPerSecond is the operations answered, over the duration or the time to
	// the last answer, whichever is longer. A swap that lost counts as answered.
	OpsPerSecond float64 `json:"ops_s"`
	Failed       int     `json:"failed"` // refused, timed out or not sent
	Wrong        int     `json:"wrong"`
	ReadP99      float64 `json:"read_p99_ms"`
	WriteP99     float64 `json:"write_p99_ms"`
	// ServerCPU and the bytes run on until witnesses have confirmed every receipt.
	ServerCPU       float64 `json:"server_cpu_us_per_op"`
	AuditRatio      float64 `json:"audit_ratio"`
	CommitmentRatio float64 `json:"commitment_ratio"`
	AuditLag        float64 `json:"audit_lag_s"` // the worst seen

	FinalAuditLag float64 `json:"final_audit_lag_s"` // when the load ended
	ReadP50       float64 `json:"read_p50_ms"`
	WriteP50      float64 `json:"write_p50_ms"`
	OpsPerCore    float64 `json:"ops_s_per_core"`
	ClientCPU     float64 `json:"client_cpu_us_per_op"` // with the generator and the checks
	DataBytes     float64 `json:"data_bytes_per_op"`
	Conflicts     int     `json:"conflicts"`
	Keys          int     `json:"keys"`
	Worst         float64 `json:"worst_ms"`
	Slowest       []Slow  `json:"-"`

	// After a fault: how soon the last of the shards that its victims led answered a
	// new call, and the p99 of the other shards' calls over the next three seconds.
	Failover  float64 `json:"failover_s,omitzero"`
	OthersP99 float64 `json:"other_shards_p99_ms,omitzero"`

	// Notes says what went wrong, if anything did.
	Notes []string `json:"-"`
}

// String returns the report for people.
func (r *Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "answered     %.0f operations/s; %d failed, %d wrong, %d swaps lost\n", r.OpsPerSecond, r.Failed, r.Wrong, r.Conflicts)
	fmt.Fprintf(&b, "reads        median %.1f ms, 99%% within %.1f ms\n", r.ReadP50, r.ReadP99)
	fmt.Fprintf(&b, "writes       median %.1f ms, 99%% within %.1f ms\n", r.WriteP50, r.WriteP99)
	for _, s := range r.Slowest {
		fmt.Fprintf(&b, "slowest      %v\n", s)
	}
	if r.Failover > 0 {
		fmt.Fprintf(&b, "the fault    its shards answered within %.2f s; 99%% of the others' calls within %.1f ms\n", r.Failover, r.OthersP99)
	}
	fmt.Fprintf(&b, "processors   servers %.1f µs an operation (%.0f operations/s a core), clients %.1f µs\n", r.ServerCPU, r.OpsPerCore, r.ClientCPU)
	fmt.Fprintf(&b, "traffic      data %.0f bytes an operation; audit adds %.1f%%, commitment %.1f%%\n", r.DataBytes, 100*r.AuditRatio, 100*r.CommitmentRatio)
	fmt.Fprintf(&b, "audit lag    worst %.2f s, at the end %.2f s", r.AuditLag, r.FinalAuditLag)
	return b.String()
}

// ratio is rounded for reading, and is 0 rather than a number that JSON lacks.
func ratio[A, B int | uint64 | float64](a A, b B) float64 {
	if b == 0 {
		return 0
	}
	return math.Round(float64(a)/float64(b)*1e4) / 1e4
}

func micros(d time.Duration) float64 { return float64(d) / float64(time.Microsecond) }

func percentileMillis(waits *hdrhistogram.Histogram, p float64) float64 {
	return float64(waits.ValueAtQuantile(p)) / 1000
}
