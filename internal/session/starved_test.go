package session_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
)

func TestABusyShardIsNotRefusedBecauseAllAnswersAreLate(t *testing.T) {
	offerToLateUnion(t, 400*time.Millisecond, 2, 18, false)
}

// H1265.
func TestLateAnswersAloneAreNoOverload(t *testing.T) {
	offerToLateUnion(t, 400*time.Millisecond, 20, 0, false)
}

// H1265.
func TestAnswersThatTakeASecondAreNoOverload(t *testing.T) {
	offerToLateUnion(t, time.Second, 20, 0, true)
}

// offerToLateUnion starts so many writes at each tick, on one shard and on the others. Every answer takes as long, however many there are.
func offerToLateUnion(t *testing.T, delay time.Duration, onOne, onOthers int, givesCredit bool) {
	t.Helper()
	w := newWorld(t, 200)
	w.givesCredit = givesCredit
	keys := w.keysOnOneLineup()
	var lineups [][3]charter.ID
	servers := w.union.Charter().Servers()
	for i := range len(servers) * len(servers) * len(servers) {
		l := [3]charter.ID{servers[i%len(servers)], servers[i/len(servers)%len(servers)], servers[i/len(servers)/len(servers)]}
		if l[0] != l[1] && l[0] != l[2] && l[1] != l[2] && len(lineups) < len(keys) {
			w.succeed(charter.Shard(len(lineups)), l)
			lineups = append(lineups, l)
		}
	}
	for _, key := range keys { // the machines are not yet full
		w.do(put(key, "v"))
	}
	due := map[time.Duration][]func(){}
	w.onCalls(func(to charter.ID, calls []frame.Call) bool {
		due[w.now+delay] = append(due[w.now+delay], func() { w.serveCalls(to, calls) })
		return true
	})
	var started []*outcome
	for tick := range 250 {
		for range onOne {
			started = append(started, w.start(put(keys[0], "v")))
		}
		for i := range onOthers {
			started = append(started, w.start(put(keys[1+(onOthers*tick+i)%(len(lineups)-1)], "v")))
		}
		w.run(session.TickEvery)
		for _, answer := range due[w.now] {
			answer()
		}
	}
	if i := slices.IndexFunc(started, func(o *outcome) bool { return o.err != nil }); i >= 0 {
		t.Fatalf("call %d has failed: %v", i, started[i].err)
	}
	for i, o := range started {
		if o.took > 2*delay {
			t.Fatalf("call %d has waited %v", i, o.took)
		}
	}
}

// Each of many shards gets a call only now and then, and their leader is offered three times what it can do.
func TestQuietShardsLearnOfAnOverloadFromEachOther(t *testing.T) {
	const capacity = 10
	w := newWorld(t, 40)
	keys := w.keysOnOneLineup()
	var queue []frame.Call
	w.onCalls(func(_ charter.ID, calls []frame.Call) bool { queue = append(queue, calls...); return true })
	var late []*outcome
	for tick := range 300 {
		inUse := keys[:20+tick/150*20] // half of them are first used well into the overload
		for i := range 3 * capacity {
			if o := w.start(put(inUse[(3*capacity*tick+i)%len(inUse)], "v")); tick >= 150 {
				late = append(late, o)
			}
		}
		w.run(session.TickEvery)
		for i := range capacity {
			w.serveCalls(w.members(0)[0], queue[i:i+1])
		}
		queue = queue[capacity:]
	}
	refused := slices.DeleteFunc(late, func(o *outcome) bool { return !errors.Is(o.err, session.ErrOverloaded) })
	if len(refused) == 0 {
		t.Fatal("none was refused")
	}
	for _, o := range refused {
		if o.took >= time.Second {
			t.Fatalf("a refusal took %v", o.took)
		}
	}
}
