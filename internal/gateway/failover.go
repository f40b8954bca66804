package gateway

import (
	"net/http"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/grpcserver"
)

// A gateway that cannot serve holds a call for its whole time, in case the trouble passes. But a caller that would
// try another gateway is better sent away at once. Two kinds are known to: a proxy that names its requests, and etcd's Go client.

// handicap says why this gateway cannot serve a call that another might, or returns "".
func (l *lookout) handicap(writes bool) string {
	switch isolation := l.client.Isolation(); {
	case isolation == client.Alone:
		return "this gateway hears no server: see `ledgerwatch status`"
	case !writes:
	case isolation == client.WithoutTime:
		return noTime
	case l.receipts.stalledFor() > diskPatience:
		return diskHangs
	case l.accessLog.Fault() != "":
		return "this gateway cannot write its access log"
	}
	return ""
}

// failsOver reports whether a request comes from a proxy that would send it on to the next gateway.
func failsOver(r *http.Request) bool { return r.Header[requestIDHeader] != nil }

// refusal returns the problem with which such a request is sent on, if it is to be.
func (l *lookout) refusal(writes bool) *Problem {
	if why := l.handicap(writes); why != "" {
		return Refused.Because("%v (%s); it is safe to send again", client.ErrRefused, why)
	}
	return nil
}

// failingOver is the route of a request that waits for the union under its own context.
func (g *Gateway) failingOver(p purpose, serve route) route {
	return func(w http.ResponseWriter, r *http.Request) *Problem {
		if !failsOver(r) {
			return serve(w, r)
		}
		if problem := g.lookout.refusal(p == toWrite); problem != nil {
			if r.URL.Path == RangePath {
				g.metrics.observeRange(httpDoor, Refused)
			}
			return problem
		}
		ctx, end := g.webCall(w, r).context(r.Context(), p)
		defer end()
		return orWhyLetGo(ctx, serve(w, r.WithContext(ctx)))
	}
}

// errTryAnother is in the only words on which etcd's Go client sends a write again, to its next address.
var errTryAnother = status.Error(codes.Unavailable, "there is no connection available")

const (
	// goClientTries is how often that client sends a call.
	goClientTries = 100
	// lastTry is the least time that it needs for another. A call with less is held, and then told why it has failed.
	lastTry = 100 * time.Millisecond
)

// isRetrying reports whether a call is from etcd's Go client, and may be left to that to try again.
// Only a deadline shows which try is the last, and may tell the reason. A gateway that has never served is most likely set up wrongly, so it must tell that.
func (g *Gateway) isRetrying(c *grpcserver.Call) bool {
	return c.HasMetadata(rpctypes.MetadataClientAPIVersionKey) && (!c.Deadline.IsZero() || g.lookout.hasServed.Load())
}

// sendsAway refuses a call of etcd's Go client that another gateway should have, and reports whether it does.
// The refusal is a little late, so that a client with no other address goes on trying for as long as its call would have been held.
func (g *Gateway) sendsAway(c *grpcserver.Call, kind client.Kind) bool {
	if g.lookout.handicap(kind != client.Get) == "" || !g.isRetrying(c) {
		return false
	}
	left := g.timeoutFor(c.Deadline)
	if left < lastTry {
		return false
	}
	g.metrics.observe(etcdDoor, kind, Refused, 0)
	time.AfterFunc(min(g.cfg.Timeout/goClientTries, left/50), func() { c.End(nil, errTryAnother) })
	return true
}
