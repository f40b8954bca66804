package evidence

import (
	"errors"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A WrongResult proves that a process has vouched for results, a state root or an answer that the reference does not give.
// Any full member can build it without the accused.
//
// Attack: the members of some epoch collude on a false state root, and an honest server later fills from it. Replayed from a
// true root, even one that it had signed itself before, its results are wrong. Defence: a replay starts only from a root that
// this very process has signed in this epoch. Once it has vouched for results in an epoch, it takes no other records there.
//
//	wrong result = (vouch authenticator) (0 | 1 vouch authenticator) segment
type WrongResult struct {
	Vouch epoch.SignedVouch
	// Start is the vouch that names the segment's checkpoint, if Vouch itself does not.
	Start   *epoch.SignedVouch
	Segment Segment
}

// From returns the checkpoint from which the accused has run the entry, by its own word.
func (p *WrongResult) From() reference.Checkpoint {
	switch {
	case p.Start != nil:
		return p.Start.Checkpoint
	case p.Vouch.Point.Index == 1: // only the empty state comes before it
		return reference.Checkpoint{}
	}
	return p.Vouch.Checkpoint
}

// Kind returns KindDeviation.
func (*WrongResult) Kind() Kind { return KindDeviation }

// Accused implements [Proof].
func (p *WrongResult) Accused() charter.ID { return p.Vouch.By.Seal.Server }

func (p *WrongResult) checkSigned(c *charter.Checker) error {
	switch {
	case !p.Vouch.HasRun() || p.Start != nil && !p.Start.HasResults():
		return errors.New("a stand-in's vouch says nothing of results")
	case p.Segment.From != p.From():
		return errors.New("the replay does not start from a state root that the accused has signed")
	case p.Start != nil:
		return checkBeside(c, &p.Vouch, &p.Start.Vouch, &p.Start.By)
	}
	return p.Vouch.Check(c)
}

// Convict implements [Proof].
func (p *WrongResult) Convict(c *charter.Checker) (*Guilt, error) {
	if err := p.checkSigned(c); err != nil {
		return nil, err
	}
	v := &p.Vouch
	o, err := p.Segment.Replay(c, &v.Vouch, nil)
	if err != nil {
		return nil, err
	}
	if Agrees(&v.Vouch, o) {
		return nil, errors.New("the server signed just what the rules require")
	}
	g := guiltAt(v, describeRoots(v.Results, v.Checkpoint), describeRoots(o.Root, o.Checkpoint))
	if requests := p.Segment.Last.Requests; len(requests) > 0 {
		g.After = describeFew(len(requests), func(i int) string { return DescribeRequest(c.Charter(), &requests[i]) })
		g.Required += ". The results are: " + describeFew(len(requests), func(i int) string { return describeResult(&requests[i], &o.Results[i]) })
	}
	if v.Answer != nil {
		g.Signed, g.Required = describeAnswer(v.Answer.Record), describeTrueAnswer(&p.Segment.Last.Requests[0], &o.Results[0])
	}
	return g, nil
}

// Append appends the proof's encoding.
func (p *WrongResult) Append(b []byte) []byte {
	return p.Segment.Append(wire.AppendOptional(p.Vouch.Append(b), p.Start, (*epoch.SignedVouch).Append))
}

// Read decodes the proof.
func (p *WrongResult) Read(r *wire.Reader) {
	p.Vouch.Read(r)
	p.Start = wire.ReadOptional(r, (*epoch.SignedVouch).Read)
	p.Segment.Read(r)
}
