package bench

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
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
	// ServerCPU includes the council's.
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
	DirectShare   float64 `json:"direct_share"` // of the reads
	Conflicts     int     `json:"conflicts"`
	Keys          int     `json:"keys"`
	// ReadBack counts the keys that were read and checked after the run, and Unread those that could not be.
	ReadBack int `json:"read_back"`
	Unread   int `json:"unread,omitempty"`

	// CouncilCPU is the councillors' part of ServerCPU. ToCouncilRatio is what servers and clients send
	// on the council's business, over the data. It lacks what councillors send, which they do not report.
	CouncilCPU     float64 `json:"council_cpu_us_per_op"`
	ToCouncilRatio float64 `json:"to_council_ratio"`

	// GatewayCPU is the gateways' part of ServerCPU, if the load went through any.
	GatewayCPU float64 `json:"gateway_cpu_us_per_op,omitempty"`

	// Overloaded is the part of Failed that a Go client refused for want of room, and RefusalP99 how long those waited.
	Overloaded int     `json:"overloaded,omitempty"`
	RefusalP99 float64 `json:"refusal_p99_ms,omitempty"`
	// Unsent is the part that the generator itself dropped, as too many were unanswered.
	Unsent int `json:"unsent,omitempty"`

	// Endpoints divides the load by the gateway, or member of etcd, that it went through.
	Endpoints []Waits `json:"endpoints,omitempty"`
	// Lone is a caller beside the load, who makes one call after another.
	Lone *Waits `json:"lone,omitempty"`

	// The run.
	Rate    int     `json:"rate"` // without the hot key's
	Seconds float64 `json:"duration_s"`
	Servers int     `json:"servers"`
	Shards  int     `json:"shards,omitempty"`

	Worst      float64 `json:"worst_ms"`
	AuditBytes float64 `json:"audit_bytes_s_per_server"` // what clients send included
	// These are the kernel's figures, and are missing where it does not give them.
	DiskWritten  float64 `json:"disk_bytes_per_op,omitempty"`
	DiskRead     float64 `json:"disk_read_bytes_per_op,omitempty"`
	ServerMemory float64 `json:"server_rss_mib,omitempty"` // the most that any was seen to hold
	ClientMemory float64 `json:"client_rss_mib,omitempty"` // when the load ended

	// With a hot key: all operations on its shard.
	HotOpsPerSecond float64 `json:"hot_ops_s,omitempty"`
	HotReadP99      float64 `json:"hot_read_p99_ms,omitempty"`
	HotWriteP99     float64 `json:"hot_write_p99_ms,omitempty"`
	// OthersP99 is that of reads or of writes, whichever is worse: with a hot key, on
	// every other shard; with a fault, on those in which its victims had no seat, during
	// the next three seconds.
	OthersP99 float64 `json:"other_shards_p99_ms,omitempty"`
	// Failover is from a fault until every client has read from every shard in which its
	// victims had a seat. Restart is from their start until every shard is at home again.
	Failover float64 `json:"failover_s,omitempty"`
	Restart  float64 `json:"restart_s,omitempty"`

	// With a stall: how many shards stopped, and what share of the payments that fell due meanwhile and name none of those were made.
	// OthersP99 is then that of those payments.
	StalledShards int      `json:"stalled_shards,omitempty"`
	OthersMade    *float64 `json:"other_payments_made,omitempty"`

	// Comeback is set if they returned. It is embedded so that the JSON stays one flat object of numbers.
	*Comeback
	Readers

	// Notes says what went wrong, if anything did.
	Notes    []string `json:"-"`
	Timeline []Second `json:"-"`
	// Stragglers describes the slowest requests, the slowest first.
	Stragglers []string `json:"-"`

	answered, lateFailures   int
	othersDone, othersFailed int
	calmP99, returnedP99     float64
}

// Waits describes some of a run's operations. A swap that lost counts as a write.
type Waits struct {
	Endpoint string  `json:"endpoint,omitempty"`
	Answered int     `json:"answered"`
	Failed   int     `json:"failed"`
	ReadP50  float64 `json:"read_p50_ms"`
	ReadP99  float64 `json:"read_p99_ms"`
	WriteP50 float64 `json:"write_p50_ms"`
	WriteP99 float64 `json:"write_p99_ms"`
}

// String returns the waits for people.
func (w Waits) String() string {
	return fmt.Sprintf("reads %.1f / %.1f ms, writes %.1f / %.1f ms (median / p99); %d answered, %d failed", w.ReadP50, w.ReadP99, w.WriteP50, w.WriteP99, w.Answered, w.Failed)
}

