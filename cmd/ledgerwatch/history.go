package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/transfer"
)

func historyCommand() *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{
		Use: "history KEY", Short: "Save who wrote a key, and when, in a file that three firms have signed for", Args: cobra.ExactArgs(1),
		Long: `Fetch a key's versions, deletes included, and save them in a file that
ledgerwatch-verify checks offline, now or at any later time.

With --out, the file is saved and its versions are listed. Without it, the file goes
to standard output, unless that is a terminal or --json is given: they are then only listed.
The list has the values that the union still keeps, up to 64 MiB of them. The file has only digests.

A file holds the newest versions, up to --limit. --pages goes further back, in the files
FILE.2, FILE.3 and so on. Give them all to the verifier, in that order.`,
		Example: `  ledgerwatch history acme/trade-17 --out trade-17.history
  ledgerwatch-verify --charter union.json trade-17.history --value our-copy.json`,
	})
	r, flags := remoteFlags(cmd), cmd.Flags()
	out := flags.StringP("out", "o", "", "the `FILE` to write, or - for standard output")
	limit := flags.Int("limit", evidence.MaxPage, "the most versions in one file")
	pages := flags.Int("pages", 1, "the most files, or 0 for as many as it takes")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		raw := *out == "-" || *out == "" && !cli.ToTerminal(cmd) && !cli.WantsJSON(cmd)
		if *pages < 0 || raw && *pages != 1 {
			return cli.UsageError("--pages takes a number from 0 up, and several pages need --out FILE")
		}
		files, ended, err := r.fetchHistory(cmd.Context(), args[0], *limit, *pages)
		if err != nil {
			return err
		}
		v, err := r.judgeHistory(cmd.Context(), files)
		if err != nil {
			return err
		}
		if raw {
			_, err := cmd.OutOrStdout().Write(files[0])
			return err
		}
		shown := struct {
			*evidence.Timeline
			Versions      []gateway.Version       `json:"versions"` // in place of the timeline's
			Files         []string                `json:"files,omitempty"`
			Imported      []transfer.ImportedPast `json:"imported,omitempty"`
			ImportedError string                  `json:"imported_error,omitempty"`
		}{Timeline: v.Timeline}
		var before, values string
		if shown.Versions, values, err = r.addValues(cmd.Context(), args[0], v.Timeline.Writes); err != nil {
			fmt.Fprintln(cmd.ErrOrStderr(), "Not every value that is kept is shown:", err)
		}
		if shown.Imported, before, err = r.importedHistory(cmd, args[0]); err != nil {
			shown.ImportedError = err.Error()
		}
		if *out != "" {
			if shown.Files, err = savePages(*out, files); err != nil {
				return err
			}
		}
		text := v.Text + "\n"
		if v.Timeline.Earlier != 0 && ended {
			text += "No server that answers keeps them.\n"
		} else if v.Timeline.Earlier != 0 {
			text += "--pages asks for them.\n"
		}
		if text += values + before; *out == "" {
			return cli.Report(cmd, shown, text+"\n--out FILE saves this with its signatures.\n")
		}
		return cli.Report(cmd, shown, fmt.Sprintf("%s\nSaved. Anyone can check it with: ledgerwatch-verify --charter FILE %s\n", text, strings.Join(shown.Files, " ")))
	}
	return cmd
}

// savePages writes a history's files, and returns their paths.
func savePages(first string, files [][]byte) (paths []string, err error) {
	for i, file := range files {
		path := first
		if i > 0 {
			path += fmt.Sprint(".", i+1)
		}
		if err := cli.WriteFile(path, file); err != nil {
			return nil, err
		}
		paths = append(paths, path)
	}
	return paths, nil
}

// fetchHistory returns up to so many pages, or all if that is 0, and whether no more are to be had.
func (r *remote) fetchHistory(ctx context.Context, key string, limit, pages int) (files [][]byte, ended bool, err error) {
	query := url.Values{"limit": {strconv.Itoa(limit)}}
	for pages == 0 || len(files) < pages {
		a, err := r.call(ctx, http.MethodGet, gateway.KeyURL(gateway.HistoryPath, key, query), nil, nil)
		switch {
		case err != nil:
			return nil, false, err
		case a.problem != nil && a.problem.Outcome == gateway.Absent && len(files) > 0:
			return files, true, nil
		case a.problem != nil:
			return nil, false, a.problem
		}
		files = append(files, a.body)
		if query.Set("from", a.header.Get(gateway.NextHeader)); query.Get("from") == "" {
			return files, true, nil
		}
	}
	return files, false, nil
}

// maxValueBytes bounds the values in the list of a history.
const maxValueBytes = 64 << 20

// addValues gives some of a key's versions, oldest first, the values that are still kept, and lists those in a text.
// After an error it returns what it has, as the history itself must not be withheld.
func (r *remote) addValues(ctx context.Context, key string, writes []evidence.SignedWrite) (versions []gateway.Version, text string, err error) {
	kept := map[uint64]gateway.Value{}
	if len(writes) > 0 {
		err = r.fetchValues(ctx, key, writes[0].Revision, kept)
	}
	var list strings.Builder
	versions = make([]gateway.Version, len(writes))
	for i, w := range writes {
		if versions[i] = (gateway.Version{SignedWrite: w, Value: kept[w.Revision]}); versions[i].Bytes() != nil {
			fmt.Fprintf(&list, "  revision %d: %s\n", w.Revision, quoted(versions[i].Bytes()))
		}
	}
	if list.Len() > 0 {
		text = "\nThe values that are still kept:\n" + list.String()
	}
	return versions, text, err
}

// fetchValues adds a key's values to kept, from the newest back to a revision, or to the first that has expired.
func (r *remote) fetchValues(ctx context.Context, key string, oldest uint64, kept map[uint64]gateway.Value) error {
	query := url.Values{"format": {"json"}, "values": {"true"}}
	for bytes := 0; bytes < maxValueBytes; {
		var page gateway.Page
		if err := r.fetchJSON(ctx, gateway.KeyURL(gateway.HistoryPath, key, query), &page); err != nil {
			return err
		}
		for _, v := range page.Writes {
			if hasExpired := v.Op != "delete" && v.Bytes() == nil; hasExpired || v.Revision < oldest {
				return nil
			}
			kept[v.Revision], bytes = v.Value, bytes+int(v.Size)
		}
		if query.Set("from", page.Next); page.Next == "" {
			return nil
		}
	}
	return errors.New("they are too many: read an older one with `ledgerwatch get --revision`")
}

func (r *remote) fetchCharter(ctx context.Context) (*charter.Charter, error) {
	file, err := r.fetch(ctx, "/v1/charter")
	if err != nil {
		return nil, err
	}
	c, err := charter.Parse(file)
	if err != nil {
		return nil, fmt.Errorf("the gateway's charter: %w", err)
	}
	return c, nil
}

// judgeHistory checks pages as the verifier will, but by the gateway's copy of the charter.
func (r *remote) judgeHistory(ctx context.Context, files [][]byte) (*evidence.Verdict, error) {
	c, err := r.fetchCharter(ctx)
	if err != nil {
		return nil, err
	}
	v, err := evidence.Judge(c, files[0], files[1:]...)
	if err != nil || v.Timeline == nil {
		return nil, fmt.Errorf("the gateway's answer is no valid history (%w): nothing was saved; report this", err)
	}
	return v, nil
}
