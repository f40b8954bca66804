package hostiletest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/keyfile"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/internal/sealing"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/wire"
)

// An arsenal makes frames with the keys of the hostile firm. Their lists are as long as decoding allows, or fill much of a frame.
type arsenal struct {
	*siege
	evidencetest.Process
	key     []byte // that has a long history, in a shard where the victim sits
	last    *client.Result
	receipt *evidence.Receipt
	shard   charter.Shard
}

func many[T any](n int, one func(i int) T) []T {
	list := make([]T, n)
	for i := range list {
		list[i] = one(i)
	}
	return list
}

func (s *siege) arm() *arsenal {
	a := &arsenal{siege: s, Process: evidencetest.Process{Signer: s.signer(villain), Sealer: sealing.NewSealer(s.signer(villain), chain.Incarnation{1}, 1)}}
	for s.Charter.Home(a.shard)[0] != s.victim.ID {
		a.shard++
	}
	a.key = s.key(a.shard)
	for range 64 {
		var err error
		a.last, err = s.honest.Put(labtest.Context(s), a.key, s.noise(32<<10))
		s.Must(err)
	}
	a.receipt = a.last.Signed()
	return a
}

// vouch returns one for a ledger that nobody has. They convict nobody, since a server that is exposed would be ignored.
func (a *arsenal) vouch(int) epoch.Vouch {
	return epoch.Vouch{Shard: a.shard, Epoch: a.receipt.Epoch.Number, Point: reference.Point{Index: 1 << 30}, Results: wire.Hash{1}}
}

func (a *arsenal) vouches(i int) *epoch.Vouches {
	return &epoch.Vouches{*a.Sign(a.vouch(i)), *a.Sign(a.vouch(i)), *a.Sign(a.vouch(i))}
}

func (a *arsenal) parcel(statements int, said epoch.Statement) *sealing.Parcel {
	return &a.Sealer.Seal(chain.Nonce{}, slices.Repeat([][]byte{said.Append(nil)}, statements)).Revealed()[0]
}

func (a *arsenal) head(i int) chain.Head { return a.parcel(1, new(a.vouch(i))).Head() }

func (a *arsenal) ofServer() []frame.Frame {
	writer, ledger := referencetest.Client{Signer: a.signer("c1")}, referencetest.Ledger{Charter: a.Charter, Shard: a.shard}
	entry := func(int) *reference.Entry {
		return ledger.Append(1, many(reference.MaxRequests, func(int) referencetest.Call { return writer.Put(string(a.key), "") })...)
	}
	report := &closing.Report{Shard: a.shard, Epoch: a.receipt.Epoch.Number, Asks: a.Charter.Servers()}
	answer := a.vouch(0)
	answer.Results, answer.Answer = wire.Hash{}, new(epoch.Answer)
	want := &frame.Want{Shard: a.shard, Urgent: true, Need: frame.NeedEntries, To: a.receipt.Vouches[0].Point}
	proposal := &closing.Proposal{Next: a.receipt.Epoch.Epoch}
	proposal.Next.Number++
	for seat := range proposal.Backers {
		proposal.Backers[seat].By = a.receipt.Vouches[seat].By
	}
	return []frame.Frame{
		&frame.Statements{Parcel: a.parcel(sealing.MaxStatements, new(a.vouch(0)))},
		&frame.Statements{Parcel: a.parcel(sealing.MaxStatements, report)},
		&frame.Finals{Vouches: many(signatures/3, a.vouches)},
		&frame.Finals{Vouches: slices.Repeat([]*epoch.Vouches{a.receipt.Vouches}, 1<<15)},
		&frame.Relay{Reports: many(signatures, func(int) frame.SignedReport { return frame.SignedReport{Report: report, By: a.Say(report)} })},
		&frame.Replies{Replies: many(frame.MaxCalls, func(i int) frame.Reply { return frame.Reply{Vouches: a.vouches(i)} })},
		&frame.Supply{Shard: a.shard, Entries: many(signatures/reference.MaxRequests, entry)},
		&frame.Answers{Parcel: a.parcel(frame.MaxCalls, &answer), Shown: make([]*frame.Shown, frame.MaxCalls)},
		&frame.Busy{Requests: make([]wire.Hash, frame.MaxCalls)},
		want, &frame.Bundle{Parts: slices.Repeat([]frame.Frame{want}, frame.BundleParts)},
		&frame.Propose{Proposals: slices.Repeat([]*closing.Proposal{proposal}, 1<<15)},
		&frame.Seals{Heads: many(frame.MaxSeals, a.head)},
		&frame.Branch{Vouch: *a.Sign(a.vouch(0)), Trail: evidence.Trail{From: reference.Point{Index: 1<<30 - epoch.Window}, Digests: make([]wire.Hash, epoch.Window)}},
		&frame.Excerpt{Segment: &evidence.Segment{Passed: slices.Repeat([]*reference.Entry{entry(0)}, 512), Last: entry(0)}},
		new(frame.TrailAsk), &frame.Trail{Epoch: *a.receipt.Epoch, From: a.receipt.Epoch.Base},
		&frame.Status{Seats: make([]frame.SeatStatus, 1<<16)},
		&frame.History{Versions: slices.Repeat([][]byte{a.noise(16 << 10)}, frame.MaxVersions)},
		&frame.Claims{Query: new(everything), Declines: slices.Repeat([]frame.Decline{{Why: frame.Unable}}, frame.MaxParts)},
		&frame.Judged{IDs: make([]wire.Hash, frame.MaxSightings)}, &frame.BorneOut{Findings: make([]frame.Finding, frame.MaxDoubts)},
		&frame.Ping{Newest: a.head(0)}, new(frame.Echo), &frame.SignedTimeAsk{For: a.Charter.Named(villain).ID}, new(frame.SealsAsk), new(frame.LeaseAsk), new(frame.Base),
	}
}

