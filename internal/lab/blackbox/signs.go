package main

import (
	"fmt"
	"slices"
)

// A sign is something that a gateway shows to be amiss with a server.
type sign struct {
	door         int
	server, what string
}

// freshSigns notes a gateway's view, and returns what it shows that its last one did not.
// So no trouble that an earlier act left can pass for the faults of a later one.
func (u *union) freshSigns(door int, v view) (fresh []sign) {
	if v.Shards == 0 {
		return nil
	}
	last := u.lastViews[door]
	u.lastViews[door] = v
	for _, s := range v.Servers {
		if before := last.server(s.Name); s.State != "trusted" && s.State != before.State {
			fresh = append(fresh, sign{door, s.Name, s.State})
		} else if s.Reachable && s.CPU < before.CPU {
			fresh = append(fresh, sign{door, s.Name, "restarted"})
		} else if !s.Reachable && before.Reachable {
			fresh = append(fresh, sign{door, s.Name, "unreachable"})
		}
	}
	return fresh
}

// strikes reports whether a step of the act is aimed at a server, or at its host.
func (a act) strikes(server string) bool {
	return slices.ContainsFunc(a.Steps, func(s step) bool {
		for _, host := range s.Hosts {
			for n := range serversPerHost {
				if serverOn(host, n) == server && (s.Server == "" || s.Server == server) {
					return true
				}
			}
		}
		return false
	})
}

func (s sign) String() string { return fmt.Sprintf("c%d:%s=%s", s.door+1, s.server, s.what) }
