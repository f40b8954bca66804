package gateway

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/internal/gateway/share"
)

type metrics struct {
	// Looking a series up by its labels would hash three strings for each operation.
	operations [len(doorNames)][len(opNames)]map[Outcome]prometheus.Counter
	seconds    [len(opNames)]prometheus.Observer
	ranges     *prometheus.CounterVec
	handler    http.Handler
}

var (
	doorNames = [...]string{etcdDoor: "etcd", httpDoor: "http"}
	opNames   = [...]string{client.Get: "get", client.Put: "put", client.Delete: "delete", txnKind: "txn"}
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
	m.ranges = operations.MustCurryWith(prometheus.Labels{"op": "range"})
	for _, kind := range []client.Kind{client.Get, client.Put, client.Delete, txnKind} {
		m.seconds[kind] = seconds.WithLabelValues(opNames[kind])
		for door, name := range doorNames {
			m.operations[door][kind] = map[Outcome]prometheus.Counter{}
			for outcome := range front.Outcomes() {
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

// observeRange counts a page of a range, or a read at a revision.
func (m *metrics) observeRange(door door, outcome Outcome) {
	m.ranges.WithLabelValues(doorNames[door], string(outcome)).Inc()
}

// view gives the status as metrics.
type view struct{ *Gateway }

// Describe describes nothing, which tells Prometheus's client not to check.
func (view) Describe(chan<- *prometheus.Desc) {}

// Collect reads the status once, so that one scrape is of one moment.
func (v view) Collect(out chan<- prometheus.Metric) {
	s, status := scrape(out), v.lookout.status(context.Background())
	s.callers(v.doors.Usage())
	s.gauge("watchers", "Watches that callers have open.", float64(v.feeds.Watchers()))
	s.shards(&status)
	s.council(status.Council)
	s.evidence(v.clerk.listed(false), status.Servers)
	s.gauge("charter_version", "Amendments to the charter that this gateway knows.", float64(status.Version))
	s.gauge("audit_lag_seconds", "The worst audit lag of any server.", status.AuditLag)
	for class, n := range status.Sent.byClass() {
		s.counter("sent_bytes_total", "Bytes that this gateway sent to servers and councillors.", float64(n), "class", class)
	}
	for i := range status.Servers {
		s.server(&status.Servers[i])
	}
}

// A scrape takes metrics, whose labels are given as names and values in turn.
type scrape chan<- prometheus.Metric

func (s scrape) emit(kind prometheus.ValueType, name, help string, value float64, labels []string) {
	pairs := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		pairs[labels[i]] = labels[i+1]
	}
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("ledgerwatch_"+name, help, nil, pairs), kind, value)
}

func (s scrape) gauge(name, help string, value float64, labels ...string) {
	s.emit(prometheus.GaugeValue, name, help, value, labels)
}

func (s scrape) counter(name, help string, value float64, labels ...string) {
	s.emit(prometheus.CounterValue, name, help, value, labels)
}

func (s scrape) flag(name, help string, holds bool, labels ...string) {
	s.gauge(name, help, map[bool]float64{true: 1}[holds], labels...)
}

func (s scrape) callers(usage share.Usage) {
	s.gauge("caller_connections", "Connections that callers have open.", float64(usage.Connections))
	s.gauge("caller_free_bytes", "What is left of the memory for callers' requests and replies.", float64(usage.FreeBytes))
	s.counter("caller_evictions_total", "Callers' connections that were closed to make room for others.", float64(usage.Evicted))
	s.counter("caller_refusals_total", "Calls that failed because their callers had used up their shares.", float64(usage.Refused))
}

func (s scrape) shards(status *Status) {
	s.gauge("shards", "Shards in the charter.", float64(status.Shards))
	s.gauge("shards_serving", "Shards that serve.", float64(status.Serving))
	s.gauge("shards_at_home", "Shards that have the servers and the leader which the charter gives them.", float64(status.AtHome))
	stopped := map[client.Cause]int{}
	for _, group := range status.Stopped {
		stopped[group.Cause] += len(group.Shards)
	}
	for _, cause := range causes {
		s.gauge("shards_stopped", "Shards that do not serve, by the cause.", float64(stopped[cause]), "cause", string(cause))
	}
	standIns := 0
	for _, duty := range status.StandIns {
		standIns += len(duty.Shards)
	}
	s.gauge("stand_ins", "Seats that are held by servers which lack the shard's records.", float64(standIns))
}

func (s scrape) council(c Council) {
	s.gauge("council_voting", "Councillors that can decide.", float64(c.Voting))
	s.gauge("council_quorum", "Councillors that a decision needs.", float64(c.Quorum))
	for _, m := range c.Councillors {
		s.flag("councillor_reachable", "1 if the councillor answers this gateway.", m.Reachable, "councillor", m.Name, "firm", m.Firm)
		s.flag("councillor_voting", "1 if the councillor can decide.", m.Voting, "councillor", m.Name, "firm", m.Firm)
	}
}

func (s scrape) evidence(list []Evidence, servers []ServerStatus) {
	held, losses := map[string]float64{"fork": 0, "deviation": 0, "challenge": 0, "loss": 0}, map[string]float64{}
	for _, e := range list {
		held[e.Kind]++
		if e.Kind == "loss" {
			losses[e.Server]++
		}
	}
	for kind, n := range held {
		s.gauge("evidence", "Proofs, open challenges and admissions of loss.", n, "kind", kind)
	}
	for _, v := range servers {
		s.gauge("server_admitted_losses", "Admissions of loss by the server that this gateway holds.", losses[v.Name], "server", v.Name, "firm", v.Firm)
	}
}

func (s scrape) server(v *ServerStatus) {
	of := func(more ...string) []string { return append(more, "server", v.Name, "firm", v.Firm) }
	for _, state := range []string{Trusted, Suspected, Exposed} {
		s.flag("server_state", "1 for the state that a server is in.", v.State == state, of("state", state)...)
	}
	s.flag("server_reachable", "1 if the server answers this gateway.", v.Reachable, of()...)
	s.flag("server_evicted", "1 if the firms have evicted the server.", v.Standing == charter.Evicted.String(), of()...)
	s.gauge("server_seats", "Shards in which the server has a seat.", float64(v.Seats), of()...)
	if !v.Reachable || v.State == Exposed {
		return // the rest is its word, which would be old or worthless
	}
	s.gauge("server_leads", "Shards that the server leads.", float64(v.Leads), of()...)
	s.gauge("server_filling", "Shards for which the server is fetching what it lacks.", float64(v.Filling), of()...)
	s.gauge("server_no_time_seconds", "For how long the server has lacked the union's time, and so has taken no writes.", v.NoTime, of()...)
	s.gauge("server_audit_lag_seconds", "The age of the oldest entry that the server has yet to replay.", v.AuditLag, of()...)
	archive := cmp.Or(v.Archive, new(ArchiveStatus))
	s.flag("server_has_archive", "1 if the server keeps an archive.", v.Archive != nil, of()...)
	s.gauge("server_archive_lag_seconds", "The time since the server's archive last lacked nothing that has a receipt, or 0 if it keeps none.", archive.Lag, of()...)
	s.gauge("server_archive_gaps", "Runs of entries that the server's archive will never have.", float64(archive.Gaps), of()...)
	s.gauge("server_log_bytes", "The size of the server's ledgers.", float64(v.LogBytes), of()...)
	if v.DiskSize > 0 {
		s.gauge("server_salvage_files", "Salvage files that the server's firm has not signed off.", float64(len(v.Salvaged)), of()...)
		s.gauge("server_disk_free_bytes", "Free space on the server's disk.", float64(v.DiskFree), of()...)
		s.gauge("server_disk_size_bytes", "The size of the server's disk.", float64(v.DiskSize), of()...)
	}
	s.counter("server_operations_total", "Operations that the server has answered.", float64(v.Served), of()...)
	s.counter("server_cpu_seconds_total", "Processor time that the server has used.", v.CPU, of()...)
	for class, n := range v.Sent.byClass() {
		s.counter("server_sent_bytes_total", "Bytes that the server sent.", float64(n), of("class", class)...)
	}
}

func (t Traffic) byClass() map[string]uint64 {
	return map[string]uint64{"data": t.Data, "commitment": t.Commitment, "audit": t.Audit, "council": t.Council, "ping": t.Ping}
}
