package archive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

// slack is by how much archives that were copied or stopped at the same moment may differ at their ends.
const slack = 3 * time.Second

// A Report says what some archives hold, and what is wrong with them.
type Report struct {
	Archives []*Summary `json:"archives"`
	// Whole counts the shards that the archives together have from their first entries, and Absent are those of which they have nothing.
	Whole    int             `json:"shards_whole"`
	Absent   []charter.Shard `json:"shards_absent,omitempty"`
	Findings []Finding       `json:"findings"`
}

// A Summary is that of one archive.
type Summary struct {
	Dir    string    `json:"dir"`
	Server string    `json:"server"`
	Files  int       `json:"files"`
	First  time.Time `json:"first"`
	Last   time.Time `json:"last"`
	// IsClosed says that it ends with a planned stop. Otherwise only other archives can show whether files have been taken from its end.
	IsClosed bool `json:"closed"`
	Shards   int  `json:"shards"`
	Late     int  `json:"shards_from_checkpoint"` // those that it does not have from their first entries
	Versions int  `json:"versions"`
	Images   int  `json:"checkpoints"`
	// StoodIn counts the shards that it has only from the times in which its server stood in.
	StoodIn int `json:"shards_stood_in"`
	// Trailing counts the shards of which another archive has a write more from its last seconds.
	Trailing int `json:"shards_trailing"`
}

// A verifier checks every block.
type verifier struct {
	*Archives
	mu        sync.Mutex
	report    Report
	summaries map[*archive]*Summary
	// lastVouch has the ledger's time of each key's, in any shard and any archive.
	lastVouch map[charter.ID]reference.Time
	owing     []owing
}

// An owing archive ends before some writes of a shard for which its server has vouched.
type owing struct {
	*archive
	shard   charter.Shard
	reached uint64
	debts   []debt
}

// Verify checks all that [Archives.Load] has found, which it is given the same shards as.
func (a *Archives) Verify(only []charter.Shard) *Report {
	v := &verifier{Archives: a, summaries: map[*archive]*Summary{}, lastVouch: map[charter.ID]reference.Time{}}
	for _, one := range a.each {
		v.summaries[one] = &Summary{Dir: one.dir, Server: one.server, Files: one.files, First: one.first, Last: one.last, IsClosed: one.isClosed}
		v.report.Archives = append(v.report.Archives, v.summaries[one])
		inParallel(len(one.volumes), func(i int) {
			if a.window.overlaps(one.volumes, i) {
				v.checkIndex(one, one.volumes[i])
			}
		})
	}
	shards := a.Shards()
	inParallel(len(shards), func(i int) { v.checkShard(shards[i]) })
	for _, o := range v.owing {
		v.judgeEnd(o)
	}
	for s := range charter.Shard(a.Charter().Shards()) {
		if a.shards[s] == nil && (len(only) == 0 || slices.Contains(only, s)) {
			v.report.Absent = append(v.report.Absent, s)
		}
	}
	v.report.Findings = append([]Finding{}, a.Findings()...)
	return &v.report
}

// checkIndex sees that a lookup would miss no file.
func (v *verifier) checkIndex(one *archive, in volume) {
	places, _ := in.places()
	for _, place := range places {
		if _, err := readKeys(in.file(place)); errors.Is(err, errKeysChanged) {
			v.noteFile(&file{path: in.file(place), archive: one}, err)
		}
	}
	f, size, err := openPlain(in.indexPath())
	if errors.Is(err, fs.ErrNotExist) {
		return
	} else if err == nil {
		defer f.Close()
		index, _ := readAt(f, size, 0, size)
		if want, unread := in.buildIndex(); unread == nil && !bytes.Equal(index, want) {
			err = errors.New("it does not fit the volume's files; without it, lookups read those")
		}
	}
	if err != nil {
		v.noteFile(&file{path: in.indexPath(), archive: one}, err)
	}
}

// A cover is how far some sections of a shard reach, taken in order.
type cover struct {
	end      place
	isLate   bool // it does not begin with the first entry
	endedAt  reference.Time
	start    gap // before its first entry, if it is late
	gaps     []gap
	versions int
	charter  int // the newest version that its entries name
}

