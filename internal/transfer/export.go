package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/durable"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/replica"
)

// PartialSuffix is added to an export's name until it is complete.
const PartialSuffix = ".partial"

// ExportOptions say what to export.
type ExportOptions struct {
	Path   string
	Prefix []byte
	// Since is the path of an earlier export, or "". This one then has the changes since, of the same keys.
	Since string
	// Resume goes on with an export that was interrupted, whose file says what it is of.
	Resume bool
	// Parallel is how many shards are read at once.
	Parallel int
}

// An exporter writes the blocks of several shards to one file.
type exporter struct {
	*Gateway
	meter    *Meter
	header   *export.Header
	sections []*export.Section
	terms    atomic.Pointer[charter.Charter] // the newest in the file

	mu   sync.Mutex
	file *os.File
	at   export.Position
}

// Export writes an export. If it fails, what it has written is kept for resuming.
func (g *Gateway) Export(ctx context.Context, o ExportOptions, meter *Meter) (*export.Report, error) {
	if _, err := os.Lstat(o.Path); err == nil {
		return nil, fmt.Errorf("%s exists, and an export is never overwritten: choose another name", o.Path)
	}
	x, open := &exporter{Gateway: g, meter: meter}, (*exporter).create
	if o.Resume {
		open = (*exporter).reopen
	}
	defer func() { _ = x.file.Close() }() // all that matters has been synced
	if err := open(x, ctx, o); err != nil {
		return nil, err
	}
	meter.begin("shards", int64(len(x.sections)))
	shards := newPool(ctx, o.Parallel)
	for _, s := range x.sections {
		meter.add(0, s.Records)
		shards.run(func(ctx context.Context) error { return x.walk(ctx, s) })
	}
	err := shards.wait()
	if err == nil {
		err = x.finish(o.Path)
	}
	if err != nil {
		return nil, fmt.Errorf("%w\nWhat was exported so far is in %s: run the command again with --resume, or delete that file", err, x.file.Name())
	}
	return export.Summarize(x.terms.Load(), x.header, x.sections), nil
}

func (x *exporter) create(ctx context.Context, o ExportOptions) error {
	if x.header = (&export.Header{Scope: export.Scope{Prefix: o.Prefix}}); o.Since != "" {
		own, _, err := x.identify(ctx)
		if err != nil {
			return err
		}
		if x.header, err = sequel(o.Since, own); err != nil {
			return fmt.Errorf("%s: %w", o.Since, err)
		}
	}
	c, readable, err := x.scope(ctx, x.header.Scope.Prefix)
	if err != nil {
		return err
	}
	if o.Since == "" {
		x.header.Scope = readable
	} else if err := continues(readable, x.header.Scope); err != nil {
		return fmt.Errorf("%s: %w", o.Since, err)
	}
	if x.file, err = os.OpenFile(o.Path+PartialSuffix, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s is left from an export that was interrupted: go on with --resume, or delete it", o.Path+PartialSuffix)
	} else if err != nil {
		return err
	}
	x.terms.Store(c)
	for shard := range c.Shards() {
		x.sections = append(x.sections, export.NewSection(x.header, charter.Shard(shard)))
	}
	return errors.Join(x.write(export.Block{Kind: export.KindHeader, Body: x.header.Append(nil)}), x.write(export.Block{Kind: export.KindCharter, Body: c.File()}))
}

func sequel(path string, own *charter.Charter) (*export.Header, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return export.Sequel(file, info.Size(), own)
}

// continues checks that a gateway can add to an export that was begun earlier.
func continues(readable, scope export.Scope) error {
	for _, r := range slices.Concat(readable.Rules, scope.Rules) {
		if scope.Has(r.Prefix) && !readable.Has(r.Prefix) {
			return &gateway.Problem{Outcome: gateway.Denied, Reason: fmt.Sprintf("it has the keys that begin with %q, which this gateway may not read: take a new, full export", r.Prefix)}
		}
	}
	return nil
}

