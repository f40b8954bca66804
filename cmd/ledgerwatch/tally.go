package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
)

const (
	pollEvery = 250 * time.Millisecond
	// stragglers is how long a silent server is waited for.
	stragglers = 3 * time.Second
)

// A tally says which servers have the amendments that a command waits for.
type tally struct {
	Version     int      `json:"version"`
	Agree       []string `json:"agree"`
	Differ      []string `json:"differ"`
	Unreachable []string `json:"unreachable"`
}

func (t tally) String() string {
	text := fmt.Sprintf("%d of %d servers have amendment %d", len(t.Agree), len(t.Agree)+len(t.Differ)+len(t.Unreachable), t.Version)
	if t.Version == 0 {
		text = strings.Replace(text, "amendment 0", "the charter", 1)
	}
	if len(t.Differ) > 0 {
		text += "; not " + some(t.Differ)
	}
	if len(t.Unreachable) > 0 {
		text += "; no answer from " + some(t.Unreachable)
	}
	return text
}

func some(names []string) string {
	const most = 8
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}

// poll asks every member for its status, and does not wait long for a silent one.
func poll(ctx context.Context, cl *client.Client) client.Status {
	ctx, cancel := context.WithTimeout(ctx, stragglers)
	defer cancel()
	return cl.Poll(ctx)
}

func tallyOf(servers []client.ServerStatus, c *charter.Charter) tally {
	t := tally{c.Version(), []string{}, []string{}, []string{}}
	for _, s := range servers {
		switch standing := c.Member(s.ID).Standing; {
		case standing == charter.Evicted, standing == charter.Draining && !s.Reachable: // not waited for
		case !s.Reachable:
			t.Unreachable = append(t.Unreachable, s.Name)
		case s.Charter == c.Version():
			t.Agree = append(t.Agree, s.Name)
		default:
			t.Differ = append(t.Differ, s.Name)
		}
	}
	return t
}

// awaitServers polls the servers until some answer, and all of those have the client's amendments.
func (v *visit) awaitServers(ctx context.Context) (tally, error) {
	last := tally{Version: v.client.Charter().Version()}
	for ctx.Err() == nil {
		t := tallyOf(poll(ctx, v.client).Servers, v.client.Charter())
		if len(t.Agree) > 0 && len(t.Differ) == 0 {
			return t, nil
		}
		if len(t.Differ) > 0 {
			last = t
		}
		select {
		case <-ctx.Done():
		case <-time.After(pollEvery):
		}
	}
	switch {
	case v.cmd.Context().Err() != nil:
		return last, context.Cause(v.cmd.Context())
	case len(last.Differ) > 0:
		return last, fmt.Errorf("only %s: ask their firms whether those servers reach the council", last)
	}
	return last, errors.New("no server answered in time: check that they run, and that --key is that of a client which they already know")
}
