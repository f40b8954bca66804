package transfer_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/transfer"
)

// A trade is put as settled before it is deleted as pending, so at no moment does the shard lack both.
// The listing is interrupted after a page, and resumed.
func TestBugResumedListingMixesTwoMomentsOfOneShard(t *testing.T) {
	t.Parallel()
	u := start(t, 1)
	const pairs = 1500
	pending, settled := map[string]string{}, map[string]string{}
	for i := range pairs {
		pending[fmt.Sprint("pending/", i)], settled[fmt.Sprint("settled/", i)] = "v", "v"
	}
	u.put(pending)

	g, listing := u.gateway("c1"), new(transfer.Listing)
	var keys []string
	wantError(t, "interrupted")(nil, g.List(t.Context(), listing, new(transfer.Meter), func(found [][]byte) error {
		if len(keys) > 0 {
			return errors.New("interrupted")
		}
		for _, key := range found {
			keys = append(keys, string(key))
		}
		return nil
	}))
	u.put(settled)
	u.each(pending, func(ctx context.Context, key []byte, _ string) { must(u.client.Delete(ctx, key)) })
	resumed := func() *transfer.Listing {
		l := new(transfer.Listing)
		must(0, l.Place.UnmarshalText(must(listing.Place.MarshalText())))
		return l
	}
	keys = append(keys, must(u.list(g, resumed()))...)
	if slices.Sort(keys); !slices.Equal(keys, slices.Sorted(maps.Keys(pending))) {
		t.Fatalf("it lists %d keys, from %s to %s, and not the %d that there were when it began", len(keys), keys[0], keys[len(keys)-1], pairs)
	}

	dropped := meddling(g, "POST", func(_ int64, answer *http.Response) { replace(answer, 404, []byte(`{"outcome": "absent"}`)) })
	dropped.Patience = 3 * time.Second
	if _, err := u.list(dropped, resumed()); !errors.Is(err, transfer.ErrMomentGone) {
		t.Fatalf("when that state is no longer kept: %v", err)
	}
}
