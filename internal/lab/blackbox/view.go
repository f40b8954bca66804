package main

import (
	"encoding/json"
	"fmt"
	"slices"
)

// A view is a gateway's status. It is empty if the gateway does not answer.
type view struct {
	Union           string
	Shards, Serving int
	Version         int `json:"charter_version"`
	Ailing          struct{ Lost, Down, Waiting, Short, Moving int }
	Troubles        []struct {
		Condition, Server string
		Shards            []int
	}
	Lag            float64 `json:"audit_lag_s"`
	Unconfirmed    int     `json:"unconfirmed_receipts"`
	GivenUp        int     `json:"receipts_given_up"`
	GivenUpEarlier int     `json:"earlier_receipts_given_up"`
	Servers        []serverView
}

type serverView struct {
	Name, Firm, State                 string
	Reachable                         bool
	Leads, Seats, Waiting, Recovering int
	Log                               int     `json:"log_bytes"`
	CPU                               float64 `json:"cpu_s"`
}

func (u *union) view(door int) (v view) {
	_ = json.Unmarshal(u.doors[door].get("/v1/status"), &v) // empty if there is none
	return v
}

func (v view) server(name string) (s serverView) {
	if i := slices.IndexFunc(v.Servers, func(s serverView) bool { return s.Name == name }); i >= 0 {
		s = v.Servers[i]
	}
	return s
}

func (v view) logBytes() (sum int) {
	for _, s := range v.Servers {
		sum += s.Log
	}
	return sum
}

// whole reports whether every shard serves with three replicas that have caught up.
func (u *union) whole() bool {
	v := u.view(1)
	return v.Shards > 0 && v.Serving == v.Shards && v.Ailing == view{}.Ailing && !slices.ContainsFunc(v.Servers, func(s serverView) bool {
		return !u.gone[s.Name] && (!s.Reachable || s.Waiting+s.Recovering > 0)
	})
}

// mistrusted lists the honest servers that some gateway does not trust.
func (u *union) mistrusted() (list []string) {
	for i, d := range u.doors {
		v := u.view(i)
		if len(v.Servers) == 0 {
			list = append(list, d.client+" has no status")
		}
		for _, s := range v.Servers {
			if s.State != "trusted" && !slices.Contains(u.rogues, s.Name) {
				list = append(list, fmt.Sprint(d.client, ":", s.Name, "=", s.State))
			}
		}
	}
	return list
}

func (u *union) allTrusted() bool { return len(u.mistrusted()) == 0 }

// holdThat counts the gateways at which a server is in one of some states.
func (u *union) holdThat(server string, states ...string) (n int) {
	for i := range u.doors {
		if slices.Contains(states, u.view(i).server(server).State) {
			n++
		}
	}
	return n
}

// exposed reports whether every gateway holds a proof against a server.
func (u *union) exposed(server string) bool { return u.holdThat(server, "exposed") == len(u.doors) }

// awaited names the servers for whose join grants some shard waits.
func (v view) awaited() (servers []string) {
	for _, t := range v.Troubles {
		if t.Condition == "waiting" {
			servers = append(servers, t.Server)
		}
	}
	return servers
}

func (u *union) unseated(server string) bool {
	v := u.view(1)
	return v.Shards > 0 && v.server(server).Seats == 0 && u.whole()
}
