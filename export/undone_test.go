package export_test

import (
	"math"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/replica"
)

// The key had revisions 1, 2, 20 and 34 when it was first imported.
func TestImportedHistoryFollowsOneBranch(t *testing.T) {
	c, first := busyKey(2)
	grow := func(from []*replica.Version, of int, revisions ...uint64) []*replica.Version {
		for _, revision := range revisions {
			from = slices.Insert(slices.Clone(from), 0, &replica.Version{Revision: revision, OfKey: from[0].Link(), OfShard: from[0].Link(), Write: first[of].Write})
		}
		return from
	}
	old := grow(first, 0, 20, 34)
	for name, test := range map[string]struct {
		exported []*replica.Version
		want     []uint64
	}{
		"written below the undone ones":    {grow(first, 1, 7), []uint64{7, 2, 1}},
		"written between them":             {grow(first, 1, 25), []uint64{25, 2, 1}},
		"written at the same revision":     {grow(first, 1, 20), []uint64{20, 2, 1}},
		"written above them":               {grow(first, 1, 40), []uint64{40, 2, 1}},
		"the first after them has expired": {grow(first, 1, 22, 25)[:1], []uint64{25}},
		"only the last is undone":          {grow(old[1:], 1, 25)[:1], []uint64{25, 20, 2, 1}},
		"an older export":                  {old[1:], []uint64{34, 20, 2, 1}},
		"a later export, after a gap":      {grow(old, 1, 40, 50)[:1], []uint64{50, 34, 20, 2, 1}},
	} {
		held, more := export.Imported{proven(c, old...)}, []export.Past{proven(c, test.exported...)}
		merged, _ := held.OnBranch(c.Union(), more, math.MaxUint64).Merge(c.Union(), more...)
		var got []uint64
		for _, v := range merged.Of(c.Union()) {
			got = append(got, v.Revision)
		}
		if _, err := merged.Check(c); err != nil || !slices.Equal(got, test.want) {
			t.Errorf("%s: the history has revisions %v, and the verifier says: %v", name, got, err)
		}
	}
}

// headsAfter returns a receipt for a read of a key's heads, as of an index and after a waiver.
func headsAfter(c *charter.Charter, v *replica.Version, index uint64, waiver uint32) *evidence.Receipt {
	read := replica.Request{Op: replica.Get, Heads: true, Client: c.Clients()[0], Key: v.Write.Key}
	return signedByTwo(c, c.Seats(0)[1], &replica.Reply{Request: read, Status: replica.OK, Heads: &replica.Heads{OfKey: v.Link()}, Index: index, Waiver: waiver})
}

// An export lacks a key's version at revision 3, and has none after it.
func TestAnExportUndoesOnlyWhatCameBeforeIt(t *testing.T) {
	c, versions := busyKey(3)
	for name, test := range map[string]struct {
		asOf                        uint64
		exportWaiver, versionWaiver uint32
		undone                      bool
	}{
		"it is older":                 {2, 0, 0, false},
		"it comes after a fork":       {9, 0, 0, true},
		"it comes after a restore":    {2, 1, 0, true},
		"it is from before a restore": {9, 0, 1, false},
	} {
		held, s := export.PastOf(c, versions...), export.NewSection(new(export.Header), 0)
		held.Versions[0].Proof = evidence.File(c, &evidence.History{Receipt: headsAfter(c, versions[0], 3, test.versionWaiver)})
		if err := s.TakeHeads(c, evidence.File(c, headsAfter(c, versions[1], test.asOf, test.exportWaiver))); err != nil {
			t.Fatal(err)
		} else if s.Undone(c, held.Versions) != test.undone {
			t.Errorf("%s: undone is not %t", name, test.undone)
		}
	}
}

// A version has outlived a restore, and is exported before it and after. Only the later proof shows that what followed it before is undone.
func TestHistoryKeepsTheProofFromAfterARestore(t *testing.T) {
	c, versions := busyKey(1)
	var exported [2]export.Past
	for waiver := range exported {
		exported[waiver] = export.PastOf(c, versions...)
		exported[waiver].Versions[0].Proof = evidence.File(c, &evidence.History{Receipt: headsAfter(c, versions[0], 3, uint32(waiver))})
	}
	for held := range exported {
		merged, _ := export.Imported{exported[held]}.Merge(c.Union(), exported[1-held])
		if !new(export.Summary).Predates(c, merged.Of(c.Union())) {
			t.Errorf("export %d was imported first, and the history does not tell of the restore", held)
		}
	}
}
