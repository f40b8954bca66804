package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/wire"
)

func auditCommand() *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{
		Use: "audit --charter FILE --key FILE (RECEIPT | --server NAME --shard N)", Short: "Fetch a server's ledger and replay it yourself", Args: cobra.MaximumNArgs(1),
		Long: `Fetch the ledger that a server retains for one shard, replay it on the reference,
and compare each state root with the receipt that the shard's members gave for it.
This trusts no server and no gateway. It needs the key of a client that may read every key.
RECEIPT is a file from --receipt, or holds a Ledgerwatch-Receipt header's text. Its own
result is replayed too, and the audit ends there. For a transaction, each shard whose vote
the receipt has is audited, and the gravest verdict counts.

Exit status: 0 for a clean bill, 7 for a proof, and 8 for a challenge that the
server leaves open. The proof or challenge is saved as a file. It is 9, for no
verdict, if the receipt's part of the ledger is not supplied, or none of the ledger,
or a part that the server must still keep,
or if the key's history does not bear out a write's receipt from before rules 4.`,
	})
	m, flags := memberFlags(cmd, charter.Client), cmd.Flags()
	server := flags.String("server", "", "the `NAME` of the server to audit")
	shard := flags.Uint32("shard", 0, "the shard to audit, by its number `N`")
	out := flags.StringP("out", "o", "", "the `FILE` for a proof or open challenge (default SERVER-HASH.evidence)")
	timeout := flags.Duration("timeout", time.Hour, "how long the whole audit may take")
	cmd.MarkFlagsRequiredTogether("server", "shard")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if (len(args) == 1) == flags.Changed("server") {
			return cli.UsageError("give either a receipt, or --server and --shard")
		}
		c, cl, err := m.openAuditor(cmd)
		if err != nil {
			return err
		}
		defer cl.Close()
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()

		var audit *client.Audit
		if len(args) == 1 {
			audit, err = auditReceipt(ctx, c, cl, args[0], progress(cmd))
		} else {
			audit, err = cl.AuditShard(ctx, *server, charter.Shard(*shard), progress(cmd))
		}
		if err != nil {
			return err
		}
		r, err := concludeAudit(cl.Charter(), m.charter, audit, *out)
		if err != nil {
			return err
		}
		defer spreadProof(cmd, audit)
		return cmp.Or(cli.Report(cmd, r, r.Text), findings[r.Verdict])
	}
	return cmd
}

// openAuditor is openClient with the newest charter that the servers know.
func (m *member) openAuditor(cmd *cobra.Command) (*charter.Charter, *client.Client, error) {
	c, err := readCharter(m.charter)
	if err != nil {
		return nil, nil, err
	}
	cl, err := m.openClient(cmd, c)
	if err != nil {
		return nil, nil, err
	}
	if cl.CatchUp(cmd.Context()); cl.Charter().Version() > c.Version() {
		fmt.Fprintf(cmd.ErrOrStderr(), "%s lacks amendments that ledgerwatch-verify may need: add them with `ledgerwatch charter fetch`\n", m.charter)
	}
	return cl.Charter(), cl, nil
}

func auditReceipt(ctx context.Context, c *charter.Charter, cl *client.Client, path string, progress func(client.Audit)) (*client.Audit, error) {
	receipt, err := readEvidence(c, "the receipt", path)
	if err != nil {
		return nil, err
	}
	return cl.AuditReceipt(ctx, receipt, progress)
}

// spreadProof keeps the client open for a moment after a proof, so that the servers can fetch it.
func spreadProof(cmd *cobra.Command, a *client.Audit) {
	if a.Verdict == "proof" {
		select {
		case <-cmd.Context().Done():
		case <-time.After(3 * time.Second):
		}
	}
}

// progress prints how far an audit has come, at most once a second.
func progress(cmd *cobra.Command) func(client.Audit) {
	last := time.Now()
	return func(a client.Audit) {
		if time.Since(last) >= time.Second {
			last = time.Now()
			fmt.Fprintf(cmd.ErrOrStderr(), "auditing %s, shard %d: %d segments and %d entries replayed\n", a.Server, a.Shard, a.Segments, a.Entries)
		}
	}
}

type auditReport struct {
	*client.Audit
	File   string         `json:"file,omitempty"`
	Text   string         `json:"text"`
	Others []*auditReport `json:"others,omitempty"`
}

// resultFindings word [client.Audit.Result].
var resultFindings = map[string]string{
	"false":       "FALSE RECEIPT: the key's history shows that this write did not have that result. Its client gave two writes one number, and the result is the other's.\n",
	"unconfirmed": "UNCONFIRMED: the result may be that of another write with the same number, and the key's history no longer goes back that far, or a recovery has lost the write.\n",
}

// concludeAudit saves an audit's proof or open challenge, and words its result.
func concludeAudit(c *charter.Charter, charterPath string, a *client.Audit, out string) (*auditReport, error) {
	r := &auditReport{Audit: a}
	switch {
	case a.Verdict == "none" && a.Result != "":
		r.Text = "NO VERDICT against any server.\n"
	case a.Verdict == "none":
		r.Text = fmt.Sprintf("NO VERDICT: server %s has not supplied a ledger of shard %d that bears out what was to be checked.\n", a.Server, a.Shard)
	case a.Verdict == "clean":
		r.Text = fmt.Sprintf("CLEAN: server %s followed the rules on shard %d, in the %d entries (%d segments) that were replayed.\n", a.Server, a.Shard, a.Entries, a.Segments)
	default:
		r.File = cmp.Or(out, fmt.Sprintf("%s-%s.evidence", a.Server, wire.Sum(a.File).Short()))
		if err := cli.WriteFile(r.File, a.File); err != nil {
			return nil, fmt.Errorf("the verdict is %q, but its file is not saved: %w", a.Verdict, err)
		}
		v, err := evidence.Judge(c, a.File)
		if err != nil {
			return nil, fmt.Errorf("the verifier refuses %s, which this audit made (%w): please report this bug", r.File, err)
		}
		r.Text = fmt.Sprintf("%s\nAnyone can check this with: ledgerwatch-verify --charter %s %s\n", v.Text, charterPath, r.File)
	}
	r.Text += resultFindings[a.Result]
	if a.Unproven != 0 {
		r.Text += fmt.Sprintf("WRONG: the receipt for entry %d does not follow from the one before it, but no one process has signed both.\n", a.Unproven)
	}
	if a.Withheld {
		r.Text += "WITHHELD: the server has left out entries that it has run, and that it must still keep. Audit another member.\n"
	} else if a.Released {
		r.Text += "The replay began at a state root with a receipt. The server need keep nothing older.\n"
	}
	if a.Lost {
		r.Text += "Part of the ledger was not supplied, and so not replayed. Another member may have it.\n"
	}
	for i := range a.Others {
		other, err := concludeAudit(c, charterPath, &a.Others[i], "")
		if err != nil {
			return nil, err
		}
		r.Others, r.Text = append(r.Others, other), r.Text+other.Text
	}
	return r, nil
}
