package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/durable"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/recovery/archive"
	"quayside.example/ledgerwatch/internal/transfer"
	"quayside.example/ledgerwatch/reference"
)

// An archivedVersion is one as `archive history` shows it.
type archivedVersion struct {
	gateway.Version
	// Unproven says that only a checkpoint has it, and Follows is the revision of the version before it, if the archives lack that.
	Unproven bool   `json:"unproven,omitempty"`
	Follows  uint64 `json:"follows_missing_revision,omitempty,string"`
}

func showArchived(c *charter.Charter, v archive.Version) (shown archivedVersion) {
	if shown.SignedWrite = evidence.Show(c, v.Version); v.Value != nil {
		shown.Value = gateway.SpellValue(v.Value.Data())
	}
	return shown
}

// oldestFirst returns all the versions of some runs.
func oldestFirst(c *charter.Charter, runs []archive.Run) []archivedVersion {
	list := []archivedVersion{}
	for i, run := range runs {
		for _, v := range run.Versions {
			list = append(list, showArchived(c, v))
		}
		oldest := &list[len(list)-1]
		if oldest.Unproven = !run.IsProven(); i+1 == len(runs) || runs[i+1].Versions[0].Revision != run.Earlier() {
			oldest.Follows = run.Earlier()
		}
	}
	slices.Reverse(list)
	return list
}

func listArchived(b *strings.Builder, versions []archivedVersion) {
	for _, v := range versions {
		if v.Follows != 0 {
			fmt.Fprintf(b, "  INCOMPLETE: these archives lack the version of revision %d, and any just before it.\n", v.Follows)
		}
		if fmt.Fprintf(b, "  revision %d: %s\n", v.Revision, v.SignedWrite); v.Op != "delete" {
			fmt.Fprintf(b, "    value: %s\n", quoted(v.Bytes()))
		}
		if v.Unproven {
			b.WriteString("    NOT PROVEN: its writer has signed it, but only a checkpoint has it.\n")
		}
	}
}

func archiveHistoryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "history KEY DIR... --charter FILE", Short: "Show every version of a key, with its writer and value", Args: cobra.MinimumNArgs(2),
		Long: `List a key's versions, oldest first, as three firms' receipts prove them.

--out saves them in a file that ledgerwatch-verify checks. It shows no other record, and has
digests in place of values. Beyond 4,096 versions it goes on in FILE.2, FILE.3 and so on.

The exit status is 3 if the archives have no version of the key, and 1 if damage may hide one.`,
		Example: `  ledgerwatch archive history acme/trade-17 /archive/* --charter union.json --out trade-17.history
  ledgerwatch-verify --charter union.json trade-17.history --value our-copy.json`,
	}
	find, out := archiveFlags(cmd), cmd.Flags().StringP("out", "o", "", "the `FILE` to write")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		key := []byte(args[0])
		if len(key) > reference.MaxKey {
			return cli.UsageError(fmt.Sprintf("the key has %d bytes, and the limit is %d", len(key), reference.MaxKey))
		}
		a, err := find(args[1:])
		if err != nil {
			return err
		}
		c, h := a.Charter(), a.History(key)
		shown := struct {
			Key      []byte            `json:"key_base64"`
			Shard    charter.Shard     `json:"shard"`
			Versions []archivedVersion `json:"versions"`
			GivenUp  []archivedVersion `json:"given_up,omitempty"`
			Files    []string          `json:"files,omitempty"`
			Findings []archive.Finding `json:"findings,omitempty"`
		}{Key: key, Shard: c.ShardOf(key), Versions: oldestFirst(c, h.Runs), Findings: a.Findings()}
		for _, v := range slices.Backward(h.GivenUp) {
			shown.GivenUp = append(shown.GivenUp, showArchived(c, v))
		}
		if len(shown.Versions)+len(shown.GivenUp) == 0 {
			if len(shown.Findings) > 0 {
				return fmt.Errorf("cannot tell whether these archives have a version of %q, since not all of them can be read\n%s", key, describeFindings(shown.Findings))
			}
			home := c.Home(shown.Shard)
			return gateway.Absent.Because("these archives have no version of %q. Its shard, %d, is at home on %s, %s and %s",
				key, shown.Shard, c.Called(home[0]), c.Called(home[1]), c.Called(home[2]))
		}
		var b strings.Builder
		fmt.Fprintf(&b, "The archives have %d versions of %q. Each time is by its writer's own clock.\n", len(shown.Versions), key)
		if listArchived(&b, shown.Versions); len(shown.GivenUp) > 0 {
			b.WriteString("GIVEN UP: these had receipts, and a restore has lost them.\n")
			listArchived(&b, shown.GivenUp)
		}
		b.WriteString(describeFindings(shown.Findings))
		var unsaved error
		if *out != "" {
			if shown.Files, unsaved = saveArchived(c, h, *out); unsaved == nil {
				fmt.Fprintf(&b, "\nSaved. Anyone can check it with: ledgerwatch-verify --charter FILE %s\n", strings.Join(shown.Files, " "))
			}
		}
		if h.MayBeShort {
			unsaved = errors.Join(unsaved, errors.New("the damage may hide a version: add another firm's archive"))
		}
		return errors.Join(cli.Report(cmd, shown, b.String()), unsaved)
	}
	return cmd
}

