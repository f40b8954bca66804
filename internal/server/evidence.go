package server

import (
	"bytes"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/docket"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/server/witness"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

func (n *Node) openEvidence() (err error) {
	setup, signer := &n.setup, charter.NewSigner(n.charter(), n.setup.Key)
	n.docket, err = docket.Open(docket.Config{
		Host: setup.Host, Checker: setup.Checker, Signer: signer, Shelf: shelf{n}, Logger: setup.Logger, Expose: n.shared.Peers.Expose,
		Publish: setup.Publish, Latest: n.shared.Latest,
		Refutes: func(v *epoch.Vouch) bool { return n.witness.Refutes(v) },
	})
	n.witness = witness.New(witness.Config{
		Host: setup.Host, Checker: setup.Checker, Signer: signer, Self: n.shared.Self, Store: n.store, Docket: n.docket,
		Logged: n.batcher.log.vouches, DeletedIn: n.shards.deletedIn, IsHeirOf: n.rows.isHeirOf, Sent: setup.Sent,
		Rows: witnessRows{n},
		HasCompared: func(v *epoch.SignedVouch) bool {
			return n.shards.haveStarted() && n.shards.find(v.Shard).HasCompared(v)
		},
	})
	return err
}

// Docket returns the server's evidence.
func (n *Node) Docket() *docket.Docket { return n.docket }

func (n *Node) hearDemand(from transport.Peer, f *frame.Demand) {
	switch {
	case f.Demand.Accused() != n.shared.Self.Server:
		n.docket.Handle(from, f)
	case n.shards.haveStarted():
		n.witness.Defend(from, f.Demand)
	}
}

// Contradicted shuns the peer at once. Others do so only when they have the proof.
func (h host) Contradicted(_ *epoch.Certified, v *epoch.SignedVouch) {
	if peer := h.n.shared.Peers.Watch(v.By.Seal.Server, h.Now()); !peer.Exposed {
		peer.Exposed = true
		h.n.setup.Logger.Error("a server has vouched for what the rules do not give", "server", h.n.charter().Member(peer.ID).Name, "shard", v.Shard, "index", v.Point.Index)
	}
	h.n.witness.Contradicted(v)
}

func (h host) Unanswered(peer charter.ID, s charter.Shard) { h.n.docket.Summon(peer, s) }

// A shelf keeps evidence in the server's rows, which are synced within [syncEvery].
type shelf struct{ n *Node }

func named(kind byte, name string) []byte { return append([]byte{kind}, name...) }

func (s shelf) List() (labels []docket.Label, err error) {
	err = s.n.rows.each(rowHeldSince, func(name, since []byte) error {
		labels = append(labels, docket.Label{Name: string(name), Since: time.Unix(int64(wire.NewReader(since).Uint()), 0)})
		return nil
	})
	return labels, err
}

func (s shelf) Keep(l docket.Label, file []byte) {
	s.n.setup.Disk.Set(named(rowHeldSince, l.Name), wire.AppendUint(nil, uint64(l.Since.Unix())))
	s.n.setup.Disk.Set(named(rowEvidence, l.Name), file)
}

func (s shelf) Load(name string) []byte {
	file, err := s.n.setup.Disk.Get(named(rowEvidence, name))
	if s.n.batcher.fail(err) != nil {
		return nil
	}
	return file
}

func (s shelf) Drop(name string) {
	s.n.setup.Disk.Delete(named(rowHeldSince, name))
	s.n.setup.Disk.Delete(named(rowEvidence, name))
}

// witnessRows are the [witness.Rows].
type witnessRows struct{ n *Node }

func (r witnessRows) Set(key, value []byte) {
	r.n.setup.Disk.Set(named(rowWitness, string(key)), value)
}
func (r witnessRows) Delete(key []byte) { r.n.setup.Disk.Delete(named(rowWitness, string(key))) }

func (r witnessRows) Each(prefix []byte, visit func(key, value []byte) bool) {
	_ = r.n.batcher.fail(r.n.setup.Disk.Scan(named(rowWitness, string(prefix)), []byte{rowWitness + 1}, func(key, value []byte) bool {
		return bytes.HasPrefix(key[1:], prefix) && visit(bytes.Clone(key[1:]), bytes.Clone(value))
	})) // which stops the server
}
