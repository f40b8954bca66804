package scenariotest

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// stallAt leaves a transaction prepared, since no later step reaches its deciding shard or comes from there.
func (s *wideScene) stallAt(decider charter.Shard, txn session.Txn) {
	s.passes = func(_ charter.ID, step *reference.Step) bool {
		return step.Prepare || !slices.Contains(step.Txn.Shards(s.Charter()), decider)
	}
	s.begin(txn)
	s.Wait(3 * second)
	if s.locked() == 0 {
		s.Fatal("the transaction has not stalled")
	}
}

// endOf is outcomeOf for a call that cannot be cancelled.
func endOf[A, R any](s *scene, client charter.ID, start func(*session.Session, A, time.Duration, func(R, error)), what A) (R, error) {
	return outcomeOf(s, func(what A, timeout time.Duration, done func(R, error)) func() {
		s.Do(client, func(c *session.Session) { start(c, what, timeout, done) })
		return nil
	}, what)
}

func TestAProbeWaitsForNoLock(t *testing.T) {
	t.Parallel()
	playOn(t, sim.Setting{Shards: 2}, func(s *wideScene) {
		payer, payee := s.key(0, 0), s.key(1, 0)
		s.openAccounts("10", payer, payee)
		s.stallAt(0, session.Txn{Then: []session.Action{addOf(payer), addOf(payee)}})
		if _, err := endOf(s.scene, bob, (*session.Session).Start, session.ProbeOf([]byte(payee))); err != nil {
			s.Error("the probe fails:", err)
		}
	})
}

func TestAnIssueWaitsForNoOtherIssue(t *testing.T) {
	t.Parallel()
	playOn(t, sim.Setting{Shards: 2}, func(s *wideScene) {
		everyone, near := []string{charter.Everyone}, s.Charter().ShardOf([]byte(charter.IssuedPrefix+"acct/"))
		accountOn := func(shard charter.Shard) string {
			account := "acct/"
			for s.Charter().ShardOf([]byte(account)) != shard {
				account += "!"
			}
			return account
		}
		issueTo := func(shard charter.Shard) session.Txn {
			return session.Txn{Then: []session.Action{addOf(accountOn(shard))}}
		}
		s.openAccounts("0", accountOn(0), accountOn(1), charter.IssuedPrefix+"acct/")
		s.amend(charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: "acct/", Balanced: true, Issuers: everyone, Read: everyone, Write: everyone}}})
		s.Wait(5 * second)
		s.stallAt(1-near, issueTo(1-near))
		for _, issuer := range []charter.ID{alice, bob} { // only one of them has seen the sum open
			if r, err := endOf(s.scene, issuer, (*session.Session).StartTxn, issueTo(near)); err != nil || r.Branch != session.Then {
				s.Errorf("the issue gives %+v, %v", r, err)
			}
		}
	})
}
