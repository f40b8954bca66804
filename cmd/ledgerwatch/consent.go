package main

import (
	"cmp"
	"encoding/json"
	"net/http"
	"net/url"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/strictjson"
	"quayside.example/ledgerwatch/internal/textfile"
)

func consentCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "consent [FILE]", Short: "Agree to a transaction that another firm will send", Args: cobra.MaximumNArgs(1),
		Long: `Print a consent to the transaction in FILE, or else on standard input. It lends your gateway's
rights to whoever sends the same transaction with the consent among its "consents".

It can take effect once, until it expires. It cannot be withdrawn.`,
		Example: `  ledgerwatch consent netting.json --for f3 --life 10m > f1.consent
  ledgerwatch txn netting.json --consent f1.consent --consent f2.consent    # by f3`,
	}
	to := remoteFlags(cli.Reporting(cmd))
	firm := cmd.Flags().String("for", "", "let only this `FIRM` send it")
	var life charter.Duration
	cmd.Flags().Var(&life, "life", "how long it holds, up to a day (default 1h)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		text, err := readTxn(cmd, args)
		if err != nil {
			return err
		}
		query := url.Values{}
		if *firm != "" {
			query.Set("for", *firm)
		}
		if cmd.Flags().Changed("life") {
			query.Set("life", life.String())
		}
		path := url.URL{Path: gateway.ConsentPath, RawQuery: query.Encode()}
		a, err := to.call(cmd.Context(), http.MethodPost, path.String(), http.Header{"Content-Type": {"application/json"}}, text)
		if err != nil {
			return err
		}
		var given gateway.ConsentAnswer
		if a.problem != nil || json.Unmarshal(a.body, &given) != nil || given.Expires.IsZero() {
			problem := cmp.Or(a.problem, gateway.Refused.Because("%s does not answer as a gateway does; give a gateway's HTTP address with --gateway", to.address))
			return cmp.Or[error](cli.Report(cmd, problem, ""), problem)
		}
		return cli.Report(cmd, given, given.Consent.String()+"\n")
	}
	return cmd
}

// withConsents returns a transaction's text with the consents in some files.
func withConsents(text []byte, paths []string) ([]byte, error) {
	var fields struct {
		If       json.RawMessage  `json:"if,omitempty"`
		Then     json.RawMessage  `json:"then,omitempty"`
		Else     json.RawMessage  `json:"else,omitempty"`
		Consents []client.Consent `json:"consents"`
	}
	if err := strictjson.Decode(text, &fields, strictjson.Bounds{Others: gateway.MaxTxnText, Strings: gateway.MaxTxnText}); err != nil {
		return nil, gateway.Invalid.Because("the transaction is not understood, and nothing was changed: %v", err)
	}
	for _, path := range paths {
		given, err := parseFile("the consent", path, parseConsent)
		if err != nil {
			return nil, err
		}
		fields.Consents = append(fields.Consents, given)
	}
	return json.Marshal(fields)
}

func parseConsent(file []byte) (given client.Consent, err error) {
	err = given.UnmarshalText(textfile.Decode(file))
	return given, err
}
