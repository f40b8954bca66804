package gateway

import (
	"maps"
	"slices"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/share"
)

// Routes returns the router's patterns.
func (g *Gateway) Routes() []string { return slices.Collect(maps.Keys(g.routes())) }

// ForgetCounters plants a bug: the ending of every operation and transaction then panics. It comes before Run.
func (g *Gateway) ForgetCounters() { clear(g.metrics.operations[:]) }

// Count counts an outcome for each door and each kind of operation.
func (g *Gateway) Count(o Outcome) {
	for by := range doorNames {
		g.metrics.observeRange(door(by), o)
		for kind, name := range opNames {
			if name != "" {
				g.metrics.observe(door(by), client.Kind(kind), o, 0)
			}
		}
	}
}

var StatusOf = statusOf

var KeepsOutcome = keepsOutcome

// Methods returns those of etcd's API that have one request, in order.
func (g *Gateway) Methods() []string { return slices.Sorted(maps.Keys(g.etcdServer().Methods)) }

var Causes = causes

var DiskWarnings = diskWarnings

// Handicap says why the gateway sends writes to another, if it does.
func (g *Gateway) Handicap() string { return g.lookout.handicap(true) }

// RoutesWithNoPower returns the patterns that every policy would deny.
func (g *Gateway) RoutesWithNoPower() []string {
	return slices.DeleteFunc(g.Routes(), func(pattern string) bool {
		_, isListed := powerFor[pattern]
		return isListed
	})
}

// Usage returns how the callers' memory stands.
func (g *Gateway) Usage() share.Usage { return g.doors.Usage() }

// ExplainSteps returns the problem of a call in steps, which may write, for an error that is not etcd's.
func ExplainSteps(err error) *Problem { return explainSteps(false, err) }

// AllServe reports whether every shard seems to.
func (g *Gateway) AllServe() bool { return g.lookout.allServe() }

// HoldRenewal has a lease's renewal wait, as it would behind many others.
func (g *Gateway) HoldRenewal(id int64) (release func(hasFailed bool)) { return g.leases.Hold(id) }
