package evidence_test

import (
	"bytes"
	"errors"
	"regexp"
	"slices"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/replica/replicatest"
	"quayside.example/ledgerwatch/wire"
)

var union = replicatest.NewUnion("test", 4)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func encode(u *replicatest.Union, item evidence.Item) []byte {
	return evidence.Encode(u.Charter().Union(), item)
}

func judge(item evidence.Item) (*evidence.Verdict, error) {
	return evidence.Judge(union.Charter(), encode(union, item), nil)
}

func convicts(t *testing.T, u *replicatest.Union, proof evidence.Proof, server charter.ID) string {
	t.Helper()
	v, err := evidence.Judge(u.Charter(), encode(u, proof), nil)
	if err != nil || v.Guilt == nil || v.Server != server || v.Guilt.Stream.Server != server || v.Kind != proof.Kind() {
		t.Fatalf("member %d is not convicted: %+v, %v", server, v, err)
	}
	return v.Text
}

// invalid checks that an item is no evidence, and why.
func invalid(t *testing.T, name string, item evidence.Item, why string) {
	t.Helper()
	if v, err := judge(item); err == nil || !strings.Contains(err.Error(), why) {
		t.Errorf("%s: the verdict is %+v, %v; want an error with %q", name, v, err, why)
	}
}

// A history is an honest shard, and some positions in its leader's log.
type history struct {
	*replicatest.Shard
	log              replicatest.Log
	start, end       uint64 // two checkpoints, with all of the following between them
	put, read, reply uint64 // a write's arrival, and a read's arrival and reply
	refusal          uint64 // a reply that says nothing about its key, before start
	opening          uint64 // of the second stream, after end
}

func newHistory(t testing.TB, u *replicatest.Union, shard charter.Shard) *history {
	h := &history{Shard: u.New(t, shard)}
	s := h.Servers[0]
	s.Serve(h.Get(h.Key(0, 0)))
	h.refusal = s.Head().Position
	h.Join()
	s.LogEvent(replica.Campaign, 0)
	h.Settle()
	var writes []replica.Request
	for i := range replica.RootEvery - 1 {
		writes = append(writes, h.Sign(replica.Request{
			Op: replica.Put, Client: h.Client(1), Key: h.Key(i%40, 0), Session: 1, Seq: uint64(i), Done: uint64(i), Value: wire.Sum([]byte("old")), Size: 3,
		}))
	}
	s.Serve(writes...)
	h.Settle()
	checkpoint := func() uint64 {
		s.LogEvent(replica.Checkpoint, 0)
		h.Settle()
		return s.Starts()[len(s.Starts())-1]
	}
	h.start = checkpoint()
	h.put = s.Head().Position + 1
	s.Serve(h.Put(h.Key(1, 0), "new"))
	h.Settle()
	h.read = s.Head().Position + 1
	s.Serve(h.Get(h.Key(0, 0)))
	h.Settle()
	h.reply = h.Replies[len(h.Replies)-1].Position
	h.end = checkpoint()
	h.opening = s.Head().Position + 1
	s.Restart()
	h.Settle()
	h.log = s.Log
	return h
}

func (h *history) entry(position uint64) []byte { return h.log.Entries[position-1].Bytes }

// lie returns the deviation of a server that logged other entries from a position on.
func (h *history) lie(position uint64, entries ...[]byte) *evidence.Segment {
	return h.log.Branch(position-1, entries...).Segment(h.start, position-1+uint64(len(entries)))
}

func (h *history) wrongReply(change func(*replica.Reply)) []byte {
	p := must(replica.ParseReply(h.entry(h.reply)))
	change(p)
	return p.Append(nil)
}

func (h *history) wrongValue() []byte {
	return h.wrongReply(func(p *replica.Reply) { p.Record.Value = wire.Sum([]byte("false")) })
}

