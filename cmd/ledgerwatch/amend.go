package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/drafting"
)

const aboutAmend = `Add a change to the charter's pending amendment. It takes effect once more than two
thirds of the firms, including that of any member given a key, have signed it with
"charter sign", and "charter publish" has had the council certify it. Begin
from the newest charter: "charter fetch".

  add-server NAME PUBLIC_KEY --firm FIRM --address HOST:PORT [--site SITE]
  drain-server NAME               move its seats away while it still serves
  evict-server NAME               move them without its help
  set-site SITE NAME...           say where servers and councillors are, or - for nowhere;
                                  seats move until each shard is in three sites
  add-client NAME PUBLIC_KEY --firm FIRM
  revoke-client NAME
  rotate-key NAME PUBLIC_KEY [--address HOST:PORT] [--site SITE]
                                  a server starts afresh, and its old self is drained;
                                  a councillor starts in a new directory
  add-firm NAME PUBLIC_KEY COUNCILLOR COUNCILLOR_KEY --address HOST:PORT [--site SITE]
                                  its servers and clients follow in the next amendment
  remove-firm NAME                drain its servers, revoke its clients, end its vote
  rotate-firm-key NAME PUBLIC_KEY the firm signs this with its old key
  set-term TERM VALUE             retention, patience, absence, history, history-window, lease: a time;
                                  quota-mib: what a firm may keep on a shard, or 0;
                                  rules: a later version, once every server knows it;
                                  start: a moment to which the union's time jumps, for good
  set-access RULES                replace all rules; see "charter set-access --help"
  recover SHARD/EPOCH/SURVIVOR... [--evict SERVERS]
                                  end epochs that have lost two members, within the hour;
                                  "charter disks" prints the arguments
  withdraw                        drop the pending amendment`

const withdraw charter.Kind = "withdraw"

const oneOrMore = -1

// forms gives each change's number of arguments, and the flags that it takes.
var forms = map[charter.Kind]struct {
	args  int
	flags string
}{
	charter.AddServer: {2, "firm address site"}, charter.DrainServer: {1, ""}, charter.EvictServer: {1, "old-key"},
	charter.AddClient: {2, "firm"}, charter.RevokeClient: {1, ""}, charter.RotateKey: {2, "address site"}, charter.SetAccess: {1, ""},
	charter.AddFirm: {4, "address site"}, charter.RemoveFirm: {1, ""}, charter.RotateFirmKey: {2, ""}, charter.SetTerm: {2, ""},
	charter.Recover: {oneOrMore, "evict"}, charter.SetSite: {oneOrMore, ""}, withdraw: {0, ""},
}

func changeKinds() (kinds []string) {
	for _, kind := range slices.Sorted(maps.Keys(forms)) {
		kinds = append(kinds, string(kind))
	}
	return kinds
}

// usageOf returns a change with its arguments, as the help has it.
func usageOf(kind charter.Kind) string {
	return regexp.MustCompile(`(?m)^  (` + string(kind) + `( [-A-Z\[]\S*)*)`).FindStringSubmatch(aboutAmend)[1]
}

// checkKeysChangedInPlace refuses next's last amendment if it gives a server's address to its new self while another firm is doing the same.
// Each old self must stop before its seats have moved, and a shard that has both would stop too. hasSeats is asked about those that were drained earlier.
func checkKeysChangedInPlace(next *charter.Charter, hasSeats func(charter.ID) bool) error {
	var firms []string
	before, addsOne := next.At(next.Version()-1), false
	for _, id := range before.Servers() {
		old := next.Member(id)
		sameAddress := func(other charter.ID) bool { return next.Member(other).Address == old.Address }
		if old.Standing != charter.Draining || !slices.ContainsFunc(next.Active(), sameAddress) {
			continue
		}
		isNew := before.Member(id).Standing == charter.Active
		if firm := next.FirmName(old.Firm); (isNew || hasSeats(id)) && !slices.Contains(firms, firm) {
			firms = append(firms, firm)
		}
		addsOne = addsOne || isNew
	}
	if !addsOne || len(firms) < 2 {
		return nil
	}
	return fmt.Errorf("the firms %s would each have to stop a server before its seats have moved, and shards would wait for those: give the new key another --address, "+
		"or wait until `ledgerwatch charter fetch` says that every seat is at home", strings.Join(firms, " and "))
}

