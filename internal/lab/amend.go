package lab

import (
	"context"
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/keyfile"
)

// Current returns the charter with every amendment and move that a reachable server
// knows. Directory.Charter stays as it was when the lab started.
func (u *Union) Current(ctx context.Context) *charter.Charter {
	u.observer.CatchUp(ctx)
	return u.observer.Charter()
}

// Amend has every firm sign an amendment, rewrites the charter's file, and returns once
// every reachable server has adopted it.
// Partitions and delays know nothing of the members that it adds.
func (u *Union) Amend(ctx context.Context, changes ...charter.Change) error {
	c := u.Current(ctx)
	a := &charter.Amendment{Number: c.Version() + 1, Changes: changes}
	for f := range charter.Firm(c.Firms()) {
		if c.FirmKey(f) == nil {
			continue
		}
		key, err := keyfile.Read(u.KeyFile(c.FirmName(f)))
		if err == nil {
			err = c.Sign(a, key)
		}
		if err != nil {
			return err
		}
	}
	c, err := c.Adopt(a)
	if err != nil {
		return err
	}
	if err := replaceFile(u.CharterFile(), c.File(), 0o644); err != nil {
		return err
	}
	if err := u.observer.Learn(c); err != nil {
		return err
	}
	return u.Await(ctx, func() error {
		for _, s := range u.Status(ctx).Servers {
			if s.Reachable && s.Charter != c.Hash() && c.Member(s.ID).Standing != charter.Evicted {
				return fmt.Errorf("%s has not adopted amendment %d", s.Name, a.Number)
			}
		}
		return nil
	})
}

// Enrol completes a change that adds a member or rotates a key, with a new key and
// for a server a new address on loopback, makes it, and starts the server. It returns
// the name by which the lab knows the new member.
func (u *Union) Enrol(ctx context.Context, change charter.Change) (name string, err error) {
	key := keyfile.Generate()
	change.Key = key.Public().String()
	if old := u.Current(ctx).Named(change.Name); change.Kind == charter.AddServer || old != nil && old.Server {
		if change.Address, err = u.NewAddress(); err != nil {
			return "", err
		}
	}
	if err := u.Amend(ctx, change); err != nil {
		return "", err
	}
	c := u.Current(ctx)
	m := c.Named(change.Name)
	name = labName(c, m)
	if err := keyfile.Write(u.KeyFile(name), key); err != nil || !m.Server {
		return name, err
	}
	return name, u.StartEnrolled(ctx, c, m)
}

// NewAddress returns an address on loopback for a server that is to be enrolled.
func (u *Union) NewAddress() (string, error) {
	port, err := u.ports.pick()
	return onLoopback(port), err
}

// StartEnrolled starts a server that an amendment has added. The charter's file must name it, and its key file exist.
func (u *Union) StartEnrolled(ctx context.Context, c *charter.Charter, m *charter.Member) error {
	program, err := u.Program(ctx, "ledgerwatch")
	if err != nil {
		return err
	}
	u.faults.Lock()
	defer u.faults.Unlock()
	if u.ctx.Err() != nil {
		return errClosed
	}
	n := u.newNode(c, m, program, "serve")
	n.procs = u.servers[0].procs
	if err := u.launch(n); err != nil {
		return err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.servers = append(u.servers, n)
	return u.publish()
}

// labName names a member's process and files. After a rotation two members have one
// name in the charter, so the later is called like s1.23, with its ID.
func labName(c *charter.Charter, m *charter.Member) string {
	for id := charter.ID(1); id < m.ID; id++ {
		if c.Member(id).Name == m.Name {
			return fmt.Sprint(m.Name, ".", m.ID)
		}
	}
	return m.Name
}
