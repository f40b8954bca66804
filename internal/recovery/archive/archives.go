package archive

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/durable"
	"quayside.example/ledgerwatch/wire"
)

// Archives are those of some servers, read together. Whatever is damaged or forged in one is taken from another, and noted in [Archives.Findings].
type Archives struct {
	checker *charter.Checker
	each    []*archive
	window  window

	shards   map[charter.Shard]*shelf // nil until the heads are read
	lineages sync.Map                 // of *lineage, by shard

	mu       sync.Mutex
	findings map[Finding]bool
}

// An archive is one directory, or several that continue each other.
type archive struct {
	dir     string
	volumes []volume

	// These follow from its heads.
	server      string
	keys        []charter.ID // under which that has written it, oldest first. It owes only what those have vouched for
	files       int
	first, last time.Time
	isClosed    bool // its last file is that of a planned stop
}

// A shelf is all that the archives have of one shard.
type shelf struct {
	sections []*stored // by the entries with which they begin
	images   []*image  // whole ones, newest first
	settled  map[spot]uint64
	dates    map[spot]time.Time // of the last with a mark at each spot
	// restoredTo is the last receipt that [Archives.Restore] has reached, or nil.
	restoredTo *restored
}

type restored struct {
	spot
	clock time.Time
}

// A spot is an entry in an era.
type spot struct {
	era   int
	index uint64
}

func (p spot) compare(q spot) int {
	return cmp.Or(cmp.Compare(p.era, q.era), cmp.Compare(p.index, q.index))
}

// Find returns the archives in some directories, each of which is one, or has them as its folders. It reads only their amendments.
func Find(c *charter.Charter, dirs ...string) (*Archives, error) {
	a := &Archives{findings: map[Finding]bool{}}
	for _, dir := range dirs {
		found, err := findIn(filepath.Clean(dir))
		if err != nil {
			return nil, err
		}
		a.each = append(a.each, found...)
	}
	slices.SortFunc(a.each, func(x, y *archive) int { return cmp.Compare(x.dir, y.dir) })
	a.each = slices.CompactFunc(a.each, func(x, y *archive) bool { return x.dir == y.dir })
	var isOfUnion bool
	for _, one := range a.each {
		var is bool
		c, is = a.amend(c, one)
		isOfUnion = isOfUnion || is
	}
	if !isOfUnion {
		return nil, errors.New("no archive here is of the charter's union: check the charter, and after a succession give the newest")
	}
	a.checker = charter.NewChecker(c)
	a.join()
	return a, nil
}

// join makes one archive of the folders that continue each other, as when a firm has moved its older days to other storage.
// An image may build on those before it.
func (a *Archives) join() {
	endedBy := map[wire.Hash]*archive{}
	byBeginning := slices.SortedFunc(slices.Values(a.each), func(x, y *archive) int { return x.volumes[0].began.Compare(y.volumes[0].began) })
	for _, one := range byBeginning { // a file that cannot be read joins nothing, and is noted when it is loaded
		if first, err := readHead(one.volumes[0].file(0), a.Charter()); err == nil && endedBy[first.previous] != nil {
			earlier := endedBy[first.previous]
			delete(endedBy, first.previous)
			one.dir, one.volumes = earlier.dir+" + "+one.dir, slices.Concat(earlier.volumes, one.volumes)
			a.each = slices.DeleteFunc(a.each, func(other *archive) bool { return other == earlier })
		}
		v := one.volumes[len(one.volumes)-1]
		if places, _ := v.places(); len(places) > 0 {
			if last, err := readHead(v.file(places[len(places)-1]), a.Charter()); err == nil {
				endedBy[last.hash] = one
			}
		}
	}
}

// findIn passes over only what it can see to be no archive. A folder that it cannot list may have the newest writes.
func findIn(dir string) (found []*archive, err error) {
	volumes, err := listVolumes(dir)
	if err != nil {
		return nil, cannotList(err)
	} else if len(volumes) > 0 {
		return []*archive{{dir: dir, volumes: volumes}}, nil
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, cannotList(err)
	}
	for _, e := range entries {
		path := filepath.Join(dir, e.Name())
		info, err := os.Stat(path)
		if err != nil {
			return nil, cannotList(err)
		} else if !info.IsDir() || e.Name() == "lost+found" { // which only root may list
			continue
		}
		if volumes, err = listVolumes(path); err != nil {
			return nil, cannotList(err)
		} else if len(volumes) > 0 {
			found = append(found, &archive{dir: path, volumes: volumes})
		}
	}
	if len(found) == 0 {
		return nil, fmt.Errorf("%s has no archive: give what `serve --archive` was given, a copy of that, or a directory of such", dir)
	}
	return found, nil
}

