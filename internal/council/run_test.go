//go:build unix

package council_test

import (
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/council"
	"quayside.example/ledgerwatch/internal/council/councillor"
	"quayside.example/ledgerwatch/internal/frame"
)

func long(t *testing.T) {
	if os.Getenv("LEDGERWATCH_LONG") != "1" {
		t.Skip("set LEDGERWATCH_LONG=1")
	}
}

func TestAKeyRunsOnlyInTheFolderThatMadeIt(t *testing.T) {
	dir, other := t.TempDir(), t.TempDir()
	key, err := council.Init(dir)
	if again, _ := council.Init(dir); err != nil || again.Bytes() != key.Bytes() {
		t.Fatal("a second Init gave another key:", err)
	}
	os.WriteFile(filepath.Join(other, "notes"), nil, 0o600)
	if _, err := council.Init(other); err == nil {
		t.Error("Init took a folder that is in use")
	}
	c, _ := chartertest.New(4, 4, 0, 1)
	refused := func(dir, reason string) {
		t.Helper()
		if err := council.Run(t.Context(), council.Config{Charter: c, Dir: dir, Listen: "127.0.0.1:0"}); !strings.Contains(fmt.Sprint(err), reason) {
			t.Errorf("got %v, want %q", err, reason)
		}
	}
	refused(other, "has no councillor's key")
	refused(dir, "no councillor of union")
	os.Rename(filepath.Join(dir, "councillor.key"), filepath.Join(other, "councillor.key"))
	refused(other, "must never be used again")
}

// A2066.
func TestACouncillorThatHasLostItsLogDoesNotStart(t *testing.T) {
	u := newUnion(t, 4, 1)
	u.startAll()
	u.advance(1, 1)
	u.killAll()
	for seat, lost := range []string{"log", "log/0"} {
		dir := u.seats[seat].dir
		os.RemoveAll(filepath.Join(dir, lost))
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if err := council.Run(ctx, council.Config{Charter: u.checker.Charter(), Dir: dir}); !strings.Contains(fmt.Sprint(err), "must never be used again") {
			t.Errorf("without %s, a councillor ends with %v", lost, err)
		}
	}
}

func TestTheCouncilDecidesThroughKillsAndAReplacement(t *testing.T) {
	const shards = 40
	u := newUnion(t, 4, shards)
	u.startAll()
	u.advance(shards, 1)

	u.seats[0].kill()
	u.advance(shards, 2)
	u.start(u.seats[0])
	u.seats[1].kill() // so the one that is behind is needed
	u.advance(shards, 3)

	u.propose(shards, 4, 1)()
	u.killAll()
	u.seats = slices.Delete(u.seats, 1, 2) // and that one has lost its folder
	u.startAll()
	u.advance(shards, 4)

	signed := chartertest.Propose(u.checker.Charter(), charter.Change{Kind: charter.RotateKey, Name: "council-f2", Key: u.newSeat()})
	u.repeat("the amendment", func() { u.tellCouncil(1, &frame.Amend{Signed: signed}) }, func() bool { return u.checker.Charter().Version() == 1 })
	u.start(u.seats[3])
	u.awaitVoting()
	u.seats[0].kill() // so the new one is needed
	u.advance(shards, 5)

	for _, s := range u.seats[1:] {
		s.input.Close()
		if <-s.ended; !s.cmd.ProcessState.Success() {
			t.Error("a planned stop ended with", s.cmd.ProcessState)
		}
	}
}

// The library exits at its nth crash point if told to. Two such crashes in a row could stop the trial's council for good.
func TestLongEveryCouncillorCrashesAtTheLibrarysCrashPoints(t *testing.T) {
	long(t)
	u := newUnion(t, 4, 4)
	for point := range 12 {
		number := uint64(point + 1)
		for _, at := range []int{point, point + 2} {
			u.startAll(fmt.Sprint("FAIL_TEST_INDEX=", at))
			u.repeat("a crash", u.propose(4, number, byte(at)), func() bool {
				return u.present[0] >= number || slices.ContainsFunc(u.seats, func(s *seat) bool { return s.cmd.Process.Signal(syscall.Signal(0)) != nil })
			})
			u.killAll()
		}
		u.startAll()
		u.advance(4, number)
		u.killAll()
	}
}

