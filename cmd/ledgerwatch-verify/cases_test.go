package main

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/edwards25519"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/replica/replicatest"
	"quayside.example/ledgerwatch/wire"
)

// A suite makes the test vectors, from a real shard whose leader has answered a
// write and a read. Every verdict is stated here by hand.
type suite struct {
	*replicatest.Shard
	t       *testing.T
	vectors []vector
	files   map[string][]byte

	c               *charter.Charter
	leader          *replicatest.Server
	put, wrote, got uint64 // the positions of the write's arrival and of the two replies
	lie             []byte // in place of the last
}

const founding = "charter.json"

func makeVectors(t *testing.T) *suite {
	s := &suite{Shard: replicatest.NewUnion("Test vectors", 4).Elected(t, 1), t: t}
	s.c, s.leader = s.Charter(), s.Servers[0]
	s.files = map[string][]byte{founding: s.c.File()}
	serve := func(q replica.Request) uint64 {
		s.leader.Serve(q)
		s.Settle()
		return s.Replies[len(s.Replies)-1].Position
	}
	create := s.Put(s.Key(0, 0), "f2 pays f3 EUR 100")
	create.If, s.put = true, s.leader.Head().Position+1
	s.wrote, s.got = serve(s.Sign(create)), serve(s.Get(s.Key(0, 0)))
	lie := must(replica.ParseReply(s.entry(s.got)))
	lie.Record.Value = wire.Sum([]byte("nothing is owed"))
	s.lie = lie.Append(nil)

	s.receipts()
	s.waivers()
	s.acknowledgements()
	s.encodings()
	s.signatures()
	s.forks()
	s.charters()
	s.amendments()
	s.deviations()
	s.challenges()
	s.openings()
	s.histories()
	s.exports()
	return s
}

// An outcome is a verdict, with the server that it names or else a phrase of it.
type outcome struct{ verdict, server, says string }

func invalid(says string) outcome { return outcome{"invalid", "", says} }
func none(says string) outcome    { return outcome{"none", "", says} }

// is returns a verdict about the leader.
func (s *suite) is(verdict string) outcome { return outcome{verdict, s.leader.Name(), ""} }

// add adds a case under the founding charter, and returns it for changes.
func (s *suite) add(name string, file []byte, want outcome, about string) *vector {
	if s.files[name+".evidence"] != nil {
		s.t.Fatalf("two cases are named %s", name)
	}
	s.files[name+".evidence"] = file
	return s.again(name, founding, want, about)
}

// again adds a case for an evidence file that is there already.
func (s *suite) again(name, charterFile string, want outcome, about string) *vector {
	v := vector{Charter: charterFile, Evidence: name + ".evidence", Verdict: want.verdict, Server: want.server, About: about, says: want.says}
	if strings.HasPrefix(name, "receipt") || strings.HasPrefix(name, "fork") || strings.HasPrefix(name, "history") {
		v.Basic = v.Verdict
	}
	s.vectors = append(s.vectors, v)
	return &s.vectors[len(s.vectors)-1]
}

func (s *suite) file(item evidence.Item) []byte { return evidence.Encode(s.c.Union(), item) }
func (s *suite) entry(position uint64) []byte   { return s.leader.Entries[position-1].Bytes }

func signer(c *charter.Charter, id charter.ID) chain.Signer {
	return chain.Signer{Member: id, Union: c.Union(), Key: chartertest.KeyOf(c, id)}
}

// sealed returns any entry as a receipt from the place of the read's reply. Its path
// has siblings on both sides.
func (s *suite) sealed(by chain.Signer, entry []byte) *evidence.Receipt {
	at := s.leader.Authenticator(s.got)
	parcel := new(chain.Parcel)
	for i := range uint64(7) {
		parcel.Points = append(parcel.Points, chain.Point{Shard: s.ID, Number: at.Stream.Number, Position: at.Position + i - 5, Prev: at.Prev, Digest: wire.Sum(entry)})
	}
	by.Seal(at.Stream.Incarnation, []*chain.Parcel{parcel})
	return &evidence.Receipt{Authenticator: parcel.Authenticator(5), Entry: entry}
}

func (s *suite) receipt(entry []byte) *evidence.Receipt {
	return s.sealed(s.Signer(s.leader.Member), entry)
}

func (s *suite) forkBy(by chain.Signer) *evidence.Fork {
	return &evidence.Fork{A: evidence.TrailOf(s.sealed(by, s.entry(s.got)).Authenticator), B: evidence.TrailOf(s.sealed(by, s.lie).Authenticator)}
}

func changed[T any](v *T, change func(*T)) *T { change(v); return v }

