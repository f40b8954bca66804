package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/history"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A versionCheck is the oracle's look at the versions of one shard.
type versionCheck struct {
	reading bool
	passed  bool
	lack    error // of the last attempt
}

// checkVersions demands that every honest replica keeps every version behind the heads that two
// firms sign for, and that those are the clients' writes. No run lasts long enough for any to expire.
func (r *recovery) checkVersions() {
	for shard := range charter.Shard(r.shards) {
		check := &r.versions[shard]
		if check.passed || r.damage[shard].twoRogues || r.whyWait(shard) != "" {
			continue
		}
		r.lacks(versioned, "shard %d: %v", shard, check.lack)
		if check.reading {
			continue
		}
		p, key, began := r.steward.process, []byte(r.load.hot[shard][0]), r.now
		check.reading = true
		p.do(func() {
			p.session.Start(session.Op{Kind: replica.Get, Key: key, Heads: true}, 10*sec, func(read *session.Result, err error) {
				if err == nil {
					err = r.judgeVersions(shard, read, began)
				}
				check.reading, check.passed, check.lack = false, err == nil, err
			})
		})
	}
}

func (r *recovery) judgeVersions(shard charter.Shard, read *session.Result, began time.Duration) error {
	d := &r.damage[shard]
	var longest []*replica.Version
	var behind replica.Link
	for _, p := range r.running(r.seats(shard)) {
		list, next := storedVersions(p, shard, read.Heads.OfShard, replica.AlongShard)
		// With two failed seats the third may have left before it had passed the older versions on.
		if next.Revision != 0 && d.unconfirmedUntil == 0 && d.allUntil == 0 {
			return fmt.Errorf("%s lacks the version at revision %d", p, next.Revision)
		}
		if len(list) >= len(longest) {
			longest, behind = list, next
		}
		if next.Revision == 0 {
			page := &evidence.History{Receipt: read.Signed()}
			page.Versions, _ = storedVersions(p, shard, read.Heads.OfKey, replica.AlongKey)
			if v, err := evidence.Judge(r.charter, evidence.File(r.steward.process.checker.Charter(), page), nil); err != nil || v.Timeline.Earlier != 0 {
				return errors.Join(fmt.Errorf("the verifier finds no whole history in what %s keeps", p), err)
			}
		}
	}
	operations := slices.DeleteFunc(slices.Clone(r.load.operations), func(o *operation) bool { return o.shard != shard })
	err := errors.Join(findUnlinked(longest), findUnsent(longest, operations), findLeftOut(longest, behind, operations, d, began))
	if behind.Revision != 0 {
		r.count("histories cut short by two failed seats")
		return err
	}
	return errors.Join(err, r.findUnlisted(shard, longest, operations))
}

// storedVersions follows a chain on a server's disk, and returns the link at which that ends.
func storedVersions(p *process, shard charter.Shard, from replica.Link, along replica.Along) ([]*replica.Version, replica.Link) {
	const all = 1 << 30
	stored, _ := storage.Versions(p.disk, shard, from, along, 0, all, false) // a disk in memory does not fail
	found := frame.Versions{ByHash: map[wire.Hash][]byte{}}
	for _, b := range stored {
		found.ByHash[wire.Sum(b)] = b
	}
	return found.Follow(from, along, 0, all)
}

// findUnlinked looks for a version that does not name its key's last. They are newest first.
func findUnlinked(versions []*replica.Version) error {
	last := map[string]replica.Link{}
	for _, v := range slices.Backward(versions) {
		want, seen := last[string(v.Write.Key)]
		if v.OfKey != want && (seen || v.OfKey.Revision >= versions[len(versions)-1].Revision) {
			return fmt.Errorf("the version of key %q at revision %d names revision %d, and not %d", v.Write.Key, v.Revision, v.OfKey.Revision, want.Revision)
		}
		last[string(v.Write.Key)] = v.Link()
	}
	return nil
}

// A deed is what a write and its version have in common.
type deed struct {
	client charter.ID
	op     replica.Op
	key    string
	value  wire.Hash
}

func deedOf(q *replica.Request) deed { return deed{q.Client, q.Op, string(q.Key), q.Value} }

func (o *operation) deed() deed {
	d := deed{client: charter.ID(o.Client), op: o.Kind, key: o.Key}
	if o.Kind == replica.Put {
		d.value = wire.Sum([]byte(o.Value))
	}
	return d
}

// findUnsent looks for more versions of a kind than their writer sent writes.
func findUnsent(versions []*replica.Version, operations []*operation) error {
	sent := map[deed]int{}
	for _, o := range operations {
		if o.Outcome != history.Refused {
			sent[o.deed()]++
		}
	}
	for _, v := range versions {
		if sent[deedOf(&v.Write)]--; sent[deedOf(&v.Write)] < 0 {
			return fmt.Errorf("member %d did not send the %s of key %q at revision %d", v.Write.Client, v.Write.Op, v.Write.Key, v.Revision)
		}
	}
	return nil
}

// findLeftOut looks for a write that was confirmed by a time, and is not the version at the revision that its writer was told.
func findLeftOut(versions []*replica.Version, behind replica.Link, operations []*operation, d *damage, by time.Duration) error {
	at := map[uint64]deed{}
	for _, v := range versions {
		at[v.Revision] = deedOf(&v.Write)
	}
	for _, o := range operations {
		if !o.confirmed() || o.confirmedAt > by || o.Kind == replica.Get || o.Index <= behind.Revision || d.concedes(o) {
			continue
		}
		changed := o.wrote() && (o.Kind == replica.Put || o.Found)
		if version, found := at[o.Index]; found != changed || changed && version != o.deed() {
			return fmt.Errorf("the versions do not agree with a confirmed write: %s", o.describe())
		}
	}
	return nil
}

// findUnlisted looks for an acknowledged put that a fork has undone, and that no honest server lists as discarded.
func (r *recovery) findUnlisted(shard charter.Shard, versions []*replica.Version, operations []*operation) error {
	// The firms may have evicted the one honest server that had the branch, and it is then asked nothing.
	if slices.ContainsFunc(r.charter.Holders(shard), func(id charter.ID) bool { return !r.member(id).rogue && r.member(id).standing() == charter.Evicted }) {
		return nil
	}
	kept, listed := map[deed]bool{}, map[deed]bool{}
	for _, v := range versions {
		kept[deedOf(&v.Write)] = true
	}
	var disks []storage.Reader
	for _, p := range r.running(r.servers) {
		disks = append(disks, p.disk)
		for _, lost := range p.lost { // a list is lost with its disk, but must have been made
			disks = append(disks, lost.disk)
		}
	}
	for _, disk := range disks {
		stored, _ := storage.Discarded(disk, shard, 0, storage.MaxDiscarded)
		for _, b := range stored {
			if v, err := replica.ParseVersion(b); err == nil {
				listed[deedOf(&v.Write)] = true
			}
		}
	}
	undone := 0
	for _, o := range operations {
		if o.Kind != replica.Put || !o.wrote() || kept[o.deed()] || r.damage[shard].concedes(o) {
			continue
		}
		if undone++; !listed[o.deed()] {
			return fmt.Errorf("a write is undone, and not listed as discarded: %s", o.describe())
		}
	}
	r.result.Counts["puts undone, and listed as discarded"] += undone
	return nil
}
