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

// A watch orders the fork, and looks at the union until it is clear.
type watch struct {
	*lab.Directory
	Config
	stage    stage
	report   *Report
	log      *slog.Logger
	observer *client.Client
	gateways []lab.Gateway
	down     []string
	framed   map[string]bool

	proof    []byte
	proofAt  time.Time
	spreadAt time.Time
}

func (w *watch) run(ctx context.Context) (err error) {
	r := w.report
	if w.down, err = w.stage.begin(ctx); err != nil {
		return err
	}
	w.log.Info("the outage has begun", "servers", len(w.down))
	r.Down = len(w.down)
	began := time.Now()
	if err := lab.Sleep(ctx, w.For/2); err != nil {
		return err
	}
	if err := w.Inflict(ctx, lab.Fault{Action: "rogue", Server: Rogue, Behaviour: behaviour}); err != nil {
		return err
	}
	w.log.Info("the fork is ordered")
	missed := time.Now()
	status := w.poll(ctx)
	if w.stage.over(0, status) {
		return errors.New("the servers returned before the fork: keep them away longer, or lower --for")
	}
	for asked := missed; !w.stage.over(time.Since(began), status); status = w.poll(ctx) {
		w.lookAtServers(ctx, status)
		r.Stopped = len(status.Stopped())
		if r.Suspected == 0 || time.Since(began) > w.For-3*lookEvery {
			suspected, _ := w.lookAtGateways(ctx)
			r.Suspected = max(r.Suspected, suspected)
		}
		if err := lab.Sleep(ctx, lookEvery); err != nil {
			return err
		}
		missed, asked = asked, time.Now()
	}

	w.log.Info("the servers return", "suspected", r.Suspected, "stopped", r.Stopped)
	returned, err := w.stage.end(missed)
	if err != nil {
		return err
	}
	if err := w.awaitClear(ctx, returned); err != nil {
		return err
	}
	r.Broken = errors.Join(r.Broken, w.judgeProof(ctx))
	if r.Framed = len(w.framed); r.Framed > 0 {
		r.Broken = errors.Join(r.Broken, fmt.Errorf("honest servers were exposed: %v", slices.Sorted(maps.Keys(w.framed))))
	}
	return nil
}

func (w *watch) poll(ctx context.Context) client.Status {
	ctx, cancel := context.WithTimeout(ctx, lookPatience)
	defer cancel()
	return w.observer.Poll(ctx)
}

// awaitClear counts the union as clear only once it has stayed so for longer than
// a challenge takes to become a suspicion.
func (w *watch) awaitClear(ctx context.Context, returned time.Time) error {
	var clearSince time.Time
	for told := returned; ; {
		unclear := w.lookAtServers(ctx, w.poll(ctx))
		if unclear == "" { // until then, spare the servers the gateways' questions
			_, unclear = w.lookAtGateways(ctx)
		}
		switch now := time.Now(); {
		case unclear == "" && clearSince.IsZero():
			clearSince = now
		case unclear == "" && now.Sub(clearSince) > w.Charter.Limits().Patience+lookEvery:
			w.report.Clear, w.report.ClearAt = tenths(clearSince.Sub(returned)), clearSince.Unix()
			return nil
		case unclear == "":
		case now.Sub(returned) > w.Patience:
			w.report.Clear, w.report.Broken = tenths(now.Sub(returned)), fmt.Errorf("the union was not clear %v after the return: %s", w.Patience, unclear)
			w.lookAtGateways(ctx) // for anyone framed
			return nil
		default:
			if clearSince = (time.Time{}); now.Sub(told) > tellEvery {
				w.log.Info("not clear yet", "because", unclear)
				told = now
			}
		}
		if err := errors.Join(lab.Sleep(ctx, lookEvery), w.stage.crashes()); err != nil {
			return err
		}
	}
}

// lookAtServers follows the proof, and returns a reason why the union is not
// clear, if there is one.
func (w *watch) lookAtServers(ctx context.Context, status client.Status) (unclear string) {
	if w.lookForProof(ctx) && w.spreadAt.IsZero() {
		w.spreadAt = time.Now()
	}
	for _, s := range status.Servers {
		if s.State == client.Exposed && s.Name != Rogue {
			w.framed[s.Name] = true
		}
	}
	if err := lab.Serving(w.Charter, status); err != nil {
		return err.Error()
	}
	return ""
}

func (w *watch) lookAtGateways(ctx context.Context) (mostSuspected int, unclear string) {
	views, errs := make([]lab.View, len(w.gateways)), make([]error, len(w.gateways))
	var asking sync.WaitGroup // each waits a while for the servers that are away
	for i, g := range w.gateways {
		asking.Go(func() { views[i], errs[i] = g.View(ctx) })
	}
	asking.Wait()
	if err := cmp.Or(errs...); err != nil {
		unclear = err.Error()
	}
	for i, g := range w.gateways {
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
	for _, g := range w.gateways {
		list, _ := g.Evidence(ctx) // no answer is no proof
		i := slices.IndexFunc(list, func(e lab.Evidence) bool { return e.Server == Rogue && (e.Kind == "fork" || e.Kind == "deviation") })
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
	if w.report.Proof = tenths(w.proofAt.Sub(forked)); w.spreadAt.IsZero() {
		return errors.New("the proof of the fork did not reach everyone")
	}
	w.report.Spread = tenths(w.spreadAt.Sub(forked))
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
