package lab_test

import (
	"fmt"
	"os"
	"runtime"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// starved starts a union whose idle shards nearly fill one core, and gives most of them a record.
//
// LEDGERWATCH_STARVED=1 shows the bugs that need this. It is off by default, as the outcome depends on that core's speed.
// Set it, under `taskset -c 0`, while working on them (journal/bugs/bug-k19-starved-unions-keep-changing.md).
func starved(t *testing.T, servers, shards int) *labtest.Scene {
	if os.Getenv("LEDGERWATCH_STARVED") == "" || runtime.NumCPU() > 1 {
		t.Skip("this needs LEDGERWATCH_STARVED=1, and a single core")
	}
	s := labtest.Stage(t, lab.Config{Terms: lab.Terms{Firms: servers, Servers: servers, Shards: shards}})
	s.Must(s.AwaitHome(labtest.Context(t)))
	c := s.Client("c1")
	for i := range shards {
		_, err := c.Put(labtest.Context(t), fmt.Append(nil, i), nil)
		s.Must(err)
	}
	return s
}

func expectHomeSoon(s *labtest.Scene) {
	s.By(time.Now().Add(30*time.Second), "every shard is home again", func() error { return lab.AtHome(s.Status(s.Context())) })
}

func TestAStarvedServerGetsItsSeatsBack(t *testing.T) {
	knownbug.Open(t, "H2110", "every shard is home again")
	s := starved(t, 4, 1500)
	s.Must(s.Stop("s1"))
	time.Sleep(3 * time.Second)
	s.Must(s.Start("s1"))
	expectHomeSoon(s)
}

func TestAStarvedUnionSettlesAfterAPause(t *testing.T) {
	knownbug.Open(t, "K19", "every shard is home again")
	s := starved(t, 8, 2000)
	s.Must(s.Pause("s1"), s.Pause("s2"), s.Pause("s3"))
	time.Sleep(12 * time.Second)
	s.Must(s.Resume("s1"), s.Resume("s2"), s.Resume("s3"))
	expectHomeSoon(s)
}
