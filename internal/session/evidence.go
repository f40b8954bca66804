package session

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/docket"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session/checking"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
)

// Docket returns the session's evidence.
func (s *Session) Docket() *docket.Docket { return s.docket }

func (s *Session) openDocket(shelf docket.Shelf) (err error) {
	if shelf == nil {
		shelf = docket.Memory{}
	}
	s.checks = checking.Open(checksClient{s}, s.checker, s.signer.Member, shelf)
	latest := func() reference.Time {
		t, _ := s.clock().Latest(s.host.Now())
		return t
	}
	s.docket, err = docket.Open(docket.Config{Host: docketHost{s.host, s}, Checker: s.checker, Signer: s.signer, Shelf: shelf, Logger: s.logger, Latest: latest})
	return err
}

// A docketHost has the docket's frames leave with the session's own.
type docketHost struct {
	docket.Host
	s *Session
}

func (h docketHost) Send(to transport.Peer, f frame.Frame) { h.s.send(to.Member, f) }

// spotSample is the receipt that is next to get a spot check, drawn evenly from all since the last.
type spotSample struct {
	drawn           *epoch.Vouches
	read            *directRead // instead, if that was direct
	receipts, bytes uint64
}

// sampleReceipt shows an outside witness one receipt for each [docket.SpotBytes] of replies. No honest server may have seen what two members tell a client.
func (s *Session) sampleReceipt(reply *frame.Reply) {
	size := 0
	for i := range reply.Answers {
		size += reply.Answers[i].Size()
	}
	s.sample(reply.Vouches, nil, size)
}

func (s *Session) sample(vouches *epoch.Vouches, r *directRead, size int) {
	sample := &s.spot
	if sample.receipts++; s.random()%sample.receipts == 0 {
		sample.drawn, sample.read = vouches, r
	}
	if sample.bytes += uint64(frame.VouchesSize + size); sample.bytes < docket.SpotBytes {
		return
	}
	var read *reference.Request
	if sample.read != nil {
		sample.drawn, read = sample.read.receipt().Vouches, &sample.read.request
	}
	outsiders := slices.DeleteFunc(s.docket.OutsideWitnesses(sample.drawn), func(id charter.ID) bool { return s.peer(id).down })
	isForged := slices.ContainsFunc(sample.drawn[:], func(v epoch.SignedVouch) bool { return v.Check(s.checker) != nil })
	if len(outsiders) > 0 && !isForged {
		s.send(outsiders[s.random()%uint64(len(outsiders))], &frame.Spot{Vouches: *sample.drawn, Read: read})
	}
	*sample = spotSample{}
}

// sampleSeal now and then shows a follower the seal under which its leader has answered this client.
func (s *Session) sampleSeal(v *epoch.Vouches, now time.Duration) {
	if s.watching.on && now >= s.sampleAt {
		s.sampleAt = now + sampleEvery
		if head := v[0].By.Head(v[0].Vouch.Append(nil)); head.Check(s.checker) == nil {
			s.send(v[1+head.Seal.Number%2].By.Seal.Server, &frame.Sightings{Heads: []chain.Head{head}})
		}
	}
}
