package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab"
)

const (
	pollEvery      = 500 * time.Millisecond
	pollPatience   = 2 * time.Second
	searchPatience = 2 * time.Minute // for each key
)

// Judge waits, still under load, for the union to be whole again. Then it stops the
// load, reads back all that was written, and checks the record against each promise.
// If one is broken, it leaves the history and the evidence in the union's directory.
func (t *Trial) Judge(ctx context.Context) *Report {
	r, healed := &Report{Seed: t.cfg.Seed}, time.Now()
	recovery, cancel := context.WithTimeout(ctx, t.cfg.Recovery)
	defer cancel()
	t.Note("the faults are over")
	t.Mark()
	r.fail("service", t.await(recovery, func() error { return cmp.Or(t.Whole(ctx), t.Served(1)) }))
	r.ServingAfter = time.Since(healed)
	r.fail("P4", t.await(recovery, func() error { return t.trusting(ctx) }))
	r.TrustedAfter = time.Since(healed)
	r.count(t.Stop())

	last, cancel := context.WithTimeout(ctx, t.cfg.Recovery)
	defer cancel()
	r.fail("P1", t.ReadBack(last))
	if len(r.Failures) == 0 { // reading may have brought more to light
		r.fail("P4", t.await(last, func() error { return t.trusting(ctx) }))
	}
	for _, h := range t.observer.Status().Shards {
		r.Epochs += h.Epoch
	}
	h := t.History()
	var err error
	r.Acknowledged, err = h.Kept()
	r.fail("P1", err)
	r.fail("P2", h.Check(t.dir.Path, searchPatience))
	r.fail("P4", t.innocent(ctx, r))
	if len(r.Failures) > 0 {
		r.fail("the lab", h.Save(t.dir.Path))
	}
	return r
}

// await returns nil once check does, or its last complaint.
func (t *Trial) await(ctx context.Context, check func() error) error {
	for {
		if err := check(); err == nil || lab.Sleep(ctx, pollEvery) != nil {
			return err
		}
	}
}

// poll returns a client's view of the servers that are not excused.
func (t *Trial) poll(ctx context.Context, c *client.Client) client.Status {
	ctx, cancel := context.WithTimeout(ctx, pollPatience)
	defer cancel()
	status := c.Poll(ctx)
	status.Servers = slices.DeleteFunc(status.Servers, func(s client.ServerStatus) bool { return t.excused(s.Name) })
	return status
}

func (t *Trial) excused(server string) bool { return slices.Contains(t.Excused, server) }

// Whole returns nil if every shard serves, every councillor votes, and no server is still fetching.
func (t *Trial) Whole(ctx context.Context) error {
	status := t.poll(ctx, t.observer)
	for _, s := range status.Servers {
		if s.Filling > 0 {
			return fmt.Errorf("%s has not caught up on %d shards", s.Name, s.Filling)
		}
	}
	return lab.Serving(t.observer.Charter(), status)
}

// trusting returns nil if every client and gateway trusts every server.
func (t *Trial) trusting(ctx context.Context) error {
	for _, c := range append(slices.Collect(maps.Values(t.clients)), t.observer) {
		for _, s := range t.poll(ctx, c).Servers {
			if s.State != client.Trusted || !s.Reachable {
				return fmt.Errorf("to a client, %s is %v, or does not answer", s.Name, s.State)
			}
		}
	}
	return lab.CheckViews(ctx, t.gateways, func(v lab.View) error { return v.Trusts(t.Excused...) })
}

// innocent returns nil if nobody holds a proof, nor an admission of loss by a server that has
// kept its disk. It saves proofs and open challenges.
func (t *Trial) innocent(ctx context.Context, r *Report) (verdict error) {
	seen := map[string]bool{}
	weigh := func(e lab.Evidence, file func() []byte) {
		if seen[e.ID] || t.excused(e.Server) {
			return
		}
		if seen[e.ID] = true; e.Kind == "loss" {
			if r.Losses++; !slices.Contains(t.DisksLost, e.Server) {
				verdict = errors.Join(verdict, fmt.Errorf("%s admits a loss, but has kept its disk", e.Server))
			}
			return
		}
		path := filepath.Join(t.dir.Path, fmt.Sprintf("%s-%s.%s", e.Server, e.ID, e.Kind))
		if verdict = errors.Join(verdict, os.WriteFile(path, file(), 0o644)); e.Kind != "challenge" {
			verdict = errors.Join(verdict, fmt.Errorf("there is a proof against %s, which is honest: %s", e.Server, path))
		}
	}
	for _, c := range append(slices.Collect(maps.Values(t.clients)), t.observer) {
		for _, e := range c.Evidence() {
			weigh(lab.Evidence{ID: e.ID, Kind: e.Kind, Server: e.Server}, func() []byte { return c.EvidenceFile(e.ID) })
		}
	}
	for _, g := range t.gateways {
		list, err := g.Evidence(ctx)
		verdict = errors.Join(verdict, err)
		for _, e := range list {
			weigh(e, func() []byte {
				file, _ := g.EvidenceFile(ctx, e.ID) // the verdict does not need it
				return file
			})
		}
	}
	return verdict
}
