package server

import (
	"runtime"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/tuning"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// In these tests a few bytes ask for many. One goroutine encodes all that a member sends, pings and
// answers to challenges included, so a member that has gigabytes to encode is silent for seconds.

// mostForOneFirm is the most that a test lets one firm be sent in a moment.
const mostForOneFirm = 80 << 20

// swallowFor loses the frames for a member, and counts the most bytes that they have in one moment.
func (u *union) swallowFor(member charter.ID) (most *int) {
	most, bytes := new(int), 0
	var buffer []byte
	u.every(moment, func() { bytes = 0 })
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if to == member && bytes < 8*mostForOneFirm {
			buffer, _ = frame.Append(buffer[:0], u.checkers[from], f)
			bytes += len(buffer)
			*most = max(*most, bytes)
		}
		return to == member
	})
	return most
}

// One batch of reads names a thousand large values, which the leader would have in memory all at once.
func TestReadsOfLargeValuesFillNoBatchWithoutBound(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.put("large", string(make([]byte, replica.MaxValue)))
	rogue, reads := u.charter.Clients()[1], new(frame.Requests)
	for nonce := range uint64(1000) {
		reads.Calls = append(reads.Calls, frame.Call{Request: replica.Request{Op: replica.Get, Client: rogue, Nonce: nonce, Key: []byte("large")}})
	}
	most := u.swallowFor(rogue)
	u.deliver(rogue, u.seats[0], reads)
	u.expectTruth()
	if u.run(patience); *most < replica.MaxValue || *most > mostForOneFirm {
		t.Errorf("one batch had %d MiB for one client", *most>>20)
	}
}

// An honest client that reads more than a batch has room for fetches the other values afterwards.
func TestManyReadsOfLargeValuesAreAllAnswered(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.put("large", string(make([]byte, replica.MaxValue)))
	const reads = 100
	done := 0
	for range reads {
		u.session.Start(session.Op{Kind: replica.Get, Key: []byte("large")}, promised, func(r *session.Result, err error) {
			if u.must(err); len(r.Value) == replica.MaxValue {
				done++
			}
		})
	}
	u.await(patience/10, "all have their value", func() bool { return done == reads })
}

func TestAskingAgainForEvidenceCostsBoundedSending(t *testing.T) {
	t.Parallel()
	// unanswered has seat 2 ignore a challenge with a large value, from a client of its own firm, until others hold that.
	unanswered := func(u *union, holder charter.ID, tracker *dispute.Tracker) frame.Frame {
		accomplice, value := u.clientOf(2), make([]byte, replica.MaxValue)
		signer := chain.Signer{Member: accomplice, Union: u.charter.Union(), Key: u.keys[accomplice]}
		put := replica.Request{Op: replica.Put, Client: accomplice, Key: []byte("large"), Session: 1, Value: wire.Sum(value), Size: replica.MaxValue}
		replica.SignWrites(signer, []*replica.Request{&put})
		in := replica.Input{Kind: replica.KindRequests, Requests: []replica.Request{put}}
		ch := &evidence.Challenge{Accused: u.seats[2], Send: &evidence.SendDemand{Entry: in.Append(nil), Values: [][]byte{value}}}
		ch.Sign(signer)
		u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == u.seats[2] && challengeIn(f) != nil })
		u.deliver(u.seats[2], holder, &frame.Evidence{Item: ch})
		u.await(promised, "it is overdue", func() bool { return tracker.Overdue(ch) != nil })
		u.intercept = nil
		return &frame.Want{Summary: frame.Summary{Servers: []frame.Standing{{Server: u.seats[2], Suspected: true}}}}
	}
	for name, prepare := range map[string]func(*union) (victim charter.ID, ask frame.Frame){
		"an answer to a challenge": func(u *union) (charter.ID, frame.Frame) {
			from := u.longHistory(1)[1].Position
			ch := &evidence.Challenge{Accused: u.seats[0], Audit: &evidence.AuditDemand{Target: u.head(0), From: from}}
			ch.Sign(u.node(2).signer)
			return u.seats[0], &frame.Evidence{Item: ch}
		},
		"a segment": func(u *union) (charter.ID, frame.Frame) {
			need := u.longHistory(1)[1].Position
			return u.seats[0], &frame.SegmentAsk{Stream: u.shard(0).stream(), Need: need}
		},
		"a server's overdue challenge": func(u *union) (charter.ID, frame.Frame) {
			return u.seats[0], unanswered(u, u.seats[0], u.node(0).disputes)
		},
		"a client's overdue challenge": func(u *union) (charter.ID, frame.Frame) {
			return u.client, unanswered(u, u.client, u.session.Disputes())
		},
	} {
		t.Run(name, func(t *testing.T) {
			u := newUnion(t, longRetention)
			victim, ask := prepare(u)
			most := u.swallowFor(u.seats[2])
			u.deliver(u.seats[2], victim, ask) // the first may have to be built
			u.run(10 * moment)
			for range maxHandled {
				u.deliver(u.seats[2], victim, ask)
			}
			if u.run(10 * moment); *most < 100<<10 || *most > mostForOneFirm {
				t.Errorf("one batch had %d MiB or more for one server", *most>>20)
			}
		})
	}
}

