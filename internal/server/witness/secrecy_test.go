package witness_test

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/docket"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

const secretKey = "secret/trade"

// hiding lets only the client c4 read that key.
func hiding() func(*charter.Draft) {
	return func(d *charter.Draft) {
		d.Rules, d.Access = reference.NewestRules, []charter.Rule{{Prefix: "secret/", Read: []string{"c4"}, Write: []string{charter.Everyone}}}
	}
}

// isShownTheKey reports whether a member that asks for all the evidence finds it there.
func (r *rig) isShownTheKey(name string) bool {
	asker := transport.Peer{Member: r.shard.Checker.Charter().Named(name).ID}
	r.sent = nil
	r.docket.Show(asker)
	r.docket.Handle(asker, &frame.Docket{Wants: true, Topics: sentOf[*frame.Docket](r)[0].Topics})
	return slices.ContainsFunc(r.sent, func(f frame.Frame) bool {
		encoded, _ := frame.Encode(f)
		return bytes.Contains(encoded, []byte(secretKey))
	})
}

// K10.
func TestAProofShowsNoKeyToAClientThatMayNotReadIt(t *testing.T) {
	for name, misbehave := range map[string]func(*rig){
		"a wrong result": (*rig).lie,
		"a false claim": func(r *rig) {
			put := r.last.Changes[0]
			r.runLater()
			r.settle()
			claim := r.shard.Claim(r.rogue, r.last, reference.Query{Spans: reference.Spans{reference.Only(put.Key)}, Through: put.Record.Revision})
			r.Disputed(peerOf(r.honest), &frame.Dispute{Claim: *claim, Line: evidence.Line{Key: put.Key, Revision: put.Record.Revision}})
		},
		"a challenge to an answer": func(r *rig) {
			read := r.honest.Get(secretKey).Request
			r.docket.Challenge(r.rogue.Sign(r.shard.Answer(r.last, &read, new(reference.Record))), &read)
		},
	} {
		t.Run(name, func(t *testing.T) { showsNoKey(t, misbehave) })
	}
}

func showsNoKey(t *testing.T, misbehave func(*rig)) {
	r := newRig(t, hiding())
	r.run(r.honest.Put(secretKey, "v"))
	misbehave(r)
	if r.wait(10 * time.Second); r.isShownTheKey("c1") {
		t.Error("it is shown the key")
	}
	if !r.isShownTheKey("c4") || !r.isShownTheKey("s4") {
		t.Error("the evidence is kept from a server, or from a client that may read it")
	}
}

func TestOneFirmsWordExposesNobody(t *testing.T) {
	r := newRig(t, hiding())
	union := r.shard.Checker.Charter()
	d := must(docket.Open(docket.Config{Host: r, Checker: r.shard.Checker, Signer: r.accomplice.Signer, Shelf: docket.Memory{}, Logger: slog.New(slog.DiscardHandler)}))
	accused := union.Named("s4").ID
	for i, name := range []string{"s1", "s1", "c2", "s2"} {
		d.Handle(transport.Peer{Member: union.Named(name).ID}, &frame.Docket{Topics: []frame.Topic{{Server: accused, Charge: frame.Guilty}}})
		if state := d.State(accused); (state == docket.Exposed) != (i == 3) {
			t.Errorf("after the word of %s, the server is %s", name, state)
		}
	}
}

func TestAFirmWhoseClientIsRefusedAProofFindsItOnItsServer(t *testing.T) {
	s := newScene(t, func(d *charter.Draft) {
		d.Rules, d.Access = reference.NewestRules, []charter.Rule{{Prefix: "hidden/", Write: []string{charter.Everyone}}}
	})
	vouches := s.write()
	liar := vouches[0].By.Seal.Server
	s.send(vouches[1].By.Seal.Server, &frame.Sightings{Statements: s.wrongResult(&vouches[0])})
	if s.awaitOnly(liar, client.Exposed); slices.ContainsFunc(s.client.Evidence(), func(e client.Evidence) bool { return e.Kind == "deviation" }) {
		t.Error("the client holds the proof")
	}
	var files []string
	s.Await(func(client.Status) error {
		if files = must(filepath.Glob(filepath.Join(s.DataDir("s4"), server.ProofsFolder, "*.evidence"))); len(files) == 0 {
			return errors.New("the server has left no proof")
		}
		return nil
	})
	if v := must(evidence.Judge(s.Charter, must(os.ReadFile(files[0])))); v.Guilt == nil || v.Server != liar {
		t.Error(v.Text)
	}
}

// K10. A write's key decides its result and its entry's hash, so a proof without the key cannot tell a liar from an honest server.
func TestNoProofOfAWrongResultCanHideItsKeys(t *testing.T) {
	r := newRig(t, hiding())
	r.run(r.honest.Put(secretKey, "v"))
	r.lie()
	r.wait(10 * time.Second)
	file, _ := r.docket.Files(r.docket.Exhibits()[0].ID)
	p := must(evidence.Decode(r.shard.Checker.Charter().Union(), file)).(*evidence.WrongResult)
	must(p.Convict(r.shard.Checker))
	blanked := bytes.ReplaceAll(p.Append(nil), []byte(secretKey), bytes.Repeat([]byte("x"), len(secretKey)))
	p.Read(wire.NewReader(blanked))
	if _, err := p.Convict(r.shard.Checker); err == nil {
		t.Error("it convicts with other keys than the server was given")
	}
}
