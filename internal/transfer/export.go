package transfer

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/durable"
	"quayside.example/ledgerwatch/reference"
)

// ExportOptions say what to export, and where to.
type ExportOptions struct {
	Path     string
	Prefix   []byte
	Revision uint64 // 0 for a fresh one
	Since    string // the file of an earlier export, whose prefix this one takes
	Resume   bool   // keep the shards that an interrupted export to the same path has finished
	Lines    bool   // write JSON lines, which have no signatures
	// If Parts is set, only one of so many shares of the shards is fetched. Part counts from 1. The export stays unfinished, for Resume.
	Part, Parts int
}

// A workshop is the folder in which an export is made. It has the export's beginning, and a file for each shard that is finished.
type workshop string

func (w workshop) file(name any) string { return filepath.Join(string(w), fmt.Sprint(name)) }

// Export saves an export, and checks it as the verifier will. The path has the whole file, or is left as it was.
// A part has no report.
func (g *Gateway) Export(ctx context.Context, o ExportOptions) (*export.Report, error) {
	if info, err := os.Stat(o.Path); o.Path == "-" || err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("an export can go only to a plain file, and %s is none", o.Path)
	}
	if o.Parts != 0 && (o.Part < 1 || o.Part > o.Parts || o.Revision == 0) {
		return nil, errors.New("all parts of an export must be given one revision, and each a number from 1 to their count")
	}
	shop := workshop(o.Path + ".partial")
	header, err := g.header(o)
	if err == nil {
		header.Revision, err = g.revision(ctx, o, header, shop)
	}
	if err != nil {
		return nil, err
	}
	q, shards := header.Query(g.charter()), header.Shards(g.charter())
	if err := shop.open(header.Beginning(g.charter()), o.Resume); err != nil {
		return nil, err
	}
	err = each(ctx, len(shards), g.Parallel, func(ctx context.Context, i int) error {
		if _, err := os.Stat(shop.file(shards[i])); err == nil || o.Parts != 0 && i%o.Parts != o.Part-1 {
			return nil
		}
		return writeFile(shop.file(shards[i]), func(w io.Writer) error { return g.writeSection(ctx, w, shards[i], q) })
	})
	if err != nil {
		return nil, fmt.Errorf("%w\nThe export is incomplete; --resume keeps the shards that are finished", err)
	} else if o.Parts != 0 {
		return nil, nil
	}
	newest, err := g.fetchCharter(ctx) // which has every member that has signed anything in the export
	if err != nil {
		return nil, err
	}
	finished := shop.file("export")
	if err := writeFile(finished, func(w io.Writer) error { return shop.join(w, header.Beginning(newest), shards) }); err != nil {
		return nil, err
	}
	report, err := publish(finished, newest, o)
	if err != nil {
		return nil, err
	}
	return report, os.RemoveAll(string(shop))
}

func (g *Gateway) header(o ExportOptions) (header *export.Header, err error) {
	if o.Since == "" {
		scope, err := g.scope(o.Prefix)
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
		begun, _ := os.ReadFile(shop.file("beginning")) // the workshop reports a failure when it opens
		if r, err := export.Open(bytes.NewReader(export.AppendBlock(begun, export.KindEnd, nil)), g.charter()); err == nil {
			revision = r.Revision
		}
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

func (w workshop) open(beginning []byte, resume bool) error {
	begun, err := os.ReadFile(w.file("beginning"))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		_ = os.Remove(string(w)) // only if it is empty, for otherwise it is somebody else's
	case err != nil:
		return err
	case !resume:
		_ = os.RemoveAll(string(w)) // if it stays, Mkdir says so
	case !bytes.Equal(begun, beginning):
		return errors.New("the interrupted export was of other keys, by another client or under another charter: leave out --resume")
	default:
		return nil
	}
	if err := os.Mkdir(string(w), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(w.file("beginning"), beginning, 0o600)
}

func (w workshop) join(out io.Writer, beginning []byte, shards []charter.Shard) error {
	hash := sha256.New()
	both := io.MultiWriter(out, hash)
	if _, err := both.Write(beginning); err != nil {
		return err
	}
	for _, shard := range shards {
		f, err := os.Open(w.file(shard))
		if err != nil {
			return err
		}
		_, err = io.Copy(both, f)
		if err := errors.Join(err, f.Close()); err != nil {
			return err
		}
	}
	_, err := out.Write(export.AppendBlock(nil, export.KindEnd, hash.Sum(nil)))
	return err
}

// publish checks a finished export, and puts it or its JSON lines in their place.
func publish(finished string, c *charter.Charter, o ExportOptions) (report *export.Report, err error) {
	err = readExport(finished, c, func(r *export.Reader) (err error) {
		report, err = r.ReadAll(nil)
		return err
	})
	if err != nil {
		return nil, err
	}
	if !o.Lines {
		return report, durable.Rename(finished, o.Path)
	}
	err = writeFile(finished+".jsonl", func(w io.Writer) error {
		return readExport(finished, c, func(r *export.Reader) error { return writeLines(w, r, &report.Origin) })
	})
	if err != nil {
		return nil, err
	}
	return report, durable.Rename(finished+".jsonl", o.Path)
}

func readExport(path string, c *charter.Charter, read func(*export.Reader) error) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	r, err := export.Open(bufio.NewReader(f), c)
	if err == nil {
		err = read(r)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// writeFile gives a file its name only once it is whole and synced.
func writeFile(path string, write func(io.Writer) error) error {
	f, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	w := bufio.NewWriterSize(f, 64<<10)
	if err := errors.Join(write(w), w.Flush(), f.Sync(), f.Close()); err != nil {
		return err
	}
	return os.Rename(f.Name(), path)
}
