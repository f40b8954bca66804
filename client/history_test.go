package client_test

import (
	"slices"
	"sync"
	"testing"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/reference"
)

func TestSilenceDoesNotEndAHistory(t *testing.T) {
	t.Parallel()
	u, key := labtest.InProcess(t, 4, 4, 1, 1), []byte("k")
	caller, home := u.Client("c1"), u.Charter.Home(0)
	for range 3 {
		_, err := caller.Do(ctx, client.Op{Kind: client.Put, Key: key})
		expect(t, err, nil)
	}
	newest, err := caller.History(ctx, key, client.HistoryOptions{Limit: 1})
	expect(t, err, nil)
	earlier := client.HistoryOptions{From: newest.Next()}

	// One member that never answers cannot keep the other two from showing that a version is not kept.
	u.Lose(func(server string, f frame.Frame) bool {
		_, isAsk := f.(*frame.HistoryAsk)
		return isAsk && server == u.Charter.Called(home[0])
	})
	_, err = caller.History(labtest.Context(t), []byte("another"), earlier)
	expect(t, err, client.ErrNotKept)

	// A stand-in says at once that it has nothing, and each full member misses the first ask.
	u.Stop(u.Charter.Called(home[0]))
	var asked sync.Map
	u.Lose(func(server string, f frame.Frame) bool {
		if _, isAsk := f.(*frame.HistoryAsk); !isAsk || !slices.Contains(home[:], u.Charter.Named(server).ID) {
			return false
		}
		_, isRepeat := asked.LoadOrStore(server, true)
		return !isRepeat
	})
	rest, err := caller.History(labtest.Context(t), key, earlier)
	if expect(t, err, nil); len(rest.Versions) != 2 {
		t.Errorf("the key has %d earlier versions, and should have 2", len(rest.Versions))
	}
}

// W2042: a member that has not run the entry of a version answers as one that has yet to fetch it.
func TestMembersThatAreFillingDoNotEndAHistory(t *testing.T) {
	t.Parallel()
	u := labtest.InProcess(t, 4, 4, 1, 1)
	caller, key := u.Client("c1"), []byte("k")
	_, err := caller.Do(ctx, client.Op{Kind: client.Put, Key: key})
	expect(t, err, nil)
	page, err := caller.History(ctx, key, client.HistoryOptions{})
	expect(t, err, nil)

	ahead := *page.Versions[0]
	ahead.Index += 1 << 30
	ahead.Write.Value[0]++
	_, err = caller.Values(labtest.Context(t), []*reference.Version{&ahead})
	expect(t, err, client.ErrRefused)

	u.Lose(func(_ string, f frame.Frame) bool { // the link is true, and to each member it is ahead
		if ask, ok := f.(*frame.HistoryAsk); ok {
			ask.From = ahead.Link()
		}
		return false
	})
	_, err = caller.History(labtest.Context(t), key, client.HistoryOptions{From: page.Versions[0].Link()})
	expect(t, err, client.ErrRefused)
}

// H2590: members took a link from another key's shard for an entry that they had yet to run.
func TestALinkThatIsNewerThanItsKeyIsNotKept(t *testing.T) {
	t.Parallel()
	caller := labtest.InProcess(t, 4, 4, 1, 1).Client("c1")
	_, err := caller.Do(ctx, client.Op{Kind: client.Put, Key: []byte("old")})
	expect(t, err, nil)
	result, err := caller.Do(ctx, client.Op{Kind: client.Put, Key: []byte("new")})
	expect(t, err, nil)
	for _, key := range []string{"old", "never"} {
		_, err = caller.History(ctx, []byte(key), client.HistoryOptions{From: reference.Link{Revision: result.Index, Index: 1 << 30}})
		expect(t, err, client.ErrNotKept)
	}
}

// H2724.
func TestAnOlderLinkOfAnotherKeyIsNotKept(t *testing.T) {
	t.Parallel()
	caller := labtest.InProcess(t, 4, 4, 1, 1).Client("c1")
	result, err := caller.Do(ctx, client.Op{Kind: client.Put, Key: []byte("k")})
	expect(t, err, nil)
	_, err = caller.History(ctx, []byte("k"), client.HistoryOptions{From: reference.Link{Revision: result.Index - 1, Index: 1 << 30}})
	expect(t, err, client.ErrNotKept)
}
