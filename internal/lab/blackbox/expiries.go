package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A receipt that is no longer unconfirmed may have been given up. A gateway's log says why,
// for all its runs, and its status how many, for this one. docs/operate/monitoring.md has the lines.

var (
	givingUp  = regexp.MustCompile(`msg="giving up [^"]*receipts|level=WARN.*(receipts.*witness=|witness=.*receipts)`)
	givenUp   = regexp.MustCompile(`stream="(\S+)'s stream for shard (\d+).*incarnation (\w+).* receipts=(\d+)`)
	admission = regexp.MustCompile(`msg="a server admits losing part of its log" server=(\S+) incarnation=(\w+)`)
)

// An allowance is the causes for which giving a receipt up breaks no promise.
type allowance struct {
	// ended are the servers that were to be exposed or evicted. Nobody audits them any more.
	ended []string
	// lost holds a server's name and an incarnation of its, if its disk was taken and it has admitted
	// losing that log. The last replies in it may have been on their way to a witness.
	lost map[[2]string]bool
	// reads bounds what that may cost, by shard. It never costs a write that changed its key, since a witness
	// can look that up. Only a replay shows that any other result was recent. It is nil where there is no record of calls.
	reads map[int]int
	// outlasted says that a firm was cut off for longer than grace, which is how long the charter has a receipt wait.
	outlasted bool
	// released says that the union is older than its retention. A gateway that restarts reports
	// again what it has on disk, confirmed or not, and a witness may have released that since.
	released bool
}

// expiries counts receipts of the run that gave them up, and of earlier ones.
type expiries struct {
	fresh, earlier int
	timedOut       bool // others outlasted grace, and the log does not count those
}

// weigh returns the lines of a log that give up receipts with no such cause, and counts the
// receipts in the others.
func (a allowance) weigh(log string) (bad []string, allowed expiries) {
	spent := map[int]int{}
	for line := range strings.Lines(log) {
		if !givingUp.MatchString(line) {
			continue
		}
		if a.outlasted && strings.Contains(line, "that a witness has not confirmed") {
			allowed.timedOut = true
			continue
		}
		found := givenUp.FindStringSubmatch(line)
		if found == nil {
			bad = append(bad, strings.TrimSpace(line))
			continue
		}
		server, shard, incarnation, count := found[1], must(strconv.Atoi(found[2])), found[3], must(strconv.Atoi(found[4]))
		ended := strings.Contains(line, "exposed or evicted") && slices.Contains(a.ended, server)
		gone := strings.Contains(line, "released or lost")
		lost := gone && a.lost[[2]string{server, incarnation}]
		onlyReads := strings.HasSuffix(strings.TrimSpace(line), " writes=0")
		atRisk := a.reads == nil || spent[shard]+count <= a.reads[shard]
		switch earlier := strings.Contains(line, "level=INFO") && strings.Contains(line, "of an earlier run"); {
		case earlier && (ended || lost || a.released && gone):
			allowed.earlier += count
		case ended:
			allowed.fresh += count
		case lost && onlyReads && atRisk:
			allowed.fresh += count
			spent[shard] += count
		default:
			bad = append(bad, strings.TrimSpace(line))
		}
	}
	return bad, allowed
}

// A spell is a time in which a server gave replies that it then lost, and that a witness may not have replayed.
type spell struct{ from, to time.Duration }

// loseReplies notes that a server has just lost some of its log. Its witnesses were level with it until the
// first fault since the union last recovered, but for the lag that a calm audit may have.
func (u *union) loseReplies(server string) {
	u.diskLost[server] = true
	u.spells = append(u.spells, spell{time.Duration(u.troubledAt.Load()) - seconds(calmLag), u.now()})
}

// readsAtRisk counts, by shard, the results without a change that a door may have accepted in those spells.
func (u *union) readsAtRisk(door int) map[int]int {
	reads := map[int]int{}
	for _, c := range u.load.calls() {
		during := func(s spell) bool { return c.Began <= s.to && c.Ended >= s.from }
		if c.Door != door || c.wrote() || !slices.ContainsFunc(u.spells, during) {
			continue
		}
		if reads[c.Shard]++; c.Etcd && c.If { // a Txn that fails goes on to read its key
			reads[c.Shard]++
		}
	}
	return reads
}

func (u *union) allowance() allowance {
	var terms struct{ Limits struct{ Retention string } }
	check(json.Unmarshal(must(os.ReadFile(u.charter)), &terms))
	retention := cmp.Or(must(time.ParseDuration(cmp.Or(terms.Limits.Retention, "0"))), time.Hour)
	a := allowance{ended: slices.Clone(u.rogues), outlasted: u.outlasted, released: u.now() > retention, lost: map[[2]string]bool{}}
	for server := range u.gone {
		a.ended = append(a.ended, server)
	}
	a.ended = slices.DeleteFunc(a.ended, func(server string) bool { return server == u.unexcused })
	for _, path := range must(filepath.Glob(u.dir + "/logs/*.log")) {
		for _, admits := range admission.FindAllStringSubmatch(string(must(os.ReadFile(path))), -1) {
			a.lost[[2]string{admits[1], admits[2]}] = u.diskLost[admits[1]]
		}
	}
	return a
}

// judgeExpiries demands an allowed cause for every receipt that a gateway has logged or
// counted as given up. A host has no doors, and goes by its logs alone.
func (u *union) judgeExpiries() {
	counted := map[string]expiries{} // before the logs are read, which are never behind
	reads := map[string]map[int]int{}
	for i, d := range u.doors {
		v := u.view(i)
		counted[d.client] = expiries{fresh: v.GivenUp, earlier: v.GivenUpEarlier}
		reads[d.client] = u.readsAtRisk(i)
	}
	var expired []string
	var sum expiries
	allowance := u.allowance()
	for _, path := range must(filepath.Glob(u.dir + "/logs/*.log")) {
		name := strings.TrimSuffix(filepath.Base(path), ".log")
		allowance.reads = reads[name]
		bad, allowed := allowance.weigh(string(must(os.ReadFile(path))))
		if c := counted[name]; bad == nil && (c.fresh > allowed.fresh && !allowed.timedOut || c.earlier > allowed.earlier) {
			bad = []string{fmt.Sprintf("%s counts %+v, and its log explains %+v", name, c, allowed)}
		}
		expired, sum = append(expired, bad...), expiries{fresh: sum.fresh + allowed.fresh, earlier: sum.earlier + allowed.earlier}
	}
	u.verdict(len(expired) == 0, "R9 no receipt is given up unconfirmed", "%d times %v; allowed were %d of servers that have ended or reads whose logs were lost, and %d of earlier runs",
		len(expired), few(expired), sum.fresh, sum.earlier)
}
