package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
)

// On several machines each firm has one, with three servers and a gateway.
const firms, serversPerHost = 8, 3

// A timetable is all that the machines of a run agree on. Each plays its own part by its
// own clock, from when it was started, and none takes orders from another.
type timetable struct {
	Seed    uint64
	Hosts   []string
	Port    int // of each host's gateway, for HTTP; etcd's API has the next
	Outside bool
	Rogues  []string
	Acts    []act
}

// An act is a few faults, and the time to recover from them.
type act struct {
	Name      string
	From, To  float64 // seconds
	Steps     []step
	Liar, Lie string  `json:",omitempty"` // it must end exposed
	Silent    string  `json:",omitempty"` // it must be suspected meanwhile
	Reunited  float64 `json:",omitempty"` // when witnesses can first know of the lie
}

// A step is made by each of its hosts on its own servers, or else from outside:
//
//	cut, mute    these hosts cannot exchange packets with the others, or cannot send them
//	heal         ends that
//	power-off    their programs die, and what they have not synced is lost
//	power-on     `blackbox host` is started on them again
//	fill, free   the union's disk is filled up, and freed
//	clock, tock  the clock is put hours ahead, and right again
//
// The watcher's machine suffers none of these.
type step struct {
	At      float64
	Do      string
	Hosts   []int
	Outside bool   `json:",omitempty"`
	Server  string `json:",omitempty"` // only this one
	As      string `json:",omitempty"` // a rogue's behaviour
}

// serverOn names one of a host's servers, which the lab deals out in turn.
func serverOn(host, n int) string { return fmt.Sprint("s", n*firms+host+1) }

