package session_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// H2034: each server is called by its key, as after a rotation, and no disk has survived.
func TestTheAdviceForThousandsOfShardsFitsInAmendments(t *testing.T) {
	founded, _ := chartertest.New(4, 4, 1, 2000)
	c := founded
	var status session.Status
	for _, id := range founded.Servers() {
		c = chartertest.Amended(c, chartertest.RotateKey(c, c.Called(id)))
		status.Servers = append(status.Servers, session.ServerStatus{ID: id, Reachable: true}, session.ServerStatus{ID: c.Named(founded.Called(id)).ID, Reachable: true})
	}
	for s := range charter.Shard(c.Shards()) {
		h := session.ShardStatus{Shard: s, Epoch: 1, Members: founded.Home(s)}
		for _, id := range h.Members {
			h.Disks = append(h.Disks, session.Disk{Server: id, State: "lost", Base: ranking.Rank{Point: reference.Point{Index: 1 << 40}}})
		}
		status.Shards = append(status.Shards, h)
	}
	advice := status.Advise(c)
	for _, amendment := range append(advice.Later, advice.Amendment) {
		var changes []charter.Change
		for _, arg := range strings.Fields(amendment)[1:] {
			parts := strings.Split(arg, "/")
			change := charter.Change{Kind: charter.Recover, Term: time.Unix(0, 0).UTC().Format(time.RFC3339), Seats: strings.Split(parts[2], ","), Base: parts[3]}
			if _, err := fmt.Sscanf(arg, "%d/%d", &change.Shard, &change.Epoch); err != nil {
				t.Fatal(err)
			}
			changes, status.Shards[change.Shard].Serving = append(changes, change), true
		}
		if _, err := c.Preview(&charter.Amendment{Number: c.Version() + 1, Changes: changes}); err != nil {
			t.Fatal(err)
		}
	}
	if left := len(status.Stopped()); left > 0 || len(advice.Later) > 2 {
		t.Errorf("%d shards are left after %d amendments", left, 1+len(advice.Later))
	}
}