// signatures is how many fit in about half of the largest frame.
const signatures = 1 << 16

var everything = reference.Query{Spans: reference.Spans{reference.Prefix(nil)}, Through: 1, Changes: true}

func (a *arsenal) ofClient() []frame.Frame {
	self, end, query := a.signer("c1"), a.receipt.Vouches[0].Point, everything
	writer := referencetest.Client{Signer: self}
	query.Through = a.last.Revision
	claim := evidence.Claim{Shard: a.shard, Epoch: a.receipt.Epoch.Number, Point: end, Checkpoint: a.receipt.Vouches[0].Checkpoint, Query: new(everything)}
	claim.End = reference.EndOfKeys
	a.SignClaim(&claim)
	result, err := reference.ParseResult(a.receipt.Result)
	a.Must(err)
	slow, _ := a.deepProofs()
	challenge := proving.NewChallenge(self, &a.receipt.Vouches[0])
	return []frame.Frame{
		&frame.Requests{Calls: many(frame.MaxCalls, func(int) frame.Call {
			put := writer.Put(string(a.siege.key(a.shard)), "", referencetest.Alone)
			return frame.Call{Request: put.Request, Value: put.Beside}
		})},
		&frame.Sightings{Heads: many(frame.MaxSightings, a.head), Statements: many(frame.MaxSightings, func(i int) frame.Sighting {
			v := a.vouch(i)
			v.Results[1] = byte(i)
			return frame.Sighting{Said: &v, By: a.Say(&v)}
		})},
		&frame.Doubts{Doubts: slices.Repeat([]frame.Doubt{{Shard: a.shard, Index: 1, Key: a.key}}, frame.MaxDoubts)},
		&frame.Docket{Topics: slices.Repeat([]frame.Topic{{Server: a.victim.ID, Charge: frame.Silent}}, frame.MaxTopics)},
		&frame.Decisions{Amendments: [][]byte{bytes.Repeat([]byte(" "), transport.MaxFrame/2)}, Epochs: slices.Repeat([]*epoch.Certified{a.receipt.Epoch}, a.Charter.Shards())},
		&frame.Poll{Shards: many(a.Charter.Shards(), func(i int) charter.Shard { return charter.Shard(i) })},
		&frame.ClaimsAsk{Query: query, Stop: reference.EndOfKeys, Receipts: true, Parts: slices.Repeat([]frame.Part{
			{Shard: a.shard, Epoch: claim.Epoch, Detail: reference.WithValues, Lines: evidence.MaxLines, Bytes: frame.MaxPartBytes},
		}, frame.MaxParts)},
		&frame.HistoryAsk{Key: a.key, From: result.Record.Link(), Limit: frame.MaxVersions, Values: true},
		&frame.Dispute{Claim: claim, Line: evidence.Line{Key: a.key, Revision: 1}},
		&frame.ExcerptAsk{Shard: a.shard, Target: &a.receipt.Vouches[0].Vouch}, &frame.Spot{Vouches: *a.receipt.Vouches},
		slow, &frame.Demand{File: evidence.File(a.Charter, challenge)}, &frame.Defence{ID: challenge.ID(), File: slow.File},
		&frame.Amend{Signed: a.noise(charter.MaxAmendment)}, &frame.Approval{Signed: a.noise(charter.MaxAmendment)},
		&frame.StatusAsk{Remains: true}, new(frame.BaseAsk), new(frame.TimeAsk), &frame.ShardClock{Receipt: *a.receipt},
	}
}

