package server

import (
	"cmp"
	"log/slog"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
)

// diskStart starts a server, unless it refuses the disk.
func diskStart(u *union, id charter.ID, disk storage.Disk, seed uint64) error {
	u.checkers[id] = chain.NewChecker(u.charter)
	n, err := NewNode(NodeConfig{
		Checker: u.checkers[id], Key: u.keys[id], Disk: disk, CacheBytes: 1 << 20, Host: u.host(id, seed), Logger: slog.New(slog.DiscardHandler),
		Usage: func() (time.Duration, transport.Tally) { return 0, transport.Tally{} },
	})
	if err == nil {
		u.nodes[id] = n
	}
	return err
}

// diskRestore follows "Restoring" in docs/operate/changing.md. Each server starts on its sound disk if it has one
// and accepts it, or else on its copy, or else on an empty disk.
func diskRestore(u *union, changes []charter.Change, sound, copies map[charter.ID]*storage.Memory) {
	clear(u.nodes)
	u.charter = chartertest.Amended(u.newest(), changes...)
	u.seats = u.charter.Seats(0)
	for _, id := range u.charter.Servers() {
		if sound[id] == nil || diskStart(u, id, sound[id], 9) != nil {
			u.start(id, cmp.Or(copies[id], storage.NewMemory()), 9)
		}
	}
	u.startClient(9)
	u.run(patience)
}