func (s *suite) receipts() {
	type receipt = evidence.Receipt
	genuine, read := s.is("genuine"), func() *receipt { return s.receipt(s.entry(s.got)) }
	deletion := replica.Request{Op: replica.Delete, Client: s.Client(1), Key: s.Key(3, 0), Session: 1 << 60, Seq: 300, Done: 45}
	s.add("receipt", s.file(read()), genuine, "a read that finds its key, with one signature, under a path of three siblings")
	s.add("receipt-put", s.file(s.leader.Receipt(s.wrote)), genuine, "a put with a condition, with both signatures, under empty paths")
	s.add("receipt-refusal", s.file(s.receipt((&replica.Reply{Request: deletion, Status: replica.Busy}).Append(nil))), genuine, "a refused delete")
	s.add("receipt-absent", s.file(s.receipt((&replica.Reply{Request: s.Get(s.Key(1, 0)), Status: replica.OK, Index: 2}).Append(nil))), genuine, "a read that finds nothing")
	s.add("receipt-lie", s.file(s.receipt(s.lie)), genuine, "a false reply, which alone proves no guilt")
	s.add("receipt-base64", append(base64.StdEncoding.AppendEncode(nil, s.file(read())), '\n'), genuine, "as HTTP gives it")
	s.add("receipt-other-reply", s.file(changed(read(), func(p *receipt) { p.Entry = s.lie })), invalid("does not match"), "the reply is not the one that was signed")
	s.add("receipt-no-reply", s.file(s.leader.Receipt(s.put)), invalid("not a reply"), "a signed entry that is no reply")
	s.add("receipt-wrong-side", s.file(changed(read(), func(p *receipt) { p.Authenticator.Path.Lefts ^= 1 })), invalid("signature is wrong"), "a sibling on the wrong side")
	s.add("receipt-other-incarnation", s.file(changed(read(), func(p *receipt) { p.Authenticator.Stream.Incarnation[15]++ })), invalid("signature is wrong"), "another incarnation than was signed")
	s.add("receipt-other-number", s.file(changed(read(), func(p *receipt) { p.Authenticator.Stream.Number++ })), invalid("signature is wrong"), "another stream number than was signed")
	s.add("receipt-by-client", s.file(s.sealed(s.Signer(s.Client(0)), s.lie)), invalid("the shard"), "sealed by a client")

	other := chartertest.Draft(5, 5, 5, 4)
	by := s.Signer(s.leader.Member)
	by.Union = must(other.Union())
	s.add("receipt-other-union", evidence.Encode(by.Union, s.sealed(by, s.lie)), invalid("is from union"), "from another union with the same keys")
	s.add("receipt-other-union-relabelled", s.file(s.sealed(by, s.lie)), invalid("signature is wrong"), "the same, with this union's hash put at the top")
	a := s.leader.Receipt(s.got)
	a.Authenticator.Signature = s.Signer(s.leader.Member).Sign(keys.ForLoss, sealDigest(&a.Authenticator))
	s.add("receipt-other-purpose", s.file(a), invalid("signature is wrong"), "the right digest, signed for another purpose")
}

// waivers adds replies from a shard that has had a waiver.
func (s *suite) waivers() {
	// after returns the receipt for a reply whose status byte is followed by other bytes.
	after := func(reply *replica.Reply, status byte, waiver ...byte) []byte {
		entry, at := reply.Append(nil), 1+len(reply.Request.AppendBody(nil))
		return s.file(s.receipt(slices.Concat(entry[:at], []byte{status}, waiver, entry[at+1:])))
	}
	read, put := must(replica.ParseReply(s.entry(s.got))), must(replica.ParseReply(s.entry(s.wrote)))
	heads := &replica.Reply{Request: read.Request, Status: replica.OK, Heads: new(replica.Heads)}
	heads.Request.Heads = true
	refusal := &replica.Reply{Request: put.Request, Status: replica.Busy}
	genuine := s.is("genuine")
	s.add("receipt-waiver", after(read, 0x81, 7), genuine, "a read after the waiver of amendment 7")
	s.add("receipt-waiver-heads", after(heads, 0x81, 7), genuine, "a read of heads after it")
	s.add("receipt-waiver-conflict", after(put, 0x82, 0xff, 0xff, 0xff, 0xff, 0x0f), genuine, "a conflict, after the last waiver that there can be")
	s.add("receipt-waiver-too-large", after(read, 0x81, 0x80, 0x80, 0x80, 0x80, 0x10), invalid("out of range"), "the waiver is 2³²")
	s.add("receipt-waiver-zero", after(read, 0x81, 0), invalid("a waiver that is 0"), "the status says that there is a waiver, and it is 0")
	s.add("receipt-waiver-padded", after(read, 0x81, 0x87, 0), invalid("padded"), "the waiver has a needless byte")
	s.add("receipt-waiver-in-refusal", after(refusal, 0x84, 7), invalid("in a refusal"), "a refusal names a waiver")
	s.add("receipt-waiver-no-status", after(refusal, 0x80, 7), invalid("unknown status"), "a waiver, and the status 0")
}

