package transfer_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/transfer"
	"quayside.example/ledgerwatch/replica"
)

// Firm f2 may neither read nor write the key. But nothing keeps it from writing under .imported/ in the old
// union, which has never had an import, and so has no rule for that.
func TestBugAnotherFirmReplacesAKeysImportedHistory(t *testing.T) {
	knownbug.Open(t, "A13", "the key was written once, but the importer has stored")
	t.Parallel()
	from, to, ctx, meter := start(t, 1), start(t, 2), t.Context(), new(transfer.Meter)
	key := []byte("f1/own")
	from.put(map[string]string{string(key): "f2 owes f1"})

	rogue := must(client.Open(client.Config{Charter: from.Charter, Key: chartertest.Key("c2"), Logger: from.logger}))
	defer rogue.Close()
	var invented []*replica.Version
	for revision := range uint64(4000) {
		write := replica.Request{Op: replica.Delete, Client: from.Named("c1").ID, Key: key, Signature: make([]byte, 300)}
		invented = append(invented, &replica.Version{Revision: 1000 + revision, Write: write})
	}
	forged, _ := export.Imported{}.Merge(export.PastOf(from.Charter, invented...))
	if _, err := rogue.Put(ctx, export.HistoryKey(key), forged.File()); errors.Is(err, client.ErrRefused) {
		return
	}

	path := filepath.Join(t.TempDir(), "export")
	must(from.gateway("c1").Export(ctx, transfer.ExportOptions{Path: path}, meter))
	must(to.gateway("c1").Import(ctx, transfer.ImportOptions{Path: path, Charter: from.Charter}, meter))

	history := must(export.ParseImported(must(to.client.Get(ctx, export.HistoryKey(key))).Value))
	if past, err := history.Check(from.Charter); err != nil || len(past.Versions) != 1 {
		t.Fatalf("the key was written once, but the importer has stored %d versions, the newest being %q; the verifier says: %v",
			len(history[0].Versions), history[0].Writes()[len(history[0].Versions)-1], err)
	}
}

// A trade is put as settled before it is deleted as pending, so at no moment does the shard lack both.
// The listing is interrupted after a page, and resumed.
func TestBugResumedListingMixesTwoMomentsOfOneShard(t *testing.T) {
	knownbug.Open(t, "W10", "trades are listed neither as pending nor as settled, though each was a")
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
	resumed := new(transfer.Listing)
	must(0, resumed.Place.UnmarshalText(must(listing.Place.MarshalText())))
	rest, err := u.list(g, resumed)
	if keys = append(keys, rest...); err != nil {
		t.Logf("the listing says that it cannot go on: %v", err)
		return
	}
	absent := 0
	for i := range pairs {
		if !slices.Contains(keys, fmt.Sprint("pending/", i)) && !slices.Contains(keys, fmt.Sprint("settled/", i)) {
			absent++
		}
	}
	if absent > 0 {
		t.Fatalf("%d of %d trades are listed neither as pending nor as settled, though each was always one or both", absent, pairs)
	}
}
