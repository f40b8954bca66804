package roguetest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/rogue"
	"quayside.example/ledgerwatch/wire"
)

// each runs a test for every behaviour that must end in one way.
func each(t *testing.T, ends string, test func(t *testing.T, behaviour string)) {
	long(t)
	for _, b := range rogue.Behaviours() {
		if b.Ends == ends {
			t.Run(b.Name, func(t *testing.T) {
				t.Parallel()
				test(t, b.Name)
			})
		}
	}
}

func TestWrongValueIsProven(t *testing.T) { proven(t, "wrong-value", time.Second) }
func TestOffsetForkIsProven(t *testing.T) { proven(t, "fork-offset", time.Second) }

func TestLongLiesAreProven(t *testing.T) {
	each(t, rogue.Proven, func(t *testing.T, behaviour string) { proven(t, behaviour, 0) })
}

func proven(t *testing.T, behaviour string, patience time.Duration) {
	tr := begin(t, lab.Terms{Patience: patience})
	tr.Must(tr.Rogue(villain, behaviour))
	if behaviour == "false-grant" {
		_, shard := tr.villainsKey()
		peer := tr.Charter.Member(tr.Charter.Seats(shard)[1]).Name
		tr.Must(tr.Kill(peer))
		tr.Must(tr.Start(peer))
	}
	v := tr.awaitProof(behaviour, tr.awaitStrike(behaviour))
	// Each branch of a fork replays cleanly, and no other behaviour forks.
	if strings.HasPrefix(behaviour, "fork") != (v.Kind == "fork") {
		t.Errorf("%s is proven by a %s, so the rogue does not do what it says", behaviour, v.Kind)
	}
	tr.carryOn()
	tr.unharmed()
}

// With the load stopped, the lie can only be told to the one who is reading.
func TestLongALieIsRefused(t *testing.T) {
	long(t)
	for _, reader := range []string{"client", "gateway"} {
		t.Run(reader, func(t *testing.T) {
			t.Parallel()
			tr := begin(t, lab.Terms{})
			key, c := tr.quietKey()
			get := func() ([]byte, error) {
				return tr.gateways()[0].Call(tr.Context(), http.MethodGet, "/v1/kv/"+string(key), nil)
			}
			if reader == "client" {
				get = func() ([]byte, error) {
					got, err := c.Get(tr.Context(), key)
					if err != nil {
						return nil, err
					}
					return got.Value, nil
				}
			}
			tr.Must(tr.Rogue(villain, "wrong-value"))
			tr.Eventually("the lie", func() error {
				if value, err := get(); err != nil || string(value) != filling {
					t.Fatalf("the %s reads %q (%v)", reader, value, err)
				}
				_, err := tr.struck("wrong-value")
				return err
			})
			tr.awaitProof("wrong-value, to one "+reader, tr.awaitStrike("wrong-value"))
		})
	}
}

// A reply from a private branch has a true result and two signatures, so the client accepts it.
func TestLongConfirmFailsForAForkedReceipt(t *testing.T) {
	long(t)
	tr := begin(t, lab.Terms{})
	key, c := tr.quietKey()
	tr.Must(tr.Rogue(villain, "fork-client"))
	tr.Eventually("the fork", func() error {
		_, err := c.Get(tr.Context(), key)
		tr.Must(err)
		_, err = tr.struck("fork-client")
		return err
	})
	if err := c.Confirm(tr.Context()); !errors.Is(err, client.ErrUnconfirmed) {
		t.Fatalf("Confirm returns %v for a receipt that no witness can find", err)
	}
}

// quietKey stops the load, and has the bystander write and confirm a key that the villain serves.
func (tr *trial) quietKey() ([]byte, *client.Client) {
	tr.Helper()
	tr.load.Stop()
	key, _ := tr.villainsKey()
	c := tr.Client(bystander)
	_, err := c.Put(tr.Context(), key, []byte(filling))
	tr.Must(err)
	tr.Must(c.Confirm(tr.Context()))
	return key, c
}

// The lie comes amid reads of keys that are all different, which is what makes a
// segment's proof nodes many.
func TestLongProofIsSmallOnALargeShard(t *testing.T) {
	long(t)
	tr := begin(t, lab.Terms{})
	_, shard := tr.villainsKey()
	var keys [][]byte
	for n := 0; len(keys) < 100_000; n++ {
		if key := fmt.Append(nil, "account/", n); tr.Charter.ShardOf(wire.Sum(key)) == shard {
			keys = append(keys, key)
		}
	}
	tr.apply(client.Put, len(keys), func(i int) []byte { return keys[i] })
	tr.load.Stop() // or the lie might be on another shard
	tr.apply(client.Get, 2000, func(int) []byte { return keys[rand.IntN(len(keys))] })
	tr.Must(tr.Rogue(villain, "wrong-value"))
	tr.apply(client.Get, 500, func(int) []byte { return keys[rand.IntN(len(keys))] })
	tr.awaitProof(fmt.Sprintf("wrong-value among %d keys", len(keys)), tr.awaitStrike("wrong-value"))
}

