package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
)

// A gateway counts a shard as serving if a server says that it leads it.
func TestLeaderThatHasLostBothPeersSoonSaysThatItLeadsNothing(t *testing.T) {
	t.Parallel()
	empty := func(u *union) { u.start(u.seats[2], storage.NewMemory(), 2) }
	for name, fault := range map[string]func(*union){
		"both are down":           func(u *union) { u.switchOff(1); u.switchOff(2) },
		"it is cut off":           func(u *union) { u.cutOff(0) },
		"both are evicted":        func(u *union) { u.amend(u.naming(charter.EvictServer, u.seats[1:]...)...) },
		"both have lost disks":    func(u *union) { u.start(u.seats[1], storage.NewMemory(), 2); empty(u) },
		"one is down, one empty":  func(u *union) { u.switchOff(1); empty(u) },
		"one is down, one reboot": func(u *union) { u.switchOff(1); u.losePower(2, 2) },
		"one is down, one only pings, and a call has failed": func(u *union) {
			u.switchOff(1)
			u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[2] && is[*frame.Parcel](f) })
			u.expectNoRead()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := bootUnionOf(t, 6, longRetention, firstSeeds, noMoves)
			u.put(theKey, truth)
			leads := func() bool { return u.node(0).Status(0).Leads > 0 }
			u.await(patience, "it leads", leads)
			fault(u)
			u.run(2 * time.Second)
			u.keep(2*patience, "it says that it leads nothing", func() bool { return !leads() })
		})
	}
}
