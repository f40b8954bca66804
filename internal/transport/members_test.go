package transport

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
)

func TestCouncillorsListenAndDialLikeServers(t *testing.T) {
	u := newUnion(t)
	ids := u.charter.Councillors()
	councillor := u.start(ids[0])
	for _, id := range []charter.ID{ids[1], s1, c1} {
		other := u.start(id)
		other.say(ids[0], Fast, "question")
		from := next(t, councillor.got).from
		if from.Member != id || (from.Conn != 0) != (id == c1) {
			t.Fatalf("a frame of member %d came from %v", id, from)
		}
		eventually(t, "the answer", func() bool {
			councillor.Send(from, Fast, []byte("answer"), Tally{Council: 6})
			return len(other.got) > 0
		})
		if got := next(t, other.got).from; got != (Peer{Member: ids[0]}) {
			t.Errorf("the answer came from %v", got)
		}
	}
	if sent := councillor.Sent(); sent.Council == 0 || sent.Council%7 != 0 || sent.Total() != sent.Council {
		t.Errorf("frames of six bytes and their prefixes are counted as %+v", sent)
	}
}

// A server that returns is found by the next attempt, so those must not grow rare.
func TestServerHearsOfABreakAndOfEachRefusal(t *testing.T) {
	u := newUnion(t)
	b := u.start(s2)
	a := u.start(s1)
	a.say(s2, Fast, "hello")
	next(t, b.got)
	_ = b.Close()
	if got := next(t, a.closed); got != (Peer{Member: s2}) {
		t.Fatalf("closed %v", got)
	}
	shortest := patience
	for attempt := range 16 {
		began := time.Now()
		a.say(s2, Fast, "lost")
		next(t, a.closed)
		if attempt >= 8 {
			shortest = min(shortest, time.Since(began))
		}
	}
	if shortest > 200*time.Millisecond {
		t.Errorf("attempts are at least %v apart", shortest)
	}
}

func TestTwoProcessesWithOneKeyKeepTheirConnections(t *testing.T) {
	u := newUnion(t)
	third := u.start(s2)
	speak := func(n *node) {
		n.say(s2, Fast, "hello")
		next(t, third.got)
	}
	first := u.start(s1)
	for range 3 {
		twin := u.start(s1)
		for range 20 {
			speak(first)
			speak(twin)
		}
		if len(first.closed)+len(twin.closed)+len(third.closed) != 0 {
			t.Fatal("a connection broke")
		}
		_ = twin.Close()
		eventually(t, "the twin's slot to be vacant", func() bool {
			caller := third.inbound.caller(s1)
			third.inbound.mu.Lock()
			defer third.inbound.mu.Unlock()
			return caller.slots[Fast][1].end == nil
		})
	}
}

func TestOldestOfTooManyProcessesGivesWay(t *testing.T) {
	u := newUnion(t)
	third := u.start(s2)
	var twins []*node
	for i := range maxProcesses + 1 {
		twins = append(twins, u.start(s1))
		twins[i].say(s2, Fast, "hello")
		next(t, third.got)
	}
	next(t, twins[0].closed)
}