// A Second describes the operations that were due within one second of a run. Its
// percentiles may be up to 6% too high.
type Second struct {
	At           int     `json:"at_s"`
	Answered     int     `json:"answered"`
	Failed       int     `json:"failed"`
	ReadP99      float64 `json:"read_p99_ms"`
	WriteP99     float64 `json:"write_p99_ms"`
	Worst        float64 `json:"worst_ms"`
	AuditLag     float64 `json:"audit_lag_s"`
	ServerMemory float64 `json:"server_rss_mib"`
	// These are of the whole union, by the servers' own word. The two totals are since the start.
	Unwell      int     `json:"unwell"` // servers that do not answer, or are starting or filling
	VictimsLead int     `json:"victims_lead"`
	AuditTotal  float64 `json:"audit_mb"`
	CPUTotal    float64 `json:"server_cpu_s"`
}

// WriteTimeline writes a line of JSON for each second to a file.
func (r *Report) WriteTimeline(path string) error {
	var lines []byte
	for _, second := range r.Timeline {
		line, _ := json.Marshal(second) // finite numbers always encode
		lines = append(append(lines, line...), '\n')
	}
	return os.WriteFile(path, lines, 0o644)
}

// String returns the report for people.
func (r *Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "answered     %.0f operations/s; %d failed, %d wrong, %d swaps lost\n", r.OpsPerSecond, r.Failed, r.Wrong, r.Conflicts)
	if r.Overloaded > 0 {
		fmt.Fprintf(&b, "overload     %d of the failures were refusals, 99%% within %.1f ms; the generator dropped %d\n", r.Overloaded, r.RefusalP99, r.Unsent)
	}
	fmt.Fprintf(&b, "reads        median %.1f ms, 99%% within %.1f ms; %.0f%% were direct\n", r.ReadP50, r.ReadP99, 100*r.DirectShare)
	fmt.Fprintf(&b, "writes       median %.1f ms, 99%% within %.1f ms\n", r.WriteP50, r.WriteP99)
	fmt.Fprintf(&b, "processors   servers %.1f µs an operation (%.0f operations/s a core), with %.1f µs for the council; clients %.1f µs\n", r.ServerCPU, r.OpsPerCore, r.CouncilCPU, r.ClientCPU)
	fmt.Fprintf(&b, "traffic      data %.0f bytes an operation; audit adds %.1f%%, commitment %.1f%%\n", r.DataBytes, 100*r.AuditRatio, 100*r.CommitmentRatio)
	if r.ServerMemory > 0 {
		fmt.Fprintf(&b, "disk         %.0f bytes written and %.0f read an operation\n", r.DiskWritten, r.DiskRead)
		fmt.Fprintf(&b, "memory       the largest server %.0f MiB, the clients %.0f MiB\n", r.ServerMemory, r.ClientMemory)
	}
	if r.HotOpsPerSecond > 0 {
		fmt.Fprintf(&b, "hot shard    %.0f operations/s; 99%% of reads within %.1f ms, of writes %.1f ms\n", r.HotOpsPerSecond, r.HotReadP99, r.HotWriteP99)
	}
	if r.Failover > 0 {
		fmt.Fprintf(&b, "the fault    its shards answered again after %.2f s\n", r.Failover)
	}
	if r.Restart > 0 {
		fmt.Fprintf(&b, "restart      every shard was at home after %.2f s\n", r.Restart)
	}
	if r.Comeback != nil {
		r.Comeback.describe(&b)
	}
	b.WriteString(r.Readers.describe())
	if r.OthersMade != nil {
		fmt.Fprintf(&b, "the stall    stopped %d shards; of the payments that name none, %.2f%% were made\n", r.StalledShards, 100**r.OthersMade)
	}
	if r.OthersP99 > 0 {
		fmt.Fprintf(&b, "other shards 99%% of reads and of writes within %.1f ms\n", r.OthersP99)
	}
	fmt.Fprintf(&b, "slowest      %s\n", strings.Join(r.Stragglers, "\n             "))
	fmt.Fprintf(&b, "audit lag    worst %.2f s, at the end %.2f s", r.AuditLag, r.FinalAuditLag)
	return b.String()
}

// Charge records what the servers used to answer the run's operations.
func (r *Report) Charge(cpu time.Duration, p *Processes) {
	r.ServerCPU, r.OpsPerCore = r.MicrosEach(cpu), ratio(r.answered, cpu.Seconds())
	r.DiskWritten, r.DiskRead, r.ServerMemory = ratio(p.Written, r.answered), ratio(p.Read, r.answered), mebibytes(p.PeakMemory)
}

// MicrosEach divides processor time among the run's operations.
func (r *Report) MicrosEach(cpu time.Duration) float64 { return ratio(micros(cpu), r.answered) }

func mebibytes(n uint64) float64 { return float64(n >> 20) }

func seconds(d time.Duration) float64 { return ratio(d.Seconds(), 1) }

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
