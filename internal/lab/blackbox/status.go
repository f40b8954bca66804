package main

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

// A view is one gateway's /v1/status.
type view struct {
	Firm     string
	Shards   int
	Serving  int
	AtHome   int `json:"at_home"`
	Stopped  []stoppage
	StandIns []duty `json:"stand_ins"`
	Filling  []duty
	Council  struct {
		Voting      int
		Councillors []struct{ Name string }
	}
	Needed   string `json:"needed_amendment"`
	Warnings []string
	Servers  []serverView
	Lag      float64          `json:"audit_lag_s"`
	Sent     map[string]int64 `json:"sent_bytes"`
}

type stoppage struct {
	Cause, Reason string
	Shards        []int
}

type duty struct {
	Server string
	Shards []int
}

type serverView struct {
	Name, Firm, State, Standing string
	Reachable, Starting         bool
	Seats, Leads, Filling       int
	Served                      int64
	Rate                        float64          `json:"ops_s"`
	LogBytes                    int64            `json:"log_bytes"`
	Sent                        map[string]int64 `json:"sent_bytes"`
}

// server returns the zero value for a server that has retired.
func (v view) server(name string) serverView {
	for _, s := range v.Servers {
		if s.Name == name {
			return s
		}
	}
	return serverView{}
}

func (v view) logBytes() (bytes int64) {
	for _, s := range v.Servers {
		bytes += s.LogBytes
	}
	return bytes
}

// stoppedBy returns the shards that are said to have stopped for a cause.
func (v view) stoppedBy(cause string) (shards []int) {
	for _, s := range v.Stopped {
		if s.Cause == cause {
			shards = append(shards, s.Shards...)
		}
	}
	slices.Sort(shards)
	return shards
}

// A lineUp is one item of /v1/shards.
type lineUp struct {
	Shard, Epoch, Era int
	Members           []string // the leader first
	StandIns          []string `json:"stand_ins"`
	Serving           bool
	AtHome            bool `json:"at_home"`
}

func (t *trial) lineUps() (all []lineUp) {
	t.ask("/v1/shards", &all)
	return all
}

// views returns the status of every gateway, or nil if one does not answer.
func (t *trial) views() []view {
	views, errs := make([]view, len(t.gateways)), make([]error, len(t.gateways))
	var wg sync.WaitGroup
	for i, g := range t.gateways {
		wg.Go(func() { errs[i] = g.fetchJSON(t.ctx, "/v1/status", &views[i]) })
	}
	if wg.Wait(); slices.ContainsFunc(errs, func(err error) bool { return err != nil }) {
		return nil
	}
	t.checkExposed(views...)
	return views
}

// ask puts a question to the last firm's gateway, which no scenario harms for long.
func (t *trial) ask(path string, into any) {
	var err error
	t.within(time.Minute, func() bool {
		err = t.lastGateway().fetchJSON(t.ctx, path, into)
		return err == nil
	})
	must(err)
}

func (t *trial) view() (v view) {
	t.ask("/v1/status", &v)
	if v.Needed != "" && len(t.lostDisk)+len(t.rogues()) < 2 {
		t.rule(statusTrue, false, "no two disks were lost, and status asks for %q: %v", v.Needed, v.Stopped)
	}
	t.checkExposed(v)
	return v
}

func leads(v view) map[string]int {
	m := map[string]int{}
	for _, s := range v.Servers {
		m[s.Name] = s.Leads
	}
	return m
}

// distrust says which honest server some gateway does not trust.
func (t *trial) distrust(views []view) string {
	for _, v := range views {
		for _, s := range v.Servers {
			if t.honest(s.Name) && !t.evicted[s.Name] && s.State != "trusted" {
				return fmt.Sprintf("%s is %s at the gateway of %s", s.Name, s.State, v.Firm)
			}
		}
	}
	return ""
}

// unwell says why not every shard has three full members.
func (t *trial) unwell(v view) string {
	seats := 0
	for _, s := range v.Servers {
		if s.State == "exposed" || s.Standing == "evicted" {
			continue
		}
		if seats += s.Seats; t.honest(s.Name) && (!s.Reachable || s.Starting || s.Filling > 0) {
			return fmt.Sprintf("%s: reachable %v, starting %v, filling %d shards; %v", s.Name, s.Reachable, s.Starting, s.Filling, v.Stopped)
		}
	}
	if seats != 3*t.shards || v.Serving < t.shards || len(v.StandIns) > 0 && !t.stillAtWork {
		return fmt.Sprintf("%d seats are held, %d shards serve; stand-ins %v; stopped %v", seats, v.Serving, v.StandIns, v.Stopped)
	}
	if v.Council.Voting < len(v.Council.Councillors) {
		return fmt.Sprintf("%d councillors of %d vote", v.Council.Voting, len(v.Council.Councillors))
	}
	return ""
}

// sharedBy returns the shards in which at least so many of some servers sit.
func (t *trial) sharedBy(least int, servers ...string) (shards []int) {
	for _, l := range t.lineUps() {
		if len(slices.DeleteFunc(l.Members, func(s string) bool { return !slices.Contains(servers, s) })) >= least {
			shards = append(shards, l.Shard)
		}
	}
	return shards
}