// open returns an opening, which is blank if it continues nothing.
func (h *history) open(stream, continues chain.StreamID) []byte {
	edition := replica.EditionOf(h.Charter(), h.ID)
	return (&replica.Input{Kind: replica.KindOpen, Stream: stream, Continues: continues, Edition: &edition}).Append(nil)
}

// proofs returns a proof against the leader of every shape there is, by a phrase of its verdict.
func (h *history) proofs() map[string]evidence.Proof {
	forged := must(replica.ParseInput(h.entry(h.put)))
	forged.Requests[0].Value[0]++
	checkpoint := bytes.Clone(h.entry(h.end))
	checkpoint[len(checkpoint)-20]++

	unsigned := h.log.Full(h.start, h.reply)
	unsigned.Full.Senders[1].Signature[3]++
	unsigned.SignFull(h.Signer(h.log.Member))

	twin := h.log.Segment(h.start, h.reply)
	twin.End.Stream.Incarnation[15]++
	twin.End = h.Signer(h.log.Member).Authenticate(twin.End.Stream, twin.End.Position, twin.End.Prev, twin.End.Digest)

	renumbered := h.log.Segment(h.start, h.reply)
	renumbered.End.Stream.Number++
	renumbered.End = h.Signer(h.log.Member).Authenticate(renumbered.End.Stream, h.reply, renumbered.End.Prev, renumbered.End.Digest)

	branch := h.log.Branch(h.reply-1, h.wrongValue())
	honest := must(h.log.Segment(h.start, h.end).Replay(h.Checker))
	return map[string]evidence.Proof{
		"value digest " + wire.Sum([]byte("false")).Short(): h.lie(h.reply, h.wrongValue()),

		": absent":                           h.lie(h.reply, h.wrongReply(func(p *replica.Reply) { p.Record.Revision = 0 })),
		"required: to ":                      h.lie(h.read+1, h.entry(h.reply)),
		"nothing more until a further input": h.lie(h.read+2, h.entry(h.reply)),
		"it signed:          the arrival":    h.lie(h.reply, h.entry(h.read)),
		"is not signed by its client":        h.lie(h.put, forged.Append(nil)),
		"required: a checkpoint":             h.lie(h.end, checkpoint),
		"0 bytes that are no valid entry":    h.lie(h.put, nil),
		"continues the stream before":        h.lie(h.put, h.open(chain.StreamID{Number: 9}, chain.StreamID{Number: 1})),
		"under a higher number":              h.lie(h.put, h.open(chain.StreamID{Number: 1}, h.stream().ID())),
		"the blank opening of stream 1":      h.lie(h.put, h.open(h.stream().ID(), chain.StreamID{})),
		"number 2 (incarnation":              renumbered,
		"a stream must begin":                h.log.Branch(0, h.entry(h.read)).Segment(1, 1),
		"an authenticator's signature":       unsigned,
		"which it belongs to":                twin,
		"two histories":                      &evidence.Fork{A: evidence.TrailOf(h.log.Authenticator(h.reply)), B: evidence.TrailOf(branch.Authenticator(h.reply))},
		"one history":                        honest.Contradicts(new(branch.Authenticator(h.reply))),
	}
}

func TestEveryProofConvicts(t *testing.T) {
	h := newHistory(t, union, 0)
	h.Audit()
	for phrase, proof := range h.proofs() {
		if text := convicts(t, union, proof, h.log.Member); !strings.Contains(text, phrase) {
			t.Errorf("the verdict lacks %q:\n%s", phrase, text)
		}
	}
}

func TestVerdictsInPlainWords(t *testing.T) {
	h := newHistory(t, union, 0)
	proofs := h.proofs()
	ch := h.audit(h.reply, h.start)
	ch.Tried = []evidence.Word{h.tried(ch, h.Servers[2].Member)}
	var got []string
	for _, item := range []evidence.Item{proofs[": absent"], proofs["one history"], h.log.Receipt(h.reply), h.log.Receipt(h.refusal), h.loss(h.start), ch} {
		got = append(got, must(judge(item)).Text)
	}
	got = append(got, must(settle(ch, &evidence.Answer{Segment: h.log.Full(h.start, h.end)})).Text)
	got = append(got, must(settle(ch, &evidence.Answer{Segment: h.log.Full(h.start, h.read), Loss: h.loss(h.read)})).Text)
	// Chain hashes are for the golden traces to pin.
	text := hashes.ReplaceAllString(strings.Join(got, "\n\n"), "hash H there$1 H")
	if text != plainWords {
		t.Errorf("the verdicts are now:\n%s", text)
	}
}

