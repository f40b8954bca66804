// Package proving builds evidence from what a member has heard and stored. It does no I/O.
//
// Nothing here judges, so nothing here need be trusted: package evidence has the formats, and gives the verdict on whatever is built.
package proving

import (
	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
)

// NewShortBase builds the proof. It needs the entries of the base beyond the vouch's index.
func NewShortBase(closing evidence.Closing, l Entries) (*evidence.ShortBase, error) {
	p, err := NewUnrefutedBase(closing, l)
	if err == nil {
		Refute(p, l)
	}
	return p, err
}

// NewUnrefutedBase is NewShortBase without [Refute].
func NewUnrefutedBase(closing evidence.Closing, l Entries) (*evidence.ShortBase, error) {
	trail, err := NewTrail(l, closing.Vouch.Point.Index, closing.Successor.Next.Base)
	if err != nil {
		return nil, err
	}
	return &evidence.ShortBase{Closing: closing, Trail: trail}, nil
}

// Refute adds the trail from the entry of the successor's excuse to the vouch, and reports whether there is one.
func Refute(p *evidence.ShortBase, l Entries) bool {
	if x := p.Successor.Excuse; x != nil {
		if own, err := NewTrail(l, x.Point().Index, p.Vouch.Point); err == nil && own.From == x.Point() {
			p.Refutation = &own
		}
	}
	return p.Refutation != nil
}

// A Past is what the builder of an [evidence.FalseClaim] has of a shard. Each method returns nil for what is not there.
type Past interface {
	Entries
	Nodes(reference.Checkpoint) trie.Source
	Version(reference.Link) []byte
	Prepared(proposal uint64) *reference.Txn
}

// NewFalseClaim builds the proof that a claim is wrong about a line. It fails if that does not seem so.
func NewFalseClaim(c *charter.Checker, claim *evidence.Claim, disputed evidence.Line, since *epoch.SignedVouch, past Past) (*evidence.FalseClaim, error) {
	p := &evidence.FalseClaim{Claim: *claim, Disputed: evidence.Line{Key: disputed.Key, Revision: disputed.Revision}, Since: since}
	return p, tryClaim(c, p, nil, past)
}

// NewBrokenWatermark builds the proof that a claim has ruled out a write which is at some index of a later ledger of its process.
func NewBrokenWatermark(c *charter.Checker, claim *evidence.Claim, disputed evidence.Line, write uint64, later *epoch.SignedVouch, past Past) (*evidence.FalseClaim, error) {
	entries, err := Stretch(past, write-1, later.Point)
	if err != nil {
		return nil, err
	}
	p := &evidence.FalseClaim{Claim: *claim, Disputed: evidence.Line{Key: disputed.Key, Revision: disputed.Revision}, Since: later}
	return p, tryClaim(c, p, entries, past)
}

func tryClaim(c *charter.Checker, p *evidence.FalseClaim, later []*reference.Entry, past Past) (err error) {
	if p.Entries, err = Stretch(past, p.Claim.Checkpoint.Index, p.Claim.Point); err != nil {
		return err
	}
	p.Entries = append(p.Entries, later...)
	state := func(at reference.Checkpoint) *trie.Recorder {
		if nodes := past.Nodes(at); nodes != nil || at.Root == trie.Empty {
			return trie.NewRecorder(nodes)
		}
		return nil
	}
	_, err = p.Try(c, evidence.Past{State: state, Version: past.Version, Prepared: past.Prepared, Pause: pauseOf(past)})
	return err
}

// NewLedgerFork builds the proof from two vouches. It needs the entries of the longer ledger beyond the shorter's index.
func NewLedgerFork(a, b *epoch.SignedVouch, l Entries) (*evidence.LedgerFork, error) {
	if a.Point.Index > b.Point.Index {
		a, b = b, a
	}
	trail, err := NewTrail(l, a.Point.Index, b.Point)
	if err != nil {
		return nil, err
	}
	return &evidence.LedgerFork{Shorter: *a, Longer: *b, Trail: trail}, nil
}

// NewClaimFork builds the proof from the head of a claim and a vouch, or returns nil if they do not seem to differ.
func NewClaimFork(claim, v *epoch.SignedVouch, l Entries) *evidence.ClaimFork {
	p := &evidence.ClaimFork{Claim: *claim, Vouch: *v}
	if p.Conflict() != "" {
		return p
	}
	fork, err := NewLedgerFork(claim, v, l)
	if err != nil {
		return nil
	}
	if p.Trail = &fork.Trail; p.Conflict() == "" {
		return nil
	}
	return p
}

// NewSealFork builds the proof from two seals.
func NewSealFork(a, b chain.Head) *evidence.SealFork {
	if a.Seal.Number > b.Seal.Number {
		a, b = b, a
	}
	return &evidence.SealFork{First: a, Second: b}
}

// NewWrongResult builds the proof against a vouch. nodes returns those under a checkpoint's root, or nil if it lacks them.
//
// If the vouch is for a checkpoint, or names a false one, the replay needs another start. That is the checkpoint of
// earlier: a vouch with results by the same process in that epoch, the later the better. It may be nil.
func NewWrongResult(c *charter.Checker, v, earlier *epoch.SignedVouch, l Entries, nodes func(reference.Checkpoint) trie.Source) (*evidence.WrongResult, error) {
	p := &evidence.WrongResult{Vouch: *v}
	s, err := NewSegment(c, p.From(), &v.Vouch, l, nodes(p.From()))
	if err != nil && earlier != nil {
		p.Start = earlier
		s, err = NewSegment(c, p.From(), &v.Vouch, l, nodes(p.From()))
	}
	if err != nil {
		return nil, err
	}
	p.Segment = *s
	return p, nil
}
