package scenariotest

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// K26. The keys have been written since, so no member can leap over them.
func TestAListingKeepsItsProgressAmongDeletedKeys(t *testing.T) { listAmongDeletedKeys(t, false) }

// The keys are written again after the first unfinished page, and must not show.
func TestAnUnfinishedListingKeepsItsFreshRevision(t *testing.T) { listAmongDeletedKeys(t, true) }

// Each try has time for only a few rounds, and each claim for a dozen keys.
func listAmongDeletedKeys(t *testing.T, isFresh bool) {
	play(t, sim.Setting{Shards: 3}, func(s *scene) {
		const keys = 300
		s.writeMany(reference.Put, keys)
		s.writeMany(reference.Delete, keys)
		want, got := []string{"k"}, []string(nil)
		var revision uint64
		for _, i := range []int{3, 140, 141, 290} {
			want = append(want, string(numberedKey(i)))
			revision = s.put(alice, string(numberedKey(i)), "v")
		}
		first := session.Range{Span: everything, Limit: 2, Revision: revision}
		if isFresh {
			first.Revision, first.From, want = 0, string(numberedKey(4)), want[2:]
		} else {
			s.writeMany(reference.Put, keys)
		}
		rounds := map[any]bool{}
		s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
			if ask, ok := f.(*frame.ClaimsAsk); ok {
				// Each round asks some member for rows. A check of an earlier page does not, and is no round.
				if slices.ContainsFunc(ask.Parts, func(p frame.Part) bool { return p.Detail != reference.NoRows }) {
					rounds[ask.ID] = true
				}
				if len(rounds) > 2 {
					return nil
				}
				at, brief := 0, *ask
				_, _ = fmt.Sscanf(max(ask.Query.Spans[0].From, ask.Parts[0].Start), "n%d", &at) // any other key comes first
				brief.Stop = min(ask.Stop, string(numberedKey(at+12)))
				return &brief
			}
			return f
		})
		briefly := func(r session.Range, _ time.Duration, done func(*session.Listing, error)) func() {
			clear(rounds)
			return s.Session(bob).Range(r, second, done)
		}
		unfinishedPages := 0
		for page := (&session.Listing{More: true, Next: first}); page.More; {
			var err error
			page, err = outcomeOf(s, briefly, page.Next)
			if unfinished, ok := errors.AsType[*session.UnfinishedError](err); ok && unfinishedPages < keys {
				page = &unfinished.Listing
				if unfinishedPages++; isFresh && unfinishedPages == 1 {
					s.writeMany(reference.Put, keys)
				}
				if page.Revision < revision || page.Next.Revision != page.Revision {
					s.Errorf("an unfinished page at %d goes on at %d, after a write at %d", page.Revision, page.Next.Revision, revision)
				}
			} else if err != nil {
				s.Fatal(err)
			}
			for _, r := range page.Records {
				got = append(got, string(r.Key))
			}
		}
		if !slices.Equal(got, want) || unfinishedPages == 0 {
			s.Errorf("with %d unfinished pages the listing has %q, and not %q", unfinishedPages, got, want)
		}
	})
}