// A gap is the entries in (from, to], which lie between two sections. Its times are those of their receipts: a server could give its files any.
type gap struct {
	from, to      uint64
	after, before reference.Time
	text          string
	// The entries on its two sides name these versions of the charter, or 0.
	firstCharter, lastCharter int
}

// has reports whether a write lies well within the gap. A stand-in gives its seat up before it has the last receipts.
func (g gap) has(d debt) bool {
	return g.from < d.index && d.index <= g.to && d.at.Sub(g.after) > slack && g.before.Sub(d.at) > slack
}

// add takes the part of a section that is kept, and returns an error if it leaves out versions.
func (c *cover) add(s *Section, k *stored, kept uint64) error {
	named := 0
	for _, e := range s.Entries {
		named = max(named, e.Charter)
	}
	switch {
	case kept <= max(c.end.Index, k.from.Index):
		return nil
	case k.from.Index > c.end.Index && c.end.Index == 0:
		c.isLate, c.start = true, gap{to: k.from.Index, before: s.clock}
	case k.from.Index > c.end.Index:
		text := fmt.Sprintf("entries %d to %d of shard %d, from before %s", c.end.Index+1, k.from.Index, k.shard, s.clock.Wall().Format(time.RFC3339))
		c.gaps = append(c.gaps, gap{c.end.Index, k.from.Index, c.endedAt, s.clock, text, c.charter, named})
	case s.pointAt(c.end.Index) == c.end.Point && s.runningAt(c.end.Index) != c.end.running:
		return errLeavesOut
	}
	for i := range s.Versions {
		if index := s.Versions[i].Index; c.end.Index < index && index <= kept {
			c.versions++
		}
	}
	c.end, c.endedAt, c.charter = s.placeAt(kept), s.clock, max(c.charter, named)
	return nil
}

// A debt is the last write for which a server has vouched as a full member, as another's archive shows.
type debt struct {
	index uint64
	at    reference.Time // by the ledger
	shown *file
}

