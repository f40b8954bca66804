package gateway

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/gateway/archive"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// MissingPath is where a gateway says which of its acknowledged writes are not in their keys' histories.
const MissingPath = "/v1/missing"

const (
	missingPage = 2048 // receipts that one request looks at
	keysAtOnce  = 64
)

// Missing is one page of the search for missing writes.
type Missing struct {
	Since   time.Time      `json:"since"`
	Checked int            `json:"checked"`
	Writes  []MissingWrite `json:"missing"`
	Next    string         `json:"next,omitempty"` // what to give as after, unless this page is the last
}

// A MissingWrite was acknowledged, and is not in its key's history.
type MissingWrite struct {
	Key      []byte    `json:"key"`
	Revision uint64    `json:"revision"`
	Op       string    `json:"op"`
	Time     time.Time `json:"time"`
	Unsure   bool      `json:"unsure"` // the gateway may not read the key, or its history is not to be had that far back, or not in time
}

// A keptWrite is a kept receipt with the reply in it.
type keptWrite struct {
	archive.Receipt
	reply *replica.Reply
}

func (g *Gateway) serveMissing(w http.ResponseWriter, r *http.Request) {
	query, problem := front.Query(r, "since", "after")
	if problem != nil {
		sendProblem(w, problem)
		return
	}
	page, problem := g.findMissing(r.Context(), query.Get("since"), query.Get("after"))
	if problem != nil {
		sendProblem(w, problem)
		return
	}
	front.SendJSON(w, http.StatusOK, page)
}

func (g *Gateway) findMissing(ctx context.Context, since, after string) (*Missing, *Problem) {
	if g.receipts == nil {
		return nil, errNotKept
	}
	// The time that a restore names is by servers' clocks, and says nothing of the times in the archive.
	page := &Missing{Since: time.Unix(0, 0).UTC(), Writes: []MissingWrite{}}
	cursor, err := hex.DecodeString(after)
	if since != "" && err == nil {
		page.Since, err = time.Parse(time.RFC3339, since)
	}
	if err != nil {
		return nil, Invalid.Because("give since as a time like 2027-01-31T09:00:00Z, and after as the last page gave it")
	}
	kept, next, err := g.cfg.Archive.Since(page.Since, cursor, missingPage)
	if err == nil {
		page.Checked, page.Next = len(kept), hex.EncodeToString(next)
		err = g.lookUp(ctx, kept, page)
	}
	if err != nil {
		return nil, Refused.Because("cannot look for the writes: %v", err)
	}
	return page, nil
}

// lookUp adds to a page the writes that are missing.
func (g *Gateway) lookUp(ctx context.Context, kept []archive.Receipt, page *Missing) (failed error) {
	byKey := map[string][]keptWrite{}
	for _, k := range kept {
		item, err := evidence.Decode(g.charter().Union(), k.Receipt)
		receipt, ok := item.(*evidence.Receipt)
		if !ok {
			return errors.Join(errors.New("a kept receipt is damaged"), err)
		}
		reply, err := replica.ParseReply(receipt.Entry)
		if err != nil {
			return err
		}
		if changedNothing := reply.Request.Op == replica.Delete && reply.Record.Revision == 0; !changedNothing {
			byKey[string(reply.Request.Key)] = append(byKey[string(reply.Request.Key)], keptWrite{k, reply})
		}
	}
	var mu sync.Mutex
	var looking sync.WaitGroup
	turns := make(chan struct{}, keysAtOnce)
	for key, writes := range byKey {
		turns <- struct{}{}
		looking.Go(func() {
			missing, err := g.missingOf(ctx, []byte(key), writes)
			<-turns
			mu.Lock()
			defer mu.Unlock()
			page.Writes, failed = append(page.Writes, missing...), cmp.Or(failed, err)
		})
	}
	looking.Wait()
	return failed
}

// missingOf follows a key's history back past some writes, and returns those that it does not meet.
func (g *Gateway) missingOf(ctx context.Context, key []byte, writes []keptWrite) ([]MissingWrite, error) {
	ctx, cancel := context.WithTimeout(ctx, g.cfg.Timeout)
	defer cancel()
	result, err := g.client.Do(ctx, client.Op{Kind: client.Get, Key: key, Heads: true})
	if errors.Is(err, client.ErrDenied) { // it may write the key but not read it, and so cannot tell
		return listMissing(key, writes, math.MaxUint64), nil
	} else if err != nil {
		return nil, err
	}
	return searchHistory(key, writes, result.Heads.OfKey, func(from replica.Link, above uint64) ([]*replica.Version, error) {
		return g.client.Versions(ctx, g.charter().ShardOf(wire.Sum(key)), from, replica.AlongKey, above, evidence.MaxPage)
	})
}

// searchHistory does that from the history's head. If there are more versions than
// can be read in time, it stops as where they have expired: one busy key must not fail the search for all.
func searchHistory(key []byte, writes []keptWrite, link replica.Link, page func(from replica.Link, above uint64) ([]*replica.Version, error)) ([]MissingWrite, error) {
	oldest := slices.MinFunc(writes, func(a, b keptWrite) int { return cmp.Compare(a.Revision, b.Revision) }).Revision
	for link.Revision >= oldest {
		versions, err := page(link, oldest-1)
		if err != nil && !errors.Is(err, context.DeadlineExceeded) {
			return nil, err
		} else if len(versions) == 0 {
			break
		}
		writes = slices.DeleteFunc(writes, func(w keptWrite) bool { return w.isAmong(versions) })
		link = versions[len(versions)-1].OfKey
	}
	return listMissing(key, writes, link.Revision), nil
}

// listMissing describes writes that were not met in a history, of which the revisions up to unread could not be read.
func listMissing(key []byte, writes []keptWrite, unread uint64) (missing []MissingWrite) {
	for _, w := range writes {
		missing = append(missing, MissingWrite{Key: key, Revision: w.Revision, Op: w.Op, Time: w.Time, Unsure: w.Revision <= unread})
	}
	return missing
}

// isAmong reports whether the write left one of some versions, which are newest first. After a restore another may have its revision.
func (w keptWrite) isAmong(versions []*replica.Version) bool {
	i, found := slices.BinarySearchFunc(versions, w.Revision, func(v *replica.Version, revision uint64) int { return cmp.Compare(revision, v.Revision) })
	return found && bytes.Equal(versions[i].Write.AppendBody(nil), w.reply.Request.AppendBody(nil))
}
