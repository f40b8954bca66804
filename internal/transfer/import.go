package transfer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"os"
	"runtime"
	"slices"
	"sync"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// ImportOptions say what to import.
type ImportOptions struct {
	Path string
	// Charter, if set, is of the union that the export must be from.
	Charter *charter.Charter
	// Overwrite lets the export replace and delete whatever the union holds. Without it, one that continues another replaces only what imports have written.
	Overwrite bool
	// Parallel is how many writes are under way at once.
	Parallel int
}

// Imported says what an import did, with its interrupted runs.
type Imported struct {
	Export  *export.Report `json:"export"`
	Already bool           `json:"already"` // it had been imported before, so nothing was done
	Tally
}

// A Tally counts keys.
type Tally struct {
	Written int64 `json:"written"`
	Deleted int64 `json:"deleted"`
	Same    int64 `json:"same"`      // that were as in the export already
	Kept    int64 `json:"conflicts"` // that hold another value or have been deleted, and were left alone
	// Examples has the first few of those.
	Examples []string `json:"conflict_examples,omitempty"`
	// Shortened counts the times that a key's history did not fit in one value, so that its oldest versions are only in the export.
	Shortened int64 `json:"histories_shortened"`
	// Unproven counts the keys for which the export has no proof of their own, so that only the export shows their history to be true.
	Unproven int64 `json:"histories_unproven"`
	// Ignored counts the records of histories, in the export or in the union, that no writer of their key had left there.
	Ignored int64 `json:"histories_ignored"`
}

const maxExamples = 10

var errWaived = errors.New("a waiver or a restore came during the import, and may have lost part of it")

// A bookmark is the record in which the importing union notes how far it has come with one union's keys in one scope. It keeps
// exports in order, and lets an import resume from any machine.
type bookmark struct {
	ID       string `json:"id"`    // of the export
	Since    string `json:"since"` // as in its report
	Complete bool   `json:"complete"`
	// Waiver is the importing union's last waiver or restore when the import began. A later one
	// may have taken other shards further back than the bookmark's own, which then says nothing.
	Waiver uint64 `json:"waiver,omitzero"`
	// Began is each shard's revision when the import began, if it replaces keys. What users have written since is left alone even with Overwrite.
	Began []uint64 `json:"began,omitempty"`
	// Overwrites says that this import, or an interrupted run of it, was given Overwrite.
	Overwrites bool `json:"overwrites,omitzero"`
	// All before Offset is imported, of a file that ends at End.
	Offset int64           `json:"offset"`
	End    export.Position `json:"end"`
	Tally  Tally           `json:"tally"`
}

// Bounds on a batch, which is all that an import holds of the records. The bookmark moves after each.
const (
	batchWrites = 1 << 14
	batchBytes  = 32 << 20
)

type importer struct {
	*Gateway
	ImportOptions
	meter   *Meter
	file    *os.File
	target  *charter.Charter // of the importing union
	self    string           // the name of the gateway's client
	settled gateway.Settled  // before its first call about a key

	report    *export.Report
	sections  []*export.Section
	end       export.Position
	overtaken map[shardRevision]bool // during the export, so they are few

	markKey []byte
	// found is the bookmark that was there. Any client may have written it: see mayMark.
	found        stored
	foundCounts  bool
	byColleague  bool // it is by a client of the importer's firm, so it can stop an import even if it does not count
	coversExport bool // its writer may write every key of this export
	markRevision uint64
	mu           sync.Mutex // guards the tally while a batch is written
	mark         bookmark

	records   []record
	histories map[string][]export.Past // by the key of their record
	size      int
	// postponed are the histories that wait for the last batch: see merge. The bookmark does not move past them.
	postponed map[string][]export.Past
	// newest has the revision of each record whose history is still to be stored, by the key of that history.
	newest sync.Map
}

type shardRevision struct {
	shard    charter.Shard
	revision uint64
}

