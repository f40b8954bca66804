package rogue

import (
	"slices"

	"quayside.example/ledgerwatch/internal/frame"
)

// What behaviours look for in frames.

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
