package server

import "quayside.example/ledgerwatch/internal/loop"

// upgradeStore switches the disk's format once the firms can no longer go back to an earlier program.
func (n *Node) upgradeStore() {
	if !n.charter().AwaitsUpgrade() {
		n.store.Upgrade()
	}
}

// renewHints takes a step of the store's renewal, if it needs one.
func (n *Node) renewHints() {
	if r := n.store.BeginRenewal(); r != nil {
		n.setup.Go(loop.Disk, func() func() {
			r.Read()
			return func() {
				if shard, isOver := n.store.EndRenewal(r); isOver {
					n.setup.Logger.Debug("the hints of a copy are renewed", "shard", shard, "copies-left", n.store.Renewing())
				}
			}
		})
	}
}
