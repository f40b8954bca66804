package backup_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/council"
	"quayside.example/ledgerwatch/internal/drafting"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/recovery/backup"
	"quayside.example/ledgerwatch/internal/recovery/salvage"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/server/member"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
)

// A scene is a union with one shard. Its home is a, b and c.
type scene struct {
	*labtest.Local
	t       *testing.T
	caller  *client.Client
	a, b, c string
	frozen  charter.ID
}

// newScene leaves the key "first" under a checkpoint, so that only a fill and a replay together bring it and later keys to an empty disk.
// A short retention brings that checkpoint within a second or two, and a long one then puts off the next.
func newScene(t *testing.T, firms, servers int, edit ...func(*charter.Draft)) *scene {
	t.Parallel()
	u := labtest.InProcess(t, firms, servers, 2, 1, append(edit, func(d *charter.Draft) { d.Limits.Retention = charter.Duration(4 * time.Second) })...)
	name := func(seat int) string { return u.Charter.Member(u.Charter.Home(0)[seat]).Name }
	s := &scene{u, t, u.Client("c2"), name(0), name(1), name(2), 0}
	first := s.write("first").Signed().Vouches.Agreed().Point.Index
	s.Await(func(client.Status) error {
		if s.write("last").Signed().Vouches.Agreed().Checkpoint.Index < first {
			return errors.New("no checkpoint comes")
		}
		return nil
	})
	s.Amend(charter.Change{Kind: charter.SetTerm, Name: "retention", Term: "1h"})
	s.AwaitHome() // a stall of the disk may have moved a seat meanwhile
	return s
}

// shortenLease is for a `recover` whose old members never answer, and which so waits it out.
func shortenLease(d *charter.Draft) { d.Limits.Lease = charter.Duration(charter.ShortestLease) }

func (s *scene) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *scene) do(op client.Op) (result *client.Result) {
	s.t.Helper()
	s.Await(func(client.Status) (err error) {
		result, err = s.caller.Do(labtest.Context(s.t), op)
		return err
	})
	return result
}

func (s *scene) write(key string) *client.Result {
	s.t.Helper()
	return s.do(client.Op{Kind: client.Put, Key: []byte(key), Value: []byte(key)})
}

func (s *scene) put(key string) (revision uint64) { return s.write(key).Index }

// expect demands that a key is missing, or else that it is there together with the first.
func (s *scene) expect(key string, isThere bool) {
	s.t.Helper()
	if r := s.do(client.Op{Kind: client.Get, Key: []byte(key)}); r.Found != isThere || isThere && string(r.Value) != key {
		s.t.Fatalf("%s: found is %t, with the value %q", key, r.Found, r.Value)
	}
	if isThere && key != "first" {
		s.expect("first", true)
	}
}

// backUp returns a copy that has a receipt for all that is written. A member learns of that some time after the caller.
func (s *scene) backUp(name string) (dir string) {
	s.t.Helper()
	written := s.write("last").Signed().Vouches[0].Point.Index
	s.Await(func(client.Status) error {
		dir = filepath.Join(s.t.TempDir(), name)
		m, err := backup.Take(s.t.Context(), s.DataDir(name), dir, 1<<30)
		s.must(err)
		_, bases, err := backup.Bases(s.Charter, []*backup.Manifest{m})
		s.must(err)
		if bases[0].Index < written {
			return errors.New("no newer receipt comes")
		}
		return nil
	})
	return dir
}

func (s *scene) wipe(names ...string) {
	s.Stop(names...)
	for _, name := range names {
		s.must(os.RemoveAll(s.DataDir(name)))
	}
}

func (s *scene) councillors() (names []string) {
	for _, id := range s.Charter.Councillors() {
		names = append(names, s.Charter.Member(id).Name)
	}
	return names
}

// lose wipes servers while the council is stopped, so that they cannot hand over their seats.
func (s *scene) lose(names ...string) {
	s.Stop(s.councillors()...)
	s.wipe(names...)
	s.Start(s.councillors()...)
}

