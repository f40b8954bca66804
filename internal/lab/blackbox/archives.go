package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// archivedWithin is how long after its acknowledgement a write may be lost with all of its disks.
const archivedWithin = 3 * time.Second

// destroyAmidWrites kills nodes at once while a keeper writes, destroys their disks, and makes each server a new one from the archives.
// It returns the time until which every write must be kept.
func (t *trial) destroyAmidWrites(k *keeper, servers []string, others ...string) (keptUntil time.Duration) {
	k.writeUntil(func() {
		t.pass(4 + t.rng.Float64())
		keptUntil = t.now() - archivedWithin
		t.do("pause", slices.Concat(servers, others)...)
		t.do("kill", slices.Concat(servers, others)...)
		k.kill()
	})
	for _, s := range servers {
		must(os.RemoveAll(t.path("old-" + s)))
		t.note("%s", t.say("archive", "rebuild", "archive", "--charter", "charter.json", "--server", s, "--out", "old-"+s))
	}
	t.loseDisks(true, servers...)
	return keptUntil
}

// heldTo returns the time until which a shard must be whole, given from when the commands say that it is in doubt.
// They round down to seconds. A shard that is busy must not be said to be in doubt for much longer than it may be.
func (t *trial) heldTo(keptUntil time.Duration, said time.Time) time.Duration {
	from := said.Sub(t.began)
	if t.shards < manyShards {
		t.rule(restored, from > keptUntil-2*time.Second, "writes are said to be in doubt from %.1f s before the disks were lost", (keptUntil + archivedWithin - from).Seconds())
	}
	return max(from, keptUntil)
}

// shardsFromArchives twice destroys all three disks of some shards amid payments, and restores those from the archives.
func shardsFromArchives(t *trial) {
	t.tearPayments("amended.json", func(t *trial) {
		k := t.newKeeper()
		for _, lost := range [][]string{{"s1", "s2", "s3"}, {"s2", "s3", "s4"}} {
			t.reach("they share a shard", func() bool { return t.sharedBy(3, lost...) != nil })
			keptUntil := t.destroyAmidWrites(k, lost)
			t.mend()
			t.recoverWithDoubts(keptUntil)
			k.start()
			t.expectService(restored, "a restore from the archives")
			t.settle()
			k.checkMissing()
		}
	})
}

// recoverWithDoubts signs what `charter disks` prints, until every shard serves. Only the shards that it says are in doubt may lose writes.
func (t *trial) recoverWithDoubts(keptUntil time.Duration) {
	clear(t.forfeit)
	t.draft()
	for began := t.now(); t.unserved(began) != nil; t.pass(1) {
		if t.now()-began > 2*minute {
			must(fmt.Errorf("no advice makes shards %v serve: %v", t.unserved(began), t.view().Stopped))
		}
		var disks struct {
			Needed  string `json:"needed_amendment"`
			InDoubt []struct {
				After  time.Time
				Shards []int
			} `json:"in_doubt"`
		}
		must(json.Unmarshal([]byte(t.say("charter", "disks", "amended.json", "--key", "keys/observer.key", "--json")), &disks))
		for _, d := range disks.InDoubt {
			for _, shard := range d.Shards {
				t.forfeit[shard] = t.heldTo(keptUntil, d.After)
			}
		}
		if disks.Needed != "" {
			t.signRecover(disks.Needed)
			t.within(20*time.Second, func() bool { return t.unserved(began) == nil })
		}
	}
	if len(t.forfeit) == 0 {
		must(errors.New("no shard was restored"))
	}
}

var firstDoubt = regexp.MustCompile(`(?m)^  from (\S+): shards`)

// unionFromArchives twice destroys the disk of every server and councillor amid payments, and founds a successor on the archives.
func unionFromArchives(t *trial) {
	t.tearPayments("charter.json", func(t *trial) {
		k := t.newKeeper()
		for range 2 {
			t.draft()
			keptUntil := t.destroyAmidWrites(k, t.names(), slices.Concat(t.councillors(), t.gatewayNames())...)
			t.loseDisks(false, t.councillors()...)
			said := firstDoubt.FindStringSubmatch(t.proposeSuccessor())
			if said == nil {
				must(errors.New("`charter succeed` does not say from when writes are in doubt"))
			}
			from, err := time.Parse(time.RFC3339, said[1])
			must(err)
			t.foundSuccessor(t.heldTo(keptUntil, from))
			k.start()
			t.expectService(restored, "the founding of a successor")
			t.settle()
			k.checkMissing()
		}
	})
}

