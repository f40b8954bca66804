package session_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/sealing"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// othersWrite has another client write a key of shard 0.
func (w *world) othersWrite(key string) {
	c := referencetest.NewClient(w.union.Charter(), "c2", w.random.Uint64()).Put(key, "theirs")
	w.order(frame.Call{Request: c.Request, Value: c.Beside})
}

func TestAShardThatGoesBackIsRefusedUntilItIsRecovered(t *testing.T) {
	for name, goBack := range map[string]func(*world){
		"a shorter base":             func(w *world) { w.rollBack(0, 1); w.replaceLeader(0) },
		"another base of its length": func(w *world) { w.rollBack(0, 1); w.othersWrite("x"); w.replaceLeader(0) },
		"within the epoch":           func(w *world) { w.rollBack(0, 1) },
		"far back within the epoch":  func(w *world) { w.rollBack(0, 0) },
		"while the client is down":   func(w *world) { w.rollBack(0, 1); w.replaceLeader(0); w.restart(w.s.Marks()) },
		"and grows again, while the client is down": func(w *world) {
			w.rollBack(0, 1)
			w.replaceLeader(0)
			w.othersWrite("x")
			w.othersWrite("y")
			w.replaceLeader(0)
			w.restart(w.s.Marks())
		},
		"behind a read": func(w *world) { w.othersWrite("k"); w.do(get("k")); w.rollBack(0, 2); w.replaceLeader(0) },
		"two epochs of one number": func(w *world) {
			rival := w.shards[0].epoch.Epoch
			rival.Seats[2].Server = w.outsider(0)
			w.tell(rival.Leader(), &frame.Decisions{Epochs: []*epoch.Certified{w.certify(rival)}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			w.do(put("k", "old"))
			w.do(put("k", "new"))
			goBack(w)
			w.wait(w.start(get("k")), session.ErrGoneBack)
			for range 5 {
				w.othersWrite("y")
			}
			w.replaceLeader(0)
			w.restart(w.s.Marks())
			w.settle()
			w.wait(w.start(put("k", "v")), session.ErrGoneBack)
			if h := w.s.Status(0).Shards[0]; h.Cause != session.GoneBack {
				t.Errorf("status: %+v", h)
			}
			w.recover()
			w.run(time.Second)
			w.do(put("k", "v"))
		})
	}
}

func TestABaseMayLeaveOutReads(t *testing.T) {
	w := newWorld(t, 1)
	w.do(put("k", "v"))
	w.do(get("k"))
	w.do(get("k"))
	w.rollBack(0, 1)
	w.replaceLeader(0)
	w.do(put("k", "w"))
}

func TestReceiptsMayComeOutOfOrder(t *testing.T) {
	w := newWorld(t, 1)
	o, call := w.intercept(get("k"))
	late := w.order(call)
	w.rollBack(0, 0) // the next epoch puts a write where that read was
	w.replaceLeader(0)
	w.onCalls(func(to charter.ID, calls []frame.Call) bool {
		if last := calls[len(calls)-1:]; !last[0].Request.IsRead() {
			w.serveCalls(to, last)
		}
		return true
	})
	w.do(put("k", "v"))
	if w.reply(w.outsider(0), late); o.Result == nil || o.Found {
		t.Errorf("the late receipt gave %+v", o)
	}
}

func TestALateReceiptThatTheBaseLacksIsNoSuccess(t *testing.T) {
	w := newWorld(t, 1)
	o, call := w.intercept(put("k", "v"))
	late := w.order(call)
	w.rollBack(0, 0)
	w.replaceLeader(0)
	w.onCalls(func(to charter.ID, calls []frame.Call) bool {
		if last := calls[len(calls)-1:]; string(last[0].Request.Key) != "k" {
			w.serveCalls(to, last)
		}
		return true
	})
	w.do(put("a", "v"))
	w.do(put("b", "v"))
	w.reply(w.outsider(0), late)
	w.wait(o, session.ErrUnknown)
	w.wait(w.start(get("k")), session.ErrGoneBack)
}

func TestAWriteOfAnOlderEraHasAnUnknownOutcome(t *testing.T) {
	w := newWorld(t, 1)
	write, call := w.intercept(put("k", "v"))
	read, _ := w.intercept(get("k"))
	undone := w.order(call)
	w.rollBack(0, 0)
	w.recover()
	w.tell(w.outsider(0), &frame.Decisions{Amendments: w.union.Charter().Amendments(0), Epochs: []*epoch.Certified{w.shards[0].epoch}})
	w.reply(w.outsider(0), undone)
	if w.wait(write, session.ErrUnknown); write.took > 0 || w.wait(read, nil).Found || w.do(get("k")).Found {
		t.Errorf("the write took %v, or was applied again", write.took)
	}
}

// answerDirectly returns a function that gives the session the present members' answers to a direct read.
func (w *world) answerDirectly(read frame.Call) (deliver func()) {
	c, e := w.union.Charter(), w.shards[read.Shard].epoch
	reply := w.order(frame.Call{Shard: read.Shard, Request: read.Request})
	found, err := reference.ParseResult(reply.Answers[0].Encoded)
	w.must(err)
	answer := &epoch.Answer{Request: read.Request.Digest(), Record: epoch.RecordHash(&found.Record), Clock: reference.Time(w.exactly())}
	said := epoch.Vouch{Shard: e.Shard, Epoch: e.Number, Point: reply.Vouches[0].Point, Answer: answer}
	return func() {
		shown := &frame.Shown{Record: found.Record, Value: reply.Answers[0].Value}
		for _, p := range e.Seats {
			sealer := sealing.NewSealer(charter.NewSigner(c, chartertest.KeyOf(c, p.Server)), p.Incarnation, 1)
			w.tell(p.Server, &frame.Answers{Parcel: &sealer.Seal(chain.Nonce{}, [][]byte{said.Append(nil)}).Parcels[0], Shown: []*frame.Shown{shown}})
			shown = nil
		}
	}
}

// H4200.
func TestALateDirectReadRaisesNoAlarmWhileMembersAreAskedAboutAnOldEpoch(t *testing.T) {
	w := newWorld(t, 1)
	w.do(put("k", "v"))
	for range 4 { // the session hears of each epoch, and one more will push out the one just after its mark
		w.replaceLeader(0)
		w.run(2 * time.Second)
	}
	w.othersWrite("k")
	o, read := w.intercept(session.Op{Kind: reference.Get, Key: []byte("k")})
	deliver := w.answerDirectly(read)
	w.replaceLeader(0)
	w.tell(w.members(0)[0], &frame.Decisions{Epochs: []*epoch.Certified{w.shards[0].epoch}})
	deliver()
	if w.wait(o, nil); string(o.Value) != "theirs" {
		t.Errorf("the read gave %q", o.Value)
	}
	w.do(put("k", "w"))
}
