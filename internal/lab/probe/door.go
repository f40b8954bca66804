package probe

import (
	"context"
	"slices"
	"sync"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
)

// A Door calls the probe's servers, as a gateway calls a union's. It takes gets and puts.
type Door struct {
	Network
	links map[charter.ID]*link
}

// Dial connects to every server, until ctx ends.
func (n Network) Dial(ctx context.Context) (*Door, error) {
	d, linkTo := &Door{n, map[charter.ID]*link{}}, n.dialer(ctx)
	for _, id := range n.Charter.Servers() {
		l, err := linkTo(id)
		if err != nil {
			return nil, err
		}
		d.links[id] = l
	}
	return d, nil
}

// Start is as that of [client.Client].
func (d *Door) Start(op client.Op, timeout time.Duration, done func(*client.Result, error)) {
	var once sync.Once
	timer := time.AfterFunc(timeout, func() { once.Do(func() { done(nil, context.DeadlineExceeded) }) })
	finish := func(m message) {
		timer.Stop()
		once.Do(func() {
			done(&client.Result{Found: m.Revision != 0, Revision: m.Revision, Value: m.Value, Index: m.Index, Conflict: m.Conflict}, nil)
		})
	}
	home, request := d.home(op.Key), message{Kind: get, Key: slices.Clone(op.Key)}
	if op.Kind != client.Get {
		request.Kind, request.Value, request.If, request.Revision = put, slices.Clone(op.Value), op.If, op.Expect
		d.links[home[0]].ask(request, finish)
		return
	}
	var leaders message
	answered := afterAll(func() { finish(leaders) })
	for seat, id := range home {
		d.links[id].ask(request, func(m message) {
			if seat == 0 {
				leaders = m
			}
			answered()
		})
	}
}
