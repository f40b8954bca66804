package main

import (
	"context"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// confirmAll has every call wait for confirmation, and those by etcd's API ask for their receipts too.
func (u *union) confirmAll() {
	u.patiences = []time.Duration{15 * time.Second}
	for _, d := range u.doors {
		d.confirms = true
	}
}

// trailerKey marks, in a call's context, where its trailer is wanted. etcd's client has no other way to give it.
type trailerKey struct{}

func keepTrailer(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if trailer, ok := ctx.Value(trailerKey{}).(*metadata.MD); ok {
		ctx = metadata.AppendToOutgoingContext(ctx, "ledgerwatch-confirm", "true", "ledgerwatch-receipt", "true")
		options = append(options, grpc.Trailer(trailer))
	}
	return invoke(ctx, method, request, reply, conn, options...)
}

// unconfirmable pauses each replica of the union's one shard in turn. The other two serve, but
// no call may be answered meanwhile: confirmation needs all three.
func (u *union) unconfirmable(*rand.Rand) {
	for _, server := range []string{"s1", "s2", "s3"} {
		u.fault("pause", server)
		from := u.now()
		sleep(6)
		to := u.now()
		u.fault("resume", server)
		u.recover("a pause")
		var early []*call
		later := 0
		for _, c := range u.load.calls() {
			switch {
			case c.Began < from || c.Began > to || !c.answered():
			case c.Ended < to:
				early = append(early, c)
			default:
				later++
			}
		}
		u.verdict(early == nil && later > 0, "nothing is confirmed while a replica is paused", "%s: %d calls were answered meanwhile, and %d on its return %v", server, len(early), later, few(early))
	}
}
