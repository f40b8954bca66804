package session_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

func TestResults(t *testing.T) {
	w := newWorld(t, 4)
	if o := w.do(get("k")); o.Found || o.took != 0 {
		t.Errorf("an absent key: %+v", o)
	}
	first, second := w.do(put("k", "v")), w.do(put("k", "v"))
	if !first.Changed || first.Found || second.Revision != first.Index || second.Index <= first.Index || first.Salt == second.Salt {
		t.Errorf("two puts: %+v, %+v", first.Result, second.Result)
	}
	got := w.do(get("k"))
	if string(got.Value) != "v" || got.Revision != second.Index || got.Created != first.Index || got.Version != 2 || got.Salt != second.Salt {
		t.Errorf("a get: %+v", got.Result)
	}
	for _, o := range []*outcome{first, got} {
		_, err := evidence.Judge(w.union.Charter(), o.Receipt())
		w.must(err)
	}
	stale := put("k", "w")
	stale.If, stale.Expect = true, first.Index
	if o := w.do(stale); !o.Conflict || o.Changed || o.Revision != second.Index {
		t.Errorf("a stale condition: %+v", o.Result)
	}
	deleted := w.do(session.Op{Kind: reference.Delete, Key: []byte("k")})
	if o := w.do(get("k")); !deleted.Found || o.Found || o.Revision != 0 {
		t.Errorf("a deleted key: %+v", o.Result)
	}
	if o := w.do(session.Op{Kind: reference.Get, Key: []byte("k"), Heads: true}); o.Heads.OfKey.Revision != deleted.Index {
		t.Errorf("heads: %+v", o.Heads)
	}
}

func TestInvalidOperations(t *testing.T) {
	key := []byte("k")
	for _, op := range []session.Op{
		{Key: key}, get(""), get(strings.Repeat("k", reference.MaxKey+1)), put("k", strings.Repeat("v", reference.MaxValue+1)),
		{Kind: reference.Delete, Key: key, Value: key}, {Kind: reference.Put, Key: key, Heads: true},
		{Kind: reference.Get, Key: key, If: true}, {Kind: reference.Get, Key: key, IdempotencyKey: "i"},
		{Kind: reference.Put, Key: key, IdempotencyKey: strings.Repeat("i", session.MaxIdempotencyKey+1)},
	} {
		if err := op.Check(); !errors.Is(err, session.ErrInvalid) {
			t.Errorf("%.80s: %v", fmt.Sprint(op), err)
		}
	}
}

func TestIdempotencyKeyOutlastsTheSession(t *testing.T) {
	w := newWorld(t, 1)
	create := put("k", "v")
	create.If, create.IdempotencyKey = true, "payment"
	first := w.do(create)
	w.restart(nil)
	if again := w.do(create); first.Repeated || !again.Repeated || again.Conflict || again.Index != first.Index {
		t.Errorf("a repeat gave %+v, after %+v", again.Result, first.Result)
	}
	create.Value = []byte("other")
	w.wait(w.start(create), session.ErrReused)

	derived := put("k", "w")
	derived.IdempotencyKey, derived.IdempotencyBody = "derived", []byte("the caller's request")
	w.do(derived)
	if derived.If = true; !w.do(derived).Repeated {
		t.Error("another write with the same body is no repeat")
	}
}

func TestAmendmentsAreFollowed(t *testing.T) {
	w := newWorld(t, 1)
	w.do(put("k", "v"))
	w.amend(charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: "k", Read: []string{"c2"}, Write: []string{"c2"}}}})
	w.wait(w.start(put("k", "w")), session.ErrDenied)
	w.wait(w.start(get("k")), session.ErrDenied)

	sent, _ := w.intercept(put("open", "v"))
	w.onCalls(func(charter.ID, []frame.Call) bool { return true })
	w.amend(charter.Change{Kind: charter.RevokeClient, Name: "c1"})
	if w.wait(sent, session.ErrUnknown); sent.took > 2*time.Second {
		t.Errorf("a revoked client's write took %v to fail", sent.took)
	}
	if o := w.wait(w.start(get("open")), session.ErrDenied); !strings.Contains(o.err.Error(), "revoked") {
		t.Error(o.err)
	}
}

// Each of these replies is well signed by three servers, and names the open call.
func TestOnlyACertifiedEpochsMembersAreBelieved(t *testing.T) {
	for name, lie := range map[string]func(*world, *epoch.Vouch, *epoch.Seats){
		"an outsider":         func(w *world, _ *epoch.Vouch, s *epoch.Seats) { s[2].Server = w.outsider(0) },
		"one server thrice":   func(_ *world, _ *epoch.Vouch, s *epoch.Seats) { s[1], s[2] = s[0], s[0] },
		"another incarnation": func(_ *world, _ *epoch.Vouch, s *epoch.Seats) { s[1].Incarnation[0]++ },
		"epoch 0":             func(_ *world, v *epoch.Vouch, _ *epoch.Seats) { v.Epoch = 0 },
		"another shard":       func(w *world, v *epoch.Vouch, s *epoch.Seats) { v.Shard, *s = 1, w.shards[1].epoch.Seats },
		"an epoch with another's certificate": func(w *world, v *epoch.Vouch, _ *epoch.Seats) {
			forged := *w.shards[0].epoch
			forged.Number, v.Epoch = 2, 2
			w.tell(forged.Leader(), &frame.Decisions{Epochs: []*epoch.Certified{&forged}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 2)
			o, call := w.intercept(put(referencetest.Key(w.union.Charter(), 0, "k"), "v"))
			genuine, seats := w.order(call), w.shards[0].epoch.Seats
			vouch := *genuine.Vouches.Agreed()
			lie(w, &vouch, &seats)
			if w.reply(w.members(0)[0], frame.Reply{Vouches: w.vouch(vouch, seats), Answers: genuine.Answers}); o.ended {
				t.Fatal("the lie ended the call")
			}
			if w.reply(w.outsider(0), genuine); o.Result == nil {
				t.Errorf("the receipt did not: %v", o.err)
			}
		})
	}
}

