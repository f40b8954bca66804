package backup

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/knownbug"
)

// at returns the manifest of a server's copy, taken at some hour under a charter.
func at(c *charter.Charter, server charter.ID, hour int) *Manifest {
	m := &Manifest{Union: c.Union().String(), Server: c.Member(server).Name, Time: time.Date(2030, 1, 1, hour, 0, 0, 0, time.UTC)}
	for _, s := range c.ShardsOf(server) {
		m.Shards = append(m.Shards, Shard{Shard: s, Roster: c.Roster(s).Number, Seats: c.Seats(s)})
	}
	return m
}

func leaderless(m *Manifest) *Manifest {
	m.Shards[0].Leaderless = true
	return m
}

// behind makes a manifest that of a sound disk that is catching up.
func behind(m *Manifest) *Manifest {
	m.Kept, m.Shards[0].Behind = true, true
	return m
}

func TestRestoringSaysWhatMayBeLostAndFindsTheCopies(t *testing.T) {
	founded, _ := chartertest.New(4, 4, 1, 1)
	home, spare := founded.Seats(0), founded.Outside(0)[0]
	moved := chartertest.Moved(founded, 0, 0, spare)
	present, unknown := moved.Seats(0), chartertest.Moved(moved, 0, 1, home[0])
	twice := at(moved, spare, 3)
	twice.Shards = append(twice.Shards, twice.Shards...)
	for name, c := range map[string]struct {
		copies []*Manifest
		seats  [charter.Seats]charter.ID
		says   string
	}{
		"three copies":          {[]*Manifest{at(founded, home[0], 1), at(founded, home[1], 3), at(founded, home[2], 2)}, present, "T02"},
		"two after a move":      {[]*Manifest{at(founded, home[1], 1), at(moved, spare, 3), at(moved, home[2], 4)}, present, "T03"},
		"one after a move":      {[]*Manifest{at(founded, home[0], 1), at(founded, home[1], 2), at(moved, home[2], 4)}, home, "T01"},
		"only the successor's":  {[]*Manifest{at(founded, home[0], 1), at(founded, home[1], 2), at(moved, spare, 4)}, [...]charter.ID{home[0], home[1], spare}, "T01"},
		"a leaver was cut off":  {[]*Manifest{leaderless(at(founded, home[0], 9)), at(founded, home[1], 3), at(founded, home[2], 2)}, present, "T02"},
		"both had no leader":    {[]*Manifest{leaderless(at(moved, spare, 3)), leaderless(at(moved, home[2], 4))}, present, "T03"},
		"one of each roster":    {[]*Manifest{at(founded, home[0], 1), at(moved, spare, 4)}, [...]charter.ID{spare, home[0], home[1]}, "T01"},
		"one copy":              {copies: []*Manifest{at(founded, home[0], 1)}, says: "needs two"},
		"one copy named twice":  {copies: []*Manifest{at(founded, home[0], 1), at(founded, home[0], 2)}, says: "two copies of"},
		"one shard named twice": {copies: []*Manifest{twice}, says: "two copies of"},
		"the charter is stale":  {copies: []*Manifest{at(founded, home[1], 1), at(founded, home[2], 2), at(unknown, spare, 3)}, says: "that this charter lacks"},
	} {
		changes, err := Restoring(moved, c.copies)
		if err != nil {
			if c.seats[0] != 0 || !strings.Contains(err.Error(), c.says) {
				t.Errorf("%s: %v", name, err)
			}
			continue
		}
		restored := chartertest.Amended(moved, changes...)
		if got := restored.Roster(0); got.Seats != c.seats || got.Waiver() != 1 || !strings.Contains(restored.RestoredTo().Format(time.RFC3339), c.says) {
			t.Errorf("%s: the roster is %+v, and the union goes back to %v", name, got, restored.RestoredTo())
		}
	}
}

