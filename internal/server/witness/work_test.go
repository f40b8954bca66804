package witness

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/docket"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/wire"
)

type clock struct {
	docket.Host
	now  time.Duration
	jobs []func() func()
}

func (c *clock) Now() time.Duration { return c.now }

func (c *clock) Go(_ loop.Payer, job func() func()) { c.jobs = append(c.jobs, job) }

// newWork returns work for members that are each a firm.
func newWork(c *clock) *work {
	return &work{host: c, firmOf: func(id charter.ID) charter.Firm { return charter.Firm(id) }}
}

func TestAPauseDuringOneTaskDoesNotDelayTheNext(t *testing.T) {
	c, isDone := new(clock), false
	k := newWork(c)
	k.add(lane{cause: excerpt}, task{do: func() { c.now += time.Minute }})
	k.add(lane{cause: challenge}, task{do: func() { isDone = true }})
	k.run()
	if k.run(); !isDone {
		t.Error("the challenge still waits")
	}
}

func TestShortTasksHoldUpTheServerForOneSliceAndNeedNoTick(t *testing.T) {
	const tasks, eachTakes = 100, workSlice / 10
	c, done := new(clock), 0
	k := newWork(c)
	k.share = loop.TimeShare{Parts: workShare, Burst: workBurst}
	for i := range tasks {
		k.add(lane{cause: doubts}, task{id: wire.Hash{byte(i)}, do: func() { c.now, done = c.now+eachTakes, done+1 }})
	}
	c.Go(loop.Own, func() func() { return k.run })
	for ; len(c.jobs) > 0; c.jobs = c.jobs[1:] {
		began := c.now
		if c.jobs[0]()(); c.now-began > workSlice {
			t.Fatalf("the server has waited for %v", c.now-began)
		}
	}
	if done != tasks {
		t.Errorf("%d tasks of %d are done", done, tasks)
	}
}

// A2071.
func TestJobsThatNeverEndHoldUpOnlyTheirOwnAccount(t *testing.T) {
	const rogue, other = 1, 2
	k, begun := newWork(new(clock)), 0
	var ended func()
	for i := range 3 * mostJobs {
		k.add(lane{member: rogue, cause: excerpt}, task{id: wire.Hash{byte(i)}, do: func() { begun, ended = begun+1, k.charge(func() {}) }})
	}
	k.run()
	for _, l := range []lane{{member: rogue, cause: contradiction}, {member: rogue, cause: challenge}, {member: other, cause: excerpt}} {
		isDone := false
		k.add(l, task{do: func() { isDone = true }})
		if k.run(); !isDone {
			t.Errorf("%+v still waits", l)
		}
	}
	if ended(); begun != mostJobs+1 {
		t.Errorf("%d jobs have begun, of which one has ended", begun)
	}
}

// H2074.
func TestALongTaskLeavesTimeForTheServerAndForOtherFirms(t *testing.T) {
	const entries, eachTakes = 1000, 2 * time.Millisecond
	c, replayed := new(clock), [2]int{}
	k := newWork(c)
	k.share = loop.TimeShare{Parts: workShare, Burst: workBurst}
	replay := func(firm, n int) task {
		return task{do: func() {
			for range n {
				k.pause()
				c.now, replayed[firm] = c.now+eachTakes, replayed[firm]+1
			}
		}}
	}
	k.add(lane{member: 0, cause: dispute}, replay(0, entries))
	for signer := range charter.ID(entries) { // many lanes get a firm no more turns
		k.add(lane{member: 1, cause: sighting, signer: signer}, replay(1, 3))
	}
	for ; len(k.accounts) > 0; c.now += 50 * time.Millisecond {
		began := c.now
		if k.run(); c.now-began > 2*workBurst {
			t.Fatalf("the server has waited for %v", c.now-began)
		}
		if gap := replayed[0] - replayed[1]; replayed[0] < entries && max(gap, -gap) > 10 {
			t.Fatalf("the firms have had %v entries replayed", replayed)
		}
	}
	if worked := 4 * entries * eachTakes; replayed != [2]int{entries, 3 * entries} || c.now < (workShare-1)*worked {
		t.Errorf("%v entries were replayed in %v", replayed, c.now)
	}
}

func TestQuickTasksDoNotEachWaitForASlowOne(t *testing.T) {
	const tasks = 4 * mostPerTurn
	c, slow, quick := new(clock), 0, 0
	k := newWork(c)
	for i := range tasks {
		k.add(lane{cause: sighting}, task{id: wire.Hash{byte(i)}, do: func() { c.now, slow = c.now+workSlice, slow+1 }})
		k.add(lane{cause: doubts}, task{id: wire.Hash{byte(i)}, do: func() { c.now, quick = c.now+workSlice/100, quick+1 }})
	}
	for range 2 * tasks {
		if k.run(); quick == tasks {
			break
		}
	}
	if quick != tasks || slow > 5 {
		t.Errorf("%d quick tasks are done, after %d slow ones", quick, slow)
	}
}
