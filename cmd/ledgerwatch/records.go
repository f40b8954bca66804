package main

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/reference"
)

func getCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "get KEY", Short: "Print a key's value", Args: cobra.ExactArgs(1)}
	op := operationFlags(cmd, http.MethodGet)
	cmd.RunE = func(cmd *cobra.Command, args []string) error { return op.run(cmd, args[0], nil) }
	return cmd
}

func putCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "put KEY [VALUE]", Short: "Write a key, with VALUE or else standard input", Args: cobra.RangeArgs(1, 2)}
	op := operationFlags(cmd, http.MethodPut)
	// This keeps a put from replacing a record. Off by default, as a plain put is expected to. Give it to create a key once. Nothing was
	// measured, and it has no journal entry.
	cmd.Flags().BoolVar(&op.ifAbsent, "if-absent", false, "only if the key is absent")
	cmd.MarkFlagsMutuallyExclusive("if-absent", "if-revision")
	value := cli.ValueFlags(cmd, 1, reference.MaxValue)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		content, err := value.Read(args)
		if err != nil {
			return err
		}
		return op.run(cmd, args[0], content)
	}
	return cmd
}

func deleteCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "delete KEY", Short: "Delete a key", Args: cobra.ExactArgs(1)}
	op := operationFlags(cmd, http.MethodDelete)
	cmd.RunE = func(cmd *cobra.Command, args []string) error { return op.run(cmd, args[0], nil) }
	return cmd
}

// An operation is the flags of get, put, delete or txn.
type operation struct {
	*remote
	method, receiptFile string
	revision            uint64 // at which to read, or 0
	ifRevision          uint64
	ifAbsent            bool
	idempotencyKey      string
}

func operationFlags(cmd *cobra.Command, method string) *operation {
	op := &operation{remote: remoteFlags(cli.Reporting(cmd)), method: method}
	cmd.Flags().StringVar(&op.receiptFile, "receipt", "", "save the reply, which three firms have signed, in this `FILE`")
	if method == http.MethodGet {
		revisionFlag(cmd, &op.revision, "revision", "as the key was at revision `N`")
		cmd.MarkFlagsMutuallyExclusive("revision", "receipt")
	} else if method != http.MethodPost {
		cmd.Flags().Uint64Var(&op.ifRevision, "if-revision", 0, "only if the key is at revision `N`")
	}
	if method != http.MethodGet {
		cmd.Flags().StringVar(&op.idempotencyKey, "idempotency-key", "", "a `NAME` for this one write: a repeat within a day, through any gateway of your firm, gets the first outcome and changes nothing")
	}
	return op
}

// A record is how an operation ended, in the form that --json prints.
type record struct {
	Outcome  gateway.Outcome `json:"outcome"`
	Error    string          `json:"error,omitempty"`
	Revision uint64          `json:"revision,omitempty,string"`
	Value    *string         `json:"value,omitempty"` // only if it is UTF-8
	Bytes    []byte          `json:"value_base64,omitzero"`
	Writer   string          `json:"writer,omitempty"`
	Receipt  []byte          `json:"receipt,omitempty"`
	Repeated bool            `json:"repeated,omitempty"` // the outcome is that of an earlier write with this idempotency key
}

func (op *operation) header(cmd *cobra.Command) http.Header {
	header := http.Header{}
	if op.ifAbsent {
		header.Set("If-None-Match", "*")
	} else if cmd.Flags().Changed("if-revision") {
		header.Set("If-Match", front.ETag(op.ifRevision))
	}
	if op.idempotencyKey != "" {
		header.Set(gateway.IdempotencyHeader, op.idempotencyKey)
	}
	return header
}

func (op *operation) run(cmd *cobra.Command, key string, value []byte) error {
	query := url.Values{}
	if op.revision != 0 {
		query.Set("revision", fmt.Sprint(op.revision))
	}
	a, err := op.call(cmd.Context(), op.method, gateway.KeyURL(gateway.KeyPath, key, query), op.header(cmd), value)
	if err != nil {
		return err
	}

	r, text := record{Outcome: gateway.OK, Writer: a.header.Get(gateway.WriterHeader)}, ""
	r.Repeated = a.header.Get(gateway.RepeatedHeader) == "true"
	r.Revision, _ = front.ParseETag(a.header.Get("ETag"))
	r.Receipt, _ = base64.StdEncoding.DecodeString(a.header.Get(gateway.ReceiptHeader))
	switch {
	case a.problem != nil:
		r.Outcome, r.Error = a.problem.Outcome, a.problem.Reason
	case op.method == http.MethodPut:
		text = fmt.Sprintf("written at revision %d\n", r.Revision)
	case op.method == http.MethodDelete:
		text = fmt.Sprintf("deleted at revision %d\n", r.Revision)
	default:
		if r.Bytes, text = a.body, string(a.body); utf8.Valid(a.body) {
			r.Value = new(text)
		}
		if cli.ToTerminal(cmd) && !strings.HasSuffix(text, "\n") { // a file or pipe gets the value exactly
			text += "\n"
		}
	}
	noteRepeat(cmd, r.Repeated)
	if err := cmp.Or(cli.Report(cmd, r, text), op.saveReceipt(string(r.Outcome), r.Receipt)); err != nil {
		return err
	}
	if a.problem != nil {
		return a.problem
	}
	return nil
}

func noteRepeat(cmd *cobra.Command, repeated bool) {
	if repeated && !cli.WantsJSON(cmd) {
		fmt.Fprintln(cmd.ErrOrStderr(), "This idempotency key was used before, so this is that write's outcome.")
	}
}

func (op *operation) saveReceipt(outcome string, receipt []byte) error {
	if op.receiptFile == "" || len(receipt) == 0 {
		return nil
	}
	if err := cli.WriteFile(op.receiptFile, receipt); err != nil {
		return fmt.Errorf("the outcome was %q, but the receipt is not saved: %w\nIn base64 it is %s", outcome, err, base64.StdEncoding.EncodeToString(receipt))
	}
	return nil
}
