package server

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// An empty disk may be a new one, or a volume that is not mounted. Its server cannot tell, and three that
// guessed wrong would serve an empty shard. So a server neither stands for election with an empty log nor
// votes for one, unless `ledgerwatch init` has left a founder's mark for that shard on its disk. It takes two
// such disks to start a shard.
//
// The mark is on the disk, and is used up by the log's first entry. A flag or an amendment would be obeyed
// again after the next loss.

// A founderMark lets a replica start its shard empty.
type founderMark struct {
	present bool
	waiver  uint64 // it counts under no earlier waiver than this; 0 in a new union
}

func founderRow(shard charter.Shard) []byte { return storage.Row(storage.RowFounder, shard) }

// MarkFounder writes the marks of a new union on a disk that no server has run on.
func MarkFounder(disk storage.Disk, c *charter.Charter, server charter.ID) error {
	if c.At(0).Member(server) == nil {
		return errors.New("this server was added by an amendment, so it founds nothing: start it on an empty directory, without `init`")
	}
	used := false
	if err := disk.Scan([]byte{0}, []byte{0xff}, func(_, _ []byte) bool { used = true; return false }); err != nil {
		return err
	}
	if used {
		return errors.New("the data directory has been used or initialised before, and is left as it is: `init` is run once, before a new union's first start")
	}
	if err := claimDisk(disk, c, server); err != nil {
		return err
	}
	for _, shard := range c.ShardsOf(server) {
		if c.Roster(shard).Number == 0 { // any other has a past
			disk.Set(founderRow(shard), wire.AppendUint(nil, uint64(0)))
		}
	}
	return storage.CommitAndSync(disk)
}

// MarkLost writes the marks that let lost shards start again empty, once the firms have signed a waiver
// for them that c does not have yet.
func MarkLost(disk storage.Disk, c *charter.Charter, server charter.ID, shards ...charter.Shard) error {
	if err := claimDisk(disk, c, server); err != nil {
		return err
	}
	for _, shard := range shards {
		disk.Set(founderRow(shard), wire.AppendUint(nil, c.Roster(shard).Waiver()+1))
	}
	return storage.CommitAndSync(disk)
}

// Init is `ledgerwatch init`. It marks a data directory for a new union or, if any are given, for lost shards.
func Init(cfg Config, lost ...charter.Shard) error {
	cfg.Logger = cmp.Or(cfg.Logger, slog.Default())
	self := cfg.Charter.Owner(cfg.Key)
	if self == nil || !self.Server {
		return errNotServer
	}
	if len(lost) == 0 {
		return cfg.withDisk(func(disk storage.Disk) error { return MarkFounder(disk, cfg.Charter, self.ID) })
	}
	checker := chain.NewChecker(cfg.Charter) // which learns the amendments that are on the disk
	err := cfg.withDisk(func(disk storage.Disk) error {
		// The Node is never sealed, so nothing that it writes is kept.
		n, err := NewNode(NodeConfig{Checker: checker, Key: cfg.Key, Disk: disk, CacheBytes: 1 << 20, Host: stoppedHost{}, Logger: slog.New(slog.DiscardHandler)})
		if err != nil {
			return err
		}
		return n.checkEmpty(lost)
	})
	if err != nil {
		return err
	}
	return cfg.withDisk(func(disk storage.Disk) error { return MarkLost(disk, checker.Charter(), self.ID, lost...) })
}

// stoppedHost is the host of a Node that is only looked at.
type stoppedHost struct{}

func (stoppedHost) Now() time.Duration           { return 1 }
func (stoppedHost) Random() uint64               { return 1 }
func (stoppedHost) Go(loop.Payer, func() func()) {}

func (n *Node) checkEmpty(shards []charter.Shard) error {
	for _, id := range shards {
		if s := n.byShard[id]; s != nil && s.hasCopy() {
			return fmt.Errorf("the data directory has a log of shard %d, so that shard is not lost, and nothing is marked: a waiver that names this server goes on from its copy", id)
		}
	}
	return nil
}

func (s *shard) loadFounderMark() error {
	row, err := s.n.Disk.Get(founderRow(s.id))
	if row == nil {
		return err
	}
	r := wire.NewReader(row)
	s.founder = founderMark{present: true, waiver: r.Uint()}
	return r.Done()
}

// empty reports whether the Raft log has no entry.
func (s *shard) empty() bool { return s.replica.End().Index == 0 }

// markInForce reports whether there is a founder's mark, and the waiver that it needs.
func (s *shard) markInForce() bool { return s.founder.present && s.roster.Waiver() >= s.founder.waiver }

// mayFound reports whether this replica may take part in electing an empty log.
func (s *shard) mayFound() bool { return s.markInForce() && s.roster.Mark == wire.Hash{} }

// mayStand reports whether this replica's log may be elected.
func (s *shard) mayStand() bool {
	return (!s.empty() || s.mayFound()) && !s.fallsShort(s.replica.End().Index) && !s.leadsInVain()
}

// electsEmptyLog reports whether a message would have this replica stand with an empty log or vote for one, with no mark.
func (s *shard) electsEmptyLog(m *replica.Message) bool {
	if m.Type == replica.PreVote || m.Type == replica.Vote {
		return m.Index == 0 && !s.mayFound()
	}
	return m.Type == replica.TakeOver && !s.mayStand()
}

// spendFounderMark deletes the mark once an input has shown that the shard has a past, or that it starts elsewhere.
func (s *shard) spendFounderMark(in *replica.Input) {
	lostData := in.Kind == replica.KindOpen && in.Lost
	if !s.empty() || s.markInForce() && (lostData || !s.seated) {
		s.founder = founderMark{}
		s.n.Disk.Delete(founderRow(s.id))
	}
}

// explainEmptyDisk says what to do on a first start without `init`, if the server has any seat.
func (n *Node) explainEmptyDisk() {
	if slices.ContainsFunc(n.shards, func(s *shard) bool { return s.seated }) {
		n.Logger.Warn("the data directory is empty, so this server's shards will be copied from its peers. " +
			"If it should not be, stop the server, and check --data and that its volume is mounted. " +
			"If the union is new, `ledgerwatch init` was left out: see \"Three logs are empty\" in docs/operations.md")
	}
}
