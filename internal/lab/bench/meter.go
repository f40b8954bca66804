package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab"
)

const (
	sampleEvery  = time.Second
	pollPatience = 2 * time.Second
)

// A meter adds up what the servers and councillors use. It samples all through the run, because
// a server that restarts counts from zero again.
type meter struct {
	observer *client.Client
	dir      *lab.Directory
	victims  []string
	latest   map[string]client.ServerStatus
	cpu      time.Duration
	sent     client.Traffic
	worstLag time.Duration

	processes       Processes // this host's servers
	council         Processes // this host's councillors
	councillorsHere int
	samples         []sample
}

// A sample is the union at one moment.
type sample struct {
	at     time.Time
	lag    time.Duration
	memory uint64 // of the largest server

	unwell, victimsLead     int
	victimsPeak, othersPeak uint64 // the most memory that any has had
	audit                   uint64 // bytes that servers have sent so far
	cpu                     time.Duration
}

func (m *meter) sample(ctx context.Context) client.Status {
	ctx, cancel := context.WithTimeout(ctx, pollPatience)
	defer cancel()
	status := m.observer.Poll(ctx)
	m.add(status)
	m.sampleProcesses()
	s := sample{at: time.Now(), lag: status.AuditLag, memory: m.processes.Memory, unwell: unwell(status), audit: m.sent.Audit, cpu: m.cpu}
	for _, server := range status.Servers {
		if slices.Contains(m.victims, server.Name) {
			s.victimsLead, s.victimsPeak = s.victimsLead+server.Leads, max(s.victimsPeak, server.PeakMemory)
		} else {
			s.othersPeak = max(s.othersPeak, server.PeakMemory)
		}
	}
	if n := len(m.samples); n > 0 { // a server that restarts forgets its peak
		s.victimsPeak, s.othersPeak = max(s.victimsPeak, m.samples[n-1].victimsPeak), max(s.othersPeak, m.samples[n-1].othersPeak)
	}
	m.samples = append(m.samples, s)
	return status
}

// sampleProcesses leaves out the servers unless all are on this host, since the figures of some would pass for those of all.
func (m *meter) sampleProcesses() {
	manifest, _ := m.dir.ReadManifest() // without one, no lab runs on this host
	m.councillorsHere = len(manifest.Councillors)
	m.council.Sample(livePIDs(manifest.Councillors))
	if len(m.dir.Hosts()) == 1 {
		m.processes.Sample(livePIDs(manifest.Servers))
	}
}

func livePIDs(processes []lab.Server) (pids []int) {
	for _, p := range processes {
		if p.State != "down" {
			pids = append(pids, p.PID)
		}
	}
	return pids
}

// councilCPU returns one share of the councillors' processor time. They do not report it, so only the kernel of this host can tell.
func (m *meter) councilCPU(shares int) (cpu time.Duration, note string) {
	all, cpu := len(m.dir.Charter.Councillors()), m.council.CPU/time.Duration(shares)
	switch {
	case m.council.PeakMemory == 0 || m.councillorsHere == 0:
		return 0, "no councillor's processor time can be read on this host, so the costs leave out the council"
	case m.councillorsHere < all:
		return cpu * time.Duration(all) / time.Duration(m.councillorsHere), fmt.Sprintf("the council's processor time is estimated from the %d councillors on this host", m.councillorsHere)
	}
	return cpu, ""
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
		if hasRestarted(before, now) {
			before = client.ServerStatus{}
		}
		m.cpu += now.CPU - before.CPU
		m.sent.Add(since(before.Sent, now.Sent))
	}
}

func hasRestarted(before, now client.ServerStatus) bool {
	was, is := before.Sent, now.Sent
	return now.CPU < before.CPU || is.Data < was.Data || is.Commitment < was.Commitment || is.Audit < was.Audit || is.Council < was.Council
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
	return client.Traffic{Data: now.Data - before.Data, Commitment: now.Commitment - before.Commitment, Audit: now.Audit - before.Audit, Council: now.Council - before.Council}
}

// divide leaves one share of what the servers have used.
func (m *meter) divide(shares int) {
	n := uint64(shares)
	m.cpu, m.sent = m.cpu/time.Duration(n), client.Traffic{Data: m.sent.Data / n, Commitment: m.sent.Commitment / n, Audit: m.sent.Audit / n, Council: m.sent.Council / n}
	m.processes.Written, m.processes.Read = m.processes.Written/n, m.processes.Read/n
}

// report adds the meter's figures to those of a run that began at start.
func (m *meter) report(r *Report, start time.Time, shares int) {
	council, note := m.councilCPU(shares)
	if note != "" {
		r.Notes = append(r.Notes, note)
	}
	r.Charge(m.cpu+council, &m.processes)
	r.CouncilCPU, r.ToCouncilRatio = r.MicrosEach(council), ratio(m.sent.Council, m.sent.Data)
	r.AuditRatio, r.CommitmentRatio = ratio(m.sent.Audit, m.sent.Data), ratio(m.sent.Commitment, m.sent.Data)
	r.DataBytes, r.AuditBytes = ratio(m.sent.Data, r.answered), ratio(m.sent.Audit, r.Seconds*float64(r.Servers)/float64(shares))
	r.AuditLag = seconds(m.worstLag)
	samples := m.samples
	for i := range r.Timeline {
		for len(samples) > 1 && samples[1].at.Sub(start) <= time.Duration(i+1)*time.Second {
			samples = samples[1:]
		}
		second, s := &r.Timeline[i], samples[0]
		second.AuditLag, second.ServerMemory = seconds(s.lag), mebibytes(s.memory)
		second.Unwell, second.VictimsLead, second.AuditTotal, second.CPUTotal = s.unwell, s.victimsLead, ratio(s.audit, 1e6), seconds(s.cpu)
	}
}