// advice returns the needed amendment, once it has some text.
func (s *scene) advice(with string, gone ...string) (advice string) {
	s.t.Helper()
	var ids []charter.ID
	for _, name := range gone {
		ids = append(ids, s.Charter.ServerCalled(name).ID)
	}
	s.Await(func(status client.Status) error {
		if advice = status.NeededAmendment(s.Charter, ids...); !strings.Contains(advice, with) {
			return fmt.Errorf("the advice is %q, for %+v", advice, status.Shards[0])
		}
		return nil
	})
	return advice
}

func (s *scene) follow(advice string) {
	s.t.Helper()
	words := strings.Fields(advice)
	parts := strings.Split(words[1], "/")
	number, err := strconv.ParseUint(parts[1], 10, 64)
	s.must(err)
	changes := []charter.Change{{Kind: charter.Recover, Epoch: number, Term: time.Now().Format(time.RFC3339), Name: parts[2]}}
	if len(parts) == 4 {
		changes[0].Name, changes[0].Seats, changes[0].Base = "", strings.Split(parts[2], ","), parts[3]
	}
	if len(words) == 4 {
		for name := range strings.SplitSeq(words[3], ",") {
			m := s.Charter.ServerCalled(name)
			changes = append(changes, charter.Change{Kind: charter.EvictServer, Name: m.Name, Key: m.Key.String()})
		}
	}
	s.Amend(changes...)
}

func (s *scene) discard(name string) error {
	s.Stop(name)
	defer s.Start(name)
	return server.WithOffline(s.DataDir(name), func(o *server.Offline) error { return o.Discard(0) })
}

func TestASurvivorKeepsEveryWrite(t *testing.T) {
	s := newScene(t, 4, 4)
	s.put("early")
	old := s.backUp(s.a)
	s.put("late")
	s.lose(s.a, s.b)
	s.must(os.Rename(old, s.DataDir(s.a)))
	s.Start(s.a, s.b)
	s.follow(s.advice("/" + s.c))
	s.AwaitHome()
	s.expect("early", true)
	s.expect("late", true)
}

func TestMembersThatAreAwayCallForNoAmendmentUntilTheyAreGone(t *testing.T) {
	s := newScene(t, 4, 8)
	s.put("kept")
	s.lose(s.a, s.b)
	s.Await(func(status client.Status) error {
		if advice := status.NeededAmendment(s.Charter); advice != "" {
			t.Fatalf("the advice is %q", advice)
		}
		if h := status.Shards[0]; h.Cause != client.MembersAway {
			return fmt.Errorf("the cause is %q", h.Cause)
		}
		return nil
	})
	s.follow(s.advice("/"+s.c, s.a, s.b))
	s.expect("kept", true)
}

func TestWithNoSurvivorTheNewestBackupIsTheBase(t *testing.T) {
	s := newScene(t, 4, 4)
	older := s.backUp(s.a)
	s.put("kept")
	newer := s.backUp(s.b)
	lost := s.put("lost")
	s.lose(s.a, s.b, s.c)
	s.must(errors.Join(os.Rename(older, s.DataDir(s.a)), os.Rename(newer, s.DataDir(s.b))))
	s.Start(s.a, s.b, s.c)
	s.follow(s.advice(":"))
	s.AwaitHome()
	s.expect("kept", true)
	s.expect("lost", false)
	if next := s.put("next"); next <= lost {
		t.Fatalf("revision %d follows %d", next, lost)
	}
}

func TestAShardWhoseServersAreAllGoneBeginsEmptyOnOthers(t *testing.T) {
	s := newScene(t, 4, 8, shortenLease)
	s.put("lost")
	s.lose(s.a, s.b, s.c)
	s.follow(s.advice("/empty --evict ", s.a, s.b, s.c))
	s.expect("lost", false)
}

// seatStandIn replaces c by a server that lacks the records. That rightly fetches them if the machine stalls as it is seated,
// so the scene is set again until one lacks them.
func (s *scene) seatStandIn() charter.ID {
	for ctx := labtest.Context(s.t); ctx.Err() == nil; {
		s.wipe(s.c)
		var h client.ShardStatus
		s.Await(func(status client.Status) error {
			if h = status.Shards[0]; !h.Serving || slices.Contains(h.Members[:], s.Charter.ServerCalled(s.c).ID) {
				return errors.New("it is not replaced")
			}
			return nil
		})
		if len(h.StandIns) == 1 {
			return h.StandIns[0]
		}
		s.Start(s.c)
		s.AwaitHome()
		for _, id := range h.Members {
			if name := s.Charter.Member(id).Name; name != s.a && name != s.b {
				s.wipe(name)
				s.Start(name)
			}
		}
	}
	s.t.Fatal("every stand-in has fetched the records")
	return 0
}

