package lease

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/durable"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// A restore loses one shard's newest writes, so it can leave an orphan: a key whose value names a lease that does not list it, and that would never end.
// Either the key's shard has lost the delete that ended the lease, or the leases' shard has lost the grant or the key's place in the roll.
// Only the values' salts tell, so after a restore each gateway reads that shard once, or all shards if it was that of its firm's leases.

// sweptName is the file in which a gateway keeps the era of each shard's last restore after which it has found all orphans.
const sweptName = "leases-swept.json"

// A sweep looks for orphans. One goroutine owns it.
type sweep struct {
	*Book
	Expiry
	seen     map[charter.Shard]int    // the era of each shard's last restore that is known to have taken effect
	pending  map[charter.Shard]string // the shards that are yet to be read, each from some key on
	unmended []reference.Row          // orphans that are frozen, or whose leases are full
	version  int                      // of the charter, if all its restores are among those seen
}

// Sweep finds the firm's orphans after each restore, until ctx ends. One whose lease is gone is deleted, and any other is given back to its lease.
func (b *Book) Sweep(ctx context.Context, e Expiry) {
	s := &sweep{Book: b, Expiry: e, seen: map[charter.Shard]int{}, pending: map[charter.Shard]string{}}
	if err := s.load(); err != nil {
		e.Logger.Warn("cannot tell after which restores leases were checked, and checks them again", "error", err)
	}
	for {
		if err := errors.Join(s.noteRestores(ctx), s.readPending(ctx)); err != nil && ctx.Err() == nil {
			e.Logger.Debug("cannot yet find all keys whose leases a restore has lost", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(lookEvery):
		}
	}
}

func (s *sweep) load() error {
	if s.Dir == "" {
		return nil
	}
	file, err := os.ReadFile(filepath.Join(s.Dir, sweptName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var swept map[charter.Shard]int
	if err = errors.Join(err, json.Unmarshal(file, &swept)); err == nil {
		maps.Copy(s.seen, swept)
	}
	return err
}

func (s *sweep) save() error {
	file, err := json.Marshal(s.seen)
	if err != nil || s.Dir == "" {
		return err
	}
	return durable.WriteFile(filepath.Join(s.Dir, sweptName), file, 0o600)
}

// noteRestores makes shards pending for each restore that has taken effect. A signed one may do so much later, or never.
func (s *sweep) noteRestores(ctx context.Context) error {
	c, areAllSeen := s.client.Charter(), true
	for shard := charter.Shard(0); c.Version() != s.version && int(shard) < c.Shards(); shard++ {
		unseen := slices.DeleteFunc(ranking.Restores(c, shard), func(r *charter.Recovery) bool {
			return r.Era <= s.seen[shard] || c.At(r.Era).Rules() < charter.FifthRules // there were no leases
		})
		if len(unseen) == 0 {
			continue
		}
		page, err := s.page(ctx, shard, reference.Only([]byte(s.terms)), "")
		if errors.Is(err, client.ErrDenied) { // so this gateway can end no lease
			return err
		}
		for _, r := range unseen {
			if err == nil && r.Era <= page.Epoch.Era {
				s.noteRestore(c, r)
			} else {
				areAllSeen = false
			}
		}
	}
	if areAllSeen {
		s.version = c.Version()
	}
	return nil
}

func (s *sweep) noteRestore(c *charter.Charter, r *charter.Recovery) {
	s.seen[r.Shard], s.pending[r.Shard] = max(s.seen[r.Shard], r.Era), ""
	if r.Shard == c.ShardOf([]byte(s.terms)) {
		for shard := range charter.Shard(c.Shards()) {
			s.pending[shard] = ""
		}
	}
}

// page reads the present records of a shard in a span, as far as this gateway may.
func (s *sweep) page(ctx context.Context, shard charter.Shard, span reference.Span, start string) (*export.Page, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	present, err := s.client.Range(ctx, client.Range{Span: reference.Only([]byte(s.terms))})
	if err != nil {
		return nil, err
	}
	return s.client.Page(ctx, shard, reference.Query{Spans: span.Readable(s.client.Charter(), s.self.ID), Through: present.Revision, Live: true}, start)
}

// readPending reads each pending shard as far as it can, so one that is down holds up no other.
func (s *sweep) readPending(ctx context.Context) (err error) {
	if len(s.pending)+len(s.unmended) == 0 {
		return nil
	}
	s.unmended = slices.DeleteFunc(s.unmended, func(row reference.Row) bool { return s.mend(ctx, &row) == nil })
	for _, shard := range slices.Sorted(maps.Keys(s.pending)) {
		err = errors.Join(err, s.read(ctx, shard))
	}
	if err != nil || len(s.unmended) > 0 {
		return err
	}
	s.Logger.Info("has checked the firm's leases after a restore")
	return s.save()
}

func (s *sweep) read(ctx context.Context, shard charter.Shard) error {
	for s.pending[shard] != reference.EndOfKeys {
		page, err := s.page(ctx, shard, reference.Prefix(nil), s.pending[shard])
		if err != nil {
			return err
		}
		var unmended []reference.Row
		for i := range page.Rows {
			if failure := s.mend(ctx, &page.Rows[i]); errors.Is(failure, errFull) || errors.Is(failure, errFrozen) { // which may last, and must hold up no other
				unmended = append(unmended, page.Rows[i])
			} else {
				err = errors.Join(err, failure)
			}
		}
		if err != nil {
			return err
		}
		s.unmended = append(s.unmended, unmended...)
		s.pending[shard] = page.End()
	}
	delete(s.pending, shard)
	return nil
}

// mend does nothing unless a row is an orphan of this firm, and its key has not been written since.
func (s *sweep) mend(ctx context.Context, row *reference.Row) error {
	id := session.LeaseIn(row.Value.Salt())
	switch c := s.client.Charter(); {
	case id == 0 || !s.isOwn(row.Record.Writer):
		return nil
	case s.isFrozen(c, row.Key):
		return errFrozen
	case !mayLease(c, s.self.ID, row.Key):
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return Retry(ctx, func() (isDone bool, err error) {
		r, err := s.readRoll(ctx, id)
		if err != nil || slices.ContainsFunc(r.keys, func(key []byte) bool { return bytes.Equal(key, row.Key) }) {
			return true, err
		}
		isTheSame := Unchanged(row.Key, row.Record.Revision)
		txn := client.Txn{If: []client.Compare{isTheSame}, Else: []client.Action{{Kind: client.Get, Key: row.Key}}}
		if err = s.Attach(ctx, s.Committer(ctx), &txn, id, [][]byte{row.Key}, nil); errors.Is(err, ErrNotFound) {
			txn.Then = []client.Action{{Kind: client.Delete, Key: row.Key}}
		} else if err != nil {
			return false, err
		}
		result, err := s.Committer(ctx).Commit(txn)
		return err == nil && (result.Branch == client.Then || !isTheSame.Holds(&result.Effects[0])), err
	})
}
