package rehearse

import (
	"slices"
	"sync"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/history"
)

// A front stands before the gateways, as a load balancer would. It sends calls past one that is taken out of service.
type front struct {
	mu    sync.Mutex
	doors []*frontDoor
}

type frontDoor struct {
	front    *front
	door     lab.Door
	out      bool
	underWay sync.WaitGroup
}

func (f *front) before(door lab.Door) history.Door {
	d := &frontDoor{front: f, door: door}
	f.doors = append(f.doors, d)
	return d
}

func (d *frontDoor) Start(op client.Op, timeout time.Duration, done func(*client.Result, error)) {
	d.front.mu.Lock()
	defer d.front.mu.Unlock()
	through := d
	for i := 0; through.out; i++ {
		through = d.front.doors[i]
	}
	through.underWay.Add(1)
	through.door.Start(op, timeout, func(r *client.Result, err error) {
		defer through.underWay.Done()
		done(r, err)
	})
}

// takeOut returns once a firm's gateway has no call under way. It gets no more.
func (f *front) takeOut(firm string) {
	d := f.doors[slices.IndexFunc(f.doors, func(d *frontDoor) bool { return d.door.Firm == firm })]
	f.mu.Lock()
	d.out = true
	f.mu.Unlock()
	d.underWay.Wait()
}
