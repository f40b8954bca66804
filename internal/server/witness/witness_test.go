package witness_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/internal/transport"
)

const laterSeal = 1 << 30

func (s *scene) wrongResult(v *epoch.SignedVouch) []frame.Sighting {
	lie := v.Vouch
	lie.Results[0] ^= 1
	return []frame.Sighting{s.forge(v, laterSeal, &lie)}
}

func successorOf(v *epoch.SignedVouch) *epoch.Successor {
	return &epoch.Successor{Next: epoch.Epoch{Shard: v.Shard, Number: v.Epoch + 1, Base: v.Point}}
}

func TestEachLieThatIsHandedInIsProven(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		liar, witness int
		proof         evidence.Proof
		lie           func(*scene, *epoch.SignedVouch) []frame.Sighting
	}{
		"a follower's result": {1, 2, new(evidence.WrongResult), (*scene).wrongResult},
		"a state root": {0, 1, new(evidence.WrongResult), func(s *scene, v *epoch.SignedVouch) []frame.Sighting {
			lie := v.Vouch
			lie.Checkpoint.Index, lie.Checkpoint.Root[0] = v.Point.Index, ^v.Checkpoint.Root[0]
			return []frame.Sighting{s.forge(v, laterSeal, &lie)}
		}},
		"another ledger": {0, 2, new(evidence.LedgerFork), func(s *scene, v *epoch.SignedVouch) []frame.Sighting {
			lie := v.Vouch
			lie.Point.Hash[0] ^= 1
			return []frame.Sighting{s.forge(v, laterSeal, &lie)}
		}},
		"another seal": {0, 1, new(evidence.SealFork), func(s *scene, v *epoch.SignedVouch) []frame.Sighting {
			return []frame.Sighting{s.forge(v, v.By.Seal.Number, &v.Vouch)}
		}},
		"a short base": {2, 0, new(evidence.ShortBase), func(s *scene, v *epoch.SignedVouch) []frame.Sighting {
			short := successorOf(v)
			short.Next.Base.Index--
			return []frame.Sighting{s.forge(v, laterSeal, short)}
		}},
		"a retreat": {0, 1, new(evidence.Retreat), func(s *scene, v *epoch.SignedVouch) []frame.Sighting {
			far := v.Vouch
			far.Point.Index += epoch.Window
			return []frame.Sighting{s.forge(v, laterSeal, &far), s.forge(v, laterSeal+2, &v.Vouch)}
		}},
		"a late vouch": {0, 1, new(evidence.LateVouch), func(s *scene, v *epoch.SignedVouch) []frame.Sighting {
			far := successorOf(v)
			far.Next.Base.Index += 1000
			return []frame.Sighting{s.forge(v, laterSeal, far), s.forge(v, laterSeal+2, &v.Vouch)}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var proof evidence.Item
			for tries := 0; tries == 0 || tries < 4 && restsOnATrueClosing(proof); tries++ {
				s := startScene(t)
				vouches := s.write()
				s.write()
				s.send(vouches[c.witness].By.Seal.Server, &frame.Sightings{Statements: c.lie(s, &vouches[c.liar])})
				proof = must(evidence.Decode(s.Charter.Union(), s.awaitProof(vouches[c.liar].By.Seal.Server)))
			}
			if reflect.TypeOf(proof) != reflect.TypeOf(c.proof) {
				t.Errorf("proven by a %T", proof)
			}
		})
	}
}

// restsOnATrueClosing reports whether a crowded machine has ended the epoch before the lie was told. The forged vouch then
// contradicts the server's true successor as well, and either proof may come first.
func restsOnATrueClosing(proof evidence.Item) bool {
	switch p := proof.(type) {
	case *evidence.LateVouch:
		return p.By.Seal.Number < laterSeal
	case *evidence.ShortBase:
		return p.By.Seal.Number < laterSeal
	}
	return false
}

func TestALieToAClientIsProvenAfterTheLiarHasWipedItsDisk(t *testing.T) {
	s := newScene(t)
	vouches := s.write()
	liar, lie := s.Charter.Member(vouches[0].By.Seal.Server), s.wrongResult(&vouches[0])[0]
	vouches[0] = epoch.SignedVouch{Vouch: *lie.Said.(*epoch.Vouch), By: lie.By}
	s.Stop(liar.Name)
	l := must(loop.Open(loop.Config{Charter: s.Charter, Key: s.signer(liar.Name).Key, Logger: s.ClientConfig("c1").Logger, Closed: func(transport.Peer) {}}))
	labtest.Background(t, func(ctx context.Context) error {
		reply := func(from transport.Peer, f frame.Frame) {
			if _, ok := f.(*frame.StatusAsk); ok {
				l.Send(from, &frame.Replies{Replies: []frame.Reply{{Vouches: vouches}}})
				l.Send(from, new(frame.Status))
			}
		}
		for {
			select {
			case e := <-l.Events:
				e.Run(reply)
			case e := <-l.Urgent:
				e.Run(reply)
			case <-ctx.Done():
				return l.Close()
			}
		}
	})
	s.awaitProof(liar.ID)
}

