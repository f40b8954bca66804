package storage

import (
	"strings"
	"testing"

	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// salvageFrom searches another's versions a few at a time, with a restart after each page.
func (w *writer) salvageFrom(source *writer) {
	for from, _ := w.Missing(); from.Revision != 0; from = w.MissingFrom(from) {
		from = got(StoredFrom(source.disk, testShard, from))
		var chain []*replica.Version
		page := map[wire.Hash][]byte{}
		for _, b := range got(Versions(source.disk, testShard, from, replica.AlongShard, w.Floor(), 2, true)) {
			if page[wire.Sum(b)] = b; wire.Sum(b) == from.Hash {
				v := got(replica.ParseVersion(b))
				chain, from = append(chain, v), v.OfShard
			}
		}
		got(w.Salvage(chain, page))
		flush(w.disk)
		w.load()
	}
}

// keeperOf returns a server that has left, and has only a spare.
func keeperOf(w *writer) *writer {
	orPanic(w.Reset())
	return w
}

func TestVersionsBehindAWithheldStretchAreSalvagedAndPassedOn(t *testing.T) {
	rogue, r, next := newWriter(t).write("aabab").write("cccc"), newWriter(t), newWriter(t)
	r.installFrom(rogue)
	r.salvageFrom(keeperOf(newWriter(t).write("aabab")))
	r.holds(t, rogue, 1, 2, 3, 4, 5, 9)
	next.installFrom(r)
	next.salvageFrom(r)
	next.holds(t, rogue, 1, 2, 3, 4, 5, 9)
	next.fillFrom(rogue)
	if next.holds(t, rogue, 1, 2, 3, 4, 5, 6, 7, 8, 9); next.Lack() != (Lack{}) {
		t.Fatalf("it still lacks %v", next.Lack())
	}
}

func TestNoVersionOfAnotherBranchIsSalvaged(t *testing.T) {
	for _, lostBranch := range []string{"bb", "bbbbbbbb"} {
		rogue, loser, r := newWriter(t).write("aaa").write("bbbb"), newWriter(t).write("aaa"), newWriter(t)
		loser.branch = "lost"
		r.installFrom(rogue)
		r.salvageFrom(keeperOf(loser.write(lostBranch)))
		r.holds(t, rogue, 1, 2, 3, 7)
	}
}

// The first snapshot is of a branch that is then lost, so its gap must stay empty.
func TestGapOfALostBranchIsNotSalvaged(t *testing.T) {
	rogue, loser, r := newWriter(t).write("aaa").write("cbbbbb"), newWriter(t).write("aaa"), newWriter(t)
	loser.branch = "lost"
	r.installFrom(loser.write("bb"))
	r.installFrom(rogue)
	r.salvageFrom(keeperOf(loser))
	if !r.serves(rogue.versions[4]) || !r.serves(rogue.versions[1]) {
		t.Fatal("a record's version is overwritten, or one from before the fork is not taken")
	}
	r.fillFrom(rogue)
	r.holds(t, rogue, 1, 2, 3, 4, 5, 6, 7, 8, 9)
}

// The rogue hands over single versions of its stretch, each of which splits the gap.
func TestSplitsLeaveRoomForTheVersionsBehindThem(t *testing.T) {
	var keys strings.Builder
	for key := range 256 {
		if isSmall := key&0x20 != 0; isSmall && key != 'a' && key != 'z' {
			keys.Write([]byte{'z', byte(key)})
		}
	}
	rogue, r := newWriter(t).write("aaa").write(keys.String()).write("zz"), newWriter(t)
	r.installFrom(rogue)
	for revision := rogue.latest.index - 2; revision > 3; revision -= 2 {
		v := got(replica.ParseVersion(rogue.versions[revision]))
		got(r.Salvage([]*replica.Version{v}, map[wire.Hash][]byte{v.Link().Hash: rogue.versions[revision]}))
	}
	if len(r.gaps) != maxGaps {
		t.Fatalf("the attack has made only %d gaps", len(r.gaps))
	}
	if r.salvageFrom(keeperOf(newWriter(t).write("aaa"))); !r.serves(rogue.versions[1]) {
		t.Fatal("the oldest version is not taken")
	}
}
