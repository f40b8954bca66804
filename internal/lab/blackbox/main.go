// Command blackbox checks Ledgerwatch's promises from outside. It records what
// callers send to gateways and get back while servers fail or lie, and judges that
// record. It shares no code with the store: it knows only the documented commands,
// which it finds beside itself, and the gateways' APIs.
//
//	blackbox local   -out DIR [-only REGEXP]   every scenario, each on a union of its own
//	blackbox prepare -dir DIR -hosts A,B,…     a union and a timetable of faults, for several machines
//	blackbox host    -dir DIR -out DIR -host A one machine's share of both
//	blackbox watch   -dir DIR -out DIR         the load, the record and the verdicts
//
// It prints a line for each verdict, and exits with 0 only if all are "ok".
// docs/promises.md says how to run it, and what it saw.
package main

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"time"
)

var (
	out   = flag.String("out", "", "the directory for records and copies of disks; a power cut must not touch it")
	seed  = flag.Uint64("seed", 1, "local, prepare: for the workload and the victims")
	only  = flag.String("only", "", "local, prepare: only the scenarios or acts that match")
	dir   = flag.String("dir", "", "prepare, host, watch: the union's directory, of which each machine has a copy")
	hosts = flag.String("hosts", "", "prepare: eight machines, one for each firm")
	port  = flag.Int("port", 0, "prepare: the first of five ports on each machine; with 0, the hosts are loopback addresses of this one")
	// This leaves cuts of the network and the power to real ones. Off by default, as one machine has only the lab's. Turn it on for
	// separate machines. There is no gain to measure (journal/blackbox.md).
	outside = flag.Bool("outside", false, "prepare: someone else cuts the network and the power as the timetable says, and the lab does not pretend to")
	host    = flag.String("host", "", "host: which of the hosts this is")
	rate    = flag.Int("rate", 4000, "watch: calls a second")

	verdicts, failures atomic.Int64
)

func main() {
	if len(os.Args) < 2 || flag.CommandLine.Parse(os.Args[2:]) != nil {
		usage()
	}
	began, wanted := time.Now(), regexp.MustCompile(*only).MatchString
	if *out != "" {
		*out = must(filepath.Abs(*out))
		check(os.MkdirAll(*out, 0o755))
	}
	switch command := os.Args[1]; {
	case command == "local" && *out != "":
		local(wanted)
	case command == "prepare" && *dir != "" && strings.Count(*hosts, ",") == firms-1:
		prepare(strings.Split(*hosts, ","), wanted)
		return
	case command == "host" && *dir != "" && *out != "" && *host != "":
		playHost(readTimetable(), *host)
	case command == "watch" && *dir != "" && *out != "":
		watch(readTimetable())
	default:
		usage()
	}
	fmt.Printf("%d verdicts, %d failed, in %v\n", verdicts.Load(), failures.Load(), time.Since(began).Round(time.Second))
	if failures.Load() > 0 || verdicts.Load() == 0 {
		os.Exit(1)
	}
}

func usage() {
	fmt.Fprintln(os.Stderr, "usage: blackbox local|prepare|host|watch [flags]")
	flag.PrintDefaults()
	os.Exit(2)
}

// check ends the run if the checker itself cannot go on, which is no verdict on the store.
func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
func sleep(s float64)                 { time.Sleep(seconds(s)) }

// await reports whether a condition came to hold within a limit, and how long that took.
func await(limit time.Duration, holds func() bool) (time.Duration, bool) {
	began := time.Now()
	for !holds() {
		if time.Since(began) > limit {
			return limit, false
		}
		sleep(0.25)
	}
	return time.Since(began).Round(100 * time.Millisecond), true
}

func few[T any](list []T) []T { return list[:min(len(list), 4)] }
