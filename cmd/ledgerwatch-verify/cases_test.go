package main

import (
	"bytes"
	"crypto/sha512"
	"encoding/hex"
	"math/big"
	"slices"
	"strings"
	"time"

	"filippo.io/edwards25519"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/internal/sealing"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/wire"
)

// A suite makes the vectors. They are about the leader of a ledger of four entries, with a rival to the second.
type suite struct {
	*evidencetest.Shard
	c      *charter.Charter
	client *referencetest.Client
	key    string
	line   [5]*reference.Outcome // by index
	rival  *reference.Outcome

	files   map[string][]byte
	charter string // the file of the cases that are being added
	vectors []vector
	reasons []string // for each vector, a phrase of our own verdict, so that it cannot pass for another reason
}

func makeVectors() *suite {
	c, _ := chartertest.New(5, 5, 1, 4, func(d *charter.Draft) {
		d.Name, d.Limits.Patience, d.Limits.History = "Kaj & Søn", charter.Duration(1500*time.Millisecond), charter.Duration(90*24*time.Hour)
		d.Access = []charter.Rule{{Prefix: "own/", Read: []string{"*"}, Write: []string{"f3"}, Create: []string{"f2", "c1"}}}
	})
	c = chartertest.Amended(c, chartertest.AddFirm("f6"), chartertest.AddCouncillor("f6"), chartertest.RotateFirmKey("f2", 1),
		chartertest.RotateKey(c, "council-f1"), charter.Change{Kind: charter.RemoveFirm, Name: "f5"}, chartertest.AddClient("c2", "f3"))
	c = chartertest.Amended(c, charter.Change{Kind: charter.Recover, Shard: 1, Epoch: 1, Seats: []string{"s1", "s2", "s3"}, Base: "empty", Term: "2027-01-01T00:00:00Z"})
	s := &suite{files: map[string][]byte{}}
	s.begin(c)
	for _, add := range []func(){s.receipts, s.histories, s.transactions, s.forks, s.signatures, s.deviations, s.charters, s.challenges, s.succession, s.claims, s.directReads, s.twins, s.decidedTransactions} {
		add()
	}
	s.begin(c)
	s.claimHeads()
	s.openings()
	s.archivedHistories()
	return s
}

// begin makes the ledger, under the first charter.
func (s *suite) begin(c *charter.Charter) {
	s.Shard, s.c, s.client, s.charter = evidencetest.NewShard(c, 1), c, referencetest.NewClient(c, "c2", 0), "charter.json"
	s.files[s.charter], s.key = c.File(), referencetest.Key(c, 1, "trade{}")
	s.line[1] = s.Run(reference.Point{}, reference.Time(time.Hour), s.client.Put(s.key, "100", referencetest.If(0), referencetest.Idempotent("once")))
	s.line[2] = s.Run(s.line[1].Point, 0, s.client.Get(s.key), s.client.Get(referencetest.Key(c, 2, "elsewhere")))
	s.line[3] = s.Run(s.line[2].Point, 0, s.client.Delete(s.key))
	s.line[4] = s.Run(s.line[3].Point, 0, s.client.Heads(s.key), s.client.Get(s.key), s.client.Heads(s.key+"0"))
	s.rival = s.Run(s.line[1].Point, 0, s.client.Get(s.key))
}

// expect adds a case. want is a verdict, and perhaps a colon and a reason.
func (s *suite) expect(charterFile, want string, names ...string) *vector {
	verdict, reason, _ := strings.Cut(want, ": ")
	v := vector{Charter: charterFile, Verdict: verdict, Unproven: want == unproven}
	for _, name := range names {
		v.Files = append(v.Files, name+".evidence")
	}
	if verdict != "invalid" && verdict != "none" {
		v.Server = s.c.Member(s.Members[0].Server).Name
	}
	s.vectors, s.reasons = append(s.vectors, v), append(s.reasons, reason)
	return &s.vectors[len(s.vectors)-1]
}

// add adds an item's file, and the case in which it follows some others.
func (s *suite) add(name, want string, item evidence.Item, after ...string) *vector {
	s.files[name+".evidence"] = evidence.File(s.c, item)
	return s.expect(s.charter, want, append(after, name)...)
}

func (s *suite) vouch(o *reference.Outcome, edits ...func(*epoch.Vouch)) *epoch.SignedVouch {
	v := s.Vouch(o)
	for _, edit := range edits {
		edit(&v)
	}
	return s.Members[0].Sign(v)
}