// acknowledgements adds receipts with two signatures, for the second of three reads that arrive together.
func (s *suite) acknowledgements() {
	type receipt = evidence.Receipt
	s.leader.Serve(s.Get(s.Key(1, 0)), s.Get(s.Key(0, 0)), s.Get(s.Key(2, 0)))
	s.Settle()
	whole := func() *receipt { return s.leader.Receipt(s.Replies[len(s.Replies)-2].Position) }
	leader, follower := whole().Authenticator.Stream, whole().Ack.Authenticator.Stream
	seal := func(stream chain.Stream, entry []byte) chain.Authenticator {
		return s.Signer(stream.Server).Authenticate(stream, 1000, wire.Hash{}, wire.Sum(entry))
	}
	reply := func(stream chain.Stream, entry []byte) []byte {
		return s.file(changed(whole(), func(p *receipt) { p.Authenticator, p.Entry = seal(stream, entry), entry }))
	}
	raw := func(stream chain.Stream, entry []byte) []byte {
		return s.file(changed(whole(), func(p *receipt) { p.Ack = &evidence.Ack{Authenticator: seal(stream, entry), Entry: entry} }))
	}
	ack := func(stream chain.Stream, change func(*replica.Message)) []byte {
		return raw(stream, changed(must(replica.ParseMessage(whole().Ack.Entry)), change).Append(nil))
	}
	stream := func(of chain.Stream, change func(*chain.Stream)) chain.Stream { return *changed(&of, change) }
	genuine, apart, noAck, noSeats := s.is("genuine"), invalid("not of this reply"), invalid("not on an acknowledgement"), invalid("not between two seats")
	genuine.says = "signed for that result too"
	entry, ackEntry := whole().Entry, whole().Ack.Entry

	s.add("receipt-acknowledged", s.file(whole()), genuine, "a read with both signatures, and a path of two siblings to the root of results")
	s.add("receipt-ack-with-log-hash", ack(follower, func(m *replica.Message) { m.LogHash[0] = 1 }), genuine, "the acknowledgement has both of its optional hashes")
	s.add("receipt-ack-of-another-reply", reply(leader, s.lie), apart, "the leader signs a lie, beside an acknowledgement of the truth")
	s.add("receipt-ack-wrong-side", s.file(changed(whole(), func(p *receipt) { p.Path.Lefts ^= 1 })), apart, "a sibling is on the wrong side, on the way to the root of results")
	s.add("receipt-ack-other-number", reply(stream(leader, func(t *chain.Stream) { t.Number++ }), entry), apart, "the reply is in a later stream than the follower acknowledged")
	s.add("receipt-ack-other-incarnation", reply(stream(leader, func(t *chain.Stream) { t.Incarnation[15]++ }), entry), apart, "the reply is in another incarnation than the follower acknowledged")
	s.add("receipt-ack-other-shard", raw(stream(follower, func(t *chain.Stream) { t.Shard = (t.Shard + 1) % 4 }), ackEntry), invalid("the acknowledgement is not"), "the acknowledgement is sealed for another shard")
	foreign := changed(must(replica.ParseReply(entry)), func(p *replica.Reply) { p.Request.Key = s.Union.New(s.t, 2).Key(0, 0) }).Append(nil)
	s.add("receipt-key-of-another-shard", s.file(changed(whole(), func(p *receipt) {
		second := changed(must(replica.ParseMessage(ackEntry)), func(m *replica.Message) { m.Results = p.Path.Root(replica.ResultLeaf(foreign)) }).Append(nil)
		p.Authenticator, p.Entry, p.Ack = seal(leader, foreign), foreign, &evidence.Ack{Authenticator: seal(follower, second), Entry: second}
	})), invalid("belongs to another shard"), "two replicas of one shard sign for a key of another")
	s.add("receipt-ack-by-leader", raw(leader, ackEntry), noSeats, "the leader signs both halves")
	s.add("receipt-ack-unsigned", s.file(changed(whole(), func(p *receipt) { p.Ack.Authenticator.Signature[40]++ })), invalid("signature is wrong"), "the follower's signature is changed")
	s.add("receipt-ack-other-entry", s.file(changed(whole(), func(p *receipt) { p.Ack.Authenticator = seal(follower, s.lie) })), noAck, "the follower signed another entry")
	s.add("receipt-ack-round", ack(follower, func(m *replica.Message) { m.Type = replica.Round }), noAck, "a round brings the root, and acknowledges nothing")
	s.add("receipt-ack-no-root", ack(follower, func(m *replica.Message) { m.Results = wire.Hash{} }), noAck, "an acknowledgement without a root of results")
	s.add("receipt-ack-long", raw(follower, append(slices.Clip(ackEntry), 0)), noAck, "a signed acknowledgement with a byte after it")
	flags := len(ackEntry) - 33
	zeros := slices.Concat(ackEntry[:flags], []byte{ackEntry[flags] | 0x20}, make([]byte, 32), ackEntry[flags+1:])
	s.add("receipt-ack-zero-hash", raw(follower, zeros), noAck, "a signed acknowledgement that spells out a hash of zeros")
	// These take the rosters to see through.
	s.add("receipt-ack-by-outsider", raw(stream(follower, func(t *chain.Stream) { t.Server = s.c.Outside(s.ID)[0] }), ackEntry), noSeats, "the second signer holds no seat").Basic = "genuine"
	s.add("receipt-ack-other-seat", ack(follower, func(m *replica.Message) { m.Seat = 2 }), apart, "the acknowledgement is addressed to the third seat").Basic = "genuine"
	s.add("receipt-ack-unknown-roster", ack(follower, func(m *replica.Message) { m.Roster++ }), noSeats, "the acknowledgement names a roster that the charter lacks").Basic = "genuine"
}

// openings adds segments in which the leader gives up its log, and carries on its chain with a blank opening.
func (s *suite) openings() {
	blank, first, end := s.leader.Clone(), s.leader.Stream(), s.leader.Head().Position
	blank.OpenBlank(true)
	last, guilty := blank.Head().Position, s.is("guilty")
	again := (&replica.Input{Kind: replica.KindOpen, Stream: first, Edition: new(blank.Edition())}).Append(nil)
	s.add("deviation-after-blank", s.file(blank.Branch(last, s.lie).Segment(end+1, last+1)), guilty, "a false entry, in a segment that begins with a blank opening")
	s.add("deviation-blank-honest", s.file(blank.Full(2, last)), invalid("just what the rules require"), "an honest self-contained segment that runs through a blank opening")
	s.add("deviation-number-reused", s.file(s.leader.Branch(end, again).Segment(2, end+1)), guilty, "a blank opening under the number of the stream before")

	ch := &evidence.Challenge{Accused: blank.Member, Shard: s.ID, Audit: &evidence.AuditDemand{Target: blank.Authenticator(last)}}
	ch.Sign(s.Signer(s.Client(0)))
	s.add("challenge-blank", s.file(ch), s.is("open"), "for a stream that opened blank")
	s.files["segment-blank.answer"] = s.file(&evidence.Answer{Challenge: ch.ID(), Segment: blank.Full(end+1, last)})
	s.again("challenge-blank", founding, s.is("cleared"), "the self-contained segment from that opening, with no handover").Answer = "segment-blank.answer"
}

