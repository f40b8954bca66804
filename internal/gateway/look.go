package gateway

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/accesslog"
	"quayside.example/ledgerwatch/internal/gateway/rights"
)

const lookEvery = time.Second // as often as the client polls

// A lookout keeps the gateway's view of the union, for its operators and its operations.
type lookout struct {
	client    *client.Client
	self      *charter.Member
	logger    *slog.Logger
	history   *history
	receipts  *receipts    // nil unless they are kept
	policy    *rights.File // nil if there is none, as is the next
	accessLog *accesslog.Log
	seen      atomic.Pointer[glance] // at the last look

	hasServed atomic.Bool // a shard has served it
}

// A glance is what the gateway noted at its last look, so that operations need not ask the client.
type glance struct {
	servers map[charter.ID]sight
	shards  []client.ShardStatus
}

// seemsToServe reports whether a key's shard served at the last look.
func (l *lookout) seemsToServe(key []byte) bool {
	shards, shard := l.seen.Load().shards, l.client.Charter().ShardOf(key)
	return int(shard) < len(shards) && shards[shard].Serving
}

func (l *lookout) noteServed() {
	if !l.hasServed.Load() {
		l.hasServed.Store(true)
	}
}

// anyServes reports whether any shard served at the last look.
func (l *lookout) anyServes() bool {
	return slices.ContainsFunc(l.seen.Load().shards, func(s client.ShardStatus) bool { return s.Serving })
}

// allServe reports whether every shard served at the last look.
func (l *lookout) allServe() bool {
	return !slices.ContainsFunc(l.seen.Load().shards, func(s client.ShardStatus) bool { return !s.Serving })
}

// isCutOff reports whether no shard served at the last look, and most servers were out of reach. Another gateway may then fare better.
func (l *lookout) isCutOff() bool {
	servers, reached := l.seen.Load().servers, 0
	for _, s := range servers {
		if s.reachable {
			reached++
		}
	}
	return !l.anyServes() && 2*reached < len(servers)
}

// A sight is what the gateway has noted of one server.
type sight struct {
	reachable bool
	rates     rates
	// The figures from which the next rates are reckoned, and when the server gave them.
	served uint64
	sent   client.Traffic
	at     time.Time
}

// rates are operations and bytes a second.
type rates struct{ served, data, audit float64 }

// look notes what the client knows by now, and tells the history. It
// asks no server anything.
func (l *lookout) look() {
	status, now := l.client.Status(), time.Now()
	before, seen := l.seen.Load().servers, make(map[charter.ID]sight, len(status.Servers))
	var union rates
	for i := range status.Servers {
		s := before[status.Servers[i].ID].update(&status.Servers[i], now)
		if status.Servers[i].State == client.Exposed {
			s.rates = rates{} // its word is worthless
		}
		seen[status.Servers[i].ID] = s
		union = rates{union.served + s.rates.served, union.data + s.rates.data, union.audit + s.rates.audit}
	}
	l.seen.Store(&glance{seen, status.Shards})
	if l.anyServes() {
		l.noteServed()
	}
	if failed, last := l.history.sample(now, union, status.AuditLag); failed > 0 {
		l.logger.Warn("operations failed", "count", failed, "last_outcome", last.Outcome, "last_error", last.Reason)
	}
}

// update reckons the rates between two of the server's own reports. Servers are
// polled at different times, and some seldom, so rates add up and counts do not.
func (s sight) update(server *client.ServerStatus, now time.Time) sight {
	next := sight{reachable: server.Reachable, served: server.Served, sent: server.Sent, at: now.Add(-server.Age)}
	elapsed := next.at.Sub(s.at).Seconds()
	switch restarted := next.served < s.served || next.sent.Data < s.sent.Data || next.sent.Audit < s.sent.Audit; {
	case !server.Reachable || !s.reachable || restarted:
	case elapsed < 0.5: // the same report, or too short a time to go by
		return s
	default:
		rate := func(from, to uint64) float64 { return float64(to-from) / elapsed }
		next.rates = rates{rate(s.served, next.served), rate(s.sent.Data, next.sent.Data), rate(s.sent.Audit, next.sent.Audit)}
	}
	return next
}
