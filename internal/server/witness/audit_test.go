package witness_test

import (
	"errors"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/docket"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/server/admission"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/reference"
)

// collude returns a valid receipt for a false result, which the first two members sign beside a stand-in's vouch.
func (s *scene) collude() *evidence.Receipt {
	s.write()
	p := must(s.client.Put(labtest.Context(s.t), []byte("k"), []byte("v"))).Signed()
	result := must(reference.ParseResult(p.Result))
	result.Revision++
	p.Result, p.Path, p.Vouches = result.Append(nil), merkle.Path{}, s.vouchFor(result.Append(nil), *p.Vouches)
	return p
}

// vouchFor signs an entry's vouches again, as if it had only that result and the third member were a stand-in.
func (s *scene) vouchFor(result []byte, vouches epoch.Vouches) *epoch.Vouches {
	checkpoint := vouches.Agreed().Checkpoint // on a busy machine the second member may be the one without records
	for seat := range vouches {
		v := &vouches[seat]
		if v.Results, v.Checkpoint = merkle.Leaf(result), checkpoint; seat == 2 {
			v.Results, v.Checkpoint = [32]byte{}, reference.Checkpoint{}
		}
		v.By = s.forge(v, 1<<40, &v.Vouch).By
	}
	return &vouches
}

var undatedGet = client.Op{Kind: client.Get, Key: []byte("k"), Undated: true}

// readDirectly returns the receipt of a direct read, in which all three members are full.
func (s *scene) readDirectly() (p *evidence.Receipt) {
	s.write()
	must(s.client.Put(labtest.Context(s.t), []byte("k"), []byte("v")))
	s.Await(func(client.Status) error {
		p = must(s.client.Do(labtest.Context(s.t), undatedGet)).Signed()
		if !p.Direct || slices.ContainsFunc(p.Vouches[:], func(v epoch.SignedVouch) bool { return !v.HasRun() }) {
			return errors.New("three full members have not answered directly")
		}
		return nil
	})
	return p
}

// colludeDirectly is collude for a direct read, which finds that a key was never written.
func (s *scene) colludeDirectly() *evidence.Receipt {
	p := s.readDirectly()
	for seat := range p.Vouches {
		v := &p.Vouches[seat]
		if v.Answer = (&epoch.Answer{Request: v.Answer.Request}); seat < 2 {
			v.Answer.Record = epoch.RecordHash(new(reference.Record))
		}
		v.By = s.forge(v, 1<<40, &v.Vouch).By
	}
	return evidence.NewDirectReceipt(p.Epoch, p.Vouches, &p.Request, new(reference.Record), evidence.Salt{})
}

func TestAnAuditOfADirectReadClearsTheHonestAndExposesColluders(t *testing.T) {
	s := newScene(t)
	auditor := s.Client("c2")
	if a := must(auditor.AuditReceipt(labtest.Context(t), evidence.File(s.Charter, s.readDirectly()), nil)); a.Verdict != "clean" {
		t.Fatalf("%+v", a)
	}
	p := s.colludeDirectly()
	a := must(auditor.AuditReceipt(labtest.Context(t), evidence.File(s.Charter, p), nil))
	if a.Verdict != "proof" || must(evidence.Judge(s.Charter, a.File)).Guilt == nil {
		t.Fatalf("%+v", a)
	}
	s.awaitColluders(p)
}

func (s *scene) awaitColluders(p *evidence.Receipt) {
	s.Await(func(client.Status) error {
		for _, got := range s.client.Poll(labtest.Context(s.t)).Servers {
			seat := p.Epoch.Seats.Of(got.ID)
			if (got.State == client.Exposed) != (seat == 0 || seat == 1) {
				return errors.New(got.Name + " is " + string(got.State))
			}
		}
		return nil
	})
}

func TestAnAuditExposesTwoColluders(t *testing.T) {
	s := newScene(t)
	p := s.collude()
	a := must(s.Client("c2").AuditReceipt(labtest.Context(t), evidence.File(s.Charter, p), nil))
	if a.Verdict != "proof" || must(evidence.Judge(s.Charter, a.File)).Guilt == nil {
		t.Fatalf("%+v", a)
	}
	s.awaitColluders(p)
}

func TestASpotCheckExposesTwoColluders(t *testing.T) {
	s := newScene(t, func(d *charter.Draft) { d.Clients = chartertest.Draft(4, 4, 4, 1).Clients })
	p := s.collude()
	s.send(s.Charter.Candidates(0)[3], &frame.Spot{Vouches: *p.Vouches})
	s.awaitColluders(p)
}

func TestASpotCheckOfADirectReadExposesTwoColluders(t *testing.T) {
	s := newScene(t, func(d *charter.Draft) { d.Clients = chartertest.Draft(4, 4, 4, 1).Clients })
	p := s.colludeDirectly()
	// Each check replays one answer's ledger, so let the two name the same.
	second := &p.Vouches[1]
	second.Vouch, second.By = p.Vouches[0].Vouch, s.forge(second, 1<<41, &p.Vouches[0].Vouch).By
	s.send(s.Charter.Candidates(0)[3], &frame.Spot{Vouches: *p.Vouches, Read: &p.Request})
	s.awaitColluders(p)
}