func sealDigest(a *chain.Authenticator) wire.Hash {
	root := a.Path.Root(chain.PositionLeaf(a.Stream.Shard, a.Stream.Number, a.Position, a.Hash()))
	return wire.Sum(slices.Concat(wire.AppendUint(nil, a.Stream.Server), a.Stream.Incarnation[:], root[:]))
}

func (s *suite) encodings() {
	const item = len("ledgerwatch evidence 2\n") + 32 + 1
	read := s.entry(s.got)
	file := s.file(s.receipt(read))
	with := func(b []byte, at int, instead ...byte) []byte { return slices.Concat(b[:at], instead, b[at+1:]) }
	s.add("receipt-padded-number", with(file, item, file[item]|0x80, 0), invalid("padded"), "the server's ID in two bytes")
	s.add("receipt-wide-number", with(file, item, file[item]|0x80, 0x80, 0x80, 0x80, 0x10), invalid("out of range"), "the server's ID plus 2^32")
	s.add("receipt-padded-reply", s.file(s.receipt(with(read, 2, read[2]|0x80, 0))), invalid("padded"), "a padded number inside a reply that is signed so")
	s.add("receipt-long-reply", s.file(s.receipt(append(slices.Clip(read), 0))), invalid("after the end"), "a signed reply with a byte after it")
	write := s.entry(s.wrote)
	s.add("receipt-flag", s.file(s.receipt(with(write, 4+int(write[3])+4, 2))), invalid("neither 0 nor 1"), "a signed reply with 2 for a flag")
	s.add("receipt-spare-bit", s.file(changed(s.receipt(read), func(p *evidence.Receipt) { p.Authenticator.Path.Lefts |= 8 })), invalid("out of range"), "a bit set for a sibling that is not there")
	s.add("receipt-cut", file[:len(file)-1], invalid("damaged"), "without its last byte")
	s.add("receipt-extended", append(slices.Clip(file), 0), invalid("damaged"), "with a zero after it, as if for an empty list of moves")
	s.add("receipt-kind", with(file, item-1, 100), invalid("no known kind"), "an unknown kind")
	s.add("receipt-format", with(file, item-35, '1'), invalid("not a Ledgerwatch"), "another format's first line")
	at := s.leader.Authenticator(s.got)
	s.add("receipt-position-0", s.file(&evidence.Receipt{Authenticator: s.Signer(s.leader.Member).Authenticate(at.Stream, 0, at.Prev, at.Digest), Entry: read}), invalid("position 0"), "signed at position 0")
}

