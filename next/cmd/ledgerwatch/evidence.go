package main

import (
	"cmp"
	"fmt"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/next/internal/gateway"
)

func evidenceCommand() *cobra.Command {
	cmd := listCommand("evidence")
	cmd.Short = "List, explain and fetch proofs and challenges"
	cmd.AddCommand(listCommand("list"), showEvidenceCommand(), saveCommand())
	return cmd
}

func listCommand(name string) *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{Use: name, Short: "List the evidence that the gateway holds", Args: cobra.NoArgs})
	r := remoteFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var list []gateway.Evidence
		if err := r.fetchJSON(cmd.Context(), "/v1/evidence", &list); err != nil {
			return err
		}
		if len(list) == 0 {
			return cli.Report(cmd, list, "This gateway holds no evidence against any server.\n")
		}
		rows := []string{"ID\tKIND\tSERVER\tHELD SINCE"}
		for _, e := range list {
			rows = append(rows, e.ID+"\t"+e.Kind+"\t"+e.Server+"\t"+e.Since.Format(time.RFC3339))
		}
		return cli.Report(cmd, list, cli.Table(rows)+"\n`ledgerwatch evidence show --charter FILE ID` explains one, and `ledgerwatch evidence get ID` saves it.\n")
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