func (s *suite) receipts() {
	type receipt = evidence.Receipt
	edited := func(name, want string, edit func(*receipt, *charter.Certificate)) {
		p := new(receipt)
		p.Read(wire.NewReader(s.Receipt(s.line[1], 0).Append(nil)))
		edit(p, p.Epoch.Decision.Certificate)
		s.add("receipt-"+name, want, p)
	}
	standIn := func(p *receipt, seat int) {
		p.Vouches[seat] = *s.Members[seat].Sign(epoch.Vouch{Shard: 1, Epoch: 1, Point: s.line[1].Point})
	}
	s.add("receipt", unproven, s.Receipt(s.line[1], 0))
	s.add("receipt-get", "genuine", s.Receipt(s.line[2], 0))
	s.add("receipt-get-deleted", "genuine", s.Receipt(s.line[4], 1))
	s.add("receipt-other-shard", "invalid: another shard", s.Receipt(s.line[2], 1))
	edited("stand-in", unproven, func(p *receipt, _ *charter.Certificate) { standIn(p, 2) })
	edited("two-stand-ins", "invalid: fewer than two", func(p *receipt, _ *charter.Certificate) { standIn(p, 1); standIn(p, 2) })
	edited("unsigned", "invalid: signature is wrong", func(p *receipt, _ *charter.Certificate) { p.Vouches[2].By.Seal.Signature[40]++ })
	edited("one-signer-twice", "invalid: not those of", func(p *receipt, _ *charter.Certificate) { p.Vouches[2] = p.Vouches[1] })
	edited("other-result", "invalid: not among", func(p *receipt, _ *charter.Certificate) { p.Result[33]++ })
	edited("other-request", "invalid: another request", func(p *receipt, _ *charter.Certificate) { p.Request.Size++ })
	edited("no-nonce", "invalid: lacks the nonce", func(p *receipt, _ *charter.Certificate) {
		p.Vouches[1].By = s.Members[1].Sealer.Seal(chain.Nonce{}, [][]byte{p.Vouches[1].Vouch.Append(nil)}).Parcels[0].Authenticator(0)
	})
	edited("other-epoch", "invalid: something else", func(p *receipt, _ *charter.Certificate) { p.Epoch.Era++ })
	edited("no-quorum", "invalid: 3 of the 4", func(_ *receipt, c *charter.Certificate) { c.Signatures = c.Signatures[1:] })
	edited("councillor-twice", "invalid: repeated", func(_ *receipt, c *charter.Certificate) { c.Signatures[1] = c.Signatures[0] })
	edited("councillor-unsigned", "invalid: has not signed", func(_ *receipt, c *charter.Certificate) { c.Signatures[1].Signature[40]++ })
	edited("councillor-replaced", "invalid: no councillor", func(_ *receipt, c *charter.Certificate) {
		old := charter.NewSigner(s.c, chartertest.Key("council-f1"))
		c.Signatures[0] = charter.Endorsement{Councillor: old.Member, Signature: old.Sign(keys.ForDecisions, c.Digest())}
	})
}

func (s *suite) versions() []*reference.Version {
	return []*reference.Version{must(reference.ParseVersion(s.line[3].Changes[0].Version)), must(reference.ParseVersion(s.line[1].Changes[0].Version))}
}

func (s *suite) histories() {
	heads, versions := s.Receipt(s.line[4], 0), s.versions()
	s.add("history", "genuine: \nCOMPLETE", &evidence.History{Receipt: heads, Versions: versions})
	s.add("history-never-written", "genuine: never", &evidence.History{Receipt: s.Receipt(s.line[4], 2)})
	s.add("history-page-1", "genuine: INCOMPLETE", &evidence.History{Receipt: heads, Versions: versions[:1]})
	s.add("history-page-2", "genuine: \nCOMPLETE", &evidence.History{Versions: versions[1:]}, "history-page-1")
	s.expect(s.charter, "invalid: later page", "history-page-2")
	s.add("history-emptied", "invalid: removed", &evidence.History{Receipt: heads})
	s.add("history-newest-dropped", "invalid: removed", &evidence.History{Receipt: heads, Versions: versions[1:]})
	s.add("history-of-a-get", "invalid: does not begin", &evidence.History{Receipt: s.Receipt(s.line[2], 0)})
	versions[1].Write.Time++
	s.add("history-changed", "invalid: changed", &evidence.History{Receipt: heads, Versions: versions})
}