func cannotList(why error) error {
	return fmt.Errorf("cannot read the archive: %w; mend that, or move it away to go on without it", why)
}

// amend returns a charter with the amendments of the newest volume that can be read, and whether that is of its union. They have signatures of their own.
func (a *Archives) amend(c *charter.Charter, one *archive) (_ *charter.Charter, isOfUnion bool) {
	for _, v := range slices.Backward(one.volumes) {
		h, err := readHead(v.file(0), nil)
		if err != nil {
			if !durable.IsAbsent(v.file(0)) { // a full disk leaves empty volumes
				a.noteFile(&file{path: v.file(0), archive: one}, err)
			}
			isOfUnion = true // as far as anyone can tell
			continue
		}
		if c.Of(h.union) == nil { // it may be of an abandoned successor
			continue
		} else if h.union != c.Union() {
			return c, true
		}
		for _, amendment := range h.amendments {
			if next, err := c.Amend(amendment); err == nil {
				c = next
			}
		}
		return c, true
	}
	return c, isOfUnion
}

// Open is [Find] and then [Archives.Load] of every shard.
func Open(c *charter.Charter, dirs ...string) (*Archives, error) {
	a, err := Find(c, dirs...)
	if err == nil {
		a.Load(nil)
	}
	return a, err
}

// Charter returns the one that was given, with the archives' amendments.
func (a *Archives) Charter() *charter.Charter { return a.checker.Charter() }

// Load reads the head of every file, and keeps what those say of some shards, or of all if none is named. It takes about 200 bytes for each section.
func (a *Archives) Load(only []charter.Shard) {
	isNamed := map[charter.Shard]bool{}
	for _, s := range only {
		isNamed[s] = true
	}
	isWanted := func(s charter.Shard) bool { return int(s) < a.Charter().Shards() && (len(only) == 0 || isNamed[s]) }
	a.shards = map[charter.Shard]*shelf{}
	blocks := make([][]*stored, len(a.each))
	inParallel(len(a.each), func(i int) { blocks[i] = a.load(a.each[i], isWanted) })
	for _, list := range blocks {
		images := imageGatherer{}
		for _, k := range list {
			s := a.shelf(k.shard)
			if k.kind == kindSection {
				s.sections = append(s.sections, k)
			} else if m := images.add(k); m != nil {
				s.images = append(s.images, m)
			}
		}
	}
	for _, s := range a.shards {
		slices.SortStableFunc(s.sections, func(x, y *stored) int { return cmp.Compare(x.from.Index, y.from.Index) })
		slices.SortStableFunc(s.images, func(x, y *image) int { return y.parts[0].end().Compare(x.parts[0].end()) })
	}
}

func (a *Archives) shelf(s charter.Shard) *shelf {
	if a.shards[s] == nil {
		a.shards[s] = &shelf{settled: map[spot]uint64{}, dates: map[spot]time.Time{}}
	}
	return a.shards[s]
}

// load follows one archive's chain of files.
func (a *Archives) load(one *archive, isWanted func(charter.Shard) bool) (blocks []*stored) {
	var number, unread uint64
	var previous wire.Hash
	// Files of a successor that the charter lacks were abandoned, if the server has gone on in this union. If not, the charter is old.
	rivals := map[*file]error{}
	one.files = 0
	for i, v := range one.volumes {
		places, err := a.window.placesIn(one.volumes, i)
		if err != nil {
			a.note(one, Damaged, "%v", err)
		}
		for _, place := range places {
			f := &file{path: v.file(place), archive: one}
			h, err := readHead(f.path, a.Charter())
			if errors.Is(err, errRival) {
				rivals[f] = err
				continue
			} else if err != nil {
				a.noteFile(f, err)
				unread++
				continue
			}
			clear(rivals)
			f.time = h.time
			isBefore, isAfter := a.window.isBefore(h.time), a.window.isAfter(h.time)
			blocks = append(blocks, slices.DeleteFunc(h.storedIn(f), func(k *stored) bool {
				return !isWanted(k.shard) || isAfter || isBefore && k.kind != kindImage
			})...)
			if isBefore || isAfter {
				continue
			}
			switch {
			case one.files == 0 && !a.window.since.IsZero():
			case h.number > number+unread+1:
				a.note(one, Missing, "%d files are missing before %s", h.number-number-unread-1, f.path)
			case h.number == 1 && number > 0:
				a.note(one, Missing, "the server began anew with %s, as it found no earlier file; any that followed file %d are missing", f.path, number)
			case h.number <= number || h.number == number+1 && h.previous != previous:
				a.note(one, Missing, "%s does not follow the file before it: one of them has been replaced, or the directory was set back", f.path)
			}
			if h.isMisfit {
				a.noteFile(f, errors.New("it has been cut short or added to"))
			}
			number, previous, unread = h.number, h.hash, 0
			one.take(h, a.Charter())
			a.takeMarks(&h.head, isWanted)
		}
	}
	for f, err := range rivals {
		a.noteFile(f, err)
	}
	return blocks
}

