package frame

import (
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// MaxVersions bounds the versions of a [History].
const MaxVersions = 1 << 10

// A HistoryAsk asks a server for a key's versions, from a link back. Only a client that may read the key gets any.
type HistoryAsk struct {
	ID     uint64
	Key    []byte
	From   reference.Link
	Limit  int
	Values bool // asks for the versions' values too, as far as they fit in a few MiB
}

func (*HistoryAsk) kind() kind { return kindHistoryAsk }

func (f *HistoryAsk) append(b []byte, _ *coder) []byte {
	b = f.From.Append(wire.AppendBytes(wire.AppendUint(b, f.ID), f.Key))
	return wire.AppendBool(wire.AppendCount(b, f.Limit), f.Values)
}

func (f *HistoryAsk) read(r *wire.Reader, _ *coder) {
	f.ID, f.Key = r.Uint(), r.Bytes(reference.MaxKey)
	f.From.Read(r)
	f.Limit, f.Values = int(r.UintBelow(MaxVersions+1)), r.Bool()
}

// A History answers the [HistoryAsk] with its ID. The asker checks each version against the link that leads to it.
type History struct {
	ID       uint64
	Versions [][]byte // newest first, each after its value's salt
	Values   [][]byte // one for each version, if they were asked for; empty where none is kept
	Whole    bool     // the server has nothing left to run or fetch behind the link, so what it lacks has expired
}

func (*History) kind() kind { return kindHistory }

func (f *History) size() int {
	size := 512 * len(f.Versions)
	for _, v := range f.Values {
		size += len(v)
	}
	return size
}

func (f *History) append(b []byte, _ *coder) []byte {
	return wire.AppendBool(wire.AppendStrings(wire.AppendStrings(wire.AppendUint(b, f.ID), f.Versions), f.Values), f.Whole)
}

func (f *History) read(r *wire.Reader, _ *coder) {
	f.ID, f.Versions = r.Uint(), r.Strings(MaxVersions, reference.MaxValue)
	f.Values = r.Strings(MaxVersions, reference.SaltSize+reference.MaxValue)
	f.Whole = r.Bool()
}
