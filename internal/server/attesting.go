package server

import (
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// After a restore the newest disk may be so far ahead of an older copy that neither its strides nor its versions reach back to that.
// A rogue can say the same of a fork. So each replica keeps its peers' attestations of a recent root, and the strides since.
//
// An attestation says what a witness says when it confirms a result: all three replicas have committed the log up to here.
// So the root that both of a leader's peers attest is confirmed. Whatever is confirmed is on one log, which means that
// the log up to that root has every confirmed write with a lower index. An older copy may then give way to it.
//
// Attack: both honest disks go back unseen, and a write is confirmed on a second log. A rogue keeps the first, with its attestations.
//
// Defence: a disk goes back only across a restart. So a copy demands that its own server's attestation name the last incarnation
// in which the copy committed anything. One from the first log cannot.

// maxUnattested bounds the entries whose strides are kept for want of an attestation, which a rogue can withhold.
const maxUnattested = 1 << 18

// attesting is a replica's part in that.
type attesting struct {
	own  *frame.Attestation // the newest that it has signed, or nil
	next replica.Point      // a later root of its log, for which it awaits its peers' commits; or zero
	// held has the newest from each seat, and is on the disk. One that was never given has no signer.
	held [charter.Seats]frame.Attestation
	past []chain.Incarnation // as in an attestation, and on the disk
}

// An attester is a peer, as one that is asked for attestations.
type attester struct{ askAt, wait time.Duration }

func (s *shard) loadAttestations() error {
	row, err := s.n.Disk.Get(storage.Row(storage.RowAttestations, s.id))
	if row == nil {
		return err
	}
	r := wire.NewReader(row)
	for seat := range s.attesting.held {
		s.attesting.held[seat].Read(r)
	}
	s.attesting.past = frame.ReadPast(r)
	if err := r.Done(); err != nil {
		return fmt.Errorf("the peers' attestations are damaged: %w", err)
	}
	return nil
}

func (s *shard) saveAttestations() {
	var row []byte
	for seat := range s.attesting.held {
		row = s.attesting.held[seat].Append(row)
	}
	s.n.Disk.Set(storage.Row(storage.RowAttestations, s.id), frame.AppendPast(row, s.attesting.past))
	s.n.wrote = true
}

// lastIncarnation returns that in which this disk last committed anything, or zero.
func (a *attesting) lastIncarnation() chain.Incarnation {
	if len(a.past) == 0 {
		return chain.Incarnation{}
	}
	return a.past[len(a.past)-1]
}

// noteCommit is called in every step that commits anything.
func (s *shard) noteCommit() {
	if a := &s.attesting; a.lastIncarnation() != s.n.incarnation {
		a.past = append(a.past[max(0, len(a.past)+1-frame.MaxPast):], s.n.incarnation)
		s.saveAttestations()
	}
}

// attestedBy returns the index that a peer has attested under the present roster, or 0.
func (s *shard) attestedBy(peer *peerReplica) uint64 {
	if a := &s.attesting.held[peer.seat]; a.Signer == peer.server.id && a.Roster == s.roster.Number {
		return a.Point.Index
	}
	return 0
}

// askForAttestation is called every tick. It asks seldom, unless the strides here do not lead back to the last answer.
func (s *shard) askForAttestation(peer *peerReplica, v *replica.View, now time.Duration) {
	p, attested := &peer.attester, s.attestedBy(peer)
	if now < p.askAt || attested >= v.RootIndex || !v.CaughtUp || !peer.server.usable() {
		return
	}
	if attested != 0 && s.stride(attested+replica.RootEvery) != nil {
		p.askAt, p.wait = now+dropValuesEvery, 0
	} else {
		p.askAt = now + s.backOff(&p.wait, resendAfter)
	}
	s.n.send(peer.server.address(), &frame.AttestationAsk{Shard: s.id})
}

// attest answers with the newest root that this replica has seen both of its peers commit.
func (n *Node) attest(to transport.Peer, ask *frame.AttestationAsk) {
	s := n.byShard[ask.Shard]
	if s == nil || !s.seated || s.peerOf(to.Member) == nil || s.replica.CommittedUnder() != s.roster.Number {
		return
	}
	a, root := &s.attesting, s.replica.RootPoint()
	agreed := func(p replica.Point) bool { return p.Index != 0 && n.witness.Agreed(s.id, p.Index) }
	if a.next.Index == 0 || agreed(root) {
		a.next = root
	}
	if agreed(a.next) {
		if a.own == nil || a.own.Point != a.next || a.own.Roster != s.roster.Number {
			a.own = frame.Attest(n.signer, s.id, s.roster.Number, a.next, a.past...)
		}
		a.next = root
	}
	if a.own != nil {
		n.send(to, a.own)
	}
}

// attested keeps a peer's attestation of a later root than its last.
func (n *Node) attested(from charter.ID, f *frame.Attestation) {
	s := n.byShard[f.Shard]
	if s == nil || !s.seated || f.Signer != from || f.Roster != s.roster.Number {
		return
	}
	peer := s.peerOf(from)
	if peer == nil || f.Point.Index <= s.attestedBy(peer) || f.Point.Index > s.replica.Committed().Root() {
		return
	}
	s.attesting.held[peer.seat] = *f
	s.saveAttestations()
}

// heldAttestations returns those that this replica shows to a peer for which it has no more strides.
func (s *shard) heldAttestations() []frame.Attestation {
	return slices.DeleteFunc(slices.Clone(s.attesting.held[:]), func(a frame.Attestation) bool { return a.Signer == 0 })
}

// offerIsAttested reports whether a leader's offer leads back to roots that its peers have attested,
// beyond all that is committed here and under the same roster. This server's own attestation must be later than its copy.
func (s *shard) offerIsAttested(leader *peerReplica) bool {
	d, offer := &s.descent, s.replica.Offered()
	if offer == nil || offer.Seat != leader.seat || d.top != (replica.Point{Index: offer.Message.Index, Hash: offer.Message.LogHash}) {
		return false
	}
	roster, known := s.n.charter().Numbered(s.id, s.replica.CommittedUnder())
	self := s.n.signer.Member
	attests := func(id charter.ID) bool {
		return slices.ContainsFunc(d.attestations, func(a frame.Attestation) bool {
			covers := a.Signer == id && a.Shard == s.id && a.Roster == roster.Number && a.Point.Index >= s.replica.Committed().Index
			isLater := id != self || slices.Contains(a.Past, s.attesting.lastIncarnation())
			return covers && isLater && (a.Point == d.top || a.Point.Index < d.top.Index && s.walkPasses(a.Point))
		})
	}
	return known && attests(self) && !slices.ContainsFunc(roster.Seats[:], func(id charter.ID) bool { return id != leader.server.id && !attests(id) })
}
