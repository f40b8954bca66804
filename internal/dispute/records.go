package dispute

import (
	"cmp"
	"encoding/hex"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/wire"
)

const (
	maxLosses = 16 // for each server; one is enough to mark its record
	// Besides the newest, the cleared challenges that are kept and their answers have no more than maxClearedBytes.
	maxCleared, maxClearedBytes = 64, 32 << 20
)

// A File is a piece of evidence that a tracker holds.
type File struct {
	ID     string
	Server charter.ID
	Kind   evidence.Kind

	item evidence.Item // nil for a proof, which is only in the store
}

func fileID(h wire.Hash) string { return hex.EncodeToString(h[:12]) }

// A serverRecord is everything that a member holds about one server.
type serverRecord struct {
	id     charter.ID
	proof  *File
	losses []*File

	// Only the changes of state in challenge.go write these three.
	queued  []*pending
	open    []*pending // delivering or overdue, oldest first
	overdue int        // how many of those are overdue

	untraced []charter.Shard // see [Tracker.Untraced]
	unsigned bool            // see [Tracker.Unsigned]

	relay      relayPolicy
	witnessed  witnessCache
	nextWantAt time.Duration // when evidence on this server may next be asked for

}

func (s *serverRecord) suspected() bool { return s.overdue > 0 || len(s.untraced) > 0 || s.unsigned }

// standing says what evidence there is on the server.
func (s *serverRecord) standing() frame.Standing {
	return frame.Standing{Server: s.id, Exposed: s.proof != nil, Suspected: s.suspected(), Losses: uint32(len(s.losses))}
}

// firstOpen returns the oldest open challenge that matches, or nil.
func (s *serverRecord) firstOpen(matches func(*pending) bool) *pending {
	if i := slices.IndexFunc(s.open, matches); i >= 0 {
		return s.open[i]
	}
	return nil
}

// serverRecords holds a record for each server that has come up in a dispute.
type serverRecords struct {
	byID   map[charter.ID]*serverRecord
	sorted []*serverRecord // by ID, so that a simulation repeats
}

func (r *serverRecords) find(id charter.ID) *serverRecord { return r.byID[id] }

func (r *serverRecords) findOrAdd(id charter.ID) *serverRecord {
	s := r.byID[id]
	if s == nil {
		s = &serverRecord{id: id}
		i, _ := slices.BinarySearchFunc(r.sorted, id, func(s *serverRecord, id charter.ID) int { return cmp.Compare(s.id, id) })
		r.byID[id] = s
		r.sorted = slices.Insert(r.sorted, i, s)
	}
	return s
}

// clearedChallenges are the last few that were overdue and then answered, oldest first.
type clearedChallenges []clearedChallenge

type clearedChallenge struct {
	File
	answer *evidence.Answer
	bytes  int
}

func (c *clearedChallenges) add(challenge File, answer *evidence.Answer) {
	excess, bytes := max(0, len(*c)+1-maxCleared), 0
	for i := len(*c) - 1; i >= excess; i-- {
		if bytes += (*c)[i].bytes; bytes > maxClearedBytes {
			excess = i + 1
		}
	}
	size := frame.Size(&frame.Evidence{Item: challenge.item}) + frame.Size(&frame.Evidence{Item: answer})
	*c = append(slices.Delete(*c, 0, excess), clearedChallenge{challenge, answer, size})
}

func (c *clearedChallenges) find(id string) *clearedChallenge {
	if i := slices.IndexFunc(*c, func(c clearedChallenge) bool { return c.ID == id }); i >= 0 {
		return &(*c)[i]
	}
	return nil
}

func (d *Tracker) recordLoss(loss *evidence.Loss) {
	s := d.servers.findOrAdd(loss.Stream.Server)
	// One admission stands for all the shards that an incarnation lost.
	known := slices.ContainsFunc(s.losses, func(f *File) bool {
		return f.item.(*evidence.Loss).Stream.Incarnation == loss.Stream.Incarnation
	})
	if !known && len(s.losses) < maxLosses {
		s.losses = append(s.losses, d.keep(s.id, loss))
		d.Logger.Warn("a server admits losing part of its log", "server", d.name(s.id), "incarnation", loss.Stream.Incarnation)
	}
}

// keep stores a proof or an admission of loss, and has it gossiped.
func (d *Tracker) keep(server charter.ID, item evidence.Item) *File {
	f := &File{ID: fileID(wire.Sum(evidence.Encode(d.Signer.Union, item))), Server: server, Kind: item.Kind(), item: item}
	d.Store.Keep(f.ID, evidence.File(d.charter(), item))
	d.gossipTimer.evidenceChanged(d.World.Now())
	return f
}

// Files lists the proofs, the admissions of loss and the overdue challenges.
func (d *Tracker) Files() (files []File) {
	for _, s := range d.servers.sorted {
		if s.proof != nil {
			files = append(files, *s.proof)
		}
		for _, f := range s.losses {
			files = append(files, *f)
		}
		for _, p := range s.open {
			if p.isOverdue() {
				files = append(files, p.file())
			}
		}
	}
	return files
}

// Cleared lists the last few challenges that were overdue and are now answered.
func (d *Tracker) Cleared() (files []File) {
	for _, c := range d.cleared {
		files = append(files, c.File)
	}
	return files
}

// Find returns a listed file or a challenge that was cleared lately, and for such
// a challenge its answer. Both are nil if there is none.
func (d *Tracker) Find(id string) (evidence.Item, *evidence.Answer) {
	for _, f := range d.Files() {
		if f.ID == id && f.item == nil {
			return d.Proof(f.Server), nil
		} else if f.ID == id {
			return f.item, nil
		}
	}
	if c := d.cleared.find(id); c != nil {
		return c.item, c.answer
	}
	return nil, nil
}
