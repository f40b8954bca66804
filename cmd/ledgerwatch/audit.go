package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/wire"
)

// findings are the verdicts that have an exit status of their own.
var findings = map[string]error{"proof": cli.Finding(exitProof), "open": cli.Finding(exitOpen), "none": cli.Finding(exitNoVerdict)}

func auditCommand() *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{
		Use: "audit --charter FILE --key FILE (RECEIPT | --server NAME --shard N)", Short: "Fetch a server's log and replay it yourself", Args: cobra.MaximumNArgs(1),
		Long: `Fetch the log that a server retains for one shard, and replay it on the reference
replica. This trusts no witness and no gateway, and needs only a client key.
RECEIPT is a file from --receipt, or holds a Ledgerwatch-Receipt header's text.

Exit status: 0 for a clean bill, 7 for a proof, and 8 for a challenge that the
server leaves open. The proof or challenge is saved as a file. It is 9, for no
verdict, if the receipt's part of the log is released or lost, or all of the log.`,
	})
	m, flags := memberFlags(cmd, "client"), cmd.Flags()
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
		} else if err = checkSeat(c, *server, charter.Shard(*shard)); err == nil {
			audit, err = cl.AuditShard(ctx, *server, charter.Shard(*shard), progress(cmd))
		}
		if err != nil {
			return err
		}
		r, err := concludeAudit(cl.Charter(), m.charter, audit, *out)
		if err != nil {
			return err
		}
		if r.Compared {
			r.Text += "Both resident witnesses were shown the same history.\n"
		} else if r.Verdict == "clean" {
			r.Text += "That is the history which the server showed you; its witnesses have not confirmed it here.\n"
		}
		return cmp.Or(cli.Report(cmd, r, r.Text), findings[r.Verdict])
	}
	return cmd
}

// openAuditor is openClient with the newest charter that the servers know. Seats move
// with nobody's help, so a file is often behind.
func (m *member) openAuditor(cmd *cobra.Command) (*charter.Charter, *client.Client, error) {
	c, key, err := m.loadToRun(cli.Logger(cmd, slog.LevelWarn))
	if err != nil {
		return nil, nil, err
	}
	cl, err := m.openClient(cmd, c, key)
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
	if _, err := judge(c, path, receipt, evidence.KindReceipt); err != nil {
		return nil, err
	}
	return cl.AuditReceipt(ctx, receipt, progress)
}

// judge returns the verdict on a file that must be genuine and of one kind.
func judge(c *charter.Charter, path string, file []byte, want evidence.Kind) (*evidence.Verdict, error) {
	v, err := evidence.Judge(c, file, nil)
	if err != nil {
		return nil, fmt.Errorf("%s is not a genuine %s (%w): check the charter, or get the file again from its source", path, want, err)
	}
	if v.Kind != want {
		return nil, fmt.Errorf("%s is a %s, not a %s: ledgerwatch-verify says what it shows", path, v.Kind, want)
	}
	return v, nil
}

func checkSeat(c *charter.Charter, server string, shard charter.Shard) error {
	if uint64(shard) >= uint64(c.Shards()) {
		return fmt.Errorf("there is no shard %d: choose from 0 to %d", shard, c.Shards()-1)
	}
	if m := c.Named(server); m != nil && slices.Contains(c.EverHeld(m.ID), shard) {
		return nil
	}
	var holders []string
	for _, id := range c.Seats(shard) {
		holders = append(holders, c.Member(id).Name)
	}
	return fmt.Errorf("no server named %q holds shard %d: choose from %v", server, shard, holders)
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
	Verdict  string        `json:"verdict"` // clean, proof, open or none
	Server   string        `json:"server"`
	Shard    charter.Shard `json:"shard"`
	Segments int           `json:"segments"`
	Entries  int           `json:"entries"`
	Released bool          `json:"released"`
	Lost     bool          `json:"lost"`
	Compared bool          `json:"compared"` // both resident witnesses confirmed the receipt
	File     string        `json:"file,omitempty"`
	Text     string        `json:"text"`
}

// concludeAudit saves an audit's proof or open challenge, and words its result.
func concludeAudit(c *charter.Charter, charterPath string, a *client.Audit, out string) (*auditReport, error) {
	r := &auditReport{Verdict: a.Verdict, Server: a.Server, Shard: a.Shard, Segments: a.Segments, Entries: a.Entries, Released: a.Released, Lost: a.Lost, Compared: a.Compared}
	switch a.Verdict {
	case "none":
		r.Text = fmt.Sprintf("NO VERDICT: server %s no longer has the history of shard %d that was asked for, so it could not be checked.\n", a.Server, a.Shard)
	case "clean":
		r.Text = fmt.Sprintf("CLEAN: server %s followed the rules on shard %d, in the %d entries (%d segments) that were replayed.\n", a.Server, a.Shard, a.Entries, a.Segments)
	default:
		r.File = cmp.Or(out, fmt.Sprintf("%s-%s.evidence", a.Server, wire.Sum(a.File).Short()))
		if err := cli.WriteFile(r.File, a.File); err != nil {
			return nil, fmt.Errorf("the verdict is %q, but its file is not saved: %w", a.Verdict, err)
		}
		v, err := evidence.Judge(c, a.File, nil)
		if err != nil {
			return nil, fmt.Errorf("the verifier refuses %s, which this audit made (%w): please report this bug", r.File, err)
		}
		r.Text = fmt.Sprintf("%s\nAnyone can check this with: ledgerwatch-verify --charter %s %s\n", v.Text, charterPath, r.File)
	}
	if a.Released {
		r.Text += "Part of the history was not replayed: witnesses of two firms have released it.\n"
	}
	if a.Lost {
		r.Text += "Part of the history was not replayed: the server admits that it lost it.\n"
	}
	return r, nil
}
