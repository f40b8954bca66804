package dispute

import (
	"errors"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/transport"
)

// A rogue chooses the proof against itself, and can make one that takes a second and over a hundred megabytes to
// judge. Every neighbour then sends a copy. So those that other members send, and those that an earlier run
// kept, are judged one at a time, and none is once its server is exposed. A proof that convicts goes to the store.

// One firm's supposed proofs that wait have no more bytes than a file, and are at most so many. It is asked for the rest again.
const maxSupposed = 8

// A proofQueue holds the proofs that have yet to be judged. Those in the store come first, and then the firms take turns.
type proofQueue struct {
	stored  []string // by ID
	waiting charter.PerFirm[[]supposedProof]
	turn    int
	judging bool
	warned  bool // of one that cannot be read: once, or anyone could fill the log by asking for it
}

type supposedProof struct {
	from    transport.Peer
	segment *evidence.Segment
	bytes   int
}

// add queues a proof unless its sender's firm has had its share, or has one waiting against the same server.
func (q *proofQueue) add(firm charter.Firm, p supposedProof) {
	waiting, bytes := q.waiting.Of(firm), p.bytes
	for _, other := range *waiting {
		if bytes += other.bytes; other.segment.Accused() == p.segment.Accused() {
			return
		}
	}
	if len(*waiting) < maxSupposed && bytes <= evidence.MaxFile {
		*waiting = append(*waiting, p)
	}
}

// take removes the next firm's oldest.
func (q *proofQueue) take() (p supposedProof, found bool) {
	for range q.waiting {
		q.turn = (q.turn + 1) % len(q.waiting)
		if waiting := q.waiting[q.turn]; len(*waiting) > 0 {
			p, *waiting = (*waiting)[0], slices.Clone((*waiting)[1:])
			return p, true
		}
	}
	return p, false
}

func (d *Tracker) receiveDeviation(from transport.Peer, segment *evidence.Segment) {
	firm := d.shareOf(from.Member)
	if d.State(segment.Accused()) != Exposed && !d.waste.overdrawn(firm, d.World.Now()) {
		d.supposed.add(firm, supposedProof{from, segment, frame.Size(&frame.Evidence{Item: segment})})
		d.judgeNext()
	}
}

// judgeNext starts to judge a proof that waits, unless one is being judged.
func (d *Tracker) judgeNext() {
	for q := &d.supposed; !q.judging; {
		var proof evidence.Proof
		sender := fromStore
		if len(q.stored) > 0 {
			proof, q.stored = d.loadProof(q.stored[0]), q.stored[1:]
		} else if p, found := q.take(); found {
			proof, sender = p.segment, p.from
		} else {
			return
		}
		if proof != nil && d.State(proof.Accused()) != Exposed {
			d.judgeQueued(sender, proof)
		}
	}
}

// judgeQueued takes no firm's share of the workers, or a firm that had filled its own could hold up the whole queue.
func (d *Tracker) judgeQueued(from transport.Peer, proof evidence.Proof) {
	d.supposed.judging = true
	d.World.Go(loop.Own, func() func() {
		began := d.World.Now()
		guilt, err := proof.Convict(d.Checker)
		took := d.World.Now() - began
		return func() {
			switch {
			case err == nil:
				d.expose(proof, guilt)
			case from == fromStore:
				d.Logger.Warn("a stored proof does not convict", "error", err)
			default:
				d.waste.charge(d.shareOf(from.Member), began, took)
				d.Inquire(from) // it may rest on amendments or moves that this member lacks
			}
			d.supposed.judging = false
			d.judgeNext()
		}
	})
}

// Accuse exposes a server if the verifier's code finds that a proof which this member has made convicts it.
func (d *Tracker) Accuse(proof evidence.Proof) {
	d.World.Go(loop.Own, func() func() {
		// It is judged as its file will be, since no other proof is looked for afterwards.
		read, err := d.decodeProof(evidence.Encode(d.Signer.Union, proof))
		var guilt *evidence.Guilt
		if err == nil {
			guilt, err = read.Convict(d.Checker)
		}
		if err != nil {
			d.Logger.Warn("a supposed proof does not convict", "error", err)
			return nil
		}
		return func() { d.expose(read, guilt) }
	})
}

func (d *Tracker) expose(proof evidence.Proof, guilt *evidence.Guilt) {
	s := d.servers.findOrAdd(guilt.Stream.Server)
	if s.proof != nil {
		return
	}
	s.proof = d.keep(s.id, proof)
	s.proof.item = nil
	d.Logger.Error("a server is exposed", "server", d.name(s.id), "proof", s.proof.ID, "kind", proof.Kind(),
		"shard", guilt.Stream.Shard, "signed", guilt.Signed, "required", guilt.Required)
	d.closeAll(s)
	// Nobody gossips to it from now on. It may be merely broken, and then its operator should know.
	if slices.Contains(peerReplicas(d.charter(), s.id), d.Signer.Member) {
		d.sendSummary(transport.Peer{Member: s.id}, s.standing())
	}
}

// Proof reads the proof against a server from the store, or returns nil. [Tracker.State] is the cheap way to ask if there is one.
func (d *Tracker) Proof(server charter.ID) evidence.Item {
	if s := d.servers.find(server); s != nil && s.proof != nil {
		return d.loadProof(s.proof.ID)
	}
	return nil
}

func (d *Tracker) loadProof(id string) evidence.Proof {
	proof, err := d.decodeProof(d.Store.Load(id))
	if err != nil && !d.supposed.warned {
		d.supposed.warned = true
		d.Logger.Warn("a stored proof is damaged or gone; restart, and it is fetched again from other members", "proof", id, "error", err)
	}
	return proof
}

func (d *Tracker) decodeProof(file []byte) (evidence.Proof, error) {
	item, err := evidence.Decode(d.Signer.Union, file)
	proof, ok := item.(evidence.Proof)
	if err == nil && !ok {
		err = errors.New("the file holds no proof")
	}
	return proof, err
}
