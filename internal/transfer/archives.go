package transfer

import (
	"bufio"
	"context"
	"io"

	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/recovery/archive"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// archivesID begins the ID of an export from archives, which hides no key. A field of its own would keep older programs from reading the file.
const archivesID = "0000000000000000"

// ExportArchives writes the records with a prefix as JSON lines, as of a revision, or if that is 0, of the newest that the archives have whole.
// It loads the archives, and holds one shard's records at a time. After an error the lines have no end, so nothing takes them.
func ExportArchives(ctx context.Context, w io.Writer, a *archive.Archives, prefix []byte, revision uint64) (_ *export.Report, err error) {
	c, spans := a.Charter(), reference.Prefix(prefix)
	shards := spans.Shards(c)
	if a.LoadEnough(shards); revision == 0 {
		if revision, err = a.Settled(shards); err != nil {
			return nil, err
		}
	}
	union := c.Union()
	id := wire.Sum(wire.AppendUint(wire.AppendBytes(append([]byte("archive "), union[:]...), prefix), revision))
	report := &export.Report{
		Origin: export.Origin{ID: archivesID + id.String()[len(archivesID):], Name: c.Name(), Union: union.String(), Prefix: prefix},
		Scope:  "every key with the prefix", Shards: len(shards), Revision: revision, Time: reference.Time(revision).Wall(),
	}
	buffered := bufio.NewWriter(w)
	err = writeBetween(buffered, &report.Origin, func(take func(*line) error) error {
		for _, shard := range shards {
			records, err := a.Records(shard, prefix, revision)
			for i := 0; i < len(records) && err == nil; i++ {
				row := &export.Row{Version: records[i].Version, Value: records[i].Value}
				report.Count(row, 1, row.OfKey.Revision != 0)
				if l := lineOf(c, row.Write.Key, row, nil); l != nil {
					err = take(l)
				}
			}
			if err != nil {
				return err
			} else if ctx.Err() != nil {
				return context.Cause(ctx)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return report, buffered.Flush()
}