func (s *scene) awaitStandIn(except ...string) (standIn charter.ID) {
	s.Await(func(status client.Status) error {
		if h := status.Shards[0]; h.Serving && len(h.StandIns) == 1 && !slices.Contains(except, s.Charter.Member(h.StandIns[0]).Name) {
			standIn = h.StandIns[0]
			return nil
		}
		return errors.New("nobody stands in")
	})
	return standIn
}

func TestAStandInAndABackupTogetherKeepEveryWrite(t *testing.T) {
	s := newScene(t, 4, 4)
	s.put("early")
	standIn := s.seatStandIn()
	old := s.backUp(s.a)
	s.put("late")
	s.lose(s.a, s.b)
	s.must(os.Rename(old, s.DataDir(s.a)))
	s.Start(s.a, s.b, s.c)
	advice := s.advice("recover")
	if !strings.HasSuffix(advice, "/"+s.Charter.Member(standIn).Name) {
		t.Fatalf("the first advice is %q", advice)
	}
	s.follow(advice)
	s.expect("early", true)
	s.expect("late", true)
}

// The stand-in has writes that nobody has the records for. So it cannot close, and its copy must outlast the new era.
func TestAStandInThatCannotFillIsSalvaged(t *testing.T) {
	s := newScene(t, 4, 4)
	s.put("kept")
	old := s.backUp(s.a)
	s.put("lost")
	s.backUp(s.a)
	standIn := s.seatStandIn()
	s.put("frozen")
	s.lose(s.a, s.b)
	s.must(os.Rename(old, s.DataDir(s.a)))
	s.Start(s.a, s.b, s.c)
	s.follow(s.advice("/" + s.a + ","))
	s.AwaitHome()
	s.expect("kept", true)
	s.expect("lost", false)
	var listed []string
	lists := func(files int) func(client.Status) error {
		return func(status client.Status) error {
			own := status.Servers[slices.IndexFunc(status.Servers, func(s client.ServerStatus) bool { return s.ID == standIn })]
			if listed = own.Salvaged; !own.Reachable || own.Starting || len(listed) != files || len(status.Shards[0].Frozen) > 0 {
				return fmt.Errorf("its files are %v, and the frozen copies %v", listed, status.Shards[0].Frozen)
			}
			return nil
		}
	}
	s.Await(lists(1))
	path := filepath.Join(s.DataDir(s.Charter.Member(standIn).Name), salvage.FolderName, listed[0])
	content, err := os.ReadFile(path)
	s.must(err)
	file, err := salvage.Read(charter.NewChecker(s.Charter), content)
	s.must(err)
	_, err = salvage.Apply(s.Charter, []*salvage.File{file}, func(op client.Op) (*client.Result, error) { return s.do(op), nil })
	s.must(err)
	s.expect("frozen", true)
	_, err = salvage.SignOff(path)
	s.must(err)
	s.Await(lists(0))
	if err := s.discard(s.b); !errors.Is(err, member.ErrSound) {
		t.Fatalf("discarding a sound copy gives %v", err)
	}
}

