package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/gateway"
)

func txnCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "txn [FILE]", Short: "Carry out a transaction on several keys, from FILE or else standard input", Args: cobra.MaximumNArgs(1),
		Long: `Carry out a transaction, which is written in JSON. If all comparisons under "if" hold, all
actions under "then" happen at one revision, and otherwise all under "else".

A comparison has a "key", and one of "create_revision", "mod_revision", "version" and "value".
It asks for equality, unless "is" says "!=", "<" or ">". An action is a "get", a "delete", a "put"
with a "value", or an "add" with an amount "by" and perhaps a "floor". Numbers go in quotes.

Exit status: 0 if "then" happened, 4 if "else" did, and 10 if an add was short, so that nothing did.`,
		Example: `  ledgerwatch txn --receipt pay-17.receipt <<'END'
  {"if":   [{"key": "pay/17", "create_revision": "0"}],
   "then": [{"add": "acct/f2", "by": "-100", "floor": "0"},
            {"add": "acct/f3", "by": "100"},
            {"put": "pay/17", "value": "f2 pays f3 100"}],
   "else": [{"get": "pay/17"}]}
  END`,
	}
	op := operationFlags(cmd, http.MethodPost)
	consents := cmd.Flags().StringArray("consent", nil, "add another firm's consent from this `FILE`; give it once for each")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		text, err := readTxn(cmd, args)
		if err == nil && len(*consents) > 0 {
			text, err = withConsents(text, *consents)
		}
		if err != nil {
			return err
		}
		return op.transact(cmd, text)
	}
	return cmd
}

func readTxn(cmd *cobra.Command, args []string) ([]byte, error) {
	if len(args) == 0 || args[0] == "-" {
		return cli.ReadAll("the transaction", cmd.InOrStdin(), gateway.MaxTxnText)
	}
	return cli.ReadFile("the transaction", args[0], gateway.MaxTxnText)
}

func (op *operation) transact(cmd *cobra.Command, text []byte) error {
	header := op.header(cmd)
	header.Set("Content-Type", "application/json")
	a, err := op.call(cmd.Context(), op.method, gateway.TxnPath, header, text)
	if err != nil {
		return err
	}
	var outcome gateway.TxnAnswer
	if json.Unmarshal(a.body, &outcome) != nil || outcome.Branch == "" {
		problem := cmp.Or(a.problem, gateway.Unknown.Because("outcome unknown: %s does not answer as a gateway does; give a gateway's HTTP address with --gateway", op.address))
		return cmp.Or[error](cli.Report(cmd, problem, ""), problem)
	}
	noteRepeat(cmd, outcome.Repeated)
	if err := cmp.Or(cli.Report(cmd, outcome, describeTxn(&outcome)), op.saveReceipt(outcome.Branch, outcome.Receipt)); err != nil {
		return err
	}
	switch {
	case a.problem != nil:
		return a.problem
	case !outcome.Succeeded:
		return cli.Finding(exitConflict)
	}
	return nil
}

func describeTxn(a *gateway.TxnAnswer) string {
	if a.Outcome != gateway.OK {
		return ""
	}
	text := fmt.Sprintf("%q happened at revision %d\n", a.Branch, a.Revision)
	for _, r := range a.Results {
		switch key := (gateway.Value{Text: r.KeyText, Other: r.KeyOther}).Bytes(); {
		case r.Found == nil:
		case *r.Found:
			text += fmt.Sprintf("%q is %q, since revision %d\n", key, r.Bytes(), r.Revision)
		default:
			text += fmt.Sprintf("%q is absent\n", key)
		}
	}
	return text
}
