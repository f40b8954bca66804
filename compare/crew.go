package main

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"quayside.example/ledgerwatch/client"
)

const (
	// Up to maxIdle workers wait for more, because growing a new stack for every call would cost a good part of
	// the client's time. The last to have worked goes first, while its stack is still in the cache.
	maxIdle = 512
	// Calls beyond maxWorkers wait in line, which counts as waiting like any other. Tens of
	// thousands of goroutines would slow this client so much that it never caught up.
	maxWorkers = 2048
)

// A crew is the goroutines that make one door's calls.
type crew struct {
	mu      sync.Mutex
	workers int
	idle    []chan func()
	line    []func()
}

// start has a worker do an operation.
func (c *crew) start(do func(context.Context, client.Op) (*client.Result, error), op client.Op, timeout time.Duration, done func(*client.Result, error)) {
	deadline := time.Now().Add(timeout)
	call := func() {
		ctx, cancel := context.WithDeadline(context.Background(), deadline)
		defer cancel()
		r, err := do(ctx, op)
		if err != nil && strings.Contains(err.Error(), client.ErrOverloaded.Error()) {
			err = client.ErrOverloaded
		} else if err != nil {
			err = fmt.Errorf("%w: %w", client.ErrUnknown, err)
		}
		done(r, err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch last := len(c.idle) - 1; {
	case last >= 0:
		c.idle[last] <- call
		c.idle = c.idle[:last]
	case c.workers < maxWorkers:
		c.workers++
		go c.worker(call)
	default:
		c.line = append(c.line, call)
	}
}

func (c *crew) worker(call func()) {
	for next := make(chan func(), 1); call != nil; call = <-next {
		call()
		c.mu.Lock()
		if len(c.line) > 0 {
			next <- c.line[0]
			c.line[0], c.line = nil, c.line[1:]
		} else if len(c.idle) < maxIdle {
			c.idle = append(c.idle, next)
		} else {
			c.workers--
			close(next)
		}
		c.mu.Unlock()
	}
}
