package scenariotest

import (
	"errors"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/storage/disk"
)

// L2022: the leader has stored no receipt of its last write, so its disk ranks no higher than the backups.
func TestNoBaseOverrulesASurvivorThatHasReturned(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		backups := map[charter.ID]*disk.Memory{a: s.backUp(a), b: s.backUp(b), c: s.backUp(c)}
		s.put(alice, "k", "new")
		s.Kill(a, b, c)
		own := s.Image(a)
		for _, id := range union.Home(0) {
			s.StartOn(id, backups[id])
		}
		advised := s.advice()
		if err := s.checkRecovery(advised); err != nil {
			s.Fatal(err)
		}
		s.Kill(a)
		s.StartOn(a, own)
		s.Wait(3 * second)
		if s.checkRecovery(advised) == nil {
			s.Fatal("the leader is back with a later write, and that may be given up")
		}
		s.recoverAsAdvised()
		s.expect(bob, "k", "new")
	})
}

// L2022: such a `recover` would strike once a survivor had closed the present epoch.
func TestARecoverOfALaterEpochIsHeldBack(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		old := s.backUp(b)
		s.wipe(a, b, c)
		s.StartOn(b, old)
		mistyped := s.advice()
		mistyped[0].Epoch++
		if s.checkRecovery(mistyped) == nil {
			s.Fatal("a `recover` may lie in wait for the next epoch")
		}
		s.recoverAsAdvised()
		s.expect(bob, "k", "old")
	})
}

// snapshot returns what `backup` copies of a running server, and the shards that it names.
func (s *scene) snapshot(id charter.ID) (*disk.Memory, []charter.Shard) {
	poll := s.Node(id).BeginSnapshot()
	taken := poll()
	for ; taken == nil; taken = poll() {
		s.Wait(server.TickEvery)
	}
	defer taken.View.Close()
	d := disk.NewMemory()
	err := taken.View.Scan([]byte{0}, []byte{0xff}, func(key, value []byte) bool {
		d.Set(key, value)
		return true
	})
	if err = errors.Join(err, server.WithOfflineDisk(d, func(o *server.Offline) error { o.MarkOld(); return nil })); err != nil {
		s.Fatal(err)
	}
	return d, taken.Unreceipted
}

// L641: a leader's backup counts only as far as its last stored receipt.
func TestALeadersBackupHasEveryWriteFromBeforeItBegan(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.put(alice, "k", "older")
		s.put(alice, "k", "new")
		copied, named := s.snapshot(a)
		if named != nil {
			s.Errorf("the backup warns of shards %v, which serve", named)
		}
		s.wipe(a, b, c)
		s.StartOn(a, copied)
		s.recoverAsAdvised()
		s.expect(bob, "k", "new")
	})
}

// H3790: the backup waits five seconds for a new receipt, and a sleeping shard makes one each minute unless it is asked.
func TestABackupNamesNoShardThatOnlySleeps(t *testing.T) {
	play(t, sim.Setting{Shards: 14}, func(s *scene) {
		s.fallAsleep()
		if _, named := s.snapshot(b); named != nil {
			s.Errorf("the backup warns of shards %v, which only sleep", named)
		}
	})
}

// The payment is committed, and its caller may have been told so, but the debtor's shard has yet to hear that.
func TestABackupWaitsForTheOutcomeOfAPreparedPayment(t *testing.T) {
	playPayments(t, func(s *scene) {
		member := twoShards.Home(0)[1]
		s.holdCommitBack()
		if _, named := s.snapshot(member); !slices.Contains(named, 0) || !s.HasLocks(0) {
			s.Errorf("the backup lacks the outcome (%t), and names the shards %v", s.HasLocks(0), named)
		}
		s.letCommit()
		if _, named := s.snapshot(member); named != nil {
			s.Errorf("once it has the outcome it names the shards %v", named)
		}
	})
}

// L641: no receipt can come, and the backup neither waits for ever nor passes for whole.
func TestABackupNamesAShardThatGivesNoReceipt(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.put(alice, "k", "older")
		s.put(alice, "k", "new")
		s.Kill(b, c)
		if _, named := s.snapshot(a); !slices.Equal(named, []charter.Shard{0}) {
			s.Errorf("the backup names the shards %v", named)
		}
		s.Start(b, c)
		s.expect(bob, "k", "new")
	})
}

// L2412: it has a receipt for every write that it knows of.
func TestTheBackupOfAServerThatIsBehindNamesItsShard(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Isolate(b)
		s.put(alice, "k", "new")
		if _, named := s.snapshot(b); !slices.Equal(named, []charter.Shard{0}) {
			s.Errorf("while it is cut off, its backup names the shards %v", named)
		}
		s.Kill(b)
		s.Heal()
		s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
			if _, isSupply := f.(*frame.Supply); isSupply && to == b {
				return nil
			}
			return f
		})
		s.Start(b)
		s.Wait(2 * second)
		if _, named := s.snapshot(b); !slices.Equal(named, []charter.Shard{0}) {
			s.Errorf("while it catches up, its backup names the shards %v", named)
		}
		s.Tamper(nil)
		s.awaitHome()
		copied, named := s.snapshot(b)
		if named != nil {
			s.Errorf("once it is home, its backup names the shards %v", named)
		}
		s.wipe(servers...)
		s.StartOn(b, copied)
		s.recoverAsAdvised()
		s.expect(bob, "k", "new")
	})
}
