package rogue

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/internal/frame"
)

// What behaviours look for in frames, and do to them.

// dropping returns a say hook that withholds the frames which it matches.
func dropping(match func(frame.Outgoing) bool) func([]frame.Outgoing) []frame.Outgoing {
	return func(frames []frame.Outgoing) []frame.Outgoing { return slices.DeleteFunc(frames, match) }
}

// carried returns the evidence of type T in a frame, or nil.
func carried[T any](f frame.Frame) *T {
	if e, ok := f.(*frame.Evidence); ok {
		item, _ := any(e.Item).(*T)
		return item
	}
	return nil
}

// calls returns the requests in a frame, if it has any.
func calls(f frame.Frame) []frame.Call {
	if f, ok := f.(*frame.Requests); ok {
		return f.Calls
	}
	return nil
}

// without returns a frame of all the calls but one.
func without(all []frame.Call, i int) frame.Frame {
	return &frame.Requests{Calls: slices.Delete(slices.Clone(all), i, i+1)}
}

// reseal returns a copy of a parcel, to be changed and then sealed.
func reseal(p *frame.Parcel) *frame.Parcel {
	return &frame.Parcel{
		Feeds: slices.Clone(p.Feeds), Salt: p.Salt, Items: slices.Clone(p.Items),
		Seal: &chain.Parcel{Server: p.Seal.Server, Incarnation: p.Seal.Incarnation, Points: slices.Clone(p.Seal.Points)},
	}
}

func (r *Rogue) sealed(p *frame.Parcel) *frame.Parcel {
	if len(p.Items) > 0 {
		r.signer.Seal(p.Seal.Incarnation, []*chain.Parcel{p.Seal})
	}
	return p
}

// withhold takes the items that match out of every parcel, and signs the rest again. The feeds still go.
func (r *Rogue) withhold(frames []frame.Outgoing, match func(*chain.Point, *frame.Item) bool) []frame.Outgoing {
	for i := range frames {
		p, ok := frames[i].Frame.(*frame.Parcel)
		if !ok {
			continue
		}
		rest := reseal(p)
		rest.Items, rest.Seal.Points = nil, nil
		for k := range p.Items {
			if point := &p.Seal.Points[k]; !match(point, &p.Items[k]) {
				rest.Items, rest.Seal.Points = append(rest.Items, p.Items[k]), append(rest.Seal.Points, *point)
			}
		}
		if len(rest.Items) < len(p.Items) {
			frames[i].Frame = r.sealed(rest)
		}
	}
	return slices.DeleteFunc(frames, func(out frame.Outgoing) bool {
		p, ok := out.Frame.(*frame.Parcel)
		return ok && len(p.Items)+len(p.Feeds) == 0
	})
}