func TestShardWithAWaiverOfItsOwnHoldsUpNoRestore(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 4)
	copies := []*Manifest{at(c, 1, 1), at(c, 2, 2)}
	var waived []charter.Shard
	for shard := range charter.Shard(c.Shards()) {
		if seats := c.Seats(shard); !slices.Contains(seats[:], 1) || !slices.Contains(seats[:], 2) {
			waived = append(waived, shard)
		}
	}
	if _, err := Restoring(c, copies); err == nil {
		t.Fatalf("shards %v are restored from one copy each", waived)
	}
	_, err := Restoring(c, copies, waived...)
	must(t, err)
}

// Two of a shard's servers have copies. The third has since been evicted, as one that is gone for good should be.
func TestBugNoRestoreFromCopiesTakenBeforeAnEviction(t *testing.T) {
	founded, _ := chartertest.New(5, 5, 1, 1)
	seats := founded.Seats(0)
	evicted := chartertest.Amended(founded, charter.Change{Kind: charter.EvictServer, Name: founded.Member(seats[2]).Name})
	for _, c := range []*charter.Charter{evicted, chartertest.Moved(evicted, 0, 2, evicted.Home(0)[2])} {
		changes, err := Restoring(c, []*Manifest{at(founded, seats[0], 1), at(founded, seats[1], 2), at(founded, seats[2], 3)})
		must(t, err)
		c, err = c.Amend(chartertest.Amend(c, changes...))
		must(t, err)
		if got := c.Seats(0); got[0] != seats[0] || got[1] != seats[1] || c.RestoredTo().Hour() != 1 {
			t.Fatalf("the shard is restored to %v on %v, and its copies are of %v", c.RestoredTo(), got, seats[:2])
		}
	}
}

// Every server's key is rotated after the copies are taken, so every shard needs a waiver that cannot go by names.
func TestRestoreOfThousandsOfShardsFitsInAnAmendment(t *testing.T) {
	c, _ := chartertest.New(8, 24, 1, 4000)
	var manifests []*Manifest
	var rotations []charter.Change
	for i, id := range c.Servers() {
		rotation := chartertest.RotateKey(c, c.Member(id).Name)
		rotation.Address = fmt.Sprintf("new-%d.example:7400", i)
		manifests, rotations = append(manifests, at(c, id, 1)), append(rotations, rotation)
	}
	c = chartertest.Amended(c, rotations...)
	changes, err := Restoring(c, manifests)
	must(t, err)
	_, err = c.Amend(chartertest.Amend(c, changes...))
	must(t, err)
}

// One firm sends a second manifest in another's name, so as to be both of a shard's two copies.
func TestManifestMustBeSignedByItsServer(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 1)
	sent := func(server, signer charter.ID) (m *Manifest) {
		made := at(c, server, 1)
		made.Sign(c, chartertest.KeyOf(c, signer))
		file, _ := json.Marshal(made)
		must(t, json.Unmarshal(file, &m))
		return m
	}
	must(t, sent(1, 1).Verify(c))
	edited := sent(1, 1)
	edited.Time = edited.Time.Add(time.Hour)
	for name, m := range map[string]*Manifest{"unsigned": at(c, 1, 1), "another's": sent(1, 2), "edited": edited} {
		if m.Verify(c) == nil {
			t.Errorf("a manifest that is %s is taken", name)
		}
	}
}

// One firm dates its copy at the zero time. The restore must not name a later time than that of any copy which it needs.
func TestFalseTimeHidesNoOlderCopy(t *testing.T) {
	c, _ := chartertest.New(9, 9, 1, 3)
	var manifests []*Manifest
	hours := [][2]int{{1, 2}, {9, 0}, {9, 9}}
	for shard, pair := range hours {
		for _, hour := range pair {
			seats := c.Seats(charter.Shard(shard))
			free := slices.IndexFunc(seats[:], func(id charter.ID) bool {
				return !slices.ContainsFunc(manifests, func(m *Manifest) bool { return m.Server == c.Member(id).Name })
			})
			m := at(c, seats[free], hour)
			if m.Shards = []Shard{{Shard: charter.Shard(shard), Seats: seats}}; hour == 0 {
				m.Time = time.Time{}
			}
			manifests = append(manifests, m)
		}
	}
	if changes, err := Restoring(c, manifests); err == nil && changes[0].Term > "2030-01-01T01:00:00Z" {
		t.Fatalf("shard 0 goes back to one o'clock, and the firms are to sign %s", changes[0].Term)
	}
}

