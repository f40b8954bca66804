// Package failover lets etcd's Go client lose one of several gateways without failing a call.
//
//	c, err := clientv3.New(clientv3.Config{Endpoints: gateways, DialOptions: failover.DialOptions()})
//
// By itself that client goes round a gateway that refuses it. But it waits for one that is frozen, or whose machine has
// gone, and it fails the writes that were under way on a connection that breaks. With these options it asks each
// gateway for a pulse, drops a connection that has been silent for 0.7 s (silence.go), and repeats writes safely (repeat.go).
package failover

import (
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	_ "google.golang.org/grpc/health" // so that gRPC can watch a service's health
)

// PulseService is the name for which a gateway's grpc.health.v1.Health/Watch replies at least every PulseEvery.
const (
	PulseService = "ledgerwatch.Pulse"
	PulseEvery   = 150 * time.Millisecond
)

// gRPC opens that stream on each connection, and sends no call there before the first reply.
const serviceConfig = `{"loadBalancingPolicy": "round_robin", "healthCheckConfig": {"serviceName": "` + PulseService + `"}}`

// DialOptions returns the options for a client whose endpoints are all gateways of one firm, as host:port. They replace any other dialer, or proxy.
func DialOptions() []grpc.DialOption {
	// By default gRPC waits up to two minutes to dial again, and the other gateway may fail meanwhile.
	redial := backoff.DefaultConfig
	redial.BaseDelay, redial.MaxDelay = 100*time.Millisecond, time.Second
	return []grpc.DialOption{
		grpc.WithDisableServiceConfig(), grpc.WithDefaultServiceConfig(serviceConfig),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: redial, MinConnectTimeout: dialTimeout}),
		grpc.WithContextDialer(dial),
		grpc.WithChainUnaryInterceptor(repeatWrites),
	}
}
