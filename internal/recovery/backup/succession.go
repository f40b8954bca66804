package backup

import (
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
)

// A Plan is a succession for the firms to sign, and what that means for each shard.
type Plan struct {
	// Predecessor is the charter with all the amendments that the manifests have.
	Predecessor *charter.Charter
	Amendment   *charter.Amendment
	// Needed has the shards that cannot begin without each copy.
	Needed map[*Manifest][]charter.Shard
	// Empty are the shards whose records no copy has, and Short the others that may lose writes.
	Empty, Short []charter.Shard
	// WholeUntil has each of those, with the time after which its writes may be lost, or zero.
	WholeUntil map[charter.Shard]time.Time
	// Revived are those in which writes may return that the firms have given up before.
	Revived []charter.Shard
	// InDoubt are the restores of those shards that the firms may know more of than the copies show.
	InDoubt []*charter.Recovery
	// Ahead is the copy for whose revisions the amendment sets a later start of time, or nil.
	Ahead *Manifest
}

// Propose works out the succession that makes some changes, and begins at a time. For served, see [Bases].
func Propose(c *charter.Charter, changes []charter.Change, manifests []*Manifest, at string, served ...Restore) (*Plan, error) {
	c, bases, err := Bases(c, manifests, served...)
	if err != nil {
		return nil, err
	}
	succession := &charter.Succession{Predecessor: c.Union().String(), Time: at}
	p := &Plan{Predecessor: c, Amendment: &charter.Amendment{Number: c.Version() + 1, Changes: changes, Succession: succession}, Needed: map[*Manifest][]charter.Shard{}}
	p.WholeUntil = map[charter.Shard]time.Time{}
	for i, base := range bases {
		s := charter.Shard(i)
		succession.Bases, succession.Origins = append(succession.Bases, base.Base()), append(succession.Origins, base.Origin.String())
		for _, m := range base.From {
			p.Needed[m] = slices.Compact(append(p.Needed[m], s))
		}
		if ranking.MayRevive(c, s, base.Rank, base.Origin.Epoch) {
			p.Revived = append(p.Revived, s)
			p.InDoubt = append(p.InDoubt, base.InDoubt...)
		}
		if len(base.From) == 0 {
			p.Empty = append(p.Empty, s)
		} else if !base.IsWhole {
			p.Short, p.WholeUntil[s] = append(p.Short, s), base.WholeUntil
		}
	}
	successor, err := c.Preview(p.Amendment)
	if err != nil {
		return nil, err
	}
	if err := p.startAbove(manifests, successor); err != nil {
		return nil, err
	}
	for _, m := range manifests {
		if p.Needed[m] != nil && !m.hasServerIn(successor) {
			return nil, fmt.Errorf("the successor needs the copy of %.64q, and would not listen to that server, which is evicted: "+
				"add a server of its firm to start on that copy, or else leave the copy out", m.Server)
		}
	}
	return p, nil
}

// hasServerIn reports whether a server that is not evicted could run on the copy, as any of its firm can once the owner is retired. So it does if the manifest does not say whose that is.
func (m *Manifest) hasServerIn(c *charter.Charter) bool {
	owner := m.Owner
	if named := c.ServerCalled(m.Server); owner == 0 && named != nil {
		owner = named.ID
	}
	return owner == 0 || slices.ContainsFunc(c.Servers(), func(id charter.ID) bool {
		return c.Is(owner, charter.Server) && c.Member(id).Firm == c.Member(owner).Firm && c.Member(id).Standing != charter.Evicted
	})
}
