package roguetest

import (
	"errors"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/rogue"
)

func TestFramingAchievesNothing(t *testing.T) {
	tr := begin(t, lab.Terms{})
	tr.strike("frame")
	tr.throughout(tr.Charter.Limits().Patience+time.Second, tr.honestTrusted)
	tr.awaitService()
}

func TestLongMischiefAchievesNothing(t *testing.T) {
	each(t, rogue.Harmless, func(t *testing.T, behaviour string) {
		tr := begin(t, lab.Terms{Retention: 4 * time.Second, Grace: 8 * time.Second})
		tr.strike(behaviour)
		tr.throughout(3*tr.Charter.Limits().Patience, tr.honestTrusted)
		tr.awaitService()
		tr.linearizable()
	})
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
			tr.must(tr.Partition(firm))
			tr.eventually("suspicion on both sides of the cut", func() error {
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
			tr.throughout(2*tr.Charter.Limits().Patience, func() error { _, err := tr.opinions(); return err })

			healed := time.Now()
			tr.must(tr.Heal())
			everyoneTrusted := func() error { return errors.Join(tr.honestTrusted(), tr.villainIs("trusted")()) }
			tr.by(healed.Add(trustedWithin), "everyone to be trusted", everyoneTrusted)
			t.Logf("figures: a firm cut off, rogue %s: everyone trusted after %.1f s", behaviour, time.Since(healed).Seconds())
			tr.throughout(tr.Charter.Limits().Patience+time.Second, everyoneTrusted)
			tr.awaitService()
			tr.linearizable()
		})
	}
}
