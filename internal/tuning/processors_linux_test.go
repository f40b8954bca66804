package tuning

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAProcessUsesCoresThatItIsGivenLater(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	runtime.LockOSThread() // Go asks for the affinity of the calling thread
	defer runtime.UnlockOSThread()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	const many = 1 << 10
	var all, one unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		t.Fatal(err)
	}
	for cpu := 0; one.Count() == 0; cpu++ {
		if all.IsSet(cpu) {
			one.Set(cpu)
		}
	}
	allowed := useProcessors(many)
	for _, step := range []struct {
		cores        *unix.CPUSet
		wanted, gets int
	}{{&one, many, 1}, {&one, 1, 1}, {&all, many, allowed}, {&all, 1, 1}, {&all, 2, min(2, allowed)}} {
		if err := unix.SchedSetaffinity(0, step.cores); err != nil {
			t.Fatal(err)
		}
		if got := useProcessors(step.wanted); got != step.gets {
			t.Errorf("on %d cores, wanting %d processors, it has %d", step.cores.Count(), step.wanted, got)
		}
	}
	t.Setenv("GOMAXPROCS", "3")
	if got := useProcessors(many); got != 3 {
		t.Errorf("with GOMAXPROCS=3, it has %d processors", got)
	}
}
