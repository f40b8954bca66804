package gateway

import (
	"context"
	"time"

	health "google.golang.org/grpc/health/grpc_health_v1"

	"quayside.example/ledgerwatch/client/failover"
	"quayside.example/ledgerwatch/internal/gateway/grpcserver"
)

// servePulse shows a caller that this process runs, for package failover. It says nothing of the union: a
// gateway that is cut off can refuse calls, and give the reason. Like the pages for health, it needs no right.
func servePulse(ctx context.Context, stream *grpcserver.Stream) error {
	var q health.HealthCheckRequest
	if err := stream.Receive(ctx, &q); err != nil {
		return err
	}
	if q.Service != failover.PulseService {
		return unsupported("watching the health of any service but "+failover.PulseService, "use Check")
	}
	pulse := &health.HealthCheckResponse{Status: health.HealthCheckResponse_SERVING}
	for beats := time.Tick(failover.PulseEvery); ; {
		_ = stream.Send(pulse) // a caller with no room for it is hearing other replies, and one that has gone ends the context
		select {
		case <-beats:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
