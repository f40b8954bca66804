package main

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/gateway"
)

func evidenceCommand() *cobra.Command {
	cmd := listCommand("evidence")
	cmd.Short = "List, fetch and retry proofs and challenges"
	cmd.AddCommand(
		listCommand("list"),
		fetchCommand("get", "Save an evidence file", "", ".evidence"),
		fetchCommand("answer", "Save the answer that cleared a challenge", "/answer", ".answer"),
		retryCommand(),
	)
	return cmd
}

func listCommand(name string) *cobra.Command {
	cmd := reporting(&cobra.Command{Use: name, Short: "List the evidence that the gateway holds", Args: cobra.NoArgs})
	r := remoteFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var list []gateway.Evidence
		if err := r.fetchJSON(cmd.Context(), "/v1/evidence", &list); err != nil {
			return err
		}
		if len(list) == 0 {
			return report(cmd, list, "There is no evidence against any server.\n")
		}
		rows := []string{"ID\tKIND\tSERVER"}
		for _, e := range list {
			rows = append(rows, e.ID+"\t"+e.Kind+"\t"+e.Server)
		}
		return report(cmd, list, table(rows)+"\nSave one with `ledgerwatch evidence get ID`, and check it with ledgerwatch-verify.\n")
	}
	return cmd
}

func fetchCommand(name, short, suffix, extension string) *cobra.Command {
	cmd := reporting(&cobra.Command{Use: name + " ID", Short: short, Args: cobra.ExactArgs(1)})
	r := remoteFlags(cmd)
	out := cmd.Flags().StringP("out", "o", "", "the `FILE` to write, or - for standard output (default ID"+extension+")")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		id := url.PathEscape(args[0])
		file, err := r.fetch(cmd.Context(), "/v1/evidence/"+id+suffix)
		if err != nil {
			return err
		}
		if *out == "-" {
			_, err := cmd.OutOrStdout().Write(file)
			return err
		}
		path := cmp.Or(*out, id+extension)
		if err := writeFile(path, file); err != nil {
			return err
		}
		return report(cmd, map[string]any{"file": path, "bytes": len(file)}, fmt.Sprintf("Saved %s (%d bytes).\n", path, len(file)))
	}
	return cmd
}

func retryCommand() *cobra.Command {
	cmd := reporting(&cobra.Command{
		Use: "retry --charter FILE --key FILE CHALLENGE", Short: "Deliver anyone's challenge again, and save the answer", Args: cobra.ExactArgs(1),
		Long: `Deliver a challenge to its server yourself, so that you need not take anyone's
word that the server is silent. This needs a client key, but no gateway.

Exit status: 0 if the answer clears the server, 7 if it convicts the server, and
8 if the challenge stays open.`,
	})
	m := memberFlags(cmd, "client")
	out := cmd.Flags().StringP("out", "o", "", "the `FILE` for the answer (default CHALLENGE.answer)")
	timeout := cmd.Flags().Duration("timeout", 30*time.Second, "how long to wait for an answer")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		challenge, err := readEvidence("the challenge", args[0])
		if err != nil {
			return err
		}
		c, cl, err := m.openClient(cmd)
		if err != nil {
			return err
		}
		defer cl.Close()
		v, err := judge(c, args[0], challenge, evidence.KindChallenge)
		if err != nil {
			return err
		}

		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		r := struct {
			Verdict string `json:"verdict"` // cleared, proof or open
			Server  string `json:"server"`
			File    string `json:"file,omitempty"`
			Text    string `json:"text"`
		}{Verdict: "cleared", Server: c.Member(v.Server).Name}
		answer, err := cl.Retry(ctx, challenge)
		if cmd.Context().Err() != nil {
			return context.Cause(cmd.Context())
		} else if err != nil {
			r.Text = fmt.Sprintf("%s\nNo answer came this time either: %v.\n", v.Text, err)
		} else {
			if v, err = evidence.Judge(c, challenge, answer); err != nil {
				return err
			}
			r.File = cmp.Or(*out, args[0]+".answer")
			if err := writeFile(r.File, answer); err != nil {
				return err
			}
			r.Text = fmt.Sprintf("%s\nAnyone can check this with: ledgerwatch-verify --charter %s %s %s\n", v.Text, m.charter, args[0], r.File)
		}
		if v.Guilt != nil {
			r.Verdict = "proof"
		} else if v.Open {
			r.Verdict = "open"
		}
		return cmp.Or(report(cmd, r, r.Text), findings[r.Verdict])
	}
	return cmd
}
