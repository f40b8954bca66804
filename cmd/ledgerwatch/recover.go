package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/recovery/backup"
	"quayside.example/ledgerwatch/internal/server"
)

// recovering returns a change for each argument of `recover`, and then for each server that it evicts.
func recovering(c *charter.Charter, args, evicted []string) (changes []charter.Change, err error) {
	for _, arg := range args {
		rest, without, isWithout := strings.Cut(arg, "/without:")
		parts := strings.Split(rest, "/")
		malformed := cli.UsageError(fmt.Sprintf("%q is neither SHARD/EPOCH/SURVIVOR nor SHARD/EPOCH/SERVER,SERVER,SERVER/BASE[/without:SERVERS]: `ledgerwatch charter disks` prints these", arg))
		if len(parts) != 3 && len(parts) != 4 {
			return nil, malformed
		}
		shard, badShard := parseShard(parts[0])
		number, badEpoch := strconv.ParseUint(parts[1], 10, 64)
		if errors.Join(badShard, badEpoch) != nil {
			return nil, malformed
		}
		ch := charter.Change{Kind: charter.Recover, Shard: shard, Epoch: number, Term: eraTime(), Name: parts[2]}
		if len(parts) == 4 {
			ch.Name, ch.Seats, ch.Base = "", strings.Split(parts[2], ","), parts[3]
		}
		if isWithout {
			ch.Without = strings.Split(without, ",")
		}
		changes = append(changes, ch)
	}
	ids, err := serversCalled(c, evicted)
	for _, id := range ids {
		changes = append(changes, charter.Change{Kind: charter.EvictServer, Name: c.Member(id).Name, Key: c.Member(id).Key.String()})
	}
	return changes, err
}

// eraTime returns the time at which a new era's clock starts. It is rounded up, so that it is after every write that the era gives up.
func eraTime() string { return time.Now().UTC().Add(time.Second).Format(time.RFC3339) }

func parseShard(text string) (charter.Shard, error) {
	n, err := strconv.ParseUint(text, 10, 32)
	if err != nil || n >= charter.MaxShards {
		return 0, cli.UsageError(fmt.Sprintf("%q is not the number of a shard", text))
	}
	return charter.Shard(n), nil
}

func serversCalled(c *charter.Charter, names []string) (ids []charter.ID, err error) {
	for _, name := range names {
		m := c.ServerCalled(name)
		if m == nil {
			return nil, fmt.Errorf("%q is not a server of the union: see `ledgerwatch charter show`", name)
		}
		ids = append(ids, m.ID)
	}
	return ids, nil
}

func disksCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "disks FILE --key FILE", Short: "Rank what is left of each stopped shard, and say how to recover it",
		Long: `Ask every server what it has of each shard that does not serve, check the receipts that they
show, and list the disks, the newest first. Then print the amendment, if any is needed.

First start each server that you can, on its newest disk, on one from "archive rebuild", on a backup,
or else on an empty one. It also says from when the writes of each restored shard are in doubt.`,
	}
	gone := cmd.Flags().StringSlice("gone", nil, "the `SERVERS` that will never return with their disks, with commas between them")
	return visiting(cmd, func(v *visit, ctx context.Context) error { return v.rankDisks(ctx, *gone) })
}

type rankedDisk struct {
	Shard   charter.Shard `json:"shard"`
	Epoch   uint64        `json:"epoch"`
	Server  string        `json:"server"`
	State   string        `json:"state"`
	Era     int           `json:"era"`
	Receipt string        `json:"receipt"` // as a base
	// Beyond says that by its own word its ledger goes on past the best base.
	Beyond bool `json:"ledger_goes_further"`
}

