package evidence

import (
	"errors"

	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// MaxLater bounds the versions between the newest of an [ArchivedHistory] and its receipt.
const MaxLater = 1 << 17

// An ArchivedHistory is the first page of a key's versions, for one who has an archive and no union to ask. Any later receipt of
// the shard proves the newest of them, since its summary has the running hash of all versions. Of other records the file has only hashes.
//
//	archived history = certified epoch, vouches, clock running[32] key link, list of hashes, path, history with no receipt
type ArchivedHistory struct {
	Final   epoch.Final
	Clock   reference.Time // in the summary
	Running wire.Hash      // before the newest version
	Key     []byte
	Newest  reference.Link
	Later   []wire.Hash // of the shard's versions after that, through the receipt's entry
	Path    merkle.Path // from the summary to the root that the vouches name
	Page    History
}

// Kind returns KindHistory.
func (*ArchivedHistory) Kind() Kind { return KindHistory }

// Append appends the page's encoding.
func (h *ArchivedHistory) Append(b []byte) []byte {
	b = append(wire.AppendUint(h.Final.Append(b), h.Clock), h.Running[:]...)
	b = wire.AppendHashes(h.Newest.Append(wire.AppendBytes(b, h.Key)), h.Later)
	return h.Page.Append(h.Path.Append(b))
}

// Read decodes the page.
func (h *ArchivedHistory) Read(r *wire.Reader) {
	h.Final.Read(r)
	h.Clock, h.Running, h.Key = reference.Time(r.UintBelow(reference.EndOfTime)), r.Hash(), r.Bytes(reference.MaxKey)
	h.Newest.Read(r)
	h.Later = r.Hashes(MaxLater)
	h.Path.Read(r)
	if h.Page.Read(r); h.Page.Receipt != nil || h.Newest.Revision == 0 {
		r.Fail("an archived history with a read's receipt, or with no version")
	}
}

// archivedHistory judges a first page and the files of those that follow it.
func (j judge) archivedHistory(h *ArchivedHistory, later [][]byte) (*Verdict, error) {
	e, vouches := h.Final.Epoch, &h.Final.Vouches
	if j.Charter().ShardOf(h.Key) != e.Shard {
		return nil, errors.New("the key is of another shard than the receipt")
	}
	running := reference.NextRunning(h.Running, h.Newest.Hash)
	for _, version := range h.Later {
		running = reference.NextRunning(running, version)
	}
	summary := reference.SummaryLeaf(vouches.Agreed().Point, h.Clock, vouches.Agreed().Checkpoint, running)
	if err := vouches.Prove(j.Checker, e, h.Path.Root(summary)); err != nil {
		return nil, err
	}
	t := &Timeline{
		Key: h.Key, Shard: e.Shard, AsOf: h.Newest.Revision, ReadAt: h.Clock.Wall(), SignedBy: describeSeats(j.Charter(), &e.Seats), IsArchived: true,
	}
	return j.pages(&Verdict{Kind: KindHistory, Server: e.Leader(), Timeline: t}, h.Newest, &h.Page, later)
}