func TestLongKillsAndPausesAmidRivalProposals(t *testing.T) {
	long(t)
	const shards = 100
	seed := rand.Uint64()
	t.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	u := newUnion(t, 4, shards)
	u.startAll()
	for number := uint64(1); number <= 2*councillor.TermLength; number++ {
		u.propose(shards, number, 1)()
		time.Sleep(time.Duration(random.IntN(40)) * time.Millisecond)
		switch s := u.seats[random.IntN(4)]; random.IntN(8) {
		case 0:
			u.killAll()
			u.startAll()
		case 1, 2:
			s.kill()
			u.start(s)
		case 3:
			s.cmd.Process.Signal(syscall.SIGSTOP)
			u.advance(shards, number)
			s.cmd.Process.Signal(syscall.SIGCONT)
		}
		u.advance(shards, number)
	}
	u.awaitVoting()
	for _, s := range u.seats {
		u.repeat("the first term to be pruned", func() {}, func() bool { return size(filepath.Join(s.dir, "log", "0")) == 0 })
	}
}

func size(dir string) (bytes int64) {
	filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}

// TestMeasure gives the figures of the journal.
func TestMeasure(t *testing.T) {
	if os.Getenv("LEDGERWATCH_MEASURE") != "1" {
		t.Skip("set LEDGERWATCH_MEASURE=1")
	}
	for _, burst := range []int{1, 750, 2000} {
		for _, fault := range []struct {
			name   string
			count  int
			signal os.Signal
		}{{"none", 0, nil}, {"one killed", 1, os.Kill}, {"two killed", 2, os.Kill}, {"two silent", 2, syscall.SIGSTOP}} {
			t.Run(fmt.Sprint(burst, "/", fault.name), func(t *testing.T) {
				u := newUnion(t, 8, 2000)
				u.startAll()
				u.advance(2000, 1)
				u.awaitVoting()
				for _, s := range u.seats[:fault.count] {
					s.cmd.Process.Signal(fault.signal)
				}
				var took []time.Duration
				for number := range uint64(12) {
					time.Sleep(500 * time.Millisecond)
					took = append(took, u.advance(burst, number+2).Round(time.Millisecond))
				}
				first := took[0]
				slices.Sort(took)
				t.Logf("first %v, median %v, worst %v", first, took[len(took)/2], took[len(took)-1])
			})
		}
	}
	t.Run("idle", func(t *testing.T) {
		u := newUnion(t, 8, 2000)
		u.startAll()
		u.advance(1, 1)
		used := func() (sum time.Duration) {
			for _, s := range u.seats {
				threads, _ := filepath.Glob(fmt.Sprint("/proc/", s.cmd.Process.Pid, "/task/*/schedstat"))
				for _, thread := range threads {
					var ran time.Duration
					line, _ := os.ReadFile(thread)
					fmt.Sscan(string(line), &ran)
					sum += ran
				}
			}
			return sum
		}
		time.Sleep(time.Second)
		before := used()
		time.Sleep(10 * time.Second)
		t.Logf("each councillor uses %v in a second", (used()-before)/80)
	})
	t.Run("disk", func(t *testing.T) {
		u := newUnion(t, 8, 2000)
		u.startAll()
		var most int64
		var worst time.Duration
		for number := uint64(1); number <= 600; number++ {
			worst = max(worst, u.advance(750, number))
			if most = max(most, size(u.seats[0].dir)); number%100 == 0 {
				t.Logf("up to burst %d: at most %d MB and %v", number, most>>20, worst)
				most, worst = 0, 0
			}
		}
	})
}