// Every byte of a proof is bound by a signature or a root, or bears on nothing.
func TestCorruptProofs(t *testing.T) {
	h := newHistory(t, union, 0)
	proofs := h.proofs()
	for _, name := range []string{": absent", "an authenticator's signature", "two histories", "one history"} {
		file := encode(union, proofs[name])
		want := must(evidence.Judge(union.Charter(), file, nil))
		for i := range file {
			if _, err := evidence.Judge(union.Charter(), file[:i], nil); err == nil {
				t.Fatalf("%q is valid when cut to %d bytes", name, i)
			}
			for _, flip := range []byte{1, 0x80} {
				file[i] ^= flip
				if v, err := evidence.Judge(union.Charter(), file, nil); err == nil && (v.Guilt == nil || *v.Guilt != *want.Guilt) {
					t.Fatalf("%q with byte %d changed gives %+v", name, i, v)
				}
				file[i] ^= flip
			}
		}
		if _, err := evidence.Judge(union.Charter(), append(file, 0), nil); err == nil {
			t.Fatalf("%q is valid with a byte more", name)
		}
	}
}

// An honest segment is genuine, or of no use, wherever it is cut. Cutting one
// between a receive and its reply frames a node of PeerReview's library.
func TestNoCutConvicts(t *testing.T) {
	h := newHistory(t, union, 0)
	for first := h.start - 2; first <= h.log.Head().Position; first++ {
		for last := first; last <= h.log.Head().Position; last++ {
			why := "usable checkpoint"
			if slices.Contains(h.log.Starts(), first) {
				why = "just what the rules require"
			} else if last > first+1 {
				break
			}
			beyond := func(checkpoint uint64) bool {
				isInput := func(e replicatest.Entry) bool { return replica.KindOf(e.Bytes).IsInput() }
				return first+1 < checkpoint && checkpoint < last && slices.ContainsFunc(h.log.Entries[checkpoint:last], isInput)
			}
			if slices.ContainsFunc(h.log.Starts(), beyond) {
				why = "follows its closing checkpoint"
			}
			invalid(t, "a cut", h.log.Segment(first, last), why)
			invalid(t, "a cut in self-contained form", h.log.Full(first, last), why)
		}
	}
}

