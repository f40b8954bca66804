package scenariotest

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/docket"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
)

const second, moment = time.Second, 20 * time.Millisecond

// The cast: a leads the shard at home, b and c follow, and x and y are the next in line. Alice and Bob are clients.
var (
	union, _      = chartertest.New(7, 7, 2, 1)
	servers       = union.Candidates(0)
	a, b, c, x, y = servers[0], servers[1], servers[2], servers[3], servers[4]
	alice, bob    = union.Named("c1").ID, union.Named("c2").ID
)

type ids = []charter.ID

type scene struct {
	*testing.T
	*sim.Stage
	seed    uint64
	setting sim.Setting
	forged  uint64 // counts the seals that the script has made
	// isBeyondPromise says that the script does more harm than the design bears, so the oracle's verdict does not count.
	isBeyondPromise bool
}

// play runs a script with several seeds, each on a union that serves at home and has the key "k" with the value "old".
// Under earlier rules it has no key.
func play(t *testing.T, setting sim.Setting, script func(*scene), moreSeeds ...uint64) {
	t.Parallel()
	seeds := []uint64{0, 1}
	for os.Getenv("LEDGERWATCH_LONG") != "" && len(seeds) < 20 {
		seeds = append(seeds, uint64(len(seeds)))
	}
	seeds = append(seeds, moreSeeds...)
	for _, seed := range seeds[:labtest.Seeds(len(seeds))] {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			s := newScene(t, seed, setting)
			defer func() { // also if the script gives up, since the breach may say why
				if breach := s.End(); breach != nil && !s.isBeyondPromise {
					t.Error("the oracle finds a breach of", breach)
				}
			}()
			script(s)
		})
	}
}

func storyOf(t *testing.T) (opts sim.Options) {
	if os.Getenv("LEDGERWATCH_STORY") != "" {
		opts = sim.Options{Log: t.Output(), Frames: true}
	}
	return opts
}

func newScene(t *testing.T, seed uint64, setting sim.Setting) *scene {
	s := &scene{T: t, Stage: sim.NewStage(seed, setting, storyOf(t)), seed: seed, setting: setting}
	s.Wait(second)
	s.awaitHome()
	if !s.Charter().AwaitsUpgrade() {
		s.put(alice, "k", "old")
		s.expect(bob, "k", "old")
	}
	s.Wait(2*second + time.Duration(seed)*7*moment) // so that the script meets the servers' timers in another phase
	return s
}

func (s *scene) await(what string, limit time.Duration, holds func() bool) {
	s.Helper()
	if !s.Await(limit, holds) {
		s.Fatalf("after %v it is still not so that %s; the epoch is %+v", limit, what, s.Epoch())
	}
}

func (s *scene) isSeated(id charter.ID) bool { return new(s.Epoch().Seats).Has(id) }

func (s *scene) awaitHome() {
	s.Helper()
	s.await("the shard is at home", 60*second, func() bool {
		e := s.Epoch()
		return e.Number > 0 && e.Seats.Servers() == union.Home(0)
	})
}

func put(key, value string) session.Op {
	return session.Op{Kind: reference.Put, Key: []byte(key), Value: []byte(value)}
}

func swap(key string, revision uint64, value string) session.Op {
	op := put(key, value)
	op.If, op.Expect = true, revision
	return op
}

func get(key string) session.Op { return session.Op{Kind: reference.Get, Key: []byte(key)} }

// try makes a call, and waits for its end.
func (s *scene) try(client charter.ID, op session.Op, timeout time.Duration) (result *session.Result, err error) {
	s.Helper()
	s.Call(client, op, timeout, func(r *session.Result, failure error) { result, err = r, failure })
	s.await("the call has ended", timeout+second, func() bool { return result != nil || err != nil })
	return result, err
}

func (s *scene) must(client charter.ID, op session.Op) *session.Result {
	s.Helper()
	r, err := s.try(client, op, 20*second)
	if err != nil {
		s.Fatalf("a call on %q in epoch %+v: %v", op.Key, s.Epoch(), err)
	}
	return r
}

func (s *scene) put(client charter.ID, key, value string) (revision uint64) {
	s.Helper()
	return s.must(client, put(key, value)).Index
}

func (s *scene) expect(client charter.ID, key, value string) (revision uint64) {
	s.Helper()
	r := s.must(client, get(key))
	if string(r.Value) != value {
		s.Fatalf("%q is %q, and should be %q", key, r.Value, value)
	}
	return r.Revision
}

func (s *scene) expectNoAnswer(client charter.ID, key string) {
	s.Helper()
	if r, err := s.try(client, get(key), 8*second); err == nil {
		s.Fatalf("%q is said to be %q, and should get no answer", key, r.Value)
	}
}

// forget restarts a client, which then knows nothing of the shard.
func (s *scene) forget(client charter.ID) {
	s.Kill(client)
	s.Start(client)
}

func (s *scene) wipe(some ...charter.ID) {
	s.Kill(some...)
	for _, id := range some {
		s.StartOn(id, disk.NewMemory())
	}
}

// backUp returns a copy of a server's disk that is marked as old.
func (s *scene) backUp(id charter.ID) *disk.Memory {
	d := s.Image(id)
	if err := server.WithOfflineDisk(d, func(o *server.Offline) error { o.MarkOld(); return nil }); err != nil {
		s.Fatal(err)
	}
	return d
}