// reopen reads what was written, which leaves each section where it stopped, and cuts off any torn end.
func (x *exporter) reopen(ctx context.Context, o ExportOptions) (err error) {
	path := o.Path + PartialSuffix
	if x.file, err = os.OpenFile(path, os.O_RDWR, 0); err != nil {
		return fmt.Errorf("there is nothing to resume (%w): leave out --resume", err)
	}
	own, _, err := x.identify(ctx)
	if err != nil {
		return err
	}
	r, err := readExport(ctx, x.file, own, x.meter, "bytes reread")
	if err != nil {
		return fmt.Errorf("%s cannot be resumed (%w): delete it, and start again", path, err)
	}
	otherPrefix, otherSince := len(o.Prefix) > 0 && !bytes.Equal(o.Prefix, r.Header.Scope.Prefix), false
	if o.Since != "" {
		wanted, err := sequel(o.Since, own)
		if err != nil {
			return fmt.Errorf("%s: %w", o.Since, err)
		}
		otherSince = !bytes.Equal(wanted.Append(nil), r.Header.Append(nil))
	}
	if otherPrefix || otherSince {
		return fmt.Errorf("%s was begun with another --prefix or --since: leave those out, or delete it", path)
	}
	_, readable, err := x.scope(ctx, r.Header.Scope.Prefix)
	if err == nil {
		err = continues(readable, r.Header.Scope)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	r.Defer = func(func() error) {} // as when they were first written, writers' signatures are left to the verifier
	if _, err := r.ReadAll(); err != nil && !errors.Is(err, export.ErrCut) && !errors.Is(err, export.ErrDamaged) {
		return fmt.Errorf("%s: %w", path, err)
	}
	x.header, x.sections, x.at = &r.Header, r.Sections, r.Position
	x.terms.Store(r.Charter())
	_, err = x.file.Seek(x.at.Offset, io.SeekStart)
	return errors.Join(err, x.file.Truncate(x.at.Offset))
}

// write writes blocks with no other between them.
func (x *exporter) write(blocks ...export.Block) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, b := range blocks {
		if err := x.at.Write(x.file, b); err != nil {
			return err
		}
	}
	return nil
}

func (x *exporter) finish(path string) error {
	if err := errors.Join(x.write(export.End(export.NewestOf(x.sections))), x.file.Sync()); err != nil {
		return err
	}
	return durable.Rename(x.file.Name(), path)
}

// Reasons to try a step again.
var (
	errWithheld = errors.New("replicas keep leaving out values that exist")
	errExpired  = errors.New("no replica keeps the changes since the earlier export, or since this one began; they last for the charter's `history`, so take a new, full export")
	errAmended  = errors.New("the gateway's charter lacks one of the writers")
	errRootGone = errors.New("no replica keeps the state root that was signed for")
)

// walk completes a section.
func (x *exporter) walk(ctx context.Context, s *export.Section) error {
	for movedAt := time.Now(); !s.Complete(); {
		var err error
		if s.Want() == nil {
			err = x.takeHeads(ctx, s)
		} else if err = x.takePage(ctx, s); errors.Is(err, errRootGone) {
			err = errors.Join(x.takeHeads(ctx, s), err)
		}
		passing := errors.Is(err, errWithheld) || errors.Is(err, errExpired) || errors.Is(err, errAmended) || errors.Is(err, errRootGone)
		switch {
		case err == nil:
			movedAt = time.Now()
		case !passing || time.Since(movedAt) > x.Patience || pause(ctx) != nil:
			return fmt.Errorf("shard %d: %w", s.Shard, err)
		}
	}
	x.meter.add(1, 0)
	return nil
}

