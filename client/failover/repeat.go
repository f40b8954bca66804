package failover

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// These are as the gateway's documents give them.
const idempotencyMetadata, outcomeTrailer = "idempotency-key", "ledgerwatch-outcome"

// cannotRepeat is in a gateway's refusal of a key for a write with a lease or a range. Such a write is sent once, without one.
const cannotRepeat = "take no idempotency key"

// RepeatsMetadata tells a gateway that a write will be sent again if its outcome is unknown. So one that is cut off need not hold it.
const RepeatsMetadata = "ledgerwatch-repeats"

// Some outcomes stay unknown however often they are asked for, so a write is given up once gateways have said that mostUnknowns times.
const mostUnknowns = 4

// A write in doubt is sent again every repeatEvery, for no longer than repeatFor. That is far less than its key lasts.
const repeatEvery, repeatFor = 25 * time.Millisecond, 30 * time.Second

var writes = []string{pb.KV_Put_FullMethodName, pb.KV_DeleteRange_FullMethodName, pb.KV_Txn_FullMethodName}

// repeatWrites gives a write an idempotency key unless it has one, and sends it again if its outcome is unknown. etcd's client does that for gets.
//
// Once a copy is in doubt, a refusal speaks only for a later one. So any failure is then Unknown, which no caller takes for "no effect".
func repeatWrites(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if !slices.Contains(writes, method) {
		return invoke(ctx, method, request, reply, conn, options...)
	}
	original := ctx
	given, _ := metadata.FromOutgoingContext(ctx)
	if given[idempotencyMetadata] == nil {
		ctx = metadata.AppendToOutgoingContext(ctx, idempotencyMetadata, rand.Text())
	}
	ctx = metadata.AppendToOutgoingContext(ctx, RepeatsMetadata, "true")
	var trailer metadata.MD
	err := invoke(ctx, method, request, reply, conn, append(slices.Clip(options), grpc.Trailer(&trailer))...)
	takesNoKey := func(err error) bool {
		return given[idempotencyMetadata] == nil && status.Code(err) == codes.InvalidArgument && strings.Contains(err.Error(), cannotRepeat)
	}
	if takesNoKey(err) {
		return invoke(original, method, request, reply, conn, options...)
	}
	if isBroken := status.Code(err) == codes.Unavailable && trailer[outcomeTrailer] == nil; !isBroken && status.Code(err) != codes.Unknown {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, repeatFor)
	defer cancel()
	for unknowns := 0; ctx.Err() == nil; {
		if status.Code(err) == codes.Unknown && unknowns < mostUnknowns {
			unknowns++
		} else if status.Code(err) != codes.Unavailable {
			break
		}
		time.Sleep(repeatEvery)
		err = invoke(ctx, method, request, reply, conn, options...)
	}
	if takesNoKey(err) { // so no gateway has applied the copies before
		return invoke(original, method, request, reply, conn, options...)
	}
	if err != nil {
		return status.Errorf(codes.Unknown, "outcome unknown: the write may have taken effect, and repeating it failed (%v)", err)
	}
	return nil
}