func (a *arsenal) ofCouncillor() []frame.Frame {
	decision := a.receipt.Epoch.Decision
	rival := *decision.Certificate
	rival.Root[0]++
	key, err := keyfile.Read(a.KeyFile(lab.CouncillorOf("f1")))
	a.Must(err)
	told := &frame.SignedTime{SignedTimeAsk: frame.SignedTimeAsk{For: a.victim.ID}, Councillor: a.Charter.Owner(key).ID}
	told.Signature = key.Sign(keys.ForTime, a.Charter.Union(), told.Digest())
	rows := frame.Decisions{Epochs: slices.Repeat([]*epoch.Certified{a.receipt.Epoch}, a.Charter.Shards())}
	return []frame.Frame{
		&frame.Consensus{Message: a.noise(128 << 10)}, &frame.Tip{Asks: true, Term: 1 << 40, Certificate: &rival, Endorsement: new(keys.Signature)},
		new(frame.TableAsk), &frame.TablePage{Rows: rows, Former: make([][charter.Seats]charter.ID, len(rows.Epochs)), Decision: decision},
		&frame.Split{*decision.Certificate, rival}, &frame.Refusal{Reason: string(a.noise(1 << 16))}, &frame.Lease{Charter: 1 << 30}, new(frame.Time), told,
	}
}

// checkComplete demands that the frames are valid, and that there is one of each type.
func (s *siege) checkComplete(frames map[string][]frame.Frame) {
	checker, isSent := charter.NewChecker(s.Charter), map[byte]bool{}
	for name, list := range frames {
		for _, f := range list {
			encoded, _ := frame.Encode(f)
			began := time.Now()
			if _, err := frame.Decode(checker, s.Charter.Named(name).ID, encoded); err != nil || len(encoded) > transport.MaxFrame {
				s.Errorf("%T, of %d bytes, would be dropped: %v", f, len(encoded), err)
			}
			s.Logf("%T has %d KiB, and takes %v to decode", f, len(encoded)>>10, time.Since(began))
			isSent[encoded[0]] = true
		}
	}
	for kind := range byte(255) {
		if _, err := frame.Decode(checker, s.victim.ID, []byte{kind}); !isSent[kind] && !strings.Contains(fmt.Sprint(err), "no known type") {
			s.Errorf("this test lacks frame %d: %v", kind, err)
		}
	}
	s.checkAllEvidence(frames["c1"])
}

// One firm sends the costliest of every frame and kind of evidence, round after round, to a server and a councillor. Meanwhile its other server lies.
func TestLongTheCostliestFramesStopNoCallAndNoProof(t *testing.T) {
	labtest.Long(t)
	const liar = "s5"
	s := newSiegeOf(t, villain, liar)
	councillor := lab.CouncillorOf("f1")
	s.Must(s.Kill(villain), s.Kill(councillor), os.Link(filepath.Join(s.DataDir(councillor), "councillor.key"), s.KeyFile(councillor)))
	s.write(nil)
	a := s.arm()
	frames := map[string][]frame.Frame{villain: a.ofServer(), "c1": append(a.ofClient(), a.dossier()...), councillor: a.ofCouncillor()}
	s.checkComplete(frames)
	var rounds atomic.Int64
	attackers := map[string]*loop.Loop{villain: s.Bare(villain), "c1": s.Bare("c1"), councillor: s.Bare(councillor)}
	stop := labtest.Background(s, func(ctx context.Context) error {
		for ; ctx.Err() == nil; rounds.Add(1) {
			for name, list := range frames {
				for i := 0; i < len(list) && lab.Sleep(ctx, 200*time.Millisecond) == nil; i++ {
					attackers[name].Send(transport.Peer{Member: s.victim.ID}, list[i])
					attackers[name].Send(transport.Peer{Member: s.Charter.Councillors()[1]}, list[i])
				}
			}
		}
		return nil
	})
	defer stop()
	var longest time.Duration
	call := func() {
		key, began := s.key(charter.Shard(s.IntN(s.Charter.Shards()))), time.Now()
		_, err := s.honest.Put(labtest.Context(s), key, key)
		s.Must(err)
		_, err = s.honest.Get(labtest.Context(s), key)
		s.Must(err)
		longest = max(longest, time.Since(began))
	}
	for rounds.Load() < 2 {
		call()
	}
	isExposed := func(name string) bool {
		return slices.ContainsFunc(s.poll().Servers, func(m client.ServerStatus) bool { return m.Name == name && m.State == client.Exposed })
	}
	if isExposed(villain) {
		t.Error("the frames convict their sender, and so cost less than they might")
	}
	s.Must(s.Rogue(liar, "wrong-value"))
	s.By(time.Now().Add(time.Minute), "the proof", func() error {
		if call(); !isExposed(liar) {
			return errors.New("the liar is not exposed")
		}
		return nil
	})
	t.Logf("the slowest put and get took %v", longest)
	s.withstood("the costliest frames")
}