func (v *verifier) checkShard(shard charter.Shard) {
	all, covers, debts := new(cover), map[*archive]*cover{}, map[charter.ID][]debt{}
	lastVouch := map[charter.ID]reference.Time{}
	for _, k := range v.shards[shard].sections {
		s, one, kept := v.openSection(k), k.file.archive, v.kept(&k.block)
		if s == nil {
			continue
		}
		if covers[one] == nil {
			covers[one] = new(cover)
		}
		v.checkKeys(s, k)
		if err := covers[one].add(s, k, kept); err != nil {
			v.noteBlock(k, err)
			continue
		}
		_ = all.add(s, k, kept) // what it leaves out, its own archive's cover has found
		for _, vouch := range s.Final.Vouches {
			id := vouch.By.Seal.Server
			lastVouch[id] = max(lastVouch[id], s.clock)
			if vouch.HasResults() && s.lastWrite > 0 && s.lastWrite <= kept && !v.window.isBefore(k.file.time.Add(-slack)) {
				debts[id] = append(debts[id], debt{s.lastWrite, s.clock, k.file})
			}
		}
	}
	images := map[*archive][]*image{}
	for _, m := range v.shards[shard].images {
		if v.window.isBefore(m.parts[len(m.parts)-1].file.time) {
			continue
		}
		if _, ok := v.openImage(m, nil); ok {
			images[m.parts[0].file.archive] = append(images[m.parts[0].file.archive], m)
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	for id, at := range lastVouch {
		v.lastVouch[id] = max(v.lastVouch[id], at)
	}
	for _, gap := range all.gaps {
		if len(covers) > 1 {
			v.note(nil, Gap, "no archive has %s", gap.text)
		}
	}
	if !all.isLate && len(all.gaps) == 0 && all.end.Index > 0 {
		v.report.Whole++
	}
	for _, one := range v.each {
		var owed []debt
		for _, id := range one.keys {
			owed = append(owed, debts[id]...)
		}
		v.judge(one, shard, covers[one], images[one], owed)
	}
}

// checkKeys sees that the file's keys lead to the section's versions.
func (v *verifier) checkKeys(s *Section, k *stored) {
	var want []byte
	for i := range s.Versions {
		want = appendFingerprint(want, reference.RecordKey(s.Versions[i].Write.Key))
	}
	if keys, _ := k.readKeys(); !bytes.Equal(keys, want) {
		v.noteFile(k.file, errors.New("its list of keys would hide a version"))
	}
}

// judge sums up what one archive has of a shard. Its cover is nil if that is no section.
func (v *verifier) judge(one *archive, shard charter.Shard, c *cover, images []*image, debts []debt) {
	summary, reached := v.summaries[one], uint64(0)
	summary.Images += len(images)
	isHome, wasHome := homeOf(v.Charter(), one.keys, shard)
	for _, m := range v.starts(shard) {
		if slices.Contains(images, m) {
			reached = max(reached, m.point().Index)
		}
	}
	if c != nil {
		summary.Shards, summary.Versions, reached = summary.Shards+1, summary.Versions+c.versions, max(reached, c.end.Index)
		for _, gap := range c.gaps {
			if wasHome && !wasAway(v.Charter(), one.keys, shard, gap) || slices.ContainsFunc(debts, gap.has) {
				v.note(one, Gap, "it lacks %s", gap.text)
			}
		}
		switch {
		case !wasHome && !slices.ContainsFunc(debts, c.start.has):
			summary.StoodIn++
		case !c.isLate || !v.window.since.IsZero():
		case len(images) == 0:
			v.note(one, Gap, "it has neither the first entries of shard %d nor a checkpoint", shard)
		default:
			summary.Late++
		}
	}
	debts = slices.DeleteFunc(slices.Clone(debts), func(d debt) bool { return d.index <= reached })
	hasLeft := func(d debt) bool { return !isHome && c != nil && d.at.Sub(c.endedAt) <= slack }
	if len(debts) > 0 {
		v.owing = append(v.owing, owing{one, shard, reached, slices.DeleteFunc(debts, hasLeft)})
	}
}

// judgeEnd excuses what a crash leaves: the writes of the server's last seconds, if it has written no file and given no vouch after those.
// Attack: a firm cuts its archive short, and claims a crash. Defence: the others' receipts have its later vouches, with the ledger's times.
func (v *verifier) judgeEnd(o owing) {
	for _, d := range o.debts {
		mayHaveCrashed := v.lastVouch[o.keys[len(o.keys)-1]].Sub(d.at) <= slack && o.last.Sub(d.shown.time) <= slack
		if !mayHaveCrashed && !isExcused(o.archive, d.shown) {
			v.note(o.archive, Short, "it has shard %d up to entry %d, but its server has vouched for a write at entry %d, as %s shows", o.shard, o.reached, d.index, d.shown.path)
			return
		}
	}
	v.summaries[o.archive].Trailing++
}

func isHomeOf(c *charter.Charter, keys []charter.ID, shard charter.Shard) bool {
	home := c.Home(shard)
	return slices.ContainsFunc(home[:], func(id charter.ID) bool { return slices.Contains(keys, id) })
}

// homeOf reports whether a shard is at home on a server, and whether it ever was. Otherwise the server answers only for the times in which it stood in.
func homeOf(c *charter.Charter, keys []charter.ID, shard charter.Shard) (is, was bool) {
	for version := c.Version(); version >= 0 && !was; version-- {
		was = isHomeOf(c.At(version), keys, shard)
	}
	return isHomeOf(c, keys, shard), was
}

// wasAway reports whether a shard had its home elsewhere at some time in a gap. The server then owes only what it has vouched for.
func wasAway(c *charter.Charter, keys []charter.ID, shard charter.Shard, g gap) bool {
	for version := g.firstCharter; version <= min(cmp.Or(g.lastCharter, c.Version()), c.Version()); version++ {
		if !isHomeOf(c.At(version), keys, shard) {
			return true
		}
	}
	return false
}

// isExcused reports whether an archive may just have ended before it could have what another's file has.
func isExcused(one *archive, f *file) bool {
	isAtOwnEnd := f.time.Sub(one.last).Abs() <= slack
	isStillGrowing := !f.archive.isClosed && f.archive.last.Sub(f.time) <= slack && f.archive.last.Sub(one.last) <= slack
	return one.isClosed && isAtOwnEnd || isStillGrowing
}