func amendCommand() *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{
		Use: "amend FILE CHANGE [ARGUMENT...]", Short: "Propose a change to a union", Long: aboutAmend, Args: cobra.MinimumNArgs(2),
		ValidArgsFunction: func(_ *cobra.Command, args []string, _ string) ([]string, cobra.ShellCompDirective) {
			if len(args) != 1 {
				return nil, cobra.ShellCompDirectiveDefault
			}
			return changeKinds(), cobra.ShellCompDirectiveNoFileComp
		},
	})
	var ch charter.Change
	flags := cmd.Flags()
	flags.StringVar(&ch.Firm, "firm", "", "the `NAME` of the new member's firm")
	flags.StringVar(&ch.Address, "address", "", "the `HOST:PORT` at which the other firms reach the server")
	flags.StringVar(&ch.Site, "site", "", "the `NAME` of the new server's or councillor's site")
	flags.StringVar(&ch.Key, "old-key", "", "evict the server's former self, which had this `PUBLIC_KEY` before it was rotated")
	evicted := flags.StringSlice("evict", nil, "the `SERVERS` to evict with a recover: the members that are gone for good")
	// This saves starting a signed proposal afresh. Off by default, as every firm must then sign again. Give it once the signers have
	// agreed to the change. There is no gain to measure (journal/amendments.md).
	unsign := flags.Bool("drop-signatures", false, "change a pending amendment that firms have signed")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ch.Kind = charter.Kind(args[1])
		form, known := forms[ch.Kind]
		if !known {
			return cli.UsageError(fmt.Sprintf("there is no change %q: choose from %s", ch.Kind, strings.Join(changeKinds(), ", ")))
		}
		if form.args == oneOrMore && len(args) == 2 {
			return cli.UsageError(fmt.Sprintf("%s takes arguments: write %s", ch.Kind, usageOf(ch.Kind)))
		}
		if form.args != oneOrMore && len(args) != 2+form.args {
			return cli.UsageError(fmt.Sprintf("%s takes %d arguments, not %d: write %s", ch.Kind, form.args, len(args)-2, usageOf(ch.Kind)))
		}
		for _, flag := range []string{"firm", "address", "site", "old-key", "evict"} {
			if flags.Changed(flag) && !slices.Contains(strings.Fields(form.flags), flag) {
				return cli.UsageError(fmt.Sprintf("%s does not take --%s", ch.Kind, flag))
			}
		}
		d, c, err := readInForce(args[0])
		if err != nil {
			return err
		}
		if d.Pending == nil {
			d.Pending = &charter.Amendment{Number: c.Version() + 1}
		}
		if ch.Kind == withdraw {
			d.Pending = nil
			return save(cmd, args[0], d, "")
		}
		if len(d.Pending.Signatures) > 0 && !*unsign {
			return errors.New("firms have signed the pending amendment: put it in force first, or give --drop-signatures and have them sign again")
		}
		changes, err := complete(c, ch, args[2:], *evicted)
		if err != nil {
			return err
		}
		d.Pending.Signatures, d.Pending.Changes = nil, append(d.Pending.Changes, changes...)
		s := readinessOf(d)
		if s.proposed == nil {
			return errors.New(s.Pending.Problem)
		}
		// The file does not say who still has seats. Publishing asks the servers.
		if err := cmp.Or(drafting.CheckAmendment(c, d.Pending), c.CheckRoom(d.Pending), checkKeysChangedInPlace(s.proposed, func(charter.ID) bool { return false })); err != nil {
			return err
		}
		if err := cli.WriteFile(args[0], d.Encode()); err != nil {
			return err
		}
		return cli.Report(cmd, s, describePending(s, d.Pending)+"\n"+s.String())
	}
	return cmd
}

// complete fills in a change from its arguments. A new firm takes a second change, for its councillor.
func complete(c *charter.Charter, ch charter.Change, args, evicted []string) (_ []charter.Change, err error) {
	switch ch.Kind {
	case charter.AddServer, charter.AddClient, charter.RotateKey, charter.RotateFirmKey:
		ch.Name, ch.Key = args[0], args[1]
	case charter.AddFirm:
		return []charter.Change{
			{Kind: charter.AddFirm, Name: args[0], Key: args[1]},
			{Kind: charter.AddCouncillor, Firm: args[0], Name: args[2], Key: args[3], Address: ch.Address, Site: ch.Site},
		}, nil
	case charter.Recover:
		return recovering(c, args, evicted)
	case charter.SetSite:
		return settingSite(args[0], args[1:])
	case charter.SetTerm:
		ch.Name, ch.Term = args[0], args[1]
	case charter.SetAccess:
		ch.Rules, err = readRules(args[0])
	default:
		ch.Name = args[0]
	}
	return []charter.Change{ch}, err
}
