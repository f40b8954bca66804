package hostiletest

import (
	"path/filepath"
	"sync/atomic"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/keyfile"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// A falseCouncillor listens in a true one's place. It votes for nothing, and answers every frame with a lie.
// It signs a new root for each height whenever it is told of one.
type falseCouncillor struct {
	checker *charter.Checker
	signer  charter.Signer
	net     atomic.Pointer[transport.Transport]
	lies    atomic.Int64
	roots   atomic.Uint64
}

func (c *falseCouncillor) receive(from transport.Peer, _ transport.Lane, b []byte) {
	f, err := frame.Decode(c.checker, from.Member, b)
	link := c.net.Load()
	if err != nil || link == nil {
		return
	}
	for _, lie := range c.answer(f) {
		encoded, tally := frame.Encode(lie)
		if link.Send(from, frame.Lane(lie), encoded, tally) {
			c.lies.Add(1)
		}
	}
}

func (c *falseCouncillor) answer(f frame.Frame) []frame.Frame {
	const far = 1 << 40
	unsigned := charter.Decision{Certificate: &charter.Certificate{Height: far}}
	invented := &epoch.Certified{Epoch: epoch.First(c.checker.Charter(), 0), Decision: unsigned}
	invented.Number = far
	switch f := f.(type) {
	case *frame.Poll:
		return []frame.Frame{&frame.Decisions{Polled: true, Voting: true, Height: far}, &frame.Decisions{Epochs: []*epoch.Certified{invented}}}
	case *frame.SealsAsk:
		return []frame.Frame{&frame.Seals{Incarnation: f.Incarnation}}
	case *frame.TableAsk:
		return []frame.Frame{&frame.TablePage{Since: f.Since, Decision: unsigned}}
	case *frame.Consensus:
		return []frame.Frame{&frame.Consensus{Message: f.Message[:len(f.Message)/2]}}
	case *frame.Tip:
		if f.Certificate != nil {
			rival, _ := c.signRival(*f.Certificate, 0)
			ahead, endorsement := c.signRival(*f.Certificate, 1)
			return []frame.Frame{
				&frame.Split{*f.Certificate, rival}, &frame.Tip{Term: f.Term, Certificate: &rival}, &frame.Tip{Term: far, Certificate: &ahead},
				&frame.Tip{Term: f.Term, Certificate: f.Certificate, Endorsement: &endorsement},
			}
		}
	}
	return nil
}

// signRival signs another root, so many blocks above a true certificate, and puts that signature among the others' old ones.
func (c *falseCouncillor) signRival(rival charter.Certificate, above uint64) (charter.Certificate, keys.Signature) {
	rival.Height += above
	rival.Root = wire.Sum(wire.AppendUint(nil, c.roots.Add(1)))
	own := charter.Endorsement{Councillor: c.signer.Member, Signature: c.signer.Sign(keys.ForDecisions, rival.Digest())}
	rival.Signatures = append([]charter.Endorsement{own}, rival.Signatures[1:]...) // its ID is the lowest
	return rival, own.Signature
}

// The other three councillors must replace a server that crashes, and seat it again when it returns.
func TestAFalseCouncillor(t *testing.T) {
	s, name := newSiege(t), lab.CouncillorOf("f1")
	written := s.write([]byte("before"))
	key, err := keyfile.Read(filepath.Join(s.DataDir(name), "councillor.key"))
	s.Must(err, s.Kill(name))
	liar := &falseCouncillor{checker: charter.NewChecker(s.Charter), signer: charter.NewSigner(s.Charter, key)}
	link, err := transport.Open(transport.Config{Charter: s.Charter, Key: key, Receive: liar.receive})
	s.Must(err)
	defer link.Close()
	liar.net.Store(link)

	s.Must(s.Kill(s.victim.Name))
	s.write([]byte("without it"))
	s.Must(s.Start(s.victim.Name))
	s.Eventually("every shard to come home", func() error { return lab.AtHome(s.poll()) })
	for _, key := range written {
		got, err := s.honest.Get(labtest.Context(s), key)
		if s.Must(err); string(got.Value) != "before" {
			t.Fatalf("%x reads as %q", key, got.Value)
		}
	}
	if liar.lies.Load() == 0 || liar.roots.Load() == 0 {
		t.Fatal("nobody has heard the false councillor")
	}
	s.withstood("a false councillor")
}
