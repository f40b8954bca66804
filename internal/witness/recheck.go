package witness

import (
	"bytes"
	"math"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A server that leaves a shard or loses its disk ends its line, and one that arrives has seen none of the others'.
// So a true receipt may be in a part of a stream that nothing ties to this replica's log. The
// client then brings the reply itself, and the witness looks it up in its own replica's history of that key.

const (
	// maxVersionsBack bounds the versions of a key that are read for one reply. The next try goes on by the shortcuts that this one has left.
	maxVersionsBack = 1 << 11
	// maxDepth is how far back those are sure to reach. A receipt from further back is given up.
	maxDepth = maxShortcuts * shortcutLength / 2
	// versionCost is what reading one version costs, in hashes.
	versionCost = 64
	// knownVersionCost is what passing one costs that was read for an earlier reply of the same report.
	knownVersionCost = 1
	// replyCost is what the rest of a lookup costs.
	replyCost = 16
	// bytesPerHash is how much of a table of sessions is parsed in the time of one hash.
	bytesPerHash = 16
)

// recheckFor looks up a reply if its bringer's firm can pay for that.
func (w *Witness) recheckFor(from charter.ID, s *frame.Sighting, budget *int) frame.Verdict {
	payer, now, before := &w.quotaOf(from).lookups, w.World.Now(), *budget
	if !payer.has(0, now) {
		return frame.Ahead
	}
	verdict := w.recheck(s.Stream, s.Reply, s.After, budget)
	payer.spend(before-*budget, now)
	return verdict
}

// recheck reports whether this server's replica has committed what a reply says, and takes the work from a budget.
func (w *Witness) recheck(stream chain.Stream, entry []byte, after replica.ShortPoint, budget *int) frame.Verdict {
	s := w.shards[stream.Shard]
	if !w.seatedIn(stream.Shard) || *budget < maxVersionsBack*versionCost {
		return frame.Ahead
	}
	reply, err := replica.ParseReply(entry)
	// All below rests on the index being committed here. Its point shows that only if the sum has not wrapped round.
	if err != nil || !reply.Status.Succeeded() || reply.Point().Index < reply.Index {
		return frame.Gone
	}
	own := w.Own(s.id)
	if v := own.View(); !v.CaughtUp || s.state.HasFallback() { // see mayConfirm
		return frame.Ahead
	} else if v.Commit < reply.Point().Index {
		if a := w.find(stream.Server, s.id); a != nil && a.mayHaveCommittedMore(stream) {
			return frame.Ahead
		}
		return frame.Gone
	} else if !s.agreedThrough(reply.Point().Index) || w.inDoubt(stream.Server, s.id) {
		return frame.Ahead
	}
	// A client holds the shard to the point of a confirmed result for ever, and the key's history may be the same on two branches.
	if passed, known, err := s.state.Passed(own, reply.Point()); err != nil {
		w.Fail(err)
		return frame.Ahead
	} else if !known && w.AwaitsPrints != nil && w.AwaitsPrints(s.id) {
		return frame.Ahead
	} else if !passed {
		return frame.Gone
	}
	// A write that changed nothing leaves no version, so a history that lacks it agrees with it too. If it was decided
	// only on another branch of a fork, a rogue could still have it applied here, over a later write.
	changedNothing := reply.Request.Op != replica.Get && !reply.Changed()
	mayHaveApplied := reply.Status == replica.Conflict
	if changedNothing {
		spent, conflicted, read := own.Spent(&reply.Request)
		mayHaveApplied = mayHaveApplied && !conflicted
		if *budget -= read / bytesPerHash; !spent {
			return frame.Gone
		}
	}
	path, err := w.walkOf(s, reply.Request.Key, budget)
	if err != nil {
		w.Fail(err)
		return frame.Ahead
	}
	// The walk ends at the version that the request found. But a swap that failed may have applied before that, from earliest on.
	floor, earliest := reply.Index, reply.Index
	if mayHaveApplied {
		if earliest, err = w.earliestApplied(s, &reply.Request, after, budget); err != nil {
			w.Fail(err)
			return frame.Ahead
		}
	}
	if reply.Request.Op == replica.Get {
		floor++
	}
	var found, next *replica.Version
	var making shortcut
	at := (*path)[0]
	if !changedNothing { // that must see every later version
		at = path.lastFrom(floor)
	}
	for walked := 0; at.Revision != 0 && (found == nil || at.Revision >= earliest); walked++ {
		if found != nil {
			floor = earliest
		}
		at = w.shortcuts.follow(path, at, floor, &reply.Request, budget)
		version := w.version(s, at.Link, budget)
		if version == nil && w.expectsVersions(s) {
			return frame.Ahead
		}
		switch {
		case version == nil, at.depth > maxDepth, changedNothing && leftBy(version, &reply.Request):
			return frame.Gone
		case walked == maxVersionsBack:
			return frame.Ahead
		case found != nil:
		case at.Revision >= floor:
			next = version
		default:
			found = version
		}
		w.shortcuts.extend(&making, at.Link, version)
		at = path.pass(at, version.OfKey, 1)
	}
	if reply.Heads != nil {
		return w.verdictOnHeads(s, reply, found, budget)
	}
	return verdictOn(reply, found, next)
}

// earliestApplied returns the lowest revision at which a conditional write may have applied. That is after its condition
// first held, but the condition that a key is absent holds from the start, and again after each delete.
//
// It is also after any point of this log that its client had seen before it signed. A print covers every entry before it,
// and nobody can foresee a signature. So it does not matter who showed the client that point, if this log has passed it.
func (w *Witness) earliestApplied(s *shard, q *replica.Request, after replica.ShortPoint, budget *int) (uint64, error) {
	earliest := min(q.Expected(), math.MaxUint64-1) + 1
	if after.Index < earliest {
		return earliest, nil
	}
	*budget -= replyCost
	passed, _, err := s.state.Passed(w.Own(s.id), after)
	if passed {
		earliest = after.Index + 1
	}
	return earliest, err
}

// walkOf returns what this report has seen of a key's versions, which is at least the link to its newest.
func (w *Witness) walkOf(s *shard, key []byte, budget *int) (*walk, error) {
	name := walkKey{s.id, wire.Sum(key)}
	if w.walks[name] == nil {
		*budget -= versionCost // for the record
		record, err := w.Own(s.id).Lookup(s.state, name.key)
		if err != nil {
			return nil, err
		}
		w.walks[name] = &walk{{Link: replica.Newest(&record)}}
	}
	*budget -= replyCost
	return w.walks[name], nil
}

// expectsVersions reports whether this server's replica is missing versions that it may yet fetch.
func (w *Witness) expectsVersions(s *shard) bool {
	missing, _ := s.state.Missing()
	return missing.Revision != 0 && (w.LostVersions == nil || !w.LostVersions(s.id))
}

// mayHaveCommittedMore reports whether a stream that has ended may have committed what this replica has yet to get.
// That this one seems to be caught up shows nothing, since a leader that was deposed out of its hearing seems so too.
// But a later stream of that server, once it has caught up, has all that was committed before it began.
func (a *audit) mayHaveCommittedMore(stream chain.Stream) bool {
	if goesOn := stream == a.target.stream && !a.admittedLost(stream, chain.MaxPosition); goesOn || !a.present() {
		return false
	}
	theirs := a.replay.replica
	return theirs == nil || theirs.Stream() == stream.ID() || theirs.Stream().Number < stream.Number ||
		!theirs.View().CaughtUp || theirs.Committed().Index > a.own().Committed().Index
}

// version returns the version that a link names, or nil if it is not on this disk. The receipts of a busy key
// all lead back through the same versions, so a report pays for reading each only once.
func (w *Witness) version(s *shard, link replica.Link, budget *int) *replica.Version {
	if version := w.versionsRead[link]; version != nil {
		*budget -= knownVersionCost
		return version
	}
	*budget -= versionCost
	version, err := s.state.Linked(link)
	if err != nil {
		w.Fail(err)
	}
	w.versionsRead[link] = version
	return version
}

func (w *Witness) readVersion(s *shard, revision uint64, budget *int) []byte {
	*budget -= versionCost
	encoded, err := storage.Version(w.Disk, s.id, revision)
	if err != nil {
		w.Fail(err)
	}
	return encoded
}

// verdictOnHeads compares the answer to a request for a history with the version of its key that the request found,
// which may be nil, and with the shard's newest at the time. That one's hash covers every write before it.
func (w *Witness) verdictOnHeads(s *shard, reply *replica.Reply, found *replica.Version, budget *int) frame.Verdict {
	var ofKey replica.Link
	if found != nil {
		ofKey = found.Link()
	}
	if reply.Heads.OfKey != ofKey {
		return frame.Gone
	}
	if newest := w.newestAt(s, reply.Index, budget); newest.Revision <= reply.Index && newest == reply.Heads.OfShard {
		return frame.Confirmed
	}
	if w.expectsVersions(s) {
		return frame.Ahead
	}
	return frame.Gone
}

// newestAt returns what the first version after a committed index names as the shard's newest before it.
// That is the newest at the index, unless some versions are not on this disk.
func (w *Witness) newestAt(s *shard, index uint64, budget *int) replica.Link {
	newest := w.Own(s.id).NewestVersion()
	for revision := index + 1; revision <= min(newest.Revision, index+maxVersionsBack); revision++ {
		if next, err := replica.ParseVersion(w.readVersion(s, revision, budget)); err == nil {
			return next.OfShard
		}
	}
	return newest
}

// leftBy reports whether a version, which may be nil, is that of a write.
func leftBy(v *replica.Version, q *replica.Request) bool {
	return v != nil && bytes.Equal(v.Write.AppendBody(nil), q.AppendBody(nil))
}

// verdictOn compares a reply with the version of its key that the request found, and the one after that. Either may be nil.
func verdictOn(reply *replica.Reply, found, next *replica.Version) frame.Verdict {
	var record trie.Record
	if found != nil && found.Write.Op == replica.Put {
		record = trie.Record{Revision: found.Revision, Value: found.Write.Value, Writer: uint32(found.Write.Client)}
	}
	q, said := &reply.Request, &reply.Record
	var newest uint64
	if found != nil {
		newest = found.Revision
	}
	agrees, holds := said.Revision == record.Revision, q.MayFollow(newest, record.Revision != 0)
	switch {
	case q.Op == replica.Get:
		agrees = agrees && said.Value == record.Value && said.Writer == record.Writer
	case reply.Status == replica.Conflict:
		agrees = agrees && !holds
	case q.Op == replica.Delete && record.Revision == 0: // it leaves no version
		agrees = agrees && holds
	default:
		agrees = agrees && leftBy(next, q) && next.Revision == reply.Index
	}
	if agrees {
		return frame.Confirmed
	}
	return frame.Gone
}
