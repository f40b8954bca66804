package transfer

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A spool is a temporary file with the batches of an import. So nothing is sent until all has been
// checked, what is sent is what was checked, and the input may be a pipe.
type spool struct {
	*Gateway
	origin  export.Origin
	file    tempFile // each batch follows its length[4]
	size    int64    // of the file
	batches int64

	open  []byte // the items of the next batch
	items int

	seen            keySet
	lowest, highest string // of the keys
	newest          uint64 // the highest revision in their histories
	takenAt         uint64 // the revision of a signed export
	hasIndices      bool   // its revisions are of the second design, and say nothing of order across shards
}

// A tempFile goes when it is closed.
type tempFile struct{ *os.File }

func newTempFile() (tempFile, error) {
	file, err := os.CreateTemp("", "ledgerwatch-import-")
	if err != nil {
		return tempFile{}, fmt.Errorf("%w; set TMPDIR to a folder with room for the records", err)
	}
	_ = os.Remove(file.Name()) // so that a kill leaves no records behind; Windows allows it only after Close
	return tempFile{file}, nil
}

func (f tempFile) close() {
	_ = f.Close() // nothing in it is needed any more
	_ = os.Remove(f.Name())
}

func (g *Gateway) newSpool() (*spool, error) {
	file, err := newTempFile()
	if err != nil {
		return nil, err
	}
	hashes, err := newTempFile()
	if err != nil {
		file.close()
		return nil, err
	}
	return &spool{Gateway: g, file: file, seen: keySet{file: hashes, runKeys: runKeys, recent: map[keyHash]int64{}}}, nil
}

func (s *spool) close() {
	s.file.close()
	s.seen.file.close()
}

// take adds what a line asks for, unless the gateway may not do that.
func (s *spool) take(l *line) error {
	key, c, right := l.key(), s.charter(), charter.Create
	if c.IsLeaseRecord(key) { // a lease is not carried to another union, or another time
		return nil
	}
	if l.Deleted {
		right = charter.Write
	}
	if !c.May(s.client, charter.Read, key) || !c.May(s.client, right, key) {
		return gateway.Denied.Because("the access rules do not let this gateway both read and %s the key %q", right, key)
	}
	if opens := string(l.value()) == "0" && l.Past == nil; c.IsInBooks(key) && !opens { // a history would lie in the book too
		return gateway.Denied.Because("no import can write the key: %v", reference.ErrOnlyAdds(key))
	}
	// Only an export may bring other reserved keys, with their histories: a move must leave no record behind.
	isBookkeeping := export.IsBookkeeping(key, uint32(len(l.value())))
	if export.IsReserved(key) && l.Past == nil && (!isBookkeeping || isBookmark(key)) {
		return fmt.Errorf("the key %q contains %q, which imports reserve for themselves", key, export.Reserved)
	}
	if !isBookkeeping {
		s.lowest, s.highest = min(cmp.Or(s.lowest, string(key)), string(key)), max(s.highest, string(key))
	}
	if l.Past != nil {
		if err := s.takePast(key, l.Past); err != nil {
			return err
		}
	}
	if !l.hasValue() && !l.Deleted {
		return nil
	}
	return s.addRecord(gateway.Item{Key: key, Value: l.value(), Deleted: l.Deleted})
}

func comesTwice(key []byte) error { return fmt.Errorf("the key %q comes twice", key) }

func (s *spool) addRecord(t gateway.Item) error {
	if isRepeated, err := s.seen.add(t.Key, s.size); isRepeated {
		return comesTwice(t.Key)
	} else if err != nil {
		return err
	}
	s.Progress.add(1, 0)
	return s.add(t)
}

func (s *spool) takePast(key []byte, p *Past) error {
	for i := range p.Versions {
		s.newest = max(s.newest, p.Versions[i].Revision)
	}
	s.hasIndices = s.hasIndices || p.Unsalted
	value, err := json.Marshal(p)
	if err != nil || len(value) > reference.MaxValue {
		return errors.Join(err, errors.New("the history does not fit a record: split it over several lines"))
	}
	isLongRule := func(r charter.Rule) bool {
		return len(r.Prefix) > export.KeptOfKey && strings.HasPrefix(string(key), r.Prefix)
	}
	if len(key) > export.KeptOfKey && slices.ContainsFunc(s.charter().Access(), isLongRule) {
		return fmt.Errorf("the access rule of the key %q would not guard its history: give it a prefix of at most %d bytes", key, export.KeptOfKey)
	}
	return s.add(gateway.Item{Key: export.BookkeepingKey(key, value), Value: value})
}

