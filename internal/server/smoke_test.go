package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

func TestSmoke(t *testing.T) {
	u := newUnion(t, shortRetention)
	u.expectHealth()
	u.writeMuch()
	t.Log("restart")
	u.start(u.seats[1], u.backup(1), 7)
	u.expectHealth()
	u.start(u.seats[0], u.backup(0), 8)
	u.expectHealth()
	t.Log("wipe")
	u.start(u.seats[0], storage.NewMemory(), 9)
	u.expectHealth()
	old := u.backup(2)
	u.writeMuch()
	u.run(time.Minute)
	t.Log("old")
	u.start(u.seats[2], old, 10)
	u.expectHealth()
	u.run(time.Minute)
	for seat := range replica.NoSeat {
		t.Log(u.shard(seat).log.Checkpoints[0].Position, u.shard(seat).log.Head.Position, len(u.node(seat).disputes.Files()))
	}
	t.Log(u.lieAt(u.head(0).Position + 1))
	u.expectProof()
	u.expectTruth()
}
