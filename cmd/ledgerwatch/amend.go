package main

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/cli"
)

const aboutAmend = `Add a change to the charter's pending amendment. It takes effect once more than two
thirds of the firms, including that of any member given a key, have signed it with
"charter sign", and it has been sent to the servers with "charter publish". Begin
from the newest charter: "charter fetch".

  add-server NAME PUBLIC_KEY --firm FIRM --address HOST:PORT
  drain-server NAME               move its seats away while it still serves
  evict-server NAME               move them without its help
  add-client NAME PUBLIC_KEY --firm FIRM
  revoke-client NAME
  rotate-key NAME PUBLIC_KEY [--address HOST:PORT]
                                  a server starts afresh, and its old self is drained
  add-firm NAME PUBLIC_KEY        its servers and clients follow in the next amendment
  remove-firm NAME                drain its servers, revoke its clients, end its vote
  rotate-firm-key NAME PUBLIC_KEY the firm signs this with its old key
  set-term TERM VALUE             retention, grace, patience, absence, history: a time;
                                  rules: a later version, once every server knows it
  set-access RULES                replace all rules; see "charter set-access --help"
  waive-grant SHARD,... --accept-possible-loss
                                  restart shards of which two replicas have lost data,
                                  on the same servers, from the best copy that is left
  waive-grant SHARD,... SERVER --accept-possible-loss
                                  restart shards that wait for a server that is gone
                                  for good, with the next in line in its seat
  restore COPY... --accept-possible-loss
                                  restart every shard from copies that "backup" made;
                                  each COPY is one's directory, or just its backup.json
  withdraw                        drop the pending amendment`

const withdraw charter.Kind = "withdraw"

// forms gives each change's number of arguments, and the flags that it takes.
var forms = map[charter.Kind]struct {
	args  int
	flags string
}{
	charter.AddServer: {2, "firm address"}, charter.DrainServer: {1, ""}, charter.EvictServer: {1, "old-key"},
	charter.AddClient: {2, "firm"}, charter.RevokeClient: {1, ""}, charter.RotateKey: {2, "address"}, charter.SetAccess: {1, ""},
	charter.AddFirm: {2, ""}, charter.RemoveFirm: {1, ""}, charter.RotateFirmKey: {2, ""}, charter.SetTerm: {2, ""},
	charter.WaiveGrant: {2, "accept-possible-loss seats"}, charter.Restore: {1, "accept-possible-loss"}, withdraw: {0, ""},
}

func changeKinds() (kinds []string) {
	for _, kind := range slices.Sorted(maps.Keys(forms)) {
		kinds = append(kinds, kind.String())
	}
	return kinds
}

// usageOf returns a change with its arguments, as the help has it.
func usageOf(kind charter.Kind) string {
	return regexp.MustCompile(`(?m)^  (` + kind.String() + `( [-A-Z\[]\S*)*)`).FindStringSubmatch(aboutAmend)[1]
}