// A server's key is stolen, and replaced. The thief signs a manifest for the seats that the new key holds.
func TestReplacedKeySignsForNoSeatOfItsHeir(t *testing.T) {
	founded, _ := chartertest.New(4, 4, 1, 1)
	old := founded.Seats(0)[0]
	c := chartertest.Amended(founded, chartertest.RotateKey(founded, founded.Member(old).Name))
	heir := c.Named(c.Member(old).Name).ID
	c = chartertest.Moved(c, 0, 0, heir)
	for _, each := range []struct {
		m      *Manifest
		signer charter.ID
		taken  bool
	}{{at(founded, old, 1), old, true}, {at(c, heir, 2), heir, true}, {at(c, heir, 3), old, false}} {
		each.m.Sign(c, chartertest.KeyOf(c, each.signer))
		if err := each.m.Verify(c); (err == nil) != each.taken {
			t.Errorf("member %d signs for the seats %v, which gives %v", each.signer, each.m.Shards[0].Seats, err)
		}
	}
}

// A seat has moved to a server's new key, and each of four copies is there or not. One firm dates its own at will.
func TestNoChoiceOfCopiesRestsOnOneFirmsWordOrIsRefusedInVain(t *testing.T) {
	founded, _ := chartertest.New(4, 4, 1, 1)
	home := founded.Seats(0)
	c := chartertest.Amended(founded, chartertest.RotateKey(founded, founded.Member(home[0]).Name))
	heir := c.Named(c.Member(home[0]).Name).ID
	c = chartertest.Moved(c, 0, 0, heir)
	signers, under := []charter.ID{home[0], heir, home[1], home[2]}, []*charter.Charter{founded, c, founded, c}
	for choice := range 1 << len(signers) {
		for liar := range signers {
			for _, lie := range []time.Time{{}, time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)} {
				var copies []*Manifest
				var latest time.Time // of the other firms'
				firms := map[charter.Firm]bool{}
				for i, id := range signers {
					if choice>>i&1 == 0 {
						continue
					}
					m, firm := at(under[i], id, 1+i), c.Member(id).Firm
					if firm == c.Member(signers[liar]).Firm {
						m.Time = lie
					} else {
						latest = m.Time
					}
					m.Sign(c, chartertest.KeyOf(c, id))
					must(t, m.Verify(c))
					copies, firms[firm] = append(copies, m), true
				}
				changes, err := Restoring(c, copies)
				if (err == nil) != (len(firms) >= 2) || err == nil && changes[0].Term > latest.Format(time.RFC3339) {
					t.Fatalf("copies %04b, of which %d is dated %v, give %v, %v", choice, liar, lie, changes, err)
				}
			}
		}
	}
}

// A firm has replaced its server since the copies, and only the new one's disk is sound. The two cannot both have a seat.
func TestRestoreKeepsTheSoundDiskOfAServerThatReplacedItsFirmsOwn(t *testing.T) {
	founded, _ := chartertest.New(4, 4, 1, 1)
	home := founded.Seats(0)
	c := chartertest.Amended(founded, chartertest.RotateKey(founded, founded.Member(home[0]).Name))
	heir := c.Named(c.Member(home[0]).Name).ID
	c = chartertest.Moved(c, 0, 0, heir)
	for hour := range 4 {
		copies := []*Manifest{at(c, heir, 9), at(founded, home[0], 2*hour), at(founded, home[1], 3), at(founded, home[2], 5)}
		for _, given := range [][]*Manifest{copies, copies[:3]} {
			changes, err := Restoring(c, given)
			must(t, err)
			restored := chartertest.Amended(c, changes...)
			if seats := restored.Seats(0); !slices.Contains(seats[:], heir) || !slices.Contains(seats[:], home[1]) || restored.RestoredTo().Hour() != 3 {
				t.Errorf("of %d copies the leaver's is of hour %d, and the shard is restored to %v on %v", len(given), 2*hour, restored.RestoredTo(), seats)
			}
		}
	}
}

// asLeft returns a manifest whose server has lost its seat, and still has its copy.
func asLeft(m *Manifest, kept bool) *Manifest {
	m.Kept = kept
	return leaderless(m)
}