// succeed founds a successor on some manifests, and on whatever is in the servers' directories. No copy may be frozen, but for one that the scene expects.
func (s *scene) succeed(manifests []*backup.Manifest, changes ...charter.Change) {
	s.t.Helper()
	for _, name := range s.councillors() {
		key, err := council.Init(s.DataDir(name))
		s.must(err)
		changes = append(changes, charter.Change{Kind: charter.RotateKey, Name: name, Key: key.String()})
	}
	plan, err := backup.Propose(s.Charter.At(0), changes, manifests, time.Now().Format(time.RFC3339))
	s.must(err)
	c, a := plan.Predecessor, plan.Amendment
	for firm := range charter.Firm(c.Firms()) {
		s.must(drafting.SignAmendment(c, a, chartertest.Key(c.FirmName(firm))))
	}
	successor, err := c.Succeed(a)
	s.must(err)
	for _, id := range c.Servers() {
		dir := s.DataDir(c.Member(id).Name)
		if _, err := os.Stat(dir); err != nil {
			continue
		}
		s.must(backup.BeginUse(dir))
		s.must(server.WithOffline(dir, func(o *server.Offline) error {
			fates, err := o.Adopt(successor)
			if frozen := fates.Frozen(); !slices.Equal(frozen, fates.Lacking()) || (frozen != nil) != (id == s.frozen) {
				s.t.Errorf("the frozen copies in %s are %v", dir, frozen)
			}
			return err
		}))
	}
	s.Found(successor)
	s.caller = s.Client("c2")
}

func TestASuccessorKeepsEveryWriteOnASurvivingDisk(t *testing.T) {
	loseCouncil(t, func(s *scene) []string { // an absent member, and two stand-ins in turn
		away := []string{s.c}
		for range 2 {
			s.Stop(away...)
			s.put("between")
			away = append(away, s.Charter.Member(s.awaitStandIn(away...)).Name)
			s.backUp(s.a) // so the next stand-in begins at a later receipt
		}
		return away
	})
}

func TestLongASuccessorKeepsAllThatALeaderHas(t *testing.T) {
	labtest.Long(t)
	loseCouncil(t, func(s *scene) []string { return []string{s.a} })
}

func TestLongASuccessorKeepsAllThatAFollowerHas(t *testing.T) {
	labtest.Long(t)
	loseCouncil(t, func(s *scene) []string { return []string{s.b} })
}

// loseCouncil leaves only some servers' disks, just after some writes of which the last has no stored receipt.
func loseCouncil(t *testing.T, survivors func(*scene) []string) {
	s := newScene(t, 5, 5)
	kept, all := survivors(s), []string{"s1", "s2", "s3", "s4", "s5"}
	s.put("early")
	s.put("late")
	images := map[string]string{}
	for _, name := range kept { // a planned stop would take some seconds, in which a receipt is stored
		images[name] = filepath.Join(t.TempDir(), name)
		s.must(os.CopyFS(images[name], os.DirFS(s.DataDir(name))))
	}
	s.wipe(s.councillors()...)
	s.wipe(all...)
	var manifests []*backup.Manifest
	for name, image := range images {
		m, err := backup.Describe(image, image+"-kept")
		s.must(errors.Join(err, os.Rename(image, s.DataDir(name))))
		manifests = append(manifests, m)
	}
	s.succeed(manifests)
	s.expect("early", true)
	s.expect("late", true)
}

func TestASuccessorStartsAboveRevisionsThatAreAheadOfEveryClock(t *testing.T) {
	s := newScene(t, 4, 4)
	s.Amend(charter.Change{Kind: charter.SetTerm, Name: "start", Term: time.Now().Add(time.Hour).UTC().Format(time.RFC3339)})
	start, before := reference.TimeOf(s.Charter.StartOfTime()), uint64(0)
	for before < uint64(start)+uint64(3*time.Second) { // so that the old start is not enough
		before = s.put("kept")
	}
	s.wipe(s.councillors()...)
	var manifests []*backup.Manifest
	s.Stop("s1", "s2", "s3", "s4")
	for _, name := range []string{s.a, s.b, s.c} {
		m, err := backup.Describe(s.DataDir(name), filepath.Join(t.TempDir(), name))
		s.must(err)
		manifests = append(manifests, m)
	}
	s.succeed(manifests)
	if start := reference.TimeOf(s.Charter.StartOfTime()); uint64(start) <= before {
		t.Fatalf("the successor starts %v below a revision", reference.Time(before).Sub(start))
	}
	s.expect("kept", true)
	if next := s.put("new"); next <= before {
		t.Fatalf("revision %d follows %d", next, before)
	}
}

