package main

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// A standing says how far a charter is from being in force.
type standing struct {
	Union   string         `json:"union,omitempty"` // once the terms are valid
	InForce bool           `json:"in_force"`
	Problem string         `json:"problem,omitempty"`
	Signed  []string       `json:"signed"` // the firms whose signatures are genuine
	Quorum  int            `json:"quorum"`
	Terms   *charter.Draft `json:"terms,omitempty"`
}

func standingOf(d *charter.Draft) standing {
	s := standing{InForce: true, Signed: []string{}, Quorum: d.Quorum()}
	if _, err := d.Charter(); err != nil {
		s.InForce, s.Problem = false, err.Error()
	}
	union, err := d.Union()
	if err != nil {
		return s
	}
	s.Union = union.String()
	for _, f := range d.Firms {
		public, _ := hex.DecodeString(f.Key) // the terms are valid
		key, _ := keys.ParsePublic(public)
		sig, err := hex.DecodeString(d.Signatures[f.Name])
		if err == nil && len(sig) == len(keys.Signature{}) && key.Verify(keys.ForCharter, wire.Hash{}, union, keys.Signature(sig)) {
			s.Signed = append(s.Signed, f.Name)
		}
	}
	return s
}

func (s standing) String() string {
	if s.Union == "" {
		return "Not ready to sign: " + s.Problem + ".\n"
	}
	text := fmt.Sprintf("Union %s\nSigned by: %s\n", s.Union, cmp.Or(strings.Join(s.Signed, ", "), "nobody"))
	if !s.InForce {
		return text + "Not in force: " + s.Problem + ".\n"
	}
	return text + "In force.\n"
}

func checkCommand() *cobra.Command {
	return reporting(&cobra.Command{
		Use: "check FILE", Short: "Exit with 0 only if a charter is in force", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			d, err := readDraft(args[0])
			if err != nil {
				return err
			}
			s := standingOf(d)
			if err := report(cmd, s, s.String()); err != nil || s.InForce {
				return err
			}
			return finding(exitError)
		},
	})
}

func showCommand() *cobra.Command {
	return reporting(&cobra.Command{
		Use: "show FILE", Short: "Print a charter's terms, and who has signed them", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			d, err := readDraft(args[0])
			if err != nil {
				return err
			}
			s := standingOf(d)
			s.Terms = d
			return report(cmd, s, describeTerms(d)+"\n"+s.String())
		},
	})
}

func describeTerms(d *charter.Draft) string {
	// The draft is another firm's work and may be invalid, so it must not be able
	// to move the cursor over what a signer reads.
	row := func(cells ...string) string {
		for i, cell := range cells {
			if strings.ContainsFunc(cell, func(r rune) bool { return !unicode.IsPrint(r) }) {
				cells[i] = fmt.Sprintf("%q", cell)
			}
		}
		return strings.Join(cells, "\t")
	}
	rows := []string{row("ROLE", "NAME", "FIRM", "ADDRESS", "PUBLIC KEY")}
	for _, f := range d.Firms {
		rows = append(rows, row("firm", f.Name, "", "", f.Key))
	}
	for i, m := range slices.Concat(d.Servers, d.Clients) {
		role := "client"
		if i < len(d.Servers) {
			role = "server"
		}
		rows = append(rows, row(role, m.Name, m.Firm, m.Address, m.Key))
	}
	return fmt.Sprintf("%s\n%d shards, scatter %d, retention %v, grace %v, patience %v\n\n%s", row(d.Name), d.Shards,
		cmp.Or(d.Scatter, charter.DefaultScatter), cmp.Or(time.Duration(d.Limits.Retention), charter.DefaultRetention),
		cmp.Or(time.Duration(d.Limits.Grace), charter.DefaultGrace), cmp.Or(time.Duration(d.Limits.Patience), charter.DefaultPatience), table(rows))
}
