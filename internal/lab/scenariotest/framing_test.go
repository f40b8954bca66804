package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/internal/sealing"
	"quayside.example/ledgerwatch/internal/storage/fetch"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/trie"
)

// In a plot, a and b collude against an honest stand-in. Its vouch has no results, so it completes a receipt for any checkpoint of their choice.
type plot struct {
	*scene
	checker *charter.Checker
	victim  charter.ID
	want    *frame.Want   // the victim's first for the records, which has had no answer
	asked   charter.ID    // for that
	fork    *store.Copy   // the colluders' copy, from before the newest write
	receipt epoch.Vouches // of that write, which the victim has not been shown
	reply   frame.Frame   // the victim's last to Bob
}

func newPlot(s *scene) *plot {
	s.isBeyondPromise = true
	s.Wait(11 * second) // for a second checkpoint
	p := &plot{scene: s, checker: charter.NewChecker(s.Charter())}
	s.Kill(c)
	s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
		if want, ok := f.(*frame.Want); ok && want.Need == frame.NeedRecords {
			p.victim, p.asked, p.want = from, to, want
			return nil
		} else if _, ok := f.(*frame.Finals); ok && to == p.victim {
			return nil
		}
		return f
	})
	s.await("the stand-in wants the records", 20*second, func() bool { return p.want != nil })
	p.fork = outOf(store.Open(s.Image(a), p.checker, 0)).Copy(0)
	p.receipt = *s.must(alice, put("k", "new")).Signed().Vouches
	return p
}

func outOf[T any](result T, err error) T {
	if err != nil {
		panic(err)
	}
	return result
}

// showReceipt gives the victim the receipt of the newest write, with a checkpoint that the colluders have signed in place of the true one.
func (p *plot) showReceipt(at reference.Checkpoint) {
	forged := p.receipt
	for i := range forged {
		if v, process := &forged[i], forged[i].By.Seal.Process; process.Server != p.victim {
			v.Checkpoint = at
			sealer := sealing.NewSealer(charter.NewSigner(p.Charter(), chartertest.KeyOf(p.Charter(), process.Server)), process.Incarnation, 1<<40)
			v.By = sealer.Seal(chain.Nonce{1}, [][]byte{v.Vouch.Append(nil)}).Revealed()[0].Authenticator(0)
		}
	}
	p.Tamper(nil)
	p.Send(a, p.victim, &frame.Finals{Vouches: []*epoch.Vouches{&forged}})
	p.surround()
	p.Wait(moment)
}

// surround has the victim fill from the fork, keeps true receipts from it, and notes what it tells Bob.
func (p *plot) surround() {
	p.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
		if want, ok := f.(*frame.Want); ok && from == p.victim {
			supply := fetch.Refuse(want)
			if want.Need == frame.NeedRecords || want.Need == frame.NeedEntries && want.After > 0 {
				supply = fetch.Supply(p.fork, want)
			}
			p.Send(to, from, supply)
			return nil
		} else if _, ok := f.(*frame.Finals); ok && to == p.victim {
			return nil
		} else if _, ok := f.(*frame.Sightings); ok { // or the colluders' own Nodes would expose them
			return nil
		} else if from == p.victim && to == bob {
			p.reply = f
		}
		return f
	})
}

// ask returns the victim's reply to a frame of Bob's, or nil if it makes none.
func (p *plot) ask(f frame.Frame) frame.Frame {
	p.reply = nil
	p.Send(bob, p.victim, f)
	p.Await(5*moment, func() bool { return p.reply != nil })
	return p.reply
}

// letFill gives the victim the records that it asks for, and returns its first answer to a direct read that shows one, or nil.
func (p *plot) letFill() *epoch.SignedVouch {
	p.surround()
	p.Send(p.asked, p.victim, fetch.Refuse(p.want))
	read := frame.Call{Epoch: p.receipt[0].Epoch, Direct: true, Request: reference.Request{Op: reference.Get, Client: bob, Key: []byte("k")}}
	for range 50 {
		p.Wait(moment)
		if f, ok := p.ask(&frame.Requests{Calls: []frame.Call{read}}).(*frame.Answers); ok {
			if v := outOf(closing.ParseStatement(f.Parcel.Statements[0])).(*epoch.Vouch); v.HasRun() {
				return &epoch.SignedVouch{Vouch: *v, By: f.Parcel.Authenticator(0)}
			}
		}
	}
	return nil
}

