package main

import (
	"slices"
	"testing"
	"time"
)

func TestAnHonestServerThatIsEverShownExposedBreaksThePromise(t *testing.T) {
	for name, isFramed := range map[string]bool{"s1": false, "s1#4": false, "s2": true} {
		tr := &trial{scenario: scenario{rogue: "fork"}, verdicts: map[promise]verdict{}}
		tr.checkExposed(view{Servers: []serverView{{Name: name, State: "exposed"}}}, view{})
		if tr.rule(neverFramed, true, "no file is left"); tr.verdicts[neverFramed].broken != isFramed {
			t.Errorf("with %s exposed the verdict is %v", name, tr.verdicts[neverFramed])
		}
	}
}

func TestLedgersThatKeepGrowingAreNotFlat(t *testing.T) {
	var steps, leaking []int64
	for second := range int64(30) {
		steps, leaking = append(steps, 100+10*(second%5)), append(leaking, 100+second)
	}
	if !isFlat(steps) || isFlat(leaking) || isFlat(make([]int64, 30)) {
		t.Error("steps are flat, but a growth by 30% is not, nor a ledger that shows no size")
	}
}

func TestPausesOfThreeSecondsAreNotAboutOne(t *testing.T) {
	pause := func(seconds ...int) time.Duration {
		var calls []*Call
		var faults []Span
		for i, s := range seconds {
			at := time.Duration(i) * minute
			faults = append(faults, Span{Start: at, End: at + 4*time.Second})
			calls = append(calls, &Call{Start: at, End: at + time.Duration(s)*time.Second}, &Call{Start: at + 1, End: at + 2})
		}
		return usualPause(calls, faults)
	}
	if quick, slow := pause(1, 4, 1), pause(3, 1, 3); quick > aboutASecond || slow <= aboutASecond {
		t.Errorf("the usual pauses are %v and %v", quick, slow)
	}
}

func TestOutagesAreHeldToTheSeats(t *testing.T) {
	shards := []lineUp{{Shard: 0, Members: []string{"s1", "s2", "s3"}}, {Shard: 1, Members: []string{"s3", "s4", "s5"}}, {Shard: 2, Members: []string{"s6", "s7", "s8"}}}
	for firms, want := range readmeTable {
		// The means follow from three firms a shard, but so few shards give other extremes.
		if _, row := outages(shards, firms); row.mean != want.mean || firms > 1 && row == want {
			t.Errorf("with %d firms down the row is %+v", firms, row)
		}
	}
	if lacks := outageOf(shards, []string{"s2", "s3"}).lacks([]int{0, 1}); !slices.Equal(lacks, []int{1}) {
		t.Errorf("with two firms down, only a shard that lost two members may stop, and the judge blames %v", lacks)
	}
	if lacks := outageOf(shards, []string{"s1", "s2", "s3"}).lacks([]int{0, 1, 2}); !slices.Equal(lacks, []int{2}) {
		t.Errorf("with three firms down, a shard that lost no member must serve, and the judge blames %v", lacks)
	}
}

func TestRotMustBeReportedWithItsFile(t *testing.T) {
	for log, isFound := range map[string]bool{
		"serving\n": false,
		"opened 01.batches\n02.batches: the data directory is damaged\n": false,
		"serving\n01.batches: the data directory is damaged\n":           true,
	} {
		if namesOneOf(damageReport.FindString(log), []string{"01.batches"}) != isFound {
			t.Errorf("%q is misjudged", log)
		}
	}
}

func TestAFullDiskMustBeCalledFull(t *testing.T) {
	const full = "check the disk and its free space\n"
	for log, isTrue := range map[string]bool{full + full: true, full: false, full + full + "the data directory is damaged\n": false} {
		if blamesSpace([]byte(log), 2) != isTrue {
			t.Errorf("after two exits, %q is misjudged", log)
		}
	}
}

func TestThePeakNeedsBothItsRateAndItsServers(t *testing.T) {
	union := func(servers int, each int64) (v view) {
		for _, name := range numbered("s", servers) {
			v.Servers = append(v.Servers, serverView{Name: name, Reachable: true, Served: 5000 + each})
		}
		return v
	}
	for _, test := range []struct {
		servers int
		each    int64
		isPeak  bool
	}{{240, 792, true}, {240, 791, false}, {239, 900, false}} {
		if rate, isPeak := carried(union(test.servers, 0), union(test.servers, test.each), time.Second); isPeak != test.isPeak {
			t.Errorf("%.0f calls a second on %d servers are misjudged", rate, test.servers)
		}
	}
}

// K40.
func TestOnlyAnOldRevisionMayBeCompacted(t *testing.T) {
	paid := &Attempt{Span: Span{Start: 20 * time.Second}, If: []Change{{}}, Outcome: wrote, Rev: 50}
	for name, c := range map[string]struct {
		at               int64
		end, recoveredBy time.Duration
		forgetful, want  bool
	}{
		"within the window":     {at: 50, end: 25 * time.Second, forgetful: true},
		"beyond the window":     {at: 50, end: 29 * time.Second, forgetful: true, want: true},
		"before a recovery":     {at: 49, end: 25 * time.Second, recoveredBy: 15 * time.Second, want: true},
		"after a recovery":      {at: 50, end: 25 * time.Second, recoveredBy: 15 * time.Second},
		"the present":           {end: 29 * time.Second, forgetful: true, recoveredBy: 15 * time.Second},
		"with the usual window": {at: 1, end: time.Minute},
	} {
		b := &bank{Dealings: Dealings{Attempts: []*Attempt{paid}, Forgetful: c.forgetful}, recoveredBy: c.recoveredBy}
		if got := b.mayBeCompacted(c.at, Span{Start: c.end - time.Second, End: c.end}); got != c.want {
			t.Errorf("%s: %t", name, got)
		}
	}
}

func TestARecoveryExcusesNoRevisionAfterItsEnd(t *testing.T) {
	b, read := new(bank), Span{Start: 20 * time.Second, End: 21 * time.Second}
	if b.beginRecovery(); !b.mayBeCompacted(0, read) {
		t.Error("a read amid a recovery must be served")
	}
	b.endRecovery(10 * time.Second)
	if b.endRecovery(30 * time.Second); b.mayBeCompacted(0, read) {
		t.Error("a read after the recovery may be refused as compacted")
	}
}