func (v *visit) rankDisks(ctx context.Context, goneNames []string) error {
	v.client.CatchUp(ctx)
	c, status := v.client.Charter(), poll(ctx, v.client)
	gone, err := serversCalled(c, goneNames)
	if err = errors.Join(err, v.save()); err != nil {
		return err
	}
	advice := status.Advise(c, gone...)
	r := struct {
		Disks      []rankedDisk    `json:"disks"`
		Amendment  string          `json:"needed_amendment"`
		Later      []string        `json:"later_amendments,omitempty"`
		Revived    []charter.Shard `json:"revived,omitempty"`
		Awaited    []string        `json:"awaited,omitempty"`
		PassedOver []string        `json:"passed_over,omitempty"`
		InDoubt    []doubt         `json:"in_doubt,omitempty"`
	}{Disks: []rankedDisk{}, Amendment: advice.Amendment, Later: advice.Later, Revived: advice.Revived, InDoubt: doubtsOf(advice.InDoubt)}
	for _, id := range advice.Awaited {
		r.Awaited = append(r.Awaited, c.Called(id))
	}
	for _, id := range advice.PassedOver {
		r.PassedOver = append(r.PassedOver, c.Called(id))
	}
	rows := []string{"SHARD\tEPOCH\tSERVER\tSTATE\tERA\tRECORDS AS OF\tLEDGER GOES FURTHER"}
	waits, isUnshown := "", false
	if r.Awaited != nil {
		waits = fmt.Sprintf("These servers do not answer, and may have a last copy. Start them (nobody hears an evicted one: start its backup on another server of its firm, or name it as the survivor), or add them to --gone if they will never return: %s\n", strings.Join(r.Awaited, ","))
	}
	for _, h := range status.Stopped() {
		if err := h.CheckGathered(c, gone...); err != nil {
			waits += err.Error() + ".\n"
		}
		for _, d := range h.Disks {
			one := rankedDisk{h.Shard, h.Epoch, c.Called(d.Server), d.State, d.Base.Era, d.Base.Base(), h.GoesFurther(d)}
			if d.Unshown {
				one.Receipt, isUnshown = "not shown", true
			}
			r.Disks = append(r.Disks, one)
			rows = append(rows, fmt.Sprintf("%d\t%d\t%s\t%+.16q\t%d\t%s\t%t", one.Shard, one.Epoch, one.Server, one.State, one.Era, one.Receipt, one.Beyond))
		}
	}
	switch {
	case len(status.Stopped()) == 0:
		return cli.Report(v.cmd, r, "Every shard serves.\n")
	case r.Amendment == "" && isUnshown:
		return cli.Report(v.cmd, r, cli.Table(rows)+"\n"+waits+"No amendment is called for yet, since some disks are not shown, as just after a start. Run this again. If they stay so, do as `ledgerwatch status` says, or name their servers with --gone.\n")
	case r.Amendment == "":
		return cli.Report(v.cmd, r, cli.Table(rows)+"\n"+waits+"No amendment is called for. Do as `ledgerwatch status` says, see that these servers reach each other, or name with --gone the servers that will never return.\n")
	}
	text := cli.Table(rows) + "\n" + waits + describeDoubts(advice.InDoubt) + describeRevived(r.Revived) + describePassedOver(r.PassedOver) + describeNeeded(v.path, r.Amendment)
	for _, amendment := range r.Later {
		text += fmt.Sprintf("And once that is published, this:\n  ledgerwatch charter amend %s %s\n", v.path, amendment)
	}
	return cli.Report(v.cmd, r, text+"Once that has taken effect, run this again for any shard that is still stopped.\n")
}

func describeRevived(shards []charter.Shard) string {
	if shards == nil {
		return ""
	}
	return fmt.Sprintf("In shards %s WRITES MAY RETURN that the firms have given up before. Check whatever was done to make up for those.\n", gateway.ListShards(shards))
}

func describePassedOver(servers []string) string {
	if servers == nil {
		return ""
	}
	return fmt.Sprintf("These servers say that they have more, and ARE PASSED OVER, as they supply nobody or are named as gone. If they are honest, their later writes "+
		"go into salvage files, so first see that the others reach them: %s\n", strings.Join(servers, ","))
}

func describeNeeded(path, amendment string) string {
	return fmt.Sprintf("If no newer disk, archive or backup can be started, the firms must sign this:\n  ledgerwatch charter amend %s %s\n", path, amendment)
}

func discardCommand() *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{
		Use: "discard --data DIR SHARD,...", Short: "Delete a stopped server's frozen or diverged copies", Args: cobra.ExactArgs(1),
		Long: `Use this only when "status" says so: for a copy that has diverged, or a frozen one of a shard that no other server holds.
Take a backup, stop the server, run this, and start it. It salvages a frozen copy, but not a diverged one, and fetches those shards afresh.
If any of the copies is sound, nothing is deleted.`,
	})
	var dir string
	cli.Required(cmd, &dir, "data", "the stopped server's data `DIR`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var r struct {
			Shards []charter.Shard `json:"discarded"`
		}
		for text := range strings.SplitSeq(args[0], ",") {
			s, err := parseShard(text)
			if err != nil {
				return err
			}
			r.Shards = append(r.Shards, s)
		}
		if backup.IsUnused(dir) {
			return fmt.Errorf("%s is a backup on which no server has run, and is left as it was: give the server's own data directory", dir)
		}
		err := server.WithOffline(dir, func(o *server.Offline) (err error) {
			for _, s := range r.Shards {
				err = errors.Join(err, o.Discard(s))
			}
			return err
		})
		if err != nil {
			return err
		}
		return cli.Report(cmd, r, fmt.Sprintf("The copies of shards %s are given up. Start the server.\n", gateway.ListShards(r.Shards)))
	}
	return cmd
}
