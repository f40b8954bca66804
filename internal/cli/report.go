package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"
	"unicode"

	"github.com/spf13/cobra"
)

// Reporting gives a command the --json flag that [Report] obeys.
func Reporting(cmd *cobra.Command) *cobra.Command {
	// JSON can be parsed. Off by default, as people read the reports. Give it in scripts. Nothing was measured, and it has no journal
	// entry.
	cmd.Flags().Bool("json", false, "report in JSON")
	return cmd
}

// WantsJSON reports whether --json was given.
func WantsJSON(cmd *cobra.Command) bool {
	wanted, _ := cmd.Flags().GetBool("json")
	return wanted
}

// Report prints v as one line of JSON if that was asked for, and otherwise text.
func Report(cmd *cobra.Command, v any, text string) error {
	if WantsJSON(cmd) {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(v)
	}
	_, err := io.WriteString(cmd.OutOrStdout(), text)
	return err
}

// Table lines up rows whose cells are separated by tabs.
func Table(rows []string) string {
	var b strings.Builder
	w := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, strings.Join(rows, "\n"))
	_ = w.Flush() // a Builder does not fail
	return b.String()
}

// PlainRow joins cells for [Table]. A draft is another firm's work and may be
// invalid, so it must not be able to move the cursor over what a signer reads.
func PlainRow(cells ...string) string {
	for i, cell := range cells {
		if strings.ContainsFunc(cell, func(r rune) bool { return !unicode.IsPrint(r) }) {
			cells[i] = fmt.Sprintf("%q", cell)
		}
	}
	return strings.Join(cells, "\t")
}

// ToTerminal reports whether a person sees the output, and not a file or another program.
func ToTerminal(cmd *cobra.Command) bool {
	f, ok := cmd.OutOrStdout().(*os.File)
	if !ok {
		return false
	}
	info, err := f.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}
