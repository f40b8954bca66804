package gateway

import (
	"cmp"
	"math"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/front"
)

// A Sample is one item in the body of /v1/history, and covers the time since the
// one before. A figure is absent if there was nothing to measure.
type Sample struct {
	Time int64 `json:"unix_ms"`
	// The whole union's, by the servers' word.
	Rate       float64  `json:"ops_s"`
	AuditLag   float64  `json:"audit_lag_s"`
	AuditRatio *float64 `json:"audit_ratio,omitempty"` // of the bytes that servers send
	// This gateway's own.
	OwnRate  float64  `json:"gateway_ops_s"`
	ReadP99  *float64 `json:"read_p99_ms,omitempty"`
	WriteP99 *float64 `json:"write_p99_ms,omitempty"`
}

const (
	sampleEvery = 2 * lookEvery
	maxSamples  = int(time.Hour / sampleEvery)
	maxLatency  = time.Minute
)

// history keeps the last hour for the console. Longer ones are Prometheus's job.
type history struct {
	mu      sync.Mutex
	samples []Sample // only appended to, so a reader may keep a part
	// Since the last sample:
	began         time.Time
	reads, writes *hdrhistogram.Histogram // in microseconds
	failed        int
	lastFailure   *Problem
}

func newHistory() *history {
	latencies := func() *hdrhistogram.Histogram { return hdrhistogram.New(1, maxLatency.Microseconds(), 2) }
	return &history{began: time.Now(), reads: latencies(), writes: latencies()}
}

func (h *history) observe(kind client.Kind, problem *Problem, took time.Duration) {
	latencies := h.writes
	if kind == client.Get {
		latencies = h.reads
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	_ = latencies.RecordValue(min(took, maxLatency).Microseconds()) // it is in range
	if problem != nil && (problem.Outcome == Refused || problem.Outcome == Unknown) {
		h.failed, h.lastFailure = h.failed+1, problem
	}
}

// sample ends an interval if that is due, and returns how many operations the union failed in it.
func (h *history) sample(now time.Time, union rates, lag time.Duration) (failed int, last *Problem) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.samples) > 0 && now.Sub(h.began) < sampleEvery-lookEvery/2 {
		return 0, nil
	}
	own := float64(h.reads.TotalCount()+h.writes.TotalCount()) / max(now.Sub(h.began).Seconds(), 1)
	s := Sample{
		Time: now.UnixMilli(), Rate: rounded(union.served), AuditLag: rounded(lag.Seconds()),
		OwnRate: rounded(own), ReadP99: takeP99(h.reads), WriteP99: takeP99(h.writes),
	}
	if union.served > 0 && union.data > 0 {
		s.AuditRatio = new(rounded(union.audit / union.data))
	}
	// A clock that was set back takes the samples that now lie ahead with it.
	if kept := h.before(s.Time); kept < len(h.samples) {
		h.samples = slices.Clip(h.samples[:kept])
	}
	h.samples = append(h.samples[max(0, len(h.samples)+1-maxSamples):], s)
	failed, h.failed, h.began = h.failed, 0, now
	return failed, h.lastFailure
}

func takeP99(latencies *hdrhistogram.Histogram) (ms *float64) {
	if latencies.TotalCount() > 0 {
		ms = new(float64(latencies.ValueAtQuantile(99)) / 1000)
		latencies.Reset()
	}
	return ms
}

func rounded(v float64) float64 { return math.Round(v*1e4) / 1e4 }

// before counts the samples from before a time.
func (h *history) before(unixMilli int64) int {
	n, _ := slices.BinarySearchFunc(h.samples, unixMilli, func(s Sample, t int64) int { return cmp.Compare(s.Time, t) })
	return n
}

func (h *history) serve(w http.ResponseWriter, r *http.Request) *Problem {
	query, problem := front.Query(r, "from")
	if problem != nil {
		return problem
	}
	from, err := strconv.ParseInt(cmp.Or(query.Get("from"), "0"), 10, 64)
	if err != nil {
		return Invalid.Because("from is not a time: give milliseconds since 1970, as in a sample's unix_ms")
	}
	h.mu.Lock()
	// The newest is always sent, so that a caller learns the gateway's time.
	samples := h.samples[min(h.before(from), len(h.samples)-1):]
	h.mu.Unlock()
	return sendJSON(w, samples)
}
