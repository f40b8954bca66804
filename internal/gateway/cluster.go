package gateway

import (
	"fmt"
	"net"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/version"
	"google.golang.org/grpc/codes"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
)

// To etcd's tools and clients a gateway is a cluster of one member, which leads. They dial
// whatever members are listed, and can use neither a server nor another firm's gateway.

func (r *rpc) memberList(*pb.MemberListRequest) error {
	scheme := "http://"
	if r.cfg.TLS != nil {
		scheme = "https://"
	}
	// The caller's name for the gateway is one that it can reach, and that the certificate has.
	address := r.Authority
	_, port, _ := net.SplitHostPort(address)
	if _, err := strconv.ParseUint(port, 10, 16); err != nil {
		address = r.EtcdAddress()
	}
	self := &pb.Member{ID: uint64(r.self.ID), Name: r.self.Name, ClientURLs: []string{scheme + address}}
	r.End(&pb.MemberListResponse{Header: r.header(0), Members: []*pb.Member{self}}, nil)
	return nil
}

// endpointStatus gives no revision, since each shard has its own clock.
func (r *rpc) endpointStatus(*pb.StatusRequest) error {
	r.Go(func() {
		polled, shards := r.client.Status(), r.charter().Shards()
		response := &pb.StatusResponse{Header: r.header(0), Version: version.Version, Leader: uint64(r.self.ID)}
		for _, s := range polled.Servers {
			response.DbSize += int64(s.LogBytes)
		}
		response.DbSize = max(response.DbSize, 1) // etcdctl divides by it
		response.DbSizeInUse = response.DbSize
		if n := serving(polled); n < shards {
			response.Errors = []string{fmt.Sprintf("%d of %d shards do not serve: see `ledgerwatch status`", shards-n, shards)}
		}
		r.End(response, nil)
	})
	return nil
}

// alarms lists none. `etcdctl endpoint health` asks.
func (r *rpc) alarms(q *pb.AlarmRequest) error {
	if q.Action != pb.AlarmRequest_GET {
		return unsupported("raising or clearing alarms", "see `ledgerwatch status` for what ails the union")
	}
	r.End(&pb.AlarmResponse{Header: r.header(0)}, nil)
	return nil
}

func (r *rpc) health(q *health.HealthCheckRequest) error {
	if q.Service != "" && q.Service != pb.KV_ServiceDesc.ServiceName {
		return status.Errorf(codes.NotFound, "there is no such service: ask of %s, or leave the name empty", pb.KV_ServiceDesc.ServiceName)
	}
	r.Go(func() {
		response := &health.HealthCheckResponse{Status: health.HealthCheckResponse_SERVING}
		if r.lookout.ailment() != "" {
			response.Status = health.HealthCheckResponse_NOT_SERVING
		}
		r.End(response, nil)
	})
	return nil
}
