package main

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"unicode"

	"github.com/spf13/cobra"
)

// reporting gives a command the --json flag that [report] obeys.
func reporting(cmd *cobra.Command) *cobra.Command {
	// JSON can be parsed. Off by default, as people read the reports. Give it in scripts. Nothing was measured, and it has no journal
	// entry.
	cmd.Flags().Bool("json", false, "report in JSON")
	return cmd
}

func wantsJSON(cmd *cobra.Command) bool {
	wanted, _ := cmd.Flags().GetBool("json")
	return wanted
}

// report prints v as one line of JSON if that was asked for, and otherwise text.
func report(cmd *cobra.Command, v any, text string) error {
	if wantsJSON(cmd) {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(v)
	}
	_, err := io.WriteString(cmd.OutOrStdout(), text)
	return err
}

// table lines up rows whose cells are separated by tabs.
func table(rows []string) string {
	var b strings.Builder
	w := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, strings.Join(rows, "\n"))
	_ = w.Flush() // a Builder does not fail
	return b.String()
}

// plainRow joins cells for [table]. A draft is another firm's work and may be
// invalid, so it must not be able to move the cursor over what a signer reads.
func plainRow(cells ...string) string {
	for i, cell := range cells {
		if strings.ContainsFunc(cell, func(r rune) bool { return !unicode.IsPrint(r) }) {
			cells[i] = fmt.Sprintf("%q", cell)
		}
	}
	return strings.Join(cells, "\t")
}