// changingKeysInPlace returns the firms with a drained server that still has seats, and whose address an active one has taken.
func changingKeysInPlace(c *charter.Charter) (firms []string) {
	for _, id := range c.Servers() {
		old := c.Member(id)
		sameAddress := func(other charter.ID) bool { return c.Member(other).Address == old.Address }
		firm := c.FirmName(old.Firm)
		if old.Standing == charter.Draining && !c.Retired(id) && slices.ContainsFunc(c.Active(), sameAddress) && !slices.Contains(firms, firm) {
			firms = append(firms, firm)
		}
	}
	return firms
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
	flags.StringVar(&ch.Key, "old-key", "", "evict the server's former self, which had this `PUBLIC_KEY` before it was rotated")
	flags.StringSliceVar(&ch.Seats, "seats", nil, "the three `SERVERS` that a waiver seats, if not as described above")
	// This lets a shard that waits for a lost server serve again. Off by default, as acknowledged writes can be lost. Give it only when
	// the server or its disk will not come back. There is no gain to measure (journal/keeping-the-last-copy.md).
	accepted := flags.Bool("accept-possible-loss", false, "accept that a waiver or a restore loses any acknowledged write that only the missing server or disks had")
	// This saves starting a signed proposal afresh. Off by default, as every firm must then sign again. Give it once the signers have
	// agreed to the change. There is no gain to measure (journal/amendments.md).
	unsign := flags.Bool("drop-signatures", false, "change a pending amendment that firms have signed")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ch.Kind = charter.KindNamed(args[1])
		form, known := forms[ch.Kind]
		keepsSeats := ch.Kind == charter.WaiveGrant && len(args) == 3 // it names no server
		if !known {
			return cli.UsageError(fmt.Sprintf("there is no change %q: choose from %s", ch.Kind, strings.Join(changeKinds(), ", ")))
		}
		if manyCopies := ch.Kind == charter.Restore && len(args) > 3; len(args) != 2+form.args && !keepsSeats && !manyCopies {
			return cli.UsageError(fmt.Sprintf("%s takes %d arguments, not %d: write %s", ch.Kind, form.args, len(args)-2, usageOf(ch.Kind)))
		}
		for _, flag := range []string{"firm", "address", "old-key", "seats", "accept-possible-loss"} {
			if flags.Changed(flag) && !slices.Contains(strings.Fields(form.flags), flag) {
				return cli.UsageError(fmt.Sprintf("%s does not take --%s", ch.Kind, flag))
			}
		}
		if ch.Kind == charter.WaiveGrant && !*accepted {
			return cli.UsageError("a waiver loses any acknowledged write that only the missing server or disks had: bring them back if you can, or give --accept-possible-loss")
		}
		if ch.Kind == charter.Restore && !*accepted {
			return cli.UsageError("a restore loses the writes that were acknowledged after the copies were taken: give --accept-possible-loss")
		}
		d, c, err := readInForce(args[0])
		if err != nil {
			return err
		}
		if ch.Kind == charter.Restore {
			if c, err = withChartersOf(c, args[2:]); err != nil {
				return err
			}
			was := d
			d = c.Draft()
			d.Pending, d.Unpublished = was.Pending, was.Unpublished
		}
		if d.Pending == nil {
			d.Pending = &charter.Amendment{Number: c.Version() + 1}
		}
		if ch.Kind == withdraw {
			d.Pending = nil
			return save(cmd, args[0], d)
		}
		if len(d.Pending.Signatures) > 0 && !*unsign {
			return errors.New("firms have signed the pending amendment: put it in force first, or give --drop-signatures and have them sign again")
		}
		changes, err := complete(c, d.Pending.Changes, ch, args[2:])
		if err != nil {
			return err
		}
		d.Pending.Signatures, d.Pending.Changes = nil, append(d.Pending.Changes, changes...)
		s := readinessOf(d)
		if s.proposed == nil {
			return errors.New(s.Pending.Problem)
		}
		if err := c.CheckSlips(d.Pending); err != nil {
			return err
		}
		if firms := changingKeysInPlace(s.proposed); ch.Kind == charter.RotateKey && len(firms) > 1 && slices.Contains(firms, s.proposed.FirmName(s.proposed.Named(args[2]).Firm)) {
			return fmt.Errorf("the firms %s would each have to stop a server before its seats have moved, and shards would wait for those: give the new key another --address, "+
				"or wait until the other's seats are at home, and run `ledgerwatch charter fetch`", strings.Join(firms, " and "))
		}
		if err := cli.WriteFile(args[0], d.Encode()); err != nil {
			return err
		}
		return cli.Report(cmd, s, describePending(s, d.Pending)+"\n"+s.String())
	}
	return cmd
}

// complete fills in a change from its arguments, to follow some earlier ones.
func complete(c *charter.Charter, earlier []charter.Change, ch charter.Change, args []string) (_ []charter.Change, err error) {
	switch ch.Kind {
	case charter.AddServer, charter.AddClient, charter.RotateKey, charter.AddFirm, charter.RotateFirmKey:
		ch.Name, ch.Key = args[0], args[1]
	case charter.Restore:
		return restoring(c, earlier, args)
	case charter.SetTerm:
		ch.Name, ch.Term = args[0], args[1]
	case charter.SetAccess:
		ch.Rules, err = readRules(args[0])
	case charter.WaiveGrant:
		var changes []charter.Change
		for shard := range strings.SplitSeq(args[0], ",") {
			waiver, err := waiving(c, shard, args[1:], ch.Seats)
			if err != nil {
				return nil, err
			}
			changes = append(changes, waiver)
		}
		return changes, nil
	default:
		ch.Name = args[0]
	}
	return []charter.Change{ch}, err
}

// waiving returns the waiver for one shard. The next in line takes the seat of a server that is leaving, or evicted.
func waiving(c *charter.Charter, shard string, leaving, chosen []string) (charter.Change, error) {
	number, err := strconv.ParseUint(shard, 10, 32)
	if err != nil || number >= uint64(c.Shards()) {
		return charter.Change{}, fmt.Errorf("there is no shard %q: choose from 0 to %d", shard, c.Shards()-1)
	}
	s, seats := charter.Shard(number), c.Seats(charter.Shard(number))
	var names []string
	for _, id := range seats {
		names = append(names, c.Member(id).Name)
	}
	if len(leaving) > 0 && !slices.Contains(names, leaving[0]) {
		return charter.Change{}, fmt.Errorf("by this file shard %d is held by %v, not %q: get the newest with `ledgerwatch charter fetch`", s, names, leaving[0])
	}
	for seat, id := range seats {
		if slices.Contains(leaving, names[seat]) || c.Member(id).Standing == charter.Evicted {
			// A shard that has used up its moves has no successors, and so the other servers come last.
			next := slices.Concat(c.Successors(s, seat), c.Outside(s), c.Active())
			seats = c.Refilled(seats, seat, slices.DeleteFunc(next, func(other charter.ID) bool { return other == id }))
		}
	}
	ch := c.Waiver(s, seats)
	if chosen != nil {
		ch.Seats = chosen
	}
	return ch, nil
}
