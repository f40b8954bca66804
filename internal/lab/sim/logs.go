package sim

import (
	"log/slog"
	"math/rand/v2"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
)

// A logTree has every entry that has been in the Raft log of an honest replica of one shard. It branches where logs part.
type logTree map[replica.Point]*logEntry

// A logEntry also stands for the log that ends in it, and for the records that come of that. nil is the empty log.
type logEntry struct {
	replica.Point
	parent    *logEntry       // nil at index 1, and after a snapshot of entries that only rogues have had
	write     replica.Request // Op is 0 if it is no write
	committed bool            // by an honest replica, and that is on its disk
}

// learn adds what a replica holds, and returns the end of its log.
func (t logTree) learn(r *replica.Replica) *logEntry {
	end := t[r.End()]
	if end == nil && r.End().Index > 0 {
		end = t.add(r, r.End().Index)
	}
	return end
}

// add adds a replica's log up to an index, and returns the entry there.
func (t logTree) add(r *replica.Replica, index uint64) *logEntry {
	point, write := r.LoggedAt(index)
	if index > 0 && t[point] == nil {
		e := &logEntry{Point: point, write: write}
		if t[point] = e; index > r.View().Base {
			e.parent = t.add(r, index-1)
		}
	}
	return t[point]
}

// upTo returns the part of a log that ends at an index or before. Where the past is not known, it returns what follows that.
func (e *logEntry) upTo(index uint64) *logEntry {
	for e != nil && e.Index > index && e.parent != nil {
		e = e.parent
	}
	return e
}

// includes reports whether a log has an entry, or may have.
func (e *logEntry) includes(other *logEntry) bool {
	at := e.upTo(other.Index)
	return at == other || at != nil && at.Index > other.Index
}

// partsFrom reports whether a log has an entry in the place of one that leads up to another.
func (e *logEntry) partsFrom(other *logEntry) bool {
	return e != nil && !e.includes(other) && !other.includes(e)
}

// logOn returns the log that a server would find if it started on a disk, which is left as it is.
func (m *member) logOn(disk *storage.Memory, shard charter.Shard) (end *logEntry) {
	reader := &process{member: m, random: rand.NewPCG(0, 0), checker: m.w.checker.Beside(m.file), jobs: map[int]func() func(){}}
	reader.disk, reader.cacheBytes, reader.replaying = disk.Clone(), 1<<10, true
	cfg, opened := reader.nodeConfig(), false
	cfg.Logger = slog.New(slog.DiscardHandler)
	cfg.Step = func(s charter.Shard, r *replica.Replica, state trie.State, in *replica.Input) ([]replica.Output, error) {
		if s == shard && !opened {
			end, opened = m.w.logs[shard][r.End()], true
		}
		return r.Step(state, in)
	}
	if _, err := server.NewNode(cfg); err != nil {
		m.w.breach(noError, "%s could not start on its disk: %v", m, err)
	}
	return end
}