func (one *archive) take(h *signedHead, c *charter.Charter) {
	if one.files++; one.files == 1 {
		one.first = h.time
	}
	if !slices.Contains(one.keys, h.server) {
		one.keys = append(one.keys, h.server)
	}
	one.server, one.last, one.isClosed = c.Of(h.union).Member(h.server).Name, h.time, h.isLast
}

// mostAhead is how far beyond the reader's clock a file's date is still believed.
const mostAhead = time.Hour

func (a *Archives) takeMarks(h *head, isWanted func(charter.Shard) bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, m := range h.marks {
		if at := (spot{m.era, m.index}); m.settled > 0 && isWanted(m.shard) {
			s := a.shelf(m.shard)
			s.settled[at] = max(s.settled[at], m.settled)
			if isMisdated := time.Until(h.time) > mostAhead; !isMisdated && h.time.After(s.dates[at]) {
				s.dates[at] = h.time
			}
		}
	}
}

// Shards returns those of which the archives have anything, in order.
func (a *Archives) Shards() []charter.Shard { return slices.Sorted(maps.Keys(a.shards)) }

// ShardsOf returns those of which one server's archive has anything, in order.
func (a *Archives) ShardsOf(server string) []charter.Shard {
	isOwn := func(k *stored) bool { return k.file.archive.server == server }
	return slices.DeleteFunc(a.Shards(), func(s charter.Shard) bool { return !slices.ContainsFunc(a.shards[s].sections, isOwn) })
}

// Servers returns the names of those whose archives these are.
func (a *Archives) Servers() (names []string) {
	for _, one := range a.each {
		if one.server != "" && !slices.Contains(names, one.server) {
			names = append(names, one.server)
		}
	}
	return names
}

// LastFile returns when the archives of some shards end, by their servers' clocks. That is the earliest of the times for each.
// A shard that has been restored ends where that did, which may be before a gap.
func (a *Archives) LastFile(shards []charter.Shard) (earliest time.Time) {
	for _, shard := range shards {
		if at := a.shards[shard].currentAt(); !at.IsZero() && (earliest.IsZero() || at.Before(earliest)) {
			earliest = at
		}
	}
	return earliest
}

// currentAt returns the date of the last mark whose entry the shelf has reached, or zero. A writer that lags goes on writing marks without their entries.
func (s *shelf) currentAt() (last time.Time) {
	if s == nil {
		return last
	}
	end := s.end()
	if s.restoredTo != nil {
		end = s.restoredTo.spot
	}
	var newest spot // by the ledger's order, since one server's wall clock may have been wrong for a while
	for at, date := range s.dates {
		if at.compare(end) <= 0 && at.compare(newest) >= 0 {
			newest, last = at, date
		}
	}
	if last.IsZero() && s.restoredTo != nil {
		return s.restoredTo.clock
	}
	return last
}

// end returns the last entry that the shelf has.
func (s *shelf) end() spot {
	ends := []spot{{}}
	for _, k := range s.sections {
		ends = append(ends, spot{k.era, k.to.Index})
	}
	for _, m := range s.images {
		ends = append(ends, spot{m.parts[0].era, m.point().Index})
	}
	return slices.MaxFunc(ends, spot.compare)
}

// inParallel calls do for each number below n, on as many goroutines as there are processors.
func inParallel(n int, do func(i int)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(n, runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				do(i)
			}
		})
	}
	workers.Wait()
}
