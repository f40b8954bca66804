package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

const (
	// memberCommand makes this program etcd itself, with etcd's own flags.
	memberCommand = "etcd"
	members       = 3
	startPatience = time.Minute
)

// startEtcd runs three members as separate processes. They have etcd's defaults,
// which sync every write, but for room to grow and the compaction that any lasting
// cluster needs. They speak without TLS, which is in etcd's favour.
func startEtcd(ctx context.Context, dir string, o options) (*system, error) {
	if o.rtt != 0 || o.load.Watchers > 0 {
		return nil, errors.New("only Ledgerwatch's traffic can be delayed, and only its revisions tell when a change was made: add -systems ledgerwatch")
	}
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	addresses, err := freeAddresses(2 * members)
	if err != nil {
		return nil, err
	}
	clients, peers := addresses[:members], addresses[members:]
	var cluster []string
	for i, peer := range peers {
		cluster = append(cluster, fmt.Sprintf("m%d=http://%s", i, peer))
	}
	var running []*exec.Cmd
	s := &system{servers: members, endpoints: clients, close: func() error {
		for _, cmd := range running {
			_ = cmd.Process.Kill() // its data is not wanted
			_ = cmd.Wait()
		}
		return nil
	}}
	// The lab shares out the machine by the same rule.
	procs := cmp.Or(o.procs, (2*runtime.GOMAXPROCS(0)+members-1)/members)
	for i := range members {
		name, client, peer := fmt.Sprint("m", i), "http://"+clients[i], "http://"+peers[i]
		cmd := exec.Command(self, memberCommand, "--name", name, "--data-dir", filepath.Join(dir, name),
			"--listen-client-urls", client, "--advertise-client-urls", client,
			// With HTTP on an address of its own, gRPC gets its fastest server.
			"--listen-client-http-urls", "unix://"+filepath.Join(dir, name+".sock"),
			"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer, "--initial-cluster", strings.Join(cluster, ","),
			"--quota-backend-bytes", fmt.Sprint(int64(8<<30)), "--auto-compaction-retention", "5m", "--log-level", "error")
		cmd.Env, cmd.Stderr = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", procs)), os.Stderr
		if err := cmd.Start(); err != nil {
			return nil, cmp.Or(s.close(), err)
		}
		running, s.pids = append(running, cmd), append(s.pids, cmd.Process.Pid)
	}
	leader, err := awaitLeader(ctx, clients)
	if err != nil {
		return nil, cmp.Or(s.close(), fmt.Errorf("etcd did not start: see what it printed above (%w)", err))
	}
	if o.leaderOnly {
		s.endpoints = []string{leader}
	}
	return s, nil
}

func freeAddresses(n int) (addresses []string, err error) {
	for range n {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer l.Close()
		addresses = append(addresses, l.Addr().String())
	}
	return addresses, nil
}

// awaitLeader returns the leader's address, once every member has served a read.
func awaitLeader(ctx context.Context, addresses []string) (leader string, err error) {
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	for _, address := range addresses {
		d, err := dial(address)
		if err != nil {
			return "", err
		}
		defer d.Close()
		for {
			if _, err = d.kv.Range(ctx, &pb.RangeRequest{Key: []byte("ready")}); err == nil {
				break
			} else if ctx.Err() != nil {
				return "", err
			}
			time.Sleep(100 * time.Millisecond)
		}
		status, err := pb.NewMaintenanceClient(d.ClientConn).Status(ctx, &pb.StatusRequest{})
		if err != nil {
			return "", err
		}
		if leader == "" || status.Leader == status.Header.MemberId {
			leader = address
		}
	}
	return leader, nil
}
