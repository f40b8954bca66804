package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	checkPeriod = 5 * time.Minute // at which the documents say that a server checks one file of its log
	coldValues  = 200             // of 1 MiB, which fill three files and begin a fourth
	coldText    = "nobody reads this. "
	// valueFiles matches a server's log, *.batches, and *.survivors, which have its large values and those that have outlasted the log.
	valueFiles = "*.[bs][au]*s"
)

var damageReport = regexp.MustCompile(`.*data directory is damaged.*`)

// rotUnread flips a bit in each file of a running server's values, in those that nobody reads. Only the periodic check can find that.
// The check begins with any file, so the load is too light to begin one that is sound.
func rotUnread(t *trial) {
	running := t.now() // all servers were started before this
	large := bytes.Repeat([]byte(coldText), maxValue/len(coldText))
	small := large[:4<<10] // which stays in the log, while the others go to files of their own
	for n, value := range append([][]byte{small}, slices.Repeat([][]byte{large}, coldValues)...) {
		t.reach(fmt.Sprint("cold value ", n, " is stored"), func() bool {
			ctx, cancel := context.WithTimeout(t.ctx, callTimeout)
			defer cancel()
			c := &Call{Op: "put", Key: fmt.Sprint(unrecorded, n), IfRev: always}
			t.lastGateway().byHTTP(ctx, c, value)
			return c.answered()
		})
	}
	t.settle()
	s := pick(t.rng, t.lineUps()[0].Members)
	t.mayStop[s] = true
	spoiled := t.spoilColdValues(s)
	var report string
	t.within(running+checkPeriod+30*time.Second-t.now(), func() bool {
		log, _ := os.ReadFile(t.path("logs", s+".log")) // the lab has made it
		report = string(damageReport.Find(log))
		return report != ""
	})
	if len(spoiled) < 3 || t.now() < checkPeriod {
		must(fmt.Errorf("that did not try the periodic check: after %.0f s, of %v: %s", t.now().Seconds(), spoiled, report))
	}
	t.rule(audited, namesOneOf(report, spoiled) && t.hasExited(s, 1), "after %.0f s, with a bit flipped in each of %v, %s says %q", t.now().Seconds(), spoiled, s, report)
	t.loseDisks(false, s)
}

func namesOneOf(report string, files []string) bool {
	return slices.ContainsFunc(files, func(name string) bool { return strings.Contains(report, name) })
}

// spoilColdValues changes one byte in place in each file that has such values, and names those files.
func (t *trial) spoilColdValues(server string) (spoiled []string) {
	names, err := filepath.Glob(t.path("data", server, valueFiles))
	must(err)
	for _, name := range names {
		content, err := os.ReadFile(name)
		must(err)
		at := bytes.Index(content, []byte(coldText))
		if at < 0 {
			continue
		}
		file, err := os.OpenFile(name, os.O_WRONLY, 0)
		must(err)
		_, err = file.WriteAt([]byte{content[at] ^ 1}, int64(at))
		must(errors.Join(err, file.Close()))
		spoiled = append(spoiled, filepath.Base(name))
	}
	t.note("flipped a bit in %v of %s", spoiled, server)
	return spoiled
}

// hasExited waits until a server has given up so many times in all.
func (t *trial) hasExited(server string, times int) bool {
	return t.within(minute, func() bool {
		log, _ := os.ReadFile(t.path("lab.log")) // up has made it
		return len(slices.DeleteFunc(ended.FindAllSubmatch(log, -1), func(m [][]byte) bool { return string(m[1]) != server })) >= times
	})
}

// fullDisks lets the files of one member grow no further, and then those of all three. The kernel cuts a write short and fails it,
// as on a full disk. Each must exit and say why, and must lose nothing when it is started on the same disk.
func fullDisks(t *trial) {
	members, exits := t.lineUps()[0].Members, map[string]int{}
	for _, victims := range [][]string{members[:1], members[1:2], members} {
		for _, s := range victims {
			log, err := os.Stat(t.path("logs", s+".log")) // which the limit binds too
			must(err)
			t.mayStop[s] = true
			must(limitFileSize(t.serverPids()[slices.Index(t.names(), s)], uint64(log.Size()+64<<10+t.rng.Int64N(1<<20))))
		}
		t.note("the files of %v can hardly grow", victims)
		t.pass(8)
		for _, s := range victims {
			exits[s]++
			hasExited := t.hasExited(s, exits[s])
			log, err := os.ReadFile(t.path("logs", s+".log"))
			must(err)
			saysWhy := blamesSpace(log, exits[s])
			t.rule(damageStops, hasExited && saysWhy, "%s cannot write; it has exited: %v; it gives the true reason: %v", s, hasExited, saysWhy)
			t.do("start", s)
		}
		if !t.settle() {
			return
		}
	}
}

// blamesSpace reports whether a log gives want of space for so many exits. The remedy for damage would discard a sound disk.
func blamesSpace(log []byte, exits int) bool {
	return bytes.Count(log, []byte("free space")) >= exits && !damageReport.Match(log)
}
