package scenariotest

import (
	"fmt"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

const cash, trade = "{desk}/cash", "{desk}/trades/1"

var desk, trades = reference.Prefix([]byte("{desk}")), reference.Prefix([]byte("{desk}/trades/"))

// lockCash leaves a transaction on the desk's cash, whose shards cannot tell each other their votes. It returns the desk's shard.
func (s *wideScene) lockCash() charter.Shard {
	own := s.Charter().ShardOf([]byte(cash))
	s.passes = func(from charter.ID, step *reference.Step) bool {
		return step.Prepare || from == alice && step.Shard != own
	}
	s.begin(session.Txn{Then: []session.Action{
		{Kind: reference.Put, Key: []byte(s.key(1-own, 0))}, {Kind: reference.Put, Key: []byte(cash), Value: []byte("paid")}, // the far shard decides
	}})
	s.die()
	return own
}

func (s *wideScene) expectTrade(value string) {
	s.Helper()
	for _, r := range []session.Range{{Span: trades}, {Span: reference.Only([]byte(trade)), Revision: s.put(bob, trade, value)}} {
		l, err := outcomeOf(s.scene, s.Session(bob).Range, r)
		if err != nil || len(l.Records) != 1 || string(l.Records[0].Value) != value {
			s.Fatalf("the trade is not listed: %+v, %v", l, err)
		}
	}
}

// H2015.
func TestATagIsReadWhileAnotherShardIsStopped(t *testing.T) {
	t.Parallel()
	playOn(t, sim.Setting{Shards: 2}, func(s *wideScene) {
		ofDesk := s.watchSpan(desk, 0)
		own := s.lockCash()
		ofTrades, seen := s.watchSpan(trades, 0), ""
		for i, id := range s.Charter().Home(own) {
			s.expectTrade(fmt.Sprint(i))
			seen += fmt.Sprint(" ", trade, "=", i)
			ofTrades.expectWithin(second, seen[1:])
			s.Kill(id)
			s.Wait(6 * second)
			s.Start(id)
			s.Wait(6 * second)
		}
		if l, err := outcomeOf(s.scene, s.Session(bob).Range, session.Range{Span: desk}); err == nil || len(ofDesk.seen) > 0 {
			s.Fatalf("readers have passed the locked key: %+v, %q", l, ofDesk.seen)
		}
		s.watchSpan(trades, ofDesk.After).expectWithin(second/2, seen[1:])
		s.passes = func(charter.ID, *reference.Step) bool { return true }
		ofDesk.expectWithin(10*second, cash+"=paid"+seen)
	})
}

// H2015.
func TestALieAboutATagIsProvenWhileAnotherShardIsStopped(t *testing.T) {
	t.Parallel()
	setting := sim.Setting{Shards: 2}
	terms := sim.NewStage(1, setting, sim.Options{}).Charter()
	home := terms.Home(terms.ShardOf([]byte(cash)))
	setting.Rogue = home[0]
	playOn(t, setting, func(s *wideScene) {
		s.lockCash()
		s.Order("omit-key")
		for tries := 0; !s.Node(home[1]).Docket().IsExposed(home[0]); tries++ { // a claim that comes last is not looked at
			s.expectTrade("true")
			if s.Wait(5 * moment); tries == 30 {
				s.Fatal("the liar is not exposed")
			}
		}
		s.expectTrusted(home[1:]...)
	})
}

// H2015.
func TestATagIsReadWhileAnotherShardIsStoppedAndNoServerFails(t *testing.T) {
	t.Parallel()
	playOn(t, sim.Setting{Shards: 2}, func(s *wideScene) {
		s.lockCash()
		s.expectTrade("1")
	})
}

// H3340.
func TestAWatchOfATagCatchesUpFromAfar(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		after := s.put(alice, trade, "old")
		s.Wait(20 * second)
		s.put(alice, trade, "new")
		s.SetLatency(4 * moment)
		s.watchSpan(trades, after).expectWithin(second, trade+"=new")
	})
}

// H3343. The second payment is committed, but its add to the payee waits behind the first one's.
func TestATagIsReadThoughItsPaymentWaitsBehindAStalledOne(t *testing.T) {
	t.Parallel()
	playOn(t, sim.Setting{Shards: 2}, func(s *wideScene) {
		own := s.Charter().ShardOf([]byte(cash))
		payee, far := s.key(own, 0), s.key(1-own, 0)
		s.openAccounts("10", cash, payee, far)
		s.passes = func(_ charter.ID, step *reference.Step) bool {
			return step.Prepare || len(step.Txn.Shards(s.Charter())) == 1
		}
		s.begin(session.Txn{Then: []session.Action{addOf(far), addOf(payee)}}) // the far shard decides
		s.die()
		s.mustCommit(session.Txn{Then: []session.Action{addOf(payee), addOf(cash)}})
		if _, err := outcomeOf(s.scene, s.Session(bob).Range, session.Range{Span: desk}); err != nil {
			s.Error("the tag is not listed:", err)
		}
	})
}