func TestDoctoredProofs(t *testing.T) {
	h := newHistory(t, union, 0)
	rogue, untrue := union.Signer(h.Servers[1].Member), h.wrongValue()
	extend := func(s *evidence.Segment) {
		s.Entries = append(s.Entries, untrue)
		s.End.Position, s.End.Prev, s.End.Digest = s.End.Position+1, s.End.Hash(), wire.Sum(untrue)
	}
	for name, test := range map[string]struct {
		doctor func(*evidence.Segment)
		why    string
	}{
		"one unsigned entry more": {func(s *evidence.Segment) { s.Entries = append(s.Entries, untrue) }, "do not hash"},
		"with a made-up end":      {extend, "signature is wrong"},
		"with the accuser's seal": {func(s *evidence.Segment) {
			extend(s)
			s.End = rogue.Authenticate(s.End.Stream, s.End.Position, s.End.Prev, s.End.Digest)
		}, "signature is wrong"},
		"the reply left out":    {func(s *evidence.Segment) { s.Entries = s.Entries[:len(s.Entries)-1] }, "do not hash"},
		"reversed":              {func(s *evidence.Segment) { slices.Reverse(s.Entries) }, "do not hash"},
		"no entries":            {func(s *evidence.Segment) { s.Entries, s.Prev = nil, s.End.Hash() }, "no entries"},
		"before position 1":     {func(s *evidence.Segment) { s.End.Position = 2 }, "more than its position"},
		"another shard":         {func(s *evidence.Segment) { s.End.Stream.Shard = 1 }, "authenticator"},
		"another incarnation":   {func(s *evidence.Segment) { s.End.Stream.Incarnation[0]++ }, "signature is wrong"},
		"another number":        {func(s *evidence.Segment) { s.End.Stream.Number++ }, "signature is wrong"},
		"no proof nodes":        {func(s *evidence.Segment) { s.ProofNodes = nil }, "no proof node for"},
		"a false proof node":    {func(s *evidence.Segment) { s.ProofNodes[len(s.ProofNodes)-1][40]++ }, "no proof node for"},
		"a sender spoilt":       {func(s *evidence.Segment) { s.Full.Senders[0].Signature[0]++ }, "self-contained segment's signature"},
		"and signed by another": {func(s *evidence.Segment) { s.Full.Senders[0].Signature[0]++; s.SignFull(rogue) }, "self-contained segment's signature"},
		"senders swapped":       {func(s *evidence.Segment) { slices.Reverse(s.Full.Senders) }, "self-contained segment's signature"},
		"a longer one's form":   {func(s *evidence.Segment) { s.Full = h.log.Full(2, h.reply).Full }, "self-contained segment's signature"},
	} {
		s := h.log.Full(h.start, h.reply)
		test.doctor(s)
		invalid(t, name, s, test.why)
	}

	other := newHistory(t, replicatest.NewUnion("other", 4), 0)
	invalid(t, "another union's proof", other.lie(other.reply, other.wrongValue()), "signature is wrong")
	if _, err := evidence.Judge(other.Charter(), encode(union, h.lie(h.reply, untrue)), nil); err == nil || !strings.Contains(err.Error(), "is from union") {
		t.Errorf("under another charter: %v", err)
	}
}

func TestFalseForks(t *testing.T) {
	h := newHistory(t, union, 0)
	at := func(l replicatest.Log, position uint64) evidence.Trail {
		return evidence.TrailOf(l.Authenticator(position))
	}
	honest := must(h.log.Segment(h.start, h.end).Replay(h.Checker))

	// On an old disk the server signs the same positions again, in a new incarnation.
	s := h.Servers[0]
	s.RestartFrom(h.log.Branch(h.put - 1))
	moved, bare := at(h.log, h.put+1), at(h.log, h.put)
	// One process signs a position twice if it opens blank on an empty disk, under a new number.
	again := h.stream()
	again.Number++
	renumbered := evidence.TrailOf(h.Signer(h.log.Member).Authenticate(again, h.put, wire.Hash{}, wire.Hash{}))
	moved.From.Position--
	bare.From.Hash[0]++
	for name, test := range map[string]struct {
		other evidence.Trail
		why   string
	}{
		"itself":              {at(h.log, h.put), "agree"},
		"a later seal":        {honest.Trail(h.put), "agree"},
		"another position":    {at(h.log, h.put+1), "not about one position"},
		"another incarnation": {at(s.Log, h.put), "not about one position"},
		"another number":      {renumbered, "not about one position"},
		"another server":      {at(h.Servers[1].Log, 1), "not about one position"},
		"a moved position":    {moved, "does not lead"},
		"an unsigned hash":    {bare, "does not lead"},
	} {
		invalid(t, name, &evidence.Fork{A: at(h.log, h.put), B: test.other}, test.why)
	}
	if fork := honest.Contradicts(new(s.Authenticator(h.put))); fork != nil {
		t.Error("a segment contradicts another incarnation")
	}
	// One incarnation of a server writes a stream for each of its shards.
	a := h.log.Authenticator(h.put)
	a.Stream.Shard = union.Charter().ShardsOf(h.log.Member)[1]
	a = union.Signer(h.log.Member).Authenticate(a.Stream, a.Position, wire.Hash{}, a.Digest)
	invalid(t, "another shard", &evidence.Fork{A: at(h.log, h.put), B: evidence.TrailOf(a)}, "not about one position")
}

