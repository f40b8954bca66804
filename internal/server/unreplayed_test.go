package server

import (
	"math"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
)

// Results whose part of the log is lost before one witness has verified it.

func (u *union) expectConfirmed(want bool, results ...*session.Result) {
	u.t.Helper()
	u.awaitVerdicts()
	for i, r := range results {
		if _, confirmed := u.session.Confirmation(r); confirmed != want {
			u.t.Errorf("result %d is confirmed: %t\n%s", i, confirmed, u)
		}
	}
}

// loseUnreplayed has seat 0 answer some calls while seat 2 is cut off, and then lose its disk.
func loseUnreplayed(t *testing.T, calls func(*union)) *union {
	u := bootUnion(t, longRetention, firstSeeds, noMoves)
	u.put(theKey, truth)
	u.confirm()
	u.cutOff(2)
	calls(u)
	u.run(patience)
	u.intercept = nil
	u.start(u.seats[0], storage.NewMemory(), 2)
	return u
}

var unchangingCalls = []session.Op{
	readOfTheKey,
	{Kind: replica.Get, Key: []byte(theKey), Heads: true},
	{Kind: replica.Put, Key: []byte(theKey), Value: []byte(newer), If: true},
	{Kind: replica.Get, Key: []byte("absent")},
	{Kind: replica.Delete, Key: []byte("absent")},
}

func (u *union) doAll(ops []session.Op) (results []*session.Result) {
	for _, op := range ops {
		results = append(results, u.do(op))
	}
	return results
}

func TestResultsOfALostLogAreConfirmedIfTheirKeysAreUnchanged(t *testing.T) {
	t.Parallel()
	var results []*session.Result
	u := loseUnreplayed(t, func(u *union) { results = u.doAll(unchangingCalls) })
	u.expectConfirmed(true, results...)
}

// Seat 2 cannot tell these from stale results that two firms gave after the writes. The keys end as they began.
func TestResultsOfALostLogAreNotConfirmedIfTheirKeysHaveChanged(t *testing.T) {
	t.Parallel()
	var results []*session.Result
	u := loseUnreplayed(t, func(u *union) {
		results = u.doAll(unchangingCalls)
		u.put(theKey, truth)
		u.put("absent", truth)
		u.do(session.Op{Kind: replica.Delete, Key: []byte("absent")})
	})
	u.expectConfirmed(false, results...)
}

// Two firms sign a reply that is in no log, and is true but for what a lookup does not check.
func TestForgedResultIsNotBorneOutByASequel(t *testing.T) {
	for name, c := range map[string]struct {
		heads, confirmed bool
		forge            func(*replica.Reply)
	}{
		"nothing":  {false, true, func(*replica.Reply) {}},
		"created":  {false, false, func(r *replica.Reply) { r.Record.Created++ }},
		"version":  {false, false, func(r *replica.Reply) { r.Record.Version++ }},
		"print":    {false, false, func(r *replica.Reply) { r.Print[0]++ }},
		"index":    {false, false, absentAtTheLastIndex},
		"no heads": {true, true, func(*replica.Reply) {}},
		"root":     {true, false, func(r *replica.Reply) { r.Heads.Root[0]++ }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var result *session.Result
			u := loseUnreplayed(t, func(u *union) {
				result = u.doForged(session.Op{Kind: replica.Get, Key: []byte(theKey), Heads: c.heads}, c.forge)
			})
			u.confirmEverythingAt(1)
			u.expectConfirmed(c.confirmed, result)
		})
	}
}

// confirmEverythingAt has a seat confirm whatever the client reports.
func (u *union) confirmEverythingAt(seat replica.Seat) {
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		report, ok := f.(*frame.Report)
		if ok = ok && from == u.client && to == u.seats[seat]; ok {
			u.answer(to, from, &frame.Verdicts{Salt: report.Salt, Verdicts: slices.Repeat([]frame.Verdict{frame.Confirmed}, len(report.Streams))})
		}
		return ok
	})
}

// absentAtTheLastIndex denies that the key exists, as of an index from which the sum that is its point wraps round to the true one.
func absentAtTheLastIndex(r *replica.Reply) {
	r.Record, r.Index, r.Later = trie.Record{}, math.MaxUint64, r.Index+1
}

// doForged has seats 0 and 1 alter the reply to a call, and sign it far beyond the end of the log. Seat 1 is not asked about it.
func (u *union) doForged(op session.Op, alter func(*replica.Reply)) *session.Result {
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		p, ok := f.(*frame.Parcel)
		if !ok || to != u.client || len(p.Items) == 0 || p.Items[0].Reply == nil {
			return is[*frame.Report](f) && from == u.client
		}
		item := p.Items[0]
		item.Reply, _ = replica.ParseReply(item.Entry)
		alter(item.Reply)
		if item.Entry = item.Reply.Append(nil); !item.Reply.Found() {
			item.Values = nil
		}
		u.countersign(1, u.stream(0), &item)
		u.answer(from, to, u.forge(0, u.stream(0), 1<<20, item))
		return true
	})
	return u.do(op)
}

