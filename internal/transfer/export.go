package transfer

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/durable"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/reference"
)

// ExportOptions say what to export, and where to.
type ExportOptions struct {
	Path     string
	Prefix   []byte
	Revision uint64 // 0 for a fresh one
	Since    string // the file of an earlier export, whose prefix and part this one takes
	Resume   bool   // keep the shards that an interrupted export to the same path has finished
	Lines    bool   // write JSON lines, which have no signatures
	Part     export.Part
}

// Export saves an export, and checks it as the verifier will. The path has the whole file, or is left as it was.
func (g *Gateway) Export(ctx context.Context, o ExportOptions) (*export.Report, error) {
	if info, err := os.Stat(o.Path); o.Path == "-" || err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("an export can go only to a plain file, and %s is none", o.Path)
	}
	if err := cli.CheckReplace(o.Path, cli.Export); err != nil {
		return nil, err
	}
	if !o.Part.IsValid() || o.Part.Of > g.charter().Shards() {
		return nil, fmt.Errorf("there is no part %s of %d shards", o.Part, g.charter().Shards())
	}
	shop := workshop(o.Path + ".partial")
	header, err := g.header(o)
	if err == nil {
		header.Revision, err = g.revision(ctx, o, header, shop)
	}
	if err == nil {
		err = shop.open(header.Beginning(g.charter()), o.Resume)
	}
	if err == nil {
		err = g.fetchSections(ctx, header, shop)
	}
	if err != nil {
		return nil, err
	}
	report, err := g.publish(ctx, header, shop, o)
	if err != nil {
		return nil, err
	}
	return report, os.RemoveAll(string(shop))
}

// fetchSections fetches the shards that a workshop lacks.
func (g *Gateway) fetchSections(ctx context.Context, h *export.Header, shop workshop) error {
	q, shards := h.Query(g.charter()), h.Shards(g.charter())
	g.Progress.begin("fetched", int64(len(shards)), "shards")
	err := each(ctx, len(shards), g.Parallel, func(ctx context.Context, i int) (err error) {
		if !shop.has(shards[i]) {
			err = writeFile(shop.file(shards[i]), func(w io.Writer) error { return g.writeSection(ctx, w, shards[i], q) })
		}
		if err == nil {
			g.Progress.add(0, 1)
		}
		return err
	})
	switch {
	case is(err, gateway.Compacted) && h.Since != 0:
		return fmt.Errorf("%w\nThe changes cannot be exported. After a `recover`, or once the earlier export is older than the versions that are kept, take a full export. "+
			"Otherwise this one takes longer than values are kept: take it in parts, with --part", err)
	case is(err, gateway.Compacted):
		return fmt.Errorf("%w\nThe export cannot be finished at that revision. If it takes longer than values are kept, take it in parts, with --part", err)
	case err != nil:
		return fmt.Errorf("%w\nThe export is incomplete; --resume keeps the shards that are finished", err)
	}
	return nil
}

func (g *Gateway) header(o ExportOptions) (header *export.Header, err error) {
	if o.Since == "" {
		scope, err := g.scope(o.Prefix)
		scope.Part = o.Part
		return &export.Header{Scope: scope}, err
	}
	if isSameFile(o.Since, o.Path) {
		return nil, errors.New("the changes would replace the export that they continue: give --out another file")
	}
	err = readExport(o.Since, g.charter(), func(r *export.Reader) error {
		switch {
		case r.Union().Union() != g.charter().Union():
			return export.ErrRecovered
		case r.Charter > g.charter().Version() || !r.IsThatOf(g.charter(), g.client):
			return errors.New("it is of other keys than this gateway may now read: take a full export")
		}
		header = &export.Header{Scope: r.Scope, Since: r.Revision}
		return nil
	})
	return header, err
}

// revision returns the one that was asked for, or that of the export which is resumed, or else a fresh one.
func (g *Gateway) revision(ctx context.Context, o ExportOptions, h *export.Header, shop workshop) (revision uint64, err error) {
	if revision = o.Revision; revision == 0 && o.Resume {
		revision = shop.revision(g.charter())
	}
	if revision == 0 {
		revision, err = g.fresh(ctx, h.Prefix)
	}
	if err == nil && (revision < h.Since || revision >= reference.EndOfTime) {
		err = fmt.Errorf("revision %d is before that of the earlier export, or is no revision at all", revision)
	}
	return revision, err
}

func isSameFile(a, b string) bool {
	one, errOne := os.Stat(a)
	other, errOther := os.Stat(b)
	return errOne == nil && errOther == nil && os.SameFile(one, other)
}

// publish checks the export as it joins it, and puts it or its JSON lines in their place.
func (g *Gateway) publish(ctx context.Context, h *export.Header, shop workshop, o ExportOptions) (report *export.Report, err error) {
	newest, err := g.fetchCharter(ctx) // which has every member that has signed anything in the export
	if err != nil {
		return nil, err
	}
	g.Progress.begin("checked", 0, "")
	finished := shop.file("export")
	err = writeFile(finished, func(w io.Writer) error {
		if o.Lines {
			return shop.joinAndRead(io.Discard, newest, h, func(r *export.Reader) error {
				return writeBetween(w, new(r.Origin()), func(take func(*line) error) (err error) {
					report, err = r.ReadAll(g.counting(ctx, takingLines(r, take)))
					return err
				})
			})
		}
		return shop.joinAndRead(w, newest, h, func(r *export.Reader) (err error) {
			report, err = r.ReadAll(g.counting(ctx, nil))
			return err
		})
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", finished, err)
	}
	return report, durable.Rename(finished, o.Path)
}

// counting returns a visitor that shows its progress, and ends with ctx. The one that it calls may be nil.
func (g *Gateway) counting(ctx context.Context, visit export.Visitor) export.Visitor {
	return func(key []byte, row *export.Row, earlier *evidence.History) error {
		if row != nil {
			g.Progress.add(1, 0)
		}
		if err := context.Cause(ctx); err != nil || visit == nil {
			return err
		}
		return visit(key, row, earlier)
	}
}

// openExport returns a reader that uses all processors.
func openExport(from io.Reader, trusted *charter.Charter) (*export.Reader, error) {
	r, err := export.Open(bufio.NewReaderSize(from, bufferBytes), trusted)
	if err == nil {
		r.Spread(runtime.GOMAXPROCS(0), func(task func()) { go task() })
	}
	return r, err
}

func readExport(path string, c *charter.Charter, read func(*export.Reader) error) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	r, err := openExport(f, c)
	if err == nil {
		err = read(r)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
