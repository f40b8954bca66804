package main

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/gateway"
)

func evidenceCommand() *cobra.Command {
	cmd := listCommand("evidence")
	cmd.Short = "List, explain and fetch proofs and challenges"
	cmd.AddCommand(listCommand("list"), showEvidenceCommand(), saveCommand(), answerCommand(), retryCommand())
	return cmd
}

func listCommand(name string) *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{Use: name, Short: "List the evidence that the gateway holds", Args: cobra.NoArgs})
	r := remoteFlags(cmd)
	// This shows who was suspected and has answered since. Off by default, as nothing there calls for action. Give it when looking back at
	// an outage. Nothing was measured, and it has no journal entry.
	cleared := cmd.Flags().Bool("cleared", false, "list instead the last challenges that were overdue and are now answered")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		path, none, next := "/v1/evidence", "This gateway holds no evidence against any server. --cleared lists challenges that were answered late.\n",
			"`ledgerwatch evidence show --charter FILE ID` explains one, and `ledgerwatch evidence get ID` saves it.\n"
		if *cleared {
			path, none, next = "/v1/cleared", "This gateway has seen no overdue challenge answered.\n",
				"`ledgerwatch evidence answer ID` saves one with its answer.\n"
		}
		var list []gateway.Evidence
		if err := r.fetchJSON(cmd.Context(), path, &list); err != nil {
			return err
		}
		if len(list) == 0 {
			return cli.Report(cmd, list, none)
		}
		rows := []string{"ID\tKIND\tSERVER\tHELD SINCE"}
		for _, e := range list {
			rows = append(rows, e.ID+"\t"+e.Kind+"\t"+e.Server+"\t"+e.Since.Format(time.RFC3339))
		}
		return cli.Report(cmd, list, cli.Table(rows)+"\n"+next)
	}
	return cmd
}

func saveCommand() *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{Use: "get ID", Short: "Save an evidence file", Args: cobra.ExactArgs(1)})
	r := remoteFlags(cmd)
	out := cmd.Flags().StringP("out", "o", "", "the `FILE` to write, or - for standard output (default ID.evidence)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		id := url.PathEscape(args[0])
		file, err := r.fetch(cmd.Context(), "/v1/evidence/"+id)
		if err != nil {
			return err
		}
		if *out == "-" {
			_, err := cmd.OutOrStdout().Write(file)
			return err
		}
		path := cmp.Or(*out, id+".evidence")
		if err := cli.WriteFile(path, file); err != nil {
			return err
		}
		return cli.Report(cmd, map[string]any{"file": path, "bytes": len(file)},
			fmt.Sprintf("Saved %s (%d bytes).\nAnyone can check it with: ledgerwatch-verify --charter FILE %[1]s\n", path, len(file)))
	}
	return cmd
}

func answerCommand() *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{
		Use: "answer ID", Short: "Save a challenge that was cleared, with its answer", Args: cobra.ExactArgs(1),
		Long: `Save the two files that clear a server offline: the challenge and its answer.
"ledgerwatch evidence --cleared" lists those that the gateway holds.`,
	})
	r := remoteFlags(cmd)
	out := cmd.Flags().StringP("out", "o", "", "write `NAME`.evidence and NAME.answer (default the ID)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		id := url.PathEscape(args[0])
		answer, err := r.fetch(cmd.Context(), "/v1/evidence/"+id+"/answer")
		if err != nil {
			return err
		}
		challenge, err := r.fetch(cmd.Context(), "/v1/evidence/"+id)
		if err != nil {
			return err
		}
		challengePath, answerPath := cmp.Or(*out, id)+".evidence", cmp.Or(*out, id)+".answer"
		if err := errors.Join(cli.WriteFile(challengePath, challenge), cli.WriteFile(answerPath, answer)); err != nil {
			return err
		}
		return cli.Report(cmd, map[string]any{"challenge": challengePath, "file": answerPath, "bytes": len(answer)},
			fmt.Sprintf("Saved %s and %s.\nAnyone can check them with: ledgerwatch-verify --charter FILE %[1]s %[2]s\n", challengePath, answerPath))
	}
	return cmd
}