// Each of the strays is for a ledger that may be on its way, and so is kept for a while.
func TestOneServersStraysHideNoOthersLie(t *testing.T) {
	s := newScene(t)
	vouches := s.write()
	var strays []frame.Sighting
	for i := range uint64(200) {
		stray := vouches[0].Vouch
		stray.Epoch, stray.Point.Index = 1000+i, 1000
		strays = append(strays, s.forge(&vouches[0], laterSeal+2*i, &stray))
	}
	s.send(vouches[2].By.Seal.Server, &frame.Sightings{Statements: append(strays, s.wrongResult(&vouches[1])...)})
	s.Await(func(client.Status) error {
		isExposed := func(got client.ServerStatus) bool {
			return got.ID == vouches[1].By.Seal.Server && got.State == client.Exposed
		}
		if !slices.ContainsFunc(s.client.Poll(t.Context()).Servers, isExposed) {
			return errors.New("the liar is not exposed")
		}
		return nil
	})
}

func TestAProofNeedsNoAccusedAndOutlivesDisks(t *testing.T) {
	s := newScene(t)
	vouches := s.write()
	liar, builder := s.Charter.Member(vouches[0].By.Seal.Server), s.Charter.Member(vouches[1].By.Seal.Server)
	s.Stop(liar.Name)
	s.send(builder.ID, &frame.Sightings{Statements: s.wrongResult(&vouches[0])})
	cfg := s.ClientConfig("c1")
	cfg.Dir = t.TempDir()
	s.client = must(client.Open(cfg))
	proof := s.awaitProof(liar.ID)

	s.Stop("s1", "s2", "s3", "s4")
	if err := errors.Join(s.client.Close(), os.RemoveAll(s.DataDir(builder.Name))); err != nil {
		t.Fatal(err)
	}
	again := must(client.Open(cfg))
	defer again.Close()
	if held := again.Evidence(); len(held) != 1 || !bytes.Equal(again.EvidenceFile(held[0].ID), proof) {
		t.Fatalf("after a restart the client holds %v", held)
	}
	s.Start(builder.Name)
	s.client = s.Client("c2")
	s.Await(func(client.Status) error {
		if s.client.Poll(t.Context()); len(s.client.Evidence()) == 0 {
			return errors.New("the proof has not come back to the emptied server")
		}
		return nil
	})
}

func TestTrueStatementsAndBadProofsHarmNobody(t *testing.T) {
	s := newScene(t)
	vouches := s.write()
	for seat := range vouches {
		v := &vouches[seat]
		s.send(vouches[(seat+1)%3].By.Seal.Server, &frame.Sightings{Statements: []frame.Sighting{{Said: &v.Vouch, By: v.By}}},
			&frame.Evidence{File: evidence.File(s.Charter, &evidence.LedgerFork{Shorter: *v, Longer: *v})}, &frame.Evidence{File: []byte("junk")},
			&frame.Docket{Topics: []frame.Topic{{Server: v.By.Seal.Server}, {Server: 999, Charge: frame.Silent}}})
		file, answer := s.challenge(s.client, v)
		if verdict := must(evidence.Judge(s.Charter, file, answer)); !strings.Contains(verdict.Text, "replay cleanly") {
			t.Error(verdict.Text)
		}
	}
	s.awaitOnly(0, client.Trusted)
}

func TestAnAnswerShowsKeysOnlyToThoseWhoMayReadThem(t *testing.T) {
	s := newScene(t, func(d *charter.Draft) { d.Access = []charter.Rule{{Read: []string{"c1"}, Write: []string{"c1"}}} })
	v := &s.write()[0]
	for name, maySee := range map[string]bool{"c1": true, "c2": false} {
		if _, answer := s.challenge(s.Client(name), v); bytes.Contains(answer, []byte("a secret key")) != maySee {
			t.Errorf("%s got %q", name, answer)
		}
	}
}

func impatient(d *charter.Draft) { d.Limits.Patience = charter.Duration(time.Second) }

func TestSilenceIsSuspectedUntilItIsAnsweredEvenByALoss(t *testing.T) {
	s := newScene(t, impatient)
	v := &s.write()[1]
	server := s.Charter.Member(v.By.Seal.Server)
	s.Stop(server.Name)
	v.Point.Index += 1000 // an entry that its peers cannot give it back
	v.By = s.forge(v, laterSeal, &v.Vouch).By
	file := evidence.File(s.Charter, proving.NewChallenge(s.signer("c2"), v))
	s.send(s.Charter.Home(0)[0], &frame.Demand{File: file})
	s.awaitOnly(server.ID, client.Suspected)

	if err := os.RemoveAll(s.DataDir(server.Name)); err != nil {
		t.Fatal(err)
	}
	s.Start(server.Name)
	s.awaitOnly(0, client.Trusted)
	id := s.client.Cleared()[0].ID
	if verdict := must(evidence.Judge(s.Charter, s.client.EvidenceFile(id), s.client.AnswerFile(id))); verdict.Open {
		t.Error(verdict.Text)
	}
	s.Await(func(client.Status) error {
		s.client.Poll(t.Context())
		if held := s.client.Evidence(); len(held) != 1 || held[0].Kind != "loss" {
			return fmt.Errorf("the client holds %v", held)
		}
		return nil
	})
}

func TestATruncatedLedgerIsNoLoss(t *testing.T) {
	s := newScene(t, impatient, func(d *charter.Draft) { d.Limits.Retention = charter.Duration(2 * time.Second) })
	v := &s.write()[1]
	s.Await(func(client.Status) error {
		file, answer := s.challenge(s.client, v)
		switch text := must(evidence.Judge(s.Charter, file, answer)).Text; {
		case strings.Contains(text, "replay cleanly"):
			return errors.New("the ledger is not yet truncated")
		case !strings.Contains(text, "lets it drop"):
			t.Fatal(text)
		}
		return nil
	})
}
