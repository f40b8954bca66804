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
// From rules 5 on a claim may go beyond its ledger's clock, on the strength of a watermark. Its process has then promised that it has
// no later write below that revision, and will take none. So it is also false if the process has vouched for a ledger with one.
// The entries between the claim's point and that write are left out, as a liar could name a ledger that any number of reads follow.
// An honest process has only one ledger in an epoch, and keeps its watermark below every write that it has vouched for beyond its newest receipt.
// From rules 6 on, only a process on the ledger's roll for that epoch may go beyond the clock: see [reference.Machine.Roll].
//
// Attack: the members of some epoch collude on a false state root, whose old versions do not hang together. An honest server
// fills from it, and answers from its indexes of them. Defence: it first holds those against the keys' chains. Programs that
// know no rules 4 did not. So under earlier rules a process answers for any record, but for older versions only from the
// clock of a root that it has signed in this epoch. It has run all since then itself.
//
//	false claim = claim line (0 | 1 vouch authenticator), list of abridged entries, lists of nodes and of versions as strings [txn signature]
type FalseClaim struct {
	Claim Claim
	// Disputed is at the position where the claim is wrong. Its hash does not count.
	Disputed Line
	// Since names an earlier root than the claim does, or else the ledger with such a write. It may be nil.
	Since    *epoch.SignedVouch
	Entries  []*reference.Entry // from the claim's checkpoint to its point; then perhaps from such a write to the point of Since
	Nodes    [][]byte
	Versions [][]byte // of the key, from its newest back
	// Pending is a transaction that is unfinished at the claim's point, and may yet write what the claim speaks of. It may be nil.
	Pending *reference.Txn
}

// A Past is what a [FalseClaim] is tried against. Each function returns nil for what is not there.
type Past struct {
	State    func(reference.Checkpoint) *trie.Recorder
	Version  func(reference.Link) []byte
	Prepared func(proposal uint64) *reference.Txn
	Pause    func() // is called before each entry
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
	needed := *p
	g, err := needed.Try(c, Past{
		State:    func(reference.Checkpoint) *trie.Recorder { return trie.RecordOpened(state) },
		Version:  func(l reference.Link) []byte { return byHash[l.Hash] },
		Prepared: func(uint64) *reference.Txn { return nil },
		Pause:    func() {},
	})
	if err == nil && (!slices.EqualFunc(needed.Nodes, p.Nodes, bytes.Equal) || !slices.EqualFunc(needed.Versions, p.Versions, bytes.Equal) || needed.Pending != p.Pending) {
		return nil, errors.New("it has nodes, versions or a transaction that it does not need")
	}
	return g, err
}

func (p *FalseClaim) checkSigned(c *charter.Checker) error {
	m, later := &p.Claim, p.later()
	if !leadTo(p.Entries[:len(p.Entries)-len(later)], m.Point) || len(later) > 0 && (p.Since == nil || !leadTo(later, p.Since.Point)) {
		return errors.New("the entries do not lead to the ledger that the claim names")
	}
	if !m.speaksOf(p.Disputed, m.position(p.Disputed)) || p.Disputed.Hash != (wire.Hash{}) {
		return errors.New("the claim says nothing of that key and revision")
	}
	if err := m.Check(c); err != nil || p.Since == nil {
		return err
	}
	if v := p.Since; v.By.Seal.Process != m.By.Seal.Process || v.Shard != m.Shard || v.Epoch != m.Epoch || !v.HasResults() && len(p.later()) == 0 {
		return errors.New("the earlier root is not one that this process has signed in this shard and epoch")
	}
	return p.Since.Check(c)
}

func leadTo(entries []*reference.Entry, end reference.Point) bool {
	for _, e := range slices.Backward(entries) {
		if e.Point() != end {
			return false
		}
		end = e.Before()
	}
	return true
}

// later returns the entries beyond the claim's point.
func (p *FalseClaim) later() []*reference.Entry {
	if i := slices.IndexFunc(p.Entries, func(e *reference.Entry) bool { return e.Index > p.Claim.Point.Index }); i >= 0 {
		return p.Entries[i:]
	}
	return nil
}