// archiveOutage puts a plain file in the place of one server's archive, and then of all, as when their storage is unmounted.
func archiveOutage(t *trial) {
	since := t.now()
	for _, servers := range [][]string{t.shuffled()[:1], t.names()} {
		// A server that runs would make the directory anew between the two steps.
		swap := func(step func(dir string) error) {
			for _, s := range servers {
				t.do("pause", s)
				must(step(t.path("archive", s)))
				t.do("resume", s)
			}
		}
		swap(func(dir string) error { return errors.Join(os.Rename(dir, dir+".away"), os.WriteFile(dir, nil, 0o644)) })
		t.pass(10)
		swap(func(dir string) error { return errors.Join(os.Remove(dir), os.Rename(dir+".away", dir)) })
		t.settle()
	}
	t.noneFails(archiveWaits, since, 5*time.Second)
}

// readArchives stops a union that has lost no disk. Its archives must then be found sound, and give each busy key's history.
// Once a file is taken from one, that must be found out, and change no history.
func readArchives(t *trial) {
	t.pass(archivedWithin.Seconds())
	t.do("stop", t.names()...)
	verify := []string{"archive", "verify", "archive", "--charter", "charter.json"}
	report, exit, _ := t.run("ledgerwatch", verify...)
	t.rule(archiveJudged, exit == 0, "of honest archives it says: %.2000s", report)
	t.checkArchivedHistories(archiveWhole)
	t.checkArchivedRecords()

	files, err := filepath.Glob(t.path("archive", t.shuffled()[0], "*", "*", "*.archive"))
	must(err)
	must(os.Remove(files[len(files)/2]))
	report, exit, _ = t.run("ledgerwatch", verify...)
	t.rule(archiveJudged, exit == 1 && bytes.Contains(report, []byte("MISSING")), "without a file its status is %d", exit)
	t.checkArchivedHistories(archiveJudged)
}

// checkArchivedHistories holds the archives against the histories that were read back, which the judge holds against all answers.
func (t *trial) checkArchivedHistories(p promise) {
	for _, c := range t.record() {
		if !c.Final || c.Op != "history" || c.Outcome != saw || !strings.HasPrefix(c.Key, prefix+"hot-") {
			continue
		}
		var archived struct {
			Versions []struct {
				Revision int64 `json:",string"`
				Op, Firm string
				speltValue
			}
		}
		out, _, err := t.run("ledgerwatch", "archive", "history", c.Key, "archive", "--charter", "charter.json", "--json", "--out", "archived.history")
		var versions []Version
		err = errors.Join(err, json.Unmarshal(out, &archived))
		for _, v := range archived.Versions {
			versions = append(versions, Version{v.Revision, v.Op, v.Firm, map[string]string{"put": v.digest()}[v.Op]})
		}
		exit := t.verifyFile("archived.history").Exit
		t.rule(p, slices.Equal(versions, c.Versions) && exit == genuine, "%s has %d versions, and the archives %d; the verifier's status is %d (%v)", c.Key, len(c.Versions), len(versions), exit, err)
		_ = os.Remove(t.path("archived.history")) // if there is none, the verifier has said so
	}
}

// checkArchivedRecords exports the records as they were at the revision of a write in the middle of the trial.
func (t *trial) checkArchivedRecords() {
	writes := slices.DeleteFunc(t.record(), func(c *Call) bool { return c.Outcome != wrote })
	at := writes[len(writes)/2].Rev
	_, _, err := t.run("ledgerwatch", "archive", "export", "archive", "--charter", "charter.json", "--prefix", prefix, "--revision", fmt.Sprint(at), "--out", "then.export")
	lines, _ := os.ReadFile(t.path("then.export")) // if it failed, it has no record
	t.expectRecordsAt(archiveWhole, at, lines, err)
}
