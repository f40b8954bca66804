package outage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab"
)

const (
	lookEvery = time.Second
	// Dead servers never answer, and waiting for them would blur the times.
	lookPatience = time.Second
	tellEvery    = 10 * time.Second
)

// A watch makes the faults, and looks at the union until it is clear.
type watch struct {
	*lab.Union
	Config
	*Report
	log    *slog.Logger
	down   []string
	framed map[string]bool

	proof    []byte
	proofAt  time.Time
	spreadAt time.Time
}

func (w *watch) run(ctx context.Context) error {
	w.log.Info("the outage begins", "servers", len(w.down), "crash", w.Crash)
	if err := w.takeAway(); err != nil {
		return err
	}
	began := time.Now()
	if err := pause(ctx, w.For/2); err != nil {
		return err
	}
	if err := w.Rogue(Rogue, behaviour); err != nil {
		return err
	}
	for time.Since(began) < w.For {
		_, w.Suspicions = w.lookAtServers(ctx)
		if err := pause(ctx, lookEvery); err != nil {
			return err
		}
	}
	w.Suspected, _ = w.lookAtGateways(ctx)

	w.log.Info("the servers return", "suspected", w.Suspected, "suspicions", w.Suspicions)
	returned := time.Now()
	if err := w.bringBack(); err != nil {
		return err
	}
	if err := w.awaitClear(ctx, returned); err != nil {
		return err
	}
	w.Broken = errors.Join(w.Broken, w.judgeProof(ctx))
	if w.Framed = len(w.framed); w.Framed > 0 {
		w.Broken = errors.Join(w.Broken, fmt.Errorf("honest servers were exposed: %v", slices.Sorted(maps.Keys(w.framed))))
	}
	return nil
}

func (w *watch) takeAway() error {
	if !w.Crash {
		return w.Partition(w.down...)
	}
	return w.KillAll(w.down)
}

func (w *watch) bringBack() error {
	if !w.Crash {
		return w.Heal()
	}
	return w.StartAll(w.down)
}

// awaitClear counts the union as clear only once it has stayed so for longer than
// a challenge takes to become a suspicion.
func (w *watch) awaitClear(ctx context.Context, returned time.Time) error {
	var clearSince time.Time
	for told := returned; ; {
		unclear, _ := w.lookAtServers(ctx)
		if unclear == "" { // until then, spare the servers the gateways' questions
			_, unclear = w.lookAtGateways(ctx)
		}
		switch now := time.Now(); {
		case unclear == "" && clearSince.IsZero():
			clearSince = now
		case unclear == "" && now.Sub(clearSince) > w.Charter.Limits().Patience+lookEvery:
			w.Clear = tenths(clearSince.Sub(returned))
			return nil
		case unclear == "":
		case now.Sub(returned) > w.Patience:
			w.Clear, w.Broken = tenths(now.Sub(returned)), fmt.Errorf("the union was not clear %v after the return: %s", w.Patience, unclear)
			w.lookAtGateways(ctx) // for anyone framed
			return nil
		default:
			if clearSince = (time.Time{}); now.Sub(told) > tellEvery {
				w.log.Info("not clear yet", "because", unclear)
				told = now
			}
		}
		if err := errors.Join(pause(ctx, lookEvery), w.Crashes()); err != nil {
			return err
		}
	}
}

// lookAtServers follows the proof, and returns a reason why the union is not
// clear, if there is one.
func (w *watch) lookAtServers(ctx context.Context) (unclear string, suspicions int) {
	spread := w.lookForProof(ctx)
	ctx, cancel := context.WithTimeout(ctx, lookPatience)
	defer cancel()
	for _, s := range w.Status(ctx).Servers {
		if s.Name == Rogue {
			continue
		}
		if s.State == "exposed" {
			w.framed[s.Name] = true
		}
		suspects := slices.DeleteFunc(s.Suspects, func(name string) bool { return name == Rogue })
		suspicions += len(suspects)
		spread = spread && (s.Proofs > 0 || slices.Contains(w.down, s.Name))
		switch {
		case !s.Reachable:
			unclear = s.Name + " does not answer"
		case s.Waiting > 0:
			unclear = fmt.Sprintf("%s lacks vouchers for %d shards", s.Name, s.Waiting)
		case len(suspects) > 0:
			unclear = fmt.Sprintf("%s suspects %d servers", s.Name, len(suspects))
		case s.Proofs != 1:
			unclear = fmt.Sprintf("%s holds proofs against %d servers, and should against one", s.Name, s.Proofs)
		}
	}
	if spread && w.spreadAt.IsZero() {
		w.spreadAt = time.Now()
	}
	return unclear, suspicions
}

func (w *watch) lookAtGateways(ctx context.Context) (mostSuspected int, unclear string) {
	gateways := w.Manifest().Gateways
	views, errs := make([]lab.View, len(gateways)), make([]error, len(gateways))
	var asking sync.WaitGroup // each waits a while for the servers that are away
	for i, g := range gateways {
		asking.Go(func() { views[i], errs[i] = g.View(ctx) })
	}
	asking.Wait()
	if err := cmp.Or(errs...); err != nil {
		unclear = err.Error()
	}
	for i, g := range gateways {
		suspected := 0
		for _, s := range views[i].Servers {
			switch {
			case s.State == "suspected":
				suspected, unclear = suspected+1, fmt.Sprintf("the gateway of %s suspects %s", g.Firm, s.Name)
			case s.State == "exposed" && s.Name != Rogue:
				w.framed[s.Name] = true
			}
		}
		mostSuspected = max(mostSuspected, suspected)
	}
	return mostSuspected, unclear
}

// lookForProof reports whether every gateway holds one against the rogue.
func (w *watch) lookForProof(ctx context.Context) (everywhere bool) {
	everywhere = true
	for _, g := range w.Manifest().Gateways {
		list, _ := g.Evidence(ctx) // no answer is no proof
		i := slices.IndexFunc(list, func(e client.Evidence) bool { return e.Server == Rogue && (e.Kind == "fork" || e.Kind == "deviation") })
		if everywhere = everywhere && i >= 0; i >= 0 && w.proof == nil {
			w.proof, _ = g.Call(ctx, http.MethodGet, "/v1/evidence/"+list[i].ID, nil) // or else the next time
			w.proofAt = time.Now()
		}
	}
	return everywhere
}

// judgeProof has the standalone verifier confirm what the union believes.
func (w *watch) judgeProof(ctx context.Context) error {
	forked, ok := w.Struck(Rogue, behaviour)
	switch {
	case !ok:
		return errors.New("the rogue found no chance to fork")
	case w.proof == nil:
		return errors.New("no gateway has a proof of the fork")
	}
	if w.Proof = tenths(w.proofAt.Sub(forked)); w.spreadAt.IsZero() {
		return errors.New("the proof of the fork did not reach everyone")
	}
	w.Spread = tenths(w.spreadAt.Sub(forked))
	verifier, err := w.Program(ctx, "ledgerwatch-verify")
	file := filepath.Join(w.Path, "fork.proof")
	if err = errors.Join(err, os.WriteFile(file, w.proof, 0o644)); err != nil {
		return err
	}
	if out, err := exec.CommandContext(ctx, verifier, "--charter", w.CharterFile(), file).CombinedOutput(); err != nil {
		return fmt.Errorf("the verifier does not accept the proof (%w): %s", err, out)
	}
	return nil
}

func tenths(d time.Duration) float64 { return math.Ceil(10*d.Seconds()) / 10 }

func pause(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
