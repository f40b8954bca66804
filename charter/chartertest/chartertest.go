// Package chartertest makes charters for tests. Anyone can derive their keys.
package chartertest

import (
	"fmt"
	"sync"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/drafting"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

var made sync.Map // name to *keys.Private

// Key returns the key of the firm or member with that name.
func Key(name string) *keys.Private {
	key, ok := made.Load(name)
	if !ok {
		key = keys.FromSeed(wire.Sum([]byte("chartertest " + name)))
		made.Store(name, key)
	}
	return key.(*keys.Private)
}

// Draft returns an unsigned charter in which servers s1, s2, … and clients c1,
// c2, … are dealt in turn to firms f1, f2, …, whose councillors are council-f1, council-f2, ….
func Draft(firms, servers, clients, shards int) *charter.Draft {
	d := &charter.Draft{Name: "test", Shards: shards}
	for i := range firms {
		name := fmt.Sprint("f", i+1)
		d.Firms = append(d.Firms, charter.DraftFirm{Name: name, Key: Key(name).Public().String()})
		councillor := "council-" + name
		d.Councillors = append(d.Councillors, charter.DraftMember{Name: councillor, Firm: name, Key: Key(councillor).Public().String(), Address: fmt.Sprint("127.0.0.1:", 30001+i)})
	}
	member := func(prefix string, i int) charter.DraftMember {
		name := fmt.Sprint(prefix, i+1)
		return charter.DraftMember{Name: name, Firm: d.Firms[i%firms].Name, Key: Key(name).Public().String()}
	}
	for i := range servers {
		m := member("s", i)
		m.Address = fmt.Sprint("127.0.0.1:", 20001+i)
		d.Servers = append(d.Servers, m)
	}
	for i := range clients {
		d.Clients = append(d.Clients, member("c", i))
	}
	return d
}

// Sign has every firm sign d.
func Sign(d *charter.Draft) error {
	var firmKeys []*keys.Private
	for _, f := range d.Firms {
		firmKeys = append(firmKeys, Key(f.Name))
	}
	return drafting.Sign(d, firmKeys...)
}

// New returns the charter of [Draft], edited and then signed, and its members'
// keys indexed by ID. It panics if the charter is invalid.
func New(firms, servers, clients, shards int, edit ...func(*charter.Draft)) (*charter.Charter, []*keys.Private) {
	d := Draft(firms, servers, clients, shards)
	for _, e := range edit {
		e(d)
	}
	if err := Sign(d); err != nil {
		panic(err)
	}
	c, err := d.Charter()
	if err != nil {
		panic(err)
	}
	private := make([]*keys.Private, 1+len(d.Servers)+len(d.Clients)+len(d.Councillors))
	for id := 1; id < len(private); id++ {
		private[id] = Key(c.Member(charter.ID(id)).Name)
	}
	return c, private
}

// InSites returns an edit that deals each firm's servers, and the councillors, to site1, site2, … in turn.
func InSites(sites int) func(*charter.Draft) {
	return func(d *charter.Draft) {
		d.Rules = max(d.Rules, charter.FifthRules)
		drafting.DealSites(d, sites)
	}
}