// A trial holds a claim against the ledger that it names, and notes what that needs. Building a proof and judging it are the same trial.
type trial struct {
	*FalseClaim
	checker  *charter.Checker
	past     Past
	states   []*trie.Recorder
	versions [][]byte
	pending  *reference.Txn
}

// Try holds the claim against a past. It returns the guilt, and gives the proof the nodes, versions and transaction which that took. It checks no signature.
func (p *FalseClaim) Try(c *charter.Checker, past Past) (*Guilt, error) {
	t, m := &trial{FalseClaim: p, checker: c, past: past}, &p.Claim
	signed, required, err := t.run()
	if err != nil {
		return nil, err
	}
	p.Nodes, p.Versions, p.Pending = nil, t.versions, t.pending
	for _, state := range t.states {
		p.Nodes = append(p.Nodes, state.ProofNodes()...)
	}
	return guiltAt(&epoch.SignedVouch{Vouch: epoch.Vouch{Shard: m.Shard, Epoch: m.Epoch, Point: m.Point}, By: m.By}, signed, required), nil
}

// ErrTrueClaim reports a claim that has the right line at the disputed position.
var ErrTrueClaim = errors.New("the server signed just what the rules require")

func (t *trial) run() (signed, required string, err error) {
	claim, through := &t.Claim, t.Claim.Query.Through
	m, err := t.open(claim.Checkpoint)
	later := t.later()
	for i := 0; err == nil && i < len(t.Entries)-len(later); i++ {
		t.past.Pause()
		err = m.Pass(t.Entries[i])
	}
	switch {
	case err != nil:
		return "", "", err
	case m.Point() != claim.Point:
		return "", "", errors.New("the replay does not reach the ledger that the claim names")
	case len(later) > 0:
		return t.tryWatermark(m, later)
	}
	isOnRoll, err := t.isOnRoll(m)
	if err != nil {
		return "", "", err
	}
	if settled := t.settled(m, isOnRoll); settled < through {
		return fmt.Sprint("a claim through revision ", through), fmt.Sprint("none beyond revision ", settled, ", through which that ledger is settled"), nil
	}
	var claimed Line
	if i, found := claim.search(claim.position(t.Disputed)); found {
		claimed = claim.Lines[i]
	}
	truth, err := t.truth(m)
	if err == nil && truth.Equal(claimed) {
		err = ErrTrueClaim
	}
	at := fmt.Sprint("as of revision ", through)
	if claim.Query.Changes {
		at = fmt.Sprint("among the changes of revision ", t.Disputed.Revision)
	}
	return fmt.Sprintf("a claim that key %q, %s, has %s", t.Disputed.Key, at, describeLine(claimed)), describeLine(truth), err
}

// mayRestOnWatermark reports whether a ledger's rules and locks let a claim go beyond its clock.
func (t *trial) mayRestOnWatermark(m *reference.Machine) bool {
	return t.checker.Charter().At(m.Charter()).Rules() >= charter.FifthRules && m.Settled() >= m.Clock()
}

// isOnRoll reports whether the ledger names the claim's process in its epoch, as far as the claim needs that.
func (t *trial) isOnRoll(m *reference.Machine) (bool, error) {
	if t.Claim.Query.Through <= uint64(m.Clock()) || !reference.HasRolls(t.checker.Charter().At(m.Charter())) {
		return true, nil
	}
	names, _, err := m.Roll()
	return bytes.Contains(names, epoch.RollName(t.Claim.Epoch, t.Claim.By.Seal.Process)), err
}

