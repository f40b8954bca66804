package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/gateway"
)

func payCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "pay [FILE]", Short: "Make a batch of payments, from FILE or else standard input", Args: cobra.MaximumNArgs(1),
		Long: `Make up to 1,024 payments, which are written in JSON. Each has an outcome of its own, and is
made only while its "record" is absent, so the whole file can be sent again at any time.
With --json, each outcome has its receipt.

Exit status: 0 if all are paid, now or before. Otherwise it is that of the first one whose
outcome is unknown, or else of the first that is not paid.`,
		Example: `  ledgerwatch pay <<'END'
  {"transfers": [{"record": "pay/f2/{7}17", "from": "acct/f2/cash", "to": "acct/f3/cash", "amount": "100"}]}
  END`,
	}
	to := remoteFlags(cli.Reporting(cmd))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		text, err := readTxn(cmd, args)
		if err != nil {
			return err
		}
		a, err := to.call(cmd.Context(), http.MethodPost, gateway.TransfersPath, http.Header{"Content-Type": {"application/json"}}, text)
		if err != nil {
			return err
		}
		var answer gateway.TransfersAnswer
		if json.Unmarshal(a.body, &answer) != nil || len(answer.Results) == 0 {
			problem := cmp.Or(a.problem, gateway.Unknown.Because("outcome unknown: %s does not answer as a gateway does; give a gateway's HTTP address with --gateway", to.address))
			return cmp.Or[error](cli.Report(cmd, problem, ""), problem)
		}
		return cmp.Or(cli.Report(cmd, answer, describeTransfers(answer.Results)), worstOf(answer.Results))
	}
	return cmd
}

func describeTransfers(results []gateway.TransferResult) string {
	rows := []string{"RECORD\tOUTCOME\tDETAIL"}
	for _, r := range results {
		detail := r.Reason
		if r.Repeated {
			detail = fmt.Sprint("paid before, at revision ", r.Revision)
		} else if r.Outcome == gateway.OK {
			detail = fmt.Sprint("paid at revision ", r.Revision)
		}
		rows = append(rows, cli.PlainRow(r.Record, string(r.Outcome), detail))
	}
	return cli.Table(rows)
}

func worstOf(results []gateway.TransferResult) error {
	var worst gateway.Outcome
	unpaid := 0
	for _, r := range results {
		if r.Outcome == gateway.OK {
			continue
		}
		if unpaid++; worst == "" || r.Outcome == gateway.Unknown {
			worst = r.Outcome
		}
	}
	if unpaid == 0 {
		return nil
	}
	if worst != gateway.Unknown && !slices.ContainsFunc(results, func(r gateway.TransferResult) bool { return r.Outcome == gateway.Refused }) {
		return worst.Because("%d of %d payments were not paid", unpaid, len(results))
	}
	return worst.Because("%d of %d payments are not known to be paid", unpaid, len(results))
}
