// Package demo shows, on real processes, a payment, a lie being refused and its teller convicted, and an
// honest server being suspected and cleared.
package demo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/rogue"
)

const (
	liar   = "s1"
	honest = "s4" // shares few shards with the liar
	// stepPatience is the time that the union promises for a proof.
	stepPatience = time.Minute
	trickleEvery = 100 * time.Millisecond
)

var terms = lab.Terms{Firms: 6, Servers: 6, Shards: 12, Clients: 1, Patience: 2 * time.Second}

type demo struct {
	*lab.Union
	out      io.Writer
	verifier string
	gateway  lab.Gateway // of a firm that owns neither the liar nor the honest server
	keys     []string    // one on each shard
	values   map[string][]byte
	files    []string
}

// Run tells the story in a new directory, and returns nil only if all of it happened.
func Run(ctx context.Context, dir string, out io.Writer) (err error) {
	d := &demo{out: out, values: map[string][]byte{}}
	d.say("1. Starting a union of %d firms, each with a server, a councillor and a gateway, and %d shards. The first run also compiles them.", terms.Firms, terms.Shards)
	if d.Union, err = lab.Up(ctx, lab.Config{Dir: dir, Terms: terms, Rogues: []string{liar}}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.Close()) }()
	if d.verifier, err = d.Program(ctx, "ledgerwatch-verify"); err != nil {
		return err
	}
	d.gateway = d.Manifest().Gateways[1]
	for _, step := range []func(context.Context) error{d.store, d.pay, d.convict, d.suspectAndClear} {
		ctx, cancel := context.WithTimeout(ctx, stepPatience)
		err := step(ctx)
		cancel()
		if err != nil {
			return fmt.Errorf("%w\nthe logs are in %s", err, filepath.Dir(d.LogFile(liar)))
		}
	}
	d.say("\nThe lie was refused, its teller proven guilty, and the honest server cleared. Anyone can check that again from these files alone:")
	for _, file := range append([]string{d.verifier, d.CharterFile()}, d.files...) {
		d.say("   %s", file)
	}
	return nil
}

func (d *demo) say(format string, args ...any) { fmt.Fprintf(d.out, format+"\n", args...) }

func (d *demo) store(ctx context.Context) error {
	d.say("\n2. Storing settlement records through the gateway of %s, and reading them through another firm's.", d.gateway.Firm)
	other := d.Manifest().Gateways[2]
	for n := 1000; len(d.keys) < terms.Shards; n++ {
		key := fmt.Sprint("trade-", n)
		if d.Charter.ShardOf([]byte(key)) != charter.Shard(len(d.keys)) {
			continue
		}
		d.keys = append(d.keys, key)
		value := fmt.Appendf(nil, "f2 pays f3 EUR %d.00", 37*n)
		d.values[key] = value
		if _, err := d.gateway.Call(ctx, http.MethodPut, "/v1/kv/"+key, value); err != nil {
			return err
		}
		if err := d.readBack(ctx, other, key); err != nil {
			return err
		}
		if len(d.keys) <= 2 {
			d.say("   %s = %q", key, value)
		}
	}
	d.say("   … and %d more, all read back as stored.", len(d.keys)-2)
	return nil
}

// readBack returns nil if a gateway gives a key's record as it was stored.
func (d *demo) readBack(ctx context.Context, g lab.Gateway, key string) error {
	got, err := g.Call(ctx, http.MethodGet, "/v1/kv/"+key, nil)
	if err == nil && !bytes.Equal(got, d.values[key]) {
		return fmt.Errorf("%s was stored as %q and read as %q", key, d.values[key], got)
	}
	return err
}

// readUntilLiedTo reads one record at a time, and returns the key whose read got the lie and how long
// that read took. The rogue notes its strike before the lie leaves, and nobody else is reading.
func (d *demo) readUntilLiedTo(ctx context.Context) (key string, took time.Duration, err error) {
	for n := 0; ; n++ {
		key, began := d.keys[n%len(d.keys)], time.Now()
		if err := d.readBack(ctx, d.gateway, key); err != nil {
			return "", 0, err
		}
		if _, struck := d.Struck(liar, "wrong-value"); struck {
			return key, time.Since(began), nil
		}
	}
}