const extraClients = 320

// The quiet client reads once and says nothing more. It is one of over 300 that
// are connected to the rogue and hold its receipts.
func TestLongOneForkedMessageAmongManyPeers(t *testing.T) {
	long(t)
	tr := begin(t, lab.Terms{Clients: loadClients + 1 + extraClients})
	key, _ := tr.villainsKey()
	quiet := tr.Client(bystander)
	_, err := quiet.Put(tr.Context(), key, []byte("100"))
	tr.Must(err)

	var peers []*client.Client
	for _, name := range tr.LoadClients()[loadClients+1:] {
		peers = append(peers, tr.Client(name))
	}
	answers := make(chan error, len(peers))
	chatter := func() error {
		var failed error
		for _, c := range peers {
			c.Start(client.Op{Kind: client.Get, Key: key}, labtest.Patience, func(_ *client.Result, err error) { answers <- err })
		}
		for range peers {
			failed = errors.Join(failed, <-answers)
		}
		return failed
	}
	tr.Throughout(3*time.Second, chatter)
	stop, stopped := make(chan struct{}), make(chan error)
	go func() {
		for {
			select {
			case <-stop:
				stopped <- nil
				return
			case <-time.After(time.Second / 2):
				if err := chatter(); err != nil {
					<-stop
					stopped <- err
					return
				}
			}
		}
	}()
	defer func() { close(stop); tr.Must(<-stopped) }()

	tr.Must(tr.Rogue(villain, "fork-client"))
	if _, struck := tr.Struck(villain, "fork-client"); struck {
		t.Fatal("the rogue struck at another client than the quiet one")
	}
	_, err = quiet.Get(tr.Context(), key)
	tr.Must(err)
	tr.awaitProof(fmt.Sprintf("fork-client among %d clients", len(peers)), tr.awaitStrike("fork-client"))
	tr.carryOn()
	tr.unharmed()
}

// One server is down when the lie is told, and a firm is cut off with its gateway.
func TestLongProofReachesThoseWhoWereAway(t *testing.T) {
	long(t)
	tr := begin(t, lab.Terms{})
	_, shard := tr.villainsKey()
	outside := tr.Charter.Outside(shard)
	server, firm := tr.Charter.Member(outside[0]).Name, tr.Charter.FirmName(tr.Charter.Member(outside[1]).Firm)
	tr.away = []string{server, firm}
	tr.Must(tr.Kill(server))
	tr.Must(tr.Partition(firm))
	tr.awaitProof("wrong-value, with a server and a firm away", tr.strike("wrong-value"))
	// Whoever first made the proof restarts too, and must still have it.
	for _, id := range tr.Charter.Seats(shard) {
		if name := tr.Charter.Member(id).Name; name != villain {
			tr.Must(tr.Kill(name))
			tr.Must(tr.Start(name))
		}
	}
	for _, g := range tr.Manifest().Gateways {
		if _, _, err := tr.fetch(g, "deviation"); g.Firm == firm && err == nil {
			t.Fatal("the gateway that is cut off has the proof already")
		}
	}

	tr.away = nil
	back := time.Now()
	tr.Must(tr.Start(server))
	tr.Must(tr.Heal())
	tr.awaitProof("from their return", back)
	tr.carryOn()
	tr.unharmed()
}

// By the end no server retains the lie: the rogue's disk is gone, and the others
// have truncated their logs since.
func TestLongProofOutlivesTheLog(t *testing.T) {
	long(t)
	tr := begin(t, lab.Terms{Retention: 2 * time.Second, Grace: 4 * time.Second})
	key, shard := tr.villainsKey()
	tr.awaitProof("wrong-value, before truncation", tr.strike("wrong-value"))
	tr.Must(tr.Wipe(villain))
	tr.Eventually("the rogue to lose leadership", tr.deposed)

	// A receipt from after the lie is released only once all before it is.
	result, err := tr.Client(bystander).Put(tr.Context(), key, []byte("later"))
	tr.Must(err)
	receipt := tr.save(result.Receipt())
	tr.Eventually(fmt.Sprint("shard ", shard, " to be truncated"), func() error {
		if v := tr.audit(receipt); v.Verdict != "none" || v.exit != 9 || !v.Released || v.Entries > 0 {
			return errors.New(v.Text)
		}
		return nil
	})
	for _, g := range tr.gateways() {
		proof, _, err := tr.fetch(g, "deviation")
		tr.Must(err)
		tr.convict(proof)
	}
	tr.carryOn()
	tr.unharmed()
}
