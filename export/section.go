package export

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A Section follows one shard's blocks. It says what must come next, so the same code both
// steers an export and checks it.
//
// The shard goes on changing during a walk, and a value is deleted seconds after it is replaced. So a walk
// holds nothing still. A value that it does not get is *owed*, and it reads heads again, and takes the changes
// since, until each value that is owed has been replaced. It then has the shard as of its last read.
//
// Its memory grows with the shard's deleted keys and recent changes, and not with its records.
type Section struct {
	Summary
	header *Header

	// Versions above the floor come as changes. Older ones come with their records, or were in the export before.
	floor     uint64
	rootIndex uint64
	// Each of these is nil when nothing of its kind is left to do.
	changes, earlier, records *Ask
	until                     *replica.Link // at which the changes must end, if not just anywhere below the floor

	replaced revisions // of versions that are still to come
	owed     revisions
	deletes  revisions // that are their keys' newest versions so far
}

// A Summary says what a section holds. It counts only keys in the export's scope.
type Summary struct {
	Shard  charter.Shard
	AsOf   uint64       // the shard's revision at the last read of heads
	ReadAt time.Time    // and the time, by the reader's clock
	Newest replica.Link // the shard's newest version then
	Counts
	begun  bool
	waiver uint32 // the last that its leader knew of at the last read of heads
}

// Counts are of keys, by their newest versions.
type Counts struct {
	Records  int64 `json:"records"`
	Deleted  int64 `json:"deleted"`
	Reserved int64 `json:"reserved"` // that begin with ReservedPrefix; no other count has them
	Versions int64 `json:"versions"`
	Cut      int64 `json:"histories_cut"` // whose oldest version here is not their first
}

// Add adds other counts to these.
func (c *Counts) Add(d Counts) {
	*c = Counts{c.Records + d.Records, c.Deleted + d.Deleted, c.Reserved + d.Reserved, c.Versions + d.Versions, c.Cut + d.Cut}
}

// A Visitor is told what a section finds, of the keys in the export's scope. Any of these may be nil.
type Visitor struct {
	// Version is called once for each version. It is newest if no later one of its key has come before it.
	Version func(shard charter.Shard, e *Entry, newest bool) error
	// Overtaken says that a version which was called newest has turned out not to be.
	Overtaken func(shard charter.Shard, revision uint64)
}

// revisions is a set. Those of one shard lie close together.
type revisions map[uint64]uint64

func (s revisions) add(n uint64) { s[n/64] |= 1 << (n % 64) }

func (s revisions) has(n uint64) bool { return s[n/64]&(1<<(n%64)) != 0 }

func (s revisions) take(n uint64) (had bool) {
	if had = s.has(n); had {
		if s[n/64] &^= 1 << (n % 64); s[n/64] == 0 {
			delete(s, n/64)
		}
	}
	return had
}

// NewSection returns a shard's section, before its first block.
func NewSection(h *Header, shard charter.Shard) *Section {
	return &Section{Summary: Summary{Shard: shard}, header: h, replaced: revisions{}, owed: revisions{}, deletes: revisions{}}
}

// Want returns the page that must come next. If that is nil, heads must, unless the section is complete.
func (s *Section) Want() *Ask {
	switch {
	case s.changes != nil:
		return s.changes
	case s.earlier != nil:
		return s.earlier
	}
	return s.records
}

// Complete reports whether the section has every record, with its value, as of its last heads.
func (s *Section) Complete() bool { return s.begun && s.Want() == nil && len(s.owed) == 0 }

// ErrForked says that a shard's changes do not lead back to what it had before.
var ErrForked = errors.New("the shard's history does not continue from the one that was read earlier")

// TakeHeads takes in two firms' receipt for a read of heads. One may come whenever no changes are wanted.
func (s *Section) TakeHeads(c *charter.Charter, file []byte) error {
	reply, err := OpenHeads(c, s.Shard, file)
	if err != nil {
		return err
	} else if s.changes != nil {
		return errors.New("changes are missing")
	}
	heads := reply.Heads
	var until *replica.Link
	switch {
	case s.begun:
		until = new(s.Newest)
	case s.header.Since != nil:
		until = &s.header.Since[s.Shard]
	}
	above := heads.RootIndex
	if until != nil {
		if above = until.Revision; heads.OfShard.Revision <= above && heads.OfShard != *until {
			return ErrForked
		}
	}
	if !s.begun {
		if s.floor = above; until == nil {
			s.records = s.ask(Records)
		}
	}
	// A record that has not changed since the floor is the same under every later root. So the walk goes on under
	// the newest, and outlives the first. A new leader's root may be an older one.
	if s.records != nil && heads.RootIndex >= s.rootIndex {
		s.records.Root, s.rootIndex = heads.Root, heads.RootIndex
	}
	if s.records != nil && s.records.Root == trie.Empty {
		s.records = nil
	}
	if heads.OfShard.Revision > above {
		s.changes, s.until = s.ask(Changes), until
		s.changes.Links, s.changes.Above = []replica.Link{heads.OfShard}, above
	}
	s.waiver = reply.Waiver
	s.begun, s.AsOf, s.Newest, s.ReadAt = true, reply.Index, heads.OfShard, time.UnixMilli(int64(reply.Request.Time)).UTC()
	return nil
}