// The seat of a server that was down has moved, and then the holders have lost their disks. Its own may have later writes than their copies.
func TestRestoreSeatsTheCopyOfAServerWhoseSeatHasMoved(t *testing.T) {
	founded, _ := chartertest.New(5, 5, 1, 1)
	home, spare, other := founded.Seats(0), founded.Outside(0)[0], founded.Outside(0)[1]
	once := chartertest.Moved(founded, 0, 0, spare)
	twice := chartertest.Moved(once, 0, 0, other)
	old := []*Manifest{at(founded, home[1], 2), at(founded, home[2], 3)}
	for name, c := range map[string]struct {
		under  *charter.Charter
		copies []*Manifest
		seated []charter.ID
		hour   int
	}{
		"a sound disk":                 {once, append(old, asLeft(at(founded, home[0], 9), true)), home[:], 2},
		"a later backup":               {once, append(old, asLeft(at(founded, home[0], 9), false), at(founded, spare, 2)), home[:], 2},
		"a holder that is catching up": {once, append(old[:1:1], at(founded, home[0], 3), behind(at(once, home[2], 9))), home[:], 2},
		"and has yet to see the move":  {once, append(old[:1:1], at(founded, home[0], 3), behind(at(founded, home[2], 9))), home[:], 2},
		"a later roster has more":      {once, append(old, asLeft(at(founded, home[0], 9), true), at(once, spare, 4)), []charter.ID{spare}, 2},
		"a sound disk of a later one":  {twice, append(old, asLeft(at(once, spare, 9), true)), []charter.ID{spare}, 2},
		"and a backup of that one too": {twice, []*Manifest{at(founded, home[0], 1), old[1], at(once, home[1], 4), asLeft(at(once, spare, 9), true)}, []charter.ID{spare, home[1]}, 3},
	} {
		changes, err := Restoring(c.under, c.copies)
		must(t, err)
		restored := chartertest.Amended(c.under, changes...)
		seats := restored.Seats(0)
		if slices.ContainsFunc(c.seated, func(id charter.ID) bool { return !slices.Contains(seats[:], id) }) || restored.RestoredTo().Hour() != c.hour {
			t.Errorf("%s: the shard is restored to %v on %v", name, restored.RestoredTo(), seats)
		}
	}
}

// sound returns a manifest as `backup --keep-disk` writes it.
func sound(m *Manifest) *Manifest {
	m.Kept = true
	return m
}

// A waiver may have lost writes that earlier copies have, and a disk from after it would win over them.
func TestRestorePromisesNothingAcrossAWaiver(t *testing.T) {
	founded, _ := chartertest.New(4, 4, 1, 1)
	home, spare := founded.Seats(0), founded.Outside(0)[0]
	a, b := at(founded, home[0], 2), at(founded, home[1], 3)
	for _, first := range []charter.Change{founded.Waiver(0, home), {Kind: charter.Restore, Term: "2030-01-01T01:00:00Z"}} {
		waived := chartertest.Amended(founded, first)
		moved := chartertest.Moved(waived, 0, 2, spare)
		for name, c := range map[string]struct {
			under  *charter.Charter
			copies []*Manifest
			hour   int // or 0 if it is refused
		}{
			"a sound disk from after it":    {waived, []*Manifest{a, b, sound(at(waived, home[2], 9))}, 0},
			"a copy from after it":          {waived, []*Manifest{a, b, at(waived, home[2], 9)}, 0},
			"one from each side":            {waived, []*Manifest{a, at(waived, home[2], 9)}, 0},
			"a leaver's disk from after it": {moved, []*Manifest{a, b, asLeft(at(waived, home[2], 9), true)}, 0},
			"none from after it":            {waived, []*Manifest{a, b}, 2},
			"two from after it":             {waived, []*Manifest{a, at(waived, home[1], 8), at(waived, home[2], 9)}, 8},
			"two from after it, and a move": {moved, []*Manifest{a, b, at(waived, home[2], 8), at(moved, spare, 9)}, 8},
		} {
			changes, err := Restoring(c.under, c.copies)
			switch {
			case c.hour == 0 && (err == nil || !strings.Contains(err.Error(), "both sides of a waiver")):
				t.Errorf("%s, %s: it gives %v, %v", first.Kind, name, changes, err)
			case c.hour != 0 && (err != nil || chartertest.Amended(c.under, changes...).RestoredTo().Hour() != c.hour):
				t.Errorf("%s, %s: it gives %v, %v", first.Kind, name, changes, err)
			}
		}
	}
}

