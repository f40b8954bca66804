package server

import (
	"fmt"
	"slices"
	"sort"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/wire"
)

// A server keeps its witnesses' certificates: the newest few, so that another witness can start at
// one of those checkpoints, and each one's furthest release, which answers for what has been dropped.

// recentCertificates is how many of one witness's are kept, besides its release.
const recentCertificates = 4

// certificates are those of one shard, by ascending position.
type certificates struct{ list []evidence.Certificate }

// add keeps a certificate if it goes further than the last of its kind from that witness.
func (c *certificates) add(next evidence.Certificate) (added bool) {
	alike := func(t evidence.Certificate) bool { return t.Member == next.Member && t.Release == next.Release }
	count := 0
	for _, t := range c.list {
		if alike(t) && t.Checkpoint.Position >= next.Checkpoint.Position {
			return false
		} else if alike(t) {
			count++
		}
	}
	if count == recentCertificates || count > 0 && next.Release {
		oldest := slices.IndexFunc(c.list, alike)
		c.list = slices.Delete(c.list, oldest, oldest+1)
	}
	at := sort.Search(len(c.list), func(i int) bool { return c.list[i].Checkpoint.Position > next.Checkpoint.Position })
	c.list = slices.Insert(c.list, at, next)
	return true
}

// releases returns the furthest releases of two firms, the further first, or nil.
func (c *certificates) releases(terms *charter.Charter) []evidence.Certificate {
	var best []evidence.Certificate
	for _, t := range slices.Backward(c.list) {
		if !t.Release || len(best) == 1 && terms.Member(t.Member).Firm == terms.Member(best[0].Member).Firm {
			continue
		}
		if best = append(best, t); len(best) == 2 {
			return best
		}
	}
	return nil
}

// nearest returns the newest certificate that will do, of a checkpoint from first up to need.
// Failing that, and if later is set, it returns the oldest beyond.
func (c *certificates) nearest(first, need uint64, later bool, willDo func(*evidence.Certificate) bool) (found *evidence.Certificate) {
	for _, t := range c.list {
		switch position := t.Checkpoint.Position; {
		case position < first || !willDo(&t):
		case position <= need:
			found = &t
		case found == nil && later:
			return &t
		}
	}
	return found
}

func (n *Node) loadCertificates() error {
	return storage.Each(n.Disk, storage.RowCertificates, func(_, row []byte) error {
		r := wire.NewReader(row)
		for _, t := range wire.ReadList(r, len(row), (*evidence.Certificate).Read) {
			if s := n.byShard[t.Stream.Shard]; s != nil {
				s.certificates.add(t)
			}
		}
		if err := r.Done(); err != nil {
			return fmt.Errorf("a stored certificate is damaged: %w", err)
		}
		return nil
	})
}

// certified keeps the certificates that are of this server's retained checkpoints.
func (n *Node) certified(list []evidence.Certificate) {
	for _, t := range list {
		s := n.byShard[t.Stream.Shard]
		if s == nil || t.Stream != s.streamAt(t.Checkpoint.Position) {
			continue
		}
		start, _, retained := s.log.SegmentAt(t.Checkpoint.Position)
		if retained && t.Checkpoint == (chain.Head{Position: start.Position, Hash: start.Hash()}) && s.certificates.add(t) {
			s.saveCertificates()
			s.resumeAsks()
		}
	}
}

func (s *shard) saveCertificates() {
	s.n.Disk.Set(storage.Row(storage.RowCertificates, s.id), wire.AppendList(nil, s.certificates.list, (*evidence.Certificate).Append))
}
