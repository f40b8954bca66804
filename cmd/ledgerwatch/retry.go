package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/cli"
)

type retryReport struct {
	Verdict string `json:"verdict"` // cleared or open
	Server  string `json:"server"`
	File    string `json:"file,omitempty"`
	Text    string `json:"text"`
}

func retryCommand() *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{
		Use: "retry --charter FILE --key FILE CHALLENGE", Short: "Deliver anyone's challenge again, and save the answer", Args: cobra.ExactArgs(1),
		Long: `Deliver a challenge to its server yourself, so that you need not take anyone's
word that the server is silent. This is also how an accused firm answers a challenge
that it was handed as a file: the saved answer clears its server offline. It needs
a client key, but no gateway. A ledger is shown only to a client that may read every key.

Exit status: 0 if the answer clears the server, and 8 if the challenge stays open.`,
	})
	m := memberFlags(cmd, charter.Client)
	out := cmd.Flags().StringP("out", "o", "", "the `FILE` for the answer (default CHALLENGE.answer)")
	timeout := cmd.Flags().Duration("timeout", 30*time.Second, "how long to wait for an answer")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := readCharter(m.charter)
		if err != nil {
			return err
		}
		challenge, err := readEvidence(c, "the challenge", args[0])
		if err != nil {
			return err
		}
		v, err := evidence.Judge(c, challenge)
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		if v.Kind != evidence.KindChallenge {
			return fmt.Errorf("%s is of kind %s, and a challenge is needed", args[0], v.Kind)
		}
		cl, err := m.openClient(cmd, c)
		if err != nil {
			return err
		}
		defer cl.Close()

		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		answer, err := cl.Retry(ctx, challenge)
		if cmd.Context().Err() != nil {
			return context.Cause(cmd.Context())
		}
		var cleared *evidence.Verdict
		if err == nil {
			cleared, err = evidence.Judge(cl.Charter(), challenge, answer)
		}
		r := retryReport{Verdict: verdictOf(v), Server: c.Member(v.Server).Name}
		if err != nil {
			r.Text = fmt.Sprintf("%s\nNothing that settles it came this time either: %v.\n", v.Text, err)
			return cmp.Or(cli.Report(cmd, r, r.Text), findings[r.Verdict])
		}
		r.Verdict, r.File = verdictOf(cleared), cmp.Or(*out, args[0]+".answer")
		if err := cli.WriteFile(r.File, answer); err != nil {
			return err
		}
		r.Text = fmt.Sprintf("%s\nAnyone can check this with: ledgerwatch-verify --charter %s %s %s\n", cleared.Text, m.charter, args[0], r.File)
		return cli.Report(cmd, r, r.Text)
	}
	return cmd
}
