package main

import (
	"crypto/tls"
	"fmt"
	"maps"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"time"
)

// watch loads a union on several machines through every firm's gateway, and judges each
// act as it passes. All calls are timed by this one clock. Start it with the hosts.
func watch(t timetable) {
	u := newUnion("hosts", must(filepath.Abs(*dir)))
	u.copyCharter()
	secure := callerTLS(u.dir)
	for i, host := range t.Hosts {
		u.addDoor(fmt.Sprint("c", i+1), net.JoinHostPort(host, fmt.Sprint(t.Port)), net.JoinHostPort(host, fmt.Sprint(t.Port+1)), secure)
	}
	fmt.Println("seed", t.Seed)
	u.expect("the union serves", u.whole)
	stranger := door{url: u.doors[0].url, web: &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: secure.RootCAs}}}}
	u.verdict(stranger.get("/v1/status") == nil && u.view(0).Shards > 0, "a gateway off loopback admits only callers with a certificate", "")
	u.startLoad(*rate)
	for _, a := range t.Acts {
		sleep(a.From - u.now().Seconds())
		u.watchAct(a)
	}
	u.settle()
	files := u.judgeEvidence(u.rogues...)
	for _, liar := range u.rogues {
		u.verdict(u.exposed(liar) && slices.ContainsFunc(files, func(f file) bool { return f.proof() && f.Server == liar }),
			"P3 a proof is kept by every gateway, and verifies", "%s", liar)
	}
	u.auditReceipts(false)
	u.auditEarlierReceipts(true)
	u.judgeSeats()
	u.judgeHistories()
	u.judgeExport()
}

// watchAct demands that an act's faults show, and that the union has recovered by its end.
func (u *union) watchAct(a act) {
	if a.Liar != "" {
		u.rogues, u.gone[a.Liar] = append(u.rogues, a.Liar), true
	}
	from, before, signs := u.now(), u.view(1), map[string]bool{}
	var exposed, ailed time.Duration
	var well, silenced bool
	var doubts []string
	var fresh []sign
	// The last look must be over before the next act's first fault.
	for door := 0; u.now().Seconds() < a.To-1.5; door = (door + 1) % len(u.doors) {
		v := u.view(door)
		fresh = append(fresh, u.freshSigns(door, v)...)
		for _, s := range v.Servers {
			if s.State != "trusted" && !u.gone[s.Name] {
				signs["servers "+s.State] = true
				silenced = silenced || s.Name == a.Silent && s.State == "suspected"
			} else if s.Reachable && s.CPU < before.server(s.Name).CPU/2 {
				signs["restarts"] = true
			}
		}
		for _, trouble := range v.Troubles {
			signs["shards "+trouble.Condition] = true
		}
		if a.Liar != "" && exposed == 0 && v.server(a.Liar).State == "exposed" && u.exposed(a.Liar) {
			exposed, signs["an exposure"] = u.now(), true
		}
		if doubts, well = nil, u.whole(); well {
			doubts = u.mistrusted()
		}
		if well = well && doubts == nil; !well {
			ailed = u.now()
		}
		sleep(0.25)
	}
	calls, last := u.load.tally(from, u.now()), a.Steps[len(a.Steps)-1].At
	u.verdict(well && len(signs) > 0, a.Name, "%s %.1f s after the last step; %d calls answered and %d not; saw %q %v",
		map[bool]string{true: "well", false: "still unwell"}[well], max(0, ailed.Seconds()-last), calls.answered, calls.unanswered, slices.Sorted(maps.Keys(signs)), few(doubts))
	fresh = slices.DeleteFunc(fresh, func(s sign) bool { return !a.strikes(s.server) })
	u.verdict(len(fresh) > 0, "its faults showed where they were made", "%v", few(fresh))
	if !well {
		u.note("after %s: %+v", a.Name, u.view(1))
	}
	if a.Silent != "" {
		u.verdict(silenced, "P3 a silent server is suspected", "%s", a.Silent)
	}
	if a.Liar != "" {
		if exposed == 0 { // P3 allows a minute, at the price of overlapping the next act
			if _, ok := await(seconds(a.Reunited+60)-u.now(), func() bool { return u.exposed(a.Liar) }); ok {
				exposed = u.now()
			}
		}
		u.verdict(exposed > 0, "P3 a liar is exposed at every gateway", "%s, %.1f s after its order or its return", a.Liar, exposed.Seconds()-a.Reunited)
	}
}
