package epoch

import (
	"errors"
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A Vouch is a member's word that it holds a ledger, and what the last entry of that ledger gave.
type Vouch struct {
	Shard charter.Shard
	Epoch uint64
	Point reference.Point
	// Results is the root of the entry's results, and Checkpoint the newest at or before it. A stand-in leaves both zero.
	Results    wire.Hash
	Checkpoint reference.Checkpoint
	// NeedsNonce says that the vouch counts only with its seal's nonce, by which time the member has synced the ledger through this entry.
	NeedsNonce bool
	// Answer is set if the vouch answers a direct read. It then has no Results, but a full member's has the Checkpoint.
	Answer *Answer
	// Claim is set if this stands for a claim of package evidence, and is the hash of what that says. It then has only the Checkpoint.
	// No vouch is ever decoded as one, since a member makes claims after it has stopped too.
	Claim *wire.Hash
}

// Window bounds the entries for which a member has vouched and knows of no receipt. It may vouch again for those, and for none before them.
const Window = 1024

const hasResults, needsNonce = 1, 2

// HasResults reports whether the member has run the entry.
func (v *Vouch) HasResults() bool { return v.Results != wire.Hash{} }

// IsCheckpoint reports whether the vouch says that its entry is one.
func (v *Vouch) IsCheckpoint() bool { return v.Checkpoint.Index == v.Point.Index }

// Contradicts reports whether two vouches for one index cannot both be right.
func (v *Vouch) Contradicts(other *Vouch) bool {
	bothRan := v.HasResults() && other.HasResults()
	return v.Point != other.Point || bothRan && (v.Results != other.Results || v.Checkpoint != other.Checkpoint)
}

// Within implements [Statement].
func (v *Vouch) Within() (charter.Shard, uint64) { return v.Shard, v.Epoch }

func (v *Vouch) flags() (f byte) {
	if v.HasResults() {
		f |= hasResults
	}
	if v.NeedsNonce {
		f |= needsNonce
	}
	return f
}

// Append implements [Statement].
func (v *Vouch) Append(b []byte) []byte {
	if v.Answer != nil {
		return v.appendAnswer(b)
	}
	if v.Claim != nil {
		b = wire.AppendUint(wire.AppendUint(append(b, ClaimTag), v.Shard), v.Epoch)
		return append(v.Checkpoint.Append(v.Point.Append(b)), v.Claim[:]...)
	}
	b = wire.AppendUint(wire.AppendUint(append(b, VouchTag), v.Shard), v.Epoch)
	if b = append(v.Point.Append(b), v.flags()); v.HasResults() {
		b = v.Checkpoint.Append(append(b, v.Results[:]...))
	}
	return b
}

// Read implements [Statement].
func (v *Vouch) Read(r *wire.Reader) {
	if rest := r.Rest(); len(rest) > 0 && rest[0] == AnswerTag {
		v.ReadAnswer(r, new(Answer))
		return
	}
	ReadTag(r, VouchTag)
	*v = Vouch{Shard: ReadShard(r), Epoch: r.Uint()}
	v.Point.Read(r)
	flags := r.UintBelow(4)
	if v.NeedsNonce = flags&needsNonce != 0; flags&hasResults != 0 {
		v.Results = r.Hash()
		if v.Checkpoint.Read(r); !v.HasResults() {
			r.Fail("results with no root")
		}
	}
}

// A SignedVouch can be shown to anyone.
type SignedVouch struct {
	Vouch
	By chain.Authenticator
}

// Check returns an error unless the process that the seal names has made the vouch.
func (v *SignedVouch) Check(c *charter.Checker) error {
	var buf [160]byte
	return v.By.Check(c, v.Vouch.Append(buf[:0]))
}

// Counts reports whether the vouch may be part of an entry's receipt: it is no answer, and has its nonce or needs none.
func (v *SignedVouch) Counts() bool { return v.Answer == nil && (!v.NeedsNonce || v.By.Seal.Synced()) }

// Append appends the vouch and then its authenticator.
func (v *SignedVouch) Append(b []byte) []byte { return v.By.Append(v.Vouch.Append(b), nil) }

// Read decodes what Append wrote.
func (v *SignedVouch) Read(r *wire.Reader) {
	v.Vouch.Read(r)
	v.By.Read(r, nil)
}

// Vouches are those of an epoch's three members for one entry, by seat. With a result and its path they are a receipt.
//
//	vouches = a vouch with the results and no other flag; then for each seat: its own flags, and its authenticator
type Vouches [charter.Seats]SignedVouch

// Agreed returns what the members that have run the entry say of it.
func (v *Vouches) Agreed() *Vouch {
	if v[0].HasRun() {
		return &v[0].Vouch
	}
	return &v[1].Vouch
}

// Agree returns an error unless all three vouches count and name one ledger, at least two give results, and none gives others.
func (v *Vouches) Agree() error {
	agreed, ran := v.Agreed(), 0
	for i := range v {
		switch w := &v[i]; {
		case w.Shard != agreed.Shard || w.Epoch != agreed.Epoch || w.Contradicts(agreed):
			return errors.New("the vouches disagree")
		case !w.Counts():
			return errors.New("a vouch lacks the nonce which says that it was synced")
		case w.HasResults():
			ran++
		}
	}
	if ran < 2 {
		return errors.New("fewer than two members vouch for the results")
	}
	return nil
}

// Check returns an error unless the vouches agree and are genuine. They mean something only if they are also [Vouches.Of] a certified epoch.
func (v *Vouches) Check(c *charter.Checker) error {
	err := v.Agree()
	for i := 0; err == nil && i < len(v); i++ {
		err = v[i].Check(c)
	}
	return err
}

// Of reports whether the vouches were made in that epoch, each by the process in its seat.
func (v *Vouches) Of(e *Epoch) bool {
	for i := range v {
		if v[i].Shard != e.Shard || v[i].Epoch != e.Number || v[i].By.Seal.Process != e.Seats[i] {
			return false
		}
	}
	return e.Number != 0
}

// Synced reports whether all three members have synced the entry, so that every later base holds it.
// An entry of reads alone may have a receipt without that.
func (v *Vouches) Synced() bool { return v[0].NeedsNonce && v[1].NeedsNonce && v[2].NeedsNonce }

// Stamp returns a time that is no earlier than some honest member's stamp, or zero if the seals show none.
//
// That is the middle one of three, since a rogue can choose the lowest or the highest. Of two it is the higher, since the lower may be the rogue's.
// So a rogue that leaves out its stamp only chooses between the honest ones. One stamp alone shows nothing.
func (v *Vouches) Stamp() uint64 {
	stamps := [...]uint64{v[0].By.Seal.Stamp, v[1].By.Seal.Stamp, v[2].By.Seal.Stamp}
	slices.Sort(stamps[:])
	if stamps[0] == 0 && stamps[1] != 0 {
		return stamps[2]
	}
	return stamps[1]
}

// Append appends the encoding of vouches that agree.
func (v *Vouches) Append(b []byte, t *chain.Table) []byte {
	agreed := *v.Agreed()
	agreed.NeedsNonce = false
	b = agreed.Append(b)
	for i := range v {
		b = v[i].By.Append(append(b, v[i].flags()), t)
	}
	return b
}

// Read decodes the vouches.
func (v *Vouches) Read(r *wire.Reader, t *chain.Table) {
	var agreed Vouch
	if agreed.Read(r); agreed.flags() != hasResults {
		r.Fail("vouches with wrong flags")
	}
	for i := range v {
		flags := r.UintBelow(4)
		v[i].Vouch = agreed
		if v[i].NeedsNonce = flags&needsNonce != 0; flags&hasResults == 0 {
			v[i].Results, v[i].Checkpoint = wire.Hash{}, reference.Checkpoint{}
		}
		v[i].By.Read(r, t)
	}
}

// A Final shows anyone that a ledger is a prefix of all later ones in its era, and which state root it has.
type Final struct {
	Epoch   *Certified
	Vouches Vouches
}

// Check returns an error unless all three members of a certified epoch have synced that ledger.
func (f *Final) Check(c *charter.Checker) error {
	if !f.Vouches.Of(&f.Epoch.Epoch) || !f.Vouches.Synced() {
		return errors.New("the vouches are not the synced ones of that epoch's members")
	}
	return errors.Join(f.Epoch.Check(c), f.Vouches.Check(c))
}

// Append appends the certified epoch and then the vouches.
func (f *Final) Append(b []byte) []byte { return f.Vouches.Append(f.Epoch.Append(b), nil) }

// Read decodes what Append wrote.
func (f *Final) Read(r *wire.Reader) {
	f.Epoch = new(Certified)
	f.Epoch.Read(r)
	f.Vouches.Read(r, nil)
}

// IsInherited reports whether the receipt is from before a union was founded.
func (f *Final) IsInherited(c *charter.Charter) bool { return f.Epoch.Era < c.Founding().Version() }
