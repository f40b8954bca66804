package hostiletest

import (
	"fmt"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// supplyInPlaceOf stops a server, and has its address list some versions as given up, and supply them too.
// A replica does both until it has fetched the surviving branch's history.
func supplyInPlaceOf(s *labtest.Scene, server *charter.Member, versions []*replica.Version) {
	s.Must(s.Kill(server.Name))
	cfg, err := s.ClientConfig(server.Name)
	s.Must(err)
	l, err := loop.Open(loop.Config{Charter: cfg.Charter, Key: cfg.Key, Listen: server.Address, Logger: cfg.Logger})
	s.Must(err)
	s.Cleanup(func() { _ = l.Close() })
	var encoded [][]byte
	for _, v := range versions {
		encoded = append(encoded, v.Append(nil))
	}
	answer := func(from transport.Peer, f frame.Frame) {
		switch ask := f.(type) {
		case *frame.DiscardedAsk:
			l.Send(from, &frame.Versions{ID: ask.ID, Shard: ask.Shard, Versions: encoded})
		case *frame.VersionsAsk:
			l.Send(from, &frame.Versions{ID: ask.ID, Shard: ask.Shard, Versions: encoded})
		}
	}
	go func() {
		for {
			select {
			case e := <-l.Events:
				e.Run(answer)
			case <-s.Context().Done():
				return
			}
		}
	}()
}

// The lost branch goes on from two true versions, and its replica also lists a second copy of its last write but one, cut from the log.
func TestALostBranchIsListedAtItsRevisionsWhileItsReplicaIsRefilled(t *testing.T) {
	t.Parallel()
	s := labtest.Stage(t, lab.Config{Terms: lab.Terms{Servers: 4, Shards: 1, Clients: 2}, Procs: 2})
	c, key, seats := s.Client("c1"), []byte("k"), s.Charter.Seats(0)
	for i := range 2 {
		_, err := c.Put(s.Context(), key, fmt.Append(nil, i))
		s.Must(err)
	}
	history, err := c.History(s.Context(), key, client.HistoryOptions{})
	s.Must(err)
	writer, err := s.ClientConfig("c2")
	s.Must(err)
	signer := chain.Signer{Member: s.Charter.Named("c2").ID, Union: s.Charter.Union(), Key: writer.Key}
	branch, want := history.Versions, []uint64(nil)
	for seq := uint64(1); seq <= 3; seq++ {
		last := branch[0].Link()
		v := &replica.Version{Revision: last.Revision + 1, OfKey: last, OfShard: last, Write: replica.Request{
			Op: replica.Put, Client: signer.Member, Key: key, Value: wire.Sum([]byte("v")), Size: 1, Session: 1, Seq: seq, Done: seq,
		}}
		replica.SignWrites(signer, []*replica.Request{&v.Write})
		branch, want = slices.Insert(branch, 0, v), append(want, v.Revision)
	}
	retry := &replica.Version{Revision: branch[0].Revision + 1, Write: branch[1].Write}
	supplyInPlaceOf(s, s.Charter.Member(seats[2]), slices.Insert(branch, 0, retry))

	var list *client.Discards
	s.Eventually("all three to answer", func() (err error) {
		if list, err = c.Discarded(s.Context(), seats[0]); err == nil && len(list.Silent) > 0 {
			err = fmt.Errorf("%v do not answer", list.Silent)
		}
		return err
	})
	var have []uint64
	for _, w := range list.Writes {
		have = append(have, w.Write.Revision)
	}
	if !slices.Equal(have, want) {
		t.Fatalf("the revisions %v are listed, and not %v", have, want)
	}
}
