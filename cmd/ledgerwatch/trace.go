package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/reference"
)

func traceCommand() *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{
		Use: "trace --charter FILE --key FILE KEY", Short: "Show who wrote what to a key, from its shard's ledger", Args: cobra.ExactArgs(1),
		Long: `Audit the ledger that one member retains for the key's shard, and list the writes to
that key, refused ones too. This needs no gateway, but the key of a client that may read
every key. Other clients have "ledgerwatch history".

VALUE is the value's salted SHA-256, and its size. SIGNED BY is the client whose
signature was checked here. AUDITED BY names the members that have vouched for results
at or after that write. Ledgers are dropped after the charter's retention.

Exit status: 0 if the log replays cleanly, 7 for a proof, 8 for a challenge that
the server leaves open, and 9 if nothing is left to replay. After 8 or 9, trace
the key on another member, with --server.`,
	})
	m, flags, options := memberFlags(cmd, charter.Client), cmd.Flags(), client.TraceOptions{}
	flags.StringVar(&options.Server, "server", "", "the `NAME` of the member to ask, or a former one (default the leader, or one that holds more)")
	flags.IntVar(&options.Limit, "limit", client.DefaultTraceLimit, "show only the newest `N` writes")
	out := flags.StringP("out", "o", "", "the `FILE` for a proof or open challenge (default SERVER-HASH.evidence)")
	timeout := flags.Duration("timeout", time.Hour, "how long the whole trace may take")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		_, cl, err := m.openAuditor(cmd)
		if err != nil {
			return err
		}
		defer cl.Close()
		key := []byte(args[0])
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		options.Progress = progress(cmd)
		t, err := cl.Trace(ctx, key, options)
		if err != nil {
			return err
		}
		c := cl.Charter()
		r := traceReport{Key: key, Writes: t.Writes, Count: t.Count, Seen: t.Seen, Whole: t.Whole(), Now: currentOf(c, t.Now)}
		for _, id := range c.Home(t.Shard) {
			r.Home = append(r.Home, c.Member(id).Name)
		}
		if r.Audit, err = concludeAudit(c, m.charter, &t.Audit, *out); err != nil {
			return err
		}
		defer spreadProof(cmd, &t.Audit)
		return cmp.Or(cli.Report(cmd, r, r.String()), findings[t.Verdict])
	}
	return cmd
}

type traceReport struct {
	Key    []byte         `json:"key_base64"`
	Home   []string       `json:"replicas"`
	Now    *current       `json:"now,omitempty"`
	Writes []client.Write `json:"writes"`
	Count  int            `json:"writes_found"`
	Seen   []client.Span  `json:"entries_searched"`
	Whole  bool           `json:"whole"` // nothing is missing but what was released
	Audit  *auditReport   `json:"audit"`
}

// current is what a read says of the key, whose last write may be long dropped.
type current struct {
	Revision uint64 `json:"revision,string"` // 0 if it is absent
	Digest   string `json:"value_sha256,omitempty"`
	Writer   string `json:"writer,omitempty"`
}

func currentOf(c *charter.Charter, read *client.Result) *current {
	if read == nil {
		return nil
	}
	now := &current{Revision: read.Revision}
	if read.Found {
		now.Digest, now.Writer = reference.NewValue(read.Salt, read.Value).Digest().String(), fmt.Sprint("unknown member ", read.Writer)
		if m := c.Member(read.Writer); m != nil {
			now.Writer = m.Name
		}
	}
	return now
}

func (r *traceReport) String() string {
	text := fmt.Sprintf("Key %q is on shard %d, whose home is %s. This is from the ledger of %s.\n", r.Key, r.Audit.Shard, strings.Join(r.Home, ", "), r.Audit.Server)
	if r.Now != nil && r.Now.Revision == 0 {
		text += "A read finds it absent.\n"
	} else if r.Now != nil {
		text += fmt.Sprintf("A read finds revision %d, value %s, written by %s.\n", r.Now.Revision, r.Now.Digest, r.Now.Writer)
	}
	if len(r.Writes) > 0 {
		rows := []string{"ENTRY\tREVISION\tOPERATION\tVALUE\tSIGNED BY\tAUDITED BY\tAPPLIED"}
		for _, w := range r.Writes {
			rows = append(rows, writeRow(w))
		}
		text += "\n" + cli.Table(rows)
	}
	var spans []string
	for _, s := range r.Seen {
		spans = append(spans, fmt.Sprintf("%d to %d", s.First, s.Last))
	}
	text += fmt.Sprintf("\nEntries of the shard that were searched: %s. Writes to the key among them: %d.\n", cmp.Or(strings.Join(spans, ", "), "none"), r.Count)
	if r.Count > len(r.Writes) {
		text += fmt.Sprintf("Only the newest %d are shown: raise --limit for more.\n", len(r.Writes))
	}
	if !r.Whole {
		text += "Another member may show what this one does not: choose it with --server.\n"
	}
	return text + r.Audit.Text
}

func writeRow(w client.Write) string {
	op, value, signer, applied := w.Op, "-", fmt.Sprintf("%s of %s", w.Client, w.Firm), "yes"
	if w.If != nil && *w.If == 0 {
		op += " if absent"
	} else if w.If != nil {
		op += fmt.Sprint(" if at ", *w.If)
	}
	if w.Digest != "" {
		value = fmt.Sprintf("%s (%d B)", w.Digest, w.Size)
	}
	if !w.Signed {
		signer = "NOBODY: it names " + w.Client
	}
	if !w.Applied {
		applied = "no: " + w.Outcome
	}
	return fmt.Sprintf("%d\t%d\t%s\t%s\t%s\t%s\t%s", w.Entry, w.Revision, op, value, signer, strings.Join(w.AuditedBy, ", "), applied)
}