func (s *suite) forks() {
	against := func(v *epoch.SignedVouch) evidence.Item {
		return must(proving.NewLedgerFork(v, s.vouch(s.line[4]), s))
	}
	s.add("fork", "guilty", against(s.vouch(s.rival)))
	s.add("fork-prefix", "invalid: not shown to differ", against(s.vouch(s.line[2])))
	s.add("fork-other-epoch", "invalid: not of one", against(s.vouch(s.rival, func(v *epoch.Vouch) { v.Epoch++ })))
	s.add("fork-other-incarnation", "invalid: not of one", against(evidencetest.NewProcess(s.c, s.Members[0].Server, 2).Sign(s.Vouch(s.rival))))
	s.files["fork-cut.evidence"] = s.files["fork.evidence"][:200]
	s.expect(s.charter, "invalid: damaged", "fork-cut")

	seal := func(said byte, number int) (h chain.Head) {
		twin := evidencetest.NewProcess(s.c, s.Members[0].Server, 1)
		for range number {
			h = twin.Sealer.Seal(chain.Nonce{}, [][]byte{{said}}).Parcels[0].Head()
		}
		return h
	}
	stamped := func(stamp uint64) chain.Head {
		return evidencetest.NewProcess(s.c, s.Members[0].Server, 1).Sealer.SealAt(sealing.Moment{Stamp: stamp, Timer: time.Hour}, chain.Nonce{}, [][]byte{{1}}).Revealed()[0].Head()
	}
	restamped := stamped(1 << 55)
	restamped.Seal.Stamp++
	s.add("seals-two-stamps", "guilty", proving.NewSealFork(stamped(1<<55), stamped(1<<55+1)))
	s.add("seals-stamp-changed", "invalid: signature is wrong", proving.NewSealFork(stamped(1<<55), restamped))
	s.add("seals-one-number", "guilty", proving.NewSealFork(seal(1, 1), seal(2, 1)))
	s.add("seals-unlinked", "guilty", proving.NewSealFork(seal(1, 1), seal(2, 2)))
	s.add("seals-same", "invalid: one chain", proving.NewSealFork(seal(1, 1), seal(1, 1)))
	s.add("seals-linked", "invalid: one chain", proving.NewSealFork(seal(1, 1), seal(1, 2)))
	s.add("seals-apart", "invalid: one chain", proving.NewSealFork(seal(1, 1), seal(2, 3)))
}

