package client

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// H3447. The wait for leases does not use up a restore's hour, and the old members may serve until it ends.
func TestARestoreMayHaveLostWritesUntilItsLeasesEnded(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 1, func(d *charter.Draft) { d.Rules = charter.FifthRules })
	noon := time.Date(2027, 1, 31, 12, 0, 0, 0, time.UTC)
	c = chartertest.Amended(c, charter.Change{
		Kind: charter.Recover, Epoch: 1, Term: noon.Format(time.RFC3339), Seats: []string{"s1", "s2", "s3"}, Base: charter.FormatBase(90, wire.Hash{9}),
	})
	if until := reference.Time(lossesOf(c, 0)[0][0].firstNew).Wall().Sub(noon); until < time.Hour+c.Limits().Lease {
		t.Errorf("writes count as kept from %v after the restore's date", until)
	}
}

// W2249: a delete that has left no version is in doubt only where a recovery may have cut it off.
// That of minute -20 may still have held its lock at the base, ten minutes later.
func TestOnlyALossyRecoveryPutsADeleteInDoubt(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 2)
	noon, base := time.Date(2027, 1, 31, 12, 0, 0, 0, time.UTC), charter.FormatBase(90, wire.Hash{9})
	at := func(minutes int) uint64 {
		return uint64(reference.TimeOf(noon.Add(time.Duration(minutes) * time.Minute)))
	}
	succeed := func(origin string) *charter.Charter {
		next, err := c.Succeed(chartertest.Succession(c, noon, []string{base, base}, "0/1/whole", origin))
		if err != nil {
			t.Fatal(err)
		}
		return next
	}
	survive := charter.Change{Kind: charter.Recover, Shard: 1, Epoch: 1, Term: noon.Format(time.RFC3339), Name: "s1"}
	restore := survive
	restore.Name, restore.Seats, restore.Base = "", []string{"s1", "s2", "s3"}, base
	kept := reference.Version{Part: &reference.Part{Shards: []charter.Shard{0, 1}, Ops: []reference.Op{Put, Delete}}}
	for kept.Write.Key = []byte("k"); c.ShardOf(kept.Write.Key) != 0; {
		kept.Write.Key = append(kept.Write.Key, 'k')
	}
	for name, test := range map[string]struct {
		charter *charter.Charter
		unsure  []int
	}{
		"a whole successor":             {succeed("0/1/whole"), []int{-20, -5, 5}}, // its disks may be old snapshots
		"a survivor":                    {chartertest.Amended(c, survive), nil},
		"a successor from backups":      {succeed("0/1"), []int{-20, -5, 5}},
		"a restore":                     {chartertest.Amended(c, restore), []int{-20, -5, 5}},
		"a restore and then a survivor": {chartertest.Amended(chartertest.Amended(c, restore), survive), []int{-20, -5, 5}},
	} {
		s := &TearSearch{losses: lossesOf(test.charter, 0)}
		for _, l := range slices.Concat(s.losses[0], s.losses[1]) { // the drafter's clock was ten minutes slow
			l.narrow(&reference.Version{Index: 90, Revision: at(-10)})
			l.narrow(&reference.Version{Index: 91, Revision: at(10)})
		}
		for _, minutes := range []int{-20, -5, 5, 20} {
			kept.Revision = at(minutes)
			if tear := s.tearOf(test.charter, []*reference.Version{&kept}); (tear.Unsure != nil) != slices.Contains(test.unsure, minutes) {
				t.Errorf("after %s, at minute %d, the shards in doubt are %v", name, minutes, tear.Unsure)
			}
		}
	}
}