// tryWatermark looks for a write that the claim's process has vouched for, though it had ruled it out.
func (t *trial) tryWatermark(m *reference.Machine, later []*reference.Entry) (signed, required string, err error) {
	through := t.Claim.Query.Through
	i := slices.IndexFunc(later, func(e *reference.Entry) bool { return e.HasWrites() && uint64(e.Time) < through })
	if i < 0 || !t.mayRestOnWatermark(m) || uint64(m.Clock()) >= through {
		return "", "", errors.New("the later entries break no promise of the claim's")
	}
	signed = fmt.Sprint("a claim through revision ", through, ", and a vouch for the later entry ", later[i].Index, ", which writes at ", uint64(later[i].Time))
	return signed, "no write below a revision that it has called settled", nil
}

// settled returns a revision beyond which the claim may not go, and one that it has gone beyond if there is any such.
//
// Attack: a false state has a lock that no transaction holds, which a server that fills cannot see. Defence: the transactions' bodies decide, as they do for the server.
func (t *trial) settled(m *reference.Machine, isOnRoll bool) uint64 {
	q := t.Claim.Query
	if isOnRoll && t.mayRestOnWatermark(m) {
		return q.Through
	}
	if !m.SettlesKeysApart() || !q.Spans.AreLocal() || uint64(m.Settled()) >= q.Through || uint64(m.Clock()) < q.Through {
		return uint64(m.Settled())
	}
	known := t.knownTxns()
	for _, u := range m.Unfinished() {
		if u.Proposal > q.Through {
			continue
		}
		t.past.Pause()
		txn := known[u.Body]
		if delete(known, u.Body); txn == nil {
			txn = t.past.Prepared(u.Proposal)
		}
		if u.Is(txn) && slices.ContainsFunc(u.Writes(txn.Needs(t.checker.Charter(), t.Claim.Shard)), q.Spans.Has) {
			t.pending = txn
			return max(u.Proposal, 1) - 1
		}
	}
	return uint64(m.Clock())
}

// knownTxns returns those that the proof has already, by [reference.Unfinished.Body].
func (t *trial) knownTxns() map[wire.Hash]*reference.Txn {
	known := map[wire.Hash]*reference.Txn{}
	for _, e := range t.Entries {
		for i := range e.Requests {
			if s := e.Requests[i].Step; s != nil && s.Prepare && s.Txn != nil {
				known[wire.Sum(s.Txn.Append(nil))] = s.Txn
			}
		}
	}
	if t.Pending != nil {
		known[wire.Sum(t.Pending.Append(nil))] = t.Pending
	}
	return known
}

func (t *trial) open(at reference.Checkpoint) (*reference.Machine, error) {
	state := t.past.State(at)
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
	hasVetted := t.checker.Charter().At(m.Charter()).Rules() >= charter.FourthRules
	if err == nil && !hasVetted && (q.Changes || record.Revision > through) {
		err = t.checkAnswersFrom(answersFrom)
	}
	for link := record.Link(); err == nil && link.Revision > after; {
		t.past.Pause()
		row, err := reference.NewRow(t.past.Version(link))
		switch t.versions = append(t.versions, row.Version); {
		case err != nil || row.Record.Link() != link || !bytes.Equal(row.Key, key):
			return Line{}, fmt.Errorf("the key's version at revision %d: %w", link.Revision, ErrLacking)
		case len(t.versions) > maxChain:
			return Line{}, ErrTooLarge
		case link.Revision <= through && q.Live && !row.Record.Exists():
			return Line{}, nil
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
	if b = wire.AppendStrings(wire.AppendStrings(appendAbridged(b, p.Entries), p.Nodes), p.Versions); p.Pending == nil {
		return b
	}
	return p.Pending.Append(b)
}

// Read decodes the proof.
func (p *FalseClaim) Read(r *wire.Reader) {
	p.Claim.Read(r)
	p.Disputed.Read(r)
	p.Since, p.Entries = wire.ReadOptional(r, (*epoch.SignedVouch).Read), readAbridged(r)
	p.Nodes, p.Versions = r.Strings(MaxNodes, trie.MaxNodeSize), r.Strings(maxChain, reference.MaxVersion)
	if len(r.Rest()) > 0 {
		p.Pending = new(reference.Txn)
		p.Pending.Read(r)
	}
}
