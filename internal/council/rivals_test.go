//go:build unix

package council_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/council"
)

// H3445. Two of four start before a disk is refused, so no quorum can do without them.
func TestCouncillorsThatStartedInAnAbandonedSuccessorServeItsRival(t *testing.T) {
	u := newUnion(t, 4, 1)
	old := u.checker.Charter()
	u.seats = nil
	var changes []charter.Change
	for _, id := range old.Councillors() {
		changes = append(changes, charter.Change{Kind: charter.RotateKey, Name: old.Member(id).Name, Key: u.newSeat()})
	}
	successor := func(at time.Time) *charter.Charter {
		c, err := old.Succeed(chartertest.SuccessionWith(old, changes, at, []string{"empty"}))
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	abandoned, rival := successor(time.Now().Add(-time.Minute)), successor(time.Now())
	startIn := func(c *charter.Charter, seats ...*seat) {
		for _, s := range seats {
			s.kill()
			s.cmd = nil
		}
		u.playServers(c)
		for _, s := range seats {
			os.Remove(s.dir + ".log")
			u.start(s)
			u.await("it listens", func() bool {
				said, _ := os.ReadFile(s.dir + ".log")
				return strings.Contains(string(said), "is listening")
			})
		}
	}
	startIn(abandoned, u.seats[:2]...)
	startIn(rival, u.seats[:2]...)
	startIn(abandoned, u.seats[0]) // by a slip
	u.seats[1].kill()
	startIn(rival, u.seats...)
	u.advance(1, 1)
	u.awaitVoting()
	u.killAll()

	refused := func(s *seat, c *charter.Charter, reason string) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if err := council.Run(ctx, council.Config{Charter: c, Dir: s.dir}); !strings.Contains(fmt.Sprint(err), reason) {
			t.Errorf("got %v, want %q", err, reason)
		}
	}
	refused(u.seats[0], abandoned, "has certified epochs in another union")
	refused(u.seats[3], abandoned, "has certified epochs in another union")
	os.RemoveAll(filepath.Join(u.seats[1].dir, "rivals"))
	refused(u.seats[1], rival, "must never be used again")
}

func (u *union) await(what string, holds func() bool) {
	u.t.Helper()
	for end := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			u.t.Fatal("waited in vain until", what)
		}
	}
}