// eighth is a point of order 8.
var eighth = must(new(edwards25519.Point).SetBytes(must(hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"))))

// signatures adds forks, one of whose seals the server has crafted.
func (s *suite) signatures() {
	scalar := func(parts ...[]byte) *edwards25519.Scalar {
		h := sha512.Sum512(slices.Concat(parts...))
		return must(new(edwards25519.Scalar).SetUniformBytes(h[:]))
	}
	by, fork := s.Signer(s.leader.Member), s.forkBy(s.Signer(s.leader.Member))
	expanded, public, digest := sha512.Sum512(by.Key.Standard().Seed()), by.Key.Public().Bytes(), sealDigest(&fork.B.To)
	secret := must(new(edwards25519.Scalar).SetBytesWithClamping(expanded[:32]))
	message := slices.Concat([]byte("ledgerwatch/1 seal\x00"), by.Union[:], digest[:])
	craft := func(nonce *edwards25519.Scalar, r []byte) []byte {
		return slices.Concat(r, new(edwards25519.Scalar).MultiplyAdd(scalar(r, public[:], message), secret, nonce).Bytes())
	}
	add := func(name string, signature []byte, want outcome, cofactorless bool, about string) {
		if ed25519.Verify(public[:], message, signature) != cofactorless {
			s.t.Errorf("%s: the standard library does not judge it as the case says", name)
		}
		fork.B.To.Signature = keys.Signature(signature)
		s.add(name, s.file(fork), want, about)
	}
	nonce, zero, guilty, wrong := scalar([]byte("nonce")), edwards25519.NewScalar(), s.is("guilty"), invalid("signature is wrong")
	r := new(edwards25519.Point).ScalarBaseMult(nonce)
	add("fork-r-mixed-order", craft(nonce, new(edwards25519.Point).Add(r, eighth).Bytes()), guilty, false, "R has a part of order 8: cofactorless verification refuses it, wrongly")
	add("fork-r-small-order", craft(zero, eighth.Bytes()), guilty, false, "R is of order 8: cofactorless verification refuses it, wrongly")
	add("fork-r-identity", craft(zero, edwards25519.NewIdentityPoint().Bytes()), guilty, true, "R is the identity: a verifier that bans small orders refuses it, wrongly")
	add("fork-r-above-p", craft(zero, slices.Concat([]byte{0xee}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f})), wrong, false, "R is the identity with y = p + 1: ZIP 215 accepts it, wrongly")
	add("fork-r-negative-zero", craft(zero, slices.Concat([]byte{1}, make([]byte, 30), []byte{0x80})), wrong, false, "R is the identity with its top bit set: ZIP 215 accepts it, wrongly")
	add("fork-r-off-curve", craft(zero, slices.Concat([]byte{2}, make([]byte, 31))), wrong, false, "R is not on the curve")

	signature := craft(nonce, r.Bytes())
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	slices.Reverse(signature[32:])
	order.Add(order, new(big.Int).SetBytes(signature[32:])).FillBytes(signature[32:])
	slices.Reverse(signature[32:])
	add("fork-s-plus-l", signature, wrong, false, "S has had L added")
}

func (s *suite) forks() {
	type fork = evidence.Fork
	by, guilty := s.Signer(s.leader.Member), s.is("guilty")
	plain := func() *fork { return s.forkBy(by) }
	offset := func() *fork {
		replay := must(s.leader.Segment(1, s.got).Replay(s.Checker))
		return replay.Contradicts(new(s.leader.Branch(s.wrote-1, s.lie).Authenticator(s.wrote)))
	}
	// moved is the fork whose second side is signed at another place.
	moved := func(change func(*chain.Authenticator)) []byte {
		f := plain()
		a := changed(&f.B.To, change)
		f.B = evidence.TrailOf(s.Signer(a.Stream.Server).Authenticate(a.Stream, a.Position, a.Prev, a.Digest))
		return s.file(f)
	}
	apart := invalid("not about one position")
	s.add("fork", s.file(plain()), guilty, "two authenticators for one position")
	s.add("fork-trail", s.file(offset()), guilty, "an authenticator, and a trail to a later one")
	s.add("fork-trail-broken", s.file(changed(offset(), func(f *fork) { f.B.Digests[0][0]++ })), invalid("does not lead"), "a digest in the trail is changed")
	s.add("fork-invented-hash", s.file(changed(plain(), func(f *fork) { f.B.To = f.A.To })), invalid("does not lead"), "one authenticator, claimed for two hashes")
	s.add("fork-agrees", s.file(changed(plain(), func(f *fork) { f.B = evidence.TrailOf(s.leader.Authenticator(s.got)) })), invalid("agree"), "two seals on one hash")
	s.add("fork-two-positions", moved(func(a *chain.Authenticator) { a.Position++ }), apart, "different positions")
	s.add("fork-two-incarnations", moved(func(a *chain.Authenticator) { a.Stream.Incarnation[15]++ }), apart, "different incarnations, as after a restart from a backup")
	s.add("fork-two-numbers", moved(func(a *chain.Authenticator) { a.Stream.Number++ }), apart, "different stream numbers of one incarnation, as after a blank opening")
	s.add("fork-two-servers", moved(func(a *chain.Authenticator) { a.Stream.Server = s.Servers[1].Member }), apart, "different servers")
	s.add("fork-two-shards", moved(func(a *chain.Authenticator) {
		a.Stream.Shard = slices.DeleteFunc(slices.Clone(s.c.ShardsOf(by.Member)), func(id charter.Shard) bool { return id == s.ID })[0]
	}), apart, "different shards")
	by.Key = s.Signer(s.Servers[1].Member).Key
	s.add("fork-framed", s.file(plain()), invalid("signature is wrong"), "signed with another server's key")
	s.add("fork-not-held", s.file(s.forkBy(s.Signer(s.c.Outside(s.ID)[0]))), invalid("the shard"), "by a server that never held the shard").Basic = "guilty"
}

// under adds a charter, and a case for the plain fork under it.
func (s *suite) under(name string, file []byte, want outcome, about string) {
	s.files["charter-"+name+".json"] = file
	s.again("fork", "charter-"+name+".json", want, about)
}

func (s *suite) charters() {
	type draft = charter.Draft
	edit := func(change func(*draft)) []byte { return changed(s.c.Draft(), change).Encode() }
	s.under("quorum", must(json.Marshal(changed(s.c.Draft(), func(d *draft) {
		delete(d.Signatures, "f1")
		d.Scatter, d.Limits.Grace, d.Limits.Absence = charter.DefaultScatter, charter.Duration(charter.DefaultGrace), charter.Duration(charter.DefaultAbsence)
	}))), s.is("guilty"), "the same union: on one line, with defaults spelt out, and signed by four firms of five")
	s.under("no-quorum", edit(func(d *draft) { delete(d.Signatures, "f1"); delete(d.Signatures, "f2") }), none("3 of the 4"), "three firms of five have signed")
	s.under("stranger", edit(func(d *draft) { d.Signatures["f6"] = d.Signatures["f1"]; delete(d.Signatures, "f1") }), none("not one of its firms"), "a signature by no firm")
	s.under("changed", edit(func(d *draft) { d.Servers[0].Key = chartertest.Key("thief").Public().String() }), none("not on these terms"), "a key was changed after the signing")
	s.under("repeated-field", bytes.Replace(s.c.File(), []byte("{"), []byte(`{"shards": 1,`), 1), none("repeated"), "a field is given twice")

	c, _ := chartertest.New(4, 8, 1, 200, func(d *draft) {
		d.Name, d.Scatter = "Kaj & Søn", 6
		d.Limits = charter.DraftLimits{Retention: charter.Duration(90 * time.Minute), Patience: charter.Duration(1500 * time.Millisecond), Absence: charter.Duration(time.Minute)}
		d.Limits.History = charter.Duration(90 * 24 * time.Hour)
		d.Access = []charter.Rule{{Prefix: "trade/", Read: []string{charter.Everyone}, Write: []string{"f1", "c1"}}, {Prefix: ""}}
	})
	s.files["charter-rules.json"] = c.File()
	holder := c.Member(c.Seats(s.ID)[0])
	s.add("fork-rules", evidence.Encode(c.Union(), s.forkBy(signer(c, holder.ID))), outcome{"guilty", holder.Name, ""}, "another union, with limits and access rules").Charter = "charter-rules.json"
	s.again("fork", "charter-rules.json", invalid("is from union"), "the wrong union's charter")
}

func (s *suite) deviations() {
	type segment = evidence.Segment
	guilty := s.is("guilty")
	lie := func() *segment { return s.leader.Branch(s.got-1, s.lie).Segment(2, s.got) }
	forged := must(replica.ParseInput(s.entry(s.put)))
	forged.Requests[0].Value[0]++
	s.add("deviation", s.file(lie()), guilty, "a false reply, in a segment that begins with a checkpoint")
	s.add("deviation-forged-write", s.file(s.leader.Branch(s.put-1, forged.Append(nil)).Segment(1, s.put)), guilty, "a write that its client did not sign")
	s.add("deviation-false-sender", s.file(changed(s.leader.Full(2, s.got), func(d *segment) {
		d.Full.Senders[0].Signature[0]++
		d.SignFull(s.Signer(s.leader.Member))
	})), guilty, "a self-contained segment with a message that its sender did not sign")
	s.add("deviation-framed-sender", s.file(changed(s.leader.Full(2, s.got), func(d *segment) { d.Full.Senders[0].Signature[0]++ })), invalid("self-contained segment's signature"), "the same change, made by someone else")
	s.add("deviation-honest", s.file(s.leader.Segment(2, s.put)), invalid("just what the rules require"), "an honest log, cut off after a request")
	s.add("deviation-entry-dropped", s.file(changed(lie(), func(d *segment) { d.Entries = slices.Delete(d.Entries, 3, 4) })), invalid("do not hash"), "an entry is left out")
	long := s.leader.Clone()
	long.LogEvent(replica.Checkpoint, 0)
	closed := long.Head().Position
	long.LogEvent(replica.Tick, 0)
	s.add("deviation-after-checkpoint", s.file(long.Branch(closed, s.lie).Segment(2, closed+1)), guilty, "a false entry, just after the closing checkpoint")
	s.add("deviation-overrun", s.file(long.Branch(closed+1, s.lie).Segment(2, closed+2)), invalid("closing checkpoint"), "the same, after a further input, and so in the next segment").Basic = "invalid"
	s.add("deviation-unknown-rules", s.file(s.leader.Branch(0, []byte{byte(replica.KindOpen), 100}).Segment(1, 1)), none("unknown rules"), "rules version 100")
}

func (s *suite) challenges() {
	type answer = evidence.Answer
	accused, target := s.Signer(s.leader.Member), s.leader.Authenticator(s.got)
	resident, outside := s.Signer(s.Servers[1].Member), s.Signer(s.c.Outside(s.ID)[0])
	challenge := func(audit *evidence.AuditDemand, send *evidence.SendDemand) *evidence.Challenge {
		ch := &evidence.Challenge{Accused: accused.Member, Shard: s.ID, Audit: audit, Send: send}
		ch.Sign(s.Signer(s.Client(0)))
		ch.Tried = []evidence.Word{evidence.Say(outside, keys.ForTried, ch.ID())}
		return ch
	}
	asked := map[string]*evidence.Challenge{
		"challenge-audit": challenge(&evidence.AuditDemand{Target: target, From: 2}, nil),
		"challenge-send":  challenge(nil, &evidence.SendDemand{Entry: s.entry(s.put), Values: [][]byte{[]byte("f2 pays f3 EUR 100")}}),
	}
	open, cleared, loss := s.is("open"), s.is("cleared"), evidence.NewLoss(accused, target.Stream, 0)
	s.add("loss", s.file(loss), s.is("genuine"), "an admission of loss")
	s.add("loss-by-another", s.file(evidence.NewLoss(resident, target.Stream, 0)), invalid("not signed"), "signed by another server")
	s.add("challenge-audit", s.file(asked["challenge-audit"]), open, "for the log on which a reply rests")
	s.add("challenge-send", s.file(asked["challenge-send"]), open, "to log a write")
	s.add("challenge-no-value", s.file(challenge(nil, &evidence.SendDemand{Entry: s.entry(s.put), Values: [][]byte{nil}})), invalid("do not match"), "to log a write without its value")
	message := must(replica.ParseInput(s.entry(s.got - 1)))
	force := func(verified bool) []byte {
		message.Verified = verified
		ch := &evidence.Challenge{Accused: accused.Member, Shard: s.ID, Send: &evidence.SendDemand{Entry: message.Append(nil), Sender: new(s.Sender(replicatest.Envelope{Input: message}))}}
		ch.Sign(s.Signer(message.From))
		return s.file(ch)
	}
	s.add("challenge-message", force(false), open, "to log a replica's message, as unverified")
	s.add("challenge-message-verified", force(true), invalid("as verified"), "to log the same as verified")
	s.add("challenge-backwards", s.file(challenge(&evidence.AuditDemand{Target: target, From: s.got}, nil)), invalid("ends before"), "for the log beyond its target")

	answers := func(to, name string, a *answer, want outcome, about string) {
		a.Challenge = asked[to].ID()
		s.files[name+".answer"] = s.file(a)
		s.again(to, founding, want, about).Answer = name + ".answer"
	}
	certificates := func(stream chain.Stream, position uint64, release bool, a, b chain.Signer) []evidence.Certificate {
		checkpoint := chain.Head{Position: position, Hash: s.leader.Entries[position-1].Hash}
		return []evidence.Certificate{evidence.NewCertificate(a, stream, checkpoint, release), evidence.NewCertificate(b, stream, checkpoint, release)}
	}
	releases := func(a, b chain.Signer) []evidence.Certificate { return certificates(target.Stream, s.got, true, a, b) }
	later, twin := target.Stream, target.Stream
	later.Number++
	twin.Incarnation[15]++
	mere := func() []evidence.Certificate { return certificates(target.Stream, s.got, false, resident, outside) }
	relabelled := mere()
	relabelled[0].Release, relabelled[1].Release = true, true
	answers("challenge-send", "logged", &answer{Logged: new(s.leader.Authenticator(s.put))}, cleared, "the entry that logs it")
	answers("challenge-send", "logged-another", &answer{Logged: &target}, invalid("not the input"), "another entry")
	answers("challenge-audit", "segment", &answer{Segment: s.leader.Full(2, s.got)}, cleared, "the self-contained segment")
	answers("challenge-audit", "segment-short", &answer{Segment: s.leader.Full(2, s.put)}, invalid("stops short"), "a self-contained segment that stops short")
	answers("challenge-audit", "segment-false", &answer{Segment: s.leader.Branch(s.got-1, s.lie).Full(2, s.got)}, s.is("guilty"), "a self-contained segment that deviates")
	answers("challenge-audit", "releases", &answer{Releases: releases(resident, outside)}, cleared, "two releases")
	answers("challenge-audit", "releases-one-firm", &answer{Releases: releases(resident, resident)}, invalid("one firm"), "one release twice")
	answers("challenge-audit", "releases-own", &answer{Releases: releases(resident, accused)}, invalid("not signed by a witness"), "the server's own release")
	answers("challenge-audit", "releases-early", &answer{Releases: certificates(target.Stream, 2, true, resident, outside)}, invalid("does not cover"), "releases of the checkpoint that is asked for")
	answers("challenge-audit", "releases-later-stream", &answer{Releases: certificates(later, 2, true, resident, outside)}, cleared, "releases in a stream with a higher number")
	answers("challenge-audit", "releases-other-incarnation", &answer{Releases: certificates(twin, s.got, true, resident, outside)}, invalid("does not cover"), "releases in another stream with the same number")
	answers("challenge-audit", "certificates", &answer{Releases: mere()}, invalid("does not cover"), "certificates that are not releases")
	answers("challenge-audit", "certificates-relabelled", &answer{Releases: relabelled}, invalid("not signed by a witness"), "the same, with the flag changed")
	answers("challenge-audit", "loss", &answer{Loss: loss}, cleared, "an admission of loss")
	answers("challenge-audit", "loss-of-less", &answer{Loss: evidence.NewLoss(accused, target.Stream, 3)}, invalid("does not cover"), "an admission that keeps some of what is asked for")
}

func (s *suite) amendments() {
	type draft = charter.Draft
	name := s.leader.Name()
	c := chartertest.Amended(s.c, chartertest.AddClient("c6", "f1"), chartertest.AddServer("s6", s.c.FirmName(s.c.Member(s.leader.Member).Firm)),
		charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: "trade/", Read: []string{"f2"}, Write: []string{"c6"}}}})
	c = chartertest.Amended(c, chartertest.RotateKey(c, name))
	s.under("amended", c.File(), s.is("guilty"), "old evidence, after two amendments that add members and rotate this server's key")
	edit := func(change func(*draft)) []byte { return changed(c.Draft(), change).Encode() }
	s.under("amendment-changed", edit(func(d *draft) { d.Amendments[0].Changes[1].Key = chartertest.Key("thief").Public().String() }), none("not on these terms"), "a key in an amendment was changed")
	s.under("amendment-skipped", edit(func(d *draft) { d.Amendments = d.Amendments[1:]; d.Amendments[0].Number = 1 }), none("not on these terms"), "the second amendment poses as the first")
	s.under("amendment-no-quorum", edit(func(d *draft) { delete(d.Amendments[1].Signatures, "f2"); delete(d.Amendments[1].Signatures, "f3") }), none("3 of the 4"), "three firms of five have signed an amendment")
	s.under("amendment-without-owner", edit(func(d *draft) { delete(d.Amendments[0].Signatures, "f1") }), none("must sign it too"), "a quorum gives a firm a member that it did not sign for")

	changing := chartertest.Amended(c, chartertest.AddFirm("f6"), chartertest.RotateFirmKey("f1", 1), charter.Change{Kind: charter.RemoveFirm, Name: "f2"})
	changing = chartertest.Amended(changing, chartertest.AddServer("s7", "f6"), charter.Change{Kind: charter.SetTerm, Name: "rules", Term: "11"})
	s.under("firms-changed", changing.File(), s.is("guilty"), "old evidence, after firms have joined, left and changed a key, and the rules have been switched")
	s.again("deviation", "charter-firms-changed.json", s.is("guilty"), "an old deviation, after the rules have been switched")
	s.under("firm-key-without-owner", changed(changing.Draft(), func(d *draft) { delete(d.Amendments[2].Signatures, "f1") }).Encode(),
		none("with the old one"), "a quorum gives a firm a key that it did not sign for")

	// Every firm signs these, so that only the key is at fault.
	enrolling := func(key []byte) []byte {
		a := charter.Amendment{Number: 1, Changes: []charter.Change{{Kind: charter.AddClient, Name: "c6", Firm: "f1", Key: hex.EncodeToString(key)}}}
		for _, f := range s.c.Draft().Firms {
			must(0, s.c.Sign(&a, chartertest.Key(f.Name)))
		}
		return changed(s.c.Draft(), func(d *draft) { d.Amendments = []charter.Amendment{a} }).Encode()
	}
	s.under("key-identity", enrolling(edwards25519.NewIdentityPoint().Bytes()), none("weak"), "a key is the identity")
	s.under("key-mixed-order", enrolling(new(edwards25519.Point).Add(edwards25519.NewGeneratorPoint(), eighth).Bytes()), none("weak"), "a key has a part of order 8")

	// The newest key of the leader's name takes its seat, and then the added server.
	heir, added := c.Named(name).ID, c.Named("s6").ID
	marked := chartertest.Move(c, s.ID, 0, heir)
	marked.Mark, marked.Cut = wire.Sum([]byte("the log at the mark")), charter.Place{Stream: 2, Position: 300}
	moved := chartertest.Moved(must(c.Moved(chartertest.Approved(c, marked))), s.ID, 0, added)
	s.files["charter-moved.json"] = moved.File()
	const amended = "charter-amended.json"
	forkBy := func(id charter.ID) *evidence.Fork { return s.forkBy(signer(moved, id)) }
	withMoves := func(moves []charter.Move) []byte {
		return wire.AppendList(s.file(forkBy(added)), moves, (*charter.Move).Append)
	}
	basic := func(v *vector, charterFile, verdict string) { v.Charter, v.Basic = charterFile, verdict }
	guilty := outcome{"guilty", "s6", ""}
	s.again("fork", "charter-moved.json", s.is("guilty"), "old evidence, after the server's seat has moved")
	s.again("deviation", "charter-moved.json", s.is("guilty"), "an old deviation, after amendments and moves")
	s.add("fork-rotated", evidence.File(moved, forkBy(heir)), s.is("guilty"), "under a rotated key, with the moves at the end").Charter = amended
	s.add("fork-moved", evidence.File(moved, forkBy(added)), guilty, "by an added server, with the moves that seated it at the end").Charter = amended
	s.again("fork-moved", "charter-moved.json", guilty, "the same, when the charter has the moves too")
	s.again("fork-moved", founding, invalid("needs amendments"), "the same, when the charter lacks the amendments")
	s.add("receipt-moved", evidence.File(moved, s.sealed(signer(moved, added), s.lie)), outcome{"genuine", "s6", ""}, "by an added server, with moves").Charter = amended
	s.add("fork-moves-absent", s.file(forkBy(added)), guilty, "by an added server, whose moves are in the charter alone").Charter = "charter-moved.json"
	basic(s.again("fork-moves-absent", amended, invalid("never held"), "the same, when nothing shows that it held the shard"), amended, "guilty")
	basic(s.add("fork-move-skipped", withMoves(moved.Moves(s.ID)[1:]), invalid("unknown roster"), "the first move is left out"), amended, "guilty")
	moves := moved.Moves(s.ID)
	moves[1].Mark[0]++
	basic(s.add("fork-move-other-mark", withMoves(moves), invalid("lacks the consent"), "a move's mark is not the one that was signed"), amended, "guilty")
	moves = moved.Moves(s.ID)
	moves[0].Cut.Position++
	basic(s.add("fork-move-other-cut", withMoves(moves), invalid("lacks the consent"), "a move's cut is not the one that was signed"), amended, "guilty")
	moves = moved.Moves(s.ID)
	moves[1].Signatures[1] = moves[1].Signatures[0]
	basic(s.add("fork-move-one-consent", withMoves(moves), invalid("lacks the consent"), "one stayer has not consented"), amended, "guilty")
	basic(s.again("fork-move-one-consent", "charter-moved.json", invalid("lacks the consent"), "the same, when the charter has the true move"), "charter-moved.json", "guilty")
	moves[1].Seat = charter.Seats
	s.add("fork-move-malformed", withMoves(moves), invalid("out of range"), "a move of seat 3").Charter = amended
	old := signer(c, s.leader.Member)
	old.Member = heir
	s.add("fork-rotated-old-key", evidence.File(moved, s.forkBy(old)), invalid("signature is wrong"), "the old key signs for the new ID").Charter = amended

	edition := replica.EditionOf(c, s.ID)
	adopts := (&replica.Input{Kind: replica.KindEdition, Edition: &edition}).Append(nil)
	s.add("deviation-amended", s.file(s.leader.Branch(s.put-1, adopts, s.lie).Segment(2, s.put+1)), s.is("guilty"), "a false entry, after the log has named two amendments").Charter = amended
	s.again("deviation-amended", founding, none("too old"), "the same, when the charter lacks them")
}
