package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/cli"
)

func showEvidenceCommand() *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{
		Use: "show --charter FILE (FILE | ID)", Short: "Say what a piece of evidence shows", Args: cobra.ExactArgs(1),
		Long: `Check a file, or the one that the gateway lists under an ID, and say what it shows.

Exit status: 7 for a proof, 8 for an open challenge, and 0 for any other genuine file.`,
	})
	r := remoteFlags(cmd)
	var charterPath string
	charterFlag(cmd, &charterPath)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := readCharter(charterPath)
		if err != nil {
			return err
		}
		file, answers, err := findEvidence(cmd.Context(), r, c, args[0])
		if err != nil {
			return err
		}
		v, err := evidence.Judge(c, file, answers...)
		if evidence.IsUndecided(err) {
			return fmt.Errorf("there is no verdict on %s: %w", args[0], err)
		} else if err != nil {
			return fmt.Errorf("%s shows nothing (%w): check the charter, or get the file again from its source", args[0], err)
		}
		shown := struct {
			Verdict string `json:"verdict"` // proof, open, cleared or genuine
			Kind    string `json:"kind"`
			Server  string `json:"server"`
			Text    string `json:"text"`
		}{Verdict: verdictOf(v), Kind: v.Kind.String(), Server: c.Member(v.Server).Name, Text: v.Text + "\n"}
		return cmp.Or(cli.Report(cmd, shown, shown.Text), findings[shown.Verdict])
	}
	return cmd
}

var evidenceID = regexp.MustCompile(`^[0-9a-f]{24}([0-9a-f]{40})?$`) // older programs gave the shorter

// findEvidence reads a file, or fetches what the gateway holds under an ID: a file
// and, if that is a challenge that was cleared, its answer.
func findEvidence(ctx context.Context, r *remote, c *charter.Charter, name string) (file []byte, answers [][]byte, err error) {
	if _, err := os.Stat(name); !errors.Is(err, fs.ErrNotExist) || !evidenceID.MatchString(name) {
		file, err = readEvidence(c, "the evidence", name)
		return file, nil, err
	}
	if file, err = r.fetch(ctx, "/v1/evidence/"+name); err != nil {
		return nil, nil, err
	}
	if answer, err := r.fetch(ctx, "/v1/evidence/"+name+"/answer"); err == nil { // most have none
		answers = append(answers, answer)
	}
	return file, answers, nil
}

// findings are the verdicts that have an exit status of their own.
var findings = map[string]error{"proof": cli.Finding(exitProof), "open": cli.Finding(exitOpen), "none": cli.Finding(exitNoVerdict)}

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
