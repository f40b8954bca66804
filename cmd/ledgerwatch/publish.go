package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/keys"
)

const (
	pollEvery = 250 * time.Millisecond
	// stragglers is how long a silent server is waited for, and moves that keep coming.
	stragglers = 3 * time.Second
)

// A tally says which servers have the amendments that a command waits for.
type tally struct {
	Version     int      `json:"version"`
	Agree       []string `json:"agree"`
	Differ      []string `json:"differ"`
	Unreachable []string `json:"unreachable"`
}

func (t tally) String() string {
	text := fmt.Sprintf("%d of %d servers have amendment %d", len(t.Agree), len(t.Agree)+len(t.Differ)+len(t.Unreachable), t.Version)
	if t.Version == 0 {
		text = strings.Replace(text, "amendment 0", "the charter", 1)
	}
	if len(t.Differ) > 0 {
		text += "; not " + some(t.Differ)
	}
	if len(t.Unreachable) > 0 {
		text += "; no answer from " + some(t.Unreachable)
	}
	return text
}

func some(names []string) string {
	const most = 8
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}

// awaitAmendments polls the servers, which exchanges amendments and moves with them, until
// all that answer have the client's amendments. Servers pass them on to the rest.
func awaitAmendments(cmd *cobra.Command, cl *client.Client, timeout time.Duration, movesToo bool) (tally, error) {
	began, last := time.Now(), ""
	heard, level := map[charter.ID]client.ServerStatus{}, map[charter.ID]bool{}
	for {
		ctx, cancel := context.WithTimeout(cmd.Context(), pollEvery)
		for _, s := range cl.Poll(ctx).Servers {
			if s.Digest != 0 { // it has answered, if perhaps too late for its round
				heard[s.ID], level[s.ID] = s, level[s.ID] || s.Digest == cl.Charter().Digest()
			}
		}
		c := cl.Charter()
		t := tally{c.Version(), []string{}, []string{}, []string{}}
		for _, id := range c.Servers() {
			m := c.Member(id)
			switch s, ok := heard[id]; {
			case m.Standing == charter.Evicted, s.State == "exposed", m.Standing == charter.Draining && !ok: // not waited for
			case !ok:
				t.Unreachable = append(t.Unreachable, m.Name)
			case s.Charter == c.Hash():
				t.Agree = append(t.Agree, m.Name)
			default:
				t.Differ = append(t.Differ, m.Name)
			}
		}
		lingering := len(t.Unreachable) > 0 || movesToo && slices.Contains(slices.Collect(maps.Values(level)), false)
		if agreed := len(t.Agree) > 0 && len(t.Differ) == 0; agreed && (!lingering || time.Since(began) > min(stragglers, timeout)) {
			cancel()
			return t, nil
		}
		<-ctx.Done()
		switch cancel(); {
		case cmd.Context().Err() != nil:
			return t, context.Cause(cmd.Context())
		case time.Since(began) > timeout && len(heard) == 0:
			return t, fmt.Errorf("no server answered in %v: check that they run, and that --key is that of a client which they already know", timeout)
		case time.Since(began) > timeout && (len(t.Differ) > 0 || len(t.Agree) == 0):
			return t, fmt.Errorf("after %v, %s: try again, and if that stays so ask their firms whether they hold another amendment under that number", timeout, t)
		case t.String() != last && time.Since(began) > 2*pollEvery && !cli.WantsJSON(cmd):
			last = t.String()
			fmt.Fprintf(cmd.ErrOrStderr(), "%s …\n", last)
		}
	}
}

// polling makes a command take a charter's file and a client's key.
func polling(cmd *cobra.Command, do func(d *charter.Draft, m *member, timeout time.Duration) error) *cobra.Command {
	m := &member{role: "client"}
	m.keyFlags(cmd)
	timeout := cmd.Flags().Duration("timeout", 30*time.Second, "how long to wait for the servers")
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		m.charter = args[0]
		d, err := readDraft(m.charter)
		if err != nil {
			return err
		}
		return do(d, m, *timeout)
	}
	return cli.Reporting(cmd)
}

func publishCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "publish FILE --key FILE", Short: "Send a charter's amendments to the servers",
		Long: "Send the amendments in FILE to the servers, and wait until all that answer have them.\nThe others, and the gateways, learn them from those.\n\n" +
			"It first asks the servers whether they are ready. It refuses a switch to rules that one lacks, a waiver\n" +
			"for a shard that has moved since, and to do without a server that may have a shard's only whole copy.",
	}
	// This ends the wait for the other holders to have whole copies, which a rogue can prolong. Off by default, as the server may have the
	// only one. Give it only when that copy is gone or worthless. There is no gain to measure (journal/checks-before-publishing.md).
	accepted := cmd.Flags().Bool("accept-possible-loss", false, "evict or unseat a server although it may have the only whole copy of a shard")
	return polling(cmd, func(d *charter.Draft, m *member, timeout time.Duration) error {
		if s := readinessOf(d); s.Pending != nil {
			return fmt.Errorf("amendment %d is not in force: %s", s.Pending.Number, s.Pending.Problem)
		}
		c, err := d.Charter()
		if err != nil {
			return err
		}
		switch err := awaitReady(cmd, m, d, c, timeout, *accepted); {
		case errors.Is(err, client.ErrNeededCopy):
			return fmt.Errorf("%w. Wait until `ledgerwatch status` shows the shard whole, after a waiver if it needs one, and evict one of its holders at a time. "+
				"To give that copy up for good, add --accept-possible-loss", err)
		case err != nil:
			return err
		}
		key, err := m.keyIn(c)
		if err != nil {
			return err
		}
		cl, err := m.openClient(cmd, c, key)
		if err != nil {
			return err
		}
		defer cl.Close()
		t, err := awaitAmendments(cmd, cl, timeout, false)
		if err != nil {
			return err
		}
		if d.Unpublished != 0 {
			if err := cli.WriteFile(m.charter, publishedUpTo(d, c.Version()).Encode()); err != nil {
				fmt.Fprintf(cmd.ErrOrStderr(), "The file still says that an amendment is unpublished, which does no harm: %v\n", err)
			}
		}
		return cli.Report(cmd, t, t.String()+".\n")
	})
}