// saveArchived writes the pages of the newest run that is proven, once it has judged them as the verifier will.
func saveArchived(c *charter.Charter, h *archive.History, out string) (paths []string, err error) {
	i := slices.IndexFunc(h.Runs, func(r archive.Run) bool { return r.IsProven() })
	if i < 0 {
		return nil, errors.New("nothing was saved, since no receipt here proves a version: add an archive from when it was written, or use `ledgerwatch history`")
	}
	files := h.Runs[i].Files()
	if _, err := evidence.Judge(c, files[0], files[1:]...); err != nil {
		return nil, fmt.Errorf("nothing was saved, since the verifier would not accept it: %w", err)
	}
	return savePages(out, files)
}

func archiveExportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "export DIR... --charter FILE --out FILE", Short: "Save the records as they were at any revision", Args: cobra.MinimumNArgs(1),
		Long: `Save all records, or those with a prefix, as they were at one revision, which splits no transaction.
Each is checked against its receipt. The file has JSON lines, which import and revert take.

It fails, and names the shard, unless the archives have all that it needs.
An archive has all records, whatever the access rules say.`,
		Example: "  ledgerwatch archive export /archive/* --charter union.json --prefix acme/ --revision 36633600000000000 --out march.jsonl",
	}
	var revision uint64
	find, flags := windowFlags(cmd), cmd.Flags()
	out, prefix := flags.StringP("out", "o", "-", "the `FILE` to write, or - for standard output"), flags.String("prefix", "", "only keys that begin with `P`")
	revisionFlag(cmd, &revision, "revision", "as the records were at revision `N`, and not at the newest that the archives have whole")
	cmd.RunE = func(cmd *cobra.Command, dirs []string) error {
		if len(*prefix) > export.MaxPrefix {
			return cli.UsageError(fmt.Sprintf("--prefix has %d bytes, and the limit is %d", len(*prefix), export.MaxPrefix))
		}
		a, err := find(dirs)
		if err != nil {
			return err
		}
		var report *export.Report
		write := func(w io.Writer) (err error) {
			report, err = transfer.ExportArchives(cmd.Context(), w, a, []byte(*prefix), revision)
			fmt.Fprint(cmd.ErrOrStderr(), describeFindings(a.Findings()))
			return err
		}
		if *out == "-" {
			return write(cmd.OutOrStdout())
		}
		if err := cli.CheckReplace(*out, cli.Export); err != nil {
			return err
		}
		if err := durable.StreamFile(*out, write, 0o600); err != nil {
			return err
		}
		return cli.Report(cmd, report, fmt.Sprintf("Saved %d records and %d deleted keys, as of revision %d (%s), in %s.\n",
			report.Records, report.Deleted, report.Revision, report.Time.Format(evidence.TimeLayout), *out))
	}
	return cmd
}
