package gateway_test

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// An apiPinner is a follower that does all its work, but sends a client an authenticator for a position
// that it never reaches, a few times a second, and answers no challenge about those. That proves nothing.
type apiPinner struct {
	*server.Node
	signer chain.Signer
	victim transport.Peer
	sentAt time.Time
	sent   uint64
}

func (n *apiPinner) Handle(from transport.Peer, f frame.Frame) {
	if !n.Checker.Charter().Member(from.Member).Server {
		n.victim = from
	}
	if _, challenged := f.(*frame.Evidence); !challenged {
		n.Node.Handle(from, f)
	}
}

func (n *apiPinner) Seal() (server.Batch, error) {
	batch, err := n.Node.Seal()
	if n.victim.Member != 0 && time.Since(n.sentAt) > 300*time.Millisecond {
		n.sentAt, n.sent = time.Now(), n.sent+1
		stream := chain.Stream{Server: n.signer.Member, Incarnation: n.Incarnation(), Number: 1}
		a := n.signer.Authenticate(stream, 1<<30+n.sent, wire.Hash{1}, wire.Hash{2})
		batch.Frames = append(batch.Frames, frame.Outgoing{To: n.victim, Frame: &frame.Parcel{Seal: a.Parcel(), Items: make([]frame.Item, 1)}})
	}
	return batch, err
}

// The folder `receipts` is for those of the last few seconds, until they are confirmed. A rogue must not be able to fill the disk.
func TestBugOneRogueKeepsAllOfAClientsReceiptsOnItsDisk(t *testing.T) {
	knownbug.Open(t, "C5", "bytes, and the next start loads")
	t.Parallel()
	u := newUnionOf(t, 4, 4, 1)
	rogue := u.Seats(0)[2]
	for _, id := range u.Servers() {
		cfg := server.Config{Charter: u.Charter, Key: chartertest.KeyOf(u.Charter, id), Dir: u.dirs[id], Logger: logger(t, u.Member(id).Name)}
		if id == rogue {
			cfg.NewCore = func(c server.NodeConfig) (server.Core, error) {
				node, err := server.NewNode(c)
				return &apiPinner{Node: node, signer: chain.Signer{Member: id, Union: u.Union(), Key: c.Key}}, err
			}
		}
		u.run(t, cfg)
	}
	cfg := client.Config{Charter: u.Charter, Key: chartertest.Key("c1"), Dir: t.TempDir(), Watch: true, Logger: logger(t, "c1")}
	c := must(client.Open(cfg))
	defer func() { c.Close() }()
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	must(c.Put(ctx, []byte("k"), nil))

	const rounds, atOnce = 200, 50
	results := make([]*client.Result, rounds*atOnce)
	for round := range rounds {
		var reads sync.WaitGroup
		for i := range atOnce {
			reads.Go(func() { results[round*atOnce+i] = must(c.Get(ctx, []byte("k"))) })
		}
		reads.Wait()
		time.Sleep(40 * time.Millisecond)
	}
	must(0, c.ConfirmResults(ctx, results...))
	time.Sleep(20 * time.Second)

	waiting := c.Status().Receipts
	must(0, c.Close())
	var size int64
	for _, file := range must(os.ReadDir(filepath.Join(cfg.Dir, "receipts"))) {
		size += must(file.Info()).Size()
	}
	c = must(client.Open(cfg))
	if held := c.Status().Receipts; held > len(results)/4 {
		t.Fatalf("all %d results were confirmed 20 s ago, and %d authenticators of %s wait; but the folder has %d bytes, and the next start loads %d receipts",
			len(results), waiting, u.Member(rogue).Name, size, held)
	}
}
