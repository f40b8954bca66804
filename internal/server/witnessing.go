package server

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/internal/witness"
	"quayside.example/ledgerwatch/replica"
)

// A Node's witness and its tracker of disputes are given its clock, its outbox and its disk.

// The feeds and messages that wait to be replayed may take one part in queuesPart of a server's memory.
const queuesPart = 8

func (n *Node) openWitness() error {
	var kept []string
	err := storage.Each(n.Disk, storage.RowEvidence, func(key, _ []byte) error {
		kept = append(kept, string(key[1:]))
		return nil
	})
	if err != nil {
		return err
	}
	n.disputes = dispute.NewTracker(dispute.Config{
		World: world{n.Host, n}, Checker: n.Checker, Signer: n.signer, Store: evidenceStore{n}, Logger: n.Logger, Amended: n.keepUp,
		Unsent: n.unsent,
	}, kept)
	n.witness, err = witness.New(witness.Config{
		World: world{n.Host, n}, Checker: n.Checker, Signer: n.signer, Disk: n.Disk, Store: n.store, Disputes: n.disputes,
		Own: func(id charter.Shard) *replica.Replica { return n.byShard[id].replica }, Reachable: n.reaches, Deliver: n.deliver, Fail: n.fail,
		QueueBytes: n.MemoryBytes / queuesPart, Load: n.Load, PeerFull: n.isFull, AwaitsPrints: n.mayGetPrints, InDoubt: n.inDoubt, LostVersions: n.lostVersions,
	})
	if err == nil {
		n.disputes.Compare = n.witness.Compare
	}
	return err
}

// world is the Node as those two see it.
type world struct {
	dispute.Host
	n *Node
}

func (w world) Send(to transport.Peer, f frame.Frame) { w.n.send(to, f) }

type evidenceStore struct{ n *Node }

func (s evidenceStore) Keep(id string, file []byte) {
	s.n.Disk.Set(append([]byte{storage.RowEvidence}, id...), file)
	s.n.wrote = true
}

func (s evidenceStore) Drop(id string) { s.n.Disk.Delete(append([]byte{storage.RowEvidence}, id...)) }

func (s evidenceStore) Load(id string) []byte {
	file, err := s.n.Disk.Get(append([]byte{storage.RowEvidence}, id...))
	if err != nil {
		s.n.fail(err)
	}
	return file
}

// auditBudget is how many inputs are replayed between two looks at the network.
const auditBudget = 32

// Audit replays some of the feeds that have arrived, and reports whether more wait.
func (n *Node) Audit() (more bool) {
	if n.err != nil {
		return false
	}
	firms := n.witness.Replay(auditBudget)
	n.noteBacklog(firms, n.Host.Now())
	return firms > 0
}
