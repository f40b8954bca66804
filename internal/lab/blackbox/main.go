// Command blackbox holds Ledgerwatch to docs/promises.md, from outside. It starts unions of real processes, records
// every call to their gateways while nodes fail or lie, and judges that record. It shares no code with the store:
// it knows only the gateways' APIs and the three programs, which it finds beside itself.
//
//	go build -o bin/ ./cmd/... ./internal/lab/blackbox
//	bin/blackbox [-ci | -only REGEXP] [-seed N] [-out DIR] [-union DIR]
//
// It exits with 1 if a promise is broken, and otherwise with 2 if a scenario could not be played,
// did not reach the state that it is meant to test, or has a record that could not be judged in time.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"hash/fnv"
	"maps"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"
)

const trialTimeout = 10 * time.Minute

var (
	ci       = flag.Bool("ci", false, "play seven scenarios, and as many others as are played at once, which the seed draws")
	only     = flag.String("only", "", "play only the scenarios whose whole names match this regular expression")
	seed     = flag.Uint64("seed", 1, "decides the calls and the faults, though not their timing")
	parallel = flag.Int("parallel", max(1, runtime.NumCPU()*5/8), "how many scenarios are played at once")
	out      = flag.String("out", "", "where records and logs of failed scenarios stay (default a new temporary directory)")
	verbose  = flag.Bool("v", false, "print each scenario's verdicts on the promises that held, too")
	keep     = flag.Bool("keep", false, "keep the records and logs of scenarios that pass, too")
	planted  = flag.Bool("plant", false, "add a stale read, and a lost, a repeated and an invented write, to each record, which must then fail")
	union    = flag.String("union", "", "judge a new union that runs on other machines, whose charter and keys are in this directory")
	list     = flag.Bool("list", false, "print the scenarios' names")
)

func main() {
	flag.Parse()
	status, err := check()
	if err != nil {
		fmt.Fprintln(os.Stderr, "blackbox:", err)
	}
	os.Exit(status)
}

func check() (status int, err error) {
	wanted, err := regexp.Compile("^(" + cmp.Or(*only, ".*") + ")$")
	if err != nil {
		return 2, err
	}
	self, err := os.Executable()
	if err != nil {
		return 2, err
	}
	bin := filepath.Dir(self)
	lies, err := listBehaviours(bin)
	if err != nil {
		return 2, fmt.Errorf("build ./cmd/... into %s: %w", bin, err)
	}
	all := scenarios(lies)
	if *union != "" {
		all = scenariosElsewhere(*union)
	}
	if *ci {
		all = shareForCI(all, *seed, *parallel)
	}
	chosen := slices.DeleteFunc(all, func(s scenario) bool { return !wanted.MatchString(s.name) })
	if *list {
		for _, s := range chosen {
			fmt.Println(s.name)
		}
		return 0, nil
	}
	if len(chosen) == 0 {
		return 2, errors.New("give an -only that matches something in -list")
	}
	if *union != "" && len(chosen) > 1 {
		return 2, errors.New("with -union, give an -only that matches one scenario")
	}
	if *out != "" {
		if err := os.MkdirAll(*out, 0o755); err != nil {
			return 2, err
		}
	}
	dir, err := os.MkdirTemp(*out, fmt.Sprint("blackbox-seed", *seed, "-"))
	if err == nil {
		dir, err = filepath.Abs(dir)
	}
	if err != nil {
		return 2, err
	}
	defer os.Remove(dir) // if nothing was kept
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer cancel()

	r := report{held: map[promise]int{}, broken: map[promise][]string{}}
	began := time.Now()
	room := newMachine(max(1, *parallel))
	var wg sync.WaitGroup
	for _, s := range chosen {
		cpus, leave := room.admit(s)
		if ctx.Err() != nil {
			r.add(&trial{scenario: s, recorder: recorder{began: time.Now()}}, ctx.Err())
			leave()
			continue
		}
		wg.Go(func() {
			defer leave()
			ctx, cancel := context.WithTimeout(ctx, trialTimeout)
			defer cancel()
			t := newTrial(ctx, s, bin, filepath.Join(dir, s.name))
			t.cpus = cpus
			if err := t.play(); r.add(t, err) && !*keep {
				os.RemoveAll(t.dir)
			} else if err := t.save(); err != nil {
				fmt.Fprintln(os.Stderr, "blackbox:", err)
			}
		})
	}
	wg.Wait()
	fmt.Printf("\nSeed %d: %d scenarios, %d calls, in %v.\n", *seed, len(chosen), r.calls, time.Since(began).Round(time.Second))
	for _, p := range slices.Sorted(maps.Keys(titles)) {
		switch {
		case r.broken[p] != nil:
			fmt.Printf("BROKEN %2d %s: %v, and held in %d\n", p, titles[p], r.broken[p], r.held[p])
			status = 1
		case r.held[p] > 0:
			fmt.Printf("held   %2d %s: in %d\n", p, titles[p], r.held[p])
		default:
			fmt.Printf("unseen %2d %s\n", p, titles[p])
		}
	}
	if len(r.unplayed) > 0 {
		fmt.Printf("NOT PLAYED to the end: %v\n", r.unplayed)
		status = cmp.Or(status, 2)
	}
	if status != 0 || *keep {
		fmt.Println("Records, events and logs are in", dir)
	}
	return status, nil
}

func newTrial(ctx context.Context, s scenario, bin, dir string) *trial {
	s.firms, s.shards = cmp.Or(s.firms, 5), cmp.Or(s.shards, 5)
	s.servers, s.mix.rate = cmp.Or(s.servers, s.firms), cmp.Or(s.mix.rate, 150)
	name := fnv.New64()
	name.Write([]byte(s.name))
	t := &trial{
		scenario: s, recorder: recorder{began: time.Now(), known: map[string]seen{}, sent: map[sizedKey]string{}},
		ctx: ctx, bin: bin, dir: dir, rng: rand.New(rand.NewPCG(*seed, name.Sum64())), planted: *planted,
		ailing: map[string]string{}, lostDisk: map[string]bool{}, mayStop: map[string]bool{}, evicted: map[string]bool{},
		verdicts: map[promise]verdict{}, setbacks: map[int]setback{}, forfeit: map[int]time.Duration{},
	}
	t.shardOf = func(key string) int { return shardOf(key, t.shards) }
	return t
}

type report struct {
	mu       sync.Mutex
	calls    int
	held     map[promise]int
	broken   map[promise][]string
	unplayed []string
}

// add prints a trial's verdicts, and reports whether all is well.
func (r *report) add(t *trial, err error) (well bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.calls += len(t.calls)
	fmt.Printf("== %s, seed %d: %d calls in %.0f s\n", t.name, *seed, len(t.calls), t.now().Seconds())
	if well = err == nil; !well {
		fmt.Printf("ABORTED   %s: %v\n", t.name, err)
		r.unplayed = append(r.unplayed, t.name)
	}
	for _, p := range slices.Sorted(maps.Keys(t.verdicts)) {
		if v := t.verdicts[p]; v.broken {
			fmt.Printf("BROKEN %2d %s: %s: %s\n", p, t.name, titles[p], v.text)
			r.broken[p], well = append(r.broken[p], t.name), false
		} else if r.held[p]++; *verbose {
			fmt.Printf("held   %2d %s: %s  %s\n", p, t.name, titles[p], v.text)
		}
	}
	return well
}
