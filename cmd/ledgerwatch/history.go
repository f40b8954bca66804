package main

import (
	"context"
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
			Files         []string                `json:"files,omitempty"`
			Imported      []transfer.ImportedPast `json:"imported,omitempty"`
			ImportedError string                  `json:"imported_error,omitempty"`
		}{Timeline: v.Timeline}
		var before string
		if shown.Imported, before, err = r.importedHistory(cmd, args[0]); err != nil {
			shown.ImportedError = err.Error()
		}
		for i := 0; i < len(files) && *out != ""; i++ {
			path := *out
			if i > 0 {
				path += fmt.Sprint(".", i+1)
			}
			if err := cli.WriteFile(path, files[i]); err != nil {
				return err
			}
			shown.Files = append(shown.Files, path)
		}
		text := v.Text + "\n"
		if v.Timeline.Earlier != 0 && ended {
			text += "No server that answers keeps them.\n"
		} else if v.Timeline.Earlier != 0 {
			text += "--pages asks for them.\n"
		}
		if text += before; *out == "" {
			return cli.Report(cmd, shown, text+"\n--out FILE saves this with its signatures.\n")
		}
		return cli.Report(cmd, shown, fmt.Sprintf("%s\nSaved. Anyone can check it with: ledgerwatch-verify --charter FILE %s\n", text, strings.Join(shown.Files, " ")))
	}
	return cmd
}

// fetchHistory returns up to so many pages, or all if that is 0, and whether no more are to be had.
func (r *remote) fetchHistory(ctx context.Context, key string, limit, pages int) (files [][]byte, ended bool, err error) {
	query := url.Values{"limit": {strconv.Itoa(limit)}}
	for pages == 0 || len(files) < pages {
		a, err := r.call(ctx, http.MethodGet, gateway.HistoryPath+url.PathEscape(key)+"?"+query.Encode(), nil, nil)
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