// clientOf returns the client of a seat's firm.
func (u *union) clientOf(seat replica.Seat) charter.ID {
	for _, id := range u.charter.Clients() {
		if u.charter.Member(id).Firm == u.charter.Member(u.seats[seat]).Firm {
			return id
		}
	}
	u.t.Fatal("that firm has no client")
	return 0
}

// A follower may bring a client any receipt, with any value beside it. These are the rogue leader's own, signed again
// at positions that no witness will ever reach. It is not parallel, as it counts the memory of the whole process.
func TestReceiptsThatAClientHoldsKeepNoValueAlive(t *testing.T) {
	u := newUnion(t, longRetention)
	receipt, padding, before := *u.receipt(), make([]byte, replica.MaxValue), liveBytes()
	for i := range uint64(300) {
		a := &receipt.Authenticator
		*a = u.rogue(0).signer.Authenticate(a.Stream, 1<<40+i, a.Prev, a.Digest)
		u.deliver(u.seats[0], u.client, &frame.Relayed{Receipt: receipt, Values: [][]byte{padding}})
	}
	if held := liveBytes() - before; held > 16<<20 {
		t.Errorf("300 receipts have the client hold %d MiB", held>>20)
	}
	runtime.KeepAlive(u)
}

// A spoolSize counts the bytes that a client keeps on its disk.
type spoolSize int

func (s *spoolSize) Keep(record []byte) uint64 {
	*s += spoolSize(len(record))
	return uint64(len(record))
}
func (s *spoolSize) Done(ticket uint64) { *s -= spoolSize(ticket) }
func (s *spoolSize) Failing() bool      { return false }

func TestClientSpoolsNoEntryThatIsTooLongForAReply(t *testing.T) {
	t.Parallel()
	u, spool := newUnion(t, longRetention), new(spoolSize)
	u.confirm()
	u.session.Spool = spool
	for i := range uint64(20) {
		u.deliver(u.seats[2], u.client, u.forge(2, u.stream(2), 1<<40+i, frame.Item{Entry: make([]byte, replica.MaxEntry/2)}))
	}
	if *spool > 1<<20 {
		t.Errorf("20 signatures have the client keep %d MiB on its disk", *spool>>20)
	}
}

