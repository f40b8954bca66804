package evidence

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// maxChain bounds the versions in a [FalseClaim].
const maxChain = 1 << 14

// A FalseClaim proves that a [Claim] leaves out, adds or alters a version, or that its ledger is not settled as far as it says.
// It replays from the state root that the claim itself names, to the claim's point. The record there names the key's newest
// version, and each version the one before.
//
// Attack: the members of some epoch collude on a false state root, whose old versions do not hang together. An honest server
// fills from it, and answers from its indexes of them. Defence: a process answers for any record, but for older versions
// only from the clock of a root that it has signed in this epoch. It has run all since then itself.
//
//	false claim = claim line (0 | 1 vouch authenticator), list of abridged entries, lists of nodes and of versions as strings
type FalseClaim struct {
	Claim Claim
	// Disputed is at the position where the claim is wrong. Its hash does not count.
	Disputed Line
	// Since names an earlier root than the claim does. It may be nil.
	Since    *epoch.SignedVouch
	Entries  []*reference.Entry // from the claim's checkpoint to its point
	Nodes    [][]byte
	Versions [][]byte // of the key, from its newest back
}

// Kind returns KindDeviation.
func (*FalseClaim) Kind() Kind { return KindDeviation }

// Accused implements [Proof].
func (p *FalseClaim) Accused() charter.ID { return p.Claim.By.Seal.Server }

// Convict implements [Proof].
func (p *FalseClaim) Convict(c *charter.Checker) (*Guilt, error) {
	if err := p.checkSigned(c); err != nil {
		return nil, err
	}
	state, err := trie.Open(p.Nodes)
	if err != nil {
		return nil, err
	}
	byHash := map[wire.Hash][]byte{}
	for _, v := range p.Versions {
		byHash[reference.VersionHash(v)] = v
	}
	stateAt := func(reference.Checkpoint) *trie.Recorder { return trie.RecordOpened(state) }
	g, nodes, versions, err := p.Try(c, stateAt, func(l reference.Link) []byte { return byHash[l.Hash] }, func() {})
	if err == nil && (!slices.EqualFunc(nodes, p.Nodes, bytes.Equal) || !slices.EqualFunc(versions, p.Versions, bytes.Equal)) {
		return nil, errors.New("it has nodes or versions that it does not need")
	}
	return g, err
}

func (p *FalseClaim) checkSigned(c *charter.Checker) error {
	m, end := &p.Claim, p.Claim.Point
	for _, e := range slices.Backward(p.Entries) {
		if e.Point() != end {
			return errors.New("the entries do not lead to the ledger that the claim names")
		}
		end = e.Before()
	}
	if !m.speaksOf(p.Disputed, m.position(p.Disputed)) || p.Disputed.Hash != (wire.Hash{}) {
		return errors.New("the claim says nothing of that key and revision")
	}
	if err := m.Check(c); err != nil || p.Since == nil {
		return err
	}
	if v := p.Since; v.By.Seal.Process != m.By.Seal.Process || v.Shard != m.Shard || v.Epoch != m.Epoch || !v.HasResults() {
		return errors.New("the earlier root is not one that this process has signed in this shard and epoch")
	}
	return p.Since.Check(c)
}

// A trial holds a claim against the ledger that it names, and notes what that needs. Building a proof and judging it are the same trial.
type trial struct {
	*FalseClaim
	checker   *charter.Checker
	stateAt   func(reference.Checkpoint) *trie.Recorder
	versionOf func(reference.Link) []byte
	pause     func()
	states    []*trie.Recorder
	versions  [][]byte
}

// Try holds the claim against some states and versions. It returns the guilt, and which nodes and versions that took. It checks no signature.
// It calls pause before each entry.
func (p *FalseClaim) Try(
	c *charter.Checker, stateAt func(reference.Checkpoint) *trie.Recorder, versionOf func(reference.Link) []byte, pause func(),
) (g *Guilt, nodes, versions [][]byte, err error) {
	t, m := &trial{FalseClaim: p, checker: c, stateAt: stateAt, versionOf: versionOf, pause: pause}, &p.Claim
	signed, required, err := t.run()
	if err != nil {
		return nil, nil, nil, err
	}
	for _, state := range t.states {
		nodes = append(nodes, state.ProofNodes()...)
	}
	return guiltAt(&epoch.SignedVouch{Vouch: epoch.Vouch{Shard: m.Shard, Epoch: m.Epoch, Point: m.Point}, By: m.By}, signed, required), nodes, t.versions, nil
}

