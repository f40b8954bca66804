package evidence

import (
	"errors"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
)

// A Proof is a fork or a deviation. To build one is not to judge it: only Convict does.
type Proof interface {
	Item
	// Accused returns the server that it claims to convict, which may be no member.
	Accused() charter.ID
	// Convict returns the guilt that is proven, or why none is.
	Convict(c *charter.Checker) (*Guilt, error)
}

// Guilt says who did what.
type Guilt struct {
	chain.Process
	Shard    charter.Shard // 0 for a [SealFork], which concerns no shard
	Position uint64        // the index of the entry, or the number of the seal
	Where    string        // the same in words
	After    string        // the input that it answered, if the proof has one
	Signed   string        // what the server signed
	Required string        // what the rules required
}

func guiltAt(v *epoch.SignedVouch, signed, required string) *Guilt {
	return &Guilt{Process: v.By.Seal.Process, Shard: v.Shard, Position: v.Point.Index, Where: describeEntry(&v.Vouch), Signed: signed, Required: required}
}

// checkBeside returns an error unless a vouch is genuine, and the same process has made another statement in its
// shard and epoch. Nothing binds a process to what another incarnation has signed, since that one's disk may be lost.
func checkBeside(c *charter.Checker, v *epoch.SignedVouch, other epoch.Statement, by *chain.Authenticator) error {
	if shard, number := other.Within(); by.Seal.Process != v.By.Seal.Process || shard != v.Shard || number != v.Epoch {
		return errors.New("the two statements are not of one process, shard and epoch")
	}
	if err := v.Check(c); err != nil {
		return err
	}
	return by.Check(c, other.Append(nil))
}