func (s *spool) add(t gateway.Item) error {
	s.open, s.items = t.Append(s.open), s.items+1
	if s.items < gateway.MaxItems && len(s.open) < gateway.MaxBatch/4 {
		return nil
	}
	return s.endBatch()
}

func (s *spool) endBatch() error {
	batch := append(wire.AppendCount(make([]byte, lengthSize), s.items), s.open...)
	binary.BigEndian.PutUint32(batch, uint32(len(batch)-lengthSize))
	n, err := s.file.Write(batch)
	s.size, s.batches, s.open, s.items = s.size+int64(n), s.batches+1, s.open[:0], 0
	return err
}

// finish ends the last batch, and looks for a key whose two lines were far apart.
func (s *spool) finish() error {
	if err := s.endBatch(); err != nil {
		return err
	}
	twice, err := s.seen.repeated()
	if twice == nil {
		return err
	}
	batch, err := s.batchAt(twice.place())
	if err != nil {
		return err
	}
	items, err := gateway.ParseItems(batch)
	if i := slices.IndexFunc(items, func(t gateway.Item) bool { return hashOf(t.Key) == twice.hash() }); i >= 0 {
		return comesTwice(items[i].Key)
	}
	return errors.Join(errors.New("a temporary file is damaged"), err)
}

const lengthSize = 4

func (s *spool) batchAt(place int64) ([]byte, error) {
	var length [lengthSize]byte
	if _, err := s.file.ReadAt(length[:], place); err != nil {
		return nil, err
	}
	batch := make([]byte, binary.BigEndian.Uint32(length[:]))
	_, err := s.file.ReadAt(batch, place+lengthSize)
	return batch, err
}

// eachBatch does something with all the batches, some at a time, until that fails.
func (s *spool) eachBatch(ctx context.Context, do func(context.Context, []byte) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(s.Parallel)
	for place := int64(0); place < s.size; {
		batch, err := s.batchAt(place)
		if err = cmp.Or(err, context.Cause(ctx)); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		place += int64(lengthSize + len(batch))
		group.Go(func() error { return do(ctx, batch) })
	}
	return group.Wait()
}

// send sends every batch, and counts what became of the keys.
func (s *spool) send(ctx context.Context, while *bookmark, done *Imported) error {
	var counting sync.Mutex
	s.Progress.begin("imported", s.batches, "batches")
	return s.eachBatch(ctx, func(ctx context.Context, batch []byte) error {
		items, fates, err := s.load(ctx, batch, while)
		counting.Lock()
		defer counting.Unlock()
		for i, fate := range fates {
			if !export.IsBookkeeping(items[i].Key, uint32(len(items[i].Value))) || fate == gateway.Differs {
				done.count(&items[i], fate)
				s.Progress.add(1, 0)
			}
		}
		s.Progress.add(0, 1)
		return err
	})
}

// load sends a batch. If a bookmark is given, it replaces what its series wrote, for as long as that is unchanged.
func (s *spool) load(ctx context.Context, batch []byte, while *bookmark) ([]gateway.Item, []gateway.Fate, error) {
	items, err := gateway.ParseItems(batch)
	if err != nil {
		return nil, nil, err
	}
	query := url.Values{"replace": {fmt.Sprint(while != nil)}, "series": {s.origin.Union + string(s.origin.Prefix)}, "bookmark": {bookmarkKey(&s.origin)}}
	if while != nil {
		query.Set("bookmark", while.key)
		query.Set("holds", while.text)
	} else {
		query.Set("holds", s.bookmarkText(s.origin.ID, s.newest)) // which counts the restores
	}
	if !s.hasIndices {
		query.Set("newest", fmt.Sprint(s.newest))
	}
	fates, err := s.call(ctx, s.Patience, gateway.LoadPath+"?"+query.Encode(), batch)
	if err == nil && len(fates) != len(items) {
		return nil, nil, errors.New("something other than a gateway has answered")
	}
	return items, fates, err
}