func (t *trial) run() (signed, required string, err error) {
	claim, through := &t.Claim, t.Claim.Query.Through
	m, err := t.open(claim.Checkpoint)
	for i := 0; err == nil && i < len(t.Entries); i++ {
		t.pause()
		err = m.Pass(t.Entries[i])
	}
	switch {
	case err != nil:
		return "", "", err
	case m.Point() != claim.Point:
		return "", "", errors.New("the replay does not reach the ledger that the claim names")
	case uint64(m.Settled()) < through:
		return fmt.Sprint("a claim through revision ", through), fmt.Sprint("none beyond revision ", uint64(m.Settled()), ", through which that ledger is settled"), nil
	}
	var claimed Line
	if i, found := claim.search(claim.position(t.Disputed)); found {
		claimed = claim.Lines[i]
	}
	truth, err := t.truth(m)
	if err == nil && truth.Equal(claimed) {
		err = errors.New("the server signed just what the rules require")
	}
	at := fmt.Sprint("as of revision ", through)
	if claim.Query.Changes {
		at = fmt.Sprint("among the changes of revision ", t.Disputed.Revision)
	}
	return fmt.Sprintf("a claim that key %q, %s, has %s", t.Disputed.Key, at, describeLine(claimed)), describeLine(truth), err
}

func (t *trial) open(at reference.Checkpoint) (*reference.Machine, error) {
	state := t.stateAt(at)
	if state == nil {
		return nil, fmt.Errorf("the state root at entry %d: %w", at.Index, ErrLacking)
	}
	t.states = append(t.states, state)
	return reference.Open(t.checker, t.Claim.Shard, state, at, epoch.Notarize)
}

// truth returns the line that belongs at the disputed position, which is zero if none does.
func (t *trial) truth(m *reference.Machine) (Line, error) {
	q, key := t.Claim.Query, t.Disputed.Key
	after, through, answersFrom := q.After, q.Through, q.Through
	if q.Changes {
		after, through = t.Disputed.Revision-1, t.Disputed.Revision
		answersFrom = after
	}
	record, err := m.Lookup(key)
	if err == nil && (q.Changes || record.Revision > through) {
		err = t.checkAnswersFrom(answersFrom)
	}
	for link := record.Link(); err == nil && link.Revision > after; {
		row, err := reference.NewRow(t.versionOf(link))
		switch t.versions = append(t.versions, row.Version); {
		case err != nil || row.Record.Link() != link || !bytes.Equal(row.Key, key):
			return Line{}, fmt.Errorf("the key's version at revision %d: %w", link.Revision, ErrLacking)
		case len(t.versions) > maxChain:
			return Line{}, ErrTooLarge
		case link.Revision <= through:
			return LineOf(&row), nil
		}
		link = row.Replaces
	}
	return Line{}, err
}

// checkAnswersFrom returns an error unless the accused has itself run the entries that left all versions above a revision.
func (t *trial) checkAnswersFrom(revision uint64) error {
	at := t.Claim.Checkpoint
	if t.Since != nil {
		at = t.Since.Checkpoint
	}
	m, err := t.open(at)
	if err == nil && uint64(m.Clock()) > revision {
		return errors.New("the server may have had those old versions from others")
	}
	return err
}

func describeLine(l Line) string {
	if l.Revision == 0 {
		return "no version"
	}
	return fmt.Sprintf("version %s, of revision %d", l.Hash.Short(), l.Revision)
}

// Append appends the proof's encoding.
func (p *FalseClaim) Append(b []byte) []byte {
	b = wire.AppendOptional(p.Disputed.Append(p.Claim.Append(b)), p.Since, (*epoch.SignedVouch).Append)
	return wire.AppendStrings(wire.AppendStrings(appendAbridged(b, p.Entries), p.Nodes), p.Versions)
}

// Read decodes the proof.
func (p *FalseClaim) Read(r *wire.Reader) {
	p.Claim.Read(r)
	p.Disputed.Read(r)
	p.Since, p.Entries = wire.ReadOptional(r, (*epoch.SignedVouch).Read), readAbridged(r)
	p.Nodes, p.Versions = r.Strings(MaxNodes, trie.MaxNodeSize), r.Strings(maxChain, reference.MaxVersion)
}