func (x *exporter) takeHeads(ctx context.Context, s *export.Section) error {
	receipt, err := x.heads(ctx, s.Shard, x.header.Scope.Prefix)
	if err != nil {
		return err
	}
	if s.TakeHeads(x.terms.Load(), receipt) != nil { // a signer may have joined since
		if err := x.amend(ctx); err != nil {
			return err
		} else if err := s.TakeHeads(x.terms.Load(), receipt); err != nil {
			return err
		}
	}
	return x.write(export.Block{Kind: export.KindHeads, Shard: s.Shard, Body: receipt})
}

// amend writes the gateway's charter, if that has more amendments than the file's.
func (x *exporter) amend(ctx context.Context) error {
	c, err := x.charter(ctx)
	x.mu.Lock()
	defer x.mu.Unlock()
	if err != nil || c.Version() <= x.terms.Load().Version() {
		return err
	}
	x.terms.Store(c)
	return x.at.Write(x.file, export.Block{Kind: export.KindCharter, Body: c.File()})
}

func (x *exporter) takePage(ctx context.Context, s *export.Section) error {
	page, encoded, err := x.page(ctx, s.Shard, s.Want())
	switch {
	case is(err, gateway.Absent) && s.Want().Part == export.Records:
		return errRootGone
	case is(err, gateway.Absent):
		return errExpired
	case err != nil:
		return err
	}
	opened, err := s.Open(page)
	if err != nil {
		return err
	}
	if c := x.terms.Load(); slices.ContainsFunc(page.Entries, func(e export.Entry) bool { return c.Member(e.Write.Client) == nil }) {
		return errors.Join(errAmended, x.amend(ctx))
	}
	if err := x.checkReplaced(ctx, s.Lacking(opened)); err != nil {
		return err
	}
	proofs, err := x.prove(ctx, s, opened)
	if err != nil {
		return err
	}
	before := s.Records
	if err := s.Take(opened, new(export.Visitor)); err != nil {
		return err
	}
	x.meter.add(0, s.Records-before)
	return x.write(export.Proofs(s.Shard, proofs), export.Block{Kind: export.KindPage, Shard: s.Shard, Body: encoded})
}

// prove returns, for each entry of a page, the proof that an import will keep with its key's history, or nil.
func (x *exporter) prove(ctx context.Context, s *export.Section, p *export.Opened) ([][]byte, error) {
	const atOnce = 64
	proofs, reads := make([][]byte, len(p.Entries)), newPool(ctx, atOnce)
	for _, i := range s.NewestIn(p) {
		if v := p.Entries[i].Version; !export.IsReserved(v.Write.Key) {
			reads.run(func(ctx context.Context) (err error) {
				if proofs[i], err = x.proof(ctx, v, 1); proofs[i] == nil && err == nil { // the key has been written since
					proofs[i], err = x.proof(ctx, v, export.MaxProof/128)
				}
				return err
			})
		}
	}
	return proofs, reads.wait()
}

// proof looks for a version among so many of its key's newest.
func (x *exporter) proof(ctx context.Context, v *replica.Version, limit int) ([]byte, error) {
	_, file, err := x.call(ctx, http.MethodGet, historyPath(v.Write.Key, limit), nil, nil)
	if err != nil {
		return nil, err
	}
	proof, err := export.NewProof(x.terms.Load(), file, v)
	if err == nil {
		return proof, nil
	} else if err := x.amend(ctx); err != nil { // a signer may have joined since
		return nil, err
	}
	return export.NewProof(x.terms.Load(), file, v)
}

// checkReplaced checks that the values which a page lacks have indeed been replaced. Otherwise a rogue could
// leave one out, and the section would owe it for ever. The next try is likely to go to another replica.
func (x *exporter) checkReplaced(ctx context.Context, lacking []*export.Entry) error {
	const atOnce = 16
	reads := newPool(ctx, atOnce)
	for _, e := range lacking {
		reads.run(func(ctx context.Context) error {
			revision, err := x.revisionOf(ctx, e.Write.Key)
			if revision == e.Revision {
				return errWithheld
			}
			return err
		})
	}
	return reads.wait()
}