// publishedUpTo notes in a file how many amendments the servers have, if one that they lack needs a check. See [client.StartingCharter].
func publishedUpTo(d *charter.Draft, version int) *charter.Draft {
	d.Unpublished = 0
	if version < len(d.Amendments) && slices.ContainsFunc(d.Amendments[version:], client.NeedsCheck) {
		d.Unpublished = version + 1
	}
	return d
}

// awaitReady returns nil once the servers are ready for a charter's amendments. It waits for shards that are recovering, unless a loss is accepted.
func awaitReady(cmd *cobra.Command, m *member, d *charter.Draft, next *charter.Charter, timeout time.Duration, lossAccepted bool) error {
	if !slices.ContainsFunc(next.Draft().Amendments, client.NeedsCheck) {
		return nil
	}
	cl, err := m.openWithoutSpreading(cmd, d, next, timeout)
	if err != nil {
		return err
	}
	defer cl.Close()
	for began := time.Now(); ; time.Sleep(pollEvery) {
		ctx, cancel := context.WithTimeout(cmd.Context(), min(stragglers, timeout))
		err := cl.CheckReady(ctx, next)
		switch cancel(); {
		case !errors.Is(err, client.ErrNeededCopy):
			return err
		case lossAccepted:
			return nil
		case time.Since(began) > timeout || cmd.Context().Err() != nil:
			return err
		}
	}
}

// openWithoutSpreading returns a client that lacks those of a charter's amendments which need a check, as a client
// spreads all that it has. It learns from the servers the ones that they have.
func (m *member) openWithoutSpreading(cmd *cobra.Command, d *charter.Draft, c *charter.Charter, timeout time.Duration) (cl *client.Client, err error) {
	key, err := m.keyIn(c)
	if err != nil {
		return nil, err
	}
	versions := versionsToAskWith(c, client.StartingCharter(d, c, key).Version(), key)
	for i, version := range versions {
		cl, err = client.Open(client.Config{Charter: version, Key: key, Routes: m.routesFile, Logger: cli.Logger(cmd, slog.LevelError)})
		// If none of a version's servers is left, then what followed it was published long ago.
		if err != nil || i == len(versions)-1 || anyAnswers(cmd.Context(), cl, min(stragglers, timeout)) {
			break
		}
		if err := cl.Close(); err != nil {
			return nil, err
		}
	}
	return cl, err
}

// versionsToAskWith returns the versions from just before the first amendment that needs a check, and before the last, or else
// the charter itself. Those that lack the client are of no account: only a server that is past them would admit it.
// None is later than that which a member would start from, since servers that are silent for a moment may yet answer.
func versionsToAskWith(c *charter.Charter, latest int, key *keys.Private) (versions []*charter.Charter) {
	for _, a := range c.Draft().Amendments {
		if before := c.At(a.Number - 1); client.NeedsCheck(a) && before.Owner(key) != nil && before.Version() <= latest {
			versions = append(versions[:min(len(versions), 1)], before)
		}
	}
	if versions == nil {
		return []*charter.Charter{c}
	}
	return versions
}

func anyAnswers(ctx context.Context, cl *client.Client, within time.Duration) bool {
	for began := time.Now(); time.Since(began) < within && ctx.Err() == nil; {
		round, cancel := context.WithTimeout(ctx, pollEvery)
		servers := cl.Poll(round).Servers
		if cancel(); slices.ContainsFunc(servers, func(s client.ServerStatus) bool { return s.Digest != 0 }) {
			return true
		}
	}
	return false
}

func fetchCharterCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "fetch FILE --key FILE", Short: "Add to a charter the amendments and moves that the servers know"}
	return polling(cmd, func(d *charter.Draft, m *member, timeout time.Duration) error {
		file, err := readCharter(m.charter)
		if err != nil {
			return err
		}
		cl, err := m.openWithoutSpreading(cmd, d, file, timeout)
		if err != nil {
			return err
		}
		defer cl.Close()
		// What was learnt is signed, so it is worth keeping even if some server differs.
		t, failed := awaitAmendments(cmd, cl, timeout, true)
		c, err := learn(file, cl.Charter())
		if err != nil {
			return err
		}
		published := d.Published()
		if len(t.Agree) > 0 {
			published = max(published, t.Version)
		}
		if err := cmp.Or(cli.WriteFile(m.charter, publishedUpTo(settled(c, d.Pending), published).Encode()), failed); err != nil {
			return err
		}
		r := struct {
			tally
			Away int `json:"seats_away"` // from their homes
		}{t, seatsApart(c, c.Seats, c.Home)}
		text := "Every seat is at home."
		if r.Away > 0 {
			text = fmt.Sprintf("%d of the %d seats are not at home.", r.Away, charter.Seats*c.Shards())
		}
		if c.Version() > t.Version {
			text += fmt.Sprintf("\nThe servers lack amendment %d of this file: see `ledgerwatch charter publish`.", t.Version+1)
		}
		return cli.Report(cmd, r, fmt.Sprintf("%s. Saved in %s.\n%s\n", t, m.charter, text))
	})
}
