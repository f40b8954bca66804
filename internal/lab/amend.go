package lab

import (
	"cmp"
	"context"
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/drafting"
	"quayside.example/ledgerwatch/internal/keyfile"
)

// Current returns the charter with every amendment that a reachable councillor
// knows. Directory.Charter stays as it was when the lab started.
func (u *Union) Current(ctx context.Context) *charter.Charter {
	u.observer.CatchUp(ctx)
	return u.observer.Charter()
}

// Amend has every firm that is not absent sign an amendment and the council certify it, and rewrites the charter's file.
// It returns once every reachable server has adopted it.
// Partitions and delays know nothing of the members that it adds.
func (u *Union) Amend(ctx context.Context, changes ...charter.Change) error {
	c := u.Current(ctx)
	a := &charter.Amendment{Number: c.Version() + 1, Changes: changes}
	for f := range charter.Firm(c.Firms()) {
		if c.FirmKey(f) == nil || u.isAbsent(c.FirmName(f)) {
			continue
		}
		key, err := keyfile.Read(u.KeyFile(c.FirmName(f)))
		if err == nil {
			err = drafting.SignAmendment(c, a, key)
		}
		if err != nil {
			return err
		}
	}
	if err := u.observer.Publish(ctx, a.Encode()); err != nil {
		return err
	}
	c = u.observer.Charter()
	if err := replaceFile(u.CharterFile(), c.File(), 0o644); err != nil {
		return err
	}
	return u.Await(ctx, func() error {
		for _, s := range u.Status(ctx).Servers {
			if s.Reachable && s.Charter < a.Number && c.Member(s.ID).Standing != charter.Evicted {
				return fmt.Errorf("%s has not adopted amendment %d", s.Name, a.Number)
			}
		}
		return nil
	})
}

// Enrol completes a change that adds a server or client or rotates any member's key, with a new key and, but for a client, a new
// address on loopback. It makes the change, and starts the server or councillor. It returns the name by which the lab knows the new member.
func (u *Union) Enrol(ctx context.Context, change charter.Change) (name string, err error) {
	c, role := u.Current(ctx), charter.Client
	if old := c.Named(change.Name); old != nil {
		role = old.Role
	} else if change.Kind == charter.AddServer {
		role = charter.Server
	}
	name = NextName(c, change.Name)
	if change.Key, err = u.newKey(name, role); err != nil {
		return "", err
	}
	if role == charter.Client {
		return name, u.Amend(ctx, change)
	}
	if change.Address, err = u.NewAddress(); err != nil {
		return "", err
	}
	if err := u.Amend(ctx, change); err != nil {
		return "", err
	}
	c = u.Current(ctx)
	return name, u.StartEnrolled(ctx, c, c.Named(change.Name))
}

// NewAddress returns an address on loopback for a server that is to be enrolled.
func (u *Union) NewAddress() (string, error) {
	port, err := u.ports.pick()
	return onLoopback(port), err
}

// StartEnrolled starts a server or councillor that an amendment has added. The charter's file must name it, and its key exist.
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
	peers, command := &u.servers, "serve"
	if m.Role == charter.Councillor {
		peers, command = &u.councillors, "council"
	}
	n := u.newNode(c, m, program, command)
	n.procs = cmp.Or(n.procs, u.servers[0].procs)
	if err := u.launch(n); err != nil {
		return err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	*peers = append(*peers, n)
	return u.publish()
}

// NextName returns the name by which the lab will know the next member to be enrolled.
func NextName(c *charter.Charter, name string) string {
	return labName(c, &charter.Member{ID: charter.ID(len(membersOf(c)) + 1), Name: name})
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
