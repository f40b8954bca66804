package gateway

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
)

type metrics struct {
	// Looking a series up by its labels would hash three strings for each operation.
	operations [len(doorNames)][len(opNames)]map[Outcome]prometheus.Counter
	seconds    [len(opNames)]prometheus.Observer
	handler    http.Handler
}

var (
	doorNames = [...]string{etcdDoor: "etcd", httpDoor: "http"}
	opNames   = [...]string{client.Get: "get", client.Put: "put", client.Delete: "delete"}
)

func newMetrics(g *Gateway) *metrics {
	operations := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "ledgerwatch_operations_total", Help: "Operations on keys, by how they ended.",
	}, []string{"door", "op", "outcome"})
	seconds := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "ledgerwatch_operation_seconds", Help: "How long operations on keys took, retries included.",
		Buckets: []float64{.001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 5, 10},
	}, []string{"op"})
	registry := prometheus.NewRegistry()
	registry.MustRegister(operations, seconds, view{g}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	m := &metrics{handler: promhttp.HandlerFor(registry, promhttp.HandlerOpts{})}
	for kind := client.Get; kind <= client.Delete; kind++ {
		m.seconds[kind] = seconds.WithLabelValues(opNames[kind])
		for door, name := range doorNames {
			m.operations[door][kind] = map[Outcome]prometheus.Counter{}
			for _, outcome := range outcomes {
				m.operations[door][kind][outcome] = operations.WithLabelValues(name, opNames[kind], string(outcome))
			}
		}
	}
	return m
}

func (m *metrics) observe(door door, kind client.Kind, outcome Outcome, took time.Duration) {
	m.operations[door][kind][outcome].Inc()
	m.seconds[kind].Observe(took.Seconds())
}

// view gives the status and the list of evidence as metrics.
type view struct{ *Gateway }

// Describe describes nothing, which tells Prometheus's client not to check.
func (view) Describe(chan<- *prometheus.Desc) {}

// Collect reads the status once, so that one scrape is of one moment.
func (v view) Collect(out chan<- prometheus.Metric) {
	emitter := func(kind prometheus.ValueType) func(name, help string, value float64, labels ...string) {
		return func(name, help string, value float64, labels ...string) {
			pairs := prometheus.Labels{}
			for i := 0; i < len(labels); i += 2 {
				pairs[labels[i]] = labels[i+1]
			}
			out <- prometheus.MustNewConstMetric(prometheus.NewDesc("ledgerwatch_"+name, help, nil, pairs), kind, value)
		}
	}
	gauge, counter := emitter(prometheus.GaugeValue), emitter(prometheus.CounterValue)
	flag := map[bool]float64{true: 1}

	usage := v.doors.Usage()
	gauge("caller_connections", "Connections that callers have open.", float64(usage.Connections))
	gauge("caller_free_bytes", "What is left of the memory for callers' requests and replies.", float64(usage.FreeBytes))
	counter("caller_evictions_total", "Callers' connections that were closed to make room for others.", float64(usage.Evicted))
	counter("caller_refusals_total", "Calls that failed because their callers had used up their shares.", float64(usage.Refused))

	status := v.status(context.Background())
	gauge("charter_version", "Amendments to the charter that this gateway knows.", float64(status.Version))
	gauge("shards", "Shards in the charter.", float64(status.Shards))
	gauge("shards_serving", "Shards that a reachable server leads.", float64(status.Serving))
	for condition, n := range status.Ailing {
		gauge("shards_ailing", "Shards that have missed a move, are empty or have lost data, or are down, leaderless, waiting for a join grant or an arbiter, short of a replica, or moving.", float64(n), "condition", string(condition))
	}
	for _, t := range status.Troubles {
		gauge("server_ailing_shards", "Shards that are in that condition because of the server.", float64(len(t.Shards)), "server", t.Server, "condition", string(t.Condition))
	}
	leaderless := map[string]int{}
	for _, s := range status.Leaderless {
		leaderless[s.Reason] = len(s.Shards)
	}
	for _, s := range stallsByCause {
		gauge("shards_leaderless", "Shards that have no leader, by the reason.", float64(leaderless[s.Reason]), "reason", s.Reason)
	}
	gauge("audit_lag_seconds", "The worst audit lag of any server, or of this gateway's receipts.", status.AuditLag)
	gauge("unconfirmed_receipts", "This gateway's receipts that still await a witness.", float64(status.Receipts))
	counter("receipts_given_up_total", "Receipts of this run that were given up unconfirmed.", float64(status.GivenUp))
	counter("earlier_receipts_given_up_total", "Receipts of earlier runs that this one gave up. They may have been confirmed then.", float64(status.GivenUpEarlier))
	for class, n := range status.Sent.byClass() {
		counter("sent_bytes_total", "Bytes that this gateway sent to servers.", float64(n), "class", class)
	}
	held := map[string]float64{"fork": 0, "deviation": 0, "challenge": 0, "loss": 0}
	losses := map[string]float64{}
	for _, e := range v.client.Evidence() {
		held[e.Kind]++
		if e.Kind == "loss" {
			losses[e.Server]++
		}
	}
	for _, s := range status.Servers {
		of := func(more ...string) []string { return append(more, "server", s.Name, "firm", s.Firm) }
		for _, state := range []string{"trusted", "suspected", "exposed"} {
			gauge("server_state", "1 for the state that a server is in.", flag[s.State == state], of("state", state)...)
		}
		gauge("server_reachable", "1 if the server answers this gateway.", flag[s.Reachable], of()...)
		gauge("server_evicted", "1 if the firms have evicted the server.", flag[s.Standing == charter.Evicted.String()], of()...)
		gauge("server_seats", "Shards in which the server has a seat.", float64(s.Seats), of()...)
		gauge("server_admitted_losses", "Admissions of loss by the server that this gateway holds.", losses[s.Name], of()...)
		if !s.Reachable || s.State == "exposed" {
			continue // the rest is its word, which would be old or worthless
		}
		gauge("server_leads", "Shards that the server leads.", float64(s.Leads), of()...)
		gauge("server_waiting", "Shards in which the server lacks a join grant.", float64(s.Waiting), of()...)
		gauge("server_audit_lag_seconds", "The audit lag of the streams that the server witnesses.", s.AuditLag, of()...)
		gauge("server_log_bytes", "The size of the server's log.", float64(s.LogBytes), of()...)
		if s.DiskSize > 0 {
			gauge("server_disk_free_bytes", "Free space on the server's disk.", float64(s.DiskFree), of()...)
			gauge("server_disk_size_bytes", "The size of the server's disk.", float64(s.DiskSize), of()...)
		}
		counter("server_operations_total", "Operations that the server has answered.", float64(s.Served), of()...)
		counter("server_cpu_seconds_total", "Processor time that the server has used.", s.CPU, of()...)
		for class, n := range s.Sent.byClass() {
			counter("server_sent_bytes_total", "Bytes that the server sent.", float64(n), of("class", class)...)
		}
	}
	for kind, n := range held {
		gauge("evidence", "Proofs, open challenges and admissions of loss.", n, "kind", kind)
	}
}

func (t Traffic) byClass() map[string]uint64 {
	return map[string]uint64{"data": t.Data, "commitment": t.Commitment, "audit": t.Audit, "ping": t.Ping}
}
