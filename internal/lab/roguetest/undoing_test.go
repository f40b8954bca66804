package roguetest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/rogue"
	"quayside.example/ledgerwatch/wire"
)

// The leader acknowledges a write with one follower. It then goes back, and commits so much else with the other
// that the first needs a snapshot. That write is undone. It must never have been confirmed, and must be listed.
func TestLongForkUndoesOnlyWhatWasNotConfirmed(t *testing.T) {
	long(t)
	tr := begin(t, lab.Terms{})
	tr.load.Stop()
	shard, _ := rogue.ForkedShard(tr.Charter, tr.Charter.Named(villain).ID)
	keys := tr.keysOf(shard, 1500)
	key, others := keys[0], keys[1:]
	seats := tr.Charter.Seats(shard)
	loserFirm, winnerFirm := tr.Charter.Member(seats[1]).Firm, tr.Charter.Member(seats[2]).Firm
	loser, winner := tr.Charter.FirmName(loserFirm), tr.Charter.FirmName(winnerFirm)
	victim := tr.clients[loserFirm]

	tr.strike(rogue.Double)
	tr.Eventually("the doubled rogue to lead", func() error {
		r, err := victim.Put(tr.Context(), key, []byte(filling))
		if err != nil || r.Signed().Authenticator.Stream.Server != seats[0] {
			return errors.Join(errors.New("it does not"), err)
		}
		return victim.ConfirmResults(tr.Context(), r)
	})

	tr.Must(tr.Partition(winner))
	tr.strike(rogue.FirstBranch)
	undone, err := victim.Put(tr.Context(), key, []byte("undone"))
	tr.Must(err)
	verdict := make(chan error, 1)
	go func() { verdict <- victim.ConfirmResults(tr.Context(), undone) }()

	tr.Must(tr.SetCuts(lab.Cut{Names: []string{winner}}, lab.Cut{Names: []string{loser}}))
	tr.strike(rogue.SecondBranch)
	tr.Must(tr.Partition(loser))
	everybody := tr.clients
	tr.clients = everybody[winnerFirm : winnerFirm+1]
	tr.apply(client.Put, len(others), func(i int) []byte { return others[i] })
	tr.clients = everybody

	tr.Must(tr.Heal())
	tr.awaitProof("a fork that undoes a write", time.Now())
	tr.Eventually("the rogue to lose leadership", tr.deposed)
	tr.Eventually("honest servers to be trusted", tr.honestTrusted)
	got, err := victim.Get(tr.Context(), key)
	if tr.Must(err); string(got.Value) != filling {
		t.Fatalf("the key holds %q, so the write was not undone", got.Value)
	}
	ctx, cancel := context.WithTimeout(tr.Context(), provenWithin)
	defer cancel()
	select {
	case err := <-verdict:
		if !errors.Is(err, client.ErrUnconfirmed) {
			t.Errorf("the write is undone, and its confirmation gives %v", err)
		}
	case <-ctx.Done():
		t.Error("the write is undone, and its client is not told")
	}
	tr.Eventually("the write to be listed", func() error { return tr.listsDiscarded(key) })
	tr.apply(client.Get, len(others), func(i int) []byte { return others[i] })
	tr.apply(client.Get, fillers*tr.Charter.Shards(), filler)
}

// keysOf returns so many keys of a shard, outside the load.
func (tr *trial) keysOf(shard charter.Shard, n int) (keys [][]byte) {
	for i := 0; len(keys) < n; i++ {
		if key := fmt.Appendf(nil, "other/%d", i); tr.Charter.ShardOf(wire.Sum(key)) == shard {
			keys = append(keys, key)
		}
	}
	return keys
}

// listsDiscarded checks that a gateway lists just one write as undone by the villain, and that it is of a key.
func (tr *trial) listsDiscarded(key []byte) error {
	body, err := tr.gateways()[0].Call(tr.Context(), http.MethodGet, "/v1/discarded/"+villain, nil)
	var list client.Discards
	if err := errors.Join(err, json.Unmarshal(body, &list)); err != nil {
		return err
	}
	if len(list.Writes) != 1 || !slices.Equal(list.Writes[0].Key, key) || !list.Writes[0].Checked {
		return fmt.Errorf("the gateway lists %s", body)
	}
	return nil
}
