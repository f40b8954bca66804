package charter

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
)

// An amending is the next version while an amendment's changes are made to it.
type amending struct {
	*Charter
	taken    claims
	heirs    map[ID]ID // of the servers whose keys were rotated
	added    []ID
	waived   map[Shard][Seats]ID
	counted  map[Shard][]ID // see [Charter.CountsOn]
	restores bool
}

// apply returns the version that an amendment's changes make. It checks no signature.
func (c *Charter) apply(a *Amendment) (*Charter, error) {
	next := *c
	next.past, next.hash, next.signed = append(slices.Clip(c.past), c), c.hashOf(a), a.Encode()
	if len(a.Changes) == 0 || len(a.Changes) > MaxServers || len(next.signed) > MaxAmendment {
		return nil, fmt.Errorf("give it from 1 to %d changes, of at most %d bytes in all", MaxServers, MaxAmendment)
	}
	next.members, next.servers, next.clients = slices.Clone(c.members), c.Servers(), c.Clients()
	next.firms, next.replaced = slices.Clone(c.firms), map[Shard]uint64{}
	next.named, next.withKey = maps.Clone(c.named), maps.Clone(c.withKey)

	r := &amending{Charter: &next, taken: claims{}, heirs: map[ID]ID{}, waived: map[Shard][Seats]ID{}, counted: map[Shard][]ID{}}
	for _, f := range c.firms {
		r.taken[[2]string{"name", f.name}], r.taken[[2]string{"key", f.key.String()}] = f.name, f.name
	}
	for _, m := range c.members {
		r.taken[[2]string{"name", m.Name}], r.taken[[2]string{"key", m.Key.String()}] = m.Name, m.Name
	}
	for i, ch := range a.Changes {
		if err := r.make(ch); err != nil {
			return nil, fmt.Errorf("change %d (%q): %w", i+1, ch.Kind, err)
		}
	}
	if r.restores {
		next.restoredAt = next.Version()
	}
	for s := 0; r.restores && s < r.shards; s++ {
		r.waived[Shard(s)] = cmp.Or(r.waived[Shard(s)], c.Home(Shard(s)))
	}
	if err := r.check(); err != nil {
		return nil, err
	}
	if len(r.waived) > 0 || !slices.Equal(c.Active(), next.Active()) {
		next.layout = r.place()
	}
	if len(r.waived) > 0 {
		r.recordWaivers()
	}
	return &next, nil
}

// make makes one change, and refuses any field that its kind does not take.
func (r *amending) make(ch Change) (err error) {
	takes := Change{Kind: ch.Kind, Name: ch.Name, Key: ch.Key}
	switch ch.Kind {
	case AddServer:
		takes.Firm, takes.Address = ch.Firm, ch.Address
		err = r.add(ch, true)
		r.added = append(r.added, r.named[ch.Name])
	case AddClient:
		takes.Firm, err = ch.Firm, r.add(ch, false)
	case DrainServer:
		err = r.retire(ch, Draining)
	case EvictServer:
		err = r.retire(ch, Evicted)
	case RevokeClient:
		err = r.retire(ch, Revoked)
	case RotateKey:
		takes.Address, err = ch.Address, r.rotate(ch)
	case SetAccess:
		takes, err = Change{Kind: ch.Kind, Rules: ch.Rules}, r.setAccess(ch.Rules)
	case AddFirm:
		err = r.addFirm(ch)
	case RemoveFirm:
		takes.Key, err = "", r.removeFirm(ch)
	case RotateFirmKey:
		err = r.rotateFirmKey(ch)
	case SetTerm:
		takes, err = Change{Kind: ch.Kind, Name: ch.Name, Term: ch.Term}, r.setTerm(ch.Name, ch.Term)
	case Restore:
		takes, err = Change{Kind: ch.Kind, Term: ch.Term}, r.restore(ch.Term)
	case WaiveGrant:
		takes, err = Change{Kind: ch.Kind, Name: ch.Name, Term: ch.Term, Shard: ch.Shard, Seats: ch.Seats}, r.waive(ch)
	default:
		return errors.New("there is no such change: see `ledgerwatch charter amend --help`, or use a newer version of this program")
	}
	if err == nil && !bytes.Equal(ch.append(nil), takes.append(nil)) {
		return errors.New("it has a field that such a change does not take: remove it")
	}
	return err
}

