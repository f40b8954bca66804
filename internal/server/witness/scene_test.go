package witness_test

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/internal/sealing"
	"quayside.example/ledgerwatch/internal/transport"
)

// A scene is a real union of one shard. The test has every key, so it can sign what a server's running process never would.
type scene struct {
	*labtest.Local
	t      *testing.T
	client *client.Client
}

func newScene(t *testing.T, edit ...func(*charter.Draft)) *scene {
	t.Parallel()
	return startScene(t, edit...)
}

func startScene(t *testing.T, edit ...func(*charter.Draft)) *scene {
	union := labtest.InProcess(t, 4, 4, 2, 1, edit...)
	return &scene{union, t, union.Client("c1")}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// write returns the three vouches for a new write.
func (s *scene) write() *epoch.Vouches {
	result := must(s.client.Put(labtest.Context(s.t), []byte("a secret key"), []byte("value")))
	return must(evidence.Decode(s.Charter.Union(), result.Receipt())).(*evidence.Receipt).Vouches
}

// forge has the process behind a vouch say something under a seal of that number.
func (s *scene) forge(like *epoch.SignedVouch, seal uint64, said epoch.Statement) frame.Sighting {
	p := evidencetest.NewProcess(s.Charter, like.By.Seal.Server, 0)
	p.Sealer = sealing.NewSealer(p.Signer, like.By.Seal.Incarnation, seal)
	return frame.Sighting{Said: said, By: p.Say(said)}
}

func (s *scene) signer(name string) charter.Signer {
	return charter.NewSigner(s.Charter, chartertest.KeyOf(s.Charter, s.Charter.Named(name).ID))
}

// send gives a server frames from a client.
func (s *scene) send(to charter.ID, frames ...frame.Frame) *loop.Loop {
	l := must(loop.Open(loop.Config{Charter: s.Charter, Key: s.signer("c2").Key, Logger: slog.New(slog.DiscardHandler), Closed: func(transport.Peer) {}}))
	s.t.Cleanup(func() { _ = l.Close() })
	for _, f := range frames {
		l.Send(transport.Peer{Member: to}, f)
	}
	return l
}

// awaitOnly waits until one server is in a state, and all others are trusted. An exposed one must also have lost its seat.
func (s *scene) awaitOnly(server charter.ID, state client.State) {
	s.t.Helper()
	s.Await(func(client.Status) error {
		for _, got := range s.client.Poll(labtest.Context(s.t)).Servers {
			want := client.Trusted
			if got.ID == server {
				want = state
			}
			if got.State != want || want == client.Exposed && got.Seats > 0 {
				return fmt.Errorf("%s is %s with %d seats, and should be %s", got.Name, got.State, got.Seats, want)
			}
		}
		return nil
	})
}

// awaitProof returns the file that convicts a server.
func (s *scene) awaitProof(server charter.ID) []byte {
	s.t.Helper()
	s.awaitOnly(server, client.Exposed)
	held := slices.DeleteFunc(s.client.Evidence(), func(e client.Evidence) bool { return e.Kind == "challenge" })
	file := s.client.EvidenceFile(held[0].ID)
	if v := must(evidence.Judge(s.Charter, file)); v.Guilt == nil || v.Server != server {
		s.t.Fatal(v.Text)
	}
	return file
}

// challenge has a client deliver a challenge of a vouch, and returns that with its answer.
func (s *scene) challenge(c *client.Client, v *epoch.SignedVouch) (file, answer []byte) {
	file = evidence.File(s.Charter, proving.NewChallenge(s.signer("c2"), v))
	return file, must(c.Retry(labtest.Context(s.t), file))
}