func TestAnOldReceiptAnswersNoNewRead(t *testing.T) {
	w := newWorld(t, 1)
	_, call := w.intercept(get("k"))
	old := w.order(call)
	w.do(put("k", "v"))
	o, _ := w.intercept(get("k"))
	w.reply(w.members(0)[0], old)
	if !w.wait(o, nil).Found {
		t.Error("a stale read")
	}
}

func TestReceiptsOfOtherEpochs(t *testing.T) {
	w := newWorld(t, 1)
	o, call := w.intercept(put("k", "v"))
	older := w.order(call)
	w.replaceLeader(0)
	w.tell(w.outsider(0), &frame.Decisions{Epochs: []*epoch.Certified{w.shards[0].epoch}})
	if w.reply(w.outsider(0), older); o.Result == nil {
		t.Fatalf("an older epoch's receipt was not taken: %v", o.err)
	}

	o, call = w.intercept(put("k", "w"))
	w.amend(charter.Change{Kind: charter.SetTerm, Name: "patience", Term: "20s"})
	w.replaceLeader(0)
	w.reply(w.members(0)[0], w.order(call))
	if w.wait(o, nil); o.took != 0 || w.shards[0].changes != 2 {
		t.Errorf("a newer epoch's took %v, and there are %d versions", o.took, w.shards[0].changes)
	}
}

func TestBusyIsNoRefusalOfAWrite(t *testing.T) {
	w := newWorld(t, 1)
	w.onCalls(func(to charter.ID, calls []frame.Call) bool {
		w.order(calls...)
		w.busy(to, calls)
		return true
	})
	write, read := w.start(put("k", "v")), w.start(get("k"))
	w.wait(read, session.ErrRefused)
	if w.wait(write, session.ErrUnknown); errors.Is(write.err, session.ErrRefused) || w.shards[0].changes != 1 {
		t.Errorf("%v, with %d versions", write.err, w.shards[0].changes)
	}
}

func TestACopyOfTheProcessMovesToANewSession(t *testing.T) {
	w := newWorld(t, 1)
	w.do(put("k", "v"))
	w.random = rand.NewChaCha8([32]byte{})
	w.restart(nil)
	w.wait(w.start(put("k", "w")), session.ErrUnknown)
	w.do(put("k", "x"))
}

// Servers lose, repeat and turn away calls at random, while connections and epochs end.
func TestOutcomesAreTrueUnderRandomFaults(t *testing.T) {
	seed := rand.Uint64()
	t.Log("seed", seed)
	w, dice := newWorld(t, 2), rand.New(rand.NewPCG(seed, 0))
	var kept []frame.Call
	w.onCalls(func(to charter.ID, calls []frame.Call) bool {
		kept = append(kept, calls...)
		switch dice.IntN(10) {
		case 0:
			w.busy(to, calls)
		case 1:
			w.closed(to)
		case 2:
			w.order(calls[0])
			w.replaceLeader(calls[0].Shard)
		case 3:
			w.reply(to, w.order(kept[dice.IntN(len(kept))]))
		default:
			w.serveCalls(to, calls[dice.IntN(2):])
		}
		return true
	})
	var writes []*outcome
	for range 100 {
		for range dice.IntN(30) {
			writes = append(writes, w.start(put(fmt.Sprint(len(writes)), "v")))
		}
		w.run(time.Duration(dice.IntN(5)) * session.TickEvery)
	}
	w.run(timeout)
	w.script = nil
	left := map[string]bool{}
	for _, c := range kept {
		left[string(c.Request.Key)] = true
	}
	var reads []*outcome
	for i := range writes {
		reads = append(reads, w.start(get(fmt.Sprint(i))))
	}
	written := 0
	for i, write := range writes {
		read := w.wait(reads[i], nil)
		if write.Result != nil {
			written++
		}
		switch {
		case !write.ended, read.Version > 1:
			t.Fatalf("write %d: ended %v, with %d versions", i, write.ended, read.Version)
		case write.err == nil && read.Revision != write.Index, errors.Is(write.err, session.ErrRefused) && left[fmt.Sprint(i)]:
			t.Fatalf("write %d gave %+v and %v, and then a read gave %+v", i, write.Result, write.err, read.Result)
		}
	}
	if written < len(writes)/2 || w.s.UnderWay() != 0 {
		t.Errorf("%d of %d were written, and %d are under way", written, len(writes), w.s.UnderWay())
	}
}
