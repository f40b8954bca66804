package server

import (
	"testing"
	"time"
)

func TestSnapshotsWaitOnlyForLiveOnesOfTheirOwnLine(t *testing.T) {
	var q refillQueue
	now, group := time.Second, refillGroup{firm: 1, fromNothing: true}
	first, second, third := q.stand(nil, group, now), q.stand(nil, group, now), q.stand(nil, group, now)
	expect := func(what string, p *refillPlace, want int) {
		t.Helper()
		if got := q.ahead(p, now); got != want {
			t.Errorf("%s has %d ahead of it, want %d", what, got, want)
		}
	}
	expect("the third", third, 2)
	expect("one from another firm", q.stand(nil, refillGroup{firm: 2, fromNothing: true}, now), 0)
	expect("one that is only behind", q.stand(nil, refillGroup{firm: 1}, now), 0)

	first.leave()
	first = q.stand(first, group, now)
	expect("one that had no answer", first, 2)
	expect("the one after it", second, 0)

	now += placeKeptFor / 2
	q.stand(third, group, now)
	now += placeKeptFor / 2
	expect("one behind a place that has lapsed", third, 0)
}
