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
	givingUp     = regexp.MustCompile(`msg="giving up [^"]*receipts|level=WARN.*(receipts.*witness=|witness=.*receipts)`)
	streamServer = regexp.MustCompile(`stream="(\S+)'s stream.*incarnation (\w+)`)
	admission    = regexp.MustCompile(`msg="a server admits losing part of its log" server=(\S+) incarnation=(\w+)`)
	receiptCount = regexp.MustCompile(` receipts=(\d+)`)
)

// An allowance is the five causes for which giving a receipt up breaks no promise.
type allowance struct {
	// ended are the servers that were to be exposed or evicted. Nobody audits them any more.
	ended []string
	// lost holds a server's name and an incarnation of its, if its disk was taken and it has admitted
	// losing that log. The last replies in it may have been on their way to a witness.
	lost map[[2]string]bool
	// displaced is a rogue that showed one witness a newer process, while an older one went on
	// answering. That witness can never confirm those answers.
	displaced string
	// unreplayed is a server whose disk was taken, and a witness that was down until then. That one can never replay what it missed.
	unreplayed [2]string
	// released says that the union is older than its retention. A gateway that restarts reports
	// again what it has on disk, confirmed or not, and a witness may have released that since.
	released bool
}

// expiries counts receipts of the run that gave them up, and of earlier ones.
type expiries struct{ fresh, earlier int }

// weigh returns the lines of a log that give up receipts with no such cause, and counts the
// receipts in the others.
func (a allowance) weigh(log string) (bad []string, allowed expiries) {
	for line := range strings.Lines(log) {
		if !givingUp.MatchString(line) {
			continue
		}
		server, count := streamServer.FindStringSubmatch(line), receiptCount.FindStringSubmatch(line)
		ended := strings.Contains(line, "exposed or evicted") && server != nil && slices.Contains(a.ended, server[1])
		gone := strings.Contains(line, "released or lost")
		lost := gone && server != nil && (a.lost[[2]string{server[1], server[2]}] || server[1] == a.displaced)
		lost = lost || gone && server != nil && server[1] == a.unreplayed[0] && strings.Contains(line, " witness="+a.unreplayed[1]+" ")
		switch earlier := strings.Contains(line, "level=INFO") && strings.Contains(line, "of an earlier run"); {
		case count != nil && earlier && (ended || lost || a.released && gone):
			allowed.earlier += must(strconv.Atoi(count[1]))
		case count != nil && (ended || lost):
			allowed.fresh += must(strconv.Atoi(count[1]))
		default:
			bad = append(bad, strings.TrimSpace(line))
		}
	}
	return bad, allowed
}

func (u *union) allowance() allowance {
	var terms struct{ Limits struct{ Retention string } }
	check(json.Unmarshal(must(os.ReadFile(u.charter)), &terms))
	retention := cmp.Or(must(time.ParseDuration(cmp.Or(terms.Limits.Retention, "0"))), time.Hour)
	a := allowance{ended: slices.Clone(u.rogues), displaced: u.displaced, unreplayed: u.unreplayed, released: u.now() > retention, lost: map[[2]string]bool{}}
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
	for i, d := range u.doors {
		v := u.view(i)
		counted[d.client] = expiries{v.GivenUp, v.GivenUpEarlier}
	}
	var expired []string
	var sum expiries
	allowance := u.allowance()
	for _, path := range must(filepath.Glob(u.dir + "/logs/*.log")) {
		bad, allowed := allowance.weigh(string(must(os.ReadFile(path))))
		name := strings.TrimSuffix(filepath.Base(path), ".log")
		if c := counted[name]; bad == nil && (c.fresh > allowed.fresh || c.earlier > allowed.earlier) {
			bad = []string{fmt.Sprintf("%s counts %+v, and its log explains %+v", name, c, allowed)}
		}
		expired, sum = append(expired, bad...), expiries{sum.fresh + allowed.fresh, sum.earlier + allowed.earlier}
	}
	u.verdict(len(expired) == 0, "R9 no receipt is given up unconfirmed", "%d times %v; allowed were %d of servers that have ended or logs that were lost or displaced, and %d of earlier runs",
		len(expired), few(expired), sum.fresh, sum.earlier)
}
