package witness

import (
	"iter"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/docket"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/wire"
)

// A lane holds the tasks that one member has caused in one way. Lanes take turns, so a flood delays only its own.
type lane struct {
	member  charter.ID
	cause   cause
	signer  charter.ID // of a sighting, since an honest client brings what rogues have sent it
	isKept  bool       // a client keeps these until they are judged
	isAgain bool       // these are second looks, which must leave room for first ones
}

func (l lane) room() int {
	if l.isKept {
		return mostKept
	}
	return mostQueued
}

type cause uint8

const (
	contradiction cause = iota // by that member
	closing                    // by that member
	sighting                   // that it has brought
	challenge                  // that it has delivered
	dispute                    // that it has brought
	excerpt                    // that it has asked for
	doubts                     // that it has asked about
)

type task struct {
	id    wire.Hash // a lane holds no two tasks with one
	due   time.Duration
	do    func()
	bytes int // that it holds, if those may be many
}

// An account has all the work that one firm's members have caused in one way. It waits for no other account's tasks or jobs.
type account struct {
	firm  charter.Firm
	cause cause
	lanes []lane // in turn
	tasks map[lane][]task
	begun []func() (isDone bool) // each runs one slice
	jobs  int                    // that workers have
}

// next takes the task whose turn it is, of those that are due.
func (a *account) next(now time.Duration) (t task, ok bool) {
	for range a.lanes {
		l := a.lanes[0]
		a.lanes = append(a.lanes[1:], l)
		i := slices.IndexFunc(a.tasks[l], func(t task) bool { return t.due <= now })
		if i < 0 {
			continue
		}
		t = a.tasks[l][i]
		if a.tasks[l] = slices.Delete(a.tasks[l], i, i+1); len(a.tasks[l]) == 0 {
			delete(a.tasks, l)
			a.lanes = a.lanes[:len(a.lanes)-1]
		}
		return t, true
	}
	return t, false
}

func (a *account) isEmpty() bool { return len(a.lanes)+len(a.begun)+a.jobs == 0 }

// work is all that a witness has put off. The store belongs to the server's goroutine, so whatever reads it runs there,
// for a bounded share of the time, and accounts take turns slice by slice. Signatures and verdicts go to workers.
type work struct {
	host     docket.Host
	firmOf   func(charter.ID) charter.Firm
	share    loop.TimeShare
	accounts []*account // in turn
	isWaking bool

	// These are set while a slice runs.
	current *account
	began   time.Duration
	yield   func(struct{}) bool
}

func (k *work) add(l lane, t task) {
	firm := k.firmOf(l.member)
	i := slices.IndexFunc(k.accounts, func(a *account) bool { return a.firm == firm && a.cause == l.cause })
	if i < 0 {
		i, k.accounts = len(k.accounts), append(k.accounts, &account{firm: firm, cause: l.cause, tasks: map[lane][]task{}})
	}
	a := k.accounts[i]
	queued, bytes := a.tasks[l], 0
	for i := range queued {
		bytes += queued[i].bytes
	}
	if len(queued) >= l.room() || bytes >= laneBytes || slices.ContainsFunc(queued, func(o task) bool { return o.id == t.id }) {
		return
	}
	if a.tasks[l] = append(queued, t); len(queued) == 0 {
		a.lanes = append(a.lanes, l)
	}
}

// run works for about one slice. It has itself called again for what is left, so that the server's batches go on in between.
func (k *work) run() {
	now := k.host.Now()
	for done, idle := 0, 0; done < mostPerTick && idle < len(k.accounts) && k.share.Allows(now); {
		if k.host.Now()-now >= workSlice {
			k.wake()
			break
		}
		a := k.accounts[0]
		k.accounts = append(k.accounts[1:], a)
		idle++
		if ran := k.takeTurn(a, now); ran > 0 {
			done, idle = done+ran, 0
		}
	}
	k.accounts = slices.DeleteFunc(k.accounts, (*account).isEmpty)
}

// takeTurn gives an account one slice of time, and returns how many tasks ran in it. If a turn were one task,
// the many that take microseconds would wait behind the few that take a slice each.
func (k *work) takeTurn(a *account, now time.Duration) (ran int) {
	for began := k.host.Now(); ran < mostPerTurn; ran++ {
		if len(a.begun) == 0 && a.jobs < mostJobs {
			if t, ok := a.next(now); ok {
				k.begin(a, t.do)
			}
		}
		if len(a.begun) == 0 {
			break
		}
		if k.runSlice(a); k.host.Now()-began >= workSlice {
			return ran + 1
		}
	}
	return ran
}

func (k *work) wake() {
	if k.isWaking {
		return
	}
	k.isWaking = true
	k.host.Go(loop.Disk, func() func() { // which needs no worker, since rogues may keep all of those busy
		return func() {
			k.isWaking = false
			k.run()
		}
	})
}

// begin makes a coroutine of do, which so runs only while the server's goroutine waits for it.
func (k *work) begin(a *account, do func()) {
	var resume func() (struct{}, bool)
	a.begun = append(a.begun, func() bool {
		if resume == nil {
			resume, _ = iter.Pull(func(yield func(struct{}) bool) {
				k.yield = yield
				do()
			})
		}
		_, hasPaused := resume()
		return !hasPaused
	})
}

func (k *work) runSlice(a *account) {
	k.current, k.began = a, k.host.Now()
	if isDone := a.begun[0](); isDone {
		a.begun = slices.Delete(a.begun, 0, 1)
	}
	k.share.Charge(k.began, k.host.Now())
	k.current, k.yield = nil, nil
}

// pause ends the running task's slice, if its time is up. The store may have changed in any way when it returns.
func (k *work) pause() {
	if yield := k.yield; k.host.Now()-k.began >= workSlice {
		yield(struct{}{})
		k.yield = yield
	}
}

// charge counts a job against the running task's account. Call the function that it returns when the job has ended: the task then goes on with rest.
func (k *work) charge(rest func()) (ended func()) {
	a := k.current
	if a == nil {
		return rest
	}
	a.jobs++
	return func() {
		a.jobs--
		k.begin(a, rest)
		k.run()
	}
}
