package replica_test

import (
	"fmt"
	"testing"

	"quayside.example/ledgerwatch/replica"
)

// Amid all other faults, checkpoints fall on every step of elections and transfers. The oracle demands one leader a term, and the audit a clean replay.
func TestCheckpointsAmidElectionsAndTransfers(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w, transfers := newWeather(t, seed), 0
			for range 1500 {
				w.next()
				s := w.Servers[w.rand.IntN(3)]
				switch n, v := w.rand.IntN(100), s.View(); {
				case v.Transferring && n < 50:
					transfers++
					s.LogEvent(replica.Checkpoint, 0)
				case v.Transferring:
					s.LogEvent(replica.Tick, 0)
				case v.Lead == replica.NoSeat && n < 50:
					s.LogEvent(replica.Checkpoint, 0)
				case n < 10:
					s.LogEvent(replica.Transfer, replica.Seat(w.rand.IntN(3)))
				}
			}
			if transfers == 0 {
				t.Fatal("no checkpoint fell on a transfer")
			}
			w.clear()
			w.Audit()
		})
	}
}

// A rogue can sign any checkpoint. A replay from one may fail, but must neither panic nor go on for ever.
func TestInventedRolesInACheckpointStopNoVerifier(t *testing.T) {
	h := union.Elected(t, 0)
	s, ran := h.Servers[0], 0
	s.Serve(h.Put([]byte("a"), "one"))
	s.LogEvent(replica.Checkpoint, 0)
	starts := s.Starts()
	position := starts[len(starts)-1]
	for _, checkpoint := range replica.InventRoles(s.Entries[position-1].Bytes) {
		r, _, err := replica.Restore(h.State, h.Gate(0), position, checkpoint)
		for _, event := range []replica.LocalEvent{replica.Tick, replica.Checkpoint, replica.Campaign, replica.Checkpoint, replica.Transfer, replica.Checkpoint} {
			if err == nil {
				_, err = r.Step(h.State, &replica.Input{Kind: replica.KindLocalEvent, Event: event, Seat: 1})
			}
		}
		if err == nil {
			ran++
		}
	}
	if ran == 0 {
		t.Fatal("no replay got past its checkpoint, so the test shows nothing")
	}
}
