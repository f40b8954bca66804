package evidence_test

import (
	"fmt"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/wire"
)

// history returns that of a key with two puts and a delete. It has the salt of the second put.
func (s *scene) history() *evidence.History {
	h := &evidence.History{Receipt: s.Receipt(s.Run(s.line[4].Point, 0, s.client.Heads("trade/17")), 0)}
	for _, c := range []reference.Change{s.line[4].Changes[0], s.line[2].Changes[0], s.line[1].Changes[17]} {
		h.Versions = append(h.Versions, must(reference.ParseVersion(c.Version)))
	}
	h.Salts = map[uint64]evidence.Salt{h.Versions[1].Revision: s.Find(s.line[2].Point).Values[0].Salt()}
	return h
}

func TestAHistoryIsWholeOrSaysThatItIsNot(t *testing.T) {
	s := newScene()
	h := s.history()
	if v := wantText(t, "\nCOMPLETE", h); len(v.Timeline.Writes) != 3 || len(v.Values) != 2 || v.Values[0].Matches([]byte("SECRET")) || !v.Values[1].Matches([]byte("SECRET")) {
		t.Errorf("%+v", v)
	}
	first := func(versions ...*reference.Version) *evidence.History {
		return &evidence.History{Receipt: h.Receipt, Versions: versions}
	}
	changed := *h.Versions[1]
	changed.Write.Time++
	rest := &evidence.History{Versions: h.Versions[1:]}
	wantText(t, "INCOMPLETE", first(h.Versions[0]))
	wantText(t, "\nCOMPLETE", first(h.Versions[0]), rest)
	wantText(t, "has been removed", first())
	wantText(t, "removed, added or moved", first(h.Versions[0], h.Versions[2]))
	wantText(t, "has been changed", first(h.Versions[0], &changed))
	wantText(t, "before the first that there was", h, rest)
	wantText(t, "this is a later page", rest)
	wantText(t, "no later page", first(h.Versions[0]), h)
	wantText(t, "does not begin with the receipt", &evidence.History{Receipt: s.Receipt(s.line[3], 0)})
	denied := s.Run(s.line[4].Point, 0, referencetest.NewClient(union, "s1", 0).Heads("trade/17"))
	wantText(t, "does not begin with the receipt", &evidence.History{Receipt: s.Receipt(denied, 0)})
}

func TestReceiptsAndHistoriesOutliveTheirUnion(t *testing.T) {
	s := newScene()
	old, end := evidence.File(union, s.Receipt(s.line[2], 0)), s.line[4].Point
	successor := must(union.Succeed(chartertest.Succession(union, hour.Wall(), []string{charter.FormatBase(end.Index, end.Hash)})))
	s.Checker.Learn(successor)
	for seat, m := range s.Members {
		s.Members[seat] = evidencetest.NewProcess(successor, m.Server, 2)
	}
	s.NextEpoch(end)
	for _, file := range [][]byte{old, evidence.File(successor, s.history())} {
		if _, err := evidence.Judge(successor, file); err != nil {
			t.Errorf("a %v: %v", evidence.KindOf(file), err)
		}
	}
}

func TestAReceiptShowsOnlyAValueThatWasStored(t *testing.T) {
	s := newScene()
	once := referencetest.Idempotent("x")
	stored := s.client.Put("k", "100", once)
	pretended := s.client.Put("k", "999", func(w *referencetest.Call) { w.Idempotency = stored.Idempotency })
	o := s.Run(s.line[4].Point, 0, stored, pretended, s.client.Put("k", "999", referencetest.If(0)))
	if v := wantText(t, "applied at revision", s.Receipt(o, 0)).Values; len(v) != 1 || !v[0].Matches([]byte("100")) || v[0].Matches([]byte("101")) {
		t.Errorf("the first put shows %v", v)
	}
	if v := append(wantText(t, "did nothing itself", s.Receipt(o, 1)).Values, wantText(t, "conflict", s.Receipt(o, 2)).Values...); len(v) != 0 {
		t.Errorf("the others show %v", v)
	}
	swapped := s.Receipt(o, 0)
	swapped.Request = pretended.Request
	wantText(t, "answers another request", swapped)
}

func TestAShardSpeaksOnlyForItsOwnKeys(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 2)
	s := evidencetest.NewShard(c, 0)
	o := s.Run(reference.Point{}, hour, referencetest.NewClient(c, "c1", 0).Get(referencetest.Key(c, 1, "k")))
	if _, err := s.Receipt(o, 0).Open(s.Checker); err == nil {
		t.Error("the receipt is accepted")
	}
}

// The receipt is of a union at full size and load. A firm's failure has put 750 epochs in one block, the entry has
// 8 requests, and each seal covers 16 parcels of 8 statements.
func TestAReceiptIsSmallAndOutlivesEveryKeyThatSignedIt(t *testing.T) {
	c, _ := chartertest.New(8, 240, 8, 2000)
	s, client := evidencetest.NewShard(c, 1999), referencetest.NewClient(c, "c1", 1<<63)
	var calls []referencetest.Call
	for i := range 8 {
		calls = append(calls, client.Put(referencetest.Key(c, 1999, fmt.Sprintf("%026d", i)), "", referencetest.If(reference.StillAbsent), referencetest.Idempotent("x")))
	}
	p := s.Receipt(s.Run(reference.Point{}, 90_000*hour, calls...), 0)
	p.Epoch.Decision = chartertest.Decide(c, 1<<30, slices.Repeat([]wire.Hash{p.Epoch.Leaf()}, 750)...)[0]
	for seat, m := range s.Members {
		parcel := slices.Repeat([][]byte{p.Vouches[seat].Vouch.Append(nil)}, 8)
		p.Vouches[seat].By = m.Sealer.Seal(chain.Nonce{}, slices.Repeat([][][]byte{parcel}, 16)...).Revealed()[0].Authenticator(0)
	}
	file := evidence.File(c, p)
	if t.Logf("the receipt has %d bytes", len(file)); len(file) >= 2600 {
		t.Fail()
	}
	changes := []charter.Change{{Kind: charter.RevokeClient, Name: "c1"}}
	for _, id := range c.Councillors() {
		changes = append(changes, chartertest.RotateKey(c, c.Member(id).Name))
	}
	for _, m := range s.Members {
		changes = append(changes, charter.Change{Kind: charter.EvictServer, Name: c.Member(m.Server).Name})
	}
	if _, err := evidence.Judge(chartertest.Amended(c, changes...), file); err != nil {
		t.Error(err)
	}
}
