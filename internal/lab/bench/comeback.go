package bench

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"quayside.example/ledgerwatch/client"
)

// What a union must meet when servers come back.
const (
	failuresEndAfter   = 2 * time.Second // the fault
	maxWellSeconds     = 30
	maxAuditedSeconds  = 60
	maxP99Growth       = 2
	maxMemoryMiB       = 1024
	maxMemoryGrowth    = 1.5
	maxCatchUpMegabyte = 150
	// The limits on the audit's time and traffic are for an outage no longer than this.
	shortOutage = 45 * time.Second
)

// A Comeback is how a union fared once a run's victims had returned. Its times count from their
// last return. One that is as long as Watched is only a lower bound.
type Comeback struct {
	Away    float64 `json:"away_s"`
	Watched float64 `json:"watched_s"`
	// Well is when every server answered and had nothing left to fetch, for good.
	// Leading is when the victims led as many shards as before, and Audited when the audit lag
	// had fallen under 10 s for good.
	Well    float64 `json:"well_s"`
	Leading float64 `json:"leading_s"`
	Audited float64 `json:"audited_s"`
	// LateFailures counts failed operations that were due more than two seconds after the fault.
	LateFailures int `json:"late_failures"`
	// These are of reads or of writes, whichever is worse: before the fault, and from the first return on.
	CalmP99 float64 `json:"calm_p99_ms"`
	P99     float64 `json:"return_p99_ms"`
	// The most that any victim has held, and the most that any other server has.
	Memory       float64 `json:"victim_rss_mib"`
	OthersMemory float64 `json:"others_rss_mib"`
	// CatchUp is the audit traffic of all servers beyond their calm rate, for each victim.
	CatchUp float64 `json:"catch_up_mb"`
}

// comeback works out a run's Comeback from its samples.
func (f *fault) comeback(r *Report, samples []sample, start time.Time) *Comeback {
	faultAt, firstBack, back := start.Add(f.FaultAt), start.Add(f.FaultAt+f.RestartAfter), start.Add(f.returnAt())
	c := &Comeback{
		Away: seconds(f.RestartAfter), Watched: seconds(samples[len(samples)-1].at.Sub(back)),
		CalmP99: r.calmP99, P99: r.returnedP99, LateFailures: r.lateFailures,
	}
	first, calm, away, last := samples[0], lastBefore(samples, faultAt), lastBefore(samples, firstBack), samples[len(samples)-1]
	since := func(holds func(s sample) bool) float64 {
		i := len(samples)
		for i > 0 && samples[i-1].at.After(back) && holds(samples[i-1]) {
			i--
		}
		return seconds(samples[min(i, len(samples)-1)].at.Sub(back))
	}
	c.Well = since(func(s sample) bool { return s.unwell == 0 })
	c.Leading = since(func(s sample) bool { return s.victimsLead >= calm.victimsLead })
	c.Audited = since(func(s sample) bool { return s.lag < maxLagSeconds*time.Second })
	c.Memory, c.OthersMemory = mebibytes(last.victimsPeak), mebibytes(last.othersPeak)
	calmRate := ratio(calm.audit-first.audit, calm.at.Sub(first.at).Seconds())
	extra := float64(last.audit-away.audit) - calmRate*min(last.at.Sub(away.at), start.Add(f.Duration).Sub(away.at)).Seconds()
	c.CatchUp = ratio(extra/1e6, len(f.victims))
	return c
}

func lastBefore(samples []sample, at time.Time) sample {
	after := slices.IndexFunc(samples, func(s sample) bool { return s.at.After(at) })
	if after < 0 {
		after = len(samples)
	}
	return samples[max(after-1, 0)]
}

// unwell counts the servers that do not answer, or are starting or filling.
func unwell(status client.Status) (n int) {
	for _, s := range status.Servers {
		if !s.Reachable || s.Starting || s.Filling > 0 {
			n++
		}
	}
	return n
}

// Missed returns the limits that the comeback did not meet.
func (c *Comeback) Missed() (missed []string) {
	limit := func(what string, value, most float64) {
		if value > most {
			missed = append(missed, fmt.Sprintf("%s: %.0f, and the limit is %.0f", what, value, most))
		}
	}
	// What had not happened by the last sample may never have.
	within := func(what string, value, most float64) {
		if limit(what, value, most); value <= most && value >= c.Watched {
			missed = append(missed, what+": the run ended first")
		}
	}
	within("seconds until all servers were well", c.Well, maxWellSeconds)
	within("seconds until the victims led again", c.Leading, maxWellSeconds)
	limit("operations that failed late", float64(c.LateFailures), 0)
	limit("p99 since the return, in ms", c.P99, maxP99Growth*c.CalmP99)
	limit("a victim's memory, in MiB", c.Memory, min(maxMemoryMiB, maxMemoryGrowth*c.OthersMemory))
	if c.Away <= shortOutage.Seconds() {
		within("seconds until the audit lagged under 10 s", c.Audited, maxAuditedSeconds)
		limit("audit traffic for each victim, in MB", c.CatchUp, maxCatchUpMegabyte)
	}
	return missed
}

func (c *Comeback) describe(b *strings.Builder) {
	fmt.Fprintf(b, "the return   all well after %.0f s, leading again after %.0f s, audit lag under 10 s after %.0f s, of %.0f s watched\n", c.Well, c.Leading, c.Audited, c.Watched)
	fmt.Fprintf(b, "             p99 %.1f ms, and %.1f ms when calm; %d late failures\n", c.P99, c.CalmP99, c.LateFailures)
	fmt.Fprintf(b, "             each victim cost %.0f MB of audit traffic; the largest held %.0f MiB, the largest other %.0f MiB\n", c.CatchUp, c.Memory, c.OthersMemory)
}