// feignIgnorance makes rogues of some servers: they take no notice of the seals which show that their disks are old.
func (s *scene) feignIgnorance(rogues ...charter.ID) { s.Tamper(hideSeals(rogues...)) }

func hideSeals(from ...charter.ID) sim.Tamper {
	return func(_, to charter.ID, f frame.Frame) frame.Frame {
		if seals, ok := f.(*frame.Seals); ok && slices.Contains(from, to) {
			return &frame.Seals{Incarnation: seals.Incarnation}
		}
		return f
	}
}

// publish reports whether the council has certified an amendment that the firms have signed.
func (s *scene) publish(signed []byte) bool {
	before := s.Charter()
	s.Session(s.Charter().Named("c1").ID).Publish(signed)
	return s.Await(2*second, func() bool { return s.Charter() != before })
}

func (s *scene) amend(changes ...charter.Change) {
	s.Helper()
	if signed := chartertest.Propose(s.Charter(), changes...); !s.publish(signed) {
		s.Fatalf("the council has not taken %v: %v", changes, s.Session(s.Charter().Named("c1").ID).Refusals(signed))
	}
}

func evict(id charter.ID) charter.Change {
	return charter.Change{Kind: charter.EvictServer, Name: union.Called(id)}
}

func (s *scene) status() session.Status {
	since := s.Session(s.Charter().Named("c1").ID).Poll()
	s.Wait(second)
	return s.Session(s.Charter().Named("c1").ID).Status(since)
}

func (s *scene) advice(gone ...charter.ID) []charter.Change {
	s.Helper()
	return s.adviceWithin(7*second, gone...)
}

// adviceWithin watches `status` for 15 s, and returns the first changes that it tells the firms to sign, if any. They must come within the limit.
func (s *scene) adviceWithin(limit time.Duration, gone ...charter.ID) []charter.Change {
	s.Helper()
	s.Wait(3 * second)
	var words []string
	for at := 4 * second; len(words) == 0 && at <= 15*second; at += second {
		status := s.status()
		if words = strings.Fields(status.NeededAmendment(s.Charter(), gone...)); len(words) > 0 && at > limit {
			s.Errorf("status advises %v only after %v", words, at)
		}
	}
	if s.Log("status advises:", words); len(words) == 0 {
		return nil
	}
	return s.changesOf(strings.Join(words, " "))
}

// changesOf returns those that some arguments of `charter amend` ask for.
func (s *scene) changesOf(advice string) (changes []charter.Change) {
	recoveries, evicted, _ := strings.Cut(advice, "--evict")
	for _, arg := range strings.Fields(recoveries)[1:] {
		parts := strings.Split(arg, "/")
		change := s.recovery(parts[2])
		if _, err := fmt.Sscanf(arg, "%d/%d", &change.Shard, &change.Epoch); err != nil {
			s.Fatal(err)
		}
		if len(parts) > 3 {
			change.Name, change.Seats, change.Base = "", strings.Split(parts[2], ","), parts[3]
		}
		if _, without, ok := strings.Cut(arg, "/without:"); ok {
			if change.Without = strings.Split(without, ","); without == "" {
				s.Fatalf("no command takes the advice %q", arg)
			}
		}
		changes = append(changes, change)
	}
	for _, name := range strings.Fields(strings.ReplaceAll(evicted, ",", " ")) {
		m := s.Charter().ServerCalled(name)
		changes = append(changes, charter.Change{Kind: charter.EvictServer, Name: m.Name, Key: m.Key.String()})
	}
	return changes
}

func (s *scene) recovery(survivor string) charter.Change {
	return charter.Change{Kind: charter.Recover, Epoch: s.Epoch().Number, Term: s.Wall().Format(time.RFC3339), Name: survivor}
}

// recoverAsAdvised has the firms sign what `status` says, and waits until Alice knows of the new era.
func (s *scene) recoverAsAdvised(gone ...charter.ID) {
	s.Helper()
	changes := s.advice(gone...)
	if changes == nil {
		s.Fatalf("status advises nothing: %+v", s.status().Shards)
	}
	s.amend(changes...)
	if r := s.Charter().NewestRecovery(0); r.Survivor == 0 && closing.SilencesMembers(s.Charter(), r, new(s.Epoch().Seats).Servers()) {
		s.amend(s.advice(gone...)...)
	}
	s.awaitEra()
}

func (s *scene) awaitEra() {
	s.Helper()
	s.await("a new era has begun", 30*second, func() bool { return s.Epoch().Era == s.Charter().Version() })
	s.must(alice, get("k"))
}

// expectTrusted demands that no client, and none of some servers, holds anything against any of those.
func (s *scene) expectTrusted(honest ...charter.ID) {
	s.Helper()
	dockets := map[charter.ID]*docket.Docket{alice: s.Session(alice).Docket(), bob: s.Session(bob).Docket()}
	for _, id := range honest {
		dockets[id] = s.Node(id).Docket()
	}
	for holder, d := range dockets {
		for _, id := range honest {
			if state := d.State(id); state != docket.Trusted {
				s.Fatalf("to member %d, the honest server %d is %s", holder, id, state)
			}
		}
	}
}