func (d *demo) convict(ctx context.Context) error {
	d.say("\n4. Server %s turns rogue, and answers one read with a wrong value.", liar)
	if err := d.Rogue(liar, "wrong-value"); err != nil {
		return err
	}
	key, took, err := d.readUntilLiedTo(ctx)
	if err != nil {
		return err
	}
	d.say("   It signs that %s = %q.", key, rogue.WrongValue)
	d.say("   The shard's two other members have not signed that, so the gateway of %s refuses it and asks again.", d.gateway.Firm)
	d.say("   The caller gets the true record after %d ms: %s = %q", took.Milliseconds(), key, d.values[key])
	id, err := d.awaitEvidence(ctx, liar, "exposed", "deviation", "fork")
	if err != nil {
		return err
	}
	lied, _ := d.Struck(liar, "wrong-value")
	d.say("   %.1f s after the lie, the gateway of %s holds a proof, and %s is exposed.", time.Since(lied).Seconds(), d.gateway.Firm, liar)
	proof, err := d.download(ctx, id, "proof")
	if err != nil {
		return err
	}
	return d.verify(ctx, lab.Guilty, "GUILTY: server "+liar+" ", proof)
}

func (d *demo) suspectAndClear(ctx context.Context) error {
	d.say("\n5. Server %s is honest, but its network fails while requests keep coming.", honest)
	defer d.trickle(ctx)()
	if err := d.Partition(honest); err != nil {
		return err
	}
	id, err := d.awaitEvidence(ctx, honest, "suspected", "challenge")
	if err != nil {
		return err
	}
	d.say("   It leaves a challenge unanswered, so the gateway of %s suspects it.", d.gateway.Firm)
	challenge, err := d.download(ctx, id, "challenge")
	if err != nil {
		return err
	}
	if err := d.verify(ctx, lab.NoGuilt, "OPEN:", challenge); err != nil {
		return err
	}

	d.say("\n6. The network heals.")
	healed := time.Now()
	if err := d.Heal(); err != nil {
		return err
	}
	if err := d.Await(ctx, func() error { return agreeOn(ctx, honest, "trusted", d.Manifest().Gateways...) }); err != nil {
		return err
	}
	d.say("   %.1f s later %s has answered, and every gateway trusts it again.", time.Since(healed).Seconds(), honest)
	answer, err := d.download(ctx, id+"/answer", "answer")
	if err != nil {
		return err
	}
	return d.verify(ctx, lab.NoGuilt, "CLEARED: server "+honest+" ", challenge, answer)
}

// trickle reads each record and writes another beside it, over and over, until
// stop is called. Failures are part of the story.
func (d *demo) trickle(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	for _, key := range d.keys {
		running.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				_, _ = d.gateway.Call(ctx, http.MethodGet, "/v1/kv/"+key, nil)
				_, _ = d.gateway.Call(ctx, http.MethodPut, fmt.Sprint("/v1/kv/", key, "-leg-", n), []byte("settled"))
				time.Sleep(trickleEvery)
			}
		})
	}
	return func() { cancel(); running.Wait() }
}

// agreeOn returns nil if all of the gateways give a server that state.
func agreeOn(ctx context.Context, server, state string, gateways ...lab.Gateway) error {
	return lab.CheckViews(ctx, gateways, func(v lab.View) error {
		if v.State(server) != state {
			return fmt.Errorf("%s is %s and not %s", server, v.State(server), state)
		}
		return nil
	})
}

// awaitEvidence waits until the gateway gives a server that state, and lists
// evidence of one of the kinds against it.
func (d *demo) awaitEvidence(ctx context.Context, server, state string, kinds ...string) (id string, err error) {
	err = d.Await(ctx, func() error {
		if err := agreeOn(ctx, server, state, d.gateway); err != nil {
			return err
		}
		id, err = d.gateway.FindEvidence(ctx, server, kinds...)
		return err
	})
	return id, err
}

// download saves an evidence file in the union's directory, and returns its name there.
func (d *demo) download(ctx context.Context, id, name string) (string, error) {
	var file []byte
	err := d.Await(ctx, func() (err error) {
		file, err = d.gateway.EvidenceFile(ctx, id)
		return err
	})
	if err != nil {
		return "", err
	}
	return d.save(name, file)
}

func (d *demo) save(name string, file []byte) (string, error) {
	name += ".evidence"
	path := filepath.Join(d.Path, name)
	d.files = append(d.files, path)
	return name, os.WriteFile(path, file, 0o644)
}

// verify shows the standalone verifier's verdict, and checks it.
func (d *demo) verify(ctx context.Context, status int, verdict string, files ...string) error {
	args := append([]string{"--charter", filepath.Base(d.CharterFile())}, files...)
	said, exit, err := d.Exec(ctx, d.verifier, args...)
	if err != nil {
		return err
	}
	d.say("\n   $ ledgerwatch-verify %s", strings.Join(args, " "))
	for line := range strings.SplitSeq(said, "\n") {
		d.say("   %s", line)
	}
	d.say("   (exit status %d)", exit)
	if exit != status || !strings.Contains(said, verdict) {
		return fmt.Errorf("the verifier should have said %q and exited with %d", verdict, status)
	}
	return nil
}
