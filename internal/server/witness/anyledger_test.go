package witness_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// Whatever a leader orders, and however few receipts it passes on, a follower answers the challenge to any of its vouches and answers with the ledger.
func TestWhatAMemberVouchesForItCanDefend(t *testing.T) {
	onAnyLedger(t, func(t *rapid.T, l *anyLedger, at moment) {
		self := l.shard.Members[1]
		challenges := []*evidence.Challenge{proving.NewChallenge(l.honest.Signer, self.Sign(l.shard.Vouch(at.Outcome)))}
		if !at.state.IsPending() {
			challenges = append(challenges, proving.NewReadChallenge(l.honest.Signer, self.Sign(l.answer(at, at.state.Record)), &at.read))
		}
		for _, ch := range challenges {
			l.restartWitness()
			if a, _ := l.defenceOf(ch).(*evidence.Answer); a == nil || a.Segment == nil {
				t.Fatalf("for entry %d of %d, with a read: %v, the answer is %+v", at.Point.Index, l.last.Point.Index, ch.Get != nil, a)
			}
		}
	})
}

// On the same ledgers it proves any false result, root or answer, and convicts no true one.
func TestWhatAMemberSeesToBeFalseItCanProve(t *testing.T) {
	onAnyLedger(t, func(t *rapid.T, l *anyLedger, at moment) {
		try := func(what string, v epoch.Vouch, isFalse bool) {
			l.restartWitness()
			l.handIn(l.honest, &v, &at.read)
			if l.waitFor(l.isProven) != isFalse {
				t.Fatalf("%s for entry %d of %d is proven false: %v", what, at.Point.Index, l.last.Point.Index, !isFalse)
			}
		}
		results, root := l.shard.Vouch(at.Outcome), l.shard.Vouch(at.Outcome)
		try("a true vouch", results, false)
		results.Results[0]++
		try("a false result", results, true)
		if root.Checkpoint.Root[0]++; at.IsCheckpoint() {
			try("a false root", root, true)
		}
		try("an answer with the true record", l.answer(at, at.state.Record), at.state.IsPending())
		try("an answer with a false record", l.answer(at, reference.Record{Revision: 1}), true)
	})
}

// An anyLedger is a rig whose leader goes by chance, and passes on a receipt only when the follower would vouch for no more without it.
type anyLedger struct {
	*rig
	*rand.Rand
	union      *evidencetest.Union
	keys       []string
	unasked    []referencetest.Call // each brings a transaction its outcome
	unreceived []*reference.Outcome // the checkpoints that have no receipt
	moments    []moment
}

// A moment is an entry, with the state of some key after it.
type moment struct {
	*reference.Outcome
	read  reference.Request
	state reference.KeyState
}

// onAnyLedger tries the last moment of each ledger, and a few others.
func onAnyLedger(t *testing.T, try func(*rapid.T, *anyLedger, moment)) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		rules := rapid.SampledFrom([]uint16{reference.NewestRules, charter.FirstRules}).Draw(t, "rules")
		c, _ := chartertest.New(4, 4, 4, 2, func(d *charter.Draft) { d.Rules = rules })
		l := &anyLedger{union: evidencetest.NewUnion(c), Rand: rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))}
		l.rig = rigOn(l.union.Shards[0].Shard)
		l.keys = []string{referencetest.Key(c, 0, "a"), referencetest.Key(c, 0, "b")}
		l.order(l.honest.Put(l.keys[0], "5"))
		for range rapid.IntRange(1, 30).Draw(t, "moves") {
			l.move()
		}
		for _, at := range l.moments {
			if at.state.IsPending() && !l.copy.MayHaveBeenPending(at.read.Key, at.Point.Index) {
				t.Fatalf("the lock after entry %d is forgotten", at.Point.Index)
			}
		}
		for _, i := range []int{len(l.moments) - 1, l.IntN(len(l.moments)), l.IntN(len(l.moments))} {
			try(t, l, l.moments[i])
		}
	})
}

func (l *anyLedger) move() {
	key := l.keys[l.IntN(len(l.keys))]
	switch kind := l.IntN(400); {
	case kind == 0: // segments that are as heavy as requests can make them
		for range 30 {
			calls := make([]referencetest.Call, reference.MaxRequests)
			for i := range calls {
				name := referencetest.Key(l.union.Charter, 0, fmt.Sprint(l.Uint64()))
				calls[i] = l.accomplice.Put(name+strings.Repeat("k", reference.MaxKey-len(name)), "", referencetest.Alone)
			}
			l.order(calls...)
		}
	case kind < 3:
		for range 8 {
			l.order(l.accomplice.Put(key, strings.Repeat("v", reference.MaxValue), referencetest.Alone))
		}
	case kind < 60: // a write that is repeated, one that is forged, and one of another shard
		put, forged := l.honest.Put(key, "7", referencetest.Idempotent(fmt.Sprint(l.IntN(2)))), l.honest.Put(key, "8")
		forged.Seq++
		l.order(put, put, forged, l.honest.Get(key), l.honest.Put(referencetest.Key(l.union.Charter, 1, "other"), ""))
	case kind < 80:
		l.order(l.honest.Delete(key, referencetest.Alone))
	case kind < 200:
		action := []reference.Action{evidencetest.Add(key, 1, 0), evidencetest.Add(key, -6, 0), l.union.Put(key, "9")}[l.IntN(3)]
		txn := l.union.Sign("c1", reference.Txn{Actions: []reference.Action{action, l.union.Put(referencetest.Key(l.union.Charter, 1, fmt.Sprint(l.IntN(20))), "")}})
		l.order(l.union.Preparation(txn, 0))
		l.unasked = append(l.unasked, referencetest.Call{Request: txn.Ask(l.rogue.Server, 0, l.union.Prepare(txn, 1).Receipt())})
	case kind < 340 && len(l.unasked) > 0:
		l.order(l.unasked[max(0, len(l.unasked)-1-l.IntN(3))])
	default:
		l.union.Now += reference.Time([]time.Duration{time.Millisecond, 6 * time.Second, time.Minute}[l.IntN(3)])
		l.order()
	}
}

func (l *anyLedger) order(calls ...referencetest.Call) {
	if len(l.unreceived) == evidence.Reach {
		l.last, l.unreceived = l.unreceived[0], l.unreceived[1:]
		l.settle()
	}
	l.last = l.union.Run(0, calls...)
	l.copy.Append(l.shard.Find(l.last.Point), store.Note{})
	l.copy.Run()
	l.logged[l.last.Point] = []*epoch.SignedVouch{l.rogue.Sign(l.shard.Vouch(l.last)), l.shard.Members[1].Sign(l.shard.Vouch(l.last))}
	if l.last.IsCheckpoint() {
		l.unreceived = append(l.unreceived, l.last)
	}
	read := l.honest.Get(l.keys[l.IntN(len(l.keys))]).Request
	l.moments = append(l.moments, moment{l.last, read, must(l.union.Shards[0].Machine.KeyState(read.Key))})
}

func (l *anyLedger) answer(at moment, record reference.Record) epoch.Vouch {
	return l.shard.Answer(at.Outcome, &at.read, &record)
}
