package proving

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/reference"
)

// NewChallenge returns the signer's challenge of a vouch.
func NewChallenge(s charter.Signer, v *epoch.SignedVouch) *evidence.Challenge {
	return NewReadChallenge(s, v, nil)
}

// NewReadChallenge is NewChallenge with the read that the vouch answers, unless that is nil.
func NewReadChallenge(s charter.Signer, v *epoch.SignedVouch, read *reference.Request) *evidence.Challenge {
	ch := &evidence.Challenge{Vouch: *v, Get: read}
	ch.Origin = evidence.Word{Member: s.Member, Signature: s.Sign(keys.ForChallenge, ch.ID())}
	return ch
}

// NewSummons returns the signer's summons of a server.
func NewSummons(s charter.Signer, server charter.ID, shard charter.Shard, nonce [16]byte) *evidence.Summons {
	m := &evidence.Summons{Server: server, Shard: shard, Nonce: nonce}
	m.Origin = evidence.Word{Member: s.Member, Signature: s.Sign(keys.ForChallenge, m.ID())}
	return m
}
