package roguetest

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/history"
	"quayside.example/ledgerwatch/internal/lab/rogue"
	"quayside.example/ledgerwatch/wire"
)

func TestFramingAchievesNothing(t *testing.T) {
	tr := begin(t, lab.Terms{})
	tr.strike("frame")
	tr.Throughout(tr.Charter.Limits().Patience+time.Second, tr.honestTrusted)
	tr.awaitService()
}

func TestLongMischiefAchievesNothing(t *testing.T) {
	each(t, rogue.Harmless, func(t *testing.T, behaviour string) {
		tr := begin(t, lab.Terms{Retention: 4 * time.Second, Grace: 8 * time.Second})
		tr.load.Note("the order")
		tr.strike(behaviour)
		tr.Throughout(3*tr.Charter.Limits().Patience, tr.honestTrusted)
		for range 2 { // a shard might have served just before the rogue got to it
			tr.load.Mark()
			tr.By(time.Now().Add(servesWithin), "every shard to serve", func() error { return tr.load.Served(20) })
			tr.Throughout(tr.Charter.Limits().Patience, tr.honestTrusted)
		}
		h := tr.load.Stop()
		least, longest := tr.service(h, h.Notes[0].At)
		t.Logf("figures: %s: the worst shard gave %.0f%% of the best one's answers, and none was silent for over %.1f s", behaviour, 100*least, longest.Seconds())
		tr.ignoredOnlyTheVillain()
		tr.unharmed()
	})
}

// ignoredOnlyTheVillain demands that no honest replica was led to take another for a nuisance.
func (tr *trial) ignoredOnlyTheVillain() {
	tr.Helper()
	for _, m := range tr.honest() {
		log, err := os.ReadFile(tr.LogFile(m.Name))
		tr.Must(err)
		for line := range strings.Lines(string(log)) {
			if strings.Contains(line, "ignoring a peer") && !strings.Contains(line, " server="+villain+" ") {
				tr.Errorf("%s says: %s", m.Name, line)
			}
		}
	}
}

// service looks at the operations that began after a time. It returns the fewest answers that a
// shard gave, as a share of the most, and the longest that a shard went without giving one.
func (tr *trial) service(h history.History, since time.Duration) (least float64, longest time.Duration) {
	answers, end := make([][]time.Duration, tr.Charter.Shards()), h.Operations[len(h.Operations)-1].Call
	for _, o := range h.Operations {
		if o.Call >= since && o.Outcome == history.Answered {
			shard := tr.Charter.ShardOf(wire.Sum([]byte(o.Key)))
			answers[shard] = append(answers[shard], o.Return)
		}
	}
	var counts []int
	for _, times := range answers {
		counts = append(counts, len(times))
		times = append(times, since, end)
		slices.Sort(times)
		for i := range times[1:] {
			longest = max(longest, times[i+1]-times[i])
		}
	}
	return float64(slices.Min(counts)) / float64(slices.Max(counts)), longest
}

func TestLongFirmIsTrustedAgainAfterACut(t *testing.T) {
	long(t)
	for _, behaviour := range []string{rogue.Honest, "challenge-flood", "frame"} {
		t.Run(behaviour, func(t *testing.T) {
			t.Parallel()
			tr := begin(t, lab.Terms{})
			if behaviour != rogue.Honest {
				tr.strike(behaviour)
			}
			const firm, server = "f4", "s4"
			tr.Must(tr.Partition(firm))
			tr.Eventually("suspicion on both sides of the cut", func() error {
				all, err := tr.opinions()
				var inside, outside bool
				for _, o := range all {
					inside, outside = inside || o.of == server && o.state == "suspected", outside || o.about == server && o.state == "suspected"
				}
				if !inside || !outside {
					return errors.New("one side trusts the other still")
				}
				return err
			})
			tr.Throughout(2*tr.Charter.Limits().Patience, func() error { _, err := tr.opinions(); return err })

			healed := time.Now()
			tr.Must(tr.Heal())
			everyoneTrusted := func() error { return errors.Join(tr.honestTrusted(), tr.villainIs("trusted")()) }
			tr.By(healed.Add(trustedWithin), "everyone to be trusted", everyoneTrusted)
			t.Logf("figures: a firm cut off, rogue %s: everyone trusted after %.1f s", behaviour, time.Since(healed).Seconds())
			tr.Throughout(tr.Charter.Limits().Patience+time.Second, everyoneTrusted)
			tr.awaitService()
			tr.unharmed()
		})
	}
}
