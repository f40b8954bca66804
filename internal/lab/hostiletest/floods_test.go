package hostiletest

import (
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/sealing"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
)

// A few bytes can ask for a megabyte, and their sender need not read the answers. Through a follower, those also cross between servers.
func TestLongAskingForMuchAndReadingNothing(t *testing.T) {
	labtest.Long(t)
	for seat, name := range []string{"leaders", "followers"} {
		t.Run(name, func(t *testing.T) {
			s := newSiege(t)
			large, asked := s.write(s.noise(reference.MaxValue)), uint64(0)
			before, calm := s.poll().Shards, s.serveFor(time.Second)
			flooded := s.flood("c1", func(attacker *loop.Loop) {
				for shard, key := range large {
					calls := make([]frame.Call, 16)
					for i := range calls {
						asked++
						calls[i].Request = reference.Request{Op: reference.Get, Client: s.Charter.Named("c1").ID, Key: key}
						binary.BigEndian.PutUint64(calls[i].Request.Nonce[:], asked)
					}
					attacker.Send(transport.Peer{Member: s.Charter.Home(charter.Shard(shard))[seat]}, &frame.Requests{Calls: calls})
				}
			})
			if s.withstood("reads of large values"); flooded > 10*calm {
				t.Error("other clients' writes take over ten times as long")
			}
			var ended uint64
			for shard, now := range s.poll().Shards {
				ended += now.Epoch - before[shard].Epoch
			}
			t.Logf("%d epochs ended", ended)
		})
	}
}

// An incarnation costs a signature, and may say anything of any shard.
func TestInventedIncarnations(t *testing.T) {
	s := newSiege(t)
	s.Must(s.Kill(villain))
	s.write(nil)
	signer := s.signer(villain)
	var said [][]byte
	for _, shard := range s.poll().Shards {
		end := reference.Point{Index: 1 << 40}
		for _, statement := range []epoch.Statement{
			&closing.Report{Shard: shard.Shard, Epoch: shard.Epoch, Flags: closing.Stopped | closing.HasEnd, End: end, Asks: s.Charter.Servers()},
			&closing.Consent{Shard: shard.Shard, Number: shard.Epoch + 1},
			&epoch.Vouch{Shard: shard.Shard, Epoch: shard.Epoch, Point: end},
			&epoch.Successor{Next: epoch.Epoch{Shard: shard.Shard, Number: shard.Epoch + 1, Base: end}},
		} {
			said = append(said, statement.Append(nil))
		}
	}
	var invented uint64
	s.flood(villain, func(attacker *loop.Loop) {
		for range 20 {
			var incarnation chain.Incarnation
			invented++
			binary.BigEndian.PutUint64(incarnation[:], invented)
			parcel := &sealing.NewSealer(signer, incarnation, 1).Seal(chain.Nonce{}, said).Revealed()[0]
			attacker.Send(transport.Peer{Member: s.victim.ID}, &frame.Ping{Newest: parcel.Head()})
			attacker.Send(transport.Peer{Member: s.victim.ID}, &frame.Statements{Parcel: parcel})
		}
	})
	s.withstood("invented incarnations")
}

// A bound for each shard is no bound for a server that shares dozens with a rogue.
func TestLongHoardsInEveryShardAtOnce(t *testing.T) {
	labtest.Long(t)
	for _, behaviour := range []string{"heavy-offers", "endless-ledger"} {
		t.Run(behaviour, func(t *testing.T) {
			s := newSiege(t)
			s.Must(s.Rogue(villain, behaviour))
			s.By(time.Now().Add(30*time.Second), "the strike", func() error {
				s.write(nil)
				if _, struck := s.Struck(villain, behaviour); !struck {
					return errors.New("the rogue has had no opportunity")
				}
				return nil
			})
			s.serveFor(8 * time.Second)
			s.withstood(behaviour)
		})
	}
}
