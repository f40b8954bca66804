package backup

import (
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/recovery/archive"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/storage/disk"
)

// FromArchives makes the directory that [Take] would have made of a server, from any servers' archives. It has the shards that are named,
// or else those of the server's home and of its own archive. Any that the archives cannot give is among the manifest's Unreceipted.
func FromArchives(a *archive.Archives, name string, shards []charter.Shard, to string) (*Manifest, error) {
	c := a.Charter()
	self := c.ServerCalled(name)
	if self == nil {
		return nil, fmt.Errorf("the charter has no server %q", name)
	}
	if len(shards) == 0 {
		shards = ShardsOf(a, self)
	}
	return create(to, func(dir string, m *Manifest) error {
		err := fillDisk(dir, m, func(d disk.Disk) (err error) {
			m.Unreceipted, err = server.Rebuild(d, a, self.ID, shards)
			return err
		})
		if err != nil {
			return err
		}
		m.Server, m.Time = self.Name, a.LastFile(shards)
		return m.finishCopy(dir, c)
	})
}

// ShardsOf returns those that a server's disk is rebuilt with, unless others are named.
func ShardsOf(a *archive.Archives, self *charter.Member) (shards []charter.Shard) {
	own := a.ShardsOf(self.Name)
	for s := range charter.Shard(a.Charter().Shards()) {
		if home := a.Charter().Home(s); slices.Contains(home[:], self.ID) || slices.Contains(own, s) {
			shards = append(shards, s)
		}
	}
	return shards
}