// Import loads an export, or the rest of one. It first checks the whole file, and writes nothing if that fails.
func (g *Gateway) Import(ctx context.Context, o ImportOptions, meter *Meter) (*Imported, error) {
	file, err := os.Open(o.Path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	m := &importer{Gateway: g, ImportOptions: o, meter: meter, file: file, overtaken: map[shardRevision]bool{}, histories: map[string][]export.Past{}}
	m.postponed = map[string][]export.Past{}
	if err = m.check(ctx); err == nil {
		err = m.findPlace()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w\nNothing was written", o.Path, err)
	}
	already := m.mark.Complete
	if !already {
		if err := m.load(ctx); errors.Is(err, errWaived) && m.Overwrite {
			return nil, fmt.Errorf("%w\nRun it again without --overwrite, and look at the keys that it reports: users may have written those since it began", err)
		} else if err != nil {
			if p, ok := errors.AsType[*gateway.Problem](err); ok && p.Outcome == gateway.Refused { // which would say that it had no effect
				err = &gateway.Problem{Outcome: gateway.Unknown, Reason: err.Error()}
			}
			return nil, fmt.Errorf("%w\nPart of the export may be loaded: run the same command again, and it goes on from there", err)
		}
	}
	return &Imported{Export: m.report, Already: already, Tally: m.mark.Tally}, nil
}

// check reads the file for the first time.
func (m *importer) check(ctx context.Context) error {
	target, self, err := m.identify(ctx)
	if err != nil {
		return err
	}
	may := func(key []byte) error {
		if target.May(self.ID, true, key) && target.May(self.ID, false, key) {
			return nil
		}
		return &gateway.Problem{Outcome: gateway.Denied, Reason: fmt.Sprintf("the access rules of union %q do not let %s read and write the key %q", target.Name(), self.Name, key)}
	}
	signatures := newPool(ctx, runtime.GOMAXPROCS(0))
	r, err := readExport(signatures.ctx, m.file, m.Charter, m.meter, "bytes checked")
	if err == nil {
		m.markKey = fmt.Appendf(nil, "%sfrom/%s/%s", export.ReservedPrefix, r.Charter().Union().Short(), wire.Sum([]byte(r.Header.Scope.String())).Short())
		err = may(m.markKey)
	}
	if err == nil {
		m.settled, err = m.settle(ctx)
	}
	var writer *charter.Member
	if err == nil {
		m.found, err = m.read(ctx, m.markKey)
		writer = target.Named(m.found.writer)
		m.markRevision, m.foundCounts = m.found.revision, mayMark(target, self, writer, r.Header.Scope.Prefix)
		m.byColleague, m.coversExport = writer != nil && writer.Firm == self.Firm, writer != nil
	}
	if err != nil {
		return errors.Join(err, signatures.wait())
	}
	r.Defer = func(check func() error) { signatures.run(func(context.Context) error { return check() }) }
	r.Visitor.Overtaken = func(shard charter.Shard, revision uint64) { m.overtaken[shardRevision{shard, revision}] = true }
	r.Visitor.Version = func(_ charter.Shard, e *export.Entry, newest bool) error {
		if !newest || export.IsReserved(e.Write.Key) {
			return nil
		}
		m.meter.add(0, 1)
		m.coversExport = m.coversExport && target.May(writer.ID, true, e.Write.Key) && target.May(writer.ID, true, export.HistoryKey(e.Write.Key))
		return errors.Join(may(e.Write.Key), may(export.HistoryKey(e.Write.Key)), may(intentsKey(e.Write.Key)))
	}
	m.report, err = r.ReadAll()
	if err = cmp.Or(signatures.wait(), err); err != nil {
		return err
	}
	m.Charter, m.target, m.self, m.end, m.sections = r.Charter(), target, self.Name, r.Position, r.Sections
	return nil
}

// mayMark reports whether to believe a bookmark's writer, which may be nil. A bookmark speaks for earlier exports too, whose keys are not known here.
// So its writer must be free to write, and so to undo, every key that any of them could have. Otherwise only that writer itself believes it.
func mayMark(c *charter.Charter, self, writer *charter.Member, prefix []byte) bool {
	if writer == nil {
		return false
	}
	if writer.ID == self.ID {
		return true
	}
	barredFrom := func(keys []byte) bool { return !c.May(writer.ID, true, keys) }
	barredBy := func(r charter.Rule) bool {
		return bytes.HasPrefix([]byte(r.Prefix), prefix) && barredFrom([]byte(r.Prefix))
	}
	return !barredFrom(prefix) && !slices.ContainsFunc(c.Access(), barredBy)
}

// findPlace goes by the bookmark, and refuses an export that does not follow what has been imported.
func (m *importer) findPlace() error {
	var last bookmark
	m.foundCounts = m.foundCounts || m.foundIsOfThisExportAlone()
	if m.foundCounts && json.Unmarshal(m.found.value, &last) != nil {
		return fmt.Errorf("the key %q does not hold what an import left there: delete it", m.markKey)
	}
	m.mark = bookmark{ID: m.report.ID, Since: m.report.Since, End: m.end, Waiver: lastWaiver(m.target), Overwrites: m.Overwrite}
	if m.foundCounts && last.Waiver != m.mark.Waiver {
		return m.afterWaiver()
	}
	if !m.foundCounts && m.byColleague {
		if err := m.afterColleague(); err != nil {
			return err
		}
	}
	same, full := last.ID == m.mark.ID, m.mark.Since == ""
	done := last.Complete && !m.Overwrite
	resumable := !last.Complete && last.End == m.end && (last.Tally.Kept == 0 || !m.Overwrite || last.Overwrites)
	mayStartAfresh := !m.foundCounts || same || m.Overwrite
	switch {
	case same && (done || resumable):
		m.resume(last)
	case full && mayStartAfresh:
	case full:
		return fmt.Errorf("export %.16s of the same keys has been imported here, and this may be an older one: import one taken with --since, or give --overwrite", last.ID)
	case same && last.Since == m.mark.Since:
		if !m.Overwrite { // another file of the same export
			m.mark.Began, m.mark.Overwrites = last.Began, last.Overwrites
		}
	case last.ID == m.mark.Since && last.Complete:
	case last.ID == m.mark.Since:
		return fmt.Errorf("it continues export %.16s, whose import was interrupted: finish that first", last.ID)
	case !m.foundCounts:
		return fmt.Errorf("it has only the changes since export %.16s: import that first", m.mark.Since)
	default:
		return fmt.Errorf("it has the changes since export %.16s, but the last imported here is %.16s: import them in the order in which they were taken", m.mark.Since, last.ID)
	}
	return nil
}

// resume goes on from a bookmark of the same export. The histories that another firm has begun can be checked only from their newest versions.
func (m *importer) resume(last bookmark) {
	if !last.Complete && !m.byColleague {
		last.Offset, last.Tally = 0, Tally{}
	}
	m.mark = last
	m.mark.Overwrites = last.Overwrites || m.Overwrite
}

// foundIsOfThisExportAlone reports whether the bookmark is of this very export, which is a full one, and by a client that could have imported it.
// It then speaks for no other keys.
func (m *importer) foundIsOfThisExportAlone() bool {
	var said bookmark
	return m.coversExport && m.report.Since == "" && json.Unmarshal(m.found.value, &said) == nil && said.ID == m.report.ID
}

// afterColleague goes by a bookmark that does not count. That lets nothing be skipped, but no older export may silently undo what it tells of.
func (m *importer) afterColleague() error {
	var said bookmark
	if json.Unmarshal(m.found.value, &said) != nil || said.Waiver != m.mark.Waiver || m.mark.Since == "" && (said.ID == m.mark.ID || m.Overwrite) {
		return nil
	}
	return fmt.Errorf("client %s has left the note of the last import, and may not write every key with the export's prefix: "+
		"go on through its gateway, or import the full export with --overwrite, and then each that continues it", m.found.writer)
}

// afterWaiver lets only a full export be imported, from its beginning.
func (m *importer) afterWaiver() error {
	if m.mark.Since == "" {
		return nil
	}
	return fmt.Errorf("amendment %d, a waiver or a restore, may have lost part of the imports before it: import the full export again, and then each that continues it", m.mark.Waiver)
}

// lastWaiver returns the number of the last amendment that waived or restored any shard, or 0.
func lastWaiver(c *charter.Charter) (version uint64) {
	for shard := range charter.Shard(c.Shards()) {
		version = max(version, c.Roster(shard).Waiver())
	}
	return version
}

// load reads the file again, and writes its records. The hashes are checked anew, in case it has changed.
func (m *importer) load(ctx context.Context) error {
	r, err := readExport(ctx, m.file, m.Charter, m.meter, "bytes loaded")
	if err != nil {
		return err
	}
	if m.replaces() && len(m.mark.Began) != m.target.Shards() {
		if err := m.noteBeginning(ctx); err != nil {
			return err
		}
	}
	if err := m.saveMark(ctx); err != nil {
		return err
	}
	// A fork must not bring back the bookmark of an earlier import once records have changed, nor undo the note of when this one began.
	if m.found.revision != 0 || m.replaces() {
		if err := m.confirm(ctx); err != nil {
			return err
		}
	}
	resumeAt := m.mark.Offset
	r.Defer = func(func() error) {}
	r.Visitor.Version = func(shard charter.Shard, e *export.Entry, newest bool) error {
		if r.Position.Offset < resumeAt {
			return nil
		}
		// A block is not divided between batches, so none is counted twice after an interruption.
		if (len(m.records)+len(m.histories) >= batchWrites || m.size >= batchBytes) && r.Position.Offset > m.mark.Offset {
			if err := m.flush(ctx, r.Position.Offset, false); err != nil {
				return err
			}
		}
		m.mark.Offset = r.Position.Offset
		return m.add(e, newest && !m.overtaken[shardRevision{shard, e.Revision}])
	}
	report, err := r.ReadAll()
	if err != nil {
		return err
	} else if report.ID != m.report.ID {
		return errors.New("the file has changed since it was checked")
	}
	if err := m.flush(ctx, r.Position.Offset, true); err != nil {
		return err
	}
	return m.checkNoWaiver(ctx)
}

// checkNoWaiver fails if a waiver or a restore has come since the import began. No retry mends that.
func (m *importer) checkNoWaiver(ctx context.Context) error {
	now, err := m.charter(ctx)
	if err == nil && lastWaiver(now) != m.mark.Waiver {
		return errWaived
	}
	return err
}

// add puts a version in the batch. It copies it, as it would otherwise keep its whole page.
func (m *importer) add(e *export.Entry, newest bool) error {
	v, err := replica.ParseVersion(bytes.Clone(e.Encoded))
	if err != nil || m.Charter.Member(v.Write.Client) == nil {
		return errors.New("the file has changed since it was checked")
	}
	key := v.Write.Key
	m.size += e.Size() + len(e.Proof)
	if export.IsReserved(key) {
		if newest && v.Write.Op == replica.Put && bytes.HasPrefix(key, []byte(export.HistoryPrefix)) { // bookmarks do not go on
			m.carryOver(&v.Write, bytes.Clone(e.Value))
		}
		return nil
	}
	name := string(export.HistoryKey(key))
	past := export.PastOf(m.Charter, v)
	past.Versions[0].Proof = bytes.Clone(e.Proof)
	m.histories[name] = append(m.histories[name], past)
	if newest && len(e.Proof) == 0 {
		m.mark.Tally.Unproven++
	}
	if newest {
		m.newest.Store(name, v.Revision)
		m.records = append(m.records, record{v, bytes.Clone(e.Value)})
	}
	return nil
}

// carryOver puts in the batch a key's history from yet earlier unions. Any client of the exported union may have
// written that record, so it counts only from one with a right to the key, and never for that union's own versions.
func (m *importer) carryOver(write *replica.Request, value []byte) {
	earlier, err := export.ParseImported(value)
	if err != nil || !earlier.WrittenByRight(m.Charter, m.Charter.Member(write.Client).Name, write.Key) {
		m.mark.Tally.Ignored++
		return
	}
	earlier = slices.DeleteFunc(earlier, func(p export.Past) bool { return p.Union == m.Charter.Union() || len(p.Versions) == 0 })
	if name := string(write.Key); len(earlier) > 0 {
		m.histories[name] = append(m.histories[name], earlier...)
	}
}

// flush writes the batch, which holds all before an offset.
func (m *importer) flush(ctx context.Context, offset int64, complete bool) error {
	writes := newPool(ctx, m.Parallel)
	for _, r := range m.records {
		writes.run(func(ctx context.Context) error { return m.set(ctx, r) })
	}
	if err := writes.wait(); err != nil {
		return err
	}
	for key, pasts := range m.postponed {
		if complete || m.histories[key] != nil {
			m.histories[key] = append(m.histories[key], pasts...)
			delete(m.postponed, key)
		}
	}
	writes = newPool(ctx, m.Parallel)
	for _, key := range slices.Sorted(maps.Keys(m.histories)) { // so that a seed of the model test repeats
		pasts := m.histories[key]
		writes.run(func(ctx context.Context) error { return m.merge(ctx, []byte(key), pasts, complete) })
	}
	if err := writes.wait(); err != nil {
		return err
	}
	// A fork can undo what is not confirmed, so the bookmark moves only after that.
	if err := m.confirm(ctx); err != nil {
		return err
	}
	clear(m.records)
	clear(m.histories)
	m.records, m.size, m.mark.Offset, m.mark.Complete = m.records[:0], 0, offset, complete
	if len(m.postponed) > 0 {
		return nil
	}
	return m.saveMark(ctx)
}

// confirm waits until all that the import has written is confirmed.
func (m *importer) confirm(ctx context.Context) error {
	settled, err := m.settle(ctx)
	if err == nil && settled != m.settled {
		return errors.New("not all of the last writes are known to be confirmed: the gateway has given up a receipt, or has been restarted or replaced")
	}
	return err
}

func (m *importer) saveMark(ctx context.Context) error {
	value, _ := json.Marshal(m.mark) // it has only strings and numbers
	if _, err := m.swap(ctx, http.MethodPut, m.markKey, value, m.markRevision); err != nil {
		return err
	}
	held, revision, err := m.get(ctx, m.markKey)
	if m.markRevision = revision; err == nil && !bytes.Equal(held, value) {
		return errors.New("another import of the same keys is running")
	}
	return err
}

func (m *importer) count(n *int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	*n++
}

// verifies reports whether a history's versions of the exported union, if it has any, pass a check.
// They are merged with the export's, so invented ones would take the room of those, and spoil them for the verifier.
func (m *importer) verifies(h export.Imported, check func(export.Imported, *charter.Charter) (*export.Past, error)) bool {
	return !slices.ContainsFunc(h, func(p export.Past) bool { // each by itself, as a union may be named twice
		_, err := check(export.Imported{p}, m.Charter)
		return p.Union == m.Charter.Union() && err != nil
	})
}

// believed returns the history that a record holds, or nil if that does not count.
func (m *importer) believed(held stored, name []byte) export.Imported {
	h, err := export.ParseImported(held.value)
	if err != nil || !h.WrittenByRight(m.target, held.writer, name) || held.writer != m.self && !m.verifies(h, export.Imported.CheckWriters) {
		return nil
	}
	return h
}

func (m *importer) sectionOf(key []byte) *export.Section {
	return m.sections[m.Charter.ShardOf(wire.Sum(key))]
}

// lastTrue returns the revision above which the export shows the versions of the history with some name to be undone.
func (m *importer) lastTrue(name []byte, h export.Imported) uint64 {
	key, _ := h.Key()
	if newest, ok := m.newest.Load(string(name)); ok && m.sectionOf(key).Undone(m.Charter, h.Of(m.Charter.Union())) {
		return newest.(uint64)
	}
	return math.MaxUint64
}

// notUndone returns the export's versions of a key. If its history comes from after a restore and the export from before,
// it returns only those that the history leads back to. With Overwrite the key gets the export's record, so its history follows the export.
// A history with no proof does not tell which came first. If the export contradicts it, it stays all the same, and is disputed.
func (m *importer) notUndone(name []byte, pasts []export.Past, h export.Imported) (more []export.Past, disputed bool) {
	source := m.Charter.Union()
	held := h.Of(source)
	if len(held) == 0 || m.mark.Overwrites {
		return pasts, false
	}
	predates := m.sectionOf(held[0].Write.Key).Predates(m.Charter, held)
	disputed = !predates && len(held[0].Proof) == 0 && len(h.OnBranch(source, pasts, m.lastTrue(name, h)).Of(source)) < len(held)
	if predates || disputed {
		pasts, _ = export.Imported(pasts).Behind(source, h)
	}
	return pasts, disputed
}

// merge adds versions to the record that holds a key's imported history. Adding them twice changes nothing.
//
// A writer signs no revision, so another firm can list true writes under false ones. Its versions of the exported union are
// therefore stored again only if they have proofs, or the export's lead back to them by hash. That is known once the export has no more of that key.
func (m *importer) merge(ctx context.Context, key []byte, pasts []export.Past, last bool) error {
	var held stored
	for source := m.Charter.Union(); ; {
		before := m.believed(held, key)
		believed := before != nil
		foreign := believed && m.target.Named(held.writer).Firm != m.target.Named(m.self).Firm
		doubtful := foreign && !m.verifies(before, export.Imported.Check)
		if doubtful && !last {
			m.mu.Lock()
			defer m.mu.Unlock()
			m.postponed[string(key)] = pasts
			return nil
		}
		kept := before.WithoutSpareProofs()
		if doubtful {
			kept, believed = before.Behind(source, pasts)
		}
		more, disputed := m.notUndone(key, pasts, kept)
		if !disputed {
			kept = kept.OnBranch(source, more, m.lastTrue(key, kept))
		}
		after, whole := kept.Merge(source, more...)
		var err error
		done := believed && !doubtful && bytes.Equal(after.Claim(), before.Claim())
		if !done {
			if after[len(after)-1].Voucher, err = m.voucher(ctx, m.target, after); err != nil {
				return err
			}
			if done, err = m.swap(ctx, http.MethodPut, key, after.File(), held.revision); err != nil {
				return err
			}
		}
		if done && disputed {
			m.leaveAlone(key)
		}
		if done && !whole {
			m.count(&m.mark.Tally.Shortened)
		}
		if done && !believed && held.revision != 0 {
			m.count(&m.mark.Tally.Ignored)
		}
		if done {
			m.newest.Delete(string(key))
			return nil
		}
		if held, err = m.read(ctx, key); err != nil {
			return err
		}
	}
}
