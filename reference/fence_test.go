package reference_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/wire"
)

func (b bank) signFence(client string, f reference.Fence) *reference.Fence {
	f.Client = b.Charter.Named(client).ID
	f.Sign(referencetest.NewClient(b.Charter, client, 0).Signer)
	return &f
}

// fence returns one around a prefix, which stands from now for as long as any may.
func (b bank) fence(client, prefix string) *reference.Fence {
	f := reference.Fence{Spans: []reference.Span{reference.Prefix([]byte(prefix))}, From: b.Now, Until: b.Now + reference.Time(reference.MaxFenceLife)}
	copy(f.Nonce[:], wire.Sum(fmt.Append(nil, prefix, b.Now)).Short())
	return b.signFence(client, f)
}

func (b bank) bring(f *reference.Fence) evidencetest.Voted {
	return b.Step(referencetest.Call{Request: f.Step(shard)})
}

func (b bank) lift(f *reference.Fence, revision reference.Time) {
	b.expect(b.bring(b.signFence(b.Charter.Called(f.Client), reference.Fence{Nonce: f.Nonce, From: revision})), "ok")
}

// writer returns a function by which client c2 puts a key, and expects a status.
func (b bank) writer() func(key string, want reference.Status) reference.Result {
	c2 := referencetest.NewClient(b.Charter, "c2", 1)
	return func(key string, want reference.Status) reference.Result {
		b.Helper()
		got := b.Union.Run(shard, c2.Put(key, "v")).Results[0]
		if got.Status != want {
			b.Fatalf("a put of %s is %s, and should be %s", key, got.Status, want)
		}
		return got
	}
}

func TestAFenceKeepsOnlyNewKeysOutOfItsRangeAndEndsByItself(t *testing.T) {
	b := newestBank(t)
	put, old, fresh := b.writer(), keyOf("q/old"), keyOf("q/new")
	put(old, reference.OK)
	f := b.fence("c1", "q/")
	b.expect(b.bring(f), "ok")
	put(fresh, reference.Locked)
	put(old, reference.OK)
	put(keyOf("r/new"), reference.OK)
	b.expect(b.Prepare(b.txn(get(elsewhere), b.Put(fresh, "v")), shard), "aborted conflict")
	b.expect(b.Commit(b.txn(reference.Action{Op: reference.Delete, Key: []byte(old)})), "committed")
	put(old, reference.Locked)

	b.Wait(reference.MaxFenceLife - time.Millisecond) // which passes a checkpoint
	put(fresh, reference.Locked)
	b.Wait(time.Millisecond)
	if got := put(fresh, reference.OK); got.Revision <= uint64(f.Until) {
		t.Errorf("the key is created at %d, and the fence stands through %d", got.Revision, f.Until)
	}
}

func TestALeaderThatHoldsItsClockBackCreatesNoKeyBelowADelete(t *testing.T) {
	b := newestBank(t)
	put, f, deletedAt := b.writer(), b.fence("c1", "q/"), b.Now+second
	b.expect(b.bring(f), "ok")
	b.expect(b.bring(b.signFence("c2", reference.Fence{Nonce: f.Nonce})), "ok")
	put(keyOf("q/new"), reference.Locked) // another client cannot lift it
	b.lift(f, deletedAt)
	if got := put(keyOf("q/new"), reference.OK); got.Revision <= uint64(deletedAt) {
		t.Errorf("the key is created at %d, below the delete at %d", got.Revision, deletedAt)
	}
}

func TestAFenceTellsOfTransactionsThatWerePreparedBeforeIt(t *testing.T) {
	b := newestBank(t)
	vote := b.Prepare(b.txn(get(elsewhere), b.Put(keyOf("q/new"), "v")), shard)
	if got := b.bring(b.fence("c1", "q/")); got.Status != reference.OK || uint64(got.Settled) >= vote.Vote.Revision {
		t.Errorf("it is %s, and the shard settled through %d, though a creation is proposed at %d", got.Status, got.Settled, vote.Vote.Revision)
	}
}

func TestAFenceNeedsASignatureTheRightToWriteItsRangeAndTheFifthRules(t *testing.T) {
	b := newestBank(t)
	b.expect(b.bring(b.fence("c2", "o")), "denied")
	widened := b.fence("c1", "q/")
	widened.Spans = []reference.Span{reference.Prefix(nil)}
	b.expect(b.bring(widened), "unsigned")
	b.writer()(keyOf("other"), reference.OK)

	b = bankUnder(t, charter.FourthRules)
	b.expect(b.bring(b.fence("c1", "q/")), "unsigned")
}

func TestAFenceAroundAllKeysLetsLeasesPass(t *testing.T) {
	b := newestBank(t)
	lease := b.Charter.LeasesOf(b.Charter.Named("c2").Firm) + "term/1"
	home := b.Charter.ShardOf([]byte(lease))
	b.expect(b.Step(referencetest.Call{Request: b.fence("c1", "").Step(home)}), "ok")
	if got := b.Union.Run(home, referencetest.NewClient(b.Charter, "c2", 1).Put(lease, "5")).Results[0]; got.Status != reference.OK {
		t.Errorf("the grant is %s", got.Status)
	}
}

func TestFenceAfterFenceStarvesNoWrite(t *testing.T) {
	b := newestBank(t)
	put, older := b.writer(), b.fence("c5", "q/")
	b.Wait(time.Millisecond)
	first := b.fence("c1", "q")
	b.expect(b.bring(first), "ok")
	put(keyOf("q/new"), reference.Locked)
	b.Wait(time.Millisecond)
	younger := b.fence("c1", "q/")
	b.expect(b.bring(younger), "locked")
	b.expect(b.bring(b.fence("c1", "r/")), "ok")
	b.expect(b.bring(older), "ok") // or two could wait for each other, on two shards
	b.lift(older, 0)
	b.lift(first, 0)
	b.expect(b.bring(younger), "locked")
	put(keyOf("q/new"), reference.OK)
	b.Wait(time.Second)
	b.expect(b.bring(younger), "ok")
}

func TestOneFirmsFencesLeaveRoomForAnothers(t *testing.T) {
	b := newestBank(t)
	long := strings.Repeat("k", 1000)
	for i := range 7 {
		b.expect(b.bring(b.fence("c1", fmt.Sprint(long, i))), "ok")
	}
	b.expect(b.bring(b.fence("c5", long)), "locked")
	b.expect(b.bring(b.fence("c2", long)), "ok")
}

func TestAFenceBeyondTheLimitsIsMalformed(t *testing.T) {
	b := newestBank(t)
	decodes := func(f *reference.Fence) bool {
		var got reference.Request
		q := f.Step(shard)
		r := wire.NewReader(q.Append(nil))
		got.Read(r)
		return r.Done() == nil && got.Digest() == q.Digest()
	}
	long, large := b.fence("c1", "q/"), b.fence("c1", "q/")
	long.Until++
	for large.Size() <= reference.MaxFence {
		large.Spans = append(large.Spans, large.Spans[0])
	}
	if !decodes(b.fence("c1", "q/")) || decodes(long) || decodes(large) {
		t.Error("only a fence within the limits should be decoded")
	}
}