// A stand-in describes its disk, and then its seat goes home and it frees the records.
func TestRestoreRefusesADescriptionThatAMoveHasOvertaken(t *testing.T) {
	founded, _ := chartertest.New(4, 4, 1, 1)
	home, standIn := founded.Seats(0), founded.Outside(0)[0]
	away := chartertest.Moved(founded, 0, 0, standIn)
	back := chartertest.Moved(away, 0, 0, home[0])
	copies := []*Manifest{at(founded, home[1], 1), at(founded, home[2], 2)}
	for _, stale := range []*Manifest{sound(at(away, standIn, 9)), asLeft(at(founded, home[0], 9), true)} {
		if changes, err := Restoring(back, append(copies, stale)); err == nil || !strings.Contains(err.Error(), "the disks of "+stale.Server+" were described") {
			t.Errorf("the description of %s gives %v, %v", stale.Server, changes, err)
		}
	}
	changes, err := Restoring(back, append(copies, sound(at(back, standIn, 10)), sound(at(back, home[0], 10))))
	must(t, err)
	if seats := chartertest.Amended(back, changes...).Seats(0); seats != home {
		t.Errorf("once the disks are described again, the shard goes to %v", seats)
	}
}

// Seats move and waivers are signed at random, and each server's manifest is of a random moment.
func TestRestoreCountsOnNoSoundDiskAndSeatsNoneThatWouldUndoItsCopies(t *testing.T) {
	founded, _ := chartertest.New(5, 5, 1, 1)
	random := rand.New(rand.NewPCG(1, 2))
	for range 40 {
		history, c := []*charter.Charter{founded}, founded
		for range 3 {
			if outside := c.Outside(0); random.IntN(3) > 0 {
				c = chartertest.Moved(c, 0, random.IntN(charter.Seats), outside[random.IntN(len(outside))])
			} else {
				c = chartertest.Amended(c, c.Waiver(0, c.Seats(0)))
			}
			history = append(history, c)
		}
		for range 10 {
			var manifests []*Manifest
			for _, id := range c.Servers() {
				hour := random.IntN(len(history))
				if m := at(history[hour], id, hour); len(m.Shards) > 0 {
					m.Kept, m.Shards[0].Leaderless = random.IntN(4) == 0, random.IntN(4) == 0
					manifests = append(manifests, m)
				}
			}
			changes, err := Restoring(c, manifests)
			if err != nil {
				continue
			}
			restored := chartertest.Amended(c, changes...)
			for _, m := range manifests {
				id := c.Named(m.Server).ID
				_, seated := restored.SeatOf(0, id)
				isLater := m.Shards[0].Roster>>32 > history[restored.RestoredTo().Hour()].Roster(0).Waiver()
				if seated && isLater || m.Kept && restored.CountsOn(0, id) {
					t.Fatalf("%v is proposed beside %+v", changes, m)
				}
			}
		}
	}
}

// Both that have come after the copies say that they are catching up. One has lost its disk, and names a later time.
func TestForgedManifestTakesNoSeatFromASoundDisk(t *testing.T) {
	knownbug.Open(t, "L203", "the sound disk gets no seat")
	founded, _ := chartertest.New(5, 5, 1, 1)
	home, liar := founded.Seats(0), founded.Outside(0)[0]
	moved := chartertest.Moved(founded, 0, 0, liar)
	changes, err := Restoring(moved, []*Manifest{at(founded, home[0], 1), at(founded, home[1], 1), behind(at(moved, home[2], 5)), behind(at(moved, liar, 9))})
	must(t, err)
	if _, seated := chartertest.Amended(moved, changes...).SeatOf(0, home[2]); !seated {
		t.Error("the sound disk gets no seat")
	}
}
