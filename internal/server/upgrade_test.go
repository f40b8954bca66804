package server

import (
	"errors"
	"fmt"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

func switchTo(rules int) charter.Change {
	return charter.Change{Kind: charter.SetTerm, Name: "rules", Term: fmt.Sprint(rules)}
}

// The replicas hear of the switch at different times, and one hears of it only after it has been enacted.
// Under the later rules a tombstone names who deleted the key, so the state shows which rules applied.
func TestRulesSwitchAtOneIndexOnEveryReplica(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	remove := func(key string) {
		u.put(key, "v")
		u.do(session.Op{Kind: replica.Delete, Key: []byte(key)})
	}
	disk := u.backup(2)
	u.switchOff(2)
	remove("before")
	u.amend(switchTo(replica.NewestRules))
	remove("after")
	u.start(u.seats[2], disk, 2)
	u.writeMuch()
	u.expectHealth()
	for seat := range replica.NoSeat {
		for key, deleter := range map[string]charter.ID{"before": 0, "after": u.client} {
			record, err := u.shard(seat).replica.Lookup(u.shard(seat).state, wire.Sum([]byte(key)))
			if u.must(err); !record.Deleted() || charter.ID(record.Writer) != deleter {
				t.Errorf("seat %d has %+v for the key %q", seat, record, key)
			}
		}
	}
	clean := false
	dispute.StartAudit(u.session.Disputes(), u.head(0), func() { clean = true })
	u.await(promised, "the log on both sides of the switch is audited", func() bool { return clean })
}

// A program that went on under the wrong rules would sign a deviation, or see one in an honest log.
func TestProgramThatLacksTheRulesStopsAndJudgesNothing(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	later := chartertest.Amended(u.charter, switchTo(replica.NewestRules+1))
	n := u.node(1)
	n.Handle(transport.Peer{Member: u.seats[0]}, &frame.News{Amendments: later.Amendments(0)})
	if _, err := n.Seal(); !errors.Is(err, replica.ErrUnknownRules) {
		t.Fatalf("the server says: %v", err)
	}
	u.losePower(1, 2)
	if u.expectHealth(); u.node(1).charter().Version() != 0 {
		t.Error("the amendment has reached the disk")
	}

	edition := replica.EditionOf(later, 0)
	if _, err := edition.Terms(chain.NewChecker(later).Charter(), 0); !errors.Is(err, replica.ErrUnknownRules) {
		t.Errorf("a stream under the later rules is judged: %v", err)
	}
	u.lose(func(from, _ charter.ID, _ frame.Frame) bool { return from == u.client })
	u.must(u.session.Learn(later))
	if _, err := u.try(readOfTheKey); !errors.Is(err, session.ErrRefused) || !errors.Is(err, replica.ErrUnknownRules) {
		t.Errorf("the client says: %v", err)
	}
}
