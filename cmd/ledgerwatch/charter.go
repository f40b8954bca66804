package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/drafting"
	"quayside.example/ledgerwatch/internal/keyfile"
	"quayside.example/ledgerwatch/reference"
)

func charterCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "charter", Short: "Draft, sign, amend and check a union's charter", Args: cobra.NoArgs,
		Long: `A charter lists a union's firms, servers, councillors and clients, and is in force
once more than two thirds of the firms have signed it. It holds public keys only.

Anyone drafts it, from the public keys that "ledgerwatch keygen" and "ledgerwatch
council init" printed at each firm. Each firm then reads it and signs it on its own
machine: either in turn, or each on a copy, and the copies are merged. An amendment goes
through the running union: one firm runs "charter propose", and the others "charter approve".`,
		Example: `  ledgerwatch charter draft union.json --name "Quayside Clearing Union" --shards 2000
  ledgerwatch charter add-firm union.json acme PUBLIC_KEY
  ledgerwatch charter add-server union.json acme-1 PUBLIC_KEY --firm acme --address 10.0.0.1:7400 --site london
  ledgerwatch charter add-councillor union.json acme-council PUBLIC_KEY --firm acme --address 10.0.0.2:7400 --site london
  ledgerwatch charter add-client union.json acme-gateway PUBLIC_KEY --firm acme
  ledgerwatch charter show union.json
  ledgerwatch charter sign union.json --key acme.key
  ledgerwatch charter check union.json

  ledgerwatch charter amend union.json drain-server acme-1`,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(draftCommand(), addCommand("firm"), addCommand("server"), addCommand("councillor"), addCommand("client"), setAccessCommand(),
		amendCommand(), signCommand(), mergeCommand(), showCharterCommand(), checkCommand(), publishCommand(), fetchCharterCommand(),
		proposeCommand(), proposalsCommand(), approveCommand(), disksCommand(), succeedCommand(), foundCommand())
	return cmd
}

func draftCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "draft FILE --name NAME", Short: "Begin a charter in a new file", Args: cobra.ExactArgs(1)}
	d, flags := &charter.Draft{Firms: []charter.DraftFirm{}, Servers: []charter.DraftMember{}, Councillors: []charter.DraftMember{}}, cmd.Flags()
	cli.Required(cmd, &d.Name, "name", "the union's `NAME`")
	flags.IntVar(&d.Shards, "shards", 64, "the number of shards")
	flags.IntVar(&d.Scatter, "scatter", charter.DefaultScatter, "about how many peers a server shares its shards with")
	flags.Uint16Var(&d.Rules, "rules", reference.NewestRules, "the version of the rules that the union begins with")
	limit := func(value *charter.Duration, name string, usual time.Duration, usage string) {
		*value = charter.Duration(usual)
		flags.Var(value, name, usage)
	}
	limit(&d.Limits.Retention, "retention", charter.DefaultRetention, "how long ledgers are kept")
	limit(&d.Limits.Patience, "patience", charter.DefaultPatience, "how long a challenger waits before it suspects")
	limit(&d.Limits.Lease, "lease", charter.DefaultLease, "how long a server serves without hearing the councillors, which a recover from backups may have to wait out")
	limit(&d.Limits.Absence, "absence", charter.DefaultAbsence, "how long a stand-in waits for an absent server before it fetches the records")
	limit(&d.Limits.History, "history", charter.DefaultHistory, "how long a record's version is kept after it has been replaced")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if err := drafting.CheckFoundingRules(d.Rules); err != nil {
			return err
		}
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
		cli.Required(cmd, &m.Firm, "firm", "the `NAME` of its firm")
	}
	if role == "server" || role == "councillor" {
		cli.Required(cmd, &m.Address, "address", "the `HOST:PORT` at which the other firms reach it")
		cmd.Flags().StringVar(&m.Site, "site", "", "the `NAME` of its building, or whatever else may be lost at once; a shard's copies are kept in different ones")
	}
	return editing(cmd, func(d *charter.Draft, args []string) error {
		m.Name, m.Key = args[0], args[1]
		switch role {
		case "firm":
			d.Firms = append(d.Firms, charter.DraftFirm{Name: m.Name, Key: m.Key})
		case "server":
			d.Servers = append(d.Servers, m)
		case "councillor":
			d.Councillors = append(d.Councillors, m)
		default:
			d.Clients = append(d.Clients, m)
		}
		return nil
	})
}

