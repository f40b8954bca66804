package gateway

import (
	"context"
	"fmt"
	"testing"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/archive"
	"quayside.example/ledgerwatch/replica"
)

// The search covers every kept receipt, and a busy key has more versions since its oldest than one call can read.
func TestMissingGoesOnPastAHistoryThatIsTooLongToRead(t *testing.T) {
	write := func(revision uint64) keptWrite {
		return keptWrite{archive.Receipt{Revision: revision}, new(replica.Reply)}
	}
	newest := &replica.Version{Revision: 900, OfKey: replica.Link{Revision: 800}}
	missing, err := searchHistory([]byte("busy"), []keptWrite{write(900), write(850), write(5)}, newest.Link(), func(from replica.Link, _ uint64) ([]*replica.Version, error) {
		if from == newest.Link() {
			return []*replica.Version{newest}, nil
		}
		return nil, fmt.Errorf("%w: %w", client.ErrRefused, context.DeadlineExceeded)
	})
	if err != nil || len(missing) != 2 || missing[0].Revision != 850 || missing[0].Unsure || !missing[1].Unsure {
		t.Fatalf("it lists %+v (%v), and should list revision 850 as missing and 5 as unsure", missing, err)
	}
}