// eighth is a point of order 8.
var eighth = must(new(edwards25519.Point).SetBytes(must(hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"))))

// signatures adds forks, one of whose seals the server has crafted so that libraries disagree on it.
func (s *suite) signatures() {
	scalar := func(parts ...[]byte) *edwards25519.Scalar {
		h := sha512.Sum512(slices.Concat(parts...))
		return must(new(edwards25519.Scalar).SetUniformBytes(h[:]))
	}
	by, fork := s.Members[0].Signer, must(proving.NewLedgerFork(s.vouch(s.rival), s.vouch(s.line[2]), s))
	head := fork.Longer.By.Head(fork.Longer.Vouch.Append(nil))
	expanded, public, digest := sha512.Sum512(by.Key.Standard().Seed()), by.Key.Public().Bytes(), head.Hash()
	secret := must(new(edwards25519.Scalar).SetBytesWithClamping(expanded[:32]))
	message := slices.Concat([]byte("ledgerwatch/1 seal\x00"), by.Union[:], digest[:])
	craft := func(nonce *edwards25519.Scalar, r []byte) []byte {
		return slices.Concat(r, new(edwards25519.Scalar).MultiplyAdd(scalar(r, public[:], message), secret, nonce).Bytes())
	}
	add := func(name, want string, signature []byte) {
		head.Seal.Signature = keys.Signature(signature)
		s.add(name, want, fork)
	}
	const wrong = "invalid: signature is wrong"
	nonce, zero := scalar([]byte("nonce")), edwards25519.NewScalar()
	r := new(edwards25519.Point).ScalarBaseMult(nonce)
	add("fork-r-mixed-order", "guilty", craft(nonce, new(edwards25519.Point).Add(r, eighth).Bytes()))
	add("fork-r-small-order", "guilty", craft(zero, eighth.Bytes()))
	add("fork-r-identity", "guilty", craft(zero, edwards25519.NewIdentityPoint().Bytes()))
	add("fork-r-above-p", wrong, craft(zero, slices.Concat([]byte{0xee}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f})))
	add("fork-r-negative-zero", wrong, craft(zero, slices.Concat([]byte{1}, make([]byte, 30), []byte{0x80})))
	add("fork-r-off-curve", wrong, craft(zero, slices.Concat([]byte{2}, make([]byte, 31))))

	signature := craft(nonce, r.Bytes())
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	slices.Reverse(signature[32:])
	order.Add(order, new(big.Int).SetBytes(signature[32:])).FillBytes(signature[32:])
	slices.Reverse(signature[32:])
	add("fork-s-plus-l", wrong, signature)
}

func (s *suite) deviations() {
	closing := func(base reference.Point, era int, x *epoch.Excuse) evidence.Closing {
		v, successor := s.vouch(s.line[3]), s.Successor(base)
		successor.Next.Era, successor.Excuse = era, x
		return evidence.Closing{Vouch: *v, Successor: successor, By: s.Members[0].Say(&successor)}
	}
	excuse := func(o *reference.Outcome, second int) *epoch.Excuse {
		return &epoch.Excuse{*s.Members[1].Sign(s.Vouch(o)), *s.Members[second].Sign(s.Vouch(o))}
	}
	base := func(name, want string, c evidence.Closing) {
		s.add("base-"+name, want, must(proving.NewShortBase(c, s)))
	}
	forged := excuse(s.rival, 2)
	forged[1].By.Seal.Signature[40]++
	base("short", "guilty", closing(s.line[2].Point, 2, nil))
	base("whole", "invalid: not shown to lack", closing(s.line[4].Point, 0, nil))
	base("ordered", "invalid: firms have named", closing(reference.Point{}, 2, nil))
	base("unknown-era", "none: amendment 3", closing(reference.Point{}, 3, nil))
	base("excused", "invalid: excuse it", closing(s.rival.Point, 0, excuse(s.rival, 2)))
	base("excused-by-one", "guilty", closing(s.rival.Point, 0, excuse(s.rival, 1)))
	base("excuse-forged", "guilty", closing(s.rival.Point, 0, forged))
	base("excuse-refuted", "guilty", closing(s.line[2].Point, 0, excuse(s.line[2], 2)))

	late := &evidence.LateVouch{Closing: closing(s.line[3].Point, 0, nil)}
	s.add("vouch-in-time", "invalid: not under a later", late)
	late.Vouch = *s.vouch(s.line[4])
	s.add("vouch-late", "guilty", late)

	retreat := func(by uint64) evidence.Item {
		high, p := s.vouch(s.line[1], func(v *epoch.Vouch) { v.Point.Index += by }), new(evidence.Retreat)
		p.Read(wire.NewReader(s.vouch(s.line[1]).Append(high.Append(nil))))
		return p
	}
	s.add("retreat", "guilty", retreat(1024))
	s.add("retreat-short", "invalid", retreat(1023))

	lie := s.vouch(s.line[3], func(v *epoch.Vouch) { v.Results[0]++ })
	s.add("deviation", "guilty", must(proving.NewWrongResult(s.Checker, lie, nil, s, s.Nodes))).Replay = true
	s.add("deviation-honest", "invalid: just what the rules", must(proving.NewWrongResult(s.Checker, s.vouch(s.line[3]), nil, s, s.Nodes))).Replay = true
}

func (s *suite) challenges() {
	accused, v := s.Members[0].Signer, s.vouch(s.line[1])
	challenge, summons := proving.NewChallenge(s.client.Signer, v), proving.NewSummons(s.client.Signer, accused.Member, 1, [16]byte{1})
	challenge.AddTried(s.Members[1].Signer, challenge.ID())
	s.add("challenge", "open", challenge)
	s.add("challenge-answer", "cleared", &evidence.Answer{Segment: must(proving.NewSegment(s.Checker, reference.Checkpoint{}, &v.Vouch, s, nil))}, "challenge").Replay = true
	s.add("challenge-acknowledged", "invalid: does not answer", proving.NewAcknowledgement(accused, challenge, s.Epoch), "challenge")
	challenge.Tried[0] = challenge.Origin
	s.add("challenge-other-purpose", "invalid: not signed by", challenge)
	s.add("summons", "open", summons)
	s.add("summons-acknowledged", "cleared", proving.NewAcknowledgement(accused, summons, nil), "summons")
	s.add("summons-acknowledged-by-another", "invalid: has not signed", proving.NewAcknowledgement(s.Members[1].Signer, summons, nil), "summons")
	summons.Nonce[0]++
	s.add("summons-changed", "invalid: not signed by", summons)
	s.add("loss", "genuine", proving.NewLoss(accused, chain.Incarnation{2}, v))
	s.add("loss-by-another", "invalid: not signed by", proving.NewLoss(s.Members[1].Signer, chain.Incarnation{2}, v))
}

func (s *suite) charters() {
	type draft = charter.Draft
	under := func(name, want string, file []byte) {
		s.files["charter-"+name+".json"] = file
		if want == "genuine" {
			want = unproven
		}
		s.expect("charter-"+name+".json", want, "receipt")
	}
	edited := func(name, want string, edit func(*draft)) {
		d := s.c.Draft()
		edit(d)
		under(name, want, d.Encode())
	}
	thief := chartertest.Key("thief").Public().String()
	under("outdated", "none: version 2", s.c.At(1).File())
	under("repeated-field", "none: repeated", bytes.Replace(s.c.File(), []byte("{"), []byte(`{"shards": 1,`), 1))
	edited("bare-quorum", "genuine", func(d *draft) { delete(d.Signatures, "f1"); d.Scatter = charter.DefaultScatter })
	edited("no-quorum", "none: 3 of the 4", func(d *draft) { delete(d.Signatures, "f1"); delete(d.Signatures, "f2") })
	edited("stranger", "none: not one of its firms", func(d *draft) { d.Signatures["f9"] = d.Signatures["f1"] })
	edited("changed", "none: not on these terms", func(d *draft) { d.Clients[0].Key = thief })
	edited("uncertified", "none: not certified", func(d *draft) { d.Amendments[1].Decision = "" })
	edited("member-without-owner", "none: must sign it too", func(d *draft) { delete(d.Amendments[0].Signatures, "f3") })
	edited("firm-key-without-owner", "none: with the old one", func(d *draft) { delete(d.Amendments[0].Signatures, "f2") })

	// Every firm signs these and the council certifies them, so that only the key is at fault.
	enrol := func(key *edwards25519.Point) func(*draft) {
		signed := chartertest.Propose(s.c, charter.Change{Kind: charter.AddClient, Name: "c3", Firm: "f1", Key: hex.EncodeToString(key.Bytes())})
		a := must(charter.ParseAmendment(signed))
		a.Decision = hex.EncodeToString(chartertest.Decide(s.c, 9, s.c.Leaf(a))[0].Append(nil))
		return func(d *draft) { d.Amendments = append(d.Amendments, *a) }
	}
	edited("key-sound", "genuine", enrol(edwards25519.NewGeneratorPoint()))
	edited("key-identity", "none: weak", enrol(edwards25519.NewIdentityPoint()))
	edited("key-mixed-order", "none: weak", enrol(new(edwards25519.Point).Add(edwards25519.NewGeneratorPoint(), eighth)))
}

func (s *suite) succession() {
	bases, origins := slices.Repeat([]string{"empty"}, s.c.Shards()), slices.Repeat([]string{"0/1"}, s.c.Shards())
	s.charter = "charter-successor-origins.json"
	s.files[s.charter] = must(s.c.Succeed(chartertest.Succession(s.c, s.line[4].Clock.Wall(), bases, origins...))).File()
	s.expect(s.charter, "guilty", "fork")
	s.c = must(s.c.Succeed(chartertest.Succession(s.c, s.line[4].Clock.Wall(), bases)))
	s.charter = "charter-successor.json"
	s.files[s.charter] = s.c.File()
	s.expect(s.charter, "guilty", "fork")
	s.expect(s.charter, unproven, "receipt")
	s.Checker.Learn(s.c)
	for seat, m := range s.Members {
		s.Members[seat] = evidencetest.NewProcess(s.c, m.Server, 1)
	}
	s.add("successor-old-certificate", "invalid: before this union", s.Receipt(s.line[1], 0))
	s.NextEpoch(s.line[3].Point)
	s.add("successor-history", "genuine", &evidence.History{Receipt: s.Receipt(s.line[4], 0), Versions: s.versions()})
}

func (s *suite) claims() {
	put := s.line[1].Changes[0]
	q := reference.Query{Spans: reference.Spans{reference.Prefix(nil)}, Through: put.Record.Revision}
	p := must(proving.NewFalseClaim(s.Checker, s.Claim(s.Members[0], s.line[4], q), evidence.Line{Key: put.Key, Revision: q.Through}, nil, s))
	s.add("false-claim", "guilty: has no version", p).Replay = true
	p.Claim = *s.Claim(s.Members[0], s.line[4], q, put)
	s.add("false-claim-true", "invalid: just what the rules require", p).Replay = true
}
