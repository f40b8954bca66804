package scenariotest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
)

// A narrowLink carries one lane's supplies for one server, in order and at a fixed rate. It loses none, and delays no other frame.
type narrowLink struct {
	s       *scene
	to      charter.ID
	urgent  bool
	rate    int // bytes a second
	queue   []queuedSupply
	credit  int
	carried int
	passing *frame.Supply
}

type queuedSupply struct {
	from charter.ID
	*frame.Supply
}

func (l *narrowLink) tamper(from, to charter.ID, f frame.Frame) frame.Frame {
	if supply, ok := f.(*frame.Supply); ok && to == l.to && supply.Urgent == l.urgent && supply != l.passing {
		l.queue = append(l.queue, queuedSupply{from, supply})
		return nil
	}
	return f
}

func (l *narrowLink) pass(d time.Duration) {
	for range d / moment {
		l.s.Wait(moment)
		for l.credit += l.rate / int(second/moment); len(l.queue) > 0 && frame.Size(l.queue[0].Supply) <= l.credit; l.queue = l.queue[1:] {
			l.passing = l.queue[0].Supply
			l.credit, l.carried = l.credit-frame.Size(l.passing), l.carried+frame.Size(l.passing)
			l.s.Send(l.queue[0].from, l.to, l.passing)
		}
		if len(l.queue) == 0 {
			l.credit = 0
		}
	}
}

// H2046: a follower dies with some writes under way. The one spare server needs those, which its link carries in under a second.
func TestAStandInGetsItsBaseOverANarrowLink(t *testing.T) {
	for _, valueBytes := range []int{1 << 10, 1 << 20} {
		t.Run(fmt.Sprint(valueBytes), func(t *testing.T) {
			s := newScene(t, 0, sim.Setting{})
			s.Kill(servers[4:]...)
			link := &narrowLink{s: s, to: x, urgent: true, rate: 5 << 20}
			s.Tamper(link.tamper)
			link.pass(5 * second)
			s.Isolate(c)
			for i := range 4 {
				s.Call(alice, put(fmt.Sprint(i), string(make([]byte, valueBytes))), 10*second, func(*session.Result, error) {})
			}
			link.pass(30 * second)
			var err error
			s.Call(bob, get("k"), 5*second, func(_ *session.Result, failure error) { err = failure })
			if link.pass(6 * second); err != nil {
				t.Errorf("30 s on, in epoch %d, the link has carried %d MiB, and a get is %v", s.Epoch().Number, link.carried>>20, err)
			}
		})
	}
}

// H2046: the link carries any one answer in under a second, which is well within the wait for it.
func TestARefillOverANarrowLinkFetchesLittleTwice(t *testing.T) {
	t.Parallel()
	for seed := range labtest.Seeds(uint64(3)) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) { refillOverANarrowLink(t, seed) })
	}
}

func refillOverANarrowLink(t *testing.T, seed uint64) {
	const shards, valueBytes, valuesEach, rate = 42, 256 << 10, 3, 768 << 10
	s := &scene{T: t, Stage: sim.NewStage(seed, sim.Setting{Shards: shards, Retention: second}, sim.Options{})}
	s.Wait(5 * second)
	total, counts := 0, map[charter.Shard]int{}
	for i := range 100 * shards {
		key := fmt.Sprint(i)
		shard := s.Charter().ShardOf([]byte(key))
		if home := s.Charter().Home(shard); slices.Contains(home[:], c) && counts[shard] < valuesEach {
			s.put(alice, key, string(make([]byte, valueBytes)))
			total, counts[shard] = total+valueBytes, counts[shard]+1
		}
	}
	s.Wait(5 * second)
	link := &narrowLink{s: s, to: c, rate: rate}
	s.Tamper(link.tamper)
	s.wipe(c)
	lacking := func() (n int) {
		for _, seat := range s.Node(c).Status().Seats {
			if !seat.Full {
				n++
			}
		}
		return n
	}
	need, took := time.Duration(total/rate)*second, 5*second
	for link.pass(took); lacking() > 0 && took < 4*need; took += second {
		link.pass(second)
	}
	if lacking() > 0 || link.carried > total/4*5 {
		t.Errorf("the link needs %v for %d MiB of records; after %v it has carried %d MiB, and %d shards are lacking", need, total>>20, took, link.carried>>20, lacking())
	}
}
