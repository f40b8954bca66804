package lab

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"quayside.example/ledgerwatch/charter"
)

// routesSettle is how long members get to notice new routes. They send by none
// older than 100 ms, and a change of route ends the connections that took the old one.
const routesSettle = 350 * time.Millisecond

// serversPerHole keeps the dials to one address fewer than a kernel has ports for.
const serversPerHole = 8

// A network decides where each member dials each server and councillor: that one itself, a
// relay that delays, or a black hole.
type network struct {
	dir     *Directory
	holes   []string
	relays  map[charter.ID]string // empty if there is no delay
	writing sync.Mutex
}

// A cut is a [Cut] with its names looked up.
type cut struct {
	inside map[charter.ID]bool
	oneWay bool // what the rest send still gets in
}

func newNetwork(ctx context.Context, dir *Directory, rtt time.Duration) (n *network, err error) {
	n = &network{dir: dir, relays: map[charter.ID]string{}}
	for range len(dir.listeners())/serversPerHole + 1 {
		hole, err := blackHole(ctx)
		if err != nil {
			return nil, err
		}
		n.holes = append(n.holes, hole)
	}
	if rtt > 0 {
		join, err := newDelay(ctx, rtt/2)
		if err != nil {
			return nil, err
		}
		for _, id := range dir.listeners() {
			if n.relays[id], err = relay(ctx, dir.Charter.Member(id).Address, join); err != nil {
				return nil, err
			}
		}
	}
	return n, n.apply()
}

func (n *network) hole(server charter.ID) string { return n.holes[int(server)%len(n.holes)] }

// newCut puts the named members inside, and every member of the named firms.
func newCut(dir *Directory, names []string, oneWay bool) (cut, error) {
	c := cut{inside: map[charter.ID]bool{}, oneWay: oneWay}
	for _, name := range names {
		known := false
		for _, m := range membersOf(dir.Charter) {
			if m.Name == name || dir.Charter.FirmName(m.Firm) == name {
				c.inside[m.ID], known = true, true
			}
		}
		if !known {
			return cut{}, fmt.Errorf("the union has nobody named %q: name servers (s1), councillors (council-f1), firms (f1) or clients (c1)", name)
		}
	}
	return c, nil
}

// severs reports whether from cannot dial to. Servers and councillors send only while
// they have a connection that they dialled, so each direction can be cut alone. A client
// has one connection for both, which is useless if either is cut.
func (c cut) severs(from, to *charter.Member) bool {
	if c.inside[from.ID] == c.inside[to.ID] {
		return false
	}
	return !c.oneWay || c.inside[from.ID] || from.Role == charter.Client
}

// apply rewrites every member's routes.
func (n *network) apply(cuts ...cut) error {
	n.writing.Lock()
	defer n.writing.Unlock()
	for _, from := range membersOf(n.dir.Charter) {
		if from.Name == Observer {
			continue
		}
		routes := map[string]string{}
		for _, id := range n.dir.listeners() {
			to := n.dir.Charter.Member(id)
			if slices.ContainsFunc(cuts, func(c cut) bool { return c.severs(from, to) }) {
				routes[to.Name] = n.hole(id)
			} else if from.Firm != to.Firm && n.relays[id] != "" {
				routes[to.Name] = n.relays[id]
			}
		}
		file, _ := json.Marshal(routes) // strings always encode
		if err := replaceFile(n.dir.RoutesFile(from.Name), file, 0o644); err != nil {
			return err
		}
	}
	return nil
}