func TestASuccessorServesFromOneBackup(t *testing.T) {
	s := newScene(t, 4, 8)
	s.Amend(charter.Change{Kind: charter.SetTerm, Name: "absence", Term: "20m"})
	older := s.backUp(s.a)
	s.put("kept")
	newer := s.backUp(s.c)
	lost := s.put("lost")
	s.wipe(s.councillors()...)
	s.wipe("s1", "s2", "s3", "s4", "s5", "s6", "s7", "s8")

	var manifests []*backup.Manifest
	for _, dir := range []string{older, newer} {
		m, err := backup.ReadManifest(dir)
		s.must(err)
		manifests = append(manifests, m)
	}
	s.must(errors.Join(os.Rename(older, s.DataDir(s.a)), os.Rename(newer, s.DataDir(s.c))))
	s.succeed(manifests, charter.Change{Kind: charter.DrainServer, Name: s.c}) // so the base is on no member's disk
	s.expect("kept", true)
	s.expect("lost", false)
	if next := s.put("kept"); next <= lost {
		t.Fatalf("revision %d follows %d", next, lost)
	}
	history, err := s.caller.History(labtest.Context(t), []byte("kept"), client.HistoryOptions{})
	if s.must(err); len(history.Versions) != 2 {
		t.Fatalf("the key has %d versions", len(history.Versions))
	}
	s.Amend(charter.Change{Kind: charter.SetTerm, Name: "absence", Term: "30m"})
	s.Stop(s.a)
	s.Start(s.a)
	s.AwaitHome()
}

func TestASuccessorJoinsAStandInsBackupToOlderRecords(t *testing.T) {
	for name, hasLaterDisk := range map[string]bool{"as described": false, "with a later disk, which is frozen": true} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, 4, 4)
			standIn := s.Charter.Member(s.seatStandIn())
			copies := map[string]string{s.a: s.backUp(s.a)}
			written := s.write("late").Signed().Vouches[0].Point.Index
			records, err := backup.ReadManifest(copies[s.a])
			s.must(err)
			copyStandIn := func() (manifests []*backup.Manifest) {
				s.Await(func(client.Status) error {
					copies[standIn.Name] = filepath.Join(t.TempDir(), standIn.Name)
					m, err := backup.Take(t.Context(), s.DataDir(standIn.Name), copies[standIn.Name], 1<<30)
					s.must(err)
					manifests = []*backup.Manifest{records, m}
					if _, bases, err := backup.Bases(s.Charter, manifests); err != nil || bases[0].Index < written {
						return errors.Join(err, errors.New("the base lacks a write that the stand-in's copy has"))
					}
					return nil
				})
				return manifests
			}
			manifests := copyStandIn()
			if hasLaterDisk {
				written, s.frozen = s.write("lost").Signed().Vouches[0].Point.Index, standIn.ID
				copyStandIn()
			}
			s.wipe(s.councillors()...)
			s.wipe("s1", "s2", "s3", "s4")
			for name, dir := range copies {
				s.must(os.Rename(dir, s.DataDir(name)))
			}
			s.succeed(manifests)
			s.expect("late", true)
			s.expect("lost", false)
		})
	}
}

func TestADamagedCopyIsRefused(t *testing.T) {
	s := newScene(t, 4, 4)
	s.put("kept")
	sound := filepath.Join(t.TempDir(), "copy")
	m, err := backup.Take(t.Context(), s.DataDir(s.a), sound, 1<<30)
	s.must(err)
	largest := slices.MaxFunc(m.Files, func(a, b backup.File) int { return int(a.Size - b.Size) })
	for name, damage := range map[string]func(path string) error{
		"missing":   os.Remove,
		"truncated": func(path string) error { return os.Truncate(path, largest.Size-1) },
		"changed":   func(path string) error { return os.WriteFile(path, make([]byte, largest.Size), 0o600) },
	} {
		dir := t.TempDir()
		s.must(errors.Join(os.CopyFS(dir, os.DirFS(sound)), m.CheckCopy(dir), damage(filepath.Join(dir, largest.Name))))
		if m.CheckCopy(dir) == nil || backup.BeginUse(dir) == nil {
			t.Errorf("a copy with a %s file is taken", name)
		}
		if s.must(os.Remove(filepath.Join(dir, backup.ManifestFile))); backup.BeginUse(dir) == nil {
			t.Errorf("a copy with a %s file and no manifest is taken", name)
		}
	}
	s.Stop(s.a)
	described := filepath.Join(t.TempDir(), "described")
	_, err = backup.Describe(s.DataDir(s.a), described)
	if s.must(err); backup.BeginUse(described) == nil {
		t.Error("a description is taken for a disk")
	}
}

