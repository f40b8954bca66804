package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/cli"
)

// A visit is one command's dealings with the running union, about a charter's file.
type visit struct {
	cmd    *cobra.Command
	path   string
	draft  *charter.Draft // as it was read
	client *client.Client
	firm   charter.Firm // the client's
}

// visiting makes a command take a charter's file and a client's key. The context ends with the command's --timeout.
func visiting(cmd *cobra.Command, do func(*visit, context.Context) error) *cobra.Command {
	m := &member{role: charter.Client}
	m.keyFlags(cmd)
	timeout := cmd.Flags().Duration("timeout", 30*time.Second, "how long to wait for the council and the servers")
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		d, c, err := readInForce(args[0])
		if err != nil {
			return err
		}
		cl, err := m.openClient(cmd, c)
		if err != nil {
			return err
		}
		defer cl.Close()
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		return do(&visit{cmd, args[0], d, cl, m.firm}, ctx)
	}
	return cli.Reporting(cmd)
}

// save adds to the file the amendments that the client has learnt. They are certified, so they are worth keeping even if the command fails.
func (v *visit) save() error {
	c := v.client.Charter()
	if c.Version() == len(v.draft.Amendments) {
		return nil
	}
	return cli.WriteFile(v.path, withPending(c, v.draft.Pending).Encode())
}

func publishCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "publish FILE --key FILE", Short: "Have the council put a signed amendment in force",
		Long: `Give the council the pending amendment in FILE, once enough firms have signed it. Save the
council's certificate in FILE, and wait until the servers that answer have the amendment.
The others, and the gateways, learn it from those. It is safe to run this again.

It refuses a switch to rules that a server lacks, a recover that loses more than it must, an eviction that may lose old versions,
and a change of councillors that would stop transactions.
The council refuses an eviction that would leave a shard with fewer than two members that can replace the third.`,
	}
	passOverFlag(cmd)
	return visiting(cmd, (*visit).publish)
}

// passOverFlag is for each command that calls checkReady. Without it a rogue could hold a `recover` back, by a false account of its disk.
func passOverFlag(cmd *cobra.Command) {
	cmd.Flags().StringSlice("gone", nil, "the `SERVERS` whose disks a recover or an eviction is meant to pass over, with commas between them")
	// This lets the council be changed although the councillors that stay are no quorum. Off by default, as payments then fail until the new ones run.
	// Give it if they cannot be changed one at a time. There is no gain to measure (journal/bugs/bug-h2062-payments-need-the-new-council.md).
	cmd.Flags().Bool("accept-pause", false, "change the council even if transactions across shards then fail until its new councillors run")
}

func (v *visit) publish(ctx context.Context) error {
	if v.draft.Pending != nil {
		if err := errors.Join(v.certify(ctx), v.save()); err != nil {
			return err
		}
	}
	t, err := v.awaitServers(ctx)
	if err != nil {
		return fmt.Errorf("%s is in force up to amendment %d, but %w", v.path, t.Version, err)
	}
	return cli.Report(v.cmd, t, t.String()+".\n")
}

// certify returns nil once the council has put the pending amendment in force.
func (v *visit) certify(ctx context.Context) error {
	s := readinessOf(v.draft)
	if !s.Pending.Approved || v.draft.Pending.Succession != nil {
		return fmt.Errorf("amendment %d cannot be published: %s", s.Pending.Number, s.Pending.Problem)
	}
	if err := s.now.CheckRoom(v.draft.Pending); err != nil {
		return err
	}
	if err := checkReady(ctx, v.cmd, v.client, s.proposed); err != nil {
		return err
	}
	return v.client.Publish(ctx, v.draft.Pending.Encode())
}

// checkReady asks the servers whether they can bear the amendment that leads to next.
func checkReady(ctx context.Context, cmd *cobra.Command, cl *client.Client, next *charter.Charter) error {
	if cl.CatchUp(ctx); cl.Charter().Version() >= next.Version() {
		if cl.Charter().At(next.Version()).Hash() != next.Hash() {
			return charter.ErrLate
		}
		return nil
	}
	if err := cl.CheckReady(ctx, next); err != nil {
		return err
	}
	return checkHarmless(ctx, cmd, cl, next)
}

// checkHarmless refuses an amendment that would lose or stop more than it must.
func checkHarmless(ctx context.Context, cmd *cobra.Command, cl *client.Client, next *charter.Charter) error {
	names, noFlag := cmd.Flags().GetStringSlice("gone")
	gone, err := serversCalled(next, names)
	if err := errors.Join(noFlag, err); err != nil {
		return err
	}
	status := poll(ctx, cl)
	if err := status.CheckRecoveries(next, gone...); err != nil {
		return fmt.Errorf("%w: ask `ledgerwatch charter disks` again, or, to pass over a disk, name its server with --gone", err)
	}
	if err := status.CheckEvictions(next, gone...); err != nil {
		return fmt.Errorf("%w: wait until `ledgerwatch status` shows nothing filling, or, to give those versions up, name the server with --gone", err)
	}
	if err := next.CheckHandover(status.AbsentCouncillors()...); err != nil {
		return err
	}
	if isAccepted, _ := cmd.Flags().GetBool("accept-pause"); !isAccepted { // passOverFlag defines it
		if err := status.CheckCouncil(next); err != nil {
			return fmt.Errorf("%w, or give --accept-pause", err)
		}
	}
	return checkKeysChangedInPlace(next, func(id charter.ID) bool {
		return slices.ContainsFunc(status.Servers, func(s client.ServerStatus) bool { return s.ID == id && s.Seats > 0 })
	})
}

func fetchCharterCommand() *cobra.Command {
	return visiting(&cobra.Command{Use: "fetch FILE --key FILE", Short: "Add to a charter the amendments that the council has certified"}, (*visit).fetch)
}

func (v *visit) fetch(ctx context.Context) error {
	v.client.CatchUp(ctx)
	t, failed := v.awaitServers(ctx)
	if err := errors.Join(failed, v.save()); err != nil {
		return err
	}
	c, shards := v.client.Charter(), v.client.Status().Shards
	r := struct {
		tally
		Away int `json:"seats_away"` // from their homes
	}{t, seatsApart(c, c.Home, func(s charter.Shard) [charter.Seats]charter.ID { return fullMembers(shards[s]) })}
	text := "Every seat is at home."
	if r.Away > 0 {
		text = fmt.Sprintf("%d of the %d seats are not at home.", r.Away, charter.Seats*c.Shards())
	}
	if a := withPending(c, v.draft.Pending).Pending; a != nil {
		text += fmt.Sprintf("\nThe file's pending amendment %d is not in force: see `ledgerwatch charter check`.", a.Number)
	}
	return cli.Report(v.cmd, r, fmt.Sprintf("%s. Saved in %s.\n%s\n", t, v.path, text))
}

// fullMembers returns a shard's members, with 0 for any that is not known to be filled.
// An operator stops a drained server once every seat is at home, so such a seat must not count.
func fullMembers(s client.ShardStatus) [charter.Seats]charter.ID {
	for seat, id := range s.Members {
		if !s.Serving || slices.Contains(s.StandIns, id) || slices.Contains(s.Filling, id) {
			s.Members[seat] = 0
		}
	}
	return s.Members
}