// expectNoGuilt brings a proof before the verifier, if it could be built.
func (p *plot) expectNoGuilt(proof evidence.Proof, notBuilt error) {
	if notBuilt != nil {
		return
	}
	if verdict, err := evidence.Judge(p.Charter(), evidence.File(p.Charter(), proof)); err == nil {
		p.Fatal(verdict.Text)
	}
}

// A1540.
func TestAReceiptWithAFalseOldCheckpointFramesNobodyByAClaim(t *testing.T) {
	play(t, sim.Setting{Absence: 3 * second}, func(s *scene) {
		p := newPlot(s)
		if p.letFill() == nil {
			s.Fatal("the stand-in has not filled")
		}

		// The false state is that after the first entry, with one record more.
		ghost := reference.Version{Revision: 1, Index: 1, Created: 1, Count: 1, Write: reference.Request{Op: reference.Put, Key: []byte("ghost")}}
		past := falsePast{store.Bare{Copy: outOf(store.Open(s.Image(a), p.checker, 0)).Copy(0)}, outOf(trie.Open(nil)), outOf(reference.NewRow(ghost.Append(nil)))}
		first, _ := past.Copy.PointAt(1)
		o := outOf(outOf(reference.Open(p.checker, 0, past.state, reference.Checkpoint{}, epoch.Notarize)).Run(past.Find(first)))
		root := outOf(past.state.Advance(o.Checkpoint.Root, []trie.Item{{Key: reference.RecordKey(past.row.Key), Value: past.row.Record.Append(nil)}}))
		p.showReceipt(reference.Checkpoint{Index: 1, Root: root})

		q := reference.Query{Spans: reference.Spans{reference.Only(past.row.Key)}, Through: uint64(reference.TimeOf(s.Wall().Add(-2 * second)))}
		f, ok := p.ask(&frame.ClaimsAsk{Query: q, Stop: reference.EndOfKeys, Parts: []frame.Part{{Epoch: p.receipt[0].Epoch, Lines: 1}}}).(*frame.Claims)
		if ok && len(f.Claims) > 0 {
			claim := f.Claims[0]
			claim.By = f.Parcel.Authenticator(0)
			p.expectNoGuilt(proving.NewFalseClaim(p.checker, &claim.Claim.Claim, evidence.LineOf(&past.row), nil, past))
		}
		docket := s.Node(p.victim).Docket() // and not only later, by the numbers of the forged seals
		s.await("the colluders are proven guilty", 5*moment, func() bool { return docket.IsExposed(a) && docket.IsExposed(b) })
	})
}

// A falsePast is the true ledger, with a state and a version that are invented.
type falsePast struct {
	store.Bare
	state trie.State
	row   reference.Row
}

func (p falsePast) Nodes(reference.Checkpoint) trie.Source { return p.state.(trie.Source) }
func (falsePast) Prepared(uint64) *reference.Txn           { return nil }
func (p falsePast) Version(reference.Link) []byte          { return p.row.Version }

// A1541.
func TestAReceiptWithACheckpointAheadLeadsNobodyOntoAFork(t *testing.T) {
	play(t, sim.Setting{Absence: 3 * second}, func(s *scene) {
		p := newPlot(s)
		vouch := &p.receipt[new(s.Epoch().Seats).Of(p.victim)]
		side, clock := referencetest.Ledger{Charter: s.Charter(), Head: p.fork.Head()}, s.Wall()
		for side.Head.Index <= vouch.Point.Index {
			clock = clock.Add(60 * second) // so that each is a checkpoint
			p.fork.Append(side.Append(reference.TimeOf(clock)), store.Note{})
		}
		for p.fork.Run() != nil {
		}
		p.showReceipt(p.fork.Records().Checkpoint())
		if answer := p.letFill(); answer != nil {
			p.expectNoGuilt(proving.NewLedgerFork(vouch, answer, p.fork))
		}
	})
}