// plot writes the acts. Hosts that follow each other share shards, so h, h+1 and h+2
// are the three replicas of some. Only one firm's disks are lost in any act.
func (t *timetable) plot(wanted func(string) bool) {
	first := rand.New(rand.NewPCG(t.Seed, 0)).IntN(firms)
	all, clock := []int{0, 1, 2, 3, 4, 5, 6, 7}, 15.0
	on := func(at float64, do string, hosts ...int) step {
		s := step{At: at, Do: do, Outside: slices.Contains(strings.Fields("cut mute heal power-off power-on fill free clock tock"), do)}
		for _, h := range hosts {
			s.Hosts = append(s.Hosts, (first+h)%firms)
		}
		return s
	}
	turn := func(at float64, host, n int, behaviour string) step {
		s := on(at, "rogue", host)
		s.Server, s.As = serverOn(s.Hosts[0], n), behaviour
		return s
	}
	add := func(a act, seconds float64, steps ...step) {
		if !wanted(a.Name) && a.Name != "copies" {
			return
		}
		a.From, a.To = clock, clock+seconds
		for _, s := range steps {
			if s.At += clock; s.Server != "" && !slices.Contains(t.Rogues, s.Server) {
				t.Rogues = append(t.Rogues, s.Server)
			}
			if s.Do == "heal" || s.As != "" {
				a.Reunited = s.At
			}
			if s.As == "silent" {
				a.Silent = s.Server
			} else if s.As != "" && s.As == a.Lie {
				a.Liar = s.Server
			}
			a.Steps = append(a.Steps, s)
		}
		t.Acts, clock = append(t.Acts, a), a.To
	}
	lie := func(behaviour string) act { return act{Name: "lie: " + behaviour, Lie: behaviour} }

	add(act{Name: "copies"}, 20, on(1, "copy", 0, 5), on(3, "kill", 1), on(4, "pause", 4), on(10, "start", 1), on(11, "resume", 4))
	add(act{Name: "a cut, amid mischief"}, 25, turn(0, 3, 2, "frame"), turn(0, 1, 2, "challenge-flood"), on(2, "cut", 2), on(14, "heal"),
		turn(20, 3, 2, "honest"), turn(20, 1, 2, "honest"))
	add(act{Name: "a wipe"}, 20, on(0, "kill", 3), on(0, "wipe", 3), on(0, "start", 3))
	add(act{Name: "halves, then one way"}, 25, on(0, "cut", 0, 2, 4, 5), on(7, "mute", 6), on(14, "heal"))
	add(act{Name: "a rollback"}, 20, on(0, "kill", 5), on(0, "roll-back", 5), on(0, "start", 5))
	add(act{Name: "power cuts"}, 45, on(0, "power-off", 7), on(6, "power-on", 7), on(14, "power-off", all...), on(18, "power-on", all...),
		on(22, "power-off", all...), on(26, "power-on", all...))
	// Writes reach two replicas only. One loses them and the other is hidden, which leaves a quorum that lacks them.
	add(act{Name: "amnesia by a wipe"}, 35, on(0, "cut", 1), on(6, "kill", 2), on(6, "wipe", 2), on(7, "cut", 3), on(9, "start", 2), on(16, "heal"))
	add(act{Name: "amnesia by a rollback"}, 40, on(0, "copy", 6), on(2, "cut", 7), on(8, "kill", 6), on(8, "roll-back", 6), on(9, "power-off", 5),
		on(11, "heal"), on(12, "start", 6), on(19, "power-on", 5))
	add(act{Name: "a power cut in a refill"}, 30, on(0, "kill", 4), on(0, "wipe", 4), on(0, "start", 4), on(1.5, "power-off", all...), on(6, "power-on", all...))
	if t.Outside {
		add(act{Name: "a full disk, a wrong clock"}, 30, on(0, "clock", 3), on(1, "fill", 1), on(12, "free", 1), on(14, "tock", 3), on(15, "start", 1))
	}
	add(act{Name: "a silent rogue"}, 25, turn(0, 5, 2, "silent"), turn(14, 5, 2, "honest"))
	add(lie("wrong-value"), 15, turn(0, 0, 0, "wrong-value"))
	add(lie("no-quorum-round"), 30, on(0, "cut", 4), turn(3, 4, 0, "no-quorum-round"), on(12, "heal"))
	add(lie("fork"), 15, turn(0, 1, 1, "fork"))
	add(lie("unreplicated-ack"), 25, on(0, "pause", 6), turn(1, 5, 1, "unreplicated-ack"), on(6, "resume", 6))
	add(lie("false-grant"), 25, turn(0, 2, 2, "false-grant"), on(1, "power-off", 3), on(5, "power-on", 3))
	add(lie("twin"), 30, turn(0, 7, 2, "twin"))
	add(act{Name: "a rollback to before the proofs"}, 45, on(0, "kill", 0), on(0, "roll-back", 0), on(0, "start", 0), on(20, "power-off", all...), on(24, "power-on", all...))
}

// prepare writes a directory to be copied to every host and to the watcher.
func prepare(hosts []string, wanted func(string) bool) {
	t := timetable{Seed: *seed, Hosts: hosts, Port: *port + serversPerHost, Outside: *outside}
	if *port == 0 {
		t.Port = freePort()
	}
	t.plot(wanted)
	said, exit := run("ledgerwatch-lab", "prepare", "--dir", *dir, "--hosts", strings.Join(hosts, ","), "--port", fmt.Sprint(*port),
		"--servers", fmt.Sprint(firms*serversPerHost), "--shards", "64", "--retention", "2m")
	if exit != 0 {
		panic(said)
	}
	writeCertificate(*dir, hosts)
	check(os.WriteFile(*dir+"/timetable.json", must(json.MarshalIndent(t, "", " ")), 0o644))
	for _, a := range t.Acts {
		fmt.Printf("%3.0f s: %s\n", a.From, a.Name)
		for _, s := range a.Steps {
			if s.Outside && t.Outside {
				fmt.Printf("       from outside, at %v s: %s %v\n", s.At, s.Do, s.Hosts)
			}
		}
	}
}

func readTimetable() (t timetable) {
	check(json.Unmarshal(must(os.ReadFile(*dir+"/timetable.json")), &t))
	*seed = t.Seed
	return t
}
