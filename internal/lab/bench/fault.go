package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab"
)

const (
	// aftermath is how long the other shards are watched, so that a calm run
	// around a fault does not hide what it did to them.
	aftermath       = 3 * time.Second
	restartPatience = 2 * time.Minute
	restartPoll     = 100 * time.Millisecond
)

var undo = map[string]string{"kill": "start", "stop": "start", "pause": "resume", "cut": "heal", outside: outside}

// outside is the fault that a run only watches.
const outside = "outside"

// A fault takes servers away in the middle of a run.
type fault struct {
	*Bench
	victims []string
	probes  []uint64 // a stored key of each shard in which the victims have a seat

	failover, restart time.Duration
	notes             []string
}

// victims returns the server or councillor of that name, or all those of the firm.
func victims(c *charter.Charter, name string) (names []string) {
	for _, id := range slices.Concat(c.Servers(), c.Councillors()) {
		if m := c.Member(id); m.Name == name || c.FirmName(m.Firm) == name {
			names = append(names, m.Name)
		}
	}
	return names
}

// planFault takes it that every shard is at home, as it is in a union that has been calm
// for a few seconds.
func (b *Bench) planFault() *fault {
	c := b.dir.Charter
	f := &fault{Bench: b, victims: victims(c, b.Victim)}
	isVictim := func(id charter.ID) bool { return slices.Contains(f.victims, c.Member(id).Name) }
	struck, unprobed := make([]bool, c.Shards()), map[charter.Shard]bool{}
	for shard := range charter.Shard(c.Shards()) {
		if home := c.Home(shard); slices.ContainsFunc(home[:], isVictim) {
			struck[shard], unprobed[shard] = true, true
		}
	}
	for key := uint64(0); key < b.hotKey() && len(unprobed) > 0; key++ {
		if shard := b.shardOf(key); unprobed[shard] {
			delete(unprobed, shard)
			f.probes = append(f.probes, key)
		}
	}
	if len(unprobed) > 0 {
		f.notes = append(f.notes, fmt.Sprintf("%d shards of %s hold no stored key, and were not timed: store more keys", len(unprobed), b.Victim))
	}
	b.groupOf = func(q request) group {
		switch {
		case q.due < b.FaultAt:
			return calm
		case b.RestartAfter > 0 && q.due >= b.FaultAt+max(b.RestartAfter, aftermath):
			return returned
		case q.due >= b.FaultAt+aftermath || struck[b.shardOf(q.key)]:
			return noGroup
		}
		return otherShards
	}
	return f
}

// run does nothing for a nil fault.
func (f *fault) run(ctx context.Context, start time.Time) error {
	if f == nil || !sleepUntil(ctx, start.Add(f.FaultAt)) {
		return nil
	}
	f.Logger.Info("making a fault", "fault", f.Fault, "servers", f.victims)
	struck := time.Now()
	if err := f.inflict(ctx, f.Fault); err != nil {
		return err
	}
	var probing sync.WaitGroup
	var unanswered, unready bool
	probing.Go(func() { unanswered, f.failover = !f.probe(), time.Since(struck) })
	var err error
	if f.RestartAfter > 0 && sleepUntil(ctx, struck.Add(f.RestartAfter)) {
		err = f.relapse(ctx)
		started := time.Now()
		if err == nil {
			err = f.inflict(ctx, undo[f.Fault])
		}
		if err == nil {
			unready, f.restart = !f.awaitHome(ctx), time.Since(started)
		}
	}
	if probing.Wait(); unanswered {
		f.notes = append(f.notes, "some shard of "+f.Victim+" did not answer within the time-out, so failover_s is only a lower bound")
	}
	if unready {
		f.notes = append(f.notes, f.Victim+" never had all its seats back, so restart_s is only a lower bound")
	}
	return err
}

// relapse brings the victims back for a while, and takes them away for as long.
func (f *fault) relapse(ctx context.Context) error {
	for _, action := range []string{undo[f.Fault], f.Fault} {
		if f.Relapse == 0 {
			break
		}
		next := time.Now().Add(f.Relapse)
		if err := f.inflict(ctx, action); err != nil {
			return err
		}
		sleepUntil(ctx, next)
	}
	return nil
}

// inflict acts on all the victims at once.
func (f *fault) inflict(ctx context.Context, action string) (err error) {
	switch action {
	case outside:
		return nil
	case "cut": // by the victims' own names, so that their firm's load goes on
		return f.dir.Inflict(ctx, lab.Fault{Action: "partition", Names: f.victims})
	case "heal":
		return f.dir.Inflict(ctx, lab.Fault{Action: action})
	}
	errs := make(chan error)
	for _, name := range f.victims {
		go func() { errs <- f.dir.Inflict(ctx, lab.Fault{Action: action, Server: name}) }()
	}
	for range f.victims {
		err = cmp.Or(err, <-errs)
	}
	return err
}

// probe reads from every shard that lost a member, as every client, since each
// must learn the new epoch for itself.
func (f *fault) probe() (answered bool) {
	var waiting sync.WaitGroup
	var failed atomic.Bool
	for _, d := range f.drivers {
		for _, key := range f.probes {
			waiting.Add(1)
			d.send(get, key, func(_ *client.Result, err error) {
				if err != nil {
					failed.Store(true)
				}
				waiting.Done()
			})
		}
	}
	waiting.Wait()
	return !failed.Load()
}

func (f *fault) awaitHome(ctx context.Context) bool {
	for deadline := time.Now().Add(restartPatience); time.Now().Before(deadline) && sleepUntil(ctx, time.Now().Add(restartPoll)); {
		poll, cancel := context.WithTimeout(ctx, 5*restartPoll)
		status := f.observer.Poll(poll)
		cancel()
		if cmp.Or(lab.Serving(f.dir.Charter, status), lab.AtHome(status)) == nil {
			return true
		}
	}
	return false
}

// sleepUntil reports whether the time came before ctx ended.
func sleepUntil(ctx context.Context, at time.Time) bool {
	select {
	case <-time.After(time.Until(at)):
		return true
	case <-ctx.Done():
		return false
	}
}