func TestUnknownRulesConvictNobody(t *testing.T) {
	h := newHistory(t, union, 0)
	newer := func(position uint64) []byte {
		return slices.Concat(h.entry(position)[:1], []byte{replica.EntryRules + 1}, h.entry(position)[2:], []byte("and more"))
	}
	for name, s := range map[string]*evidence.Segment{
		"a first opening": h.log.Branch(0, newer(1), h.entry(h.reply)).Segment(1, 2),
		"a checkpoint":    h.lie(h.start, newer(h.start), h.entry(h.reply)),
		"an upgrade":      h.log.Branch(h.opening-1, newer(h.opening), newer(h.opening+1)).Segment(h.end, h.opening+1),
	} {
		if v, err := judge(s); !errors.Is(err, replica.ErrUnknownRules) {
			t.Errorf("%s: %+v, %v", name, v, err)
		}
	}
	// But a version is no shield within a stream that began under this one.
	convicts(t, union, h.lie(h.end, newer(h.end)), h.log.Member)
}

var hashes = regexp.MustCompile(`hash \w{16} there(.* with) \w{16}`)

const plainWords = `GUILTY: server s1 of firm f1, by a deviation.
At position 181 of s1's stream for shard 0, number 1 (incarnation a00000000001),
  after:              the arrival from s2, in term 2, an answer to the round at position 179, for the results with root 86282684b9a07648
  it signed:          a reply to c1's get of key "k0.2": absent, as of index 130
  the rules required: a reply to c1's get of key "k0.2": value digest cba06b5736faf67e, revision 122, written by c2, as of index 130

GUILTY: server s1 of firm f1, by a fork.
At position 181 of s1's stream for shard 0, number 1 (incarnation a00000000001),
  it signed:          two histories: one with the hash H there (under its seal on position 181), and one with H (under its seal on position 183)
  the rules required: one history, the same for everyone

A genuine receipt, which proves no guilt.
Server s1 of firm f1 signed, at position 181 of s1's stream for shard 0, number 1 (incarnation a00000000001),
  a reply to c1's get of key "k0.2": value digest cba06b5736faf67e, revision 122, written by c2, as of index 130
Server s2 of firm f2 signed for that result too, at position 32 of s2's stream for shard 0, number 1 (incarnation a00000000002).
The value at revision 122 has the SHA-256 cba06b5736faf67e54b07b561eae94395e774c517a7d910a54369e1263ccfbd4.

A genuine reply with one signature, which is no receipt and proves no guilt.
Server s1 of firm f1 signed, at position 6 of s1's stream for shard 0, number 1 (incarnation a00000000001),
  a reply to c1's get of key "k0.2": refused, waiting for a join grant

A genuine admission of loss, which is a fault but proves no guilt.
Server s1 of firm f1 has nothing beyond position 167 of s1's stream for shard 0, number 1 (incarnation a00000000001).

OPEN: a valid challenge with no answer. Silence proves no guilt.
s2 of firm f2 challenged server s1 of firm f1, on shard 0,
  to show its log after position 167, on the way to its own seal on position 181
These members signed that they delivered it and waited: s3 of firm f3.

CLEARED: server s1 of firm f1 answered the challenge, with positions 167 to 183 of its log, which replay cleanly.
s2 of firm f2 challenged server s1 of firm f1, on shard 0,
  to show its log after position 167, on the way to its own seal on position 181
These members signed that they delivered it and waited: s3 of firm f3.

CLEARED: server s1 of firm f1 answered the challenge, with positions 167 to 178 of its log, which replay cleanly, and an admission that it lost the rest.
s2 of firm f2 challenged server s1 of firm f1, on shard 0,
  to show its log after position 167, on the way to its own seal on position 181
These members signed that they delivered it and waited: s3 of firm f3.`
