package bench

import (
	"context"
	"syscall"
	"time"

	"quayside.example/ledgerwatch/client"
)

const (
	sampleEvery  = 500 * time.Millisecond
	pollPatience = 2 * time.Second
)

// A meter adds up what the servers use. It samples all through the run, because
// a server that restarts counts from zero again.
type meter struct {
	observer *client.Client
	drivers  []*driver
	latest   map[string]client.ServerStatus
	cpu      time.Duration
	sent     client.Traffic
	worstLag time.Duration
}

func (m *meter) sample(ctx context.Context) client.Status {
	ctx, cancel := context.WithTimeout(ctx, pollPatience)
	defer cancel()
	status := m.observer.Poll(ctx)
	for _, d := range m.drivers {
		// Only a client knows of receipts that it has not had compared yet.
		status.AuditLag = max(status.AuditLag, d.client.Status().AuditLag)
	}
	m.add(status)
	return status
}

func (m *meter) add(status client.Status) {
	m.worstLag = max(m.worstLag, status.AuditLag)
	for _, now := range status.Servers {
		if !now.Reachable {
			continue
		}
		before, seen := m.latest[now.Name]
		m.latest[now.Name] = now
		if !seen {
			continue
		}
		if now.CPU < before.CPU || now.Sent.Data < before.Sent.Data || now.Sent.Commitment < before.Sent.Commitment || now.Sent.Audit < before.Sent.Audit {
			before = client.ServerStatus{}
		}
		m.cpu += now.CPU - before.CPU
		m.sent.Add(since(before.Sent, now.Sent))
	}
}

// watch samples until stop is called.
func (m *meter) watch(ctx context.Context) (stop func()) {
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			select {
			case <-time.After(sampleEvery):
				m.sample(ctx)
			case <-stopping:
				return
			}
		}
	}()
	return func() { close(stopping); <-stopped }
}

// since leaves out pings, which belong to no ratio.
func since(before, now client.Traffic) client.Traffic {
	return client.Traffic{Data: now.Data - before.Data, Commitment: now.Commitment - before.Commitment, Audit: now.Audit - before.Audit}
}

// ownCPU returns the processor time that this process has used.
func ownCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // cannot fail with these arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