const aboutRules = `RULES is a JSON file that names clients, firms, or * for everyone:

  [{"prefix": "acme/", "read": ["*"], "write": ["acme"]},
   {"prefix": "settled/", "read": ["*"], "create": ["acme", "brill"]},
   {"prefix": "acct/acme/", "read": ["acme"], "write": ["acme"], "credit": ["*"]},
   {"prefix": "", "read": ["*"]}]

"create" is the right to write a key that has never been written, and not to change
or delete it. "credit" is the right to add to an amount in a transaction, and not to
take from it or overwrite it. "write" includes both. None includes "read".

The longest prefix that a key starts with decides. A key that matches no rule is
open to every client.`

func setAccessCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "set-access FILE RULES", Short: "Say in a draft who may read and write which keys", Long: aboutRules, Args: cobra.ExactArgs(2)}
	var rules []charter.Rule
	cmd.PostRun = func(cmd *cobra.Command, _ []string) { fmt.Fprint(cmd.OutOrStdout(), describeRules("", rules)) }
	return editing(cmd, func(d *charter.Draft, args []string) (err error) {
		rules, err = readRules(args[0])
		d.Access = rules
		return err
	})
}

// editing makes a command change the founding terms in the file that it names first.
func editing(cmd *cobra.Command, edit func(d *charter.Draft, args []string) error) *cobra.Command {
	// This saves starting a signed charter afresh. Off by default, as every firm must then sign again. Give it once the signers have
	// agreed to the change. Nothing was measured, and it has no journal entry.
	unsign := cmd.Flags().Bool("drop-signatures", false, "change a charter that firms have signed")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		d, err := readDraft(args[0])
		if err != nil {
			return err
		}
		if len(d.Signatures) > 0 && !*unsign {
			return errors.New("firms have signed this charter: change a running union with `ledgerwatch charter amend`; or, to found another that cannot use this one's data, give --drop-signatures and have them sign again")
		}
		d.Signatures, d.Amendments, d.Pending = nil, nil, nil
		if err := edit(d, args[1:]); err != nil {
			return err
		}
		return saveUnfinished(args[0], d)
	}
	return cmd
}

// saveUnfinished saves a draft if nothing is wrong with it that more firms and
// members would not mend. It makes up those that are missing for the check, so
// that a mistake is refused when it is made, and by the charter's own rules.
func saveUnfinished(path string, d *charter.Draft) error {
	trial := *d
	trial.Firms, trial.Servers, trial.Councillors = slices.Clone(d.Firms), slices.Clone(d.Servers), slices.Clone(d.Councillors)
	madeUp := func() (name, key string) {
		key = keyfile.Generate().Public().String()
		return key[:32], key
	}
	for len(trial.Firms) < charter.MinFirms {
		name, key := madeUp()
		trial.Firms = append(trial.Firms, charter.DraftFirm{Name: name, Key: key})
	}
	for _, f := range trial.Firms {
		for _, members := range []*[]charter.DraftMember{&trial.Servers, &trial.Councillors} {
			if !slices.ContainsFunc(*members, func(m charter.DraftMember) bool { return m.Firm == f.Name }) {
				name, key := madeUp()
				*members = append(*members, charter.DraftMember{Name: name, Firm: f.Name, Key: key, Address: name + ":1"})
			}
		}
	}
	if err := cmp.Or(trial.Validate(), drafting.Check(d)); err != nil {
		return err
	}
	return cli.WriteFile(path, d.Encode())
}