// A follower may log any client's writes, and refuse them. The rogue logs its own, each under a signature of its own,
// and hides that from a witness. Then it shows it all, with a message at the end, which the witness would verify at
// once. It is not parallel, as it goes by the processor time of the whole process.
func TestCorrectRunOfManySignaturesCannotFreezeItsWitness(t *testing.T) {
	u := newUnion(t, longRetention)
	accomplice := u.clientOf(2)
	signer := chain.Signer{Member: accomplice, Union: u.charter.Union(), Key: u.keys[accomplice]}
	var withheld []frame.Frame
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if from == u.seats[2] && to == u.seats[1] && is[*frame.Parcel](f) {
			withheld = append(withheld, f)
		}
		return from == u.seats[2] && !is[*frame.Ping](f)
	})
	for seq := uint64(0); seq < 50_000; {
		calls := make([]frame.Call, replica.MaxRequests)
		for i := range calls {
			seq++
			calls[i].Request = replica.Request{Op: replica.Delete, Client: accomplice, Key: []byte("k"), Session: 1, Seq: seq, Done: seq}
			replica.SignWrites(signer, []*replica.Request{&calls[i].Request})
		}
		u.shard(2).serve(calls)
	}
	u.shard(2).logEvent(replica.Rejoin, 1)
	u.step()
	before := tuning.ProcessorTime()
	for range 16 { // as many frames as one firm may have waiting
		for _, f := range withheld {
			u.deliver(u.seats[2], u.seats[1], f)
		}
		withheld = []frame.Frame{u.marks(2, 1, func(int) chain.Point { return u.shard(2).log.Last })}
	}
	took := tuning.ProcessorTime() - before
	before = tuning.ProcessorTime()
	for u.node(1).Audit() {
	}
	if rest := tuning.ProcessorTime() - before; took > rest/4 {
		t.Errorf("the witness replayed for %v without a break, and left %v for the firm's turns", took, rest)
	}
	u.intercept = nil
	u.expectHealth()
}

func TestSendChallengesFillNoBatchWithoutBound(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	before := u.head(0).Position
	for i := range uint64(100) {
		in := replica.Input{Kind: replica.KindRequests, Requests: []replica.Request{{Op: replica.Get, Client: u.clientOf(2), Key: []byte(theKey), Nonce: i}}}
		ch := &evidence.Challenge{Accused: u.seats[0], Send: &evidence.SendDemand{Entry: in.Append(nil), Values: [][]byte{nil}}}
		ch.Sign(chain.Signer{Member: u.clientOf(2), Union: u.charter.Union(), Key: u.keys[u.clientOf(2)]})
		u.deliver(u.seats[2], u.seats[0], &frame.Evidence{Item: ch})
	}
	if logged := u.head(0).Position - before; logged == 0 || logged > 10 {
		t.Errorf("one batch has %d entries for them", logged)
	}
	u.expectHealth()
}

// The rogue has a client take up challenges to its own server, and answers each once it is overdue. The answers
// are true, but nobody signs a segment's proof nodes, so it may add as many as it likes.
func TestLateAnswersThatAMemberKeepsTakeBoundedMemory(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.writeMuch()
	from := u.head(0).Position
	var answer *evidence.Answer
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if from == u.seats[0] && segmentIn(f) != nil {
			answer = f.(*frame.Evidence).Item.(*evidence.Answer)
		}
		return segmentIn(f) != nil
	})
	tracker, kept := u.session.Disputes(), 0
	for range 12 {
		u.get()
		ch := &evidence.Challenge{Accused: u.seats[0], Audit: &evidence.AuditDemand{Target: u.head(0), From: from}}
		ch.Sign(u.node(0).signer)
		u.deliver(u.seats[0], u.client, u.triedInVain(ch))
		u.await(promised, "it is overdue", func() bool { return tracker.Overdue(ch) != nil })
		nodes := answer.Segment.ProofNodes
		answer.Segment.ProofNodes = append(nodes, slices.Repeat(nodes[:1], min(60_000, 12<<20/len(nodes[0])))...)
		u.deliver(u.seats[0], u.client, &frame.Evidence{Item: answer})
		u.await(patience, "it is cleared", func() bool { return tracker.Overdue(ch) == nil })
	}
	for _, f := range tracker.Cleared() {
		_, answer := tracker.Find(f.ID)
		kept += frame.Size(&frame.Evidence{Item: answer})
	}
	if kept == 0 || kept > 64<<20 {
		t.Errorf("the client keeps %d MiB of 12 answers", kept>>20)
	}
}
