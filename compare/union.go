package main

import (
	"context"
	"time"

	"quayside.example/ledgerwatch/internal/lab"
)

// startUnion runs the unmodified program. The gateways count as servers: they sign,
// verify and report, which an etcd client does not have to.
func startUnion(ctx context.Context, dir string, o options) (*system, error) {
	u, err := lab.Up(ctx, lab.Config{Dir: dir, Terms: lab.Terms{Servers: o.servers, Shards: o.shards}, Procs: o.procs, Logger: o.load.Logger})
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
	}
	return s, nil
}
