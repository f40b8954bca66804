package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// A part is one host's share of a timetable.
type part struct {
	*union
	timetable
	index int
}

// playHost runs a host's servers and gateway, and makes its faults, until it is
// interrupted. Started again after a power cut, it goes on where it was.
func playHost(t timetable, name string) {
	interrupted, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer cancel()
	p := part{newUnion(name, must(filepath.Abs(*dir))), t, slices.Index(t.Hosts, name)}
	progress := struct {
		Began time.Time
		Steps int
	}{Began: p.began}
	if saved, err := os.ReadFile(filepath.Join(*out, name+".files", "progress")); err == nil {
		check(json.Unmarshal(saved, &progress))
	}
	p.write("progress", must(json.Marshal(progress)))
	p.began = time.Now().Add(-time.Since(progress.Began)) // from here on, setting the clock changes nothing

	flags := []string{"--host", name}
	if len(t.Rogues) > 0 {
		flags = append(flags, "--rogues", strings.Join(t.Rogues, ","))
	}
	p.shelterLogs()
	p.startGateway()
	up := p.startLab(flags...)
	defer p.stopLab()
	var steps []step
	for _, a := range t.Acts {
		steps = append(steps, a.Steps...)
	}
	for up && progress.Steps < len(steps) {
		s := steps[progress.Steps]
		select {
		case <-interrupted.Done():
			p.verdict(false, "the timetable was played", "interrupted before %+v", s)
			return
		case <-time.After(seconds(s.At) - p.now()):
		}
		p.play(s)
		progress.Steps++
		p.write("progress", must(json.Marshal(progress)))
	}
	<-interrupted.Done()
	for _, a := range t.Acts {
		if a.Liar != "" {
			p.gone[a.Liar] = true
		}
		p.noteLostDisks(a)
	}
	p.judgeExpiries()
}

// shelterLogs has the members write their logs beside the record. Nobody syncs those, so a power
// cut would take them from the union's disk, with all that they say of panics and of receipts given up.
func (p part) shelterLogs() {
	if !p.Outside {
		return
	}
	logs := filepath.Join(*out, p.name+".logs")
	check(os.MkdirAll(logs, 0o755))
	if err := os.Symlink(logs, p.dir+"/logs"); !errors.Is(err, os.ErrExist) {
		check(err)
	}
}

func (p part) gateway() string { return fmt.Sprint("c", p.index+1) }

// startGateway opens this firm's doors to the watcher. The lab's own are on loopback.
func (p part) startGateway() {
	listen := ""
	if net.ParseIP(p.name) != nil { // a machine's own name may resolve to an address that no other can reach
		listen = p.name
	}
	routes := filepath.Join(p.dir, "routes", p.gateway()+".json")
	check(os.MkdirAll(filepath.Dir(routes), 0o755))
	check(os.WriteFile(routes, []byte("{}"), 0o644))
	args := []string{"gateway", "--http", fmt.Sprint(listen, ":", p.Port), "--etcd", fmt.Sprint(listen, ":", p.Port+1),
		"--tls-cert", p.dir + "/tls.pem", "--tls-key", p.dir + "/tls.key", "--tls-client-ca", p.dir + "/tls.pem"}
	if !p.Outside {
		args = append(args, "--routes", routes)
	}
	p.spawn(p.gateway(), args...)
}

func (p part) play(s step) {
	var named []string
	for _, h := range s.Hosts {
		named = append(named, fmt.Sprint("f", h+1))
	}
	switch {
	case s.Outside && p.Outside:
	case s.Do == "cut":
		p.fault("partition", strings.Join(named, ","))
	case s.Do == "mute":
		p.fault("partition", "--one-way", strings.Join(named, ","))
	case s.Do == "heal":
		p.fault("heal")
	case !slices.Contains(s.Hosts, p.index):
	case s.Do == "power-off":
		p.slay(p.gateway())
		p.crashAll()
	case s.Do == "power-on":
		p.startGateway()
		p.faultAll("start")
	case s.Do == "rogue":
		p.judgeMischief(s)
		p.fault("rogue", s.Server, s.As)
	case s.Do == "copy":
		for _, server := range p.Servers {
			p.fault("pause", server.Name)
			p.backUp(server.Name)
			p.fault("resume", server.Name)
		}
	case s.Do == "wipe":
		for _, server := range p.Servers {
			p.wipe(server.Name)
		}
	case s.Do == "roll-back":
		for _, server := range p.Servers {
			p.rollBack(server.Name)
		}
	default:
		p.faultAll(s.Do)
	}
}

// noteLostDisks notes the disks that an act takes, on whichever host.
func (u *union) noteLostDisks(a act) {
	for _, s := range a.Steps {
		if s.Do != "wipe" && s.Do != "roll-back" {
			continue
		}
		for _, host := range s.Hosts {
			for n := range serversPerHost {
				u.diskLost[serverOn(host, n)] = true
			}
		}
	}
}

// judgeMischief demands that a rogue has acted, before it is told to be honest again. No
// proof will show that it did.
func (p part) judgeMischief(end step) {
	for _, a := range p.Acts {
		for _, s := range a.Steps {
			if end.As == "honest" && s.Server == end.Server && s.At < end.At && end.At < a.To {
				p.verdict(p.struck(s.Server, s.As), "a rogue acted on its orders", "%s: %s", s.Server, s.As)
			}
		}
	}
}
