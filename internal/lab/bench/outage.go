package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab"
)

// aftermath is how long after a fault its effect on other shards is measured. Over
// the whole run, the calm before and after would hide it.
const aftermath = 3 * time.Second

// An outage is a fault in the middle of a run, and what it did to the waits.
type outage struct {
	led map[charter.Shard]bool // by the victims, in whose first seat they are

	mu       sync.Mutex
	at       time.Time                       // zero until it begins
	answered map[charter.Shard]time.Duration // from then to the first answer to a later call
	others   *hdrhistogram.Histogram
}

// victims returns the servers that a name stands for: one, or a firm's.
func victims(c *charter.Charter, name string) (servers []*charter.Member, err error) {
	for _, id := range c.Servers() {
		if m := c.Member(id); m.Name == name || c.FirmName(m.Firm) == name {
			servers = append(servers, m)
		}
	}
	if servers == nil {
		err = fmt.Errorf("the union has no server or firm %q: name one like s1 or f1", name)
	}
	return servers, err
}

func newOutage(c *charter.Charter, victims []*charter.Member) *outage {
	o := &outage{led: map[charter.Shard]bool{}, answered: map[charter.Shard]time.Duration{}, others: newWaits()}
	for _, m := range victims {
		for _, shard := range c.ShardsOf(m.ID) {
			if c.Seats(shard)[0] == m.ID {
				o.led[shard] = true
			}
		}
	}
	return o
}

// strike makes the fault on all the victims at once.
func (o *outage) strike(ctx context.Context, dir *lab.Directory, action string, victims []*charter.Member) (err error) {
	o.mu.Lock()
	o.at = time.Now()
	o.mu.Unlock()
	errs := make(chan error)
	for _, m := range victims {
		go func() { errs <- dir.Inflict(ctx, lab.Fault{Action: action, Server: m.Name}) }()
	}
	for range victims {
		err = cmp.Or(err, <-errs)
	}
	return err
}

// killTakes is allowed for an order to reach its victim, which may answer until then.
const killTakes = 100 * time.Millisecond

func (o *outage) count(shard charter.Shard, due time.Time, wait time.Duration, answered bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch since := due.Sub(o.at); {
	case o.at.IsZero() || since < 0:
	case !o.led[shard] && since < aftermath:
		_ = o.others.RecordValue(min(wait, longestWait).Microseconds()) // always in range
	case o.led[shard] && answered && since > killTakes && o.answered[shard] == 0:
		o.answered[shard] = since + wait
	}
}

func (o *outage) report(r *Report) {
	var slowest time.Duration
	for _, after := range o.answered {
		slowest = max(slowest, after)
	}
	r.Failover, r.OthersP99 = ratio(micros(slowest), 1e6), percentileMillis(o.others, 99)
	if silent := len(o.led) - len(o.answered); silent > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("%d of the %d shards that lost their leader answered nothing afterwards", silent, len(o.led)))
	}
}

const slowestKept = 3

// A Slow operation is one of the slowest of a run.
type Slow struct {
	Wait, Due     time.Duration // the second is from the start
	Shard         charter.Shard
	Write, Failed bool
}

func (s Slow) String() string {
	text := fmt.Sprintf("%.1f ms for a %s of shard %d, due at %.2f s", micros(s.Wait)/1000, map[bool]string{false: "read", true: "write"}[s.Write], s.Shard, s.Due.Seconds())
	if s.Failed {
		text += ", which failed"
	}
	return text
}

// slower returns the slowest of a list, which is slowest first, and some more.
func slower(list []Slow, more ...Slow) []Slow {
	list = append(list, more...)
	slices.SortFunc(list, func(a, b Slow) int { return cmp.Compare(b.Wait, a.Wait) })
	return list[:min(len(list), slowestKept)]
}