func TestWitnessThatCallsEverythingLostCausesOneMoreReadOnly(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, noMoves)
	u.put(theKey, truth)
	u.confirm()
	u.observe(func(from, to charter.ID, f frame.Frame) {
		if v, ok := f.(*frame.Verdicts); ok && from == u.seats[2] && to == u.client {
			v.Verdicts = slices.Repeat([]frame.Verdict{frame.Gone}, len(v.Verdicts))
			v.Spans = slices.Repeat([]frame.Span{{Through: chain.MaxPosition}}, len(v.Verdicts))
		}
	})
	u.expectConfirmed(false, u.get())
	if u.run(promised); u.session.Awaits(u.now) || u.session.Missed() != 2 {
		t.Errorf("the read and its sequel must be given up\n%s", u)
	}
}

// Seat 2 has replayed a read from the feed, and lacks only a signature, which the client has. The key then changes.
func TestReplayedReadIsConfirmedThoughItsLossIsAdmitted(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, noMoves)
	u.put(theKey, truth)
	u.confirm()
	u.showOnlyFeeds(2)
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.client && is[*frame.Report](f) })
	read := u.get()
	u.put(theKey, newer)
	u.run(time.Second)
	u.intercept = nil
	u.isolate(u.client)
	u.loseDisk(0, storage.NewMemory(), 2)
	u.await(promised, "the loss is admitted", func() bool { return u.admitsLoss(0, 2) })
	u.intercept = nil
	u.expectConfirmed(true, read)
}

// The read's feed is lost, and a false one stands in its place. No signature will ever agree with that.
func TestReadIsGivenUpIfItsLostLogWasFedFalsely(t *testing.T) {
	t.Parallel()
	var read *session.Result
	u := loseUnreplayed(t, func(u *union) {
		u.intercept = nil
		u.feedUnsigned(100)
		u.cutOff(2)
		read = u.get()
		u.put(theKey, newer)
	})
	u.expectConfirmed(false, read)
}

// The read is the first of a new stream, so the client takes it only once two holders say that they have kept its last result.
func TestReadThatWaitedForALookBackHasASequelToo(t *testing.T) {
	t.Parallel()
	var read *session.Result
	var lookedBack bool
	u := loseUnreplayed(t, func(u *union) {
		u.intercept = nil
		u.session.Credulous = false
		u.get()
		u.confirm()
		u.restartProcess(0, 5)
		u.await(promised, "it leads again", func() bool { return u.view(0).Lead == 0 && u.view(0).CaughtUp })
		u.run(patience)
		u.cutOff(2)
		u.observe(func(_, _ charter.ID, f frame.Frame) { lookedBack = lookedBack || is[*frame.PointAsk](f) })
		read = u.get()
	})
	if u.expectConfirmed(true, read); !lookedBack {
		t.Error("the client did not look back")
	}
}

// One segment of a displaced stream has two reads. Seat 1 has gone back to between them, so its line bears out only the first.
func TestOnlyTheVouchedPartOfASegmentIsConfirmed(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.confirm()
	u.cutOff(2)
	first := u.get()
	disk := u.backup(1)
	second := u.get()
	u.step()
	u.start(u.rogue(1).signer.Member, disk, 2)
	u.displaceLeader()
	u.ignoreReminders(1)
	u.put(theKey, newer)
	u.await(2*promised, "a read is given up", func() bool { return u.session.Missed() > 0 })
	u.expectConfirmed(true, first)
	u.expectConfirmed(false, second)
}

// Two firms give a stale read, beyond the end of a log that is then lost. The shard's only move was before that, and the client restarts.
func TestAnOldMoveConfirmsNoStaleReadOfAnEarlierRun(t *testing.T) {
	t.Parallel()
	u, spool := bootUnionOf(t, 5, longRetention, firstSeeds, noMoves), new(recordingSpool)
	u.start(u.charter.Outside(0)[1], storage.NewMemory(), firstBoot) // the next roster's arbiter
	u.drainSeat()
	u.expectSeat(2, u.outside())
	u.await(promised, "seat 0 leads", func() bool { return u.view(0).Lead == 0 })
	var stale replica.Reply
	u.observe(func(_, to charter.ID, f frame.Frame) {
		if p, ok := f.(*frame.Parcel); ok && to == u.client {
			reply, _ := replica.ParseReply(p.Items[0].Entry)
			stale = *reply
		}
	})
	u.get()
	u.intercept = nil
	u.put(theKey, truth)
	u.confirm()
	u.session.Spool = spool
	u.doForged(readOfTheKey, func(r *replica.Reply) { stale.Request = r.Request; *r = stale })
	moved := u.checkers[u.client].Charter()
	u.startClient(13)
	u.must(u.session.Learn(moved))
	u.session.Spool = new(recordingSpool)
	u.session.Recover(spool.records[len(spool.records)-1], 1)
	u.intercept = nil
	u.start(u.seats[0], storage.NewMemory(), 2)
	u.confirmEverythingAt(1)
	if u.awaitVerdicts(); u.session.MissedEarlier() != 1 {
		t.Fatalf("a read that misses a confirmed write is confirmed\n%s", u)
	}
}