func TestATraceCrossesCheckpointsAndListsRefusedWrites(t *testing.T) {
	s := newScene(t)
	ctx, key := labtest.Context(t), []byte("traced")
	// A home server that was slow to start has filled from a checkpoint, and lacks the entries before that.
	var late []string
	for _, id := range s.Charter.Home(0) {
		a := new(client.Audit)
		for a.Entries == 0 {
			s.write()
			a = must(s.client.AuditShard(ctx, s.Charter.Called(id), 0, nil))
		}
		if a.Released {
			late = append(late, a.Server)
		}
	}
	if t.Log("late:", late); len(late) > 1 {
		t.Fatal("it takes two home servers to begin a shard")
	}
	first := must(s.client.Put(ctx, key, []byte("1")))
	for range 30 { // each twelve end a segment
		must(s.client.Put(labtest.Context(t), []byte("filler"), make([]byte, reference.MaxValue)))
	}
	ctx = labtest.Context(t)
	must(s.client.Do(ctx, client.Op{Kind: client.Delete, Key: key}))
	last := must(s.client.Do(ctx, client.Op{Kind: client.Delete, Key: key}))
	trace := must(s.client.Trace(ctx, key, client.TraceOptions{}))
	var outcomes []string
	for i, w := range trace.Writes {
		// A client sends a slow write again. A copy must follow its original, and do nothing.
		original := map[string]string{"a repeat": "applied", "the key was absent": "the key was absent"}[w.Outcome]
		isCopy := !w.Applied && w.Revision == 0 && slices.ContainsFunc(trace.Writes[:i], func(o client.Write) bool {
			return o.Outcome == original && o.Op == w.Op && o.Digest == w.Digest && o.Client == w.Client
		})
		if !isCopy {
			outcomes = append(outcomes, w.Outcome)
		}
	}
	if !trace.Whole() || trace.Released || trace.Segments < 3 || !slices.Equal(outcomes, []string{"applied", "applied", "the key was absent"}) || trace.Writes[0].Revision != first.Index {
		t.Errorf("%+v", trace)
	}
	audits := []*client.Audit{must(s.client.AuditReceipt(ctx, first.Receipt(), nil)), must(s.client.AuditReceipt(ctx, last.Receipt(), nil))}
	for _, id := range s.Charter.Home(0) {
		audits = append(audits, must(s.client.AuditShard(ctx, s.Charter.Called(id), 0, nil)))
	}
	for _, a := range audits {
		if a.Verdict != "clean" || a.Lost || a.Released && !slices.Contains(late, a.Server) {
			t.Errorf("%+v", a)
		}
	}
}

// Any candidate may have stood in while a home server was slow to start, and so have a ledger. Of one firm's two servers, only one is a candidate.
func TestAnAuditOfAServerWithNoLedgerIsNotClean(t *testing.T) {
	t.Parallel()
	u := labtest.InProcess(t, 4, 5, 1, 1, impatient)
	others := slices.DeleteFunc(slices.Clone(u.Charter.Servers()), func(id charter.ID) bool { return slices.Contains(u.Charter.Candidates(0), id) })
	auditor, outsider := u.Client("c1"), u.Charter.Called(others[0])
	for _, want := range []string{"none", "open"} {
		if a := must(auditor.AuditShard(labtest.Context(t), outsider, 0, nil)); a.Verdict != want {
			t.Errorf("want %s: %+v", want, a)
		}
		u.Stop(outsider)
	}
}

func TestALedgerIsShownOnlyToThoseWhoMayReadIt(t *testing.T) {
	s := newScene(t, func(d *charter.Draft) { d.Access = []charter.Rule{{Prefix: "hidden/", Write: []string{"c1"}}} })
	s.write()
	if _, err := s.client.Trace(labtest.Context(t), []byte("k"), client.TraceOptions{}); !errors.Is(err, client.ErrDenied) {
		t.Error(err)
	}
	if docket.MaySee(s.Charter, s.Charter.Candidates(0)[3], 0) {
		t.Error("an outside witness may see hidden keys")
	}
	l := s.send(s.Charter.Home(0)[0], &frame.ExcerptAsk{ID: 1})
	var got *frame.Excerpt
	for ctx := labtest.Context(t); got == nil; {
		select {
		case e := <-l.Events:
			l.Schedule(e, admission.New(l.Now), func(_ transport.Peer, f frame.Frame) { got, _ = f.(*frame.Excerpt) })
		case <-ctx.Done():
			t.Fatal("no answer")
		}
	}
	if *got != (frame.Excerpt{ID: 1}) {
		t.Errorf("%+v", got)
	}
}
