package main

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/keyfile"
)

func charterCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "charter", Short: "Draft, sign and check a union's founding file", Args: cobra.NoArgs,
		Long: `A charter lists a union's firms, servers and clients, and is in force once more
than two thirds of the firms have signed it. It holds public keys only.

Anyone drafts it, from the public keys that "ledgerwatch keygen" printed at each
firm. Each firm then reads it and signs it on its own machine: either in turn, or
each on a copy, and the copies are merged.`,
		Example: `  ledgerwatch charter draft union.json --name "Quayside Clearing Union" --shards 2000
  ledgerwatch charter add-firm union.json acme PUBLIC_KEY
  ledgerwatch charter add-server union.json acme-1 PUBLIC_KEY --firm acme --address 10.0.0.1:7400
  ledgerwatch charter add-client union.json acme-gateway PUBLIC_KEY --firm acme
  ledgerwatch charter show union.json
  ledgerwatch charter sign union.json --key acme.key
  ledgerwatch charter check union.json`,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(draftCommand(), addCommand("firm"), addCommand("server"), addCommand("client"), signCommand(), mergeCommand(), showCommand(), checkCommand())
	return cmd
}

func readDraft(path string) (*charter.Draft, error) {
	file, err := readFile("the charter", path, maxCharter)
	if err != nil {
		return nil, err
	}
	d, err := charter.ParseDraft(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return d, nil
}

func draftCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "draft FILE --name NAME", Short: "Begin a charter in a new file", Args: cobra.ExactArgs(1)}
	d, flags := &charter.Draft{Firms: []charter.DraftFirm{}, Servers: []charter.DraftMember{}}, cmd.Flags()
	required(cmd, &d.Name, "name", "the union's `NAME`")
	flags.IntVar(&d.Shards, "shards", 64, "the number of shards")
	flags.IntVar(&d.Scatter, "scatter", charter.DefaultScatter, "about how many peers a server shares its shards with")
	flags.DurationVar((*time.Duration)(&d.Limits.Retention), "retention", charter.DefaultRetention, "how long audited history is kept")
	flags.DurationVar((*time.Duration)(&d.Limits.Grace), "grace", charter.DefaultGrace, "how long before an outside witness may release history")
	flags.DurationVar((*time.Duration)(&d.Limits.Patience), "patience", charter.DefaultPatience, "how long a challenger waits before it suspects")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if _, err := os.Lstat(args[0]); err == nil {
			return fmt.Errorf("%s exists: a charter is never overwritten, so choose another path", args[0])
		}
		return saveUnfinished(args[0], d)
	}
	return cmd
}

func addCommand(role string) *cobra.Command {
	cmd := &cobra.Command{Use: "add-" + role + " FILE NAME PUBLIC_KEY", Short: "Add a " + role + " to a draft", Args: cobra.ExactArgs(3)}
	var m charter.DraftMember
	if role != "firm" {
		required(cmd, &m.Firm, "firm", "the `NAME` of its firm")
	}
	if role == "server" {
		required(cmd, &m.Address, "address", "the `HOST:PORT` at which the other firms reach it")
	}
	unsign := cmd.Flags().Bool("drop-signatures", false, "change a charter that firms have signed")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		d, err := readDraft(args[0])
		if err != nil {
			return err
		}
		if len(d.Signatures) > 0 && !*unsign {
			return errors.New("firms have signed this charter, and other terms found another union, which cannot use this one's data: if you mean that, give --drop-signatures and have them sign again")
		}
		d.Signatures, m.Name, m.Key = nil, args[1], args[2]
		switch role {
		case "firm":
			d.Firms = append(d.Firms, charter.DraftFirm{Name: m.Name, Key: m.Key})
		case "server":
			d.Servers = append(d.Servers, m)
		default:
			d.Clients = append(d.Clients, m)
		}
		return saveUnfinished(args[0], d)
	}
	return cmd
}

// saveUnfinished saves a draft if nothing is wrong with it that more firms and
// servers would not mend. It has stand-ins fill those places for the check, so
// that a mistake is refused when it is made, and by the charter's own rules.
func saveUnfinished(path string, d *charter.Draft) error {
	trial := *d
	trial.Firms, trial.Servers = slices.Clone(d.Firms), slices.Clone(d.Servers)
	standIn := func() (name, key string) {
		key = keyfile.Generate().Public().String()
		return key[:32], key
	}
	for len(trial.Firms) < charter.MinFirms {
		name, key := standIn()
		trial.Firms = append(trial.Firms, charter.DraftFirm{Name: name, Key: key})
	}
	for _, f := range trial.Firms {
		if !slices.ContainsFunc(d.Servers, func(s charter.DraftMember) bool { return s.Firm == f.Name }) {
			name, key := standIn()
			trial.Servers = append(trial.Servers, charter.DraftMember{Name: name, Firm: f.Name, Key: key, Address: name + ":1"})
		}
	}
	if err := trial.Validate(); err != nil {
		return err
	}
	return writeFile(path, d.Encode())
}

func signCommand() *cobra.Command {
	cmd := reporting(&cobra.Command{Use: "sign FILE --key FILE", Short: "Sign a charter as one firm", Args: cobra.ExactArgs(1)})
	var keyPath string
	required(cmd, &keyPath, "key", "the `FILE` with the firm's private key")
	expect := cmd.Flags().String("union", "", "sign only if the terms have this `HASH`, as show printed it when you read them")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		d, err := readDraft(args[0])
		if err != nil {
			return err
		}
		key, err := keyfile.Read(keyPath)
		if err != nil {
			return err
		}
		if err := d.Sign(key); err != nil {
			return err
		}
		s := standingOf(d)
		if cmd.Flags().Changed("union") && s.Union != *expect {
			return fmt.Errorf("these terms have the hash %s, not the one you gave: read them again before you sign", s.Union)
		}
		if err := writeFile(args[0], d.Encode()); err != nil {
			return err
		}
		return report(cmd, s, s.String())
	}
	return cmd
}

func mergeCommand() *cobra.Command {
	return reporting(&cobra.Command{
		Use: "merge FILE COPY...", Short: "Gather into FILE the signatures on copies of it", Args: cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			d, err := readDraft(args[0])
			if err != nil {
				return err
			}
			union, err := d.Union()
			if err != nil {
				return err
			}
			for _, path := range args[1:] {
				signed, err := readDraft(path)
				if err != nil {
					return err
				}
				if other, _ := signed.Union(); other != union {
					return fmt.Errorf("%s has other terms than %s: have that firm sign a fresh copy", path, args[0])
				}
				// A bad signature must not displace a good one.
				if s := standingOf(signed); len(s.Signed) != len(signed.Signatures) {
					return fmt.Errorf("%s: %s", path, s.Problem)
				}
				if d.Signatures == nil {
					d.Signatures = map[string]string{}
				}
				maps.Copy(d.Signatures, signed.Signatures)
			}
			if err := writeFile(args[0], d.Encode()); err != nil {
				return err
			}
			s := standingOf(d)
			return report(cmd, s, s.String())
		},
	})
}
