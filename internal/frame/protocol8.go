package frame

import "slices"

// ProtocolOfFloors is the first protocol that has [Call.Floor].
const ProtocolOfFloors = 9

// ForProtocol returns a frame as a peer can decode it whose program speaks no later protocol than this one. It changes nothing in f.
// The protocol is asked for only if it matters, and may be 0 for a peer that has never connected.
func ForProtocol(f Frame, protocol func() int) Frame {
	requests, ok := f.(*Requests)
	if !ok || !slices.ContainsFunc(requests.Calls, func(q Call) bool { return q.Floor != 0 }) || protocol() >= ProtocolOfFloors {
		return f
	}
	older := &Requests{Calls: slices.Clone(requests.Calls)}
	for i := range older.Calls {
		older.Calls[i].Floor = 0
	}
	return older
}