// L2024: the three machines are lost with their keys. One leaves a backup, and one its disk, which has a later write.
func TestAServersNewKeyTakesOverItsBackupOrDisk(t *testing.T) {
	s := newScene(t, 4, 4)
	s.put("backed up")
	copied, image := s.backUp(s.a), filepath.Join(t.TempDir(), s.b)
	s.put("late")
	s.Stop(s.councillors()...) // or the three would hand over their seats
	s.Stop(s.a, s.b, s.c)
	s.must(errors.Join(os.Rename(s.DataDir(s.b), image), os.RemoveAll(s.DataDir(s.a)), os.RemoveAll(s.DataDir(s.c))))
	s.Start(s.councillors()...)
	var rotations []charter.Change
	var lostKeys []string
	for _, name := range []string{s.a, s.b, s.c} {
		lostKeys = append(lostKeys, s.Charter.Named(name).Key.String())
		rotation := chartertest.RotateKey(s.Charter, name)
		rotation.Address = labtest.Address(t)
		rotations = append(rotations, rotation)
	}
	s.Amend(rotations...)
	unasked := server.Config{Charter: s.Charter, Key: chartertest.KeyOf(s.Charter, s.Charter.Named(s.b).ID), Dir: image}
	if err := backup.Run(labtest.Context(t), unasked); err == nil || !strings.Contains(err.Error(), "ledgerwatch adopt") {
		t.Errorf("on the earlier key's own disk, a server gives %v", err)
	}
	for range 2 {
		s.must(server.WithOffline(image, func(o *server.Offline) error { _, err := o.Adopt(s.Charter); return err }))
	}
	s.must(errors.Join(os.Rename(copied, s.DataDir(s.a)), os.Rename(image, s.DataDir(s.b))))
	s.Start(s.a, s.b, s.c)
	s.follow(s.advice(":", lostKeys...))
	s.expect("backed up", true)
	s.expect("late", true)
}

// L626. A copy's label has it refused at once. An older program's copy has an empty label, and only the disk's own checks guard that.
func TestACopyThatHasLostBothMarksIsWholeOrFails(t *testing.T) {
	s := newScene(t, 4, 4)
	s.put("kept")
	sound := filepath.Join(t.TempDir(), "copy")
	m, err := backup.Take(t.Context(), s.DataDir(s.a), sound, 1<<30)
	s.must(err)
	describe := func(isLabelled bool, file string, damage func(string) error) (isWhole bool, err error) {
		dir := t.TempDir()
		s.must(errors.Join(os.CopyFS(dir, os.DirFS(sound)), damage(filepath.Join(dir, file))))
		s.must(errors.Join(os.Remove(filepath.Join(dir, backup.ManifestFile)), os.RemoveAll(filepath.Join(dir, "0-backup"))))
		if !isLabelled {
			s.must(store.LabelCopy(dir, false))
		}
		shown, err := backup.Describe(dir, filepath.Join(t.TempDir(), "described"))
		return err == nil && slices.Equal(shown.Shards[0].Receipt, m.Shards[0].Receipt), err
	}
	if isWhole, err := describe(false, "", func(string) error { return nil }); !isWhole {
		t.Fatalf("even a sound copy with an empty label is not read whole, so damage would show nothing: %v", err)
	}
	for _, file := range m.Files {
		for name, damage := range map[string]func(string) error{"missing": os.Remove, "cut": func(path string) error { return os.Truncate(path, file.Size/2) }} {
			for _, isLabelled := range []bool{true, false} {
				if isWhole, err := describe(isLabelled, file.Name, damage); err == nil && !isWhole {
					t.Errorf("with %s %s (labelled: %t), it passes for an older disk", file.Name, name, isLabelled)
				}
			}
		}
	}
}