func (r *amending) add(ch Change, server bool) error {
	firm, err := r.presentFirm(ch.Firm)
	if err != nil {
		return err
	}
	key, err := r.taken.identity(ch.Name, ch.Key)
	if err == nil && server {
		err = claims{}.address(ch.Name, ch.Address) // whether it is free is known only at the end
	}
	if err != nil {
		return err
	}
	id := ID(len(r.members) + 1)
	r.members = append(r.members, Member{ID: id, Name: ch.Name, Firm: firm, Server: server, Key: key, Address: ch.Address})
	r.named[ch.Name], r.withKey[key.Bytes()] = id, id
	if server {
		r.servers = append(r.servers, id)
	} else {
		r.clients = append(r.clients, id)
	}
	return nil
}

// subject returns the server or client that a change is about.
func (r *amending) subject(ch Change, server bool) (*Member, error) {
	m := r.Named(ch.Name)
	if key := [32]byte{}; unhex(key[:], ch.Key) {
		m = r.WithKey(key)
	} else if ch.Key != "" {
		m = nil
	}
	if m == nil || m.Name != ch.Name || m.Server != server {
		return nil, fmt.Errorf("%q is not such a member: see `ledgerwatch charter show`", ch.Name)
	}
	return m, nil
}

func (r *amending) retire(ch Change, to Standing) error {
	m, err := r.subject(ch, to != Revoked)
	if err != nil {
		return err
	}
	if m.Standing >= to {
		return fmt.Errorf("%s is already %s: leave the change out", m.Name, m.Standing)
	}
	m.Standing = to
	return nil
}

// rotate enrols the new key as a new member, since an ID keeps its key for ever.
func (r *amending) rotate(ch Change) error {
	old := r.Named(ch.Name)
	switch {
	case old == nil || old.Standing != Active:
		return fmt.Errorf("%q is not an active member: add it under a new name", ch.Name)
	case old.Server:
		old.Standing, r.heirs[old.ID] = Draining, ID(len(r.members)+1)
	case ch.Address != "":
		return errors.New("a client does not listen: remove its address")
	default:
		old.Standing = Revoked
	}
	delete(r.taken, [2]string{"name", ch.Name})
	return r.add(Change{Name: ch.Name, Firm: r.FirmName(old.Firm), Key: ch.Key, Address: cmp.Or(ch.Address, old.Address)}, old.Server)
}

func (r *amending) setTerm(name, value string) error {
	if name == "rules" {
		rules, err := strconv.ParseUint(value, 10, 16)
		if err != nil || int(rules) <= r.rules {
			return fmt.Errorf("the union goes by version %d of the rules, and cannot go back: give a higher number", r.rules)
		}
		r.rules = int(rules)
		return nil
	}
	l := &r.limits
	limit := map[string]*time.Duration{"retention": &l.Retention, "grace": &l.Grace, "patience": &l.Patience, "absence": &l.Absence, "history": &l.History}[name]
	if limit == nil {
		return fmt.Errorf("%q is not a term that can be amended: choose from %s; for more shards, export the records and import them into a new union", name, strings.Join(Terms, ", "))
	}
	var d Duration
	if err := d.UnmarshalText([]byte(value)); err != nil {
		return err
	}
	if *limit = time.Duration(d); d <= 0 {
		return fmt.Errorf("%s must be some time: give a positive one", name)
	}
	return nil
}

func (r *amending) restore(term string) (err error) {
	r.restores = true
	if r.restoredTo, err = time.Parse(time.RFC3339, term); err != nil {
		return fmt.Errorf("%q is not a time like 2027-01-31T09:00:00Z", term)
	}
	return nil
}

// check judges the union that all the changes together leave.
func (r *amending) check() error {
	if len(r.servers) > MaxServers || len(r.clients) > MaxClients {
		return fmt.Errorf("a union can enrol %d servers and %d clients in its life: found another", MaxServers, MaxClients)
	}
	if err := r.limits.check(); err != nil {
		return err
	}
	staffed := map[Firm]bool{}
	for _, id := range r.Active() {
		m := r.Member(id)
		staffed[m.Firm] = true
		if err := r.taken.address(m.Name, m.Address); err != nil {
			return fmt.Errorf("server %q: %w", m.Name, err)
		}
	}
	if len(staffed) < MinFirms {
		return fmt.Errorf("it leaves %d firms with an active server: add servers, so that there are at least %d", len(staffed), MinFirms)
	}
	for _, s := range slices.Sorted(maps.Keys(r.waived)) {
		for _, id := range r.waived[s] {
			if m := r.Member(id); m.Standing == Evicted {
				return fmt.Errorf("it seats %s, which is evicted, in shard %d: choose another server", m.Name, s)
			}
		}
	}
	return nil
}

// Active returns the active servers, in order.
func (c *Charter) Active() []ID {
	return slices.DeleteFunc(slices.Clone(c.servers), func(id ID) bool { return c.Member(id).Standing != Active })
}
