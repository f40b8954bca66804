package main

import (
	"context"
	"strings"
	"time"

	"quayside.example/ledgerwatch/internal/lab"
)

// useRunning stands for a store that somebody else has started. Its costs are not known here.
func useRunning(_ context.Context, _ string, o options) (*system, error) {
	addresses := strings.Split(o.endpoints, ",")
	return &system{endpoints: addresses, web: addresses, close: func() error { return nil }}, nil
}

// startUnion runs the unmodified program. The gateways count as servers: they sign,
// verify and report, which an etcd client does not have to.
func startUnion(ctx context.Context, dir string, o options) (*system, error) {
	u, err := lab.Up(ctx, lab.Config{Dir: dir, Terms: lab.Terms{Servers: o.servers, Shards: o.shards}, RTT: o.rtt, Procs: o.procs, Logger: o.load.Logger})
	if err != nil {
		return nil, err
	}
	s := &system{servers: o.servers, close: u.Close, auditLag: func(ctx context.Context) time.Duration { return u.Status(ctx).AuditLag }}
	m := u.Manifest()
	for _, server := range m.Servers {
		s.pids = append(s.pids, server.PID)
	}
	for _, g := range m.Gateways {
		s.pids, s.gateways, s.endpoints = append(s.pids, g.PID), append(s.gateways, g.PID), append(s.endpoints, g.Etcd)
		s.web = append(s.web, g.HTTP)
	}
	return s, nil
}
