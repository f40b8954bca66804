package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/trace"
)

func showEvidenceCommand() *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{
		Use: "show --charter FILE (FILE | ID)", Short: "Say what a piece of evidence shows, and whom a proof touches", Args: cobra.ExactArgs(1),
		Long: `Check a file, or the one that the gateway lists under an ID, and say what it shows.
For a proof, also list the keys and clients that the deviation touches, the writes
that were discarded or may be wrong, and the steps that put them right. Discarded writes
are known to the replicas and not from the file, so that part needs a gateway.

Exit status: 7 for a proof, 8 for an open challenge, and 0 for any other genuine file.`,
	})
	r := remoteFlags(cmd)
	var charterPath string
	cli.Required(cmd, &charterPath, "charter", "the union's charter `FILE`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := readCharter(charterPath)
		if err != nil {
			return err
		}
		file, answer, err := findEvidence(cmd.Context(), r, c, args[0])
		if err != nil {
			return err
		}
		v, err := evidence.Judge(c, file, answer)
		if err != nil {
			return fmt.Errorf("%s shows nothing (%w): check the charter, or get the file again from its source", args[0], err)
		}
		shown := struct {
			Verdict   string           `json:"verdict"` // proof, open, cleared or genuine
			Kind      string           `json:"kind"`
			Server    string           `json:"server"`
			Touched   *trace.Damage    `json:"touched,omitempty"`
			Discarded *client.Discards `json:"discarded,omitempty"`
			Steps     []string         `json:"steps,omitempty"`
			Text      string           `json:"text"`
		}{Verdict: verdictOf(v), Kind: v.Kind.String(), Server: c.Member(v.Server).Name, Text: v.Text + "\n"}
		if v.Guilt != nil && answer == nil {
			if shown.Touched, err = trace.Touched(c, file); err != nil {
				return err
			}
			shown.Text += "\n" + describeDamage(shown.Touched, v.Guilt)
		}
		if v.Guilt != nil {
			if err := r.fetchJSON(cmd.Context(), "/v1/discarded/"+url.PathEscape(gateway.Label(c, v.Server)), &shown.Discarded); err != nil {
				shown.Text += fmt.Sprintf("\nIt is not known here whether writes were discarded: %v.\n", err)
			} else {
				shown.Text += "\n" + describeDiscards(shown.Discarded)
			}
			shown.Steps = trace.Steps(v.Kind, shown.Server)
			shown.Text += "\n" + describeSteps(shown.Steps)
		}
		return cmp.Or(cli.Report(cmd, shown, shown.Text), findings[shown.Verdict])
	}
	return cmd
}

var evidenceID = regexp.MustCompile(`^[0-9a-f]{24}$`)

// findEvidence reads a file, or fetches what the gateway holds under an ID: a file
// and, if that is a challenge that was cleared, its answer.
func findEvidence(ctx context.Context, r *remote, c *charter.Charter, name string) (file, answer []byte, err error) {
	if _, err := os.Stat(name); !errors.Is(err, fs.ErrNotExist) || !evidenceID.MatchString(name) {
		file, err = readEvidence(c, "the evidence", name)
		return file, nil, err
	}
	if file, err = r.fetch(ctx, "/v1/evidence/"+url.PathEscape(name)); err != nil {
		return nil, nil, err
	}
	answer, _ = r.fetch(ctx, "/v1/evidence/"+url.PathEscape(name)+"/answer") // most have none
	return file, answer, nil
}

func verdictOf(v *evidence.Verdict) string {
	switch {
	case v.Guilt != nil:
		return "proof"
	case v.Open:
		return "open"
	case v.Kind == evidence.KindChallenge:
		return "cleared"
	}
	return "genuine"
}

var places = map[trace.Place]string{
	trace.Signed: "in the false entry", trace.Required: "in what the rules required",
	trace.Cause: "in the input before it", trace.Later: "logged after it",
}

func describeDamage(d *trace.Damage, guilt *evidence.Guilt) (text string) {
	if len(d.Touches) > 0 {
		rows := []string{"KEY\tCLIENT\tFIRM\tOPERATION\tWHERE"}
		for _, t := range d.Touches {
			rows = append(rows, fmt.Sprintf("%q\t%s\t%s\t%s\t%s", t.Key, t.Client, t.Firm, t.Op, places[t.Place]))
		}
		text = cli.Table(rows) + "\nClients to tell: " + strings.Join(d.Clients, ", ") + ".\n"
	} else {
		text = "The proof names no key and no client.\n"
	}
	if d.WholeShard {
		text += fmt.Sprintf("Any key of shard %d may be affected, and any client that used it.\n", guilt.Stream.Shard)
	}
	return text + "A proof shows one offence, and there may be more. `ledgerwatch history KEY` gives a key's true history.\n"
}