// OpenHeads returns the reply in a receipt, if two firms have signed it for a read of the shard's heads.
func OpenHeads(c *charter.Charter, shard charter.Shard, file []byte) (*replica.Reply, error) {
	item, moved, err := evidence.Open(c, file)
	if err != nil {
		return nil, err
	}
	receipt, ok := item.(*evidence.Receipt)
	if !ok || receipt.Ack == nil || receipt.Authenticator.Stream.Shard != shard {
		return nil, errors.New("the heads are not in a receipt of two firms for this shard")
	}
	reply, err := receipt.Check(chain.NewChecker(moved))
	if err == nil && reply.Heads == nil {
		err = errors.New("the receipt is not for a read of heads")
	}
	return reply, err
}

func (s *Section) ask(part Part) *Ask {
	return &Ask{Part: part, Values: part != Earlier, Prefix: s.header.Scope.Prefix}
}

// An Opened is a page that is the one which its section wants.
type Opened struct {
	*Page
	rest *Ask
}

// Open checks a page, and changes nothing.
func (s *Section) Open(p *Page) (*Opened, error) {
	if s.Want() == nil {
		return nil, errors.New("a page comes where none should")
	}
	rest, err := s.Want().Open(p)
	if err == nil && s.changes != nil && !s.continuesWith(p.Entries[len(p.Entries)-1].Version, rest == nil) {
		err = ErrForked
	}
	return &Opened{p, rest}, err
}

// continuesWith reports whether a change, which may be the last, fits what was read before. One at or below the floor
// does not: the first heads said that there was none, so the shard has gone back since, by a restore or a fork.
func (s *Section) continuesWith(change *replica.Version, last bool) bool {
	return change.Revision > s.floor && (!last || s.until == nil || change.OfShard == *s.until)
}

// Lacking returns the entries of a page whose values would be owed.
func (s *Section) Lacking(p *Opened) (lacking []*Entry) {
	for _, i := range s.NewestIn(p) {
		if p.Entries[i].owes() {
			lacking = append(lacking, &p.Entries[i])
		}
	}
	return lacking
}

// NewestIn returns the indexes of a page's entries that are in scope, and are their keys' newest so far.
func (s *Section) NewestIn(p *Opened) (newest []int) {
	replacedHere := revisions{}
	for i := range p.Entries {
		e := &p.Entries[i]
		replaced := s.replaced.has(e.Revision) || replacedHere.has(e.Revision)
		if s.Want().Part != Earlier && !s.repeats(e) && !replaced && s.header.Scope.Has(e.Write.Key) {
			newest = append(newest, i)
		}
		replacedHere.add(e.OfKey.Revision)
	}
	return newest
}

func (e *Entry) owes() bool { return e.Write.Op == replica.Put && !e.HasValue }

// repeats reports whether an entry of the page that is wanted has come already, as a change.
func (s *Section) repeats(e *Entry) bool { return s.changes == nil && e.Revision > s.floor }

// Take takes in the page that was opened last.
func (s *Section) Take(p *Opened, v *Visitor) error {
	part := s.Want().Part
	var behind []replica.Link
	for i := range p.Entries {
		e := &p.Entries[i]
		if !s.header.Scope.Has(e.Write.Key) {
			continue
		}
		if part == Records && e.OfKey.Revision != 0 {
			behind = append(behind, e.OfKey)
		}
		if s.repeats(e) {
			continue
		}
		newest := !s.replaced.take(e.Revision) && part != Earlier
		if s.count(e, newest); part == Changes {
			s.noteReplaced(e, v)
		}
		if v.Version != nil {
			if err := v.Version(s.Shard, e, newest); err != nil {
				return err
			}
		}
	}
	switch part {
	case Changes:
		s.changes = p.rest
	case Earlier:
		if len(p.Entries) == 0 {
			s.Cut += int64(len(s.earlier.Links))
		}
		s.earlier = p.rest
	case Records:
		if s.records = p.rest; len(behind) > 0 {
			s.earlier = s.ask(Earlier)
			s.earlier.Links = behind
		}
	}
	return nil
}

func (s *Section) count(e *Entry, newest bool) {
	if !IsReserved(e.Write.Key) {
		s.Versions++
	}
	if !newest {
		return
	}
	deleted := e.Write.Op == replica.Delete
	if *s.counter(e.Write.Key, deleted)++; deleted {
		s.deletes.add(e.Revision)
	} else if e.owes() {
		s.owed.add(e.Revision)
	}
}

func (s *Section) counter(key []byte, deleted bool) *int64 {
	switch {
	case IsReserved(key):
		return &s.Reserved
	case deleted:
		return &s.Deleted
	}
	return &s.Records
}

// noteReplaced deals with the version that a change replaces, whether that has come or is still to.
func (s *Section) noteReplaced(change *Entry, v *Visitor) {
	old := change.OfKey.Revision
	var toCome bool
	switch {
	case old == 0 || old <= s.floor && s.header.Since != nil:
		return
	case old > s.floor:
		toCome = old > s.changes.Above
	case s.records != nil:
		hash := wire.Sum(change.Write.Key)
		toCome = bytes.Compare(hash[:], s.records.From[:]) >= 0
	}
	if toCome {
		s.replaced.add(old)
		return
	}
	s.owed.take(old)
	if *s.counter(change.Write.Key, s.deletes.take(old))--; v.Overtaken != nil {
		v.Overtaken(s.Shard, old)
	}
}

// Missing says what keeps the section from being complete.
func (s *Section) Missing() error {
	switch {
	case !s.begun:
		return fmt.Errorf("shard %d is missing", s.Shard)
	case s.Want() != nil:
		return fmt.Errorf("part of shard %d is missing", s.Shard)
	}
	return fmt.Errorf("values of shard %d are missing", s.Shard)
}
